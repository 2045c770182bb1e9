package dev.ordo.transaction.lock;

import dev.ordo.coordinator.commit.Futures;
import dev.ordo.coordinator.commit.Submitter;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.statemachine.lock.LockTable;
import dev.ordo.statemachine.message.Outcome;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One request for locks, from its submission until its answer is published at this site. Thread-safe. */
final class LockWait {
    enum Status {
        GRANTED,
        GRANTED_AFTER_WAIT,
        /** It holds nothing: SKIP LOCKED has got no row, or the preceding advisory lock was not granted. */
        EMPTY,
        /** It would have had to wait, or its site has dropped out of the view. */
        REFUSED
    }

    /** conflictKey is the row for which a refused request did not wait, if there is one. */
    @SuppressWarnings("ArrayRecordComponent")
    record Answer(Status status, long seqno, byte @Nullable [] conflictKey) {}

    final long ticket;

    /** If it fails, with a {@link SqlException}, the request may still be in the lock table. */
    final CompletableFuture<Answer> answer = new CompletableFuture<>();

    /** Whether the request has never left this site. */
    volatile boolean isRejected;

    /** Runs on the scheduler at each tick while the request is queued. */
    volatile Runnable queueObserver = () -> {};

    private final LockManager manager;
    private final String lockName;
    private final long startNanos;
    private final long timeoutNanos;
    private volatile boolean isQueued;
    private volatile @Nullable Runnable completion;
    private volatile long completionSeqno;
    private long lastConnectedNanos;

    LockWait(LockManager manager, long ticket, String lockName, long startNanos, long timeoutNanos) {
        this.manager = manager;
        this.ticket = ticket;
        this.lockName = lockName;
        this.startNanos = startNanos;
        this.timeoutNanos = timeoutNanos;
    }

    void handleDelivery(Submitter.Delivery delivery) {
        if (!(delivery instanceof Submitter.Applied applied)) {
            isRejected = delivery instanceof Submitter.Rejected;
            answer.completeExceptionally(createDeliveryError(delivery));
            return;
        }
        long seqno = applied.seqno();
        Outcome outcome = applied.outcome();
        if (outcome instanceof Outcome.Failed failed) {
            answer.completeExceptionally(failed.error());
        } else if (outcome instanceof Outcome.Conflict conflict) {
            answer.complete(new Answer(Status.REFUSED, seqno, conflict.key()));
        } else if (outcome instanceof Outcome.Applied) {
            answer.complete(new Answer(Status.EMPTY, seqno, null));
        } else if (((Outcome.Answer) outcome).value()) {
            answer.complete(new Answer(Status.GRANTED, seqno, null));
        } else if (timeoutNanos == 0) {
            answer.complete(new Answer(Status.REFUSED, seqno, null));
        } else {
            lastConnectedNanos = manager.scheduler.getNanoTime();
            isQueued = true;
            completeIfPublished();
        }
    }

    private SqlException createDeliveryError(Submitter.Delivery delivery) {
        if (delivery instanceof Submitter.TimedOut || !manager.lease.isCurrent()) {
            return Futures.createUnreachableError();
        }
        return delivery instanceof Submitter.Rejected
                ? manager.admission.createRefusal("its congestion window had no room for a lock request")
                : new SqlException(SqlState.SERIALIZATION_FAILURE, "a lock request did not reach the order")
                        .withHint("Retry the transaction.");
    }

    /** Runs on the apply thread. */
    void handleWaitEnd(LockTable.WaitEnd cause, long seqno) {
        completionSeqno = seqno;
        completion = switch (cause) {
            case GRANTED -> () -> answer.complete(new Answer(Status.GRANTED_AFTER_WAIT, seqno, null));
            case RELEASED -> () -> answer.complete(new Answer(Status.REFUSED, seqno, null));
            case DEADLOCK -> () -> answer.completeExceptionally(LockTable.createDeadlockError(lockName));
        };
        manager.scheduler.schedule(
                () -> Futures.whenDone(
                        manager.seqnoWaiters.awaitSeqno(
                                seqno, manager.scheduler.getNanoTime() + manager.timeouts.submissionNanos()),
                        _ -> completeIfPublished()),
                0);
    }

    private void completeIfPublished() {
        Runnable due = completion;
        if (due != null && manager.database.store.getPublishedSeqno() >= completionSeqno) {
            due.run();
        }
    }

    /** Ends a wait that has timed out, or whose site is cut off. It runs on the scheduler. */
    void tick(long nowNanos) {
        if (!isQueued) {
            return;
        }
        completeIfPublished();
        queueObserver.run();
        if (manager.lease.isCurrent()) {
            lastConnectedNanos = nowNanos;
        }
        if (manager.lease.isRevoked() || nowNanos - lastConnectedNanos > manager.timeouts.submissionNanos()) {
            abandonWait();
        } else if (completion == null && nowNanos - startNanos >= timeoutNanos) {
            answer.completeExceptionally(createTimeoutError(lockName, timeoutNanos));
        }
    }

    static SqlException createTimeoutError(String lockName, long timeoutNanos) {
        return new SqlException(SqlState.LOCK_NOT_AVAILABLE, "canceling statement due to lock timeout")
                .withDetail("The wait for %s exceeded timeoutMillis=%d."
                        .formatted(lockName, TimeUnit.NANOSECONDS.toMillis(timeoutNanos)))
                .withHint("Raise lock_timeout to wait longer.");
    }

    /** Ends the wait because the site cannot learn its answer. */
    void abandonWait() {
        answer.completeExceptionally(
                Futures.createUnreachableError().withDetail("The session was waiting for %s.".formatted(lockName)));
    }
}
