package dev.ordo.broadcast.link;

import dev.ordo.broadcast.entry.SiteSet;
import dev.ordo.broadcast.message.Message.Stamper;
import dev.ordo.broadcast.site.LocalSite;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToLongFunction;

/** The network delays between all sites at one moment, from their reported round trips. */
public final class PathDelays {
    private final LocalSite site;
    private final Peers peers;
    private final long[] ownRoundTripMicros;
    private final int[] ackingVoterIds;
    private final int quorumSize;

    /** @param memberSet the sites whose acks can be expected */
    public PathDelays(LocalSite site, Peers peers, long memberSet, long voterSet) {
        this.site = site;
        this.peers = peers;
        ownRoundTripMicros = peers.getRoundTripMicros();
        ackingVoterIds = SiteSet.toList(memberSet & voterSet).stream()
                .mapToInt(Integer::intValue)
                .toArray();
        quorumSize = Long.bitCount(voterSet) / 2 + 1;
    }

    /** Returns the round trip to siteId in a report's roundTripMicros, or unknownNanos if it has none. */
    static long estimateRoundTripNanos(long[] roundTripMicros, int siteId, long unknownNanos) {
        return siteId < roundTripMicros.length && roundTripMicros[siteId] != 0
                ? roundTripMicros[siteId] * 1000
                : unknownNanos;
    }

    public boolean hasQuorum() {
        return ackingVoterIds.length >= quorumSize;
    }

    /** Returns the one-way delay, or half of the failure timeout if the sites have no direct link. */
    public long estimateDelayNanos(int sourceId, int destinationId) {
        if (sourceId == destinationId) {
            return 0;
        }
        long[] roundTripMicros = sourceId == site.id
                ? ownRoundTripMicros
                : peers.get(sourceId).report.roundTripMicros();
        return estimateRoundTripNanos(roundTripMicros, destinationId, site.timeouts.failureNanos) / 2;
    }

    /** Returns whether every delay in {@link #estimateCommitNanos} is that of a direct link, and so measured. */
    public boolean hasDirectLinks(int sequencerId, int originId) {
        return hasDirectLink(originId, sequencerId)
                && Arrays.stream(ackingVoterIds)
                        .allMatch(voterId -> hasDirectLink(sequencerId, voterId) && hasDirectLink(voterId, originId));
    }

    private boolean hasDirectLink(int sourceId, int destinationId) {
        return estimateDelayNanos(sourceId, destinationId) < site.timeouts.failureNanos / 2;
    }

    /** Returns the delay from sourceId through intermediateId to destinationId. */
    public long estimateDelayNanos(int sourceId, int intermediateId, int destinationId) {
        return estimateDelayNanos(sourceId, intermediateId) + estimateDelayNanos(intermediateId, destinationId);
    }

    /** Returns the time from a timestamp until siteId has heard that all stampers have passed it. */
    public long estimateOrderDelayNanos(List<Stamper> stampers, int siteId) {
        long delayNanos = 0;
        for (Stamper stamper : stampers) {
            // The bounds of two sites leave at different moments.
            long pacingNanos = stamper.equals(stampers.getFirst()) ? 0 : 2 * site.settings.coalescingNanos();
            delayNanos = Math.max(
                    delayNanos,
                    pacingNanos + estimateDelayNanos(stamper.siteId(), siteId) - stamper.offsetMicros() * 1000);
        }
        return delayNanos;
    }

    /** Returns how far a payload's timestamp lies after its submission. The first stamper is the sequencer. */
    public long estimateStampDelayNanos(List<Stamper> stampers, int originId) {
        for (Stamper stamper : stampers) {
            if (stamper.siteId() == originId) {
                return stamper.offsetMicros() * 1000;
            }
        }
        return estimateDelayNanos(originId, stampers.getFirst().siteId());
    }

    /** Returns the time from a seqno's assignment until siteId has a majority's acks. Requires {@link #hasQuorum}. */
    public long estimateStabilityNanos(int sequencerId, int siteId) {
        return estimateStabilityNanos(voterId -> estimateDelayNanos(sequencerId, voterId), siteId);
    }

    /** The same for a seqno that each voter learns after its orderDelayNanos. */
    public long estimateStabilityNanos(IntToLongFunction orderDelayNanos, int siteId) {
        long[] ackDelaysNanos = new long[ackingVoterIds.length];
        Arrays.setAll(
                ackDelaysNanos,
                index -> orderDelayNanos.applyAsLong(ackingVoterIds[index])
                        + estimateDelayNanos(ackingVoterIds[index], siteId));
        Arrays.sort(ackDelaysNanos);
        return ackDelaysNanos[quorumSize - 1];
    }

    /** Returns the time from a submission at originId until that site has a majority's acks. Requires {@link #hasQuorum}. */
    public long estimateCommitNanos(int sequencerId, int originId) {
        return estimateDelayNanos(originId, sequencerId) + estimateStabilityNanos(sequencerId, originId);
    }
}
