package dev.ordo.sql.replay;

import dev.ordo.sql.type.ValueContext;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Charges for parsing and planning. Whether a plan is cached differs between sites, so each plan is charged as if it
 * were made at its first use within one entry of the order.
 */
public final class PlanningLedger {
    /** The most planner steps that a replayed statement may take. */
    public static final int MAX_STEP_COUNT = 4000;

    public static final long STEP_COST = 2500;

    private static final long CHARACTER_COST = 400;

    /** All that a plan depends on besides its statement. */
    private record Scope(String roleName, List<String> searchPath) {}

    private record Charge(Scope scope, Object key, Object variant, Object catalogVersion, long cost) {
        boolean covers(Object otherVariant, Object otherVersion) {
            return Objects.equals(variant, otherVariant) && Objects.equals(catalogVersion, otherVersion);
        }
    }

    private final Map<Scope, Map<Object, Charge>> chargesByScope = new HashMap<>();
    private final List<Charge> history = new ArrayList<>();
    private @Nullable Scope scope;
    private Map<Object, Charge> charges = Map.of();

    /** Selects the plans to which the following charges refer. */
    @SuppressWarnings("ReferenceEquality") // The statements of a routine share these objects.
    public void selectScope(String roleName, List<String> searchPath) {
        if (scope == null || scope.roleName != roleName || scope.searchPath != searchPath) {
            scope = new Scope(roleName, searchPath);
            charges = chargesByScope.computeIfAbsent(scope, _ -> new HashMap<>());
        }
    }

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
            Object catalogVersion,
            int textLength,
            ValueContext context,
            Supplier<T> planner,
            ToIntFunction<T> stepCounter) {
        Scope selected = Objects.requireNonNull(scope);
        Charge last = charges.get(key);
        if (last != null && last.covers(variant, catalogVersion)) {
            return planner.get();
        }
        context.chargeCost(textLength * CHARACTER_COST + MAX_STEP_COUNT * STEP_COST);
        T plan = planner.get();
        int stepCount = stepCounter.applyAsInt(plan);
        context.chargeCost((stepCount - MAX_STEP_COUNT) * STEP_COST);
        var _ = addCharge(new Charge(
                selected, key, variant, catalogVersion, textLength * CHARACTER_COST + stepCount * STEP_COST));
        return plan;
    }

    /** Returns the charge that it replaces, or null. */
    private @Nullable Charge addCharge(Charge charge) {
        history.add(charge);
        selectScope(charge.scope.roleName, charge.scope.searchPath);
        return charges.put(charge.key, charge);
    }

    /** Records the charges of separate, which began empty. Returns the cost of those that this ledger would not have made. */
    public long repeatCharges(PlanningLedger separate) {
        long savedCost = 0;
        for (Charge charge : separate.history) {
            Charge last = addCharge(charge);
            if (last != null && last.covers(charge.variant, charge.catalogVersion)) {
                savedCost += charge.cost;
            }
        }
        return savedCost;
    }
}
