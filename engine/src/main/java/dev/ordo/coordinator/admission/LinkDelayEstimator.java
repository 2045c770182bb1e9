package dev.ordo.coordinator.admission;

import static dev.ordo.coordinator.Timeouts.TARGET_DELAY_NANOS;

import dev.ordo.coordinator.Timeouts;
import dev.ordo.coordinator.commit.Submitter.LatencySample;

/** Splits the time that payloads spend in the broadcast into a base latency and a queueing delay. */
final class LinkDelayEstimator {
    /** Latency up to this much above the base is not taken for queueing: a new sequencer or a relay can add it. */
    private static final long TOLERANCE_NANOS = TARGET_DELAY_NANOS * 5 / 4;

    /** A standing queue never shows the true base, so a raised one is measured again after this long with a queue. */
    private static final long RAISED_BASE_LIFETIME_NANOS = 20 * Timeouts.LEASE_NANOS;

    /** Without a congestion, a latency that stays the same for this long is the distance, as after a change of the route. */
    private static final long STEADY_LATENCY_NANOS = 3 * Timeouts.LEASE_NANOS;

    private long baseLatencyNanos = Long.MAX_VALUE;
    private long leastLatencyNanos = Long.MAX_VALUE;
    private long baseConfirmedNanos;

    /** The latency that has stayed about the same in the latest samples, and their largest size in flight. */
    private long plateauLatencyNanos;

    private long plateauBytes;
    private long probeStartNanos;

    /** When the plateau began or was last congested, and its least latency since. */
    private long steadyStartNanos;

    private long steadyLatencyNanos;

    long getBaseLatencyNanos() {
        return baseLatencyNanos;
    }

    /** Updates the base latency, and returns the sample's queueing delay on the links. isCongested says whether a queue may be standing. */
    long estimateDelayNanos(
            LatencySample payloads, long applyDelayNanos, long windowBytes, boolean isCongested, long nowNanos) {
        long latencyNanos = payloads.minLatencyNanos();
        long distanceNanos = Math.min(latencyNanos - applyDelayNanos, Timeouts.LEASE_NANOS / 2);
        if (isIndependentOfWindow(payloads, windowBytes, nowNanos)
                && distanceNanos - TOLERANCE_NANOS - TARGET_DELAY_NANOS > baseLatencyNanos) {
            baseLatencyNanos = distanceNanos;
            baseConfirmedNanos = nowNanos;
        }
        adoptSteadyLatency(distanceNanos, isCongested, nowNanos);
        leastLatencyNanos = Math.min(leastLatencyNanos, latencyNanos);
        boolean hasBaseExpired = nowNanos - baseConfirmedNanos > RAISED_BASE_LIFETIME_NANOS;
        baseLatencyNanos = hasBaseExpired ? leastLatencyNanos : Math.min(baseLatencyNanos, latencyNanos);
        long delayNanos = Math.max(0, latencyNanos - applyDelayNanos - baseLatencyNanos - TOLERANCE_NANOS);
        baseConfirmedNanos = delayNanos == 0 ? nowNanos : baseConfirmedNanos;
        return delayNanos;
    }

    private void adoptSteadyLatency(long distanceNanos, boolean isCongested, long nowNanos) {
        steadyLatencyNanos = Math.min(steadyLatencyNanos, distanceNanos);
        if (isCongested) {
            restartSteadyPeriod(nowNanos);
        } else if (nowNanos - steadyStartNanos >= STEADY_LATENCY_NANOS) {
            baseLatencyNanos = Math.max(baseLatencyNanos, steadyLatencyNanos);
            leastLatencyNanos = Math.max(leastLatencyNanos, steadyLatencyNanos);
            restartSteadyPeriod(nowNanos);
        }
    }

    private void restartSteadyPeriod(long nowNanos) {
        steadyStartNanos = nowNanos;
        steadyLatencyNanos = Long.MAX_VALUE;
    }

    /** A latency that stays the same while the size in flight falls to a third is distance, and not a queue. */
    private boolean isIndependentOfWindow(LatencySample payloads, long windowBytes, long nowNanos) {
        long latencyNanos = payloads.minLatencyNanos();
        long usedWindowBytes = Math.min(payloads.maxInFlightBytes(), windowBytes);
        if (Math.abs(latencyNanos - plateauLatencyNanos) > plateauLatencyNanos / 8) {
            plateauLatencyNanos = latencyNanos;
            plateauBytes = usedWindowBytes;
            restartSteadyPeriod(nowNanos);
            probeStartNanos = nowNanos;
        } else if (payloads.maxInFlightBytes()
                > Math.max(plateauBytes / 3, payloads.byteCount() / payloads.messageCount())) {
            plateauBytes = Math.max(plateauBytes, usedWindowBytes);
            probeStartNanos = nowNanos;
        }
        return nowNanos - probeStartNanos >= latencyNanos;
    }
}
