package dev.ordo.broadcast.timing;

import java.util.function.LongSupplier;

/** Estimates the round trip and the queueing delay of the direct link to one peer, from the echoes of heartbeats. */
public final class LinkEstimator {
    private static final long NO_SAMPLE = Long.MAX_VALUE;
    private static final long MIN_ROUND_TRIP_NANOS = 1000;

    private final ProtocolTimeouts timeouts;
    private final LongSupplier protocolClock;
    private long windowStartNanos;
    private long windowMinimumNanos = NO_SAMPLE;
    private long previousWindowMinimumNanos = NO_SAMPLE;
    private long meanExcessNanos;
    private long peakDelayNanos;
    private long peakEndNanos;
    private long retransmissionEndNanos;

    public LinkEstimator(ProtocolTimeouts timeouts, LongSupplier protocolClock) {
        this.timeouts = timeouts;
        this.protocolClock = protocolClock;
    }

    /** Records a round trip. One that {@code includesLocalPause} is no sample of the queue. */
    public void recordRoundTrip(long roundTripNanos, boolean includesLocalPause) {
        long nowNanos = protocolClock.getAsLong();
        if (!includesLocalPause) {
            recordExcess(roundTripNanos - Math.min(roundTripNanos, getMinimumNanos()), nowNanos);
        }
        if (nowNanos - windowStartNanos > timeouts.roundTripWindowNanos) {
            windowStartNanos = nowNanos;
            previousWindowMinimumNanos = windowMinimumNanos;
            windowMinimumNanos = NO_SAMPLE;
        }
        windowMinimumNanos = Math.min(windowMinimumNanos, Math.max(MIN_ROUND_TRIP_NANOS, roundTripNanos));
    }

    private void recordExcess(long excessNanos, long nowNanos) {
        meanExcessNanos += (Math.min(excessNanos, timeouts.maxExcessSampleNanos) - meanExcessNanos) / 16;
        long delayNanos = Math.min(2 * excessNanos, timeouts.maxLinkQueueNanos);
        if (excessNanos > timeouts.linkJitterNanos && delayNanos >= getQueueDelayNanos()) {
            peakDelayNanos = delayNanos;
            peakEndNanos = nowNanos + timeouts.maxLinkQueueNanos;
        }
    }

    public void recordRetransmissions() {
        retransmissionEndNanos = protocolClock.getAsLong() + timeouts.retransmissionMemoryNanos;
    }

    /** Returns the recent minimum, or 0 without a sample. */
    public long getRoundTripNanos() {
        return getMinimumNanos() == NO_SAMPLE ? 0 : getMinimumNanos();
    }

    /** Returns what timeouts should allow for: twice the recent peak, since the queue may be growing. */
    public long getQueueDelayNanos() {
        return protocolClock.getAsLong() < peakEndNanos ? peakDelayNanos : 0;
    }

    /** Returns whether most recent round trips included a queue. */
    boolean isSaturated() {
        return meanExcessNanos > timeouts.saturationExcessNanos;
    }

    /** Returns whether the transport is retransmitting many frames from the peer. */
    boolean awaitsRetransmissions() {
        return protocolClock.getAsLong() < retransmissionEndNanos;
    }

    private long getMinimumNanos() {
        return Math.min(windowMinimumNanos, previousWindowMinimumNanos);
    }
}
