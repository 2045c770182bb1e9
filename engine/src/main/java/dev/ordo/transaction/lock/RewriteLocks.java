package dev.ordo.transaction.lock;

import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.executor.table.TableLayout;
import dev.ordo.sql.lock.RowLock;
import dev.ordo.sql.lock.RowLockMode;
import dev.ordo.statemachine.lock.RowLockCertifier;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.message.RowLockRequest;
import dev.ordo.transaction.activity.SessionActivity;
import dev.ordo.transaction.client.RowLockPolicy;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;

/**
 * Locks the tables that builds have rewritten, just before the commit, which any lock on a former row would abort. The request waits for
 * the holders, and later requests queue behind it. The snapshot stays, because the builds follow the holders' changes.
 */
record RewriteLocks(LockSession session, HeldRowLocks held) {
    /** The locking clauses of other sessions fail or wait meanwhile. */
    private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(2);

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
        LockWait wait = new LockWait(
                session.manager,
                session.manager.random.nextLong(),
                "the row locks of a rewritten table",
                session.manager.scheduler.getNanoTime(),
                session.getTimeoutNanos(waits ? LockSession.DEFAULT_TIMEOUT : DEFAULT_TIMEOUT));
        RowLockRequest request = new RowLockRequest(snapshotSeqno, locks, new BitSet(), List.of());
        session.manager.submitRequest(wait, new Message.AcquireRowLocks(wait.ticket, session.id, List.of(), request));
        try {
            session.awaitAnswer(wait, SessionActivity.WaitEvent.ROW_LOCK);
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
        if (!session.table.isGranted(wait.ticket)) {
            throw RowLockCertifier.createLostLocksError();
        }
        held.addGrant(new HeldRowLocks.Grant(wait.ticket, locks));
    }
}
