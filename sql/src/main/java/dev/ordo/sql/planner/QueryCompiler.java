package dev.ordo.sql.planner;

import dev.ordo.sql.ast.Query.SetOperator;
import dev.ordo.sql.bound.BoundQuery;
import dev.ordo.sql.bound.BoundStatement;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.executor.Operator;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.executor.operator.Distinct;
import dev.ordo.sql.executor.operator.Operators;
import dev.ordo.sql.executor.sort.Ordering;
import dev.ordo.sql.planner.optimizer.LogicalPlan;
import dev.ordo.sql.planner.optimizer.OrderDependence;
import dev.ordo.sql.planner.optimizer.PhysicalPlan;
import dev.ordo.sql.planner.optimizer.PhysicalPlanner;
import dev.ordo.sql.replay.PlanningBudget;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;

/** Compiles statements: VALUES and set operations here, and the other parts in the compilers that it calls. */
final class QueryCompiler {
    private final CompilerContext context;

    QueryCompiler(CompilerContext context) {
        this.context = context;
    }

    /** Compiles a query, or a modification whose result is its RETURNING list. */
    CompiledQuery compile(BoundStatement statement, RangeScope outerScope, QueryPosition position) {
        return compileWith(statement, outerScope, position, scope -> compileBody(statement, scope, position));
    }

    /** Compiles the WITH clause of statement, around the result of bodyCompiler. */
    CompiledQuery compileWith(
            BoundStatement statement,
            RangeScope outerScope,
            QueryPosition position,
            Function<RangeScope, CompiledQuery> bodyCompiler) {
        context.budget.chargeSlotSets();
        return context.budget.descend(PlanningBudget.QUERY_DEPTH, () -> {
            if (statement.with() == null) {
                return bodyCompiler.apply(outerScope);
            }
            CommonTableCompiler commonTables = new CommonTableCompiler(context, statement, outerScope, position);
            return commonTables.attachTo(bodyCompiler.apply(commonTables.getScope()));
        });
    }

    private CompiledQuery compileBody(BoundStatement statement, RangeScope scope, QueryPosition position) {
        return switch (statement) {
            case BoundQuery query ->
                switch (query.body()) {
                    case BoundQuery.Select select ->
                        new SelectCompiler(context, query, select, scope, position).compile();
                    case BoundQuery.Values values -> applyClauses(compileValues(values, scope), query, scope);
                    case BoundQuery.SetOperation operation ->
                        applyClauses(compileSetOperation(operation, scope, position), query, scope);
                };
            case BoundStatement.Insert insert -> new InsertCompiler(context, scope, insert).compile();
            case BoundStatement.Update update ->
                new ModificationCompiler(context, scope, update.table(), List.of()).compileUpdate(update);
            case BoundStatement.Merge merge -> new MergeCompiler(context, scope, merge).compile();
            case BoundStatement.Delete delete ->
                new ModificationCompiler(context, scope, delete.table(), List.of()).compileDelete(delete);
        };
    }

    private CompiledQuery applyClauses(CompiledQuery body, BoundQuery query, RangeScope outerScope) {
        RangeScope scope = new RangeScope(outerScope, List.of(CompiledRange.ofPositions(query.id(), body.columns())));
        List<Ordering> order = query.orderBy().stream()
                .map(new ExpressionCompiler(context, scope)::compileSortKey)
                .toList();
        return new ResultClauses(context, query, outerScope, null)
                .apply(body, order, List.of(), List.of(), false, List.of());
    }

    private CompiledQuery compileValues(BoundQuery.Values values, RangeScope scope) {
        return scanValues(values.rows().stream()
                .map(new ExpressionCompiler(context, scope)::compileAll)
                .toList());
    }

    /** Returns a query of rows, whose values have the same type within a column. */
    CompiledQuery scanValues(List<List<Scalar>> rows) {
        List<Scalar.Slot> slots = new ArrayList<>();
        rows.getFirst().forEach(value -> slots.add(context.createSlot(value.getType(), "column" + (slots.size() + 1))));
        BitSet dependencies = new BitSet();
        rows.forEach(row -> row.forEach(value -> value.collectSlots(dependencies)));
        Operator scan = new Operators.ValuesScan(
                LogicalPlan.getIndexes(slots),
                rows.stream().map(PhysicalPlanner::toArray).toArray(Scalar[][]::new));
        PhysicalPlan plan = new PhysicalPlan(scan, rows.size(), rows.size(), false, rows.size() == 1);
        return CompiledQuery.ofSlots(
                new LogicalPlan.Planned(plan, LogicalPlan.collectSlots(slots), dependencies), slots);
    }

    private CompiledQuery compileSetOperation(
            BoundQuery.SetOperation operation, RangeScope scope, QueryPosition position) {
        if (!position.listInheritedClauses().isEmpty()) {
            throw new SqlException(
                    SqlState.FEATURE_NOT_SUPPORTED, "FOR UPDATE is not allowed with UNION, INTERSECT or EXCEPT");
        }
        CompiledQuery left = compile(operation.left(), scope, position.toOperand());
        CompiledQuery right = compile(operation.right(), scope, position.toOperand());
        List<Scalar.Slot> slots = createResultSlots(operation, left);
        LogicalPlan leftSource = left.projectInto(slots, context);
        LogicalPlan rightSource = right.projectInto(slots, context);
        if (operation.operator() == SetOperator.UNION) {
            return CompiledQuery.ofSlots(
                    new LogicalPlan.Union(leftSource, rightSource, slots, operation.isAll()), slots);
        }
        PhysicalPlan leftPlan = context.planner.plan(leftSource);
        PhysicalPlan rightPlan = context.planner.plan(rightSource);
        Scalar[] columns = PhysicalPlanner.toArray(slots);
        Operator operator = new Operators.SetFilter(
                leftPlan.operator(),
                rightPlan.operator(),
                columns,
                operation.operator() == SetOperator.INTERSECT,
                operation.isAll());
        PhysicalPlan plan = new PhysicalPlan(
                context.planner.completeModifications(
                        operation.isAll() ? operator : new Distinct(operator, columns, LogicalPlan.getIndexes(slots)),
                        leftSource,
                        LogicalPlan.getIndexes(slots)),
                leftPlan.rowCount() + rightPlan.rowCount(),
                leftPlan.cost() + rightPlan.cost(),
                false,
                false);
        return CompiledQuery.ofSlots(
                new LogicalPlan.Planned(
                                plan,
                                LogicalPlan.collectSlots(slots),
                                LogicalPlan.unite(leftSource.dependencies, rightSource.dependencies))
                        .markOrderSensitiveIf(OrderDependence.hasInexactKey(slots)
                                || context.isPlanDependent(leftSource)
                                || context.isPlanDependent(rightSource)),
                slots);
    }

    /** Allocates the columns of operation, with the names of those of left. */
    List<Scalar.Slot> createResultSlots(BoundQuery.SetOperation operation, CompiledQuery left) {
        List<Scalar.Slot> slots = new ArrayList<>();
        left.columns()
                .forEach(column ->
                        slots.add(context.createSlot(operation.columnTypes().get(slots.size()), column.name())));
        return slots;
    }
}
