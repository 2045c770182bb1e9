package dev.ordo.engine;

/**
 * An engine's state, and its totals since it started. The first four counts cover the transactions of all sites; the
 * others cover this site's clients.
 *
 * @param isCurrent whether the site holds a lease, and so serves reads and accepts updates
 * @param certifiedCount transactions that passed certification
 * @param replayedCount transactions that failed certification and committed through replay
 * @param partiallyReplayedCount those of them for which no statement was executed again
 * @param abortedCount transactions that aborted at delivery
 * @param earlyAbortCount transactions that got 40001 before broadcast
 * @param overloadRefusalCount updates refused with 53000
 * @param cutOffRefusalCount statements refused with 25006 or 57P03
 * @param unknownOutcomeCount commits answered with 40003
 * @param attachmentWaitCount commits that waited for another site where their client is attached
 * @param attachmentWaitNanos the total duration of those waits
 * @param inFlightCount submitted transactions without an outcome
 */
public record EngineStatistics(
        boolean isCurrent,
        long appliedSeqno,
        long certifiedCount,
        long replayedCount,
        long partiallyReplayedCount,
        long abortedCount,
        long earlyAbortCount,
        long overloadRefusalCount,
        long cutOffRefusalCount,
        long unknownOutcomeCount,
        long attachmentWaitCount,
        long attachmentWaitNanos,
        long inFlightCount) {}
