package dev.ordo.sql.system;

import com.google.common.base.Enums;
import dev.ordo.sql.catalog.CheckConstraint;
import dev.ordo.sql.catalog.Index;
import dev.ordo.sql.catalog.Relation;
import dev.ordo.sql.catalog.RowSecurity;
import dev.ordo.sql.catalog.StoredTree;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.catalog.Trigger;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A value of pg_node_tree. It names a stored expression, so that {@code pg_get_expr} decodes only what the catalog holds. */
record TreeReference(Kind kind, int tableOid, int id) {
    private static final Pattern FORMAT = Pattern.compile("\\{([A-Z_]+) :relid (\\d{1,10}) :id (\\d{1,10})}");

    /** The id is that of a column for a default, and otherwise the oid of a member or trigger. */
    enum Kind {
        DEFAULT,
        CHECK,
        INDEX_KEYS,
        INDEX_PREDICATE,
        PARTITION_BOUND,
        POLICY_CONDITION,
        POLICY_CHECK,
        TRIGGER_CONDITION
    }

    static String format(Kind kind, Relation table, int id) {
        return "{%s :relid %d :id %d}".formatted(kind, table.oid(), id);
    }

    /** Returns null unless text is a result of {@link #format}. */
    static @Nullable TreeReference tryParse(String text) {
        Matcher matcher = FORMAT.matcher(text);
        Kind kind = matcher.matches()
                ? Enums.getIfPresent(Kind.class, matcher.group(1)).orNull()
                : null;
        return kind == null
                ? null
                : new TreeReference(
                        kind, (int) Long.parseLong(matcher.group(2)), (int) Long.parseLong(matcher.group(3)));
    }

    /** Returns the expressions that this names in table, or none if they have been dropped. */
    List<StoredTree> listExpressions(Table table) {
        Stream<Index> indexes = table.indexes().stream().filter(index -> index.oid() == id);
        Stream<@Nullable StoredTree> expressions = switch (kind) {
            case DEFAULT ->
                table.columns().stream()
                        .filter(column -> column.id() == id)
                        .map(column -> column.generation() != null ? column.generation() : column.defaultValue());
            case CHECK ->
                table.checks().stream().filter(check -> check.oid() == id).map(CheckConstraint::condition);
            case INDEX_KEYS ->
                indexes.flatMap(index -> index.getDeclaredKeys().stream()).map(Index.Key::expression);
            case POLICY_CONDITION, POLICY_CHECK ->
                RowSecurity.of(table).policies().stream()
                        .filter(policy -> policy.oid() == id)
                        .map(policy -> kind == Kind.POLICY_CHECK ? policy.check() : policy.condition());
            case PARTITION_BOUND -> Stream.empty();
            case INDEX_PREDICATE -> indexes.map(Index::predicate);
            case TRIGGER_CONDITION ->
                table.triggers().stream().filter(trigger -> trigger.oid() == id).map(Trigger::condition);
        };
        return expressions.filter(Objects::nonNull).toList();
    }
}
