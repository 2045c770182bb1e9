package dev.ordo.broadcast.timestamp;

import dev.ordo.broadcast.entry.Entry;
import dev.ordo.broadcast.entry.OrderState;
import dev.ordo.broadcast.entry.Payload;
import dev.ordo.broadcast.entry.SiteSet;
import dev.ordo.broadcast.log.ReplicatedLog;
import dev.ordo.broadcast.message.Message.LaneStamps;
import dev.ordo.broadcast.message.Message.LaneUpdate;
import dev.ordo.broadcast.message.Message.MissingPayload;
import dev.ordo.broadcast.message.Message.PayloadId;
import dev.ordo.broadcast.message.Message.Phase;
import dev.ordo.broadcast.message.Message.Stamp;
import dev.ordo.broadcast.payload.PayloadFetcher;
import dev.ordo.broadcast.payload.PayloadPool;
import dev.ordo.broadcast.site.LocalSite;
import java.util.List;

/**
 * Extends the log with the payloads of one phase, by timestamp and then by site id. The next entry is a function of the
 * log's last state and of the lanes, so all sites append the same entries, and {@link dev.ordo.broadcast.repair.LogRepair} may supply any of them.
 */
final class StreamMerge {
    private final LocalSite site;
    private final ReplicatedLog log;
    private final PayloadPool pool;
    private final PayloadFetcher fetcher;
    private final Phase phase;

    /** By increasing site id. */
    private final List<OriginStream> lanes;

    private long mergedMicros = OriginStream.UNKNOWN_MICROS;
    private int boundingSiteId;
    private long requestDeadlineNanos;

    StreamMerge(LocalSite site, ReplicatedLog log, PayloadPool pool, PayloadFetcher fetcher, Phase phase) {
        this.site = site;
        this.log = log;
        this.pool = pool;
        this.fetcher = fetcher;
        this.phase = phase;
        this.lanes =
                SiteSet.toList(phase.laneSet()).stream().map(OriginStream::new).toList();
    }

    void recordUpdate(LaneUpdate update) {
        for (LaneStamps stamps : update.lanes()) {
            int index = Long.bitCount(phase.laneSet() & (SiteSet.of(stamps.originSiteId()) - 1));
            lanes.get(index).recordUpdate(stamps, update.boundMicros());
        }
    }

    /** Returns the timestamp below which the log holds every payload of the phase. */
    long getMergedMicros() {
        return mergedMicros;
    }

    /** Returns whether, at the last {@link #flush}, the log held every payload that precedes this site's bound. */
    boolean hasReachedOwnBound() {
        return boundingSiteId == site.id;
    }

    /** Appends the payloads that no other can precede. */
    void flush() {
        boundingSiteId = 0;
        if (log.getLastView() != phase.view() || log.getLastSeqno() < phase.startSeqno()) {
            return;
        }
        boolean hasAppended = true;
        while (hasAppended && log.hasCapacity()) {
            hasAppended = appendNext();
        }
        lanes.forEach(lane -> lane.prune(log.getLastState()));
    }

    private boolean appendNext() {
        OrderState state = log.getLastState();
        OriginStream firstLane = lanes.getFirst();
        long firstMicros = Long.MAX_VALUE;
        for (OriginStream lane : lanes) {
            long nextMicros = lane.getNextMicros(state);
            if (nextMicros < firstMicros) {
                firstMicros = nextMicros;
                firstLane = lane;
            }
        }
        if (firstMicros == OriginStream.UNKNOWN_MICROS) {
            return false;
        }
        mergedMicros = firstMicros;
        Stamp stamp = firstLane.findNextStamp(state);
        if (stamp == null) {
            boundingSiteId = phase.getStamper(firstLane.siteId).siteId();
            return false;
        }
        PayloadId id = new PayloadId(firstLane.siteId, state.getIncarnation(firstLane.siteId), stamp.counter());
        Payload payload = pool.find(id);
        if (payload == null) {
            requestPayloads(state);
            return false;
        }
        log.append(new Entry(state.getSeqno() + 1, phase.view(), stamp.stableSeqno(), payload));
        return true;
    }

    /** Requests each stamped payload that is overdue, once, from its stamper. A nearer site may be the failed origin. */
    private void requestPayloads(OrderState state) {
        if (site.getNowNanos() < requestDeadlineNanos) {
            return;
        }
        requestDeadlineNanos = site.getNowNanos() + fetcher.getTimeoutNanos();
        for (OriginStream lane : lanes) {
            List<MissingPayload> missingPayloads = lane.takeOverdueStamps(state).stream()
                    .map(stamp -> new PayloadId(lane.siteId, state.getIncarnation(lane.siteId), stamp.counter()))
                    .filter(id -> pool.find(id) == null)
                    .limit(PayloadFetcher.MAX_REQUESTED_PAYLOADS)
                    .map(id -> new MissingPayload(0, id))
                    .toList();
            int stamperId = phase.getStamper(lane.siteId).siteId();
            if (!missingPayloads.isEmpty() && stamperId != site.id) {
                fetcher.sendRequest(missingPayloads, stamperId);
            }
        }
    }
}
