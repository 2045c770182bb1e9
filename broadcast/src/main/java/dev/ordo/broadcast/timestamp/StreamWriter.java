package dev.ordo.broadcast.timestamp;

import dev.ordo.broadcast.entry.OrderState;
import dev.ordo.broadcast.entry.Payload;
import dev.ordo.broadcast.entry.SiteSet;
import dev.ordo.broadcast.log.ReplicatedLog;
import dev.ordo.broadcast.message.Message.LaneStamps;
import dev.ordo.broadcast.message.Message.LaneUpdate;
import dev.ordo.broadcast.message.Message.Phase;
import dev.ordo.broadcast.message.Message.Stamp;
import dev.ordo.broadcast.payload.PayloadPool;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Gives timestamps to the payloads of the lanes that this site writes. A published stamp or bound is never taken back. */
final class StreamWriter {
    private final class WrittenLane {
        final int originSiteId;
        final long incarnation;

        /** The stamps of the payloads after {@link #prunedCounter}. */
        final ArrayDeque<Stamp> stamps = new ArrayDeque<>();

        long prunedCounter;
        long lastCounter;

        WrittenLane(int originSiteId) {
            this.originSiteId = originSiteId;
            incarnation = log.getLastState().getIncarnation(originSiteId);
            lastCounter = log.getLastState().getCounter(originSiteId);
            prunedCounter = lastCounter;
        }

        @Nullable
        Payload findUnstampedPayload() {
            return pool.findAfter(originSiteId, incarnation, lastCounter);
        }

        void stampPayloads() {
            for (Payload payload = findUnstampedPayload(); payload != null; payload = findUnstampedPayload()) {
                lastCounter = payload.counter();
                stamps.addLast(new Stamp(lastCounter, boundMicros, log.getStableSeqno()));
            }
            OrderState stableState = log.getStableState();
            long stableCounter =
                    stableState.getIncarnation(originSiteId) == incarnation ? stableState.getCounter(originSiteId) : 0;
            while (!stamps.isEmpty() && stamps.getFirst().counter() <= stableCounter) {
                prunedCounter = stamps.removeFirst().counter();
            }
        }

        LaneStamps listRecentStamps(long windowMicros) {
            List<Stamp> recentStamps = new ArrayList<>();
            long previousCounter = prunedCounter;
            for (Stamp stamp : stamps.reversed()) {
                if (boundMicros - stamp.timestampMicros() > windowMicros) {
                    previousCounter = stamp.counter();
                    break;
                }
                recentStamps.add(stamp);
            }
            return new LaneStamps(originSiteId, incarnation, previousCounter, recentStamps.reversed());
        }
    }

    private final ReplicatedLog log;
    private final PayloadPool pool;
    private final Phase phase;
    private final long offsetMicros;
    private final List<WrittenLane> lanes;
    private long boundMicros;

    /** The log must end at the start of {@code phase}, and siteId must be one of its stampers. */
    StreamWriter(int siteId, ReplicatedLog log, PayloadPool pool, Phase phase) {
        this.log = log;
        this.pool = pool;
        this.phase = phase;
        offsetMicros = phase.getStamper(siteId).offsetMicros();
        lanes = SiteSet.toList(phase.laneSet()).stream()
                .filter(originSiteId -> phase.getStamper(originSiteId).siteId() == siteId)
                .map(WrittenLane::new)
                .toList();
    }

    boolean hasUnstampedPayload() {
        return lanes.stream().anyMatch(lane -> lane.findUnstampedPayload() != null);
    }

    /** Raises the bound to sequencerMicros plus this site's offset, at least by 1, and stamps the new payloads with it. */
    void advance(long sequencerMicros) {
        boundMicros = Math.max(boundMicros + 1, sequencerMicros + offsetMicros);
        lanes.forEach(WrittenLane::stampPayloads);
    }

    /** Returns the bound, with the unstable payloads' stamps that are at most {@code windowMicros} below it. */
    LaneUpdate createUpdate(long windowMicros) {
        return new LaneUpdate(
                phase,
                boundMicros,
                lanes.stream().map(lane -> lane.listRecentStamps(windowMicros)).toList());
    }
}
