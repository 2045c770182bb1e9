package dev.ordo.broadcast.timestamp;

import dev.ordo.broadcast.entry.Configuration;
import dev.ordo.broadcast.entry.SiteSet;
import dev.ordo.broadcast.link.PathDelays;
import dev.ordo.broadcast.link.Peer;
import dev.ordo.broadcast.link.Peers;
import dev.ordo.broadcast.log.ReplicatedLog;
import dev.ordo.broadcast.membership.Heartbeats;
import dev.ordo.broadcast.membership.Placement;
import dev.ordo.broadcast.message.Message.Stamper;
import dev.ordo.broadcast.message.SiteReport;
import dev.ordo.broadcast.site.BroadcastStatus.Participation;
import dev.ordo.broadcast.site.LocalSite;
import dev.ordo.broadcast.site.Ordering;
import java.util.List;

/** Decides at the sequencer when to order by timestamps: while every connected site is healthy. No decision affects safety. */
public final class PhasePolicy {

    private final LocalSite site;
    private final Peers peers;
    private final ReplicatedLog log;
    private final Heartbeats heartbeats;
    private final Placement placement;

    private long laneSet = SiteSet.EMPTY;
    private long changedNanos;
    private long laggedNanos;
    private long phaseDelayNanos;

    public PhasePolicy(LocalSite site, Peers peers, ReplicatedLog log, Heartbeats heartbeats, Placement placement) {
        this.site = site;
        this.phaseDelayNanos = site.timeouts.minPhaseDelayNanos;
        this.peers = peers;
        this.log = log;
        this.heartbeats = heartbeats;
        this.placement = placement;
    }

    /** Returns the connected sites if all of them are ready for a lane, and otherwise the empty set. */
    long getLaneSet() {
        return laneSet;
    }

    boolean shouldStartPhase() {
        return laneSet != SiteSet.EMPTY
                && site.getNanosSince(changedNanos) >= phaseDelayNanos
                && placement.isWellPlaced();
    }

    /** Returns the sequencer, and then the other sites that should write their own lanes. */
    List<Stamper> selectStampers() {
        PathDelays delays = new PathDelays(site, peers, laneSet, log.getVoterSet());
        return delays.hasQuorum() ? new StamperSelection(delays, laneSet, site.id).selectStampers() : List.of();
    }

    boolean canRemainSequencer() {
        return heartbeats.isEligible();
    }

    /** Starts the wait for the next phase again. */
    void postponePhase() {
        changedNanos = site.getNowNanos();
    }

    /** Records that a phase ends because a lane lags. */
    void recordLag() {
        boolean isRepeated = site.getNanosSince(laggedNanos) < 2 * site.timeouts.maxPhaseDelayNanos;
        phaseDelayNanos = isRepeated
                ? Math.min(2 * phaseDelayNanos, site.timeouts.maxPhaseDelayNanos)
                : site.timeouts.minPhaseDelayNanos;
        laggedNanos = site.getNowNanos();
    }

    void runTimers(boolean isSequencer) {
        long readySet = isSequencer && site.settings.ordering() == Ordering.TIMESTAMP && !site.settings.relayPayloads()
                ? findLanes()
                : SiteSet.EMPTY;
        if (readySet != laneSet) {
            laneSet = readySet;
            postponePhase();
        }
    }

    private long findLanes() {
        long connectedSet = peers.selectWithSelf(peer -> peer.isConnected) & log.getRecipientSet();
        boolean isReady = heartbeats.isEligible()
                && heartbeats.getParticipation() == Participation.ACTIVE
                && Long.bitCount(connectedSet) > 1
                && (connectedSet & ~peers.selectWithSelf(peer -> isReady(peer, connectedSet))) == SiteSet.EMPTY;
        return isReady ? connectedSet : SiteSet.EMPTY;
    }

    private boolean isReady(Peer peer, long connectedSet) {
        long linkedSet = SiteReport.getLinkedSites(peer.report.roundTripMicros()) | SiteSet.of(peer.id);
        return peer.ordering == Ordering.TIMESTAMP
                && (peer.getStanding().isEligible()
                        || log.getConfiguration()
                                .findSite(peer.id)
                                .filter(Configuration.Site::isStandby)
                                .isPresent())
                && peer.getStanding().participation() == Participation.ACTIVE
                && peer.hasTimelyHeartbeats()
                && placement.isCurrent(peer)
                && (connectedSet & ~linkedSet) == SiteSet.EMPTY;
    }
}
