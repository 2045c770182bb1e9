package dev.ordo.broadcast.timing;

import dev.ordo.broadcast.site.LocalSite;

/** The recent queueing delay on the direct link to one peer. Unlike {@link QueueDelay}, it needs no progress of the order. */
public final class LinkQueue {
    /** The limit of the delay, and for how long its peak is remembered, in failure timeouts. */
    private static final int MAX_DELAY_TIMEOUTS = 5;

    /** A burst of losses is remembered for this many failure timeouts. */
    private static final int MEMORY_TIMEOUTS = 2;

    private final LocalSite site;
    private long meanExcessNanos;
    private long peakDelayNanos;
    private long peakEndNanos;
    private long retransmissionEndNanos;

    public LinkQueue(LocalSite site) {
        this.site = site;
    }

    /** Records a round trip that was excessNanos above the link's minimum. A quarter of the failure timeout is jitter. */
    public void recordExcess(long excessNanos) {
        // Each sample is capped, so that one pause of the peer does not dominate the mean.
        meanExcessNanos += (Math.min(excessNanos, site.failureTimeoutNanos / 8) - meanExcessNanos) / 16;
        long delayNanos = Math.min(2 * excessNanos, MAX_DELAY_TIMEOUTS * site.failureTimeoutNanos);
        if (excessNanos > site.failureTimeoutNanos / 4 && delayNanos >= getDelayNanos()) {
            peakDelayNanos = delayNanos;
            peakEndNanos = site.getNowNanos() + MAX_DELAY_TIMEOUTS * site.failureTimeoutNanos;
        }
    }

    /** Returns what timeouts should allow for: twice the recent peak, since the queue may be growing. */
    public long getDelayNanos() {
        return site.getNowNanos() < peakEndNanos ? peakDelayNanos : 0;
    }

    /** Returns whether most recent round trips included a queue. */
    boolean isSaturated() {
        return meanExcessNanos > site.failureTimeoutNanos / 20;
    }

    public void recordRetransmissions() {
        retransmissionEndNanos = site.getNowNanos() + MEMORY_TIMEOUTS * site.failureTimeoutNanos;
    }

    /** Returns whether the transport is retransmitting many frames from the peer. */
    boolean awaitsRetransmissions() {
        return site.getNowNanos() < retransmissionEndNanos;
    }
}
