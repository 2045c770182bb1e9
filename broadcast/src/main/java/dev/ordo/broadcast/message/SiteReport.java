package dev.ordo.broadcast.message;

import dev.ordo.broadcast.entry.LogPosition;
import dev.ordo.broadcast.entry.SiteSet;
import dev.ordo.broadcast.site.BroadcastStatus.Participation;

/**
 * What a site tells all others about itself in each heartbeat.
 *
 * @param heardSites the {@link SiteSet} that it hears on direct links
 * @param servedSites the {@link SiteSet} of its configuration, to which alone it sends entries
 * @param placementCostMillis the commit latency if it replaced a failed sequencer, which ranks candidates
 * @param roundTripMicros by site id; 0 where there is no direct link, or the peer is not responsive
 */
public record SiteReport(
        Standing standing,
        long heardSites,
        long servedSites,
        long firstSeqno,
        LogPosition lastPosition,
        LogPosition stablePosition,
        LogPosition ack,
        long appliedSeqno,
        long placementCostMillis,
        long[] roundTripMicros) {
    public static final SiteReport UNKNOWN = new SiteReport(
            new Standing(0, Role.FOLLOWER, Participation.REJOINING, false, false, false, false, false),
            SiteSet.EMPTY,
            SiteSet.EMPTY,
            0,
            LogPosition.NONE,
            LogPosition.NONE,
            LogPosition.NONE,
            0,
            0,
            new long[0]);

    /**
     * The part of a report whose change is announced at once.
     *
     * @param isVoting whether it votes and acks
     * @param isEligible whether it could be the sequencer
     * @param seeksSequencer its pre-vote: it knows no responsive sequencer, and waits for no candidate
     * @param seesProgress whether its sequencer has a majority that acks
     */
    public record Standing(
            long view,
            Role role,
            Participation participation,
            boolean isVoting,
            boolean isDiskStalled,
            boolean isEligible,
            boolean seeksSequencer,
            boolean seesProgress) {}

    public boolean serves(int siteId) {
        return SiteSet.contains(servedSites, siteId);
    }

    /** Returns the {@link SiteSet} that has a round trip in {@code roundTripMicros}. */
    public static long getLinkedSites(long[] roundTripMicros) {
        long siteSet = SiteSet.EMPTY;
        for (int siteId = 1; siteId < roundTripMicros.length; siteId++) {
            siteSet |= roundTripMicros[siteId] != 0 ? SiteSet.of(siteId) : SiteSet.EMPTY;
        }
        return siteSet;
    }

    public boolean hears(int siteId) {
        return SiteSet.contains(heardSites, siteId);
    }
}
