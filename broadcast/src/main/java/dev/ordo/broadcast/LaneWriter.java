package dev.ordo.broadcast;

import dev.ordo.broadcast.Message.LaneUpdate;
import dev.ordo.broadcast.Message.Phase;
import dev.ordo.broadcast.Message.Stamp;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/** Gives this site's payloads their timestamps in one phase. A published stamp or bound is never taken back. */
final class LaneWriter {
    private final LocalSite site;
    private final ReplicatedLog log;
    private final PayloadPool pool;
    private final Phase phase;

    /** The stamps of the payloads after {@link #prunedCounter}. */
    private final ArrayDeque<Stamp> stamps = new ArrayDeque<>();

    private long prunedCounter;
    private long lastCounter;
    private long boundMicros;

    /** The log must end at the start of {@code phase}. */
    LaneWriter(LocalSite site, ReplicatedLog log, PayloadPool pool, Phase phase) {
        this.site = site;
        this.log = log;
        this.pool = pool;
        this.phase = phase;
        lastCounter = log.getLastState().getCounter(site.id);
        prunedCounter = lastCounter;
    }

    boolean hasUnstampedPayload() {
        return pool.findOwnAfter(lastCounter) != null;
    }

    /** Raises the bound to {@code clockMicros}, or by 1 if the clock is behind, and stamps the new payloads with it. */
    void advance(long clockMicros) {
        boundMicros = Math.max(boundMicros + 1, clockMicros);
        for (Payload payload = pool.findOwnAfter(lastCounter);
                payload != null;
                payload = pool.findOwnAfter(lastCounter)) {
            lastCounter = payload.counter();
            stamps.addLast(new Stamp(lastCounter, boundMicros, log.getStableSeqno()));
        }
        long stableCounter = log.getStableState().getCounter(site.id);
        while (!stamps.isEmpty() && stamps.getFirst().counter() <= stableCounter) {
            prunedCounter = stamps.removeFirst().counter();
        }
    }

    /** Returns the bound, with the unstable payloads' stamps that are at most {@code windowMicros} below it. */
    LaneUpdate createUpdate(long windowMicros) {
        List<Stamp> recentStamps = new ArrayList<>();
        long previousCounter = prunedCounter;
        for (Stamp stamp : stamps.reversed()) {
            if (boundMicros - stamp.timestampMicros() > windowMicros) {
                previousCounter = stamp.counter();
                break;
            }
            recentStamps.add(stamp);
        }
        return new LaneUpdate(phase, site.incarnation, boundMicros, previousCounter, recentStamps.reversed());
    }
}
