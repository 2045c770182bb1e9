package dev.ordo.coordinator.admission;

import dev.ordo.coordinator.Counters;
import java.util.concurrent.TimeUnit;

/**
 * Keeps an overloaded cluster below its majority's capacity while another site lags, which could otherwise never catch up.
 * The capacity is the commit rate that was last seen while the majority had a standing queue. Runs on the scheduler.
 */
final class CatchUpHeadroom {
    /** A lagging site can hold the cluster down to this fraction of its capacity, and no further. */
    private static final double MIN_UTILIZATION = 0.75;

    /** How strongly a utilization above {@link #MIN_UTILIZATION} counts as delay, in target delays. */
    private static final double UTILIZATION_GAIN = 4;

    private static final long SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** The capacity is taken from this many saturated samples in a row, but for the first. */
    private static final int SATURATED_SAMPLE_COUNT = 3;

    /** Above this many target delays, the windows shrink to drain the queue, so the commit rate is not the capacity. */
    private static final double MAX_STANDING_DELAY_RATIO = 3;

    /** After this long the capacity is forgotten, so that the cluster probes for it again. */
    private static final long CAPACITY_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(8);

    private final Counters counters;
    private final double targetDelayNanos;
    private long sampleStartNanos;
    private long sampledCommitCount;
    private long sampledRefusalCount;
    private double commitsPerNano;
    private int saturatedSampleCount;
    private double capacityPerNano;
    private long capacityExpiryNanos;

    CatchUpHeadroom(Counters counters, double targetDelayNanos, long nowNanos) {
        this.counters = counters;
        this.targetDelayNanos = targetDelayNanos;
        this.sampleStartNanos = nowNanos;
        this.capacityExpiryNanos = nowNanos;
    }

    public void tick(long majorityDelayNanos, long nowNanos) {
        if (nowNanos - sampleStartNanos < SAMPLE_NANOS) {
            return;
        }
        long commitCount = counters.certified.sum() + counters.replayed.sum() + counters.aborted.sum();
        long refusalCount = counters.overloadRefusals.sum();
        double previousPerNano = commitsPerNano;
        commitsPerNano = (double) (commitCount - sampledCommitCount) / (nowNanos - sampleStartNanos);
        boolean isSaturated = majorityDelayNanos > targetDelayNanos / 2
                && majorityDelayNanos <= targetDelayNanos * MAX_STANDING_DELAY_RATIO
                && refusalCount > sampledRefusalCount;
        saturatedSampleCount = isSaturated ? saturatedSampleCount + 1 : 0;
        if (saturatedSampleCount >= SATURATED_SAMPLE_COUNT && commitsPerNano > 0) {
            capacityPerNano = (previousPerNano + commitsPerNano) / 2;
            capacityExpiryNanos = nowNanos + CAPACITY_LIFETIME_NANOS;
        }
        sampleStartNanos = nowNanos;
        sampledCommitCount = commitCount;
        sampledRefusalCount = refusalCount;
    }

    /** Returns how much of the slowest site's delay counts for admission. It is none unless the cluster is overloaded. */
    double limitDelayNanos(long slowestDelayNanos, long nowNanos) {
        if (nowNanos - capacityExpiryNanos >= 0) {
            return 0;
        }
        double excessUtilization = commitsPerNano / capacityPerNano - MIN_UTILIZATION;
        return Math.min((double) slowestDelayNanos, targetDelayNanos * (1 + UTILIZATION_GAIN * excessUtilization));
    }
}
