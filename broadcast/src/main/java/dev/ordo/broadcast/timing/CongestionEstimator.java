package dev.ordo.broadcast.timing;

import java.util.List;
import java.util.function.ToLongFunction;

/**
 * Estimates the queues between this site and a majority, for which timeouts must allow. It combines the {@link LinkEstimator}s, which need no
 * progress of the order, with the latency of this site's payloads, which shows shorter queues.
 */
public final class CongestionEstimator {
    private static final long NO_SAMPLE = Long.MAX_VALUE;

    private final ProtocolTimeouts timeouts;

    private long linkDelayNanos;
    private boolean hasSaturatedLinks;
    private boolean awaitsRetransmissions;

    /** The latency by the links' round trips, which has been about the same since {@link #steadyStartNanos}. */
    private long steadyLatencyNanos;

    private long steadyStartNanos;

    private long resetNanos;
    private long baseLatencyNanos = NO_SAMPLE;
    private long sampleStartNanos;
    private long sampleEndNanos;
    private long sampleMinimumNanos = NO_SAMPLE;

    /** The standing excess of the latency from sending to stability over its base. It is 0 on a healthy network. */
    private long payloadDelayNanos;

    public CongestionEstimator(ProtocolTimeouts timeouts) {
        this.timeouts = timeouts;
    }

    /** Takes what the links to every majority have, so that one slow peer lengthens no timeout. {@code links} are those to the other live voters. */
    public void sampleLinks(List<LinkEstimator> links, int voterCount) {
        int rank = Math.max(1, voterCount / 2);
        linkDelayNanos = selectByRank(links, rank, LinkEstimator::getQueueDelayNanos);
        hasSaturatedLinks = selectByRank(links, rank, link -> link.isSaturated() ? 1 : 0) > 0;
        awaitsRetransmissions = selectByRank(links, rank, link -> link.awaitsRetransmissions() ? 1 : 0) > 0;
    }

    /** Returns the value at rank, where 1 is the lowest, or 0 if there are fewer. */
    private static long selectByRank(List<LinkEstimator> links, int rank, ToLongFunction<LinkEstimator> property) {
        return links.stream()
                .mapToLong(property)
                .sorted()
                .skip(rank - 1)
                .findFirst()
                .orElse(0);
    }

    public void recordStablePayload(long sentNanos, long nowNanos) {
        if (sentNanos < resetNanos) {
            return;
        }
        if (sampleMinimumNanos == NO_SAMPLE) {
            sampleStartNanos = nowNanos;
        }
        baseLatencyNanos = Math.min(baseLatencyNanos, nowNanos - sentNanos);
        sampleMinimumNanos = Math.min(sampleMinimumNanos, nowNanos - sentNanos);
        if (nowNanos - sampleStartNanos >= timeouts.latencySampleNanos) {
            // It falls gradually, because a controlled queue empties for moments.
            long decayedNanos = (long) (payloadDelayNanos
                    * Math.max(0, 1 - (double) (nowNanos - sampleEndNanos) / (2 * timeouts.failureNanos)));
            sampleEndNanos = nowNanos;
            payloadDelayNanos = Math.clamp(
                    sampleMinimumNanos - baseLatencyNanos - timeouts.latencyToleranceNanos,
                    decayedNanos,
                    timeouts.failureNanos);
            sampleMinimumNanos = NO_SAMPLE;
        }
    }

    /**
     * Records the time that a commit takes by the links' round trips. Once that has been constant and without a sign of a queue, it is
     * distance, and a much lower base latency is outdated. A longer route would otherwise count as congestion until the next view.
     */
    public void recordPathLatency(long pathLatencyNanos, long nowNanos) {
        if (hasSaturatedLinks
                || hasLinkQueues()
                || Math.abs(pathLatencyNanos - steadyLatencyNanos) > timeouts.pathJitterNanos) {
            steadyLatencyNanos = pathLatencyNanos;
            steadyStartNanos = nowNanos;
        } else if (nowNanos - steadyStartNanos >= timeouts.steadyPathNanos
                && pathLatencyNanos - baseLatencyNanos > timeouts.latencyToleranceNanos / 2) {
            baseLatencyNanos = pathLatencyNanos;
        }
    }

    /** Lets the least latency rise, and ignores the payloads that were sent so far, because the sequencer has changed. */
    public void resetBaseLatency(long nowNanos) {
        baseLatencyNanos = Math.min(baseLatencyNanos, Long.MAX_VALUE / 2) + timeouts.latencySampleNanos;
        ignoreSentPayloads(nowNanos);
    }

    /** Takes no sample from the payloads that were sent before nowNanos. */
    public void ignoreSentPayloads(long nowNanos) {
        resetNanos = nowNanos;
        sampleMinimumNanos = NO_SAMPLE;
    }

    /** Returns whether heartbeats show a standing queue on the links to every majority. */
    public boolean hasSaturatedLinks() {
        return hasSaturatedLinks;
    }

    /** Returns whether the transport is retransmitting many frames, so that a missing one is probably on its way. */
    public boolean awaitsRetransmissions() {
        return awaitsRetransmissions;
    }

    /** Returns whether the links to every majority have queues, so that a copy of a late frame would be late too. */
    public boolean hasLinkQueues() {
        return awaitsRetransmissions || linkDelayNanos > 0;
    }

    /** Returns what timeouts must allow for the links' queues. */
    public long getQueueAllowanceNanos() {
        return hasLinkQueues() ? Math.max(timeouts.failureNanos, linkDelayNanos) : payloadDelayNanos;
    }

    public boolean isCongested() {
        return getQueueAllowanceNanos() > timeouts.heartbeatIntervalNanos;
    }

    /** Returns the least interval between batches, seqno assignments and acks that the queues call for. Their headers would otherwise fill a slow link. */
    public long getCongestedIntervalNanos() {
        return Math.min(payloadDelayNanos / 4, timeouts.heartbeatIntervalNanos / 2);
    }
}
