package dev.ordo.broadcast.order;

import dev.ordo.broadcast.election.Election;
import dev.ordo.broadcast.entry.Configuration;
import dev.ordo.broadcast.entry.LogPosition;
import dev.ordo.broadcast.entry.SiteSet;
import dev.ordo.broadcast.link.Peer;
import dev.ordo.broadcast.link.Peers;
import dev.ordo.broadcast.log.DiskQueue;
import dev.ordo.broadcast.log.ReplicatedLog;
import dev.ordo.broadcast.site.LocalSite;
import java.util.Arrays;

/**
 * Sends this site's acks, and decides which entries are stable. An entry is stable once a majority has acked it, or a
 * later entry, in the view that created the acked entry. Every site decides this for itself.
 */
public final class Stability {
    private final LocalSite site;
    private final Peers peers;
    private final ReplicatedLog log;
    private final DiskQueue disk;
    private final Election election;
    private final Outbox outbox;
    private final long[] ackedSeqnos = new long[Configuration.MAX_SITE_ID + 1];
    private LogPosition ack = LogPosition.NONE;

    public Stability(LocalSite site, Peers peers, ReplicatedLog log, DiskQueue disk, Election election, Outbox outbox) {
        this.site = site;
        this.peers = peers;
        this.log = log;
        this.disk = disk;
        this.election = election;
        this.outbox = outbox;
    }

    /** Returns this incarnation's latest ack. */
    public LogPosition getAck() {
        return ack;
    }

    /**
     * Adopts what a peer knows to be stable, as far as this log provably equals the peer's. Of two conflicting
     * stable logs, the one that ends in the earlier view yields in {@link dev.ordo.broadcast.repair.LogRepair}.
     */
    public void handleStablePosition(Peer peer, LogPosition position) {
        if (!log.hasBase()) {
            return;
        }
        if (position.view() == log.getLastView()) {
            log.markStable(Math.min(position.seqno(), log.getLastSeqno()));
        } else if (log.contains(position.view(), position.seqno())) {
            log.markStable(position.seqno());
        } else if (position.seqno() <= log.getStableSeqno()
                && log.knowsViewAt(position.seqno())
                && position.view() == log.getStableState().getView()
                && position.view() != 0) {
            throw new AssertionError("stable logs differ: peerId=%d, peerStablePosition=%s, stablePosition=%s"
                    .formatted(peer.id, position, log.getStablePosition()));
        }
    }

    /** Acks what has become durable, and counts the acks. */
    public void flush() {
        long view = election.getView();
        long durableSeqno = disk.getDurableSeqno();
        // The entry must be of the highest view seen, so a site that has voted acks no older view.
        if (election.isVoting()
                && (view != ack.view() || durableSeqno != ack.seqno())
                && view != 0
                && log.contains(view, durableSeqno)) {
            ack = new LogPosition(view, durableSeqno);
            outbox.replaceAck(ack);
        }
        if (log.getStableSeqno() < log.getLastSeqno()) {
            int voterCount = Long.bitCount(log.getVoterSet());
            countAcks(log.getVoterSet(), voterCount / 2 + 1);
            if (log.getTieBreakerSet() != SiteSet.EMPTY) {
                countAcks(log.getTieBreakerSet(), voterCount / 2);
            }
        }
    }

    /** Counts only the acks of the last entry's view: acks of different views never add up. */
    private void countAcks(long voterSet, int quorumSize) {
        long view = log.getLastView();
        int ackCount = 0;
        for (long remaining = voterSet; remaining != SiteSet.EMPTY; remaining &= remaining - 1) {
            int voterId = Long.numberOfTrailingZeros(remaining);
            LogPosition position = voterId == site.id ? ack : peers.get(voterId).ack;
            if (position.view() == view && position.seqno() > log.getStableSeqno()) {
                ackedSeqnos[ackCount++] = position.seqno();
            }
        }
        if (ackCount >= quorumSize) {
            Arrays.sort(ackedSeqnos, 0, ackCount);
            log.markStable(Math.min(ackedSeqnos[ackCount - quorumSize], log.getLastSeqno()));
        }
    }
}
