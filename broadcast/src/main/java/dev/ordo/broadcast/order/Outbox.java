package dev.ordo.broadcast.order;

import dev.ordo.broadcast.entry.Configuration;
import dev.ordo.broadcast.entry.LogPosition;
import dev.ordo.broadcast.entry.Payload;
import dev.ordo.broadcast.entry.SiteSet;
import dev.ordo.broadcast.link.PathDelays;
import dev.ordo.broadcast.link.Peer;
import dev.ordo.broadcast.link.Peers;
import dev.ordo.broadcast.log.ReplicatedLog;
import dev.ordo.broadcast.message.Channel;
import dev.ordo.broadcast.message.Message.Ack;
import dev.ordo.broadcast.message.Message.LaneUpdate;
import dev.ordo.broadcast.message.Message.Stamper;
import dev.ordo.broadcast.message.Message.Submission;
import dev.ordo.broadcast.site.LocalSite;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Holds payloads and acks for the peers that do not need them yet, so that they share packets. A payload is needed only
 * when its seqno arrives, and most acks arrive well before or well after the one that completes a majority. That
 * difference is the link's slack, of which at most half is used. Any other frame to a peer takes the held ones with it.
 *
 * <p>Holding a frame is equivalent to a network delay, so a wrong estimate costs only latency.
 *
 * <p>Payloads are also held until the peer has reported the view of this site's stable entries, which they may have read. A
 * deposed sequencer would order them after other entries, and a forced reconfiguration can make its log the order.
 */
public final class Outbox {
    /** The longest interval between two transmissions to a peer, in multiples of the coalescing interval. */
    private static final int MAX_INTERVAL_FACTOR = 8;

    /** More than this is sent at once, because it fills its packets. */
    private static final int MAX_HELD_BYTES = 32 << 10;

    /** The held frames for one peer. An interval of 0 holds nothing. */
    private static final class Link {
        final List<byte[]> payloadFrames = new ArrayList<>();
        byte @Nullable [] ackFrame;
        byte @Nullable [] laneFrame;
        int heldBytes;
        long payloadIntervalNanos;
        long ackIntervalNanos;

        void clearPayloads() {
            payloadFrames.clear();
            heldBytes = 0;
        }
    }

    private final LocalSite site;
    private final Peers peers;
    private final ReplicatedLog log;
    private final BatchPacing pacing;
    private final Link[] links = new Link[Configuration.MAX_SITE_ID + 1];
    /** The sites that a seqno depends on: the sequencer, and the other stampers of a phase. */
    private List<Stamper> estimatedStampers = List.of();

    private long estimatedNanos;

    public Outbox(LocalSite site, Peers peers, ReplicatedLog log, BatchPacing pacing) {
        this.site = site;
        this.peers = peers;
        this.log = log;
        this.pacing = pacing;
        for (int siteId = 0; siteId < links.length; siteId++) {
            links[siteId] = new Link();
        }
    }

    /** Queues payload for the sites in recipientSet that receive the live stream. */
    void addPayload(Payload payload, long recipientSet) {
        byte[] frame = peers.encode(new Submission(payload));
        for (Peer peer : peers.getAll()) {
            if (SiteSet.contains(recipientSet, peer.id) && peer.receivesStream()) {
                links[peer.id].payloadFrames.add(frame);
                links[peer.id].heldBytes += frame.length;
            }
        }
    }

    /** Queues an ack for all sites that are alive. It replaces an earlier one, since acks are cumulative. */
    void replaceAck(LogPosition position) {
        byte[] frame = peers.encode(new Ack(position));
        for (Peer peer : peers.getAll()) {
            if (SiteSet.contains(log.getRecipientSet(), peer.id) && peer.isAlive()) {
                links[peer.id].ackFrame = frame;
            }
        }
    }

    /** Queues an update for the other lanes. It replaces an earlier one, whose stamps it must repeat. */
    public void replaceLaneUpdate(LaneUpdate update) {
        byte[] frame = peers.encode(update);
        for (Peer peer : peers.getAll()) {
            if (SiteSet.contains(update.phase().laneSet(), peer.id) && peer.isAlive()) {
                links[peer.id].laneFrame = frame;
            }
        }
    }

    /** Sends the frames that are due. Returns the nanoseconds until it should be called again. */
    public long flush(List<Stamper> stampers) {
        if (!stampers.equals(estimatedStampers)
                || site.getNanosSince(estimatedNanos) >= site.timeouts.heartbeatIntervalNanos) {
            estimateIntervals(stampers);
        }
        long delayNanos = Long.MAX_VALUE;
        for (Peer peer : peers.getAll()) {
            Link link = links[peer.id];
            boolean sendsPayloads = !link.payloadFrames.isEmpty() && hasReportedStableView(peer);
            if (!sendsPayloads
                    && link.heldBytes > 0
                    && (!peer.receivesStream() || link.heldBytes > site.settings.maxInFlightBytes())) {
                link.clearPayloads();
            }
            long intervalNanos = Math.min(
                    !sendsPayloads && link.laneFrame == null ? Long.MAX_VALUE : link.payloadIntervalNanos,
                    link.ackFrame == null ? Long.MAX_VALUE : link.ackIntervalNanos);
            if (intervalNanos != Long.MAX_VALUE) {
                // Deadlines are multiples of the interval, so that one wake-up serves all links.
                long remainingNanos = intervalNanos == 0
                        ? 0
                        : (peer.sentNanos / intervalNanos + 1) * intervalNanos - site.getNowNanos();
                if (remainingNanos <= 0 || peer.hasUnflushedFrames || link.heldBytes >= MAX_HELD_BYTES) {
                    sendHeldFrames(peer, link, sendsPayloads);
                } else {
                    delayNanos = Math.min(delayNanos, remainingNanos);
                }
            }
        }
        peers.getAll().forEach(peer -> peer.hasUnflushedFrames = false);
        return delayNanos;
    }

    private boolean hasReportedStableView(Peer peer) {
        return Math.max(peer.getStanding().view(), peer.lastPosition.view())
                >= log.getStableState().getView();
    }

    private void sendHeldFrames(Peer peer, Link link, boolean sendsPayloads) {
        if (link.ackFrame != null) {
            peers.sendFrame(peer, Channel.CONTROL, link.ackFrame);
            link.ackFrame = null;
        }
        if (link.laneFrame != null) {
            peers.sendFrame(peer, Channel.CONTROL, link.laneFrame);
            link.laneFrame = null;
        }
        if (sendsPayloads) {
            link.payloadFrames.forEach(frame -> peers.sendFrame(peer, Channel.PAYLOAD, frame));
            link.clearPayloads();
        }
    }

    private void estimateIntervals(List<Stamper> stampers) {
        estimatedStampers = stampers;
        estimatedNanos = site.getNowNanos();
        PathDelays delays = new PathDelays(site, peers, peers.selectWithSelf(Peer::canAck), log.getVoterSet());
        for (Peer peer : peers.getAll()) {
            long payloadSlackNanos = 0;
            long ackSlackNanos = 0;
            if (!stampers.isEmpty() && delays.hasQuorum()) {
                // The sequencer's own payload leaves with its seqno or its stamp.
                payloadSlackNanos = stampers.getFirst().siteId() == site.id
                        ? site.timeouts.failureNanos
                        : delays.estimateStampDelayNanos(stampers, site.id)
                                + delays.estimateOrderDelayNanos(stampers, peer.id)
                                - delays.estimateDelayNanos(site.id, peer.id);
                // A late ack counts only if a nearer site is slow, so it is the less urgent the later it is.
                ackSlackNanos = Math.abs(delays.estimateStabilityNanos(
                                        voterId -> delays.estimateOrderDelayNanos(stampers, voterId), peer.id)
                                - delays.estimateOrderDelayNanos(stampers, site.id)
                                - delays.estimateDelayNanos(site.id, peer.id))
                        + pacing.getAckHeadroomNanos(peer.id);
            }
            links[peer.id].payloadIntervalNanos = computeIntervalNanos(payloadSlackNanos);
            links[peer.id].ackIntervalNanos =
                    Math.max(computeIntervalNanos(ackSlackNanos), site.congestion.getCongestedIntervalNanos());
        }
    }

    /** Returns 0, or the coalescing interval times a power of two. */
    private long computeIntervalNanos(long slackNanos) {
        long unitNanos = site.settings.coalescingNanos();
        long factor = unitNanos == 0 ? 0 : Math.clamp(slackNanos / 2 / unitNanos, 0, MAX_INTERVAL_FACTOR);
        return factor < 2 ? 0 : Long.highestOneBit(factor) * unitNanos;
    }
}
