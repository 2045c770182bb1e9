package dev.ordo.sql.planner.optimizer;

import dev.ordo.sql.executor.Operator;
import dev.ordo.sql.executor.operator.DeferredHashLookup;

/** Compares openCount lookups through direct with a hash table of the rows of build, where both have statistics. */
record HashJoinCosts(PhysicalPlan direct, PhysicalPlan build, double openCount) {
    private static final double INSERTION_COST = 2;
    private static final double MAX_HASHED_ROW_COUNT = 2_000_000;
    private static final int MIN_OPEN_COUNT = 64;

    /** What the lookups cost before even a hash table that is expected to pay is built, since few may be needed after all. */
    private static final int MIN_LOOKUP_COST = 10_000;

    static boolean isApplicable(PhysicalPlan build, RequiredProperties required) {
        return build.hasStatistics()
                && build.rowCount() <= MAX_HASHED_ROW_COUNT
                && required.openCount() >= MIN_OPEN_COUNT
                && required.order().isEmpty();
    }

    private double getBuildCost() {
        return build.cost() + INSERTION_COST * build.rowCount();
    }

    PhysicalPlan planHash(Operator hashed, boolean returnsAllRows) {
        return new PhysicalPlan(
                hashed,
                direct.rowCount(),
                getBuildCost() / openCount + 1 + (returnsAllRows ? build : direct).rowCount(),
                false,
                build.isSingleRow(),
                true);
    }

    /** Plans lookups that change to the hash table once they have cost a fraction of it, since a lookup that misses the cache costs far more than its estimate. */
    PhysicalPlan planDeferredHash(Operator hashed, int stateIndex) {
        double hashCost = planHash(hashed, false).cost();
        long lookupCount = (long)
                (Math.max(MIN_LOOKUP_COST, getBuildCost() / (hashCost < direct.cost() ? 16 : 8)) / direct.cost());
        return new PhysicalPlan(
                new DeferredHashLookup(direct.operator(), hashed, lookupCount, stateIndex),
                direct.rowCount(),
                Math.min(hashCost, direct.cost()),
                false,
                direct.isSingleRow(),
                true);
    }
}
