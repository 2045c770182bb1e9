package dev.ordo.coordinator.admission;

import static dev.ordo.coordinator.Timeouts.TARGET_DELAY_NANOS;

import dev.ordo.coordinator.Timeouts;
import dev.ordo.coordinator.commit.Submitter.LatencySample;

/**
 * Samples in, window out. The window is the size that a site may have in flight. By Little's law, it is scaled so that the
 * queueing delay at the bottleneck, be that a link, a disk or an apply thread, approaches a target.
 *
 * <p>What exceeds the window waits at its site. That backlog is an overload only if it fails to shrink while the
 * bottleneck works at its capacity. A stalled order yields no samples, and so is never taken for one.
 */
final class CongestionController {
    /**
     * One interval in which payloads of this site completed.
     *
     * @param applyDelayNanos the queueing delay at this site's apply thread, which is measured directly
     * @param peerDelayNanos the {@link #getDelayNanos} of the sites that this one must not outrun
     * @param backlogWaitNanos how long the site's backlog has waited for the window
     * @param pendingBytes the size of the backlog and of the transactions in flight
     * @param shareRatio the site's rate over that of a typical busy site
     */
    record Sample(
            LatencySample payloads,
            long applyDelayNanos,
            long peerDelayNanos,
            long backlogWaitNanos,
            long pendingBytes,
            double shareRatio) {}

    static final long SAMPLE_INTERVAL_NANOS = TARGET_DELAY_NANOS / 2;

    /** Latency up to this much above the base is not taken for queueing: a new sequencer or a relay can add it. */
    private static final long LATENCY_TOLERANCE_NANOS = TARGET_DELAY_NANOS;

    /** Without a queue, the window is this multiple of what is in use, so it can double in each round trip. */
    private static final double GROWTH_FACTOR = 2;

    /** How strongly a site's target delay depends on its share. */
    private static final double SHARE_GAIN = 3;

    private static final int MIN_WINDOW_BYTES = 128;

    /** What remains of a window's unused part after one sample. */
    private static final double UNUSED_WINDOW_DECAY = 0.98;

    /** The completion rate is averaged over several round trips. With a shorter average, the sites' windows oscillate. */
    private static final long RATE_PERIOD_NANOS = 5 * TARGET_DELAY_NANOS;

    /** A backlog must shrink by 2% within this time of saturation. */
    private static final long BACKLOG_PERIOD_NANOS = 5 * TARGET_DELAY_NANOS;

    /** A backlog gets several such periods if its wait is shorter than this, or a stall has added to it. */
    private static final long MAX_TRANSIENT_WAIT_NANOS = 4 * TARGET_DELAY_NANOS;

    private static final int MAX_STANDING_PERIOD_COUNT = 3;

    /** Slow links complete payloads in bursts, but a longer gap between samples is a stall. */
    private static final long MAX_SAMPLE_GAP_NANOS = 3 * SAMPLE_INTERVAL_NANOS;

    /** An overload ends after this long without a queue, or three times as long while the window is still too small. */
    private static final long RECOVERY_NANOS = 5 * TARGET_DELAY_NANOS;

    /** An overload never shows the true base, so a raised one is measured again after this long. */
    private static final long RAISED_BASE_LIFETIME_NANOS = 20 * Timeouts.LEASE_NANOS;

    private final long initialWindowBytes;
    private long windowBytes;
    private long baseLatencyNanos = Long.MAX_VALUE;
    private long leastLatencyNanos = Long.MAX_VALUE;
    private long baseRaisedNanos;

    /** The latency that has stayed about the same in the latest samples, and their largest size in flight. */
    private long plateauLatencyNanos;

    private long plateauBytes;
    private long probeStartNanos;
    private long localDelayNanos;

    // Exponentially weighted sums over the samples since a queue appeared.
    private double rateBytes;
    private double rateMessageCount;
    private double rateNanos;
    private long sampleNanos;

    private long saturationNanos;
    private long linkQueueNanos;
    private int standingPeriodCount;
    private boolean hasStalledInPeriod;
    private long firstPendingBytes;
    private boolean isOverloaded;
    private long saturatedNanos;
    private long refusalNanos;

    /** initialWindowBytes is also the least window while there is no sign of congestion. */
    CongestionController(long initialWindowBytes) {
        this.initialWindowBytes = initialWindowBytes;
        this.windowBytes = initialWindowBytes;
    }

    long getWindowBytes() {
        return windowBytes;
    }

    /** Returns the queueing delay that this site itself saw in its last sample. */
    long getDelayNanos() {
        return localDelayNanos;
    }

    /** Returns whether updates beyond the window should be refused instead of queued. */
    boolean isOverloaded() {
        return isOverloaded;
    }

    void handleRefusal(long nowNanos) {
        refusalNanos = nowNanos;
    }

    void handleSample(Sample sample, long nowNanos) {
        LatencySample payloads = sample.payloads();
        long latencyNanos = payloads.minLatencyNanos();
        updateBaseLatency(payloads, sample.applyDelayNanos(), nowNanos);
        updateRate(payloads, nowNanos);
        long excessNanos = latencyNanos - baseLatencyNanos;
        localDelayNanos = Math.max(excessNanos - LATENCY_TOLERANCE_NANOS, sample.applyDelayNanos());
        // Shares converge only under a common signal, so a site's own latency counts only where it stands out.
        long delayNanos = Math.max(
                Math.max(sample.peerDelayNanos(), sample.applyDelayNanos()), localDelayNanos - TARGET_DELAY_NANOS / 2);
        boolean hasQueue = Math.max(excessNanos, delayNanos) > TARGET_DELAY_NANOS / 4;
        boolean isSaturated = delayNanos > TARGET_DELAY_NANOS / 2;
        if (!hasQueue && sample.backlogWaitNanos() < TARGET_DELAY_NANOS / 4) {
            standingPeriodCount = 0;
        }
        detectOverload(sample, isSaturated, nowNanos);

        double nextBytes;
        if (isSaturated || (isOverloaded && hasQueue)) {
            // The order passes one site's queue on to all. A site that sends less than others is probably not its
            // cause.
            double targetNanos = TARGET_DELAY_NANOS * Math.clamp(1 + SHARE_GAIN * (1 - sample.shareRatio()), 0.4, 2);
            double gain = 1
                    + (targetNanos - delayNanos)
                            / Math.max(latencyNanos, baseLatencyNanos + Math.max(delayNanos, TARGET_DELAY_NANOS));
            double scaledBytes = gain
                    * Math.min(latencyNanos * rateBytes / rateNanos, (double)
                            Math.max(payloads.maxInFlightBytes(), windowBytes));
            // The increment favors small windows.
            nextBytes = scaledBytes + Math.sqrt(scaledBytes * rateBytes / rateMessageCount) / 2;
        } else {
            double allowedNanos = (double) (baseLatencyNanos + LATENCY_TOLERANCE_NANOS + TARGET_DELAY_NANOS * 3 / 2);
            double gain = hasQueue ? Math.min(GROWTH_FACTOR, allowedNanos / Math.max(1, latencyNanos)) : GROWTH_FACTOR;
            nextBytes = Math.max(gain * payloads.maxInFlightBytes(), windowBytes * UNUSED_WINDOW_DECAY);
            if (!isOverloaded) {
                nextBytes = Math.max(nextBytes, (double) initialWindowBytes);
            }
            rateNanos = 0; // The rate was the load's or the window's, and not the bottleneck's.
        }
        windowBytes = Math.max((long) nextBytes, MIN_WINDOW_BYTES);
        sampleNanos = nowNanos;
    }

    private void updateRate(LatencySample payloads, long nowNanos) {
        // Time before the first sample may have been a stall, which says nothing about the capacity.
        long elapsedNanos = rateNanos == 0
                ? Math.min(nowNanos - sampleNanos, baseLatencyNanos + TARGET_DELAY_NANOS)
                : nowNanos - sampleNanos;
        double weight = rateNanos == 0 ? 0 : (double) RATE_PERIOD_NANOS / (RATE_PERIOD_NANOS + elapsedNanos);
        rateBytes = weight * rateBytes + (double) payloads.byteCount();
        rateMessageCount = weight * rateMessageCount + payloads.messageCount();
        rateNanos = weight * rateNanos + (double) Math.max(elapsedNanos, SAMPLE_INTERVAL_NANOS);
    }

    /** A latency that stays the same while the size in flight falls to a quarter is distance, and not a queue. */
    private void updateBaseLatency(LatencySample payloads, long applyDelayNanos, long nowNanos) {
        long latencyNanos = payloads.minLatencyNanos();
        long usedWindowBytes = Math.min(payloads.maxInFlightBytes(), windowBytes);
        if (Math.abs(latencyNanos - plateauLatencyNanos) > plateauLatencyNanos / 8) {
            plateauLatencyNanos = latencyNanos;
            plateauBytes = usedWindowBytes;
            probeStartNanos = nowNanos;
        } else if (payloads.maxInFlightBytes()
                > Math.max(plateauBytes / 4, payloads.byteCount() / payloads.messageCount())) {
            plateauBytes = Math.max(plateauBytes, usedWindowBytes);
            probeStartNanos = nowNanos;
        } else if (nowNanos - probeStartNanos >= latencyNanos) {
            long distanceNanos = Math.min(latencyNanos - applyDelayNanos, Timeouts.LEASE_NANOS / 2);
            if (distanceNanos > baseLatencyNanos + LATENCY_TOLERANCE_NANOS + TARGET_DELAY_NANOS) {
                baseLatencyNanos = distanceNanos;
                baseRaisedNanos = nowNanos;
            }
        }
        leastLatencyNanos = Math.min(leastLatencyNanos, latencyNanos);
        boolean isBaseDoubtful = isOverloaded && nowNanos - baseRaisedNanos > RAISED_BASE_LIFETIME_NANOS;
        baseLatencyNanos = isBaseDoubtful ? leastLatencyNanos : Math.min(baseLatencyNanos, latencyNanos);
    }

    private void detectOverload(Sample sample, boolean isSaturated, long nowNanos) {
        if (isSaturated) {
            saturatedNanos = nowNanos;
        }
        isOverloaded &= nowNanos - saturatedNanos < (nowNanos - refusalNanos < RECOVERY_NANOS ? 3 : 1) * RECOVERY_NANOS;
        // A pause leaves its queue at the apply threads. One that stands on the links is congestion, and releases
        // bursts.
        boolean hasLinkQueue = sample.payloads().minLatencyNanos() - baseLatencyNanos - sample.applyDelayNanos()
                > TARGET_DELAY_NANOS / 2;
        if (sample.backlogWaitNanos() < TARGET_DELAY_NANOS / 4) {
            saturationNanos = hasLinkQueue ? saturationNanos : 0;
        } else if (isSaturated) {
            if (saturationNanos > BACKLOG_PERIOD_NANOS) {
                if (sample.pendingBytes() > firstPendingBytes - firstPendingBytes / 50) {
                    isOverloaded |= ++standingPeriodCount >= MAX_STANDING_PERIOD_COUNT
                            || linkQueueNanos > saturationNanos * 2 / 3
                            || (sample.backlogWaitNanos() >= MAX_TRANSIENT_WAIT_NANOS && !hasStalledInPeriod);
                }
                saturationNanos = 0;
            }
            hasStalledInPeriod =
                    (saturationNanos != 0 && hasStalledInPeriod) || nowNanos - sampleNanos > MAX_SAMPLE_GAP_NANOS;
            firstPendingBytes = saturationNanos == 0 ? sample.pendingBytes() : firstPendingBytes;
            long elapsedNanos = Math.min(nowNanos - sampleNanos, saturationNanos == 0 ? 1 : MAX_SAMPLE_GAP_NANOS);
            linkQueueNanos = saturationNanos == 0 ? 0 : linkQueueNanos + (hasLinkQueue ? elapsedNanos : 0);
            saturationNanos += elapsedNanos;
        }
    }
}
