package dev.ordo.sql.system;

import com.google.common.base.Splitter;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Column;
import dev.ordo.sql.catalog.Grant;
import dev.ordo.sql.catalog.ObjectHeader;
import dev.ordo.sql.catalog.Privilege;
import dev.ordo.sql.catalog.Role;
import dev.ordo.sql.catalog.Schema;
import dev.ordo.sql.catalog.SystemRelation;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Declares a system relation that has one row for each item of type {@code T}. A column is declared
 * as {@code "name type"}, with the type's name in pg_type.
 */
final class RelationBuilder<T> {
    private static final int FIRST_VIEW_OID = 12_000;

    private final ObjectHeader header;
    private final Function<Catalog, List<T>> itemSource;
    private final List<Column> columns = new ArrayList<>();
    private final List<BiFunction<Catalog, T, @Nullable Object>> getters = new ArrayList<>();

    private boolean includesPendingMembers;

    private RelationBuilder(int oid, int schemaOid, String name, Function<Catalog, List<T>> itemSource) {
        this.header = new ObjectHeader(
                oid, schemaOid, name, Role.BOOTSTRAP_OID, List.of(new Grant(Role.PUBLIC_OID, Privilege.SELECT)));
        this.itemSource = itemSource;
    }

    /** Starts a relation of pg_catalog. A table has PostgreSQL's oid, and a view one from 12,000. */
    static <T> RelationBuilder<T> inPgCatalog(int oid, String name, Function<Catalog, List<T>> itemSource) {
        return new RelationBuilder<>(oid, Schema.PG_CATALOG_OID, name, itemSource);
    }

    static <T> RelationBuilder<T> inInformationSchema(int oid, String name, Function<Catalog, List<T>> itemSource) {
        return new RelationBuilder<>(oid, Schema.INFORMATION_SCHEMA_OID, name, itemSource);
    }

    /** Returns whether PostgreSQL has {@code relation} as a view rather than as a table. */
    static boolean isView(SystemRelation relation) {
        return relation.oid() >= FIRST_VIEW_OID;
    }

    /** Adds a column. The getter may return an Integer for any integer type, and a Character for "char". */
    RelationBuilder<T> add(String declaration, Function<T, @Nullable Object> getter) {
        return add(declaration, (_, item) -> getter.apply(item));
    }

    RelationBuilder<T> add(String declaration, BiFunction<Catalog, T, @Nullable Object> getter) {
        List<String> words = Splitter.on(' ').splitToList(declaration);
        SqlType type = Objects.requireNonNull(Types.findByName(words.get(1)), declaration);
        columns.add(Column.of(columns.size() + 1, words.getFirst(), type));
        getters.add(getter);
        return this;
    }

    /** Adds comma-separated columns that have {@code value} in every row. */
    RelationBuilder<T> addConstants(String declarations, @Nullable Object value) {
        for (String declaration : Splitter.on(',').trimResults().split(declarations)) {
            add(declaration, _ -> value);
        }
        return this;
    }

    /** Exempts this relation from {@link Catalog#withoutPendingMembers}. */
    RelationBuilder<T> includePendingMembers() {
        includesPendingMembers = true;
        return this;
    }

    SystemRelation build() {
        if (header.oid() < FIRST_VIEW_OID) {
            addConstants("tableoid oid", header.oid());
        }
        // A correlated subquery scans a relation once for each outer row.
        Cache<Catalog, List<@Nullable Object[]>> rowsByCatalog =
                CacheBuilder.newBuilder().weakKeys().maximumSize(1).build();
        return new SystemRelation(header, List.copyOf(columns), catalog -> {
            List<@Nullable Object[]> rows = rowsByCatalog.getIfPresent(catalog);
            if (rows == null) {
                rows = computeRows(includesPendingMembers ? catalog : catalog.withoutPendingMembers());
                rowsByCatalog.put(catalog, rows);
            }
            return rows;
        });
    }

    private List<@Nullable Object[]> computeRows(Catalog catalog) {
        List<@Nullable Object[]> rows = new ArrayList<>();
        for (T item : itemSource.apply(catalog)) {
            @Nullable Object[] row = new Object[getters.size()];
            for (int index = 0; index < row.length; index++) {
                row[index] = toSqlValue(getters.get(index).apply(catalog, item));
            }
            rows.add(row);
        }
        return rows;
    }

    static @Nullable Object toSqlValue(@Nullable Object value) {
        return switch (value) {
            case Integer number -> Long.valueOf(number);
            case Character character -> character.toString();
            case List<?> elements ->
                elements.stream().map(RelationBuilder::toSqlValue).toList();
            case null, default -> value;
        };
    }
}
