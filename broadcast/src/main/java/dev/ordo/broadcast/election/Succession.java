package dev.ordo.broadcast.election;

import dev.ordo.broadcast.entry.SiteSet;
import dev.ordo.broadcast.link.Peer;
import dev.ordo.broadcast.link.Peers;
import dev.ordo.broadcast.log.ReplicatedLog;
import dev.ordo.broadcast.message.Role;
import dev.ordo.broadcast.message.SiteReport;
import dev.ordo.broadcast.site.LocalSite;
import java.util.concurrent.TimeUnit;

/**
 * The election of the successor that the sequencer has named. Each site votes for it as soon as a majority seeks a sequencer, which
 * saves the delay of a request. If that fails, an ordinary election follows in the view after it.
 */
final class Succession {
    private final LocalSite site;
    private final Peers peers;
    private final ReplicatedLog log;
    private final Ballot ballot;

    private int successorId;
    private long nextView;

    Succession(LocalSite site, Peers peers, ReplicatedLog log, Ballot ballot) {
        this.site = site;
        this.peers = peers;
        this.log = log;
        this.ballot = ballot;
    }

    /** Records whom the sequencer of view has named. siteId is 0 if it has named none. */
    void recordSuccessor(long view, int siteId) {
        nextView = view + 1;
        successorId = siteId;
    }

    long getNextView() {
        return nextView;
    }

    /** Returns whether this site is the successor, and its log suffices for a majority that will vote. */
    boolean canCampaign() {
        return isVoteUnused()
                && successorId == site.id
                && log.isMajority(peers.selectWithSelf(
                        peer -> isSupporter(peer) && !peer.lastPosition.isAfter(log.getLastPosition())));
    }

    /** Returns whether another site is the successor, and can be expected to campaign. */
    boolean expectsPeer() {
        if (!isVoteUnused() || successorId == site.id) {
            return false;
        }
        Peer successor = peers.get(successorId);
        return successor.getStanding().isEligible()
                && TimeUnit.MILLISECONDS.toNanos(successor.report.placementCostMillis())
                        < 2 * site.timeouts.failureNanos
                && site.getNanosSince(successor.heardDirectlyNanos) < site.timeouts.missedHeartbeatNanos;
    }

    /** Votes for the successor if it and a majority seek a sequencer. This site must seek one too. Returns whether it has voted. */
    boolean offerVoteIfDue() {
        if (expectsPeer()
                && isSupporter(peers.get(successorId))
                && log.isMajority(peers.selectWithSelf(this::isSupporter))
                && peers.select(this::isRival) == SiteSet.EMPTY) {
            ballot.offerVote(nextView, successorId, peers.get(successorId).getIncarnation());
            return true;
        }
        return false;
    }

    private boolean isVoteUnused() {
        return successorId != 0 && ballot.hasVoteLeft(nextView);
    }

    private boolean isSupporter(Peer peer) {
        SiteReport.Standing standing = peer.getStanding();
        return peer.isConnected
                && (standing.view() == nextView
                        ? standing.isVoting()
                        : standing.view() == nextView - 1 && standing.seeksSequencer());
    }

    private boolean isRival(Peer peer) {
        return peer.id != successorId
                && peer.getStanding().view() == nextView
                && peer.getStanding().role() != Role.FOLLOWER;
    }
}
