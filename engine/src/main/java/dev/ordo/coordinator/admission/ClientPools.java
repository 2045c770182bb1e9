package dev.ordo.coordinator.admission;

import static dev.ordo.coordinator.Timeouts.TARGET_DELAY_NANOS;

/**
 * Clients whose connections are all busy never fill the window: their excess load waits in their pools, where the site cannot
 * see it. The sign is a number of pending commits that stays at its peak. Runs on the scheduler.
 */
final class ClientPools {
    /** The peak is that of the last one or two such periods. It is also the time constant of {@link #peakTimeFraction}. */
    private static final long PERIOD_NANOS = 10 * TARGET_DELAY_NANOS;

    private static final double MIN_PEAK_TIME_FRACTION = 0.4;

    /** Shorter than the time in which an overload ends. */
    private static final long DRAIN_NANOS = 4 * TARGET_DELAY_NANOS;

    private final int minPendingCount;
    private int peakCount;
    private int previousPeakCount;
    private double peakTimeFraction;
    private long periodEndNanos;
    private long refusalCount;
    private long refusalNanos;
    private long drainEndNanos;
    private long drainLimitBytes;

    /** Fewer than minPendingCount connections never count as exhausted. */
    ClientPools(int minPendingCount, long nowNanos) {
        this.minPendingCount = minPendingCount;
        this.periodEndNanos = nowNanos;
        this.refusalNanos = nowNanos;
        this.drainEndNanos = nowNanos;
    }

    /** Records that pendingCount commits were pending for elapsedNanos. */
    void recordPendingCount(int pendingCount, long elapsedNanos, long nowNanos) {
        if (nowNanos - periodEndNanos >= 0) {
            periodEndNanos = nowNanos + PERIOD_NANOS;
            previousPeakCount = peakCount;
            peakCount = 0;
        }
        peakCount = Math.max(peakCount, pendingCount);
        // The lower peak is the reference, so that a growing backlog does not count.
        boolean isAtPeak = pendingCount >= minPendingCount
                && Math.min(pendingCount, previousPeakCount) >= Math.max(peakCount, previousPeakCount) * 15 / 16;
        peakTimeFraction += ((isAtPeak ? 1 : 0) - peakTimeFraction) * elapsedNanos / (PERIOD_NANOS + elapsedNanos);
    }

    boolean areExhausted() {
        return peakTimeFraction >= MIN_PEAK_TIME_FRACTION;
    }

    /**
     * Returns the pending size from which an overloaded site refuses updates. If it has refused nothing for a period, that is
     * briefly below pendingBytes, so that the freed connections empty the pools' queues.
     */
    long computeLimitBytes(long pendingBytes, long totalRefusalCount, boolean isSaturated, long nowNanos) {
        if (totalRefusalCount != refusalCount) {
            refusalCount = totalRefusalCount;
            refusalNanos = nowNanos;
        }
        if (isSaturated && areExhausted() && nowNanos - refusalNanos >= PERIOD_NANOS && nowNanos - drainEndNanos >= 0) {
            drainEndNanos = nowNanos + DRAIN_NANOS;
            drainLimitBytes = Math.max(1, pendingBytes * 7 / 8);
        }
        return nowNanos - drainEndNanos < 0 ? drainLimitBytes : Long.MAX_VALUE;
    }
}
