package dev.ordo.broadcast.membership;

import dev.ordo.broadcast.election.Election;
import dev.ordo.broadcast.entry.LogPosition;
import dev.ordo.broadcast.entry.SiteSet;
import dev.ordo.broadcast.link.Peer;
import dev.ordo.broadcast.link.Peers;
import dev.ordo.broadcast.log.Delivery;
import dev.ordo.broadcast.log.DiskQueue;
import dev.ordo.broadcast.log.ReplicatedLog;
import dev.ordo.broadcast.message.Channel;
import dev.ordo.broadcast.message.Message.Ack;
import dev.ordo.broadcast.message.Message.Availability;
import dev.ordo.broadcast.message.Message.Heartbeat;
import dev.ordo.broadcast.message.Role;
import dev.ordo.broadcast.message.SiteReport;
import dev.ordo.broadcast.message.SiteReport.Standing;
import dev.ordo.broadcast.order.Stability;
import dev.ordo.broadcast.rejoin.ForkDetector;
import dev.ordo.broadcast.rejoin.Rejoining;
import dev.ordo.broadcast.site.BroadcastStatus.Participation;
import dev.ordo.broadcast.site.LocalSite;
import dev.ordo.broadcast.timing.ProtocolTimeouts;

/** Reports this site's state to all others, periodically and when its standing changes, and takes in their reports. */
public final class Heartbeats {

    private final LocalSite site;
    private final Peers peers;
    private final ReplicatedLog log;
    private final DiskQueue disk;
    private final Election election;
    private final Delivery delivery;
    private final Stability stability;
    private final Rejoining rejoining;
    private final Placement placement;
    private final ForkDetector forks;
    private Standing sentStanding = SiteReport.UNKNOWN.standing();
    private long sentNanos;
    private long stableSeqno;
    /** When an entry last became stable, or none was waiting to. */
    private long progressNanos;

    private boolean wasConfigured;
    private boolean isShuttingDown;

    public Heartbeats(
            LocalSite site,
            Peers peers,
            ReplicatedLog log,
            DiskQueue disk,
            Election election,
            Delivery delivery,
            Stability stability,
            Rejoining rejoining,
            Placement placement,
            ForkDetector forks) {
        this.site = site;
        this.peers = peers;
        this.log = log;
        this.disk = disk;
        this.election = election;
        this.delivery = delivery;
        this.stability = stability;
        this.rejoining = rejoining;
        this.placement = placement;
        this.forks = forks;
    }

    public void prepareShutdown() {
        isShuttingDown = true;
    }

    public boolean isShuttingDown() {
        return isShuttingDown;
    }

    /** Returns whether this site could be the sequencer. A log of an earlier generation has a void configuration. */
    public boolean isEligible() {
        return election.isVoting()
                && SiteSet.contains(log.getVoterSet(), site.id)
                && !isShuttingDown
                && !disk.isStalled()
                && !delivery.awaitsState()
                && LogPosition.getGeneration(log.getLastView()) == LogPosition.getGeneration(election.getView())
                && election.hasSufficientLinks()
                && !placement.defersToCurrentPeer(delivery.getAppliedSeqno());
    }

    public Participation getParticipation() {
        if (delivery.awaitsState()) {
            return Participation.STATE_TRANSFER;
        }
        if (!SiteSet.contains(log.getRecipientSet(), site.id) || isExcludedByPeer()) {
            // An added site's checkpoint may precede the entry that adds it.
            return wasConfigured ? Participation.REMOVED : Participation.REJOINING;
        }
        return rejoining.hasRejoined() ? Participation.ACTIVE : Participation.REJOINING;
    }

    /** Returns whether the peer's standing has changed, which the timers should react to at once. */
    public boolean handleHeartbeat(Peer peer, Heartbeat heartbeat, boolean isDirect) {
        Standing previousStanding = peer.getStanding();
        if (!peer.recordHeartbeat(heartbeat, isDirect)) {
            return false;
        }
        SiteReport report = heartbeat.report();
        rejoining.handleHeartbeat(peer.id, heartbeat, stability.getAck());
        election.handleStanding(peer, report.standing());
        peer.recordAck(report.ack());
        stability.handleStablePosition(peer, report.stablePosition());
        return !report.standing().equals(previousStanding);
    }

    public void runTimers(boolean hasRouteChanged) {
        if (log.getStableSeqno() != stableSeqno || stableSeqno == log.getLastSeqno()) {
            stableSeqno = log.getStableSeqno();
            progressNanos = site.getNowNanos();
        }
        wasConfigured |= log.hasBase()
                && (SiteSet.contains(log.getRecipientSet(), site.id) || rejoining.wasAdmittedInEarlierRun());
        Standing standing = new Standing(
                election.getView(),
                election.getRole(),
                getParticipation(),
                election.isVoting(),
                disk.isStalled(),
                isEligible(),
                election.seeksSequencer(),
                seesProgress());
        if (standing.equals(sentStanding) && !hasRouteChanged && site.getNanosSince(sentNanos) < getIntervalNanos()) {
            sendKeepalives();
            return;
        }
        sentStanding = standing;
        sentNanos = site.getNowNanos();
        SiteReport report = new SiteReport(
                standing,
                peers.getHeardSites(),
                log.getRecipientSet(),
                log.getFirstSeqno(),
                log.getLastPosition(),
                log.getStablePosition(),
                stability.getAck(),
                delivery.getAppliedSeqno(),
                placement.getAdvertisedCostMillis(),
                peers.getRoundTripMicros());
        for (Peer peer : peers.getAll()) {
            if (SiteSet.contains(log.getRecipientSet(), peer.id)
                    || peer.isAlive()
                    || forks.hasConflict(peer.id)
                    || site.isRecent(peer.droppedFrameNanos)) {
                Heartbeat heartbeat = new Heartbeat(
                        site.incarnation,
                        site.getElapsedNanos(),
                        report,
                        peer.createEcho(),
                        peer.ack,
                        getSeenVoteView(peer),
                        log.getLastState().getIncarnation(peer.id),
                        site.settings.ordering(),
                        forks.createExtension(peer.id),
                        new Availability(
                                disk.hasFailed(),
                                site.isCpuStarved(),
                                placement.getSuccessorId(),
                                peers.listDistantLinks(peer)));
                peers.sendHeartbeat(peer, heartbeat);
            }
        }
    }

    /** An idle sequencer repeats its ack between heartbeats, so that its followers can use a short timeout. */
    private void sendKeepalives() {
        if (election.getRole() == Role.SEQUENCER && !site.congestion.isCongested()) {
            long intervalNanos = getIntervalNanos() / 3;
            long idleSet = peers.select(peer -> site.getNanosSince(peer.sentNanos) >= intervalNanos);
            peers.sendToAll(idleSet & log.getRecipientSet(), Channel.CONTROL, new Ack(stability.getAck()));
        }
    }

    /** Returns the interval that the site with the shortest failure timeout expects. */
    public long getIntervalNanos() {
        long failureTimeoutNanos = site.timeouts.failureNanos;
        for (Peer peer : peers.getAll()) {
            if (peer.isAlive()) {
                failureTimeoutNanos = Math.min(failureTimeoutNanos, peer.failureTimeoutNanos);
            }
        }
        return failureTimeoutNanos / ProtocolTimeouts.HEARTBEATS_PER_FAILURE_TIMEOUT;
    }

    /** A candidate's own vote is durable before it requests others, so this site's vote on disk is evidence too. */
    private long getSeenVoteView(Peer peer) {
        return election.getVote().candidateSiteId() == peer.id ? election.getView() : peer.voteView;
    }

    /** A removed site gets no more entries, so it may learn of its removal only from a peer that is further on. */
    private boolean isExcludedByPeer() {
        LogPosition lastPosition = log.getLastPosition();
        return peers.select(peer -> peer.isAlive()
                                && peer.report.stablePosition().isAfter(lastPosition)
                                && !peer.report.serves(site.id))
                        != SiteSet.EMPTY
                && peers.select(peer -> peer.isAlive()
                                && peer.lastPosition.isAfter(lastPosition)
                                && peer.report.serves(site.id)
                                && peer.getStanding().seesProgress())
                        == SiteSet.EMPTY;
    }

    public boolean seesProgress() {
        if (election.getRole() == Role.SEQUENCER) {
            return site.getNanosSince(progressNanos) < site.timeouts.orderStallNanos
                    && log.isMajority(
                            peers.select(Peer::canAck) | (disk.isStalled() ? SiteSet.EMPTY : SiteSet.of(site.id)));
        }
        return election.hasWorkingSequencer()
                && peers.get(election.getSequencerId()).getStanding().seesProgress();
    }
}
