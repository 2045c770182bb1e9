package dev.ordo.transaction.lock;

import static java.util.Objects.requireNonNull;

import dev.ordo.coordinator.commit.Futures;
import dev.ordo.statemachine.lock.LockKeys;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Acquires the advisory locks of one statement in their order, without a thread. All are requested at once, each on the condition that the
 * preceding one is granted. So only a lock that has to wait adds a commit latency. Thread-safe.
 */
final class AdvisoryLockBatch {
    static final int MAX_LOCK_COUNT = 100;

    /** Fails with the error of the first request that fails. */
    final CompletableFuture<Void> completion = new CompletableFuture<>();

    private final LockSession session;
    private final List<AdvisoryLocks.Lock> locks;
    private final long timeoutNanos;

    /** That of the transaction's snapshot, or {@link Long#MAX_VALUE} if it has read no row. */
    private final long readSeqno;

    /** The last request for each lock that the session has not taken over. */
    private final Map<AdvisoryLocks.Lock, LockWait> waitsByLock = new LinkedHashMap<>();

    AdvisoryLockBatch(LockSession session, List<AdvisoryLocks.Lock> locks, long readSeqno) {
        this.session = session;
        this.locks = locks;
        this.timeoutNanos = session.getTimeoutNanos(LockSession.DEFAULT_TIMEOUT);
        this.readSeqno = readSeqno;
    }

    /** With isFirst, an overloaded site may refuse the first of the requests, with 53000. */
    synchronized void requestLocksFrom(int firstIndex, boolean isFirst) {
        LockWait preceding = null;
        for (AdvisoryLocks.Lock lock : locks.subList(firstIndex, locks.size())) {
            preceding = AdvisoryLocks.submitRequest(
                    session,
                    lock,
                    session.manager.scheduler.getNanoTime(),
                    timeoutNanos,
                    preceding,
                    isFirst && preceding == null);
            session.observeHolders(preceding, List.of(LockKeys.getAdvisoryKey(lock.id())), readSeqno);
            waitsByLock.put(lock, preceding);
        }
        awaitAnswer(firstIndex);
    }

    private void awaitAnswer(int index) {
        var _ = requireNonNull(waitsByLock.get(locks.get(index))).answer.whenComplete((answer, failure) -> {
            if (failure != null) {
                completion.completeExceptionally(failure);
            } else if (handleAnswer(index, answer.status())) {
                Futures.complete(completion);
            }
        });
    }

    /** Returns whether all locks are granted. */
    private synchronized boolean handleAnswer(int index, LockWait.Status status) {
        boolean isGranted = status == LockWait.Status.GRANTED || status == LockWait.Status.GRANTED_AFTER_WAIT;
        if (waitsByLock.isEmpty()) {
            return false; // The statement has ended.
        }

        if (!isGranted) {
            requestLocksFrom(index, false);
        } else if (index + 1 < locks.size()) {
            awaitAnswer(index + 1);
        }
        return isGranted && index + 1 == locks.size();
    }

    /** Call it after the completion. Returns the granted request for lock, which the caller must release, or null. */
    synchronized @Nullable LockWait takeGrant(AdvisoryLocks.Lock lock) {
        return waitsByLock.remove(lock);
    }

    /** Ends the requests that the session has not taken over. */
    synchronized void withdrawRequests() {
        List<LockWait> waits = List.copyOf(waitsByLock.values());
        waitsByLock.clear();
        waits.forEach(session.manager::withdrawRequest);
    }
}
