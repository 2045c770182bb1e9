package dev.ordo.transaction.lock;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import dev.ordo.coordinator.commit.Futures;
import dev.ordo.sql.error.SqlException;
import dev.ordo.statemachine.lock.LockTable;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.version.ClusterVersion;
import dev.ordo.transaction.activity.SessionActivity;
import dev.ordo.transaction.client.ClientContext;
import dev.ordo.transaction.participant.CommitBuilder;
import dev.ordo.transaction.snapshot.ReadGate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The advisory locks of one connection. Acquiring one blocks the calling worker for at least a round of the order. */
public final class AdvisoryLocks {
    /** What a lock ends with. */
    public enum Scope {
        TRANSACTION(LockSession.DEFAULT_TIMEOUT),
        SESSION(Duration.ofMinutes(10));

        /** Applies while {@code lock_timeout} is 0. */
        final Duration defaultTimeout;

        Scope(Duration defaultTimeout) {
            this.defaultTimeout = defaultTimeout;
        }
    }

    public record Lock(long id, boolean isShared, Scope scope) {}

    /** Each request has a ticket of its own, so that a delayed release cannot undo a later acquisition. */
    private final Map<Lock, Multiset<Long>> ticketsByLock = new LinkedHashMap<>();

    final LockSession session;
    private final LockManager manager;
    private final LockTable table;

    /** In the order of their acquisition. */
    private final List<Lock> transactionLocks = new ArrayList<>();

    public AdvisoryLocks(LockManager manager, ClientContext client, Supplier<@Nullable ReadGate> gate) {
        this.manager = manager;
        this.session = new LockSession(manager, client, gate, () -> !ticketsByLock.isEmpty());
        this.table = manager.table;
    }

    LockWait.Status acquire(Lock lock, boolean waits) {
        if (manager.database.getClusterVersion() < ClusterVersion.COMMIT_GUARDS) {
            throw SqlException.unsupported("an advisory lock before the upgrade of all sites");
        }
        if (lock.scope() == Scope.TRANSACTION && ticketsByLock.containsKey(lock)) {
            checkGranted(listTickets(List.of(lock)));
            return LockWait.Status.GRANTED;
        }
        if (reenter(lock)) {
            return LockWait.Status.GRANTED;
        }
        long startNanos = manager.scheduler.getNanoTime();
        table.checkSessionShare(ticketsByLock.size());
        LockWait.Status status = request(lock, waits, startNanos);
        while (status == LockWait.Status.REFUSED && waits) {
            status = request(lock, true, startNanos) == LockWait.Status.REFUSED
                    ? status
                    : LockWait.Status.GRANTED_AFTER_WAIT;
        }
        return status;
    }

    /** Counts another acquisition if the order confirms that the session still holds lock. */
    private boolean reenter(Lock lock) {
        Multiset<Long> tickets = ticketsByLock.get(lock);
        if (tickets == null) {
            return false;
        }
        Futures.getOutcome(manager.submitter.submit(new Message.Barrier()).join());
        long ticket = Iterables.getLast(tickets.elementSet());
        return table.isGranted(ticket) && tickets.add(ticket);
    }

    /** Despite waits, a request is refused if this site drops out of the view. */
    private LockWait.Status request(Lock lock, boolean waits, long startNanos) {
        LockWait wait = submitRequest(
                session,
                lock,
                startNanos,
                waits ? session.getTimeoutNanos(lock.scope().defaultTimeout) : 0,
                null,
                !holdsAnyLock());
        LockWait.Status status = session.awaitAnswer(wait, SessionActivity.WaitEvent.ADVISORY_LOCK)
                .status();
        return status == LockWait.Status.REFUSED ? status : addGrant(lock, wait);
    }

    /**
     * Unless preceding is null, the request has an effect only if that one is granted at its position. Thread-safe.
     *
     * @param isFirst whether the session holds no lock, so that an overloaded site may refuse it
     */
    static LockWait submitRequest(
            LockSession session,
            Lock lock,
            long startNanos,
            long timeoutNanos,
            @Nullable LockWait preceding,
            boolean isFirst) {
        LockManager manager = session.manager;
        Message.AcquireLock request = new Message.AcquireLock(
                lock.id(), manager.random.nextLong(), session.id, lock.isShared(), timeoutNanos > 0);
        LockWait wait = new LockWait(manager, request.ticket(), "advisory lock " + lock.id(), startNanos, timeoutNanos);
        return isFirst
                ? manager.submitFirstRequest(wait, request, session.gate.get())
                : manager.submitRequest(
                        wait, preceding == null ? request : new Message.AcquireNextLock(preceding.ticket, request));
    }

    /** Takes over granted, a request for lock, and returns its status. */
    LockWait.Status addGrant(Lock lock, LockWait granted) {
        ticketsByLock.computeIfAbsent(lock, _ -> LinkedHashMultiset.create()).add(granted.ticket);
        if (lock.scope() == Scope.TRANSACTION) {
            transactionLocks.add(lock);
        }
        return granted.answer.resultNow().status();
    }

    boolean holdsLock(Lock lock) {
        return ticketsByLock.containsKey(lock);
    }

    /** Requests newLocks, none of which it holds. */
    AdvisoryLockBatch requestBatch(List<Lock> newLocks, long readSeqno) {
        table.checkSessionShare(ticketsByLock.size() + newLocks.size() - 1);
        AdvisoryLockBatch batch = new AdvisoryLockBatch(session, newLocks, readSeqno);
        batch.requestLocksFrom(0, !holdsAnyLock());
        return batch;
    }

    /** Undoes the oldest acquisition of a session-level lock without blocking, and returns whether the session still held it. */
    boolean release(Lock lock) {
        Multiset<Long> tickets = ticketsByLock.get(lock);
        if (tickets == null) {
            return false;
        }
        long ticket = tickets.iterator().next();
        boolean wasHeld = table.isGranted(ticket);
        if (tickets.remove(ticket, 1) == 1) {
            session.releaseTickets(List.of(ticket));
        }
        if (tickets.isEmpty()) {
            ticketsByLock.remove(lock);
        }
        return wasHeld;
    }

    /** Releases the session-level locks, without blocking. */
    public void releaseSessionLocks() {
        releaseLocks(ticketsByLock.keySet().stream()
                .filter(lock -> lock.scope() == Scope.SESSION)
                .toList());
    }

    public int getTransactionLockCount() {
        return transactionLocks.size();
    }

    public boolean holdsAnyLock() {
        return !ticketsByLock.isEmpty() || session.holdsRowLocks;
    }

    /** Releases the transaction's locks but the first keptCount, without blocking. */
    public void releaseTransactionLocks(int keptCount) {
        if (transactionLocks.size() > keptCount) {
            List<Lock> locks = transactionLocks.subList(keptCount, transactionLocks.size());
            releaseLocks(locks);
            locks.clear();
        }
    }

    /** Undoes one acquisition of lock, of either scope. */
    public void undoAcquisition(Lock lock) {
        if (lock.scope() == Scope.SESSION) {
            release(lock);
        } else if (transactionLocks.remove(lock)) {
            releaseLocks(List.of(lock));
        }
    }

    /** Returns a future that completes when the last release is in the order, or has timed out. */
    public CompletableFuture<?> getLastRelease() {
        return session.lastRelease;
    }

    /** Makes commit require the session's locks, or throws if one is known to be lost. */
    void addGuards(CommitBuilder commit) {
        List<Long> tickets = listTickets(ticketsByLock.keySet());
        checkGranted(tickets);
        commit.setLockTickets(tickets, listTickets(transactionLocks));
    }

    private void checkGranted(List<Long> tickets) {
        SqlException refusal = table.findRefusal(tickets);
        if (refusal != null) {
            throw refusal;
        }
    }

    private List<Long> listTickets(Collection<Lock> locks) {
        return locks.stream()
                .flatMap(lock -> requireNonNull(ticketsByLock.get(lock)).elementSet().stream())
                .toList();
    }

    private void releaseLocks(List<Lock> locks) {
        session.releaseTickets(listTickets(locks));
        locks.forEach(ticketsByLock::remove);
    }
}
