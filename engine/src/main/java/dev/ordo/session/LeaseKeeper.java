package dev.ordo.session;

import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.statemachine.ClusterRecord;
import dev.ordo.statemachine.Message;
import dev.ordo.statemachine.Outcome;
import dev.ordo.storage.ReadMode;
import dev.ordo.storage.Snapshot;
import dev.ordo.storage.Store;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Keeps the site's lease. The site sends a no-op through the order periodically. Once it has published its own, it is
 * current until the no-op's send time plus the lease duration.
 *
 * <p>The deadline is raised only after the publication, and a transaction checks it before it takes its snapshot. So a
 * snapshot is never older than the lease that it is read under.
 */
final class LeaseKeeper {
    static final long DURATION_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

    /** The longest that another site's lease lasts on this site's clock, with clock rates that differ by up to 2%. */
    static final long MAX_PEER_DURATION_NANOS = DURATION_NANOS + DURATION_NANOS / 50;

    private static final long RENEWAL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** For this long after the lease has expired, statements wait for a renewal. Then they are refused at once. */
    private static final long GRACE_NANOS = TimeUnit.MILLISECONDS.toNanos(1000);

    private final Store store;
    private final Scheduler scheduler;
    private final Submitter submitter;
    private final DigestMonitor digests;
    private final RowIds rowIds;
    private final long storedOrderedTimeMillis;

    private volatile long deadlineNanos;

    /** The deadline of the last lease that was valid on arrival. Renewals that arrive expired do not prolong a wait. */
    private volatile long graceStartNanos;

    private volatile boolean hasHeldLease;
    private volatile boolean isRevoked;

    /** Completes at the next renewal, or when the grace period has ended. */
    private volatile CompletableFuture<Void> nextChange = new CompletableFuture<>();

    private long nextRenewalNanos;

    LeaseKeeper(Store store, Scheduler scheduler, Submitter submitter, DigestMonitor digests, RowIds rowIds) {
        this.store = store;
        this.scheduler = scheduler;
        this.submitter = submitter;
        this.digests = digests;
        this.rowIds = rowIds;
        this.deadlineNanos = scheduler.getNanoTime();
        this.graceStartNanos = deadlineNanos;
        this.nextRenewalNanos = deadlineNanos;
        try (Snapshot snapshot = store.acquireSnapshot()) {
            storedOrderedTimeMillis =
                    ClusterRecord.read(snapshot, ReadMode.BLOCKING).getOrderedTimeMillis();
        }
    }

    boolean isCurrent() {
        return scheduler.getNanoTime() - deadlineNanos < 0 && !isRevoked;
    }

    boolean hasHeldLease() {
        return hasHeldLease;
    }

    /** Returns whether the site must not answer at all, because it has closed or its state is wrong. */
    boolean isRevoked() {
        return isRevoked;
    }

    /** Returns a future that completes when the site is current, or when waiting for that is in vain. */
    CompletableFuture<Void> awaitCurrent() {
        CompletableFuture<Void> change = nextChange; // Read first, so that a renewal cannot slip in between.
        return isCurrent() || isGracePeriodOver(scheduler.getNanoTime()) ? Futures.DONE : change;
    }

    /** Returns the warning that marks a result read at snapshotSeqno without a lease. */
    SqlException createStaleWarning(long snapshotSeqno) {
        long ageMillis = hasHeldLease
                ? TimeUnit.NANOSECONDS.toMillis(scheduler.getNanoTime() - (deadlineNanos - DURATION_NANOS))
                : Math.max(0, scheduler.getWallClockMicros() / 1000 - storedOrderedTimeMillis);
        return new SqlException(
                        SqlState.WARNING,
                        "stale read: this site is not in contact with a majority; seqno=%d, ageMillis=%d"
                                .formatted(snapshotSeqno, ageMillis))
                .withDetail("The site has applied the order through seqno=" + store.getPublishedSeqno() + ".");
    }

    /** Runs on the scheduler. */
    void tick(long nowNanos) {
        if (nowNanos - nextRenewalNanos >= 0 && !isRevoked) {
            nextRenewalNanos = nowNanos + RENEWAL_INTERVAL_NANOS;
            Message.Lease message = new Message.Lease(
                    Math.max(0, scheduler.getWallClockMicros() / 1000),
                    ClusterRecord.SUPPORTED_VERSION,
                    digests.getLatestSeqno(),
                    digests.getLatestDigest(),
                    rowIds.needsBlock(),
                    !hasHeldLease);
            Futures.whenDone(submitter.submit(message), delivery -> handleDelivery(delivery, nowNanos));
        }
        if (isGracePeriodOver(nowNanos)) {
            signalChange();
        }
    }

    /** Ends the lease for good. Thread-safe. */
    void revoke() {
        isRevoked = true;
        scheduler.schedule(this::signalChange, 0);
    }

    private void handleDelivery(Submitter.Delivery delivery, long sendNanos) {
        if (delivery instanceof Submitter.Applied applied) {
            if (applied.outcome() instanceof Outcome.Block block) {
                rowIds.addBlock(block);
            }
            deadlineNanos = sendNanos + DURATION_NANOS;
            hasHeldLease = true;
            if (isCurrent()) {
                graceStartNanos = deadlineNanos;
                signalChange();
            }
        }
    }

    private boolean isGracePeriodOver(long nowNanos) {
        return nowNanos - graceStartNanos >= GRACE_NANOS || isRevoked;
    }

    private void signalChange() {
        CompletableFuture<Void> change = nextChange;
        nextChange = new CompletableFuture<>();
        Futures.complete(change);
    }
}
