package dev.ordo.sql.planner;

import dev.ordo.sql.executor.Operator;
import dev.ordo.sql.executor.Scalar;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/** Plans a {@link Source.Planned} again with conditions on its input. operatorFactory adds the source's own operator. */
record FilterPushdown(Source input, UnaryOperator<Operator> operatorFactory) {
    Plan applyFilters(Plan unfiltered, List<Scalar> filters, Binder binder) {
        List<Scalar> remaining = new ArrayList<>(filters);
        List<Scalar> pushed = SourcePlanner.extract(
                remaining, filter -> !filter.isVolatile() && SourcePlanner.readsOnly(filter, input.outputs));
        if (pushed.isEmpty() || binder.usesOldBehavior("a condition on a subquery with side effects")) {
            return unfiltered.filter(filters);
        }
        Operator rows = binder.planner.plan(input.filter(pushed)).operator();
        return unfiltered.withOperator(operatorFactory.apply(rows)).filter(remaining);
    }
}
