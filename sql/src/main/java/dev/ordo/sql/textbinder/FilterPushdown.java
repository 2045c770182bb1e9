package dev.ordo.sql.textbinder;

import dev.ordo.sql.executor.Operator;
import dev.ordo.sql.executor.Scalar;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Plans a {@link LogicalPlan.Planned} again with conditions on its input. operatorFactory adds the source's own operator.
 *
 * @param isPlanOutdated whether to plan it again even without conditions
 */
public record FilterPushdown(LogicalPlan input, UnaryOperator<Operator> operatorFactory, boolean isPlanOutdated) {
    /** Leaves the {@link LogicalPlan.Planned#resultSlots} of source, an item of FROM, uncomputed unless its query reads them. */
    public static void omitUnreadResults(LogicalPlan source, Binder binder) {
        if (source instanceof LogicalPlan.Planned planned
                && !planned.resultSlots.isEmpty()
                && planned.pushdown != null
                && planned.pushdown.input instanceof LogicalPlan.Projection projection) {
            binder.referencedSlots.andNot(planned.resultSlots);
            planned.resultSlots.clear();
            // The copy has no cached plan.
            planned.pushdown = new FilterPushdown(
                    new LogicalPlan.Projection(projection.input, projection.slots, projection.expressions),
                    planned.pushdown.operatorFactory,
                    true);
        }
    }

    PhysicalPlan applyFilters(PhysicalPlan unfiltered, List<Scalar> filters, Binder binder) {
        List<Scalar> remaining = new ArrayList<>(filters);
        List<Scalar> pushed = PhysicalPlanner.extract(
                remaining, filter -> !filter.isVolatile() && PhysicalPlanner.readsOnly(filter, input.outputs));
        if ((pushed.isEmpty() && !isPlanOutdated)
                || binder.usesOldBehavior("a condition on a subquery with side effects")) {
            return unfiltered.filter(filters);
        }
        Operator rows = binder.planner.plan(input.filter(pushed)).operator();
        return unfiltered.withOperator(operatorFactory.apply(rows)).filter(remaining);
    }
}
