package dev.ordo.transaction.lock;

import static java.util.Objects.requireNonNull;

import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.executor.table.TableLayout;
import dev.ordo.sql.lock.RowLock;
import dev.ordo.sql.lock.RowLockMode;
import dev.ordo.statemachine.lock.RowLockCertifier;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.message.RowLockRequest;
import dev.ordo.statemachine.version.ClusterVersion;
import dev.ordo.transaction.activity.SessionActivity;
import dev.ordo.transaction.client.RowLockPolicy;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Locks the tables that builds have rewritten, just before the commit, which any lock on a former row would abort. The request waits for
 * the holders, and later requests queue behind it. The snapshot stays, because the builds follow the holders' changes.
 */
record RewriteLocks(LockSession session, HeldRowLocks held) {
    /** The locking clauses of other sessions fail or wait meanwhile. */
    private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(2);

    private static final int MAX_PREEMPTION_COUNT = 8;

    /** Blocks for the locks of the tables with storageIds, unless none of their rows has been locked since snapshotSeqno. */
    void lockTables(List<Integer> storageIds, long snapshotSeqno) {
        List<RowLock> locks = storageIds.stream()
                .map(storageId -> new RowLock(TableLayout.encodePrefix(storageId), RowLockMode.UPDATE))
                .filter(lock -> !held.covers(lock))
                .toList();
        if (locks.stream()
                .noneMatch(lock -> session.table.isLocked(lock)
                        || session.table.getReleaseSeqno(lock.key(), false) > snapshotSeqno)) {
            return;
        }
        boolean waits = session.client.getRowLockPolicy() == RowLockPolicy.WAIT;
        try {
            acquireLocks(
                    locks,
                    snapshotSeqno,
                    session.getTimeoutNanos(waits ? LockSession.DEFAULT_TIMEOUT : DEFAULT_TIMEOUT));
        } catch (SqlException e) {
            if (e.state() != SqlState.LOCK_NOT_AVAILABLE || waits || session.client.getLockTimeoutNanos() > 0) {
                throw e;
            }
            throw new SqlException(
                            SqlState.SERIALIZATION_FAILURE,
                            RowLockParticipant.CONFLICT_PREFIX + "a rewritten table, for over timeoutMillis="
                                    + DEFAULT_TIMEOUT.toMillis())
                    .withHint("Retry the transaction, or set lock_timeout to wait longer.");
        }
    }

    /**
     * A request holds the earlier tables while it waits for the next, and the holder of that one may need them. The request then loses the deadlock,
     * and is repeated. The last one keeps its locks instead, so that such holders cannot starve it.
     */
    private void acquireLocks(List<RowLock> locks, long snapshotSeqno, long timeoutNanos) {
        long startNanos = session.manager.scheduler.getNanoTime();
        for (int preemptionCount = 0; ; preemptionCount++) {
            boolean isPreemptible = locks.size() > 1
                    && preemptionCount < MAX_PREEMPTION_COUNT
                    && session.manager.scheduler.getNanoTime() - startNanos < timeoutNanos / 2
                    && session.manager.database.getClusterVersion() >= ClusterVersion.SECOND_CORRECTIONS;
            LockWait wait = new LockWait(
                    session.manager,
                    session.manager.random.nextLong(),
                    "the row locks of a rewritten table",
                    startNanos,
                    timeoutNanos);
            RowLockRequest request = new RowLockRequest(
                    snapshotSeqno,
                    sortContendedFirst(locks),
                    new BitSet(),
                    List.of(),
                    isPreemptible ? RowLockRequest.Kind.PREEMPTIBLE : RowLockRequest.Kind.NORMAL,
                    null);
            session.manager.submitRequest(
                    wait, new Message.AcquireRowLocks(wait.ticket, session.id, List.of(), request));
            try {
                session.awaitAnswer(wait, SessionActivity.WaitEvent.ROW_LOCK);
            } catch (SqlException e) {
                if (isPreemptible && e.state() == SqlState.DEADLOCK_DETECTED) {
                    continue;
                }
                throw e;
            }
            if (!session.table.isGranted(wait.ticket)) {
                throw RowLockCertifier.createLostLocksError();
            }
            held.addGrant(new HeldRowLocks.Grant(wait.ticket, locks));
            return;
        }
    }

    /** The tables without a holder then stay free during the wait. */
    private List<RowLock> sortContendedFirst(List<RowLock> locks) {
        Map<Boolean, List<RowLock>> locksByContention =
                locks.stream().collect(Collectors.partitioningBy(session.table::isLocked));
        return Stream.of(true, false)
                .flatMap(isContended -> requireNonNull(locksByContention.get(isContended)).stream())
                .toList();
    }
}
