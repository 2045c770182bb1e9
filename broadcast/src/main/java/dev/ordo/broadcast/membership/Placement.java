package dev.ordo.broadcast.membership;

import dev.ordo.broadcast.election.Election;
import dev.ordo.broadcast.entry.SiteSet;
import dev.ordo.broadcast.entry.View;
import dev.ordo.broadcast.link.PathDelays;
import dev.ordo.broadcast.link.Peer;
import dev.ordo.broadcast.link.Peers;
import dev.ordo.broadcast.log.DiskQueue;
import dev.ordo.broadcast.log.ReplicatedLog;
import dev.ordo.broadcast.message.Channel;
import dev.ordo.broadcast.message.Message.Handover;
import dev.ordo.broadcast.message.Role;
import dev.ordo.broadcast.order.Sequencer;
import dev.ordo.broadcast.site.LocalSite;
import org.jspecify.annotations.Nullable;

/** Moves the sequencer role to the site that minimizes the worst commit latency, and away from a site that must stop. */
public final class Placement {

    private static final long NANOS_PER_MILLI = 1_000_000;

    private final LocalSite site;
    private final Peers peers;
    private final ReplicatedLog log;
    private final DiskQueue disk;
    private final Election election;
    private final Sequencer sequencer;
    private long evaluatedNanos;
    /** The cluster's stable seqno at the last evaluation, and at the one before it. */
    private long sampledStableSeqno;

    private long earlierStableSeqno;
    private long advertisedCostMillis;
    /** When this site was last the best sequencer, or was not the sequencer. */
    private long wellPlacedNanos;

    /** When no site last had clearly better links than this one, or this one was not the sequencer. */
    private long wellConnectedNanos;

    /** When this site last had no more reason than most to give up the order for lack of CPU, or was not the sequencer. */
    private long sufficientCpuNanos;

    private long handoverNanos;
    private int successorId;

    public Placement(
            LocalSite site, Peers peers, ReplicatedLog log, DiskQueue disk, Election election, Sequencer sequencer) {
        this.site = site;
        this.peers = peers;
        this.log = log;
        this.disk = disk;
        this.election = election;
        this.sequencer = sequencer;
    }

    /** Returns the cost by which candidates are ranked. A site whose disk may be about to stall ranks last. */
    public long getAdvertisedCostMillis() {
        boolean isDiskSlow = disk.getOldestWriteAgeNanos() > site.timeouts.slowWriteNanos;
        return advertisedCostMillis + (isDiskSlow ? 2 * site.timeouts.failureNanos / NANOS_PER_MILLI : 0);
    }

    /** Returns the site that is to replace this one if it fails as the sequencer, or 0. */
    int getSuccessorId() {
        return election.getRole() == Role.SEQUENCER ? successorId : 0;
    }

    /** Returns whether the peer acks the current view, and lags by no more than about a failure timeout. */
    public boolean isCurrent(Peer peer) {
        return peer.canAck() && peer.ack.view() == election.getView() && peer.ack.seqno() >= earlierStableSeqno;
    }

    /**
     * Returns whether this site is catching up, which takes its CPU, while a current peer could be the sequencer. Sites defer
     * only to a higher applied seqno, so one always remains eligible.
     */
    boolean defersToCurrentPeer(long appliedSeqno) {
        return appliedSeqno < earlierStableSeqno
                && election.getRole() == Role.FOLLOWER
                && election.hasWellConnectedPeer(earlierStableSeqno);
    }

    /** Returns whether the last evaluation found no clearly better sequencer. */
    public boolean isWellPlaced() {
        return wellPlacedNanos >= evaluatedNanos;
    }

    public void runTimers(boolean isShuttingDown) {
        if (isShuttingDown) {
            handOver(View.Reason.SHUTDOWN);
        } else if (disk.hasFailed()) {
            handOver(View.Reason.DISK_STALLED);
        }
        if (election.getRole() != Role.SEQUENCER
                || election.hasSufficientLinks()
                || !election.hasWellConnectedPeer()
                || election.wasMajorityLate()) {
            wellConnectedNanos = site.getNowNanos();
        } else if (!site.isRecent(wellConnectedNanos)) {
            handOver(View.Reason.PLACEMENT);
        }
        if (election.getRole() != Role.SEQUENCER) {
            wellPlacedNanos = site.getNowNanos();
        }
        handOverIfStarved();
        if (!site.isRecent(evaluatedNanos)) {
            evaluatedNanos = site.getNowNanos();
            earlierStableSeqno = sampledStableSeqno;
            sampledStableSeqno = Math.max(log.getStableSeqno(), peers.getHighestStableSeqno());
            evaluate();
        }
    }

    private void handOverIfStarved() {
        if (election.getRole() != Role.SEQUENCER || !site.isCpuStarved() || !hasMajorityWithCpu()) {
            sufficientCpuNanos = site.getNowNanos();
        } else if (site.getNanosSince(sufficientCpuNanos) >= site.timeouts.starvedSequencerNanos) {
            site.starvation.recordHandover(site.getNowNanos());
            handOver(View.Reason.PLACEMENT);
        }
    }

    private boolean hasMajorityWithCpu() {
        return log.isMajority(peers.select(peer -> peer.canAck() && !peer.isCpuStarved()));
    }

    /** Asks the best other site to take over. Ordering resumes if it fails to. */
    void handOver(View.Reason reason) {
        long retryNanos =
                reason == View.Reason.SHUTDOWN ? site.timeouts.handoverNanos : site.timeouts.handoverRetryNanos;
        if (!sequencer.isOrdering() || site.getNanosSince(handoverNanos) < retryNanos) {
            return;
        }
        // Except for a move to a better site, the successor has to do without this site's acks.
        Peer successor = findSuccessor(reason == View.Reason.PLACEMENT && !site.isCpuStarved() ? 0 : site.id);
        if (successor != null) {
            handoverNanos = site.getNowNanos();
            sequencer.pause(site.timeouts.handoverNanos);
            peers.send(successor, Channel.CONTROL, new Handover(log.getLastPosition(), reason, 0));
            if (!hasEarlierRelease()) {
                peers.sendToAll(
                        log.getVoterSet() & ~SiteSet.of(successor.id),
                        Channel.CONTROL,
                        new Handover(log.getLastPosition(), reason, successor.id));
            }
        }
    }

    private void evaluate() {
        if (!hearsSequencer()) {
            return; // All sites must rank the candidates by the same costs, so none changes during an election.
        }
        long minGainNanos = site.timeouts.minPlacementGainNanos;
        long failoverCostNanos = computeCostNanos(site.id, election.getSequencerId());
        if (Math.abs(failoverCostNanos - advertisedCostMillis * NANOS_PER_MILLI) > minGainNanos / 2) {
            advertisedCostMillis = failoverCostNanos / NANOS_PER_MILLI;
        }
        designateSuccessor();
        Peer successor = sequencer.isOrdering() ? findSuccessor(0) : null;
        long costNanos = computeCostNanos(site.id, 0);
        if (successor == null
                || successor.isCpuStarved()
                || site.isCpuStarved() // Its round trips include its waits for a core.
                || site.congestion.isCongested()
                || computeCostNanos(successor.id, 0) > costNanos - Math.max(minGainNanos, costNanos / 32)) {
            wellPlacedNanos = site.getNowNanos();
        } else if (site.getNanosSince(wellPlacedNanos) >= site.timeouts.placementHysteresisNanos) {
            wellPlacedNanos = site.getNowNanos();
            handOver(View.Reason.PLACEMENT);
        }
    }

    /** Returns whether a peer knows no designated successor, and would campaign against one. */
    private boolean hasEarlierRelease() {
        return peers.select(peer -> peer.isConnected && peer.availability == null) != SiteSet.EMPTY;
    }

    private void designateSuccessor() {
        Peer best = election.getRole() == Role.SEQUENCER && !hasEarlierRelease() ? findSuccessor(site.id) : null;
        if (best == null) {
            successorId = 0;
        } else if (successorId == 0
                || !canSucceed(peers.get(successorId))
                || rankSuccessor(best, site.id)
                        < rankSuccessor(peers.get(successorId), site.id) - site.timeouts.minPlacementGainNanos / 2) {
            successorId = best.id;
        }
    }

    private boolean canSucceed(Peer peer) {
        return SiteSet.contains(log.getVoterSet(), peer.id)
                && peer.getStanding().isEligible()
                && isCurrent(peer);
    }

    private boolean hearsSequencer() {
        int sequencerId = election.getSequencerId();
        return sequencerId == site.id
                || (sequencerId != 0
                        && site.getNanosSince(peers.get(sequencerId).heardNanos) < site.timeouts.costFreezeNanos);
    }

    private @Nullable Peer findSuccessor(int absentSiteId) {
        Peer successor = null;
        long bestCostNanos = Long.MAX_VALUE;
        for (Peer peer : peers.getAll()) {
            if (canSucceed(peer)) {
                long costNanos = rankSuccessor(peer, absentSiteId);
                if (costNanos < bestCostNanos) {
                    bestCostNanos = costNanos;
                    successor = peer;
                }
            }
        }
        return successor;
    }

    /** Returns the peer's cost as the sequencer, with a penalty that ranks a starved site last. */
    private long rankSuccessor(Peer peer, int absentSiteId) {
        return computeCostNanos(peer.id, absentSiteId) + (peer.isCpuStarved() ? site.timeouts.failureNanos : 0);
    }

    /**
     * Returns the worst origin's commit latency under this sequencer: the delay to the sequencer, and from there through
     * a majority back to the origin. A tenth of the mean is added to break ties.
     *
     * @param absentSiteId a site to leave out, or 0
     */
    private long computeCostNanos(int sequencerId, int absentSiteId) {
        long memberSet = peers.selectWithSelf(Peer::isServing) & log.getRecipientSet() & ~SiteSet.of(absentSiteId);
        long ackingSet = peers.select(Peer::canAck) | (disk.isStalled() ? SiteSet.EMPTY : SiteSet.of(site.id));
        PathDelays delays = new PathDelays(site, peers, memberSet & ackingSet, log.getVoterSet());
        if (!delays.hasQuorum()) {
            return site.timeouts.failureNanos;
        }
        long worstNanos = 0;
        long totalNanos = 0;
        for (int originId : SiteSet.toList(memberSet)) {
            long latencyNanos = delays.estimateCommitNanos(sequencerId, originId);
            worstNanos = Math.max(worstNanos, latencyNanos);
            totalNanos += latencyNanos;
        }
        return worstNanos + totalNanos / Long.bitCount(memberSet) / 10;
    }
}
