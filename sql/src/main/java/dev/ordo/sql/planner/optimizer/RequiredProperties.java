package dev.ordo.sql.planner.optimizer;

import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.executor.sort.Ordering;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a consumer needs of a source.
 *
 * @param filters conditions that the plan has to apply. Their slots outside the source are set when it is opened
 * @param order an order that saves the consumer a sort, or empty
 * @param sortCostFactor how much more a plan costs if it lacks the order
 * @param openCount about how often the plan is opened
 */
public record RequiredProperties(List<Scalar> filters, List<Ordering> order, double sortCostFactor, double openCount) {
    /** The sortCostFactor of a consumer that probably stops early. */
    static final double LIMITED_SORT_COST_FACTOR = 40;

    private static final double SORT_COST_FACTOR = 2.5;
    static final RequiredProperties ALL_ROWS = new RequiredProperties(List.of(), List.of(), false, 1);

    /** The assumed openCount of a correlated subquery or of the step of a recursion. */
    static final double REPEATED_OPEN_COUNT = 100;

    public RequiredProperties {
        // Rounding up to a power of two lets similar requests share one plan.
        openCount = openCount <= 1 ? 1 : Math.scalb(1.0, Math.min(Math.getExponent(openCount - 1) + 1, 28));
    }

    public RequiredProperties(List<Scalar> filters, List<Ordering> order, boolean isLimited, double openCount) {
        this(filters, order, isLimited ? LIMITED_SORT_COST_FACTOR : SORT_COST_FACTOR, openCount);
    }

    boolean isLimited() {
        return sortCostFactor > SORT_COST_FACTOR;
    }

    RequiredProperties withFilters(List<Scalar> newFilters) {
        return new RequiredProperties(newFilters, order, sortCostFactor, openCount);
    }

    RequiredProperties withRepeatedOpening() {
        return new RequiredProperties(filters, order, sortCostFactor, Math.max(openCount, 2));
    }

    RequiredProperties withoutOrder() {
        return new RequiredProperties(filters, List.of(), false, openCount);
    }

    /** Returns the cost of plan, with that of a sort if it lacks the order. */
    double getTotalCost(PhysicalPlan plan) {
        return order.isEmpty() || plan.isOrdered() ? plan.cost() : plan.cost() * sortCostFactor;
    }

    PhysicalPlan chooseCheaper(@Nullable PhysicalPlan best, PhysicalPlan candidate) {
        return best == null || getTotalCost(candidate) < getTotalCost(best) ? candidate : best;
    }
}
