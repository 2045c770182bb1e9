package dev.ordo.sql.planner;

import dev.ordo.sql.executor.Operator;
import dev.ordo.sql.executor.Scalar;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Plans a {@link Source.Planned} again with conditions on its input. operatorFactory adds the source's own operator.
 *
 * @param isPlanOutdated whether to plan it again even without conditions
 */
record FilterPushdown(Source input, UnaryOperator<Operator> operatorFactory, boolean isPlanOutdated) {
    /** Leaves the {@link Source.Planned#resultSlots} of source, an item of FROM, uncomputed unless its query reads them. */
    static void omitUnreadResults(Source source, Binder binder) {
        if (source instanceof Source.Planned planned
                && !planned.resultSlots.isEmpty()
                && planned.pushdown != null
                && planned.pushdown.input instanceof Source.Projection projection) {
            binder.referencedSlots.andNot(planned.resultSlots);
            planned.resultSlots.clear();
            // The copy has no cached plan.
            planned.pushdown = new FilterPushdown(
                    new Source.Projection(projection.input, projection.slots, projection.expressions),
                    planned.pushdown.operatorFactory,
                    true);
        }
    }

    Plan applyFilters(Plan unfiltered, List<Scalar> filters, Binder binder) {
        List<Scalar> remaining = new ArrayList<>(filters);
        List<Scalar> pushed = SourcePlanner.extract(
                remaining, filter -> !filter.isVolatile() && SourcePlanner.readsOnly(filter, input.outputs));
        if ((pushed.isEmpty() && !isPlanOutdated)
                || binder.usesOldBehavior("a condition on a subquery with side effects")) {
            return unfiltered.filter(filters);
        }
        Operator rows = binder.planner.plan(input.filter(pushed)).operator();
        return unfiltered.withOperator(operatorFactory.apply(rows)).filter(remaining);
    }
}
