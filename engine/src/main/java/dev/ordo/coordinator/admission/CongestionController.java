package dev.ordo.coordinator.admission;

import static dev.ordo.coordinator.Timeouts.TARGET_DELAY_NANOS;

import dev.ordo.coordinator.Timeouts;
import dev.ordo.coordinator.commit.Submitter.LatencySample;

/**
 * Samples in, window out. The window is the size that a site may have in flight. By Little's law, it is scaled so that the
 * queueing delay at the bottleneck, be that a link, a disk or an apply thread, approaches a target. No state limits the
 * window for more than {@link #HEADROOM_NANOS} after the queue is gone. See journal/decisions/overload-detection.md.
 */
final class CongestionController {
    /**
     * One interval in which payloads of this site completed.
     *
     * @param applyDelayNanos the queueing delay at this site's apply thread, which is measured directly
     * @param majorityDelayNanos the {@link #getDelayNanos} that a majority of all sites has reached
     * @param backlogWaitNanos how long the site's present backlog has waited for the window
     * @param hasManyClients whether so many commits are pending that waiting would not limit the load
     * @param isPeerLagging whether another site needs spare capacity to catch up
     */
    record Sample(
            LatencySample payloads,
            long applyDelayNanos,
            long majorityDelayNanos,
            long backlogWaitNanos,
            boolean hasManyClients,
            boolean isPeerLagging,
            TrafficShare.Share share) {}

    static final long SAMPLE_INTERVAL_NANOS = TARGET_DELAY_NANOS / 2;

    /** An interval that exceeds the previous one by this factor is a stall, which says nothing about the capacity. */
    private static final int STALL_FACTOR = 2;

    /** With a longer queueing delay, the bottleneck works at its capacity. */
    private static final long SATURATION_NANOS = TARGET_DELAY_NANOS / 2;

    /** An apply queue at one site is less severe than one at a majority, since refusals there remove only a part of it. */
    private static final double LAG_WEIGHT = 0.6;

    /** Until updates are refused, a smaller window only moves a queue to the site, so other sites' may exceed its own. */
    private static final long REMOTE_TOLERANCE_NANOS = 3 * TARGET_DELAY_NANOS;

    /** Without a queue, the window is this multiple of what is in use, so it can double in each round trip. */
    private static final double GROWTH_FACTOR = 2;

    /** A lightly loaded site is not the cause of a queue, and is not slowed by it. */
    private static final int MIN_WINDOW_BYTES = 4 << 10;

    private static final int MIN_OVERLOAD_WINDOW_BYTES = 128;

    /** What remains of a window's unused part after one sample. */
    private static final double UNUSED_WINDOW_DECAY = 0.98;

    /** The completion rate is averaged over several round trips. With a shorter average, the sites' windows oscillate. */
    private static final long RATE_PERIOD_NANOS = 5 * TARGET_DELAY_NANOS;

    /** While a peer lags, an overloaded site keeps to {@link #HEADROOM_UTILIZATION} for this long after each queue. */
    private static final long HEADROOM_NANOS = 10 * TARGET_DELAY_NANOS;

    private static final double HEADROOM_UTILIZATION = 0.84;

    private final long initialWindowBytes;
    private final LinkDelayEstimator links = new LinkDelayEstimator();
    private final OverloadDetector overload = new OverloadDetector();
    private long windowBytes;
    private long localDelayNanos;
    private long remainingHeadroomNanos;
    private boolean hasCongestedLinks;
    private boolean isSaturated;
    private boolean linksLimitClients;
    private boolean isApplyQueueDraining;

    /** When a majority was last saturated. */
    private long majorityQueueNanos;

    // Exponentially weighted sums over the samples since a queue appeared.
    private double rateBytes;
    private double rateMessageCount;
    private double rateNanos;

    private long sampleNanos;

    /** The time between the last two samples, without a stall. */
    private long elapsedNanos = SAMPLE_INTERVAL_NANOS;

    /** initialWindowBytes is also the least window while there is no sign of congestion. */
    CongestionController(long initialWindowBytes, long nowNanos) {
        this.sampleNanos = nowNanos;
        this.majorityQueueNanos = nowNanos;
        this.initialWindowBytes = initialWindowBytes;
        this.windowBytes = initialWindowBytes;
    }

    /** Is valid after the first sample. */
    long getBaseLatencyNanos() {
        return links.getBaseLatencyNanos();
    }

    long getWindowBytes() {
        return windowBytes;
    }

    /**
     * Returns how much may be sent in intervalNanos. Without pacing, a window that completes at once is sent at once again,
     * and congested links alternate between a long queue and none.
     */
    long getPacingBytes(long intervalNanos) {
        return hasCongestedLinks
                ? 1 + windowBytes * intervalNanos / (links.getBaseLatencyNanos() + SATURATION_NANOS)
                : Integer.MAX_VALUE;
    }

    /** Returns the queueing delay that this site itself saw in its last sample. */
    long getDelayNanos() {
        return localDelayNanos;
    }

    /** Returns whether updates beyond the window should be refused instead of queued. */
    boolean isOverloaded() {
        return overload.isOverloaded();
    }

    /** Returns whether the bottleneck had a queue in the last sample. */
    boolean isSaturated() {
        return isSaturated;
    }

    /** Sets whether this site has an apply queue, and the capacity to remove it under the present load. */
    void setApplyQueueDraining(boolean isDraining) {
        isApplyQueueDraining = isDraining;
    }

    /** Sets whether all of the clients' connections are busy while the links have a queue, which may be within the tolerance. */
    void setLinksLimitClients(boolean linksLimitClients) {
        this.linksLimitClients = linksLimitClients;
    }

    /** Notes that the site has no lease. Unless the majority has had a queue too, the cause is a fault and not the load. */
    void handleOutage(long majorityDelayNanos, long nowNanos) {
        recordMajorityDelay(majorityDelayNanos, nowNanos);
        if (nowNanos - majorityQueueNanos > 2 * Timeouts.LEASE_NANOS) {
            overload.endOverload();
        }
    }

    private void recordMajorityDelay(long delayNanos, long nowNanos) {
        majorityQueueNanos = delayNanos > SATURATION_NANOS ? nowNanos : majorityQueueNanos;
    }

    void handleSample(Sample sample, long nowNanos) {
        LatencySample payloads = sample.payloads();
        recordMajorityDelay(sample.majorityDelayNanos(), nowNanos);
        // On congested links, a window's payloads tend to complete together, once in each round trip.
        long maxElapsedNanos = Math.max(
                STALL_FACTOR * elapsedNanos,
                hasCongestedLinks || linksLimitClients ? links.getBaseLatencyNanos() + 2 * TARGET_DELAY_NANOS : 0);
        elapsedNanos = Math.clamp(nowNanos - sampleNanos, SAMPLE_INTERVAL_NANOS, maxElapsedNanos);
        long stallNanos = nowNanos - sampleNanos - elapsedNanos;
        sampleNanos = nowNanos;
        long linkDelayNanos = links.estimateDelayNanos(
                payloads, sample.applyDelayNanos(), windowBytes, overload.isCongested() || linksLimitClients, nowNanos);
        localDelayNanos = linkDelayNanos + sample.applyDelayNanos();
        long queueDelayNanos =
                Math.max(payloads.minLatencyNanos() - links.getBaseLatencyNanos(), sample.majorityDelayNanos());
        long responseDelayNanos = payloads.maxWaitNanos() + queueDelayNanos;
        // A shorter queue is within the target, and the backlog may be the rest of a burst.
        if (linkDelayNanos > TARGET_DELAY_NANOS && sample.hasManyClients()) {
            overload.handleLinkBacklog(payloads.maxWaitNanos(), sample.backlogWaitNanos());
        }
        if (stallNanos > 0 && !isOverloaded()) {
            overload.handleStall(responseDelayNanos, stallNanos + elapsedNanos);
            return;
        }
        // Shares converge only under a common signal, so a site's own links count only where they stand out. Of its own
        // apply queue, it can remove only its own updates.
        long ownDelayNanos = Math.max(linkDelayNanos - SATURATION_NANOS, (long)
                (sample.applyDelayNanos() * sample.share().fraction()));
        long delayNanos = Math.max(sample.majorityDelayNanos(), ownDelayNanos);
        updateHeadroom(sample);
        // The majority reports a new queue only after the window would have doubled again.
        boolean hasQueue = delayNanos > SATURATION_NANOS / 2
                || queueDelayNanos > SATURATION_NANOS
                || (isOverloaded() && sample.applyDelayNanos() > SATURATION_NANOS / 2);
        updateRate(payloads, hasQueue);
        boolean hasHiddenBacklog = linksLimitClients && responseDelayNanos > SATURATION_NANOS;
        isSaturated = hasHiddenBacklog || delayNanos > (isOverloaded() ? SATURATION_NANOS / 2 : SATURATION_NANOS);
        if (hasHiddenBacklog) {
            // By Little's law, the delay takes this fraction of a pool's throughput.
            double lostFraction = (double) responseDelayNanos / (links.getBaseLatencyNanos() + responseDelayNanos);
            overload.handleHiddenBacklog(lostFraction * elapsedNanos);
        }
        long lagNanos = hasCongestedLinks ? queueDelayNanos : (long) (sample.applyDelayNanos() * LAG_WEIGHT);
        long backlogNanos = sample.hasManyClients() ? sample.backlogWaitNanos() + Math.max(delayNanos, lagNanos) : 0;
        overload.handleSample(
                responseDelayNanos,
                backlogNanos,
                isSaturated || remainingHeadroomNanos > 0,
                isApplyQueueDraining && 2 * sample.applyDelayNanos() >= delayNanos,
                elapsedNanos);
        hasCongestedLinks = overload.isCongested() && (hasCongestedLinks || linkDelayNanos > 0);
        double nextBytes = isOverloaded()
                ? computeOverloadWindow(sample, delayNanos, hasQueue)
                : computeNormalWindow(sample, linkDelayNanos, hasQueue);
        windowBytes = Math.max((long) nextBytes, isOverloaded() ? MIN_OVERLOAD_WINDOW_BYTES : MIN_WINDOW_BYTES);
    }

    private double computeNormalWindow(Sample sample, long linkDelayNanos, boolean hasQueue) {
        long sharedDelayNanos = Math.clamp(
                localDelayNanos, sample.majorityDelayNanos() - REMOTE_TOLERANCE_NANOS, sample.majorityDelayNanos());
        if (sharedDelayNanos > SATURATION_NANOS || (hasCongestedLinks && hasQueue)) {
            return scaleWindow(sample, Math.max(linkDelayNanos, sharedDelayNanos));
        }
        return Math.max(growWindow(sample), hasCongestedLinks ? 0 : (double) initialWindowBytes);
    }

    private double computeOverloadWindow(Sample sample, long delayNanos, boolean hasQueue) {
        if (remainingHeadroomNanos <= 0) {
            return hasQueue ? scaleWindow(sample, delayNanos) : growWindow(sample);
        }
        // The base latency can be far below the latency that remains without the queue: under load, or on a longer
        // route.
        long unqueuedLatencyNanos = Math.max(
                links.getBaseLatencyNanos(),
                sample.payloads().minLatencyNanos() - Math.max(localDelayNanos, delayNanos));
        return delayNanos > SATURATION_NANOS
                ? Math.min(
                        scaleWindow(sample, delayNanos),
                        HEADROOM_UTILIZATION * unqueuedLatencyNanos * rateBytes / rateNanos)
                : (double) windowBytes;
    }

    private double growWindow(Sample sample) {
        return Math.max(GROWTH_FACTOR * sample.payloads().maxInFlightBytes(), windowBytes * UNUSED_WINDOW_DECAY);
    }

    /** A site that already sends less than the others gives no headroom. Otherwise it would give up more for each queue that they cause. */
    private void updateHeadroom(Sample sample) {
        if (!isOverloaded() || !sample.isPeerLagging() || sample.share().relativeRate() < HEADROOM_UTILIZATION) {
            remainingHeadroomNanos = 0;
        } else if (sample.majorityDelayNanos() > SATURATION_NANOS) {
            remainingHeadroomNanos = HEADROOM_NANOS;
        } else {
            remainingHeadroomNanos -= elapsedNanos;
        }
    }

    private double scaleWindow(Sample sample, long delayNanos) {
        long latencyNanos = sample.payloads().minLatencyNanos();
        double targetNanos = TARGET_DELAY_NANOS * sample.share().getTargetFactor();
        double gain = 1
                + (targetNanos - delayNanos)
                        / Math.max(
                                latencyNanos, links.getBaseLatencyNanos() + Math.max(delayNanos, TARGET_DELAY_NANOS));
        double usedBytes = Math.min(latencyNanos * rateBytes / rateNanos, (double)
                Math.max(sample.payloads().maxInFlightBytes(), windowBytes));
        // The increment favors small windows.
        return gain * usedBytes + Math.sqrt(gain * usedBytes * rateBytes / rateMessageCount) / 2;
    }

    private void updateRate(LatencySample payloads, boolean hasQueue) {
        // Without a queue, the rate is the load's or a growing window's, and changes faster than a bottleneck's.
        long periodNanos = hasQueue ? RATE_PERIOD_NANOS : TARGET_DELAY_NANOS;
        double weight = (double) periodNanos / (periodNanos + elapsedNanos);
        rateBytes = weight * rateBytes + (double) payloads.byteCount();
        rateMessageCount = weight * rateMessageCount + payloads.messageCount();
        rateNanos = weight * rateNanos + (double) elapsedNanos;
    }
}
