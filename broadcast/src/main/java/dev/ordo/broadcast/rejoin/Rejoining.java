package dev.ordo.broadcast.rejoin;

import dev.ordo.broadcast.election.Election;
import dev.ordo.broadcast.entry.LogPosition;
import dev.ordo.broadcast.entry.SiteSet;
import dev.ordo.broadcast.link.Peer;
import dev.ordo.broadcast.link.Peers;
import dev.ordo.broadcast.log.DiskQueue;
import dev.ordo.broadcast.log.RecoveredLog;
import dev.ordo.broadcast.log.ReplicatedLog;
import dev.ordo.broadcast.log.Vote;
import dev.ordo.broadcast.message.Message.Heartbeat;
import dev.ordo.broadcast.message.Message.RejoinRequest;
import dev.ordo.broadcast.site.LocalSite;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a started site may vote and ack, although its disk may have lost earlier promises.
 *
 * <p>Normally it waits until its own {@link dev.ordo.broadcast.entry.Rejoin} entry has become stable without it. That entry is newer than
 * everything it ever promised, so its log then covers every promise that still matters. If the others cannot make
 * progress without it, as after a total outage, it resumes with the promises on its disk, unless that is suspect.
 */
public final class Rejoining {

    private final LocalSite site;
    private final Peers peers;
    private final ReplicatedLog log;
    private final DiskQueue disk;
    private final Election election;
    private final AbsentVoterWait absentVoterWait;
    private final Vote recoveredVote;
    private final LogPosition recoveredPosition;
    private final long recoveredIncarnation;
    private final @Nullable Set<Long> pastIncarnations;

    private boolean wasIncarnationStable;
    /** A stable seqno at or after this incarnation's entry, or 0. */
    private long rejoinSeqno;

    private long requestedNanos;
    /** When this site last saw progress, or was without a majority. */
    private long dispensableNanos;

    public Rejoining(
            LocalSite site, Peers peers, ReplicatedLog log, DiskQueue disk, Election election, RecoveredLog recovered) {
        this.site = site;
        this.peers = peers;
        this.log = log;
        this.disk = disk;
        this.election = election;
        this.recoveredVote = election.getVote();
        this.recoveredPosition = log.getLastPosition();
        this.recoveredIncarnation = log.getLastState().getIncarnation(site.id);
        this.pastIncarnations = recovered.pastIncarnations;
        this.absentVoterWait = new AbsentVoterWait(site, peers, log, recovered);
        this.dispensableNanos = site.getNowNanos();
    }

    /** Returns whether the recovered log admits a run on this disk, and not one of an earlier site with the same id. */
    public boolean wasAdmittedInEarlierRun() {
        return pastIncarnations != null && pastIncarnations.contains(recoveredIncarnation);
    }

    public boolean hasRejoined() {
        return election.isVoting() && isIncarnationStable();
    }

    /**
     * Marks the disk suspect if it lacks something that the peer has seen from this site.
     *
     * @param latestAck this incarnation's, which no later view invalidates as evidence
     * @throws RollbackException if the site already votes, or if its memory was rolled back too
     */
    public void handleHeartbeat(int peerId, Heartbeat heartbeat, LogPosition latestAck) {
        absentVoterWait.handleHeartbeat(peerId, heartbeat);
        if (heartbeat.echo().incarnation() == site.incarnation
                && heartbeat.echo().sentNanos() > site.getElapsedNanos()) {
            throw new RollbackException(
                    "peerId=%d echoes a heartbeat of sentNanos=%d, but this process is at elapsedNanos=%d"
                            .formatted(peerId, heartbeat.echo().sentNanos(), site.getElapsedNanos()));
        }
        if (election.isVoting()) {
            if (lacksAck(heartbeat, election.getView(), log.getLastPosition())
                    || (latestAck.view() != 0 && heartbeat.seenAck().isAfter(latestAck))) {
                throw new RollbackException("peerId=%d has this site's ack=%s, but the log ends at position=%s"
                        .formatted(peerId, heartbeat.seenAck(), log.getLastPosition()));
            }
        } else if (!election.getVote().isSuspect()
                && (lacksVote(heartbeat)
                        || lacksAck(heartbeat, recoveredVote.view(), recoveredPosition)
                        || lacksIncarnation(heartbeat))) {
            election.markSuspect();
        }
    }

    /** Once the site has seen a later view than the ack's, its log may rightly have been truncated. */
    private static boolean lacksAck(Heartbeat heartbeat, long view, LogPosition lastPosition) {
        return view <= heartbeat.seenAck().view() && heartbeat.seenAck().isAfter(lastPosition);
    }

    private boolean lacksVote(Heartbeat heartbeat) {
        long view = recoveredVote.view();
        return view < heartbeat.seenVoteView()
                || (view == heartbeat.seenVoteView() && view != 0 && recoveredVote.candidateSiteId() == 0);
    }

    private boolean lacksIncarnation(Heartbeat heartbeat) {
        long incarnation = heartbeat.seenIncarnation();
        return pastIncarnations != null
                && heartbeat.report().lastPosition().isAfter(recoveredPosition)
                && incarnation != 0
                && incarnation != site.incarnation
                && incarnation != recoveredIncarnation
                && !pastIncarnations.contains(incarnation);
    }

    /** Starts voting when that is safe. */
    public void runTimers(boolean awaitsState) {
        checkNotSuperseded(awaitsState);
        if (election.isVoting()) {
            return;
        }
        if (rejoinSeqno == 0 && isIncarnationStable()) {
            rejoinSeqno = log.getStableSeqno();
        }
        if (rejoinSeqno != 0 && !awaitsState && disk.getDurableSeqno() >= rejoinSeqno && isRejoinConfirmed()) {
            election.startVotingAfterRejoin();
        } else if (isIndispensable() && !election.getVote().isSuspect() && !absentVoterWait.isWaiting()) {
            election.resumeVoting();
        }
    }

    /** Returns whether it is time to send {@link #createRequest} to the sequencer, and notes that it is sent. */
    public boolean takeRequestTurn() {
        if (log.getLastState().getIncarnation(site.id) == site.incarnation
                || site.getNanosSince(requestedNanos) < site.timeouts.requestRetryNanos) {
            return false;
        }
        requestedNanos = site.getNowNanos();
        return true;
    }

    public RejoinRequest createRequest() {
        return new RejoinRequest(site.incarnation, log.getLastState().getIncarnation(site.id));
    }

    private boolean isIncarnationStable() {
        return log.getStableState().getIncarnation(site.id) == site.incarnation;
    }

    /** A peer's report brings its view number, so this site is past the view in which the entry became stable. */
    private boolean isRejoinConfirmed() {
        return peers.select(peer -> peer.report.stablePosition().seqno() >= rejoinSeqno) != SiteSet.EMPTY;
    }

    /** A checkpoint of another history may lack this incarnation's entry. */
    private void checkNotSuperseded(boolean awaitsState) {
        if (!awaitsState && wasIncarnationStable && !isIncarnationStable()) {
            throw new AssertionError(("duplicate site id: a majority has admitted another process as siteId=%d;"
                            + " stop the copy or the replaced machine")
                    .formatted(site.id));
        }
        wasIncarnationStable = isIncarnationStable();
    }

    private boolean isIndispensable() {
        if (log.isMajority(SiteSet.of(site.id))) {
            return peers.select(peer -> peer.isAlive()
                            && peer.report.serves(site.id)
                            && peer.getStanding().seesProgress())
                    == SiteSet.EMPTY;
        }
        if (peers.hearsWorkingMajority() || !log.isMajority(peers.selectWithSelf(peer -> peer.isConnected))) {
            dispensableNanos = site.getNowNanos();
            return false;
        }
        long timeoutNanos = log.isMajority(peers.select(Peer::canAck))
                ? site.timeouts.majorityElectionNanos
                : site.timeouts.failureNanos;
        return site.getNanosSince(dispensableNanos) >= timeoutNanos;
    }
}
