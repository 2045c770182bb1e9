package dev.ordo.broadcast.timing;

/**
 * Estimates how long payloads queue on the links: the standing excess of this site's latency from sending to stability
 * over its minimum in the view. It is 0 on a healthy network.
 */
public final class QueueDelay {
    private final long sampleNanos;
    private final long maxDelayNanos;
    /** An excess up to this is left to jitter and to the loss of a near peer. */
    private final long toleranceNanos;

    private long resetNanos;
    private long baseLatencyNanos = Long.MAX_VALUE;
    private long sampleStartNanos;
    private long sampleEndNanos;
    private long sampleMinimumNanos = Long.MAX_VALUE;
    private long delayNanos;

    public QueueDelay(long failureTimeoutNanos) {
        maxDelayNanos = failureTimeoutNanos;
        sampleNanos = failureTimeoutNanos / 4;
        toleranceNanos = failureTimeoutNanos / 8;
    }

    public long getNanos() {
        return delayNanos;
    }

    /** Lets the minimum rise, and ignores the payloads that were sent so far, because the sequencer has changed. */
    public void resetBase(long nowNanos) {
        baseLatencyNanos = Math.min(baseLatencyNanos, Long.MAX_VALUE / 2) + sampleNanos;
        ignoreSentPayloads(nowNanos);
    }

    /** Takes no sample from the payloads that were sent before nowNanos. */
    public void ignoreSentPayloads(long nowNanos) {
        resetNanos = nowNanos;
        sampleMinimumNanos = Long.MAX_VALUE;
    }

    public void recordStable(long sentNanos, long nowNanos) {
        if (sentNanos < resetNanos) {
            return;
        }
        if (sampleMinimumNanos == Long.MAX_VALUE) {
            sampleStartNanos = nowNanos;
        }
        baseLatencyNanos = Math.min(baseLatencyNanos, nowNanos - sentNanos);
        sampleMinimumNanos = Math.min(sampleMinimumNanos, nowNanos - sentNanos);
        if (nowNanos - sampleStartNanos >= sampleNanos) {
            // It falls gradually, because a controlled queue empties for moments.
            long decayedNanos =
                    (long) (delayNanos * Math.max(0, 1 - (double) (nowNanos - sampleEndNanos) / (2 * maxDelayNanos)));
            sampleEndNanos = nowNanos;
            delayNanos =
                    Math.clamp(sampleMinimumNanos - baseLatencyNanos - toleranceNanos, decayedNanos, maxDelayNanos);
            sampleMinimumNanos = Long.MAX_VALUE;
        }
    }
}
