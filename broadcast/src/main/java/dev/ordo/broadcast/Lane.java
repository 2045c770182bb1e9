package dev.ordo.broadcast;

import dev.ordo.broadcast.Message.LaneUpdate;
import dev.ordo.broadcast.Message.Stamp;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What this site knows of one origin's timestamps in one phase. Updates may be lost, duplicated or reordered. */
final class Lane {
    static final long UNKNOWN_MICROS = Long.MIN_VALUE;

    final int siteId;

    /** By the counter of the payload before the stamped one. */
    private final TreeMap<Long, Stamp> stamps = new TreeMap<>();

    private long incarnation;

    /** Payloads after {@link #lastCounter} get timestamps above this. */
    private long boundMicros = UNKNOWN_MICROS;

    private long lastCounter;

    Lane(int siteId) {
        this.siteId = siteId;
    }

    void recordUpdate(LaneUpdate update) {
        incarnation = update.incarnation();
        long counter = update.previousCounter();
        for (Stamp stamp : update.stamps()) {
            stamps.put(counter, stamp);
            counter = stamp.counter();
        }
        if (update.boundMicros() > boundMicros) {
            boundMicros = update.boundMicros();
            lastCounter = counter;
        }
    }

    /** Returns the stamp of the origin's first payload after {@code state}, if it is known. */
    @Nullable
    Stamp findNextStamp(OrderState state) {
        return incarnation == state.getIncarnation(siteId) ? stamps.get(state.getCounter(siteId)) : null;
    }

    /** Returns the least timestamp that the origin's first payload after {@code state} can have. */
    long getNextMicros(OrderState state) {
        Stamp stamp = findNextStamp(state);
        if (stamp != null) {
            return stamp.timestampMicros();
        }
        boolean isComplete = incarnation == state.getIncarnation(siteId) && lastCounter == state.getCounter(siteId);
        return isComplete ? boundMicros + 1 : UNKNOWN_MICROS;
    }

    /** Drops the stamps of the payloads in {@code state}. */
    void prune(OrderState state) {
        stamps.headMap(state.getCounter(siteId)).clear();
    }
}
