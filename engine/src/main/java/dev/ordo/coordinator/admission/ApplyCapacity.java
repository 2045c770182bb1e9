package dev.ordo.coordinator.admission;

import static dev.ordo.coordinator.Timeouts.TARGET_DELAY_NANOS;

import java.util.Arrays;

/**
 * Compares the rate of the apply thread while it has a queue with the load. If the capacity is clearly higher, the queue
 * stems from pauses and drains without refusals. Runs on the scheduler.
 */
final class ApplyCapacity {
    /** The load, as a fraction of the capacity, below which a queue counts as draining. */
    private static final double MAX_UTILIZATION = 0.9;

    private static final double RATE_PERIOD_NANOS = 4 * TARGET_DELAY_NANOS;

    /** Pauses move a site's messages within the order, so its share is averaged over a longer period. */
    private static final double SHARE_PERIOD_NANOS = 100 * TARGET_DELAY_NANOS;

    /** The messages per nanosecond of the last saturated intervals. Their median ignores those that held part of a pause. */
    private final double[] saturatedRates = new double[7];

    private int nextRateIndex;
    private int intervalMessageCount;

    // Exponentially weighted sums.
    private double ownMessageCount;
    private double totalMessageCount;
    private double arrivalCount;
    private double arrivalNanos;

    void recordMessages(boolean isOwn, int messageCount) {
        intervalMessageCount += messageCount;
        totalMessageCount += messageCount;
        ownMessageCount += isOwn ? messageCount : 0;
    }

    /**
     * Ends an interval in which commitCount commits arrived at this site.
     *
     * @param isSaturated whether the apply thread had a queue and made progress
     */
    void endInterval(long commitCount, boolean isSaturated, long elapsedNanos) {
        double weight = RATE_PERIOD_NANOS / (RATE_PERIOD_NANOS + elapsedNanos);
        arrivalCount = weight * arrivalCount + commitCount;
        arrivalNanos = weight * arrivalNanos + elapsedNanos;
        if (isSaturated) {
            saturatedRates[nextRateIndex] = (double) intervalMessageCount / elapsedNanos;
            nextRateIndex = (nextRateIndex + 1) % saturatedRates.length;
        }
        intervalMessageCount = 0;
        double shareWeight = SHARE_PERIOD_NANOS / (SHARE_PERIOD_NANOS + elapsedNanos);
        ownMessageCount *= shareWeight;
        totalMessageCount *= shareWeight;
    }

    /** Returns whether this site's share of the capacity exceeds its load. */
    boolean exceedsLoad() {
        double medianRate = Arrays.stream(saturatedRates).sorted().toArray()[saturatedRates.length / 2];
        return arrivalCount * totalMessageCount < MAX_UTILIZATION * medianRate * ownMessageCount * arrivalNanos;
    }
}
