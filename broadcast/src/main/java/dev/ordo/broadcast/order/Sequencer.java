package dev.ordo.broadcast.order;

import dev.ordo.broadcast.election.Election;
import dev.ordo.broadcast.entry.Entry;
import dev.ordo.broadcast.entry.Payload;
import dev.ordo.broadcast.entry.SiteSet;
import dev.ordo.broadcast.entry.View;
import dev.ordo.broadcast.link.Peers;
import dev.ordo.broadcast.log.ReplicatedLog;
import dev.ordo.broadcast.message.Channel;
import dev.ordo.broadcast.message.Message.InlineBody;
import dev.ordo.broadcast.message.Message.MissingPayload;
import dev.ordo.broadcast.message.Message.Order;
import dev.ordo.broadcast.message.Message.OrderItem;
import dev.ordo.broadcast.message.Message.PayloadId;
import dev.ordo.broadcast.message.Role;
import dev.ordo.broadcast.payload.PayloadFetcher;
import dev.ordo.broadcast.payload.PayloadPool;
import dev.ordo.broadcast.site.LocalSite;
import java.util.ArrayList;
import java.util.List;

/** The sequencer's side of ordering: it appends entries to its log and announces their seqnos. */
public final class Sequencer {
    private final LocalSite site;
    private final Peers peers;
    private final ReplicatedLog log;
    private final PayloadPool pool;
    private final Election election;
    private final PayloadFetcher fetcher;
    private long assignedNanos;
    private long pausedUntilNanos;
    private boolean isSuspended;

    public Sequencer(LocalSite site, Peers peers, ReplicatedLog log, PayloadPool pool, Election election) {
        this.site = site;
        this.peers = peers;
        this.log = log;
        this.pool = pool;
        this.election = election;
        this.fetcher = new PayloadFetcher(site, peers);
    }

    /** Returns whether this site is the sequencer, has appended its view's entry, and is neither paused nor suspended. */
    public boolean isOrdering() {
        return election.getRole() == Role.SEQUENCER
                && log.getLastView() == election.getView()
                && !isSuspended
                && site.getNowNanos() >= pausedUntilNanos;
    }

    public boolean isSuspended() {
        return isSuspended;
    }

    /** Leaves the log to {@link dev.ordo.broadcast.timestamp.TimestampOrder}, or takes it back. A new view starts without a suspension. */
    public void setSuspended(boolean isSuspended) {
        this.isSuspended = isSuspended;
    }

    /** Appends nothing for a while, so that a successor can hold the whole log. */
    public void pause(long durationNanos) {
        pausedUntilNanos = site.getNowNanos() + durationNanos;
    }

    /** Appends the first entry of the view that this site has won. */
    public void startView(List<Integer> memberSiteIds, View.Reason reason) {
        pausedUntilNanos = 0;
        isSuspended = false;
        order(new View(log.getLastView(), site.id, memberSiteIds, reason));
    }

    /** Orders a body that is not a payload, at once. */
    public void order(Entry.Body body) {
        long stableSeqno = log.getStableSeqno();
        append(body, stableSeqno);
        announce(stableSeqno, List.of(new InlineBody(body)), Channel.CONTROL);
    }

    /** Orders the payloads that are ready. Returns the nanoseconds until it should be called again. */
    public long flush(int intervalFactor) {
        if (!isOrdering()) {
            if (isSuspended && election.getRole() == Role.SEQUENCER) {
                requestLostPayloads();
            }
            return Long.MAX_VALUE;
        }
        long remainingNanos = site.settings.coalescingNanos() * intervalFactor - site.getNanosSince(assignedNanos);
        if (remainingNanos > 0) {
            return remainingNanos;
        }
        boolean hasMore = true;
        while (hasMore) {
            hasMore = orderBatch();
        }
        requestLostPayloads();
        return Long.MAX_VALUE;
    }

    /** Takes one payload from each origin in turn. Returns whether the batch was closed because it was full. */
    private boolean orderBatch() {
        boolean relayPayloads = site.settings.relayPayloads();
        long stableSeqno = log.getStableSeqno();
        List<OrderItem> items = new ArrayList<>();
        List<PayloadPool.OriginQueue> queues = pool.getQueues();
        long batchBytes = 0;
        int queueIndex = (int) (log.getLastSeqno() % Math.max(1, queues.size()));
        for (int idleCount = 0; idleCount < queues.size() && batchBytes < site.settings.getMaxBatchBytes(); ) {
            Payload payload = log.hasCapacity() ? queues.get(queueIndex).findNext(log.getLastState()) : null;
            queueIndex = (queueIndex + 1) % queues.size();
            if (payload == null || !SiteSet.contains(log.getRecipientSet(), payload.originSiteId())) {
                idleCount++;
                continue;
            }
            idleCount = 0;
            append(payload, stableSeqno);
            items.add(relayPayloads ? new InlineBody(payload) : PayloadId.of(payload));
            batchBytes += Entry.estimateBytes(payload);
        }
        if (!items.isEmpty()) {
            assignedNanos = site.getNowNanos();
            announce(stableSeqno, items, relayPayloads ? Channel.PAYLOAD : Channel.CONTROL);
        }
        return batchBytes >= site.settings.getMaxBatchBytes();
    }

    /** A lost payload holds up all later ones of its origin, which resubmits it only after the failure timeout. */
    private void requestLostPayloads() {
        for (PayloadPool.OriginQueue queue : pool.getQueues()) {
            List<PayloadId> ids =
                    queue.takeOverdueGap(log.getLastState(), site.getNowNanos(), fetcher.getTimeoutNanos());
            if (!ids.isEmpty() && ids.getFirst().originSiteId() != site.id) {
                fetcher.requestPayloads(
                        ids.stream().map(id -> new MissingPayload(0, id)).toList(),
                        ids.getFirst().originSiteId());
            }
        }
    }

    private void append(Entry.Body body, long stableSeqno) {
        log.append(new Entry(log.getLastSeqno() + 1, election.getView(), stableSeqno, body));
    }

    private void announce(long stableSeqno, List<OrderItem> items, Channel channel) {
        long firstSeqno = log.getLastSeqno() - items.size() + 1;
        peers.sendToAll(log.getRecipientSet(), channel, new Order(election.getView(), firstSeqno, stableSeqno, items));
    }
}
