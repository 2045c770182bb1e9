package dev.ordo.coordinator.consistency;

import dev.ordo.coordinator.commit.Futures;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * This site's promises that a client's next transactions wait for a commit of another site. Runs on the scheduler unless a method
 * says otherwise.
 */
final class ReadHolds {
    /** Further requests get no confirmation, so their commits wait for the end of this site's short lease. */
    private static final int MAX_HOLDS_PER_ORIGIN = 20_000;

    /** It ends once its batch is applied, or a renewal that this site has sent at expiryNanos or later. */
    private record Hold(long batchId, long expiryNanos, CompletableFuture<Void> end) {}

    private static final class Origin {
        /** In the order of arrival, which is nearly that of their batches. */
        final ArrayDeque<Hold> holds = new ArrayDeque<>();

        boolean hasAppliedBatch;
        long lastAppliedBatchId;

        boolean isApplied(long batchId) {
            return hasAppliedBatch && HoldMessage.isAtOrAfter(lastAppliedBatchId, batchId);
        }
    }

    private final Map<Integer, Origin> originsById = new HashMap<>();

    /** By client key: the end of all of the client's present holds. */
    private final Map<Long, CompletableFuture<Void>> endsByClient = new ConcurrentHashMap<>();

    /** Returns a future that completes when the holds that the client has now have ended. Thread-safe. */
    CompletableFuture<Void> getEnd(long clientKey) {
        return endsByClient.isEmpty() ? Futures.DONE : endsByClient.getOrDefault(clientKey, Futures.DONE);
    }

    /** Returns whether request may be confirmed. */
    boolean addHold(int originId, HoldMessage request, long nowNanos) {
        Origin origin = originsById.computeIfAbsent(originId, _ -> new Origin());
        if (origin.isApplied(request.batchId())) {
            return true;
        }
        if (origin.holds.size() >= MAX_HOLDS_PER_ORIGIN) {
            return false;
        }
        Hold hold = new Hold(
                request.batchId(),
                nowNanos + PeerLease.addClockTolerance(HoldMessage.VALIDITY_NANOS),
                new CompletableFuture<>());
        origin.holds.add(hold);
        CompletableFuture<Void> end = CompletableFuture.allOf(getEnd(request.clientKey()), hold.end());
        endsByClient.put(request.clientKey(), end);
        Futures.whenDone(end, _ -> endsByClient.remove(request.clientKey(), end));
        return true;
    }

    /** An origin's batches are applied in the order of their ids, or never. */
    void handlePublished(int originId, long batchId) {
        Origin origin = originsById.computeIfAbsent(originId, _ -> new Origin());
        origin.hasAppliedBatch = true;
        origin.lastAppliedBatchId = batchId;
        while (!origin.holds.isEmpty()
                && origin.isApplied(origin.holds.element().batchId())) {
            Futures.complete(origin.holds.remove().end());
        }
    }

    /** Ends the holds whose batches were lost. renewalNanos is when this site has sent its latest applied renewal. */
    void expireHolds(long renewalNanos) {
        for (Origin origin : originsById.values()) {
            while (!origin.holds.isEmpty()
                    && renewalNanos - origin.holds.element().expiryNanos() >= 0) {
                Futures.complete(origin.holds.remove().end());
            }
        }
    }
}
