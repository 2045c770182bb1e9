package dev.ordo.bench;

import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;

/** The state that all connections to one site share. */
final class SiteClient {
    final int site;
    final Timetable timetable = new Timetable();
    final Map<RequestType, Statistics> statistics = new EnumMap<>(RequestType.class);
    /** The latest booking, order or hold acknowledged to this client, which all sites share if they are one client; 0 if none. */
    final AtomicLong acknowledgedRowId;
    /** The seats that this site has taken from the permutation of {@link KeyChooser#getSeatToSell}. */
    final AtomicLong permutedSeatCount = new AtomicLong();

    /** Above every preloaded id, with a random prefix that keeps runs and sites apart. */
    private final AtomicLong lastId = new AtomicLong(ThreadLocalRandom.current().nextLong(1 << 10, 1 << 30) << 32);

    private final AtomicLong lastCommitNanos = new AtomicLong();
    private final AtomicLong longestStallNanos = new AtomicLong();

    SiteClient(int site, AtomicLong acknowledgedRowId) {
        this.site = site;
        this.acknowledgedRowId = acknowledgedRowId;
        for (RequestType type : RequestType.values()) {
            statistics.put(type, new Statistics());
        }
    }

    /** Returns the first of {@code count} consecutive ids. */
    long allocateIds(int count) {
        return lastId.getAndAdd(count) + 1;
    }

    /** {@code measuredNanos} counts from the start of the measured period. */
    void recordCommitTime(long measuredNanos) {
        long stallNanos = measuredNanos - lastCommitNanos.getAndAccumulate(measuredNanos, Math::max);
        longestStallNanos.accumulateAndGet(stallNanos, Math::max);
    }

    long getLongestStallMillis() {
        return longestStallNanos.get() / 1_000_000;
    }
}
