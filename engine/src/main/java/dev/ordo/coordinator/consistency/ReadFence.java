package dev.ordo.coordinator.consistency;

import dev.ordo.coordinator.Scheduler;
import dev.ordo.coordinator.Timeouts;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * What a site must have applied to show a client all commits that were acknowledged to it before one moment: a renewal that was sent
 * within the short lease before that moment, and the batches of the holds that the client had then. Thread-safe.
 */
public final class ReadFence {
    private final LeaseKeeper lease;
    private final long minRenewalNanos;
    private final long minRenewalWallClockMicros;
    private final CompletableFuture<Void> holdsEnd;

    ReadFence(LeaseKeeper lease, Scheduler scheduler, CompletableFuture<Void> holdsEnd) {
        this.lease = lease;
        this.minRenewalNanos = scheduler.getNanoTime() - Timeouts.SHORT_LEASE_NANOS;
        this.minRenewalWallClockMicros =
                scheduler.getWallClockMicros() - TimeUnit.NANOSECONDS.toMicros(Timeouts.SHORT_LEASE_NANOS);
        this.holdsEnd = holdsEnd;
    }

    public boolean isPassed() {
        return hasRenewal() && holdsEnd.isDone();
    }

    /** Returns a future that completes when {@link #isPassed} may have become true, or the lease has changed. */
    public CompletableFuture<?> awaitChange() {
        CompletableFuture<Void> leaseChange =
                lease.getNextChange(); // Read first, so that a renewal cannot slip in between.
        return hasRenewal() ? CompletableFuture.anyOf(holdsEnd, leaseChange) : leaseChange;
    }

    private boolean hasRenewal() {
        return lease.hasRenewalAfter(minRenewalNanos, minRenewalWallClockMicros);
    }
}
