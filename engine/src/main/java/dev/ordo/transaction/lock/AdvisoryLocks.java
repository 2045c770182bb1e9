package dev.ordo.transaction.lock;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import dev.ordo.coordinator.admission.WorkerWaits;
import dev.ordo.coordinator.commit.Futures;
import dev.ordo.coordinator.commit.Submitter;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.statemachine.lock.LockTable;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.message.Outcome;
import dev.ordo.statemachine.version.ClusterVersion;
import dev.ordo.transaction.activity.SessionActivity;
import dev.ordo.transaction.client.ClientContext;
import dev.ordo.transaction.participant.CommitBuilder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** The advisory locks of one connection. Acquiring one blocks the calling worker for at least a round of the order. */
public final class AdvisoryLocks {
    /** What a lock ends with. */
    public enum Scope {
        TRANSACTION(Duration.ofSeconds(30)),
        SESSION(Duration.ofMinutes(10));

        /** Applies while {@code lock_timeout} is 0. */
        final Duration defaultTimeout;

        Scope(Duration defaultTimeout) {
            this.defaultTimeout = defaultTimeout;
        }
    }

    /** The result of an acquisition. */
    public enum Grant {
        REFUSED,
        IMMEDIATE,
        AFTER_WAIT
    }

    public record Lock(long id, boolean isShared, Scope scope) {}

    private static final long RELEASE_RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long INTERRUPT_CHECK_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** Each request has a ticket of its own, so that a delayed release cannot undo a later acquisition. */
    private final Map<Lock, Multiset<Long>> ticketsByLock = new LinkedHashMap<>();

    private final LockManager manager;
    private final ClientContext client;
    private final LockTable table;
    private final long sessionId;

    /** In the order of their acquisition. */
    private final List<Lock> transactionLocks = new ArrayList<>();

    private CompletableFuture<?> lastRelease = Futures.DONE;

    public AdvisoryLocks(LockManager manager, ClientContext client) {
        this.manager = manager;
        this.client = client;
        this.table = manager.database.stateMachine.getLocks();
        this.sessionId = manager.random.nextLong();
    }

    public Grant acquire(Lock lock, boolean waits) {
        if (lock.scope() == Scope.TRANSACTION && ticketsByLock.containsKey(lock)) {
            checkGranted(listTickets(List.of(lock)));
            return Grant.IMMEDIATE;
        }
        if (reenter(lock) || tryTakeOverUnqueuedLock(lock)) {
            return Grant.IMMEDIATE;
        }
        long startNanos = manager.scheduler.getNanoTime();
        table.checkSessionShare(ticketsByLock.size());
        Grant grant = request(lock, waits, startNanos);
        while (grant == Grant.REFUSED && waits) {
            pauseWait(lock, startNanos);
            grant = request(lock, true, startNanos) == Grant.REFUSED ? Grant.REFUSED : Grant.AFTER_WAIT;
        }
        return grant;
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

    /** Below cluster version 3, a session-level request would wait for its own transaction, so it takes over that ticket. */
    private boolean tryTakeOverUnqueuedLock(Lock lock) {
        Multiset<Long> tickets = ticketsByLock.get(new Lock(lock.id(), false, Scope.TRANSACTION));
        if (hasQueues() || tickets == null || tickets.isEmpty()) {
            return false;
        }
        ticketsByLock.computeIfAbsent(lock, _ -> LinkedHashMultiset.create()).addAll(tickets);
        tickets.clear();
        return true;
    }

    /** Despite waits, a request is refused below cluster version 3, and if this site drops out of the view. */
    private Grant request(Lock lock, boolean waits, long startNanos) {
        long ticket = manager.random.nextLong();
        Message message = hasQueues()
                ? new Message.AcquireLock(lock.id(), ticket, sessionId, lock.isShared(), waits)
                : new Message.ChangeLock(lock.id(), ticket, true);
        boolean isImmediate;
        try {
            isImmediate = ((Outcome.Answer)
                            Futures.getOutcome(manager.submitter.submit(message).join()))
                    .value();
            if (!isImmediate && !awaitGrant(lock, ticket, startNanos)) {
                return Grant.REFUSED;
            }
        } catch (RuntimeException e) {
            sendRelease(Map.of(ticket, lock));
            throw e;
        }
        ticketsByLock.computeIfAbsent(lock, _ -> LinkedHashMultiset.create()).add(ticket);
        if (lock.scope() == Scope.TRANSACTION) {
            transactionLocks.add(lock);
        }
        return isImmediate ? Grant.IMMEDIATE : Grant.AFTER_WAIT;
    }

    private boolean awaitGrant(Lock lock, long ticket, long startNanos) {
        manager.waitersByTicket.put(ticket, Thread.currentThread());
        client.reportWait(SessionActivity.WaitEvent.ADVISORY_LOCK);
        try {
            WorkerWaits.runWait(() -> {
                while (table.isQueued(ticket)) {
                    pauseWait(lock, startNanos);
                }
            });
        } finally {
            manager.waitersByTicket.remove(ticket);
            client.reportWait(null);
        }
        if (!table.isGranted(ticket)) {
            return false;
        }
        long seqno = table.getChangeSeqno();
        while (manager.database.store.getPublishedSeqno() < seqno) {
            checkConnected(lock);
            manager.seqnoWaiters
                    .awaitSeqno(seqno, manager.scheduler.getNanoTime() + INTERRUPT_CHECK_NANOS)
                    .join();
        }
        return true;
    }

    /** Sleeps until the request may have been granted, or throws if the wait must end. */
    private void pauseWait(Lock lock, long startNanos) {
        client.checkInterrupted();
        checkConnected(lock);
        long timeoutNanos = client.getLockTimeoutNanos() > 0
                ? client.getLockTimeoutNanos()
                : lock.scope().defaultTimeout.toNanos();
        if (manager.scheduler.getNanoTime() - startNanos >= timeoutNanos) {
            throw new SqlException(SqlState.LOCK_NOT_AVAILABLE, "canceling statement due to lock timeout")
                    .withDetail("Advisory lock %d was not free within timeoutMillis=%d."
                            .formatted(lock.id(), TimeUnit.NANOSECONDS.toMillis(timeoutNanos)))
                    .withHint("Raise lock_timeout to wait longer.");
        }
        LockSupport.parkNanos(INTERRUPT_CHECK_NANOS);
    }

    private void checkConnected(Lock lock) {
        manager.lease
                .awaitUsable(false, manager.scheduler.getNanoTime() + manager.timeouts.submissionNanos())
                .join();
        if (!manager.lease.isCurrent()) {
            throw Futures.createUnreachableError()
                    .withDetail("The session was waiting for advisory lock %d.".formatted(lock.id()));
        }
    }

    /** Undoes the oldest acquisition of a session-level lock, and returns whether the session still held it. */
    public boolean release(Lock lock) {
        Multiset<Long> tickets = ticketsByLock.get(lock);
        if (tickets == null) {
            return false;
        }
        long ticket = tickets.iterator().next();
        boolean wasHeld = table.isGranted(ticket);
        if (tickets.remove(ticket, 1) == 1) {
            sendRelease(Map.of(ticket, lock));
            lastRelease.join();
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

    public boolean hasSessionLock(long lockId) {
        return ticketsByLock.containsKey(new Lock(lockId, false, Scope.SESSION))
                || ticketsByLock.containsKey(new Lock(lockId, true, Scope.SESSION));
    }

    public int getTransactionLockCount() {
        return transactionLocks.size();
    }

    public boolean holdsAnyLock() {
        return !ticketsByLock.isEmpty();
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
        return lastRelease;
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

    /** A commit or a view change may have released some of them already. */
    private void releaseLocks(List<Lock> locks) {
        Map<Long, Lock> locksByTicket = new LinkedHashMap<>();
        for (Lock lock : locks) {
            requireNonNull(ticketsByLock.remove(lock)).elementSet().stream()
                    .filter(table::isGranted)
                    .forEach(ticket -> locksByTicket.put(ticket, lock));
        }
        sendRelease(locksByTicket);
    }

    private void sendRelease(Map<Long, Lock> locksByTicket) {
        if (!hasQueues()) {
            locksByTicket.forEach((ticket, lock) ->
                    lastRelease = submitUntilApplied(new Message.ChangeLock(lock.id(), ticket, false)));
        } else if (!locksByTicket.isEmpty()) {
            lastRelease = submitUntilApplied(new Message.ReleaseLocks(List.copyOf(locksByTicket.keySet())));
        }
    }

    /** Returns the future of the first attempt. */
    private CompletableFuture<?> submitUntilApplied(Message release) {
        CompletableFuture<Submitter.Delivery> attempt = manager.submitter.submit(release);
        Futures.whenDone(attempt, delivery -> {
            if (!(delivery instanceof Submitter.Applied) && !manager.lease.isRevoked()) {
                manager.scheduler.schedule(
                        () -> {
                            var _ = submitUntilApplied(release);
                        },
                        RELEASE_RETRY_NANOS);
            }
        });
        return attempt;
    }

    private boolean hasQueues() {
        return manager.database.getClusterVersion() >= ClusterVersion.COMMIT_GUARDS;
    }
}
