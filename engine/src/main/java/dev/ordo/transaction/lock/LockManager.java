package dev.ordo.transaction.lock;

import com.google.common.collect.EvictingQueue;
import dev.ordo.coordinator.Scheduler;
import dev.ordo.coordinator.Timeouts;
import dev.ordo.coordinator.admission.AdmissionControl;
import dev.ordo.coordinator.commit.Futures;
import dev.ordo.coordinator.commit.Submitter;
import dev.ordo.coordinator.consistency.LeaseKeeper;
import dev.ordo.coordinator.consistency.SeqnoWaiters;
import dev.ordo.coordinator.contention.RowIntents;
import dev.ordo.statemachine.lock.LockTable;
import dev.ordo.statemachine.message.Message;
import dev.ordo.transaction.snapshot.LocalDatabase;
import dev.ordo.transaction.snapshot.ReadGate;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** What the sessions of a site share to take locks through the order. Thread-safe. */
public final class LockManager {
    private static final long RELEASE_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
    private static final long IDLE_CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private static final long YIELD_POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    /** It covers the time for which a commit yields. */
    private static final long MAX_YIELD_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

    private static final long RECENT_NANOS = TimeUnit.SECONDS.toNanos(10);

    final LocalDatabase database;
    final Scheduler scheduler;
    final Timeouts timeouts;
    final Submitter submitter;
    final AdmissionControl admission;
    final LeaseKeeper lease;
    final SeqnoWaiters seqnoWaiters;
    final RowIntents intents;
    final RandomGenerator random;

    final LockTable table;
    final SpareCandidates spareCandidates = new SpareCandidates();
    final BatchPermits batchPermits = new BatchPermits();
    final SuspendedStatements suspendedStatements = new SuspendedStatements();

    /** By session id. */
    final Map<Long, HeldRowLocks> rowLockHolders = new ConcurrentHashMap<>();

    private final Map<Long, LockWait> waitsByTicket = new ConcurrentHashMap<>();
    private long nextIdleCheckNanos;

    /** The published seqno at each of the last idle checks. */
    private final Queue<Long> sampledSeqnos = EvictingQueue.create((int) (RECENT_NANOS / IDLE_CHECK_INTERVAL_NANOS));

    /** Later seqnos were published in about the last {@link #RECENT_NANOS}. */
    volatile long recentSeqno;

    /** random must be thread-safe. */
    public LockManager(
            LocalDatabase database,
            Scheduler scheduler,
            Timeouts timeouts,
            Submitter submitter,
            AdmissionControl admission,
            LeaseKeeper lease,
            SeqnoWaiters seqnoWaiters,
            RowIntents intents,
            RandomGenerator random) {
        this.database = database;
        this.scheduler = scheduler;
        this.timeouts = timeouts;
        this.submitter = submitter;
        this.admission = admission;
        this.lease = lease;
        this.seqnoWaiters = seqnoWaiters;
        this.intents = intents;
        this.random = random;
        this.table = database.stateMachine.getLocks();
        this.nextIdleCheckNanos = scheduler.getNanoTime();
        table.setWaitListener((ticket, cause, seqno) -> {
            LockWait wait = waitsByTicket.get(ticket);
            if (wait != null) {
                wait.handleWaitEnd(cause, seqno);
            }
        });
    }

    /** Submits request, which has the ticket of wait, and returns wait. */
    LockWait submitRequest(LockWait wait, Message request) {
        return registerWait(wait, submitter.submit(request));
    }

    /** As {@link #submitRequest}, for a session's first lock. This is where an overloaded site refuses it, with 53000. It shares the bound of gate with the statement's other waits. */
    LockWait submitFirstRequest(LockWait wait, Message request, @Nullable ReadGate gate) {
        admission.admitFirstLockRequest();
        if (gate != null) {
            gate.forgetLatency();
        }
        long startNanos = scheduler.getNanoTime();
        CompletableFuture<Submitter.Delivery> delivery = submitter
                .submitNewUpdate(request, gate == null ? timeouts.submissionNanos() : gate.getRemainingNanos())
                .whenComplete((_, _) -> {
                    // A statement that was canceled has had its answer.
                    if (gate != null && !wait.answer.isDone()) {
                        gate.countLatency(scheduler.getNanoTime() - startNanos);
                    }
                });
        Futures.whenDone(delivery, _ -> admission.endSubmission());
        return registerWait(wait, delivery);
    }

    private LockWait registerWait(LockWait wait, CompletableFuture<Submitter.Delivery> delivery) {
        waitsByTicket.put(wait.ticket, wait);
        var _ = wait.answer.whenComplete((_, _) -> waitsByTicket.remove(wait.ticket));
        Futures.whenDone(delivery, wait::handleDelivery);
        return wait;
    }

    /** Ends a request, whether it is granted, queued or still on its way. The order keeps the release after it. */
    void withdrawRequest(LockWait wait) {
        wait.answer.cancel(false);
        // A release for each rejected request would keep the queue of an overloaded site full.
        if (!wait.isRejected) {
            var _ = submitRelease(List.of(wait.ticket));
        }
    }

    /** Repeats the release until it is applied, and returns the future of the first attempt. */
    CompletableFuture<?> submitRelease(List<Long> tickets) {
        CompletableFuture<Submitter.Delivery> attempt = submitter.submit(new Message.ReleaseLocks(tickets));
        Futures.whenDone(attempt, delivery -> {
            if (!(delivery instanceof Submitter.Applied) && !lease.isRevoked()) {
                scheduler.schedule(
                        () -> {
                            var _ = submitRelease(tickets);
                        },
                        RELEASE_RETRY_NANOS);
            }
        });
        return attempt;
    }

    /** Returns a future that completes once hasCommits is false, and after timeoutNanos at the latest. */
    CompletableFuture<Void> awaitYieldedCommits(BooleanSupplier hasCommits, long timeoutNanos) {
        CompletableFuture<Void> end = new CompletableFuture<>();
        pollYieldedCommits(hasCommits, scheduler.getNanoTime() + Math.min(timeoutNanos, MAX_YIELD_WAIT_NANOS), end);
        return end;
    }

    private void pollYieldedCommits(BooleanSupplier hasCommits, long deadlineNanos, CompletableFuture<Void> end) {
        if (hasCommits.getAsBoolean() && scheduler.getNanoTime() - deadlineNanos < 0) {
            scheduler.schedule(() -> pollYieldedCommits(hasCommits, deadlineNanos, end), YIELD_POLL_INTERVAL_NANOS);
        } else {
            Futures.complete(end);
        }
    }

    /** Ends the waits that have timed out, and releases the row locks of idle transactions. It runs on the scheduler. */
    public void tick(long nowNanos) {
        waitsByTicket.values().forEach(wait -> wait.tick(nowNanos));
        suspendedStatements.tick();
        if (nowNanos - nextIdleCheckNanos >= 0) {
            nextIdleCheckNanos = nowNanos + IDLE_CHECK_INTERVAL_NANOS;
            rowLockHolders.values().forEach(holder -> holder.expireIfIdle(nowNanos));
            sampledSeqnos.add(database.store.getPublishedSeqno());
            recentSeqno = sampledSeqnos.element();
        }
    }

    /** Ends all waits. */
    public void close() {
        waitsByTicket.values().forEach(LockWait::abandonWait);
    }
}
