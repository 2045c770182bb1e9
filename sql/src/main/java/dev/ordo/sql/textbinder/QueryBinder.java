package dev.ordo.sql.textbinder;

import dev.ordo.sql.ast.DmlStatement;
import dev.ordo.sql.ast.Query;
import dev.ordo.sql.ast.SortKey;
import dev.ordo.sql.ast.WithClause;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.executor.Operator;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.executor.operator.Distinct;
import dev.ordo.sql.executor.operator.Operators;
import dev.ordo.sql.executor.sort.Ordering;
import dev.ordo.sql.type.CastContext;
import dev.ordo.sql.type.SqlType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Binds queries: WITH, VALUES and set operations here, SELECT in {@link SelectBinder}. */
final class QueryBinder {
    /** The operators that a query can stack, in levels of depth. */
    private static final int QUERY_DEPTH = 2;

    private final Binder binder;

    QueryBinder(Binder binder) {
        this.binder = binder;
    }

    /** Binds a query inside another statement. */
    BoundQuery bindQuery(Query query, Scope outerScope) {
        return bindStatement(query, outerScope, false);
    }

    /** Binds a query, or a modification whose result is its RETURNING list. */
    BoundQuery bindStatement(DmlStatement statement, Scope outerScope, boolean isTopLevel) {
        return binder.descend(QUERY_DEPTH, () -> {
            WithClause with = statement.with();
            if (with == null) {
                return bindBody(statement, outerScope);
            }
            CommonTableBinder commonTables = new CommonTableBinder(binder, with, outerScope, isTopLevel);
            return commonTables.attachTo(bindBody(statement, commonTables.getScope()));
        });
    }

    private BoundQuery bindBody(DmlStatement statement, Scope scope) {
        return switch (statement) {
            case Query query ->
                switch (query.body()) {
                    case Query.Select select -> new SelectBinder(binder, query, select, scope).bind();
                    case Query.Values values -> applyClauses(bindValues(values, scope), query, scope);
                    case Query.SetOperation operation -> applyClauses(bindSetOperation(operation, scope), query, scope);
                };
            case DmlStatement.Insert insert ->
                new ModificationBinder(binder, scope, statement, insert.table(), insert.alias()).bindInsert(insert);
            case DmlStatement.Update update ->
                new ModificationBinder(binder, scope, statement, update.table(), update.alias()).bindUpdate(update);
            case DmlStatement.Delete delete ->
                new ModificationBinder(binder, scope, statement, delete.table(), delete.alias()).bindDelete(delete);
        };
    }

    private BoundQuery applyClauses(BoundQuery body, Query query, Scope scope) {
        if (!query.locking().isEmpty()) {
            throw new SqlException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "FOR UPDATE is not allowed with VALUES, UNION, INTERSECT or EXCEPT");
        }
        ExpressionBinder expressions =
                new ExpressionBinder(binder, new Scope(scope, List.of(), body.columns()), "ORDER BY");
        List<Ordering> order = new ArrayList<>();
        for (SortKey key : query.orderBy()) {
            int index = ResultClauses.findColumn(body.columns(), key.expression(), "ORDER BY");
            order.add(
                    index < 0
                            ? expressions.bindSortKey(key)
                            : ExpressionBinder.createOrdering(
                                    body.columns().get(index).value(), key.descending(), key.nullsFirst()));
        }
        return new ResultClauses(binder, query, expressions.scope)
                .apply(body, order, List.of(), List.of(), false, List.of());
    }

    private BoundQuery bindValues(Query.Values values, Scope scope) {
        ExpressionBinder expressions = new ExpressionBinder(binder, new Scope(scope, List.of(), List.of()), "VALUES");
        List<List<Scalar>> rows = values.rows().stream()
                .<List<Scalar>>map(row -> new ArrayList<>(NamedValue.getValues(expressions.bindExpanded(row))))
                .toList();
        checkRowLengths(rows);
        if (values.rows().stream().flatMap(List::stream).anyMatch(ExpressionBinder::isExpanded)) {
            binder.denyReplayBefore(3, "a star in VALUES");
        }
        for (int i = 0; i < rows.getFirst().size(); i++) {
            int columnIndex = i;
            SqlType type = Coercions.findCommonType(
                    rows.stream().map(row -> row.get(columnIndex)).toList(), "VALUES");
            rows.forEach(row ->
                    row.set(columnIndex, binder.coercions.coerce(row.get(columnIndex), type, CastContext.IMPLICIT)));
        }
        return scanValues(rows);
    }

    static void checkRowLengths(List<? extends List<?>> rows) {
        if (rows.stream().anyMatch(row -> row.size() != rows.getFirst().size())) {
            throw new SqlException(SqlState.SYNTAX_ERROR, "VALUES lists must all be the same length");
        }
    }

    /** Returns a query of rows, whose values have the same type within a column. */
    BoundQuery scanValues(List<List<Scalar>> rows) {
        List<Scalar.Slot> slots = new ArrayList<>();
        rows.getFirst().forEach(value -> slots.add(binder.createSlot(value.getType(), "column" + (slots.size() + 1))));
        BitSet dependencies = new BitSet();
        rows.forEach(row -> row.forEach(value -> value.collectSlots(dependencies)));
        Operator scan = new Operators.ValuesScan(
                LogicalPlan.getIndexes(slots),
                rows.stream().map(PhysicalPlanner::toArray).toArray(Scalar[][]::new));
        PhysicalPlan plan = new PhysicalPlan(scan, rows.size(), rows.size(), false, rows.size() == 1);
        return new BoundQuery(
                new LogicalPlan.Planned(plan, LogicalPlan.collectSlots(slots), dependencies), nameSlots(slots));
    }

    static List<NamedValue> nameSlots(List<Scalar.Slot> slots) {
        return slots.stream().map(slot -> new NamedValue(slot.toString(), slot)).toList();
    }

    private BoundQuery bindSetOperation(Query.SetOperation operation, Scope scope) {
        return combine(operation, bindQuery(operation.left(), scope), bindQuery(operation.right(), scope));
    }

    BoundQuery combine(Query.SetOperation operation, BoundQuery left, BoundQuery right) {
        List<Scalar.Slot> slots = new ArrayList<>();
        List<SqlType> types = findResultTypes(operation, left, right);
        left.columns().forEach(column -> slots.add(binder.createSlot(types.get(slots.size()), column.name())));
        LogicalPlan leftSource = left.projectInto(slots, binder);
        LogicalPlan rightSource = right.projectInto(slots, binder);
        if (operation.operator() == Query.SetOperator.UNION) {
            return new BoundQuery(
                    new LogicalPlan.Union(leftSource, rightSource, slots, operation.isAll()), nameSlots(slots));
        }
        PhysicalPlan leftPlan = binder.planner.plan(leftSource);
        PhysicalPlan rightPlan = binder.planner.plan(rightSource);
        Scalar[] columns = PhysicalPlanner.toArray(slots);
        Operator operator = new Operators.SetFilter(
                leftPlan.operator(),
                rightPlan.operator(),
                columns,
                operation.operator() == Query.SetOperator.INTERSECT,
                operation.isAll());
        PhysicalPlan plan = new PhysicalPlan(
                binder.planner.completeModifications(
                        operation.isAll() ? operator : new Distinct(operator, columns, LogicalPlan.getIndexes(slots)),
                        leftSource,
                        LogicalPlan.getIndexes(slots)),
                leftPlan.rowCount() + rightPlan.rowCount(),
                leftPlan.cost() + rightPlan.cost(),
                false,
                false);
        return new BoundQuery(
                new LogicalPlan.Planned(
                        plan,
                        LogicalPlan.collectSlots(slots),
                        LogicalPlan.unite(leftSource.dependencies, rightSource.dependencies)),
                nameSlots(slots));
    }

    static List<SqlType> findResultTypes(Query.SetOperation operation, BoundQuery left, BoundQuery right) {
        String name = operation.operator().name();
        if (left.columns().size() != right.columns().size()) {
            throw Binder.createError(SqlState.SYNTAX_ERROR, "each %s query must have the same number of columns", name);
        }
        List<SqlType> types = new ArrayList<>();
        for (NamedValue column : left.columns()) {
            types.add(Coercions.findCommonType(
                    List.of(column.value(), right.columns().get(types.size()).value()), name));
            if (!operation.isAll() || operation.operator() != Query.SetOperator.UNION) {
                ExpressionBinder.createOrdering(new Scalar.Constant(types.getLast(), null), false, false);
            }
        }
        return types;
    }
}
