package dev.ordo.sql.planner;

import dev.ordo.sql.executor.Ordering;
import dev.ordo.sql.executor.Scalar;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a consumer needs of a source.
 *
 * @param filters conditions that the plan has to apply. Their slots outside the source are set when it is opened
 * @param order an order that saves the consumer a sort, or empty
 * @param isLimited whether the consumer probably stops early, which makes the order more valuable
 * @param openCount about how often the plan is opened
 */
record Request(List<Scalar> filters, List<Ordering> order, boolean isLimited, double openCount) {
    static final Request ALL_ROWS = new Request(List.of(), List.of(), false, 1);

    /** The assumed openCount of a correlated subquery or of the step of a recursion. */
    static final double REPEATED_OPEN_COUNT = 100;

    Request {
        // Rounding up to a power of two lets similar requests share one plan.
        openCount = openCount <= 1 ? 1 : Math.scalb(1.0, Math.min(Math.getExponent(openCount - 1) + 1, 16));
    }

    Request withFilters(List<Scalar> newFilters) {
        return new Request(newFilters, order, isLimited, openCount);
    }

    Request withoutOrder() {
        return new Request(filters, List.of(), false, openCount);
    }

    /** Returns the cost of plan, with that of a sort if it lacks the order. */
    double getTotalCost(Plan plan) {
        return order.isEmpty() || plan.isOrdered() ? plan.cost() : plan.cost() * (isLimited ? 40 : 2.5);
    }

    Plan chooseCheaper(@Nullable Plan best, Plan candidate) {
        return best == null || getTotalCost(candidate) < getTotalCost(best) ? candidate : best;
    }
}
