package dev.ordo.sql.deparse;

import dev.ordo.sql.ast.Query;
import dev.ordo.sql.bound.BoundExpression;
import dev.ordo.sql.bound.BoundQuery;
import dev.ordo.sql.bound.BoundStatement;
import dev.ordo.sql.bound.OutputColumn;
import dev.ordo.sql.parser.Identifiers;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Prints queries and WITH clauses. */
record QueryPrinter(PrintContext context) {
    String formatStatement(BoundStatement statement) {
        return formatStatement(statement, listResultNames(statement));
    }

    /** Prints query so that its result columns have columnNames. */
    String formatViewQuery(BoundQuery query, List<String> columnNames) {
        BoundQuery.Body first = query.body();
        while (first instanceof BoundQuery.SetOperation operation) {
            first = operation.left().body();
        }
        return first instanceof BoundQuery.Values && !columnNames.equals(listResultNames(query))
                ? " SELECT * FROM (%s) renamed(%s)"
                        .formatted(formatStatement(query), PrintContext.joinItems(columnNames, Identifiers::quote))
                : formatStatement(query, columnNames);
    }

    static List<String> listResultNames(BoundStatement statement) {
        return statement.listResultFields().stream().map(SqlType.Field::name).toList();
    }

    private String formatStatement(BoundStatement statement, List<String> columnNames) {
        return context.ranges.printInScope(() -> formatWith(statement.with())
                + switch (statement) {
                    case BoundQuery query ->
                        context.layout.indentBy(
                                query.body() instanceof BoundQuery.SetOperation ? 0 : Layout.QUERY_INDENT,
                                () -> formatBody(query, columnNames) + formatResultClauses(query, columnNames));
                    case BoundStatement.Modification modification ->
                        context.layout.indentBy(
                                Layout.QUERY_INDENT, () -> new ModificationPrinter(context).format(modification));
                });
    }

    private String formatWith(BoundStatement.@Nullable With with) {
        if (with == null) {
            return "";
        }
        with.tables().forEach(context.ranges::declareCommonTable);
        return (with.isRecursive() ? " WITH RECURSIVE " : " WITH ")
                + context.layout.indentBy(
                        Layout.QUERY_INDENT, () -> PrintContext.joinItems(with.tables(), this::formatCommonTable))
                + context.layout.breakLine(0);
    }

    private String formatCommonTable(BoundStatement.CommonTable table) {
        boolean listsColumns = !table.columnNames().equals(listResultNames(table.statement()));
        return Identifiers.quote(table.name())
                + (listsColumns ? "(" + PrintContext.joinItems(table.columnNames(), Identifiers::quote) + ")" : "")
                + (table.isMaterialized() ? " AS MATERIALIZED (" : " AS (")
                + context.layout.breakLine(0) + formatStatement(table.statement()) + context.layout.breakLine(0) + ")";
    }

    private String formatBody(BoundQuery query, List<String> columnNames) {
        return switch (query.body()) {
            case BoundQuery.Select select -> formatSelect(query, select, columnNames);
            case BoundQuery.Values values -> " VALUES " + formatRows(values, UnaryOperator.identity());
            case BoundQuery.SetOperation operation -> formatSetOperation(operation, columnNames);
        };
    }

    /** Prints the rows of values, after mapper has replaced each value. */
    String formatRows(BoundQuery.Values values, UnaryOperator<BoundExpression> mapper) {
        return PrintContext.joinItems(
                values.rows(),
                row -> "("
                        + PrintContext.joinItems(row, value -> context.expressions.formatListItem(mapper.apply(value)))
                        + ")");
    }

    private String formatSetOperation(BoundQuery.SetOperation operation, List<String> columnNames) {
        boolean continuesLeft = operation.left().body() instanceof BoundQuery.SetOperation left
                && left.operator() == operation.operator()
                && left.isAll() == operation.isAll();
        return formatSetOperand(operation.left(), columnNames, continuesLeft)
                + context.layout.breakLine(0)
                + operation.operator()
                + (operation.isAll() ? " ALL" : "")
                + context.layout.breakLine(0)
                + formatSetOperand(operation.right(), listResultNames(operation.right()), false);
    }

    private String formatSetOperand(BoundQuery query, List<String> columnNames, boolean continuesOperation) {
        String text = formatStatement(query, columnNames);
        return hasOwnClauses(query) || (query.body() instanceof BoundQuery.SetOperation && !continuesOperation)
                ? "(" + text + ")"
                : text;
    }

    static boolean hasOwnClauses(BoundQuery query) {
        return query.with() != null
                || !query.orderBy().isEmpty()
                || query.limit() != null
                || query.offset() != null
                || !query.locking().isEmpty();
    }

    private String formatSelect(BoundQuery query, BoundQuery.Select select, List<String> columnNames) {
        select.from().forEach(item -> context.ranges.declareItem(item, query));
        String distinct = !select.distinctOn().isEmpty()
                ? "DISTINCT ON (" + formatKeys(query, select.distinctOn()) + ") "
                : select.isDistinct() ? "DISTINCT " : "";
        return " SELECT " + distinct + formatColumns(select.columns(), columnNames)
                + context.sources.formatClause("FROM", select.from())
                + formatClause("WHERE", select.where())
                + (select.groupBy().isEmpty()
                        ? ""
                        : context.layout.startClause("GROUP BY") + formatKeys(query, select.groupBy()))
                + formatClause("HAVING", select.having());
    }

    /** Prints a SELECT or RETURNING list, whose columns get columnNames. */
    String formatColumns(List<OutputColumn> columns, List<String> columnNames) {
        List<String> items = new ArrayList<>();
        for (OutputColumn column : columns) {
            String name = columnNames.get(items.size());
            boolean hasName = column.value() instanceof BoundExpression.ColumnReference reference
                    && name.equals(context.ranges
                            .getRange(reference.rangeId())
                            .columnNames()
                            .get(reference.columnId()));
            boolean isAnonymous = name.equals("?column?")
                    && column.value() instanceof BoundExpression.Constant(SqlType type, Long number)
                    && type.isSameAs(Types.INT4)
                    && number >= 0;
            items.add(context.expressions.formatListItem(column.value())
                    + (hasName || isAnonymous ? "" : " AS " + Identifiers.quote(name)));
        }
        return context.layout.joinLines(items);
    }

    /** Returns an empty text if value is null. */
    String formatClause(String keyword, @Nullable BoundExpression value) {
        return value == null ? "" : context.layout.startClause(keyword) + context.expressions.formatAssigned(value);
    }

    private String formatResultClauses(BoundQuery query, List<String> columnNames) {
        StringBuilder text = new StringBuilder();
        if (!query.orderBy().isEmpty()) {
            context.ranges.declareResult(query, columnNames);
            text.append(context.layout.startClause("ORDER BY"))
                    .append(PrintContext.joinItems(
                            query.orderBy(), key -> formatKey(query, key.value()) + formatDirection(key)));
        }
        text.append(formatClause("OFFSET", query.offset())).append(formatClause("LIMIT", query.limit()));
        for (BoundQuery.LockingClause clause : query.locking()) {
            text.append(context.layout.startClause("FOR")).append(PrintContext.formatKeywords(clause.strength()));
            if (!clause.rangeIds().isEmpty()) {
                text.append(" OF ")
                        .append(PrintContext.joinItems(
                                clause.rangeIds(),
                                id -> Identifiers.quote(
                                        context.ranges.getRange(id).name())));
            }
            if (clause.waitPolicy() != Query.WaitPolicy.WAIT) {
                text.append(' ').append(PrintContext.formatKeywords(clause.waitPolicy()));
            }
        }
        return text.toString();
    }

    private String formatKeys(BoundQuery query, List<BoundExpression> keys) {
        return PrintContext.joinItems(keys, key -> formatKey(query, key));
    }

    /** Prints a key of GROUP BY, DISTINCT ON or ORDER BY. A result column is its position unless its expression denotes it. */
    private String formatKey(BoundQuery query, BoundExpression key) {
        if (key instanceof BoundExpression.GroupingSets sets) {
            String elements = formatKeys(query, sets.elements());
            return switch (sets.kind()) {
                case LIST -> (sets.elements().size() == 1 ? "ROW(" : "(") + elements + ")";
                case ROLLUP, CUBE -> sets.kind() + "(" + elements + ")";
                case DISTINCT -> "DISTINCT " + elements;
                case GROUPING_SETS ->
                    "GROUPING SETS ("
                            + PrintContext.joinItems(
                                    sets.elements(),
                                    element -> element instanceof BoundExpression.GroupingSets
                                            ? formatKey(query, element)
                                            : "(" + formatKey(query, element) + ")")
                            + ")";
            };
        }
        if (key instanceof BoundExpression.Constant constant) {
            return context.constants.formatLiteral(constant) + "::" + context.constants.formatType(constant.type());
        }
        if (!(key instanceof BoundExpression.OutputReference output)) {
            return formatKeyExpression(key);
        }
        if (query.body() instanceof BoundQuery.Select select) {
            List<BoundExpression> values = OutputColumn.listValues(select.columns());
            BoundExpression value = values.get(output.index());
            if (!(value instanceof BoundExpression.Constant || value instanceof BoundExpression.Row)
                    && values.indexOf(value) == output.index()) {
                return formatKeyExpression(value);
            }
        }
        return Integer.toString(output.index() + 1);
    }

    private String formatKeyExpression(BoundExpression key) {
        String text = context.expressions.format(key);
        boolean isCall =
                (key instanceof BoundExpression.Call call && !call.function().isOperator())
                        || key instanceof BoundExpression.RoutineCall
                        || key instanceof BoundExpression.Aggregate
                        || key instanceof BoundExpression.WindowCall;
        return isCall || (context.isPretty && !(key instanceof BoundExpression.ColumnReference))
                ? "(" + text + ")"
                : text;
    }

    static String formatDirection(BoundQuery.SortKey key) {
        return Deparser.formatDirection(key.isDescending(), key.isNullsFirst());
    }
}
