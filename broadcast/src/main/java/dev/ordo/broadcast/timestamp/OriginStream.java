package dev.ordo.broadcast.timestamp;

import dev.ordo.broadcast.entry.OrderState;
import dev.ordo.broadcast.message.Message.LaneStamps;
import dev.ordo.broadcast.message.Message.Stamp;
import java.util.Collection;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What this site knows of one origin's timestamps in one phase. Updates may be lost, duplicated or reordered. */
final class OriginStream {
    static final long UNKNOWN_MICROS = Long.MIN_VALUE;

    final int siteId;

    /** By the counter of the payload before the stamped one. */
    private final TreeMap<Long, Stamp> stamps = new TreeMap<>();

    private long incarnation;

    /** Payloads after {@link #lastCounter} get timestamps above this. */
    private long boundMicros = UNKNOWN_MICROS;

    private long lastCounter;

    /** {@link #lastCounter} at the last call of {@link #takeOverdueStamps}, and at the one before. */
    private long sampledCounter;

    private long overdueCounter;

    OriginStream(int siteId) {
        this.siteId = siteId;
    }

    void recordUpdate(LaneStamps update, long updateBoundMicros) {
        incarnation = update.incarnation();
        long counter = update.previousCounter();
        for (Stamp stamp : update.stamps()) {
            stamps.put(counter, stamp);
            counter = stamp.counter();
        }
        if (updateBoundMicros > boundMicros) {
            boundMicros = updateBoundMicros;
            lastCounter = counter;
        }
    }

    /** Returns the stamp of the origin's first payload after {@code state}, if it is known. */
    @Nullable
    Stamp findNextStamp(OrderState state) {
        return incarnation == state.getIncarnation(siteId) ? stamps.get(state.getCounter(siteId)) : null;
    }

    /** Returns, once, the stamps after {@code state} that were known at the previous call. */
    Collection<Stamp> takeOverdueStamps(OrderState state) {
        long firstKey = Math.min(Math.max(overdueCounter, state.getCounter(siteId)), sampledCounter);
        overdueCounter = sampledCounter;
        sampledCounter = lastCounter;
        return stamps.subMap(firstKey, overdueCounter).values();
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
