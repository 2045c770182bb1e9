package dev.ordo.broadcast.membership;

import dev.ordo.broadcast.entry.Configuration;
import dev.ordo.broadcast.entry.Configuration.Site;
import dev.ordo.broadcast.entry.SiteSet;
import dev.ordo.broadcast.link.Peer;
import dev.ordo.broadcast.link.Peers;
import dev.ordo.broadcast.log.ReplicatedLog;
import dev.ordo.broadcast.site.BroadcastStatus;
import dev.ordo.broadcast.site.LocalSite;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the sequencer's own changes of the voters: it promotes added sites, and moves a region's vote to its standby. Each result
 * changes at most one voter, so safety depends on no choice here. See journal/decisions/regional-standbys.md.
 */
final class VoterChanges {
    /** A takeover whose sites are not current for this many failure timeouts is given up, so that it blocks no other region. */
    private static final int MAX_TAKEOVER_FAILURE_TIMEOUTS = 10;

    private final LocalSite site;
    private final Peers peers;
    private final ReplicatedLog log;
    private final Placement placement;

    /** By site id: when it last could ack, or this site could not tell. */
    private final long[] presentNanos = new long[Configuration.MAX_SITE_ID + 1];

    private long takeoverStartNanos;
    /** The successor's ack of this seqno shows that it has worked since the takeover began. */
    private long takeoverSeqno;

    private long takeoverTimeoutNanos = Long.MAX_VALUE;

    VoterChanges(LocalSite site, Peers peers, ReplicatedLog log, Placement placement) {
        this.site = site;
        this.peers = peers;
        this.log = log;
        this.placement = placement;
    }

    void setTakeoverTimeout(long timeoutNanos) {
        takeoverTimeoutNanos = timeoutNanos;
    }

    /** An absence counts only while this site reaches a majority. A follower counts too, because it may become the sequencer. */
    void recordPresence(boolean isSequencer) {
        long ackingSet = peers.selectWithSelf(Peer::canAck);
        boolean hasMajority = log.isMajority(ackingSet);
        for (Site member : log.getConfiguration().sites()) {
            if (!hasMajority
                    || !member.isVoter()
                    || presentNanos[member.id()] == 0
                    || SiteSet.contains(ackingSet, member.id())) {
                presentNanos[member.id()] = site.getNowNanos();
            }
        }
        if (!isSequencer || log.getConfiguration().takeover() == null) {
            takeoverStartNanos = site.getNowNanos();
            takeoverSeqno = log.getLastSeqno() + 1;
        }
    }

    /** Returns the next configuration, or null if none is due. */
    @Nullable
    Configuration findNextChange() {
        Configuration current = log.getConfiguration();
        if (current.takeover() != null) {
            return continueTakeover(
                    current,
                    current.findSite(current.takeover().predecessorId()).orElseThrow(),
                    current.findSite(current.takeover().successorId()).orElseThrow());
        }
        for (Site candidate : current.sites()) {
            if (candidate.isVoter() || !hasCaughtUp(candidate)) {
                continue;
            }
            List<Site> regionPeers = current.listRegionPeers(candidate);
            if (!candidate.isStandby()
                    || regionPeers.stream()
                            .noneMatch(peer ->
                                    peer.isVoter() || (!peer.isStandby() && peers.get(peer.id()).isConnected))) {
                return current.replaceSite(candidate.asVoter());
            }
            for (Site peer : regionPeers) {
                if (peer.isVoter() && site.getNanosSince(presentNanos[peer.id()]) >= takeoverTimeoutNanos) {
                    return current.beginTakeover(peer.id(), candidate.id());
                }
            }
        }
        return null;
    }

    private @Nullable Configuration continueTakeover(Configuration current, Site predecessor, Site successor) {
        if (successor.isVoter()) {
            Site demoted = canAck(predecessor) && !canAck(successor) ? successor : predecessor;
            return requireMajority(current.endTakeover(demoted.asStandby()));
        }
        if (hasCaughtUp(successor) && peers.get(successor.id()).ack.seqno() >= takeoverSeqno) {
            // The promotion comes first: with one voter less, fewer lost disks would need a forced recovery.
            return requireMajority(current.replaceSite(successor.asVoter()));
        }
        return site.getNanosSince(takeoverStartNanos) >= MAX_TAKEOVER_FAILURE_TIMEOUTS * site.timeouts.failureNanos
                ? requireMajority(current.endTakeover(successor))
                : null;
    }

    /** Returns next, or null if its voters have no working majority. */
    private @Nullable Configuration requireMajority(Configuration next) {
        return SiteSet.isMajority(peers.selectWithSelf(Peer::canAck), next.getVoterSet()) ? next : null;
    }

    private boolean canAck(Site member) {
        return member.id() == site.id || peers.get(member.id()).canAck();
    }

    private boolean hasCaughtUp(Site member) {
        return member.id() != site.id
                && placement.isCurrent(peers.get(member.id()))
                && peers.get(member.id()).getStanding().participation() == BroadcastStatus.Participation.ACTIVE;
    }
}
