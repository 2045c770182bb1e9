package dev.ordo.transaction.lock;

import dev.ordo.coordinator.admission.WorkerWaits;
import dev.ordo.coordinator.commit.Futures;
import dev.ordo.statemachine.lock.LockTable;
import dev.ordo.transaction.activity.SessionActivity;
import dev.ordo.transaction.client.ClientContext;
import dev.ordo.transaction.record.RecordingTransaction;
import dev.ordo.transaction.snapshot.ReadGate;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A connection's identity in the lock table. It sends the requests and releases of advisory locks and row locks alike. */
final class LockSession {
    /** Applies to a transaction's locks while {@code lock_timeout} is 0. */
    static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(30);

    private static final int MAX_OBSERVED_KEY_COUNT = 16;

    final LockManager manager;
    final ClientContext client;
    final LockTable table;
    final long id;

    /** Yields the gate of the running statement. */
    final Supplier<@Nullable ReadGate> gate;

    final BooleanSupplier holdsAdvisoryLocks;
    boolean holdsRowLocks;

    /** Completes when the last release of a granted lock is in the order, or has timed out. */
    CompletableFuture<?> lastRelease = Futures.DONE;

    /** Set when the lock for which its statement is queued has passed to another holder. */
    volatile @Nullable LockWait waitWithNewHolder;

    LockSession(
            LockManager manager,
            ClientContext client,
            Supplier<@Nullable ReadGate> gate,
            BooleanSupplier holdsAdvisoryLocks) {
        this.gate = gate;
        this.holdsAdvisoryLocks = holdsAdvisoryLocks;
        this.manager = manager;
        this.client = client;
        this.table = manager.table;
        this.id = manager.random.nextLong() | 1; // It differs from CommitRowLocks.NO_SESSION_ID.
    }

    long getTimeoutNanos(Duration defaultTimeout) {
        return client.getLockTimeoutNanos() > 0 ? client.getLockTimeoutNanos() : defaultTimeout.toNanos();
    }

    /** Has {@link #hasNewHolder} set at each release of one of keys while wait is queued, if recording has results that the release may outdate. */
    void observeHolders(LockWait wait, List<byte[]> keys, RecordingTransaction recording) {
        if (recording.getStepCount() > 0 && recording.hasReadRows() && keys.size() <= MAX_OBSERVED_KEY_COUNT) {
            observeHolders(wait, keys, recording.getSnapshotSeqno());
        }
    }

    /** The same for the releases after snapshotSeqno. Thread-safe. */
    void observeHolders(LockWait wait, List<byte[]> keys, long snapshotSeqno) {
        AtomicLong observedSeqno = new AtomicLong(snapshotSeqno);
        wait.queueObserver = () -> {
            for (byte[] key : keys) {
                long releaseSeqno = table.getReleaseSeqno(key, false);
                if (releaseSeqno > observedSeqno.get() && releaseSeqno <= manager.database.store.getPublishedSeqno()) {
                    observedSeqno.set(releaseSeqno);
                    waitWithNewHolder = wait;
                }
            }
        };
    }

    boolean hasNewHolder() {
        LockWait wait = waitWithNewHolder;
        return wait != null && !wait.answer.isDone();
    }

    /** Blocks the calling worker for the answer. If that fails, or the statement is interrupted, it withdraws the request. */
    LockWait.Answer awaitAnswer(LockWait wait, SessionActivity.WaitEvent event) {
        client.reportWait(event);
        try {
            WorkerWaits.runWait(() -> {
                while (!wait.answer.isDone()) {
                    client.checkInterrupted();
                    manager.scheduler.awaitCompletion(Futures.awaitOrPoll(wait.answer, manager.scheduler));
                }
            });
            return Futures.getResult(wait.answer);
        } catch (RuntimeException e) {
            manager.withdrawRequest(wait);
            throw e;
        } finally {
            client.reportWait(null);
        }
    }

    /** Releases those of tickets that no commit or view change has released already, without blocking. */
    void releaseTickets(Collection<Long> tickets) {
        List<Long> grantedTickets = tickets.stream().filter(table::isGranted).toList();
        if (!grantedTickets.isEmpty()) {
            CompletableFuture<?> release = manager.submitRelease(grantedTickets);
            // At a site that is cut off, the client has had its full wait already.
            lastRelease = manager.lease.isCurrent() ? release : Futures.DONE;
        }
    }
}
