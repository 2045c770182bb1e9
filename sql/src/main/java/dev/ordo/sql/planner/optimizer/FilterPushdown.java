package dev.ordo.sql.planner.optimizer;

import dev.ordo.sql.executor.Operator;
import dev.ordo.sql.executor.Scalar;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Plans a {@link LogicalPlan.Planned} again with conditions on its input. operatorFactory adds the source's own operator.
 *
 * @param isPlanOutdated whether to plan it again even without conditions
 * @param isBarrier whether only leakproof conditions may reach the input
 */
public record FilterPushdown(
        LogicalPlan input, UnaryOperator<Operator> operatorFactory, boolean isPlanOutdated, boolean isBarrier) {
    public FilterPushdown(LogicalPlan input, UnaryOperator<Operator> operatorFactory, boolean isPlanOutdated) {
        this(input, operatorFactory, isPlanOutdated, false);
    }

    /** Leaves the {@link LogicalPlan.Planned#resultSlots} of source, an item of FROM, uncomputed unless its query reads them. */
    public static void omitUnreadResults(LogicalPlan source, PlanningContext context) {
        if (source instanceof LogicalPlan.Planned planned
                && !planned.resultSlots.isEmpty()
                && planned.pushdown != null
                && planned.pushdown.input instanceof LogicalPlan.Projection projection) {
            context.referencedSlots.andNot(planned.resultSlots);
            planned.resultSlots.clear();
            // The copy has no cached plan.
            planned.pushdown = new FilterPushdown(
                    new LogicalPlan.Projection(projection.input, projection.slots, projection.expressions),
                    planned.pushdown.operatorFactory,
                    true);
        }
    }

    PhysicalPlan applyFilters(PhysicalPlan unfiltered, List<Scalar> filters, PlanningContext context) {
        List<Scalar> remaining = new ArrayList<>(filters);
        List<Scalar> pushed = PhysicalPlanner.extract(
                remaining,
                filter -> !filter.isVolatile()
                        && PhysicalPlanner.readsOnly(filter, input.outputs)
                        && (!isBarrier || LeakproofFilters.isLeakproof(filter, input.outputs)));
        if (pushed.isEmpty() && !isPlanOutdated) {
            return unfiltered.filter(filters);
        }
        Operator rows = context.planner.plan(input.filter(pushed)).operator();
        return unfiltered.withOperator(operatorFactory.apply(rows)).filter(remaining);
    }
}
