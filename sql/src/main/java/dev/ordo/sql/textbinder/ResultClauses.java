package dev.ordo.sql.textbinder;

import dev.ordo.sql.ast.Expression;
import dev.ordo.sql.ast.Query;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.executor.Operator;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.executor.operator.Distinct;
import dev.ordo.sql.executor.operator.LockRows;
import dev.ordo.sql.executor.operator.Operators;
import dev.ordo.sql.executor.operator.ProjectSet;
import dev.ordo.sql.executor.operator.Sort;
import dev.ordo.sql.executor.sort.Ordering;
import dev.ordo.sql.type.Types;
import java.util.BitSet;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Applies DISTINCT, ORDER BY, the locking clauses and LIMIT to the rows of a query. */
final class ResultClauses {
    private final Binder binder;
    private final Query query;
    private final Scalar limit;
    private final Scalar offset;

    /** Null, or a condition that is evaluated as each row is fetched. The rows that it rejects do not count. */
    private final @Nullable Scalar fetchCondition;

    ResultClauses(Binder binder, Query query, Scope scope) {
        this(binder, query, scope, null);
    }

    ResultClauses(Binder binder, Query query, Scope scope, @Nullable Scalar fetchCondition) {
        this.fetchCondition = fetchCondition;
        this.binder = binder;
        this.query = query;

        this.limit = bindCount(binder, scope, query.limit(), "LIMIT");
        this.offset = bindCount(binder, scope, query.offset(), "OFFSET");
    }

    private static Scalar bindCount(Binder binder, Scope scope, @Nullable Expression count, String clauseName) {
        if (count == null) {
            return Sort.UNBOUNDED;
        }
        Scalar value = new ExpressionBinder(binder, scope, clauseName).bind(count);
        if (PhysicalPlanner.reads(value, LogicalPlan.collectSlots(NamedValue.getValues(scope.columns)))) {
            throw Binder.createError(
                    SqlState.INVALID_COLUMN_REFERENCE, "argument of %s must not contain variables", clauseName);
        }
        return binder.coercions.toArgument(value, Types.INT8, clauseName);
    }

    /** Returns the index of the result column that expression names by position or by name, or -1. */
    static int findColumn(List<NamedValue> columns, Expression expression, String clauseName) {
        if (expression instanceof Expression.IntegerLiteral(long position)) {
            if (position < 1 || position > columns.size()) {
                throw Binder.createError(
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
            throw Binder.createError(SqlState.SYNTAX_ERROR, "non-integer constant in %s", clauseName);
        }
        int match = -1;
        if (expression instanceof Expression.ColumnReference reference && reference.table() == null) {
            for (int i = columns.size() - 1; i >= 0; i--) {
                if (columns.get(i).name().equals(reference.name())) {
                    if (match >= 0
                            && !columns.get(i).value().equals(columns.get(match).value())) {
                        throw Binder.createError(
                                SqlState.AMBIGUOUS_COLUMN, "%s \"%s\" is ambiguous", clauseName, reference.name());
                    }
                    match = i;
                }
            }
        }
        return match;
    }

    /**
     * @param locksRows whether to lock the rows of lockTargets, or only to keep their keys for an outer query
     * @param lateSetCalls the set-returning calls that expand the rows after ORDER BY and DISTINCT ON
     */
    BoundQuery apply(
            BoundQuery input,
            List<Ordering> order,
            List<Scalar> distinctKeys,
            List<LockRows.Target> lockTargets,
            boolean locksRows,
            List<ProjectSet.SetCall> lateSetCalls) {
        LogicalPlan source = input.source();
        // Duplicates are removed last where the order selects among them, or where an index lets the query stop early.
        boolean isDistinctLast = !distinctKeys.isEmpty()
                && !order.isEmpty()
                && ((query.body() instanceof Query.Select select
                                && !select.distinctOn().isEmpty())
                        || (query.limit() != null
                                && binder.planner
                                        .plan(source, new RequiredProperties(List.of(), order, true, 1))
                                        .isOrdered()));
        if (!distinctKeys.isEmpty() && !isDistinctLast) {
            source = removeDuplicates(binder, source, distinctKeys);
        }
        if (!order.isEmpty()) {
            BitSet keptSlots = LogicalPlan.collectSlots(LogicalPlan.concatenate(input.getValues(), distinctKeys));
            lockTargets.forEach(target -> keptSlots.set(target.keySlot()));
            lateSetCalls.forEach(call -> keptSlots.or(LogicalPlan.collectSlots(call.arguments())));
            if (binder.lockableRows != null) {
                keptSlots.or(binder.lockableRows.keySlots);
            }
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
            source = removeDuplicates(binder, source, distinctKeys);
        }
        if (!lateSetCalls.isEmpty()) {
            source = SelectBlock.expandSets(binder, source, lateSetCalls, binder.allocateSlots(1));
        }
        List<NamedValue> columns = input.columns();
        if (fetchCondition != null) {
            // As in PostgreSQL, the select list runs before its row is locked.
            BoundQuery projected = new BoundQuery(source, columns).projectSideEffects(binder);
            source = projected.source();
            columns = projected.columns();
            PhysicalPlan plan = binder.planner.plan(source);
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
        BoundQuery result = new BoundQuery(source, columns);
        if (query.offset() != null
                && input.getValues().stream().anyMatch(EvaluationOrder::hasSideEffects)
                && !binder.usesOldBehavior("side effects in the rows that OFFSET skips")) {
            result = result.projectSideEffects(binder);
            source = result.source();
        }
        if (query.limit() != null || query.offset() != null) {
            PhysicalPlan plan = binder.planner.plan(source);
            boolean isSingleRow = plan.isSingleRow() || limit.equals(new Scalar.Constant(Types.INT8, 1L));
            double rowCount = query.limit() == null ? plan.rowCount() : Math.min(plan.rowCount(), IndexPath.LIST_SIZE);
            PhysicalPlan limited = new PhysicalPlan(
                    new Operators.Limit(plan.operator(), limit, offset), rowCount, plan.cost(), false, isSingleRow);
            source = new LogicalPlan.Planned(limited, source, List.of(limit, offset), new BitSet());
        }
        return new BoundQuery(source, result.columns());
    }

    private LogicalPlan lockRows(LogicalPlan source, LogicalPlan unsortedSource, List<LockRows.Target> targets) {
        PhysicalPlan plan = binder.planner.plan(source);
        int[] slots = binder.getReferencedOutputs(source);
        int[] inputSlots = binder.getReferencedOutputs(unsortedSource);
        UnaryOperator<Operator> lockFactory = rows -> new LockRows(rows, targets, slots, inputSlots);
        LogicalPlan.Planned locked = new LogicalPlan.Planned(
                plan.withOperator(lockFactory.apply(plan.operator())), source, List.of(), new BitSet());
        locked.pushdown = new FilterPushdown(source, lockFactory, false);
        return locked;
    }

    static LogicalPlan removeDuplicates(Binder binder, LogicalPlan source, List<Scalar> keys) {
        PhysicalPlan plan = binder.planner.plan(source);
        int[] slots = source.outputs.stream().toArray();
        Operator distinct = new Distinct(plan.operator(), PhysicalPlanner.toArray(keys), slots);
        return new LogicalPlan.Planned(
                plan.withOperator(binder.planner.completeModifications(distinct, source, slots)),
                source,
                keys,
                new BitSet());
    }
}
