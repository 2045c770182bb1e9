package dev.ordo.coordinator.admission;

import static dev.ordo.coordinator.Timeouts.TARGET_DELAY_NANOS;

import dev.ordo.coordinator.Timeouts;

/**
 * Tells an overload from the backlog of a burst or a stall. Updates pass the window in order, so their response time falls
 * exactly if the capacity exceeds the load. A backlog is thus <em>standing</em> while the bottleneck is congested and the
 * response time does not fall. The longer that time, the sooner that is an overload.
 */
final class OverloadDetector {
    /** A backlog that adds this much to the response time may stand for {@link #MIN_STANDING_NANOS}. */
    private static final double SEVERE_DELAY_NANOS = 4 * TARGET_DELAY_NANOS;

    /** At half of the severe delay, a backlog may stand eight times as long. */
    private static final long MIN_STANDING_NANOS = 6 * TARGET_DELAY_NANOS;

    /** This much saturation within one congestion is an overload, even if its queue is short or empties for moments. */
    private static final long MAX_SATURATED_NANOS = 80 * TARGET_DELAY_NANOS;

    /** A possible wait of this much in the clients' pools is an overload by itself. */
    private static final long MAX_HIDDEN_WAIT_NANOS = 6 * TARGET_DELAY_NANOS;

    /** Time counts only while updates keep completing. Before a view change, a few ever later ones still do. */
    private static final long MAX_INTERVAL_NANOS = CongestionController.SAMPLE_INTERVAL_NANOS * 3 / 2;

    /** A congestion outlasts its saturation by twice as long as that has lasted, but at most by this. */
    private static final long RECOVERY_NANOS = 10 * TARGET_DELAY_NANOS;

    /** The response time falls if it is {@link #TREND_MARGIN_NANOS} below its moving average over this period. */
    private static final long TREND_PERIOD_NANOS = 4 * TARGET_DELAY_NANOS;

    private static final long TREND_MARGIN_NANOS = TARGET_DELAY_NANOS / 4;

    private double meanDelayNanos;
    private double standingNanos;
    private long congestionNanos;
    private long saturatedNanos;
    private boolean isOverloaded;

    boolean isOverloaded() {
        return isOverloaded;
    }

    /** Returns whether the bottleneck has been saturated lately. An overload ends with the congestion. */
    boolean isCongested() {
        return congestionNanos > 0;
    }

    /**
     * Handles the interval of elapsedNanos that has just ended.
     *
     * @param delayNanos the response time of its completed updates beyond the base latency, with their wait for the window
     * @param backlogNanos the delay that the present queues add, which shows in delayNanos only later; 0 rules an overload out
     * @param isDraining whether the bottleneck's capacity is known to exceed the load
     */
    void handleSample(long delayNanos, long backlogNanos, boolean isSaturated, boolean isDraining, long elapsedNanos) {
        long increaseNanos = isOverloaded ? RECOVERY_NANOS : 2 * elapsedNanos;
        congestionNanos =
                Math.clamp(congestionNanos + (isSaturated ? increaseNanos : -elapsedNanos), 0, RECOVERY_NANOS);
        long changeNanos = isSaturated && !isDraining ? elapsedNanos : 0;
        saturatedNanos = isCongested()
                ? Math.max(0, saturatedNanos + (delayNanos < TREND_MARGIN_NANOS ? -elapsedNanos : changeNanos))
                : 0;
        if (isOverloaded) {
            isOverloaded = isCongested();
            standingNanos = 0;
        } else {
            double weightedNanos = Math.min(elapsedNanos, MAX_INTERVAL_NANOS)
                    * Math.min(1, Math.pow(backlogNanos / SEVERE_DELAY_NANOS, 3));
            boolean isFalling = (isDraining && backlogNanos < Timeouts.LEASE_NANOS)
                    || delayNanos < meanDelayNanos - TREND_MARGIN_NANOS;
            standingNanos = backlogNanos > (isCongested() ? TARGET_DELAY_NANOS : 2 * SEVERE_DELAY_NANOS)
                    ? standingNanos + (isFalling ? 0 : weightedNanos)
                    : 0;
            isOverloaded = isSaturated
                    && backlogNanos > 0
                    && (standingNanos >= MIN_STANDING_NANOS || saturatedNanos >= MAX_SATURATED_NANOS);
        }
        meanDelayNanos += (delayNanos - meanDelayNanos) * elapsedNanos / (TREND_PERIOD_NANOS + elapsedNanos);
    }

    /**
     * Handles updates that were delayed on the links after sentWaitNanos at the site, where the oldest has now waited for
     * backlogWaitNanos. After a stall, the links would be free. On slow links, samples are too rare for {@link #handleSample}.
     */
    void handleLinkBacklog(long sentWaitNanos, long backlogWaitNanos) {
        if (sentWaitNanos >= 2 * SEVERE_DELAY_NANOS
                && backlogWaitNanos >= Math.min((double) sentWaitNanos, 3 * SEVERE_DELAY_NANOS)) {
            isOverloaded = true;
            congestionNanos = RECOVERY_NANOS;
        }
    }

    /** Notes that the wait in the clients' pools, which the site cannot measure, may have grown by up to growthNanos. */
    void handleHiddenBacklog(double growthNanos) {
        saturatedNanos += (long) (growthNanos / MAX_HIDDEN_WAIT_NANOS * MAX_SATURATED_NANOS);
    }

    void endOverload() {
        isOverloaded = false;
        saturatedNanos = 0;
        standingNanos = 0;
    }

    /** A stall raises the response time whatever the load, so it raises the average too. */
    void handleStall(long delayNanos, long stallNanos) {
        meanDelayNanos += Math.clamp(delayNanos - meanDelayNanos, 0, (double) stallNanos);
    }
}
