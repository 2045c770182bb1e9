package dev.ordo.broadcast.site;

import dev.ordo.broadcast.entry.Configuration;
import dev.ordo.broadcast.entry.Entry;
import java.util.List;

/**
 * An immutable report on one site's broadcast.
 *
 * @param sequencerSiteId the working sequencer, or 0 if this site knows none
 * @param hasMajority whether this site exchanges messages with a majority of the voters, itself included
 * @param hearsWorkingMajority whether a peer, which may not hear this site, reports a sequencer with a majority
 * @param isDiskStalled whether this site's acks and votes are too late to count on. It still delivers what a majority has synced
 * @param hasDiskFailed whether the stall exceeds what memory can buffer, or writes fail
 * @param hasSaturatedLinks whether heartbeats show a standing queue on the links to every majority
 * @param isRerouting whether a link has just failed over to a relay, so that delays stem from lost frames
 * @param configuration the latest configuration in the log
 * @param clusterStableSeqno the highest seqno that this site or a connected peer knows to be stable
 * @param pendingBytes the size of this site's submissions that are not yet stable
 * @param recentViews the latest stable {@link dev.ordo.broadcast.entry.View} entries, oldest first
 */
public record BroadcastStatus(
        int siteId,
        Participation participation,
        long view,
        int sequencerSiteId,
        boolean hasMajority,
        boolean hearsWorkingMajority,
        boolean isDiskStalled,
        boolean hasDiskFailed,
        boolean hasSaturatedLinks,
        boolean isRerouting,
        Configuration configuration,
        long lastSeqno,
        long durableSeqno,
        long stableSeqno,
        long appliedSeqno,
        long clusterStableSeqno,
        long pendingBytes,
        List<PeerStatus> peers,
        List<Entry> recentViews,
        Counters counters) {
    /** How far a site takes part in the protocol. */
    public enum Participation {
        /** It needs a checkpoint, or is copying one. */
        STATE_TRANSFER,
        /** It catches up and waits for its {@link dev.ordo.broadcast.entry.Rejoin} entry. Submissions are held back. */
        REJOINING,
        /** It has rejoined. */
        ACTIVE,
        /** It is not in the configuration. */
        REMOVED
    }

    /**
     * What this site knows of another. The values are the last reported ones.
     *
     * @param isConnected whether messages pass both ways, directly or not
     * @param relaySiteId the site that forwards messages to it, or 0
     * @param roundTripNanos the recent minimum on the direct link, or 0 if unknown
     * @param firstSeqno the first entry that its log retains
     * @param hasLaterLog whether its log ends after this site's, by view and then by seqno
     * @param runsEarlierRelease whether its heartbeats are those of release 0.2.0 or earlier
     */
    public record PeerStatus(
            int siteId,
            boolean isConnected,
            int relaySiteId,
            long roundTripNanos,
            Participation participation,
            boolean isDiskStalled,
            boolean hasDiskFailed,
            long firstSeqno,
            long lastSeqno,
            long appliedSeqno,
            boolean hasLaterLog,
            boolean runsEarlierRelease) {}

    /** Totals since the process started. */
    public record Counters(
            long viewChangeCount,
            long resubmittedPayloadCount,
            long requestedPayloadCount,
            long repairedEntryCount,
            long discardedEntryCount,
            long forwardedFrameCount,
            long mergedEntryCount) {}

    /** Returns whether peerId is another site of this site's region. */
    public boolean isInOwnRegion(int peerId) {
        return configuration.findSite(siteId).stream()
                .flatMap(site -> configuration.listRegionPeers(site).stream())
                .anyMatch(peer -> peer.id() == peerId);
    }

    /** Returns whether this site is the sequencer. */
    public boolean isSequencer() {
        return sequencerSiteId == siteId;
    }
}
