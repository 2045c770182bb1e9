package dev.ordo.coordinator.consistency;

import dev.ordo.coordinator.Cluster;
import dev.ordo.coordinator.RowIds;
import dev.ordo.coordinator.Scheduler;
import dev.ordo.coordinator.Timeouts;
import dev.ordo.coordinator.commit.Futures;
import dev.ordo.coordinator.commit.Submitter;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.statemachine.StateMachine;
import dev.ordo.statemachine.cluster.ClusterRecord;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.message.Outcome;
import dev.ordo.statemachine.version.ClusterVersion;
import dev.ordo.storage.BlockingMode;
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
public final class LeaseKeeper {
    private static final long EARLY_RENEWAL_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final Store store;
    private final Cluster cluster;
    private final StateMachine stateMachine;
    private final Scheduler scheduler;
    private final Timeouts timeouts;
    private final Submitter submitter;
    private final DigestMonitor digests;
    private final RowIds rowIds;
    private final long storedOrderedTimeMillis;
    private final long startNanos;

    private volatile long deadlineNanos;

    /** The same deadline on the wall clock, which unlike the monotonic clock advances while the machine is suspended. */
    private volatile long deadlineWallClockMicros;

    /** The deadline of the last lease that was usable on arrival. Renewals that arrive too late do not prolong a wait. */
    private volatile long graceStartNanos;

    private volatile boolean hasHeldLease;
    private volatile boolean isRevoked;
    /** As {@link Cluster#isIsolated} at the last tick. The lease does not count meanwhile. */
    private volatile boolean isIsolated;

    /** Whether the site has held a lease, and has been in contact with a majority lately. */
    private volatile boolean isConnected;

    /** Completes at the next renewal, and when {@link #shouldAwaitRenewal} may have become false. */
    private volatile CompletableFuture<Void> nextChange = new CompletableFuture<>();

    private long nextRenewalNanos;
    private long nextEarlyRenewalNanos;
    private long lastMajorityNanos;

    public LeaseKeeper(
            Store store,
            Cluster cluster,
            StateMachine stateMachine,
            Scheduler scheduler,
            Timeouts timeouts,
            Submitter submitter,
            DigestMonitor digests,
            RowIds rowIds) {
        this.store = store;
        this.cluster = cluster;
        this.stateMachine = stateMachine;
        this.scheduler = scheduler;
        this.timeouts = timeouts;
        this.submitter = submitter;
        this.digests = digests;
        this.rowIds = rowIds;
        this.startNanos = scheduler.getNanoTime();
        this.deadlineNanos = startNanos;
        this.graceStartNanos = startNanos;
        this.nextRenewalNanos = startNanos;
        this.nextEarlyRenewalNanos = startNanos;
        this.lastMajorityNanos = startNanos;
        try (Snapshot snapshot = store.acquireSnapshot()) {
            storedOrderedTimeMillis =
                    ClusterRecord.read(snapshot, BlockingMode.BLOCKING).getOrderedTimeMillis();
        }
    }

    public boolean isCurrent() {
        return getRemainingNanos() > 0 && !isRevoked && !isIsolated;
    }

    /** Returns whether the lease will outlast the start of a statement. */
    public boolean isUsable() {
        return getRemainingNanos() > Timeouts.LEASE_MARGIN_NANOS && !isRevoked && !isIsolated;
    }

    private long getRemainingNanos() {
        return Math.min(
                deadlineNanos - scheduler.getNanoTime(),
                TimeUnit.MICROSECONDS.toNanos(deadlineWallClockMicros - scheduler.getWallClockMicros()));
    }

    /** Returns when the latest applied renewal was sent. */
    long getRenewalNanos() {
        return deadlineNanos - Timeouts.LEASE_NANOS;
    }

    /** Returns whether the latest applied renewal was sent after the given time, on both clocks. */
    boolean hasRenewalAfter(long nanos, long wallClockMicros) {
        return getRenewalNanos() - nanos > 0
                && deadlineWallClockMicros - TimeUnit.NANOSECONDS.toMicros(Timeouts.LEASE_NANOS) > wallClockMicros;
    }

    CompletableFuture<Void> getNextChange() {
        return nextChange;
    }

    /** Returns whether the site has held a lease, and has been in contact with a majority lately. */
    public boolean isConnected() {
        return isConnected;
    }

    public boolean hasHeldLease() {
        return hasHeldLease;
    }

    /** Returns whether the site must not answer at all, because it has closed or its state is wrong. */
    public boolean isRevoked() {
        return isRevoked;
    }

    /**
     * Returns a future that completes when the lease is usable, when waiting for that is in vain, or at waitEndNanos.
     *
     * @param mayAnswerStale whether the caller can do without a lease, so that a cut-off site does not wait at all
     */
    public CompletableFuture<Void> awaitUsable(boolean mayAnswerStale, long waitEndNanos) {
        if (!shouldAwaitRenewal(mayAnswerStale)) {
            return Futures.DONE;
        }
        CompletableFuture<Void> result = Futures.createTimed(scheduler, waitEndNanos);
        continueWait(result, mayAnswerStale);
        return result;
    }

    /** Returns the warning that marks a result read at snapshotSeqno without a lease. */
    public SqlException createStaleWarning(long snapshotSeqno) {
        long ageMillis = hasHeldLease
                ? TimeUnit.NANOSECONDS.toMillis(Timeouts.LEASE_NANOS - getRemainingNanos())
                : Math.max(0, scheduler.getWallClockMicros() / 1000 - storedOrderedTimeMillis);
        return new SqlException(
                        SqlState.WARNING,
                        "stale read: this site is not in contact with a majority; seqno=%d, ageMillis=%d"
                                .formatted(snapshotSeqno, ageMillis))
                .withDetail("The site has applied the order through seqno=" + store.getPublishedSeqno() + ".");
    }

    /** Runs on the scheduler. */
    public void tick(long nowNanos) {
        isIsolated = cluster.isIsolated();
        renewIfDue(nowNanos);
        if (cluster.hasMajority()) {
            lastMajorityNanos = nowNanos;
            if (!hasHeldLease) {
                graceStartNanos = nowNanos; // Refused statements return at once, and take the CPU from the catch-up.
            }
        }
        boolean wasConnected = isConnected;
        isConnected = hasHeldLease && nowNanos - lastMajorityNanos < timeouts.cutOffDelayNanos();
        if (isGracePeriodOver(nowNanos) || wasConnected != isConnected) {
            signalChange();
        }
    }

    /**
     * Renews at once after a lease whose time is ahead of this site's clock. The renewal then proves nearly all of that lead, which a
     * recovery to a point in time deducts. Runs on the scheduler.
     */
    public void handleLease(Message.Lease lease, long nowNanos) {
        if (nowNanos - nextEarlyRenewalNanos >= 0
                && hasHeldLease
                && lease.wallClockMillis() > scheduler.getWallClockMicros() / 1000) {
            nextEarlyRenewalNanos = nowNanos + EARLY_RENEWAL_INTERVAL_NANOS;
            nextRenewalNanos = nowNanos;
            scheduler.schedule(() -> renewIfDue(scheduler.getNanoTime()), 0);
        }
    }

    private void renewIfDue(long nowNanos) {
        // The renewals of a site that sends but receives nothing would make its former clients' commits wait.
        if (nowNanos - nextRenewalNanos >= 0 && !isRevoked && !isIsolated) {
            nextRenewalNanos = nowNanos + Timeouts.LEASE_RENEWAL_NANOS;
            Message.Lease message = new Message.Lease(
                    Math.max(0, scheduler.getWallClockMicros() / 1000),
                    ClusterVersion.SUPPORTED,
                    digests.getLatestSeqno(),
                    digests.getLatestDigest(),
                    rowIds.needsBlock(),
                    !hasHeldLease,
                    stateMachine.getClusterVersion() >= ClusterVersion.LEASE_UPTIME
                            ? TimeUnit.NANOSECONDS.toMicros(nowNanos - startNanos)
                            : 0,
                    stateMachine.getClusterVersion() >= ClusterVersion.SECOND_CORRECTIONS
                            ? Math.max(0, digests.getLatestSeqno() - store.getDurableLogSeqno())
                            : 0);
            Futures.whenDone(
                    submitter.submit(message),
                    delivery -> handleDelivery(delivery, nowNanos, message.wallClockMillis()));
        }
    }

    /** Ends the lease for good. Thread-safe. */
    public void revoke() {
        isRevoked = true;
        scheduler.schedule(this::signalChange, 0);
    }

    private void handleDelivery(Submitter.Delivery delivery, long sendNanos, long sendWallClockMillis) {
        if (delivery instanceof Submitter.Applied applied) {
            if (applied.outcome() instanceof Outcome.Block block) {
                rowIds.addBlock(block);
            }
            deadlineNanos = sendNanos + Timeouts.LEASE_NANOS;
            deadlineWallClockMicros = TimeUnit.MILLISECONDS.toMicros(sendWallClockMillis)
                    + TimeUnit.NANOSECONDS.toMicros(Timeouts.LEASE_NANOS);
            hasHeldLease = true;
            if (isUsable()) {
                graceStartNanos = deadlineNanos;
                signalChange();
            }
        }
    }

    private void continueWait(CompletableFuture<Void> result, boolean mayAnswerStale) {
        CompletableFuture<Void> change = nextChange; // Read first, so that a renewal cannot slip in between.
        if (!result.isDone() && shouldAwaitRenewal(mayAnswerStale)) {
            Futures.whenDone(change, _ -> continueWait(result, mayAnswerStale));
        } else {
            Futures.complete(result);
        }
    }

    private boolean shouldAwaitRenewal(boolean mayAnswerStale) {
        return !isUsable() && !isGracePeriodOver(scheduler.getNanoTime()) && (isConnected || !mayAnswerStale);
    }

    private boolean isGracePeriodOver(long nowNanos) {
        return nowNanos - graceStartNanos
                        >= (isConnected ? timeouts.connectedLeaseGraceNanos() : timeouts.leaseGraceNanos())
                || isRevoked
                || isIsolated;
    }

    private void signalChange() {
        CompletableFuture<Void> change = nextChange;
        nextChange = new CompletableFuture<>();
        Futures.complete(change);
    }
}
