package dev.ordo.statemachine.evaluation;

import dev.ordo.sql.error.ReplayDeniedException;
import dev.ordo.sql.replay.PlanningLedger;

/**
 * Bounds the cost, in estimated nanoseconds, of all replays of one entry. Each of its messages has an equal share that no
 * other can take, and may also draw on a common reserve.
 */
public final class EntryBudget {
    /** The limit of one replay. The shares add up to as much, and so does the reserve. */
    static final long MAX_REPLAY_COST = 40_000_000;

    private final PlanningLedger planningLedger = new PlanningLedger();
    private final long share;
    private long reserve = MAX_REPLAY_COST;
    private long replayCost;
    private long maxReplayCost = MAX_REPLAY_COST;

    public EntryBudget(int messageCount) {
        this.share = MAX_REPLAY_COST / Math.max(1, messageCount);
    }

    long getReplayCost() {
        return replayCost;
    }

    PlanningLedger getPlanningLedger() {
        return planningLedger;
    }

    /** Settles the previous replay, and starts charging the next. */
    public void beginReplay() {
        reserve -= Math.max(0, replayCost - share);
        replayCost = 0;
        maxReplayCost = Math.min(MAX_REPLAY_COST, share + reserve);
    }

    /** Charges the current replay, or refunds it if cost is negative. It throws if the budget does not cover cost. */
    void chargeCost(long cost) {
        if (cost > maxReplayCost - replayCost) {
            throw ReplayDeniedException.forLimit("maxEstimatedMicros", maxReplayCost / 1000);
        }
        replayCost += cost;
    }
}
