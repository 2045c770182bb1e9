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

    /** The most that any replay has asked for in all. */
    private long peakCost;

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
        peakCost = Math.max(peakCost, replayCost + Math.min(cost, 2 * MAX_REPLAY_COST));
        if (cost > maxReplayCost - replayCost) {
            throw ReplayDeniedException.forLimit("maxEstimatedMicros", maxReplayCost / 1000);
        }
        replayCost += cost;
    }

    /**
     * Begins and charges a replay like the only one of separate, which has paid for plans that this entry may have paid for already. Returns
     * false, with nothing charged, unless this budget would have covered even that.
     */
    boolean tryRepeatReplay(EntryBudget separate) {
        beginReplay();
        if (separate.peakCost > maxReplayCost) {
            return false;
        }
        replayCost = separate.replayCost - planningLedger.repeatCharges(separate.planningLedger);
        return true;
    }
}
