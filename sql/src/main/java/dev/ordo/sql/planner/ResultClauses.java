package dev.ordo.sql.planner;

import dev.ordo.sql.bound.BoundQuery;
import dev.ordo.sql.executor.Operator;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.executor.operator.Distinct;
import dev.ordo.sql.executor.operator.LockRows;
import dev.ordo.sql.executor.operator.Operators;
import dev.ordo.sql.executor.operator.ProjectSet;
import dev.ordo.sql.executor.operator.Sort;
import dev.ordo.sql.executor.sort.Ordering;
import dev.ordo.sql.planner.optimizer.EvaluationOrder;
import dev.ordo.sql.planner.optimizer.FilterPushdown;
import dev.ordo.sql.planner.optimizer.IndexPath;
import dev.ordo.sql.planner.optimizer.LogicalPlan;
import dev.ordo.sql.planner.optimizer.NamedValue;
import dev.ordo.sql.planner.optimizer.OrderDependence;
import dev.ordo.sql.planner.optimizer.PhysicalPlan;
import dev.ordo.sql.planner.optimizer.PhysicalPlanner;
import dev.ordo.sql.planner.optimizer.RequiredProperties;
import dev.ordo.sql.type.Types;
import java.util.BitSet;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Applies DISTINCT, ORDER BY, the locking clauses and LIMIT to the rows of a query. */
final class ResultClauses {
    private final CompilerContext context;
    private final BoundQuery query;
    private final Scalar limit;
    private final Scalar offset;

    /** Null, or a condition that is evaluated as each row is fetched. The rows that it rejects do not count. */
    private final @Nullable Scalar fetchCondition;

    ResultClauses(CompilerContext context, BoundQuery query, RangeScope scope, @Nullable Scalar fetchCondition) {
        this.fetchCondition = fetchCondition;
        this.context = context;
        this.query = query;

        ExpressionCompiler expressions = new ExpressionCompiler(context, scope);
        this.limit = query.limit() == null ? Sort.UNBOUNDED : expressions.compile(query.limit());
        this.offset = query.offset() == null ? Sort.UNBOUNDED : expressions.compile(query.offset());
    }

    /**
     * @param locksRows whether to lock the rows of lockTargets, or only to keep their keys for an outer query
     * @param lateSetCalls the set-returning calls that expand the rows after ORDER BY and DISTINCT ON
     */
    CompiledQuery apply(
            CompiledQuery input,
            List<Ordering> order,
            List<Scalar> distinctKeys,
            List<LockRows.Target> lockTargets,
            boolean locksRows,
            List<ProjectSet.SetCall> lateSetCalls) {
        LogicalPlan source = input.source();
        // Duplicates are removed last where the order selects among them, or where an index lets the query stop early.
        boolean isDistinctLast = !distinctKeys.isEmpty()
                && !order.isEmpty()
                && ((query.body() instanceof BoundQuery.Select select
                                && !select.distinctOn().isEmpty())
                        || (query.limit() != null
                                && context.planner
                                        .plan(source, new RequiredProperties(List.of(), order, true, 1))
                                        .isOrdered()));
        if (!distinctKeys.isEmpty() && !isDistinctLast) {
            source = removeDuplicates(source, distinctKeys);
        }
        if (!order.isEmpty()) {
            BitSet keptSlots = LogicalPlan.collectSlots(LogicalPlan.concatenate(input.getValues(), distinctKeys));
            lockTargets.forEach(target -> keptSlots.set(target.keySlot()));
            lateSetCalls.forEach(call -> keptSlots.or(LogicalPlan.collectSlots(call.arguments())));
            keptSlots.or(context.cursorKeySlots);
            boolean isBounded = !isDistinctLast
                    && lateSetCalls.isEmpty()
                    && lockTargets.stream().noneMatch(LockRows.Target::isSkipLocked)
                    && fetchCondition == null
                    && !limit.isVolatile()
                    && !offset.isVolatile();
            source = new LogicalPlan.Sorted(
                    source,
                    order,
                    keptSlots,
                    isBounded ? limit : Sort.UNBOUNDED,
                    isBounded ? offset : Sort.UNBOUNDED,
                    query.limit() != null);
        }
        if (isDistinctLast) {
            source = removeDuplicates(source, distinctKeys);
        }
        if (!lateSetCalls.isEmpty()) {
            source = SelectBlock.expandSets(context, source, lateSetCalls, context.budget.allocateSlots(1));
        }
        List<NamedValue> columns = input.columns();
        if (fetchCondition != null) {
            // As in PostgreSQL, the select list runs before its row is locked.
            CompiledQuery projected = new CompiledQuery(source, columns).projectSideEffects(context);
            source = projected.source();
            columns = projected.columns();
            PhysicalPlan plan = context.planner.plan(source);
            List<Scalar> conditions = List.of(fetchCondition);
            UnaryOperator<Operator> filterFactory = rows -> Operators.Filter.create(rows, conditions);
            LogicalPlan.Planned checked = new LogicalPlan.Planned(
                    plan.withOperator(filterFactory.apply(plan.operator())), source, conditions, new BitSet());
            checked.pushdown = new FilterPushdown(source, filterFactory, false);
            source = checked;
        }
        if (locksRows && !lockTargets.isEmpty()) {
            source = lockRows(source, input.source(), lockTargets);
        }
        CompiledQuery result = new CompiledQuery(source, columns);
        if (query.offset() != null && input.getValues().stream().anyMatch(EvaluationOrder::hasSideEffects)) {
            result = result.projectSideEffects(context);
            source = result.source();
        }
        if (query.limit() != null || query.offset() != null) {
            PhysicalPlan plan = context.planner.plan(source);
            boolean isSingleRow = plan.isSingleRow() || limit.equals(new Scalar.Constant(Types.INT8, 1L));
            double rowCount = query.limit() == null ? plan.rowCount() : Math.min(plan.rowCount(), IndexPath.LIST_SIZE);
            PhysicalPlan limited = new PhysicalPlan(
                    new Operators.Limit(plan.operator(), limit, offset), rowCount, plan.cost(), false, isSingleRow);
            source = new LogicalPlan.Planned(limited, source, List.of(limit, offset), new BitSet())
                    .markOrderSensitiveIf(!plan.isSingleRow() && !OrderDependence.hasTotalOrder(source));
        }
        return new CompiledQuery(source, result.columns());
    }

    private LogicalPlan lockRows(LogicalPlan source, LogicalPlan unsortedSource, List<LockRows.Target> targets) {
        PhysicalPlan plan = context.planner.plan(source);
        int[] slots = context.getReferencedOutputs(source);
        int[] inputSlots = context.getReferencedOutputs(unsortedSource);
        LockRows.Demand demand = query.limit() == null || limit.isVolatile() || offset.isVolatile()
                ? null
                : new LockRows.Demand(limit, offset);
        UnaryOperator<Operator> lockFactory = rows -> new LockRows(rows, targets, slots, inputSlots, demand);
        LogicalPlan.Planned locked = new LogicalPlan.Planned(
                plan.withOperator(lockFactory.apply(plan.operator())), source, List.of(), new BitSet());
        locked.pushdown = new FilterPushdown(source, lockFactory, false);
        return locked;
    }

    private LogicalPlan removeDuplicates(LogicalPlan source, List<Scalar> keys) {
        PhysicalPlan plan = context.planner.plan(source);
        int[] slots = source.outputs.stream().toArray();
        Operator distinct = new Distinct(plan.operator(), PhysicalPlanner.toArray(keys), slots);
        return new LogicalPlan.Planned(
                        plan.withOperator(context.planner.completeModifications(distinct, source, slots)),
                        source,
                        keys,
                        new BitSet())
                .markOrderSensitiveIf(
                        (query.body() instanceof BoundQuery.Select select
                                        && !select.distinctOn().isEmpty())
                                ? !OrderDependence.hasTotalOrder(source)
                                : OrderDependence.hasInexactKey(keys));
    }
}
