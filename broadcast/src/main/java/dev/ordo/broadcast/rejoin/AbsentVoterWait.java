package dev.ordo.broadcast.rejoin;

import dev.ordo.broadcast.entry.LogPosition;
import dev.ordo.broadcast.entry.SiteSet;
import dev.ordo.broadcast.link.Peers;
import dev.ordo.broadcast.log.RecoveredLog;
import dev.ordo.broadcast.log.ReplicatedLog;
import dev.ordo.broadcast.log.RunRecord;
import dev.ordo.broadcast.message.Message.Heartbeat;
import dev.ordo.broadcast.message.SiteReport;
import dev.ordo.broadcast.site.BroadcastStatus.Participation;
import dev.ordo.broadcast.site.LocalSite;

/**
 * Decides how long a started site waits for absent sites before it votes with the promises on its disk. Their logs may
 * expose a disk that has lost writes.
 */
final class AbsentVoterWait {

    private final LocalSite site;
    private final Peers peers;
    private final ReplicatedLog log;
    private final LogPosition recoveredLastPosition;
    private final LogPosition recoveredStablePosition;
    private final boolean hasUncertainTail;
    private final RunRecord runRecord;
    private final boolean knowsUnconfiguredSites;

    private long heardSet;

    /**
     * Whether a running peer has followed this site's recovered log to its end. A later run would have connected to that peer. A
     * {@link RunRecord#COMPLETE} record alone does not rule one out, because a memory snapshot restores it together with the disk.
     */
    private boolean hasWitness;

    /** For how long the first site to start after a total outage had run when this site started. */
    private long earlierWaitNanos;

    AbsentVoterWait(LocalSite site, Peers peers, ReplicatedLog log, RecoveredLog recovered) {
        this.site = site;
        this.peers = peers;
        this.log = log;
        this.recoveredLastPosition = log.getLastPosition();
        this.recoveredStablePosition = log.getStablePosition();
        this.hasUncertainTail = recovered.hasUncertainTail;
        this.runRecord = recovered.runRecord;
        this.knowsUnconfiguredSites = recovered.knowsUnconfiguredSites;
    }

    /**
     * Credits the time that the peer has waited, if both sites stopped together: each log reaches the other's stable
     * position. Only its first report shows that, because the logs converge afterwards.
     */
    void handleHeartbeat(int peerId, Heartbeat heartbeat) {
        SiteReport report = heartbeat.report();
        if (!SiteSet.contains(heardSet, peerId)
                && recoveredLastPosition.view() != 0
                && report.standing().participation() == Participation.REJOINING
                && !recoveredStablePosition.isAfter(report.lastPosition())
                && !report.stablePosition().isAfter(estimateOrderEnd())) {
            earlierWaitNanos = Math.max(earlierWaitNanos, heartbeat.sentNanos() - site.getElapsedNanos());
        }
        hasWitness |= !SiteSet.contains(heardSet, peerId)
                && heartbeat.seenAck().view() != 0
                && !recoveredStablePosition.isAfter(report.lastPosition());
        heardSet |= SiteSet.of(peerId);
    }

    /** Returns where the order can have been when this site stopped: as many entries as were unstable can have been on their way. */
    private LogPosition estimateOrderEnd() {
        return new LogPosition(
                recoveredLastPosition.view(), 2 * recoveredLastPosition.seqno() - recoveredStablePosition.seqno());
    }

    boolean isWaiting() {
        if (runRecord == RunRecord.COMPLETE && hasWitness) {
            return false;
        }
        if (awaitsLaterLog()) {
            return true;
        }
        long reportedSet =
                peers.selectWithSelf(peer -> peer.isConnected && !peer.lastPosition.isAfter(log.getLastPosition()));
        boolean isFounding = log.getLastView() == 0;
        if (log.isMajority(SiteSet.of(site.id))) {
            boolean expectsPeers = runRecord.provesRollback()
                    || (runRecord == RunRecord.UNAVAILABLE && !isFounding)
                    || knowsUnconfiguredSites
                    || (log.getRecipientSet() & ~reportedSet) != SiteSet.EMPTY;
            if (runRecord == RunRecord.LATER_CONFIGURATION) {
                return true;
            }
            return expectsPeers
                    ? isUptimeBelow(site.timeouts.absentVoterNanos)
                    : !isFounding && isUptimeBelow(site.timeouts.soleVoterNanos);
        }
        long absentSet = log.getVoterSet() & ~reportedSet;
        if (absentSet == SiteSet.EMPTY) {
            return false;
        }
        if (runRecord.provesRollback()) {
            return true;
        }
        // Sites are usually started by ascending id, so an absent first founder has probably run before.
        if (hasUncertainTail || (isFounding && (absentSet & Long.lowestOneBit(log.getVoterSet())) != SiteSet.EMPTY)) {
            return isUptimeBelow(site.timeouts.extendedAbsentVoterNanos);
        }
        return site.getElapsedNanos() + earlierWaitNanos < site.timeouts.absentVoterNanos;
    }

    /** A peer's later log may hold what this disk has lost. Copying it takes any time, and the peer may fall silent meanwhile. */
    private boolean awaitsLaterLog() {
        return peers.select(peer -> peer.lastPosition.isAfter(log.getLastPosition())
                        && peer.report.serves(site.id)
                        && (peer.report.hears(site.id) || peer.relaySiteId != 0)
                        && site.getNanosSince(peer.heardNanos) < site.timeouts.absentVoterNanos)
                != SiteSet.EMPTY;
    }

    private boolean isUptimeBelow(long timeoutNanos) {
        return site.getElapsedNanos() < timeoutNanos;
    }
}
