package dev.ordo.sql.system;

import com.google.common.base.Strings;
import dev.ordo.sql.ast.DdlStatement.ParameterMode;
import dev.ordo.sql.ast.DdlStatement.TriggerEvent;
import dev.ordo.sql.ast.TableConstraint.ReferentialAction;
import dev.ordo.sql.bound.BoundExpression;
import dev.ordo.sql.bound.StandardBody;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.CheckConstraint;
import dev.ordo.sql.catalog.Column;
import dev.ordo.sql.catalog.Exclusion;
import dev.ordo.sql.catalog.ForeignKey;
import dev.ordo.sql.catalog.Index;
import dev.ordo.sql.catalog.ObjectNames;
import dev.ordo.sql.catalog.Partitions;
import dev.ordo.sql.catalog.Relation;
import dev.ordo.sql.catalog.Routine;
import dev.ordo.sql.catalog.StoredTree;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.catalog.TableIndex;
import dev.ordo.sql.catalog.TableMember;
import dev.ordo.sql.catalog.Trigger;
import dev.ordo.sql.catalog.View;
import dev.ordo.sql.deparse.Deparser;
import dev.ordo.sql.parser.Identifiers;
import dev.ordo.sql.type.ValueContext;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Prints definitions as the pg_get_ functions do. */
final class DefinitionFormatter {
    private final Catalog catalog;
    private final ObjectNames names;
    private final List<String> searchPath;
    private final ValueContext session;

    /** Creates a formatter for the rows of a system relation, which depend on no session. */
    DefinitionFormatter(Catalog catalog) {
        this(catalog, List.of("public"), Deparser.DEFAULT_SESSION);
    }

    DefinitionFormatter(Catalog catalog, List<String> searchPath, ValueContext session) {
        this.catalog = catalog;
        this.names = new ObjectNames(catalog, searchPath);
        this.searchPath = searchPath;
        this.session = session;
    }

    private Deparser createDeparser(boolean isPretty) {
        return new Deparser(catalog, searchPath, session, isPretty);
    }

    static String joinIdentifiers(List<String> identifiers) {
        return identifiers.stream().map(Identifiers::quote).collect(Collectors.joining(", "));
    }

    static String formatKeyKind(Index index) {
        return index.kind() == Index.Kind.PRIMARY_KEY ? "PRIMARY KEY" : "UNIQUE";
    }

    static String formatAction(ReferentialAction action) {
        return action.name().replace('_', ' ');
    }

    /** Returns the default or generation that PostgreSQL would list for {@code column}; an identity has none. */
    static @Nullable StoredTree findDefault(Catalog catalog, Column column) {
        StoredTree value = column.defaultValue();
        if (value == null || column.identity() != Column.Identity.NONE) {
            return column.generation();
        }
        return column.type().modifier() < 0
                        && value.decode(catalog) instanceof BoundExpression.Constant constant
                        && constant.value() == null
                ? null
                : value;
    }

    @Nullable
    String formatDefault(Relation relation, Column column) {
        StoredTree value = findDefault(catalog, column);
        return value == null ? null : formatExpression((Table) relation, value, false);
    }

    /** Returns the statement that makes column a generated one, and keeps its stored values. */
    String formatSetExpression(Table table, Column column) {
        return "ALTER TABLE %s ALTER COLUMN %s SET EXPRESSION AS (%s) NOT VALID"
                .formatted(names.format(table), Identifiers.quote(column.name()), formatDefault(table, column));
    }

    /** Formats the expressions that a value of pg_node_tree names, or returns null if they do not exist. */
    @Nullable
    String formatNodeTree(String nodeTree, boolean isPretty) {
        TreeReference reference = TreeReference.tryParse(nodeTree);
        if (reference != null
                && reference.kind() == TreeReference.Kind.PARTITION_BOUND
                && catalog.findObject(reference.tableOid()) instanceof Table partition
                && partition.partition() != null) {
            return formatPartitionBound(partition);
        }
        return reference != null && catalog.findObject(reference.tableOid()) instanceof Table table
                ? Strings.emptyToNull(reference.listExpressions(table).stream()
                        .map(expression -> formatExpression(table, expression, isPretty))
                        .collect(Collectors.joining(", ")))
                : null;
    }

    String formatExpression(@Nullable Table table, StoredTree expression, boolean isPretty) {
        return createDeparser(isPretty).formatExpression(table, expression);
    }

    String formatPartitionBound(Table partition) {
        return PartitionCatalogs.formatBound(Partitions.getBound(partition), createDeparser(false));
    }

    String formatView(View view, boolean isPretty) {
        return createDeparser(isPretty).formatView(view) + ";";
    }

    /** Returns null if the body of routine is quoted. */
    @Nullable
    String formatStandardBody(Routine routine) {
        StandardBody body = routine.findStandardBody(catalog);
        return body == null ? null : createDeparser(false).formatBody(routine, body);
    }

    String formatIndex(TableIndex entry, boolean isPretty) {
        Index index = entry.index();
        return "CREATE %sINDEX %s ON %s%s USING %s (%s)%s"
                .formatted(
                        index.isDeclaredUnique() ? "UNIQUE " : "",
                        Identifiers.quote(index.name()),
                        entry.table().isPartitioned() ? "ONLY " : "",
                        isPretty
                                ? names.format(entry.table())
                                : Identifiers.quote(catalog.getQualifiedName(entry.table())),
                        index.getMethod(),
                        index.getDeclaredKeys().stream()
                                .map(key -> formatKey(entry.table(), key, isPretty)
                                        + Deparser.formatDirection(key.descending(), key.nullsFirst()))
                                .collect(Collectors.joining(", ")),
                        index.predicate() == null
                                ? ""
                                : " WHERE " + formatExpression(entry.table(), index.predicate(), isPretty));
    }

    String formatKey(Table table, Index.Key key, boolean isPretty) {
        return key.expression() == null
                ? Identifiers.quote(table.getColumn(key.columnId()).name())
                : createDeparser(isPretty).formatIndexKey(table, key.expression());
    }

    String formatConstraint(Table table, TableMember member, boolean isPretty) {
        String definition = switch (member) {
            case Index index
            when index.exclusion() != null -> formatExclusion(table, index, index.exclusion(), isPretty);
            case Index index ->
                formatKeyKind(index) + " " + formatColumns(table, index.getColumnIds()) + formatDeferrability(index);
            case CheckConstraint check -> "CHECK (" + formatExpression(table, check.condition(), isPretty) + ")";
            case ForeignKey key -> formatForeignKey(table, key);
        };
        return member.isComplete() ? definition : definition + " NOT VALID";
    }

    private String formatExclusion(Table table, Index index, Exclusion exclusion, boolean isPretty) {
        return exclusion.keyIndexes().stream()
                        .map(i -> formatKey(table, index.keys().get(i), isPretty) + " WITH "
                                + exclusion.operators().get(i))
                        .collect(Collectors.joining(", ", "EXCLUDE USING " + exclusion.method() + " (", ")"))
                + (index.predicate() == null
                        ? ""
                        : " WHERE (" + formatExpression(table, index.predicate(), isPretty) + ")")
                + formatDeferrability(index);
    }

    private String formatForeignKey(Table table, ForeignKey key) {
        Table referenced = catalog.getTable(key.referencedTableOid());
        return "FOREIGN KEY " + formatColumns(table, key.columnIds())
                + " REFERENCES " + names.format(referenced) + formatColumns(referenced, key.referencedColumnIds())
                + (key.matchFull() ? " MATCH FULL" : "")
                + (key.onUpdate() == ReferentialAction.NO_ACTION ? "" : " ON UPDATE " + formatAction(key.onUpdate()))
                + (key.onDelete() == ReferentialAction.NO_ACTION ? "" : " ON DELETE " + formatAction(key.onDelete()))
                + formatDeferrability(key);
    }

    private static String formatDeferrability(TableMember constraint) {
        return switch (constraint.deferrability()) {
            case NOT_DEFERRABLE -> "";
            case INITIALLY_IMMEDIATE -> " DEFERRABLE";
            case INITIALLY_DEFERRED -> " DEFERRABLE INITIALLY DEFERRED";
        };
    }

    private static String formatColumns(Table table, List<Integer> columnIds) {
        return "("
                + joinIdentifiers(
                        columnIds.stream().map(id -> table.getColumn(id).name()).toList()) + ")";
    }

    String formatTrigger(Table table, Trigger trigger, boolean isPretty) {
        List<String> columnNames = trigger.columnIds().stream()
                .map(id -> table.getColumn(id).name())
                .toList();
        return "CREATE TRIGGER %s %s %s ON %s FOR EACH %s %s%s"
                .formatted(
                        Identifiers.quote(trigger.name()),
                        trigger.timing(),
                        trigger.events().stream()
                                .map(event -> event
                                        + (event == TriggerEvent.UPDATE && !columnNames.isEmpty()
                                                ? " OF " + joinIdentifiers(columnNames)
                                                : ""))
                                .collect(Collectors.joining(" OR ")),
                        isPretty ? names.format(table) : Identifiers.quote(catalog.getQualifiedName(table)),
                        trigger.isForEachRow() ? "ROW" : "STATEMENT",
                        trigger.condition() == null
                                ? ""
                                : "WHEN (" + formatExpression(table, trigger.condition(), isPretty) + ") ",
                        formatTriggerAction(trigger));
    }

    String formatTriggerAction(Trigger trigger) {
        return "EXECUTE FUNCTION " + names.format(catalog.getObject(trigger.routineOid(), Routine.class))
                + trigger.arguments().stream()
                        .map(Identifiers::quoteLiteral)
                        .collect(Collectors.joining(", ", "(", ")"));
    }

    String formatArguments(Routine routine, boolean withDefaults) {
        return routine.parameters().stream()
                .filter(parameter -> parameter.mode() != ParameterMode.TABLE)
                .map(parameter ->
                        (parameter.mode() == ParameterMode.IN && !routine.isProcedure() ? "" : parameter.mode() + " ")
                                + formatParameter(parameter)
                                + (withDefaults && parameter.defaultValue() != null
                                        ? " DEFAULT " + formatExpression(null, parameter.defaultValue(), false)
                                        : ""))
                .collect(Collectors.joining(", "));
    }

    private String formatParameter(Routine.Parameter parameter) {
        return (parameter.name() == null ? "" : Identifiers.quote(parameter.name()) + " ")
                + names.formatType(parameter.type(), parameter.relationOid());
    }

    @Nullable
    String formatResult(Routine routine) {
        if (routine.isProcedure()) {
            return null;
        }
        String columns = routine.parameters().stream()
                .filter(parameter -> parameter.mode() == ParameterMode.TABLE)
                .map(this::formatParameter)
                .collect(Collectors.joining(", "));
        if (!columns.isEmpty()) {
            return "TABLE(" + columns + ")";
        }
        return (routine.returnsSet() ? "SETOF " : "")
                + names.formatType(
                        routine.returnType(),
                        routine.getOutputParameters().size() == 1
                                ? routine.getOutputParameters().getFirst().relationOid()
                                : routine.returnRelationOid());
    }

    String formatRoutine(Routine routine) {
        String kind = routine.isProcedure() ? "procedure" : "function";
        String tag = kind;
        while (routine.body().contains("$" + tag)) {
            tag += "x";
        }
        String options = (routine.volatility() == Routine.Volatility.VOLATILE ? "" : " " + routine.volatility())
                + (routine.isStrict() ? " STRICT" : "")
                + (routine.isSecurityDefiner() ? " SECURITY DEFINER" : "");
        return "CREATE OR REPLACE " + kind.toUpperCase(Locale.ROOT) + " "
                + Identifiers.quote(catalog.getQualifiedName(routine))
                + "(" + formatArguments(routine, true) + ")\n"
                + (routine.isProcedure() ? "" : " RETURNS " + formatResult(routine) + "\n")
                + " LANGUAGE " + routine.language().name().toLowerCase(Locale.ROOT) + "\n"
                + (options.isEmpty() ? "" : options + "\n")
                + (routine.searchPath() == null
                        ? ""
                        : " SET search_path TO "
                                + routine.searchPath().stream()
                                        .map(Identifiers::quoteLiteral)
                                        .collect(Collectors.joining(", "))
                                + "\n")
                + Objects.requireNonNullElse(
                        formatStandardBody(routine), "AS $" + tag + "$" + routine.body() + "$" + tag + "$")
                + "\n";
    }
}
