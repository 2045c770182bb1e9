package dev.ordo.transaction.lock;

import dev.ordo.coordinator.Scheduler;
import dev.ordo.coordinator.commit.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Limits the rows that the large scans with SKIP LOCKED of one site reserve at a time. They all offer the same candidates, so that most of
 * their requests would be sent in vain. It is a fair semaphore whose waiters need no thread. Thread-safe.
 */
final class BatchPermits {
    /** Smaller scans need no permit. */
    static final int MIN_ROW_COUNT = 64;

    private static final int MAX_ROW_COUNT = 2000;

    /** A statement's share of the rows. */
    record Permit(int rowCount, CompletableFuture<Void> grant) {}

    /** The leading ones are granted. */
    private final List<Permit> permits = new ArrayList<>();

    /** The permit's grant fails with 55P03 once timeoutNanos have passed since startNanos. The caller releases it in any case. */
    Permit requestPermit(int rowCount, Scheduler scheduler, long startNanos, long timeoutNanos) {
        Permit permit = new Permit(Math.min(rowCount, MAX_ROW_COUNT), new CompletableFuture<>());
        changePermits(() -> permits.add(permit));
        if (!permit.grant().isDone()) {
            scheduler.schedule(
                    () -> permit.grant()
                            .completeExceptionally(LockWait.createTimeoutError(
                                    "the earlier large batches of SKIP LOCKED", timeoutNanos)),
                    Math.max(0, timeoutNanos - (scheduler.getNanoTime() - startNanos)));
        }
        return permit;
    }

    void releasePermit(Permit permit) {
        changePermits(() -> permits.remove(permit));
    }

    private void changePermits(Runnable change) {
        List<Permit> granted = new ArrayList<>();
        synchronized (this) {
            change.run();
            int rowCount = 0;
            for (Permit permit : permits) {
                rowCount += permit.rowCount();
                if (rowCount > MAX_ROW_COUNT) {
                    break;
                }
                granted.add(permit);
            }
        }
        granted.forEach(permit -> Futures.complete(permit.grant()));
    }
}
