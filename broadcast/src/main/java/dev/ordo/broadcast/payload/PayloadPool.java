package dev.ordo.broadcast.payload;

import dev.ordo.broadcast.entry.Configuration;
import dev.ordo.broadcast.entry.Entry;
import dev.ordo.broadcast.entry.OrderState;
import dev.ordo.broadcast.entry.Payload;
import dev.ordo.broadcast.message.Message.PayloadId;
import dev.ordo.broadcast.site.LocalSite;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The received payloads that are not yet stable. A follower resolves the sequencer's references here, and a new
 * sequencer finds what its predecessor left unordered. Losing a payload costs only a retransmission.
 */
public final class PayloadPool {

    /** After a late payload, its link counts as congested for a failure timeout, and this much for each byte. */
    private static final long BACKLOG_NANOS_PER_BYTE = 80_000;

    /** The payloads of one incarnation of one origin. */
    public static final class OriginQueue {
        private final int originSiteId;
        private final TreeMap<Long, Payload> payloadsByCounter = new TreeMap<>();
        private long incarnation;
        private long epochStartCounter;
        private long byteCount;
        private long lastAddedNanos;
        private long meanPayloadBytes;

        /** The counter of the payload after the latest gap, and when that gap is to be requested. */
        private long gapEndCounter;

        private long gapDeadlineNanos;

        /** The end of the part of that gap that has been requested. A long gap takes several requests. */
        private long requestedEndCounter;

        /** When that part was requested, or a payload of it last arrived. */
        private long gapRequestNanos;

        /** The highest counter in an assignment: so far, at the last {@link #prune}, and at the one before. */
        private long orderedCounter;

        private long sampledOrderedCounter;
        private long overdueCounter;

        /** The highest counter that the origin itself has sent here. */
        private long streamedCounter;

        /** Until when the origin's stream counts as flowing behind the seqnos. */
        private long backlogEndNanos;

        private OriginQueue(int originSiteId) {
            this.originSiteId = originSiteId;
        }

        /** Returns a payload that may be the next entry after {@code state}. */
        public @Nullable Payload findNext(OrderState state) {
            return incarnation == state.getIncarnation(originSiteId)
                    ? payloadsByCounter.get(getNextCounter(state))
                    : null;
        }

        /** Returns, once, the payloads after {@code state} that a later one has overtaken for {@code timeoutNanos}. */
        public List<PayloadId> takeOverdueGap(OrderState state, long nowNanos, long timeoutNanos) {
            long nextCounter = getNextCounter(state);
            Long heldCounter = payloadsByCounter.ceilingKey(nextCounter);
            if (incarnation != state.getIncarnation(originSiteId)
                    || heldCounter == null
                    || heldCounter == nextCounter) {
                return List.of();
            }
            if (gapEndCounter != heldCounter) {
                gapEndCounter = heldCounter;
                gapDeadlineNanos = nowNanos + timeoutNanos;
                requestedEndCounter = 0;
            }
            if (nowNanos < gapDeadlineNanos || nextCounter < requestedEndCounter) {
                return List.of();
            }
            gapRequestNanos = nowNanos;
            requestedEndCounter = Math.min(heldCounter, nextCounter + PayloadFetcher.MAX_REQUESTED_PAYLOADS);
            return LongStream.range(nextCounter, requestedEndCounter)
                    .mapToObj(counter -> new PayloadId(originSiteId, incarnation, counter))
                    .toList();
        }

        private long getNextCounter(OrderState state) {
            return Math.max(state.getCounter(originSiteId) + 1, epochStartCounter);
        }

        private void removeFirst() {
            byteCount -= Entry.estimateBytes(payloadsByCounter.pollFirstEntry().getValue());
        }

        private void clear() {
            payloadsByCounter.clear();
            byteCount = 0;
            epochStartCounter = 0;
            gapEndCounter = 0;
            streamedCounter = 0;
            forgetOrdered();
        }

        private void forgetOrdered() {
            orderedCounter = 0;
            sampledOrderedCounter = 0;
            overdueCounter = 0;
        }
    }

    private final LocalSite site;
    private final @Nullable OriginQueue[] queuesById = new OriginQueue[Configuration.MAX_SITE_ID + 1];
    private final List<OriginQueue> queues = new ArrayList<>();

    public PayloadPool(LocalSite site) {
        this.site = site;
    }

    public List<OriginQueue> getQueues() {
        return queues;
    }

    /** Adds a payload that {@code senderSiteId} has sent. */
    public void add(Payload payload, int senderSiteId) {
        OriginQueue queue = getQueue(payload.originSiteId());
        if (queue.incarnation != payload.incarnation()) {
            queue.clear();
            queue.incarnation = payload.incarnation();
        }
        queue.lastAddedNanos = site.getNowNanos();
        boolean isLate;
        if (senderSiteId == payload.originSiteId() && payload.counter() > queue.streamedCounter) {
            queue.streamedCounter = payload.counter();
            isLate = payload.counter() <= queue.overdueCounter;
        } else {
            isLate = isBacklogged(getQueue(senderSiteId)); // The sender's own stream waits behind this copy.
        }
        if (isLate) {
            long durationNanos = Math.min(
                    site.timeouts.minBacklogNanos + payload.data().length * BACKLOG_NANOS_PER_BYTE,
                    site.timeouts.maxBacklogNanos);
            OriginQueue senderQueue = getQueue(senderSiteId);
            senderQueue.backlogEndNanos = Math.max(senderQueue.backlogEndNanos, site.getNowNanos() + durationNanos);
        }
        if (queue.payloadsByCounter.putIfAbsent(payload.counter(), payload) != null) {
            return;
        }
        if (payload.counter() < queue.requestedEndCounter) {
            queue.gapRequestNanos = site.getNowNanos();
        }
        if (payload.startsEpoch()) {
            queue.epochStartCounter = Math.max(queue.epochStartCounter, payload.counter());
        }
        queue.byteCount += Entry.estimateBytes(payload);
        queue.meanPayloadBytes += (payload.data().length - queue.meanPayloadBytes) / 4;
        // The origin's window is as large, so what exceeds it is stable or belongs to an ended epoch.
        while (queue.byteCount > site.settings.maxInFlightBytes() && queue.payloadsByCounter.size() > 1) {
            queue.removeFirst();
        }
    }

    public @Nullable Payload find(PayloadId id) {
        OriginQueue queue = getQueue(id.originSiteId());
        return queue.incarnation == id.incarnation() ? queue.payloadsByCounter.get(id.counter()) : null;
    }

    /** Returns the origin's payload that may follow the one with {@code counter}. */
    public @Nullable Payload findAfter(int originSiteId, long incarnation, long counter) {
        return find(new PayloadId(
                originSiteId, incarnation, Math.max(counter + 1, getQueue(originSiteId).epochStartCounter)));
    }

    public long getByteCount() {
        return queues.stream().mapToLong(queue -> queue.byteCount).sum();
    }

    /** Returns the recent mean size of the origin's payloads. */
    public long getMeanPayloadBytes(int originSiteId) {
        return getQueue(originSiteId).meanPayloadBytes;
    }

    /** Notes that a sequencer has assigned a seqno to the payload. */
    public void recordOrdered(PayloadId id) {
        OriginQueue queue = getQueue(id.originSiteId());
        if (queue.incarnation == id.incarnation()) {
            queue.orderedCounter = Math.max(queue.orderedCounter, id.counter());
        }
    }

    void discardPeerPayloads() {
        queues.stream().filter(queue -> queue.originSiteId != site.id).forEach(OriginQueue::clear);
    }

    /** Forgets the assignments, which a new view may not keep. */
    public void forgetOrdered() {
        queues.forEach(OriginQueue::forgetOrdered);
    }

    /** Returns the origin's highest counter that was passed to {@link #recordOrdered}. */
    public long getOrderedCounter(int originSiteId) {
        return getQueue(originSiteId).orderedCounter;
    }

    /**
     * Returns whether the missing payload is probably queued on a congested link: its origin's stream flows, but behind the
     * seqnos. A second copy would only add to the congestion.
     */
    public boolean isQueued(PayloadId id) {
        OriginQueue queue = getQueue(id.originSiteId());
        return queue.incarnation == id.incarnation()
                && id.counter() > queue.streamedCounter
                && (site.congestion.hasLinkQueues() || isBacklogged(queue));
    }

    private boolean isBacklogged(OriginQueue queue) {
        return site.getNowNanos() < queue.backlogEndNanos;
    }

    /** Keeps the earlier payloads, which the sequencer may have ordered already, but offers them to no sequencer. */
    public void startEpoch(int originSiteId, long incarnation, long firstCounter) {
        OriginQueue queue = getQueue(originSiteId);
        // A restarted origin can hold fetched payloads of its previous run, whose counters are unrelated.
        if (queue.incarnation == incarnation) {
            queue.epochStartCounter = firstCounter;
        }
    }

    /** Lets a gap be requested again if the request or a part of its answer is lost. A queue would explain the delay too. */
    private void expireGapRequests() {
        for (OriginQueue queue : queues) {
            if (!site.congestion.hasLinkQueues()
                    && !site.isRecent(queue.gapRequestNanos + site.congestion.getQueueAllowanceNanos())) {
                queue.requestedEndCounter = 0;
            }
        }
    }

    /** Drops the payloads that are stable, those of silent origins, and unanswered requests. */
    public void prune(OrderState stableState) {
        expireGapRequests();
        for (OriginQueue queue : queues) {
            queue.overdueCounter = queue.sampledOrderedCounter;
            queue.sampledOrderedCounter = queue.orderedCounter;
            if (site.getNanosSince(queue.lastAddedNanos)
                    > site.timeouts.payloadExpiryNanos + 5 * site.congestion.getQueueAllowanceNanos()) {
                queue.clear();
            } else if (queue.incarnation == stableState.getIncarnation(queue.originSiteId)) {
                long stableCounter = stableState.getCounter(queue.originSiteId);
                while (!queue.payloadsByCounter.isEmpty() && queue.payloadsByCounter.firstKey() <= stableCounter) {
                    queue.removeFirst();
                }
            }
        }
    }

    private OriginQueue getQueue(int originSiteId) {
        OriginQueue queue = queuesById[originSiteId];
        if (queue == null) {
            queue = new OriginQueue(originSiteId);
            queuesById[originSiteId] = queue;
            queues.add(queue);
        }
        return queue;
    }
}
