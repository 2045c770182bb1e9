package dev.ordo.bench;

import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;

/** The state that all connections to one site share. */
final class SiteClient {
    final int site;
    final Endpoint endpoint;
    final String applicationName;
    final Map<RequestType, Statistics> statistics = new EnumMap<>(RequestType.class);
    /** The latest booking acknowledged to this client, which all sites share if they are one client; 0 if none. */
    final AtomicLong acknowledgedBookingId;

    /** Above every preloaded id, with a random prefix that keeps runs and sites apart. */
    private final AtomicLong lastBookingId =
            new AtomicLong(ThreadLocalRandom.current().nextLong(1 << 10, 1 << 30) << 32);

    private final AtomicLong lastCommitNanos = new AtomicLong();
    private final AtomicLong longestStallNanos = new AtomicLong();

    SiteClient(int site, Endpoint endpoint, String applicationName, AtomicLong acknowledgedBookingId) {
        this.site = site;
        this.endpoint = endpoint;
        this.applicationName = applicationName;
        this.acknowledgedBookingId = acknowledgedBookingId;
        for (RequestType type : RequestType.values()) {
            statistics.put(type, new Statistics());
        }
    }

    long allocateBookingId() {
        return lastBookingId.incrementAndGet();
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
