package dev.ordo.sql.system;

import dev.ordo.sql.ast.DdlStatement.ParameterMode;
import dev.ordo.sql.ast.DdlStatement.TriggerEvent;
import dev.ordo.sql.ast.Expression;
import dev.ordo.sql.ast.Query;
import dev.ordo.sql.ast.SourceExpression;
import dev.ordo.sql.ast.TableConstraint.ReferentialAction;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.CheckConstraint;
import dev.ordo.sql.catalog.Column;
import dev.ordo.sql.catalog.ForeignKey;
import dev.ordo.sql.catalog.Index;
import dev.ordo.sql.catalog.NameRewriter;
import dev.ordo.sql.catalog.Routine;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.catalog.TableIndex;
import dev.ordo.sql.catalog.TableMember;
import dev.ordo.sql.catalog.Trigger;
import dev.ordo.sql.catalog.View;
import dev.ordo.sql.parser.Identifiers;
import dev.ordo.sql.parser.Parser;
import dev.ordo.sql.parser.TextEditor;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Prints definitions as the pg_get_ functions do. Expressions keep their author's text, with the
 * schemas that the search path makes unnecessary removed.
 */
final class DefinitionFormatter {
    private final Catalog catalog;
    private final ObjectNames names;
    private final NameRewriter rewriter;

    DefinitionFormatter(Catalog catalog, List<String> searchPath) {
        this.catalog = catalog;
        this.names = new ObjectNames(catalog, searchPath);
        this.rewriter = new NameRewriter(catalog, List.of(), names::getShortestName);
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
    static @Nullable SourceExpression findDefault(Column column) {
        if (column.defaultValue() != null
                && column.defaultValue().expression() instanceof Expression.NullLiteral
                && column.type().modifier() < 0) {
            return null;
        }
        return column.generation() != null
                ? column.generation()
                : column.identity() == Column.Identity.NONE ? column.defaultValue() : null;
    }

    @Nullable
    String formatDefault(Column column) {
        SourceExpression value = findDefault(column);
        if (value == null) {
            return null;
        }
        String constant = ConstantDefaults.formatConstant(value.expression(), column.type(), catalog, names);
        return constant != null ? constant : formatCondition(value, isOperand(value.expression()));
    }

    /** Returns the statement that makes column a generated one, and keeps its stored values. */
    String formatSetExpression(Table table, Column column) {
        return "ALTER TABLE %s ALTER COLUMN %s SET EXPRESSION AS (%s) NOT VALID"
                .formatted(names.format(table), Identifiers.quote(column.name()), formatDefault(column));
    }

    private static boolean isOperand(Expression expression) {
        return switch (expression) {
            case Expression.NullLiteral _,
                    Expression.BooleanLiteral _,
                    Expression.IntegerLiteral _,
                    Expression.NumericLiteral _,
                    Expression.ArrayConstructor _,
                    Expression.Cast _ -> true;
            default -> isPlainCall(expression);
        };
    }

    private String format(SourceExpression expression) {
        return rewriter.rewriteExpression(expression).text();
    }

    /** Formats the comma-separated expressions of a pg_node_tree column. */
    String formatExpressionList(String text, boolean isPretty) {
        TextEditor editor = new TextEditor(isPretty ? TextEditor.removeOuterParentheses(text) : text);
        // ORMs compare a default with the lower-case boolean constants.
        editor.getTokens().stream()
                .filter(token -> token.is("true") || token.is("false"))
                .forEach(token -> editor.replaceToken(token, token.text()));
        String row = format(Parser.parseExpression("ROW(" + editor.getText() + ")"));
        return row.substring("ROW(".length(), row.length() - 1);
    }

    private String formatCondition(SourceExpression condition, boolean isPretty) {
        return isPretty ? format(condition) : "(" + format(condition) + ")";
    }

    String formatView(View view) {
        String text = rewriter.rewriteQuery(view.queryText());
        List<String> columnNames = view.columns().stream().map(Column::name).toList();
        return listResultNames(Parser.parseQuery(text)).equals(columnNames)
                ? " " + text + ";"
                : " SELECT * FROM (" + text + ") AS " + Identifiers.quote(view.name()) + " ("
                        + joinIdentifiers(columnNames) + ");";
    }

    /** Returns the names of a query's result columns, with an empty string for one that only the binder knows. */
    private static List<String> listResultNames(Query query) {
        return switch (query.body()) {
            case Query.SetOperation operation -> listResultNames(operation.left());
            case Query.Values _ -> List.of();
            case Query.Select select ->
                select.items().stream()
                        .map(item -> item.alias() != null
                                ? item.alias()
                                : switch (item.expression()) {
                                    case Expression.ColumnReference column -> column.name();
                                    case Expression.FunctionCall call ->
                                        call.name().name();
                                    default -> "";
                                })
                        .toList();
        };
    }

    String formatIndex(TableIndex entry, boolean isPretty) {
        Index index = entry.index();
        return "CREATE %sINDEX %s ON %s USING btree (%s)%s"
                .formatted(
                        index.kind() != Index.Kind.PLAIN ? "UNIQUE " : "",
                        Identifiers.quote(index.name()),
                        isPretty
                                ? names.format(entry.table())
                                : Identifiers.quote(catalog.getQualifiedName(entry.table())),
                        index.keys().stream()
                                .map(key -> formatKey(entry.table(), key) + formatOrder(key))
                                .collect(Collectors.joining(", ")),
                        index.predicate() == null ? "" : " WHERE " + formatCondition(index.predicate(), isPretty));
    }

    String formatKey(Table table, Index.Key key) {
        SourceExpression expression = key.expression();
        if (expression == null) {
            return Identifiers.quote(table.getColumn(key.columnId()).name());
        }
        return formatCondition(expression, isPlainCall(expression.expression()));
    }

    /** Returns whether {@code expression} is written as a call, and not with an infix such as AT TIME ZONE. */
    private static boolean isPlainCall(Expression expression) {
        return expression instanceof Expression.FunctionCall call
                && call.name().position().offset() == 0;
    }

    private static String formatOrder(Index.Key key) {
        return (key.descending() ? " DESC" : "")
                + (key.nullsFirst() == key.descending() ? "" : key.nullsFirst() ? " NULLS FIRST" : " NULLS LAST");
    }

    String formatConstraint(Table table, TableMember member, boolean isPretty) {
        String definition = switch (member) {
            case Index index ->
                formatKeyKind(index) + " " + formatColumns(table, index.getColumnIds()) + formatDeferrability(index);
            case CheckConstraint check -> "CHECK (" + formatCondition(check.condition(), isPretty) + ")";
            case ForeignKey key -> formatForeignKey(table, key);
        };
        return member.isComplete() ? definition : definition + " NOT VALID";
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
                                : "WHEN (" + formatCondition(trigger.condition(), isPretty) + ") ",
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
                                        ? " DEFAULT " + format(parameter.defaultValue())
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
                + "AS $" + tag + "$" + routine.body() + "$" + tag + "$\n";
    }
}
