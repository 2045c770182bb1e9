package dev.ordo.broadcast;

import java.util.Arrays;

/** The network delays between all sites at one moment, from their reported round trips. */
final class PathDelays {
    private final LocalSite site;
    private final Peers peers;
    private final long[] ownRoundTripMicros;
    private final int[] ackingVoterIds;
    private final int quorumSize;

    /** @param memberSet the sites whose acks can be expected */
    PathDelays(LocalSite site, Peers peers, long memberSet, long voterSet) {
        this.site = site;
        this.peers = peers;
        ownRoundTripMicros = peers.getRoundTripMicros();
        ackingVoterIds = SiteSet.toList(memberSet & voterSet).stream()
                .mapToInt(Integer::intValue)
                .toArray();
        quorumSize = Long.bitCount(voterSet) / 2 + 1;
    }

    boolean hasQuorum() {
        return ackingVoterIds.length >= quorumSize;
    }

    /** Returns the one-way delay, or half of the failure timeout if the sites have no direct link. */
    long estimateDelayNanos(int sourceId, int destinationId) {
        if (sourceId == destinationId) {
            return 0;
        }
        long[] roundTripMicros = sourceId == site.id
                ? ownRoundTripMicros
                : peers.get(sourceId).report.roundTripMicros();
        return Placement.estimateRoundTripNanos(roundTripMicros, destinationId, site.failureTimeoutNanos) / 2;
    }

    /** Returns the delay from sourceId through intermediateId to destinationId. */
    long estimateDelayNanos(int sourceId, int intermediateId, int destinationId) {
        return estimateDelayNanos(sourceId, intermediateId) + estimateDelayNanos(intermediateId, destinationId);
    }

    /** Returns the time until siteId has heard from all sites in sourceSet. */
    long estimateLongestDelayNanos(long sourceSet, int siteId) {
        long delayNanos = 0;
        for (long remaining = sourceSet; remaining != SiteSet.EMPTY; remaining &= remaining - 1) {
            delayNanos = Math.max(delayNanos, estimateDelayNanos(Long.numberOfTrailingZeros(remaining), siteId));
        }
        return delayNanos;
    }

    /** Returns the time from a seqno's assignment until siteId has a majority's acks. Requires {@link #hasQuorum}. */
    long estimateStabilityNanos(int sequencerId, int siteId) {
        return estimateMergeStabilityNanos(SiteSet.of(sequencerId), siteId);
    }

    /** As {@link #estimateStabilityNanos}, for a seqno that a site knows once it has heard from all of sourceSet. */
    long estimateMergeStabilityNanos(long sourceSet, int siteId) {
        long[] ackDelaysNanos = new long[ackingVoterIds.length];
        Arrays.setAll(
                ackDelaysNanos,
                index -> estimateLongestDelayNanos(sourceSet, ackingVoterIds[index])
                        + estimateDelayNanos(ackingVoterIds[index], siteId));
        Arrays.sort(ackDelaysNanos);
        return ackDelaysNanos[quorumSize - 1];
    }
}
