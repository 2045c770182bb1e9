package dev.ordo.coordinator.commit;

import dev.ordo.coordinator.Timeouts;

/**
 * Limits the size in flight to what the order has lately completed within about half of a lease, because renewals queue behind
 * it. The congestion window regulates the usual delay from periodic samples. This limit needs no sample and no lease, so it
 * also holds while nothing completes. It is updated on the scheduler.
 */
final class InFlightLimit {
    /** The limit is what completes within the base latency plus this. */
    private static final long MAX_QUEUE_NANOS = Timeouts.LEASE_NANOS * 2 / 5;

    /** A batch is overdue when its age exceeds the mean latency by this, and by {@link #DEVIATION_FACTOR} mean deviations. */
    private static final double OVERDUE_NANOS = Timeouts.TARGET_DELAY_NANOS / 2.0;

    private static final int DEVIATION_FACTOR = 3;

    /** A run of overdue batches keeps this fraction of the size in flight at its start. Only slow completions reduce the limit further. */
    private static final double OVERDUE_FRACTION = 0.75;

    /** The time constant of the mean latency, and of the decay of an unused limit. */
    private static final double MEMORY_NANOS = Timeouts.LEASE_NANOS;

    /** The limit does not fall below this fraction of its initial value. */
    private static final int MIN_LIMIT_DIVISOR = 8;

    /** A completion raises the limit by at most this multiple of its size, since one sample can overstate the rate. */
    private static final double MAX_GROWTH_FACTOR = 2;

    /** A payload, its seqno and its acks can each wait for one batch. */
    private static final int HOP_COUNT = 3;

    private final long initialBytes;
    private volatile long limitBytes;
    private long ceilingBytes = Long.MAX_VALUE;
    private long minCeilingBytes;
    private double estimatedBytes;
    private double meanLatencyNanos;
    private double meanDeviationNanos;

    /** The last batch's fraction of the size in flight. */
    private double batchFraction;

    private long lastLatencyNanos;
    private long lastDataLatencyNanos;
    private long baseLatencyNanos;
    private boolean isOverloaded;
    private long updateNanos;

    /** initialBytes is the limit while the capacity is unknown. */
    InFlightLimit(long initialBytes, long nowNanos) {
        this.initialBytes = initialBytes;
        this.estimatedBytes = (double) initialBytes;
        this.limitBytes = initialBytes;
        this.updateNanos = nowNanos;
    }

    /** Thread-safe. */
    long getLimitBytes() {
        return limitBytes;
    }

    /** Returns the latency of the last batch that held more than control messages. */
    long getLastDataLatencyNanos() {
        return lastDataLatencyNanos;
    }

    void setCongestionState(long baseLatencyNanos, boolean isOverloaded) {
        this.baseLatencyNanos = baseLatencyNanos;
        this.isOverloaded = isOverloaded;
    }

    /** Records a batch of byteCount that took latencyNanos, and that had raised the size in flight to sentBytes. remainingBytes are still in flight. */
    void recordCompletion(long byteCount, long sentBytes, long remainingBytes, long latencyNanos) {
        lastLatencyNanos = latencyNanos;
        if (byteCount == 0) {
            return;
        }
        lastDataLatencyNanos = latencyNanos;
        batchFraction = (double) byteCount / Math.max(byteCount, sentBytes);
        double ratio = (double) (baseLatencyNanos + MAX_QUEUE_NANOS) / Math.max(1, latencyNanos);
        // The second factor drains a long queue, in which new payloads would delay the seqnos and acks of earlier ones.
        estimatedBytes = ratio < 1
                ? ratio * ratio * Math.max(sentBytes, remainingBytes)
                : Math.clamp(ratio * sentBytes, estimatedBytes, estimatedBytes + MAX_GROWTH_FACTOR * byteCount);
    }

    /** Records that a batch has timed out. It leaves the size in flight, but may still be queued on the links. */
    void recordTimeout() {
        estimatedBytes = 0;
    }

    /**
     * Recomputes the limit.
     *
     * @param oldestAgeNanos the age of the oldest batch in flight. While it is overdue, inFlightBytes must not grow
     * @param hasBacklog whether messages are waiting. The limit then rises only through completions
     */
    void updateLimit(long oldestAgeNanos, long inFlightBytes, boolean hasBacklog, long nowNanos) {
        double weight = Math.min(1, (double) (nowNanos - updateNanos) / MEMORY_NANOS);
        updateNanos = nowNanos;
        meanDeviationNanos += weight * (Math.abs(lastLatencyNanos - meanLatencyNanos) - meanDeviationNanos);
        meanLatencyNanos += weight * (lastLatencyNanos - meanLatencyNanos);
        double jitterNanos = DEVIATION_FACTOR * meanDeviationNanos;
        if (isOverloaded) {
            // A queue is standing already, so a needless wait costs little, unless a few large batches fill the links.
            jitterNanos = Math.min(jitterNanos, HOP_COUNT * batchFraction * meanLatencyNanos);
        }
        boolean isOverdue = oldestAgeNanos > meanLatencyNanos + Math.max(jitterNanos, OVERDUE_NANOS);
        if (estimatedBytes > initialBytes || !(hasBacklog || isOverdue)) {
            estimatedBytes += weight * (initialBytes - estimatedBytes);
        }
        if (isOverdue && ceilingBytes == Long.MAX_VALUE) {
            minCeilingBytes = Math.max(initialBytes, (long) (inFlightBytes * OVERDUE_FRACTION));
        }
        ceilingBytes = isOverdue ? Math.min(ceilingBytes, Math.max(minCeilingBytes, inFlightBytes)) : Long.MAX_VALUE;
        estimatedBytes = Math.clamp(estimatedBytes, (double) initialBytes / MIN_LIMIT_DIVISOR, (double) ceilingBytes);
        limitBytes = (long) estimatedBytes;
    }
}
