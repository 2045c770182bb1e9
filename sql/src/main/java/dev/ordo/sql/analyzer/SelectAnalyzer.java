package dev.ordo.sql.analyzer;

import dev.ordo.sql.ast.Expression;
import dev.ordo.sql.ast.Query;
import dev.ordo.sql.bound.BoundExpression;
import dev.ordo.sql.bound.BoundQuery;
import dev.ordo.sql.bound.BoundTrees;
import dev.ordo.sql.bound.GroupingPlan;
import dev.ordo.sql.bound.OutputColumn;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Analyzes one SELECT block with the ORDER BY and locking clauses of its query. */
final class SelectAnalyzer {
    private static final int MAX_COLUMN_COUNT = 1664;

    private final Analyzer analyzer;
    private final Query query;
    private final Query.Select select;
    private final Scope outerScope;
    private final FromAnalyzer.From from;
    private final Scope scope;
    private final SelectState state;
    private final List<OutputColumn> columns = new ArrayList<>();

    SelectAnalyzer(Analyzer analyzer, int queryId, Query query, Query.Select select, Scope outerScope) {
        this.analyzer = analyzer;
        this.query = query;
        this.select = select;
        this.outerScope = outerScope;
        this.from = new FromAnalyzer(analyzer, outerScope).analyzeItems(FromAnalyzer.From.EMPTY, select.from());
        this.scope = from.createScope(outerScope);
        this.state = new SelectState(queryId, select.windows());
        scope.select = state;
    }

    QueryAnalyzer.OrderedBody analyze() {
        columns.addAll(state.analyzeAt(
                SelectState.Position.OUTPUT,
                () -> createAnalyzer("the select list").analyzeItems(select.items())));
        if (columns.size() > MAX_COLUMN_COUNT) {
            throw SqlException.format(
                    SqlState.TOO_MANY_COLUMNS, "target lists can have at most %d entries", MAX_COLUMN_COUNT);
        }
        BoundExpression where = createAnalyzer("WHERE").analyzeClause(select.where());
        state.position = SelectState.Position.HAVING;
        BoundExpression having = createAnalyzer("HAVING").analyzeClause(select.having());
        state.position = SelectState.Position.OUTPUT;
        List<BoundQuery.SortKey> orderBy = query.orderBy().stream()
                .map(key -> ExpressionAnalyzer.createSortKey(analyzeOutputKey(key.expression(), "ORDER BY"), key))
                .toList();
        List<BoundExpression> distinctOn = select.distinctOn().stream()
                .map(key -> analyzeOutputKey(key, "DISTINCT ON"))
                .toList();
        checkDistinctOrder(
                orderBy,
                select.isDistinct()
                        ? IntStream.range(0, columns.size())
                                .mapToObj(this::referToColumn)
                                .toList()
                        : distinctOn);
        boolean isGrouped = !select.groupBy().isEmpty() || having != null || state.hasAggregate;
        List<BoundQuery.LockingClause> locking = query.locking().stream()
                .map(clause -> analyzeLocking(
                        clause, isGrouped || select.isDistinct() || !distinctOn.isEmpty() || state.hasWindowCall))
                .toList();
        state.position = SelectState.Position.GROUP_KEY;
        List<BoundExpression> groupBy = analyzeGroupItems(select.groupBy());
        List<Integer> groupingKeyOids = isGrouped
                ? checkGrouped(
                        groupBy,
                        Stream.of(Stream.ofNullable(having).toList(), orderBy, distinctOn)
                                .<Object>flatMap(List::stream)
                                .toList())
                : List.of();
        return new QueryAnalyzer.OrderedBody(
                new BoundQuery.Select(
                        select.isDistinct(),
                        distinctOn,
                        List.copyOf(columns),
                        from.items(),
                        where,
                        groupBy,
                        groupingKeyOids,
                        having),
                orderBy,
                locking,
                from.createScope(outerScope));
    }

    private ExpressionAnalyzer createAnalyzer(String clauseName) {
        return new ExpressionAnalyzer(analyzer, scope, clauseName);
    }

    /** Returns the index of the result column that expression names by position or by name, or -1. */
    static int findNamedColumn(List<OutputColumn> columns, Expression expression, String clauseName) {
        if (expression instanceof Expression.IntegerLiteral(long position)) {
            if (position < 1 || position > columns.size()) {
                throw SqlException.format(
                        SqlState.INVALID_COLUMN_REFERENCE,
                        "%s position %d is not in select list",
                        clauseName,
                        position);
            }
            return (int) position - 1;
        }
        if (expression instanceof Expression.StringLiteral
                || expression instanceof Expression.NumericLiteral
                || expression instanceof Expression.NullLiteral) {
            throw SqlException.format(SqlState.SYNTAX_ERROR, "non-integer constant in %s", clauseName);
        }
        int match = -1;
        if (expression instanceof Expression.ColumnReference reference && reference.table() == null) {
            for (int i = columns.size() - 1; i >= 0; i--) {
                if (columns.get(i).name().equals(reference.name())) {
                    if (match >= 0
                            && !columns.get(i).value().equals(columns.get(match).value())) {
                        throw SqlException.format(
                                SqlState.AMBIGUOUS_COLUMN, "%s \"%s\" is ambiguous", clauseName, reference.name());
                    }
                    match = i;
                }
            }
        }
        return match;
    }

    /** Analyzes a key of ORDER BY or DISTINCT ON, where the name of a result column hides that of an input column. */
    private BoundExpression analyzeOutputKey(Expression key, String clauseName) {
        int index = findNamedColumn(columns, key, clauseName);
        return index >= 0 ? referToColumn(index) : analyzeKeyExpression(key, clauseName);
    }

    /** Returns key as a reference to the result column that computes it, if there is one. */
    private BoundExpression analyzeKeyExpression(Expression key, String clauseName) {
        BoundExpression value = createAnalyzer(clauseName).analyze(key);
        int index = OutputColumn.listValues(columns).indexOf(value);
        return index >= 0 ? referToColumn(index) : toKey(value);
    }

    private BoundExpression referToColumn(int index) {
        BoundExpression value = toKey(columns.get(index).value());
        columns.set(index, columns.get(index).withValue(value));
        return new BoundExpression.OutputReference(state.queryId, index, value.type());
    }

    private BoundExpression toKey(BoundExpression value) {
        BoundExpression typed = analyzer.coercions.resolveUnknown(value);
        ExpressionAnalyzer.checkComparable(typed.type());
        return typed;
    }

    private BoundExpression getKeyValue(BoundExpression key) {
        return key instanceof BoundExpression.OutputReference output && output.queryId() == state.queryId
                ? columns.get(output.index()).value()
                : key;
    }

    private void checkDistinctOrder(List<BoundQuery.SortKey> orderBy, List<BoundExpression> distinctKeys) {
        Set<BoundExpression> missingKeys = new HashSet<>(distinctKeys);
        for (BoundQuery.SortKey key : orderBy) {
            missingKeys.remove(key.value());
            if (!distinctKeys.contains(key.value()) && (select.isDistinct() || !missingKeys.isEmpty())) {
                throw new SqlException(
                        SqlState.INVALID_COLUMN_REFERENCE,
                        select.isDistinct()
                                ? "for SELECT DISTINCT, ORDER BY expressions must appear in select list"
                                : "SELECT DISTINCT ON expressions must match initial ORDER BY expressions");
            }
        }
    }

    /** Checks the select list and otherNodes, and returns the result of {@link GroupingCheck#checkGrouped}. */
    private List<Integer> checkGrouped(List<BoundExpression> groupBy, List<Object> otherNodes) {
        GroupingPlan plan = GroupingPlan.tryCreate(state.queryId, columns, groupBy, analyzer.budget::chargeSteps);
        if (plan == null) {
            return new GroupingCheck(
                            state.queryId,
                            from.variables(),
                            groupBy.stream().map(this::getKeyValue).toList())
                    .checkGrouped(List.of(columns, otherNodes));
        }

        return new GroupingCheck(state.queryId, from.variables(), plan.listCommonKeys())
                .checkGrouped(List.of(plan.listGroupedColumns(), plan.replaceKeys(otherNodes)));
    }

    /** Analyzes items of GROUP BY, in which a row stands for its fields. */
    private List<BoundExpression> analyzeGroupItems(List<Expression> items) {
        return items.stream()
                .flatMap(item -> item instanceof Expression.Row row
                        ? analyzeGroupItems(row.fields()).stream()
                        : Stream.of(analyzeGroupItem(item)))
                .toList();
    }

    private BoundExpression analyzeGroupItem(Expression item) {
        return switch (item) {
            case Expression.Row row ->
                new BoundExpression.GroupingSets(Expression.GroupingKind.LIST, analyzeGroupItems(row.fields()));
            case Expression.GroupingSets sets ->
                new BoundExpression.GroupingSets(
                        sets.kind(),
                        sets.kind() == Expression.GroupingKind.DISTINCT
                                ? analyzeGroupItems(sets.elements())
                                : sets.elements().stream()
                                        .map(this::analyzeGroupItem)
                                        .toList());
            default -> analyzeGroupKey(item);
        };
    }

    private BoundExpression analyzeGroupKey(Expression expression) {
        boolean isInputColumn = expression instanceof Expression.ColumnReference reference
                && (reference.table() != null || Scope.findColumn(scope.columns, reference) != null);
        int index = isInputColumn ? -1 : findNamedColumn(columns, expression, "GROUP BY");
        if (index < 0) {
            return analyzeKeyExpression(expression, "GROUP BY");
        }
        BoundExpression value = columns.get(index).value();
        if (state.hasAggregate && RangeVariable.findReadIds(value).get(state.queryId)) {
            throw new SqlException(SqlState.GROUPING_ERROR, "aggregate functions are not allowed in GROUP BY");
        }
        if (state.hasWindowCall) {
            checkNoWindowCall(value);
        }
        return referToColumn(index);
    }

    private static void checkNoWindowCall(Object node) {
        if (node instanceof BoundExpression.WindowCall) {
            throw new SqlException(SqlState.WINDOWING_ERROR, "window functions are not allowed in GROUP BY");
        }
        if (!(node instanceof BoundQuery)) {
            BoundTrees.forEachChild(node, SelectAnalyzer::checkNoWindowCall);
        }
    }

    /** @param isRowMerging whether a result row can stem from several rows of a table */
    private BoundQuery.LockingClause analyzeLocking(Query.LockingClause clause, boolean isRowMerging) {
        if (isRowMerging) {
            throw BoundQuery.LockingClause.createRowMergingError();
        }
        for (String name : clause.tables()) {
            if (from.variables().stream().noneMatch(variable -> variable.name().equals(name))) {
                throw SqlException.format(
                        SqlState.UNDEFINED_TABLE,
                        "relation \"%s\" in FOR UPDATE clause not found in FROM clause",
                        name);
            }
        }
        for (RangeVariable variable : from.variables()) {
            // The alias of USING is the only variable whose row is constructed.
            if (clause.tables().contains(variable.name())
                    && variable.rowFactory().get() instanceof BoundExpression.Row) {
                throw new SqlException(SqlState.FEATURE_NOT_SUPPORTED, "FOR UPDATE cannot be applied to a join");
            }
        }
        return new BoundQuery.LockingClause(
                clause.strength(),
                from.variables().stream()
                        .filter(variable -> clause.tables().contains(variable.name()))
                        .map(RangeVariable::rangeId)
                        .toList(),
                clause.waitPolicy());
    }
}
