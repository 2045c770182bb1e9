package dev.ordo.broadcast.order;

import dev.ordo.broadcast.election.Election;
import dev.ordo.broadcast.entry.Entry;
import dev.ordo.broadcast.entry.SiteSet;
import dev.ordo.broadcast.link.Peer;
import dev.ordo.broadcast.link.Peers;
import dev.ordo.broadcast.log.DiskQueue;
import dev.ordo.broadcast.log.ReplicatedLog;
import dev.ordo.broadcast.message.Message.InlineBody;
import dev.ordo.broadcast.message.Message.MissingPayload;
import dev.ordo.broadcast.message.Message.Order;
import dev.ordo.broadcast.message.Message.OrderItem;
import dev.ordo.broadcast.message.Message.PayloadId;
import dev.ordo.broadcast.payload.PayloadFetcher;
import dev.ordo.broadcast.payload.PayloadPool;
import dev.ordo.broadcast.payload.RequestWindow;
import dev.ordo.broadcast.payload.SlowOrigins;
import dev.ordo.broadcast.site.LocalSite;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A follower's side of ordering: it joins the sequencer's assignments with the origins' payloads, and appends the
 * entries. It asks the nearest peer for a late payload, and then the sequencer. Any other gap is left to {@link dev.ordo.broadcast.repair.LogRepair}.
 */
public final class Follower {
    /** An allowance for the memory of one buffered {@link PayloadId}. */
    private static final int REFERENCE_BYTES = 128;

    private record BufferedOrder(Order order, long receivedNanos, long byteCount) {}

    /** A request to another site than the sequencer. */
    private record NearRequest(List<MissingPayload> payloads, Peer peer, long deadlineNanos) {}

    private final LocalSite site;
    private final Peers peers;
    private final ReplicatedLog log;
    private final DiskQueue disk;
    private final PayloadPool pool;
    private final Election election;
    private final PayloadFetcher fetcher;
    private final RequestWindow requestWindow;
    private final SlowOrigins slowOrigins;
    /** The assignments of {@link #bufferedView} that are not yet in the log, by first seqno. */
    private final TreeMap<Long, BufferedOrder> orders = new TreeMap<>();

    private final ArrayDeque<NearRequest> nearRequests = new ArrayDeque<>();
    private long bufferedView;
    private long bufferedBytes;
    /** Missing payloads up to this seqno have been requested. */
    private long requestedSeqno;

    /** The origins whose missing payloads were not requested, because they seemed queued. */
    private long skippedOriginSet;

    /** The payload at which the last {@link #flush} stopped. */
    private @Nullable PayloadId awaitedId;

    public Follower(
            LocalSite site, Peers peers, ReplicatedLog log, DiskQueue disk, PayloadPool pool, Election election) {
        this.site = site;
        this.peers = peers;
        this.log = log;
        this.disk = disk;
        this.pool = pool;
        this.election = election;
        this.requestWindow = new RequestWindow(site);
        this.slowOrigins = new SlowOrigins(site);
        this.fetcher = new PayloadFetcher(site, peers);
    }

    /** Returns whether the current view has assignments that the log does not reach. */
    public boolean lacksViewStart() {
        return !orders.isEmpty() && log.getLastView() != bufferedView;
    }

    /** Returns whether assignments have arrived that do not continue the log. */
    public boolean hasGap() {
        return !orders.isEmpty() && orders.firstKey() > log.getLastSeqno() + 1;
    }

    /** Returns whether the log waits for a payload that is probably queued on a congested link. */
    public boolean awaitsQueuedPayload() {
        return awaitedId != null && pool.isQueued(awaitedId) && !isSilent(awaitedId.originSiteId());
    }

    private boolean isQueued(PayloadId id) {
        return pool.isQueued(id) && !needsCopies(id.originSiteId());
    }

    /** Returns the origins of the payloads that are still missing half of a failure timeout after their seqnos. */
    private long findLateOrigins() {
        long originSet = SiteSet.EMPTY;
        for (BufferedOrder buffered : orders.values()) {
            if (site.getNanosSince(buffered.receivedNanos()) < site.timeouts.lateOriginNanos) {
                break;
            }
            long seqno = buffered.order().firstSeqno();
            for (OrderItem item : buffered.order().items()) {
                if (seqno++ > log.getLastSeqno() && item instanceof PayloadId id && pool.find(id) == null) {
                    originSet |= SiteSet.of(id.originSiteId());
                }
            }
        }
        return originSet;
    }

    /** The stream of a silent origin has probably ended, and copies of the only slow stream can take faster links. */
    private boolean needsCopies(int originSiteId) {
        return isSilent(originSiteId) || slowOrigins.getOnlySlowOriginId() == originSiteId;
    }

    private boolean isSilent(int originSiteId) {
        return originSiteId != site.id
                && site.getNanosSince(peers.get(originSiteId).heardNanos)
                        >= site.timeouts.originSilenceNanos + 2 * site.congestion.getQueueAllowanceNanos();
    }

    /** Buffers an assignment of the current view. */
    public void handleOrder(Order order) {
        dropOrdersOfOldView();
        if (log.getLastView() == order.view() && order.getLastSeqno() <= log.getLastSeqno()) {
            return;
        }
        long byteCount = 0;
        for (OrderItem item : order.items()) {
            byteCount += item instanceof InlineBody inline ? Entry.estimateBytes(inline.body()) : REFERENCE_BYTES;
            if (item instanceof PayloadId id) {
                pool.recordOrdered(id);
            }
        }
        if (orders.putIfAbsent(order.firstSeqno(), new BufferedOrder(order, site.getNowNanos(), byteCount)) == null) {
            bufferedBytes += byteCount;
        }
        while (bufferedBytes > site.settings.maxInFlightBytes() && orders.size() > 1) {
            removeFirstOrder();
        }
    }

    /** Appends the entries that are complete. Returns the nanoseconds until it should be called again. */
    public long flush() {
        dropOrdersOfOldView();
        repeatOverdueRequests();
        awaitedId = null;
        if (orders.isEmpty() || election.suspectsSequencer()) {
            return Long.MAX_VALUE;
        }
        while (!orders.isEmpty() && log.hasBase() && disk.hasCapacity()) {
            Order order = orders.firstEntry().getValue().order();
            long seqno = log.getLastView() == bufferedView ? log.getLastSeqno() + 1 : order.firstSeqno();
            if (seqno < order.firstSeqno()) {
                break;
            }
            for (; seqno <= order.getLastSeqno(); seqno++) {
                OrderItem item = order.items().get((int) (seqno - order.firstSeqno()));
                Entry.Body body = switch (item) {
                    case InlineBody inline -> inline.body();
                    case PayloadId id -> pool.find(id);
                };
                if (body == null) {
                    awaitedId = (PayloadId) item;
                    return log.getLastView() == bufferedView ? requestMissingPayloads(awaitedId) : Long.MAX_VALUE;
                }
                Entry entry = new Entry(seqno, order.view(), order.stableSeqno(), body);
                if (log.offer(entry) != ReplicatedLog.OfferResult.ACCEPTED) {
                    return Long.MAX_VALUE;
                }
            }
            removeFirstOrder();
        }
        return Long.MAX_VALUE;
    }

    private void dropOrdersOfOldView() {
        if (bufferedView != election.getView()) {
            bufferedView = election.getView();
            orders.clear();
            nearRequests.clear();
            pool.forgetOrdered();
            bufferedBytes = 0;
            requestWindow.clearRequests();
            requestedSeqno = 0;
        }
    }

    private void removeFirstOrder() {
        bufferedBytes -= orders.pollFirstEntry().getValue().byteCount();
    }

    /** Requests each overdue payload once. Returns the nanoseconds until the next one may be overdue. */
    private long requestMissingPayloads(PayloadId firstId) {
        List<MissingPayload> missingPayloads = new ArrayList<>();
        long delayNanos = Long.MAX_VALUE;
        long lastSeqno = log.getLastSeqno();
        slowOrigins.sampleLateOrigins(this::findLateOrigins, election.getSequencerId());
        if (pool.isQueued(firstId)) {
            slowOrigins.recordBacklog(firstId.originSiteId());
        }
        if (SiteSet.contains(skippedOriginSet, firstId.originSiteId()) && needsCopies(firstId.originSiteId())) {
            skippedOriginSet = SiteSet.EMPTY;
            requestedSeqno = 0;
        }
        requestWindow.completeRequests(lastSeqno);
        // The fetcher's timeout grows with this site's latency, which the wait for a slow origin has itself caused.
        long timeoutNanos =
                slowOrigins.getOnlySlowOriginId() != 0 ? site.timeouts.latePayloadNanos : fetcher.getTimeoutNanos();
        for (Map.Entry<Long, BufferedOrder> buffered :
                orders.tailMap(requestedSeqno, false).entrySet()) {
            if (requestWindow.isFull() && buffered.getKey() > lastSeqno + 1) {
                break;
            }
            long remainingNanos =
                    timeoutNanos - site.getNanosSince(buffered.getValue().receivedNanos());
            if (remainingNanos > 0 || missingPayloads.size() >= PayloadFetcher.MAX_REQUESTED_PAYLOADS) {
                delayNanos = remainingNanos > 0 ? remainingNanos : timeoutNanos;
                break;
            }
            long seqno = buffered.getKey();
            for (OrderItem item : buffered.getValue().order().items()) {
                if (seqno > lastSeqno && item instanceof PayloadId id && pool.find(id) == null) {
                    if (isQueued(id)) {
                        skippedOriginSet |= SiteSet.of(id.originSiteId());
                    } else {
                        missingPayloads.add(new MissingPayload(seqno, id));
                        requestWindow.recordRequest(
                                seqno, pool.getMeanPayloadBytes(id.originSiteId()), fetcher.getLastRoundTripNanos());
                    }
                }
                requestedSeqno = seqno++;
            }
        }
        if (!missingPayloads.isEmpty() && election.getSequencerId() != 0) {
            Peer asked = fetcher.requestPayloads(
                    missingPayloads, election.getSequencerId(), slowOrigins.getOnlySlowOriginId());
            if (asked.id != election.getSequencerId()) {
                long deadlineNanos =
                        site.getNowNanos() + asked.estimateRoundTripNanos() + 4 * fetcher.getTimeoutNanos();
                nearRequests.add(new NearRequest(missingPayloads, asked, deadlineNanos));
            }
        }
        return delayNanos;
    }

    /** The near peer may have failed together with the origin. If it is heard again, its answer is only queued. */
    private void repeatOverdueRequests() {
        while (!nearRequests.isEmpty()
                && site.getNowNanos() >= nearRequests.getFirst().deadlineNanos()) {
            NearRequest request = nearRequests.getFirst();
            boolean isAlive = request.peer().heardNanos >= request.deadlineNanos();
            if (!isAlive && site.getNanosSince(request.peer().heardNanos) < site.timeouts.payloadSourceSilenceNanos) {
                return;
            }
            nearRequests.removeFirst();
            List<MissingPayload> payloads = request.payloads().stream()
                    .filter(missing -> missing.seqno() > log.getLastSeqno()
                            && pool.find(missing.id()) == null
                            && !isQueued(missing.id()))
                    .toList();
            if (!isAlive && !payloads.isEmpty() && election.getSequencerId() != 0) {
                fetcher.sendRequest(payloads, election.getSequencerId());
            }
        }
    }
}
