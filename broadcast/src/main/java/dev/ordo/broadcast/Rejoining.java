package dev.ordo.broadcast;

import dev.ordo.broadcast.Message.Heartbeat;
import dev.ordo.broadcast.Message.RejoinRequest;

/**
 * Decides when a started site may vote and ack, although its disk may have lost earlier promises.
 *
 * <p>Normally it waits until its own {@link Rejoin} entry has become stable without it. That entry is newer than
 * everything it ever promised, so its log then covers every promise that still matters. If the others cannot make
 * progress without it, as after a total outage, it resumes with the promises on its disk, unless that is suspect.
 */
final class Rejoining {
    /** How many failure timeouts a majority that could work without this site gets to do so. */
    private static final int ELECTION_TIMEOUTS = 4;

    private final LocalSite site;
    private final Peers peers;
    private final ReplicatedLog log;
    private final DiskQueue disk;
    private final Election election;
    private final Vote recoveredVote;
    private final LogPosition recoveredPosition;
    /** A stable seqno at or after this incarnation's entry, or 0. */
    private long rejoinSeqno;

    private long requestedNanos;
    /** When this site last saw progress, or was without a majority. */
    private long dispensableNanos;

    Rejoining(LocalSite site, Peers peers, ReplicatedLog log, DiskQueue disk, Election election) {
        this.site = site;
        this.peers = peers;
        this.log = log;
        this.disk = disk;
        this.election = election;
        this.recoveredVote = election.getVote();
        this.recoveredPosition = log.getLastPosition();
        this.dispensableNanos = site.getNowNanos();
    }

    boolean hasRejoined() {
        return election.isVoting() && isIncarnationStable();
    }

    /** Marks the disk suspect if it lacks a promise that the peer has seen from an earlier incarnation. */
    void handleHeartbeat(Heartbeat heartbeat) {
        if (election.isVoting() || election.getVote().isSuspect()) {
            return;
        }
        long view = recoveredVote.view();
        LogPosition seenAck = heartbeat.seenAck();
        boolean lacksVote = view < heartbeat.seenVoteView()
                || (view == heartbeat.seenVoteView() && view != 0 && recoveredVote.candidateSiteId() == 0);
        // Once the site has seen a later view, its log may rightly have been truncated.
        boolean lacksAck = view <= seenAck.view() && seenAck.isAfter(recoveredPosition);
        if (lacksVote || lacksAck) {
            election.markSuspect();
        }
    }

    /** Starts voting when that is safe. */
    void runTimers(boolean awaitsState) {
        if (election.isVoting()) {
            return;
        }
        if (rejoinSeqno == 0 && isIncarnationStable()) {
            rejoinSeqno = log.getStableSeqno();
        }
        if (rejoinSeqno != 0 && !awaitsState && disk.getDurableSeqno() >= rejoinSeqno && isRejoinConfirmed()) {
            election.startVotingAfterRejoin();
        } else if (isIndispensable() && !election.getVote().isSuspect()) {
            election.resumeVoting();
        }
    }

    /** Returns whether it is time to send {@link #createRequest} to the sequencer, and notes that it is sent. */
    boolean takeRequestTurn() {
        if (log.getLastState().getIncarnation(site.id) == site.incarnation
                || site.getNanosSince(requestedNanos) < site.failureTimeoutNanos / 2) {
            return false;
        }
        requestedNanos = site.getNowNanos();
        return true;
    }

    RejoinRequest createRequest() {
        return new RejoinRequest(site.incarnation, log.getLastState().getIncarnation(site.id));
    }

    private boolean isIncarnationStable() {
        return log.getStableState().getIncarnation(site.id) == site.incarnation;
    }

    /** A peer's report brings its view number, so this site is past the view in which the entry became stable. */
    private boolean isRejoinConfirmed() {
        return peers.select(peer -> peer.report.stablePosition().seqno() >= rejoinSeqno) != SiteSet.EMPTY;
    }

    private boolean isIndispensable() {
        if (log.isMajority(SiteSet.of(site.id))) {
            return true;
        }
        boolean seesProgress =
                peers.select(peer -> peer.isAlive() && peer.getStanding().seesProgress()) != SiteSet.EMPTY;
        if (seesProgress || !log.isMajority(peers.selectWithSelf(peer -> peer.isConnected))) {
            dispensableNanos = site.getNowNanos();
            return false;
        }
        int timeoutCount = log.isMajority(peers.select(Peer::canAck)) ? ELECTION_TIMEOUTS : 1;
        return site.getNanosSince(dispensableNanos) >= timeoutCount * site.failureTimeoutNanos;
    }
}
