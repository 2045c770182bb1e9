package dev.ordo.sql.replay;

import dev.ordo.sql.type.ValueContext;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;

/**
 * Charges for parsing and planning. Whether a plan is cached differs between sites, so each plan is charged as if it
 * were made at its first use within one entry of the order.
 */
public final class PlanningLedger {
    /** The most planner steps that a replayed statement may take. */
    public static final int MAX_STEP_COUNT = 4000;

    public static final long STEP_COST = 2500;

    private static final long CHARACTER_COST = 400;

    private final Map<Object, Object> chargedVariants = new HashMap<>();

    /**
     * Returns the result of planner. Unless key was last charged for variant, it first charges the most that this can
     * cost, and afterwards refunds the steps that were not taken.
     *
     * @param key identifies a statement or routine, equally at all sites
     * @param variant whatever makes it need a new plan when it changes
     */
    public <T> T chargePlanning(
            Object key,
            Object variant,
            int textLength,
            ValueContext context,
            Supplier<T> planner,
            ToIntFunction<T> stepCounter) {
        if (variant.equals(chargedVariants.get(key))) {
            return planner.get();
        }
        context.chargeCost(textLength * CHARACTER_COST + MAX_STEP_COUNT * STEP_COST);
        T plan = planner.get();
        context.chargeCost((stepCounter.applyAsInt(plan) - MAX_STEP_COUNT) * STEP_COST);
        chargedVariants.put(key, variant);
        return plan;
    }
}
