package dev.ordo.coordinator.consistency;

import dev.ordo.coordinator.Scheduler;
import dev.ordo.coordinator.commit.Futures;
import dev.ordo.storage.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The transactions that wait for {@code ordo.min_seqno}. */
public final class SeqnoWaiters {
    private record Waiter(long seqno, long deadlineNanos, CompletableFuture<Void> future) {}

    private final Store store;
    private final Scheduler scheduler;

    /** Used on the scheduler only. */
    private List<Waiter> waiters = new ArrayList<>();

    public SeqnoWaiters(Store store, Scheduler scheduler) {
        this.store = store;
        this.scheduler = scheduler;
    }

    /** Returns a future that completes when seqno is published, or at deadlineNanos. Thread-safe. */
    public CompletableFuture<Void> awaitSeqno(long seqno, long deadlineNanos) {
        Waiter waiter = new Waiter(seqno, deadlineNanos, new CompletableFuture<>());
        scheduler.schedule(() -> addUnlessReleased(waiter, scheduler.getNanoTime()), 0);
        return waiter.future();
    }

    /** Runs on the scheduler, after each publication and on each tick. */
    public void releaseWaiters(long nowNanos) {
        if (!waiters.isEmpty()) {
            List<Waiter> candidates = waiters;
            waiters = new ArrayList<>();
            candidates.forEach(waiter -> addUnlessReleased(waiter, nowNanos));
        }
    }

    /** Runs on the scheduler. */
    public void close() {
        waiters.forEach(waiter -> Futures.complete(waiter.future()));
    }

    private void addUnlessReleased(Waiter waiter, long nowNanos) {
        if (store.getPublishedSeqno() >= waiter.seqno() || nowNanos - waiter.deadlineNanos() >= 0) {
            Futures.complete(waiter.future());
        } else {
            waiters.add(waiter);
        }
    }
}
