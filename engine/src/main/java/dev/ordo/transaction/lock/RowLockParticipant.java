package dev.ordo.transaction.lock;

import static java.util.Objects.requireNonNull;

import dev.ordo.sql.StatementResult;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.lock.RowLock;
import dev.ordo.sql.lock.RowLockMode;
import dev.ordo.sql.lock.RowLocker;
import dev.ordo.statemachine.lock.RowLockCertifier;
import dev.ordo.statemachine.version.ClusterVersion;
import dev.ordo.storage.BlockingMode;
import dev.ordo.transaction.client.ClientContext;
import dev.ordo.transaction.client.RowLockPolicy;
import dev.ordo.transaction.participant.CommitBuilder;
import dev.ordo.transaction.participant.CommitResult;
import dev.ordo.transaction.participant.RollbackCause;
import dev.ordo.transaction.participant.Savepoint;
import dev.ordo.transaction.participant.TransactionParticipant;
import dev.ordo.transaction.record.RecordingTransaction;
import dev.ordo.transaction.record.StatementAttempt;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A transaction's row locks. The commit requires that it still holds them all, and releases them at its position in the order. */
public final class RowLockParticipant implements TransactionParticipant {
    public static final String WAIT_HINT = "Retry the transaction, or set ordo.row_locks to wait.";

    /** The start of the message of a commit that another session's lock has aborted. */
    public static final String CONFLICT_PREFIX = "could not serialize access due to a row lock on ";

    /** The classes of the errors that no other version of a row would avoid. The state of RAISE is in none, whatever its ERRCODE. */
    private static final Set<String> FINAL_ERROR_CLASSES = Set.of("25", "40", "42", "53", "54", "55", "57");

    private final LockSession session;
    private final LockVisibility visibility;
    private final HeldRowLocks held;

    /** Those of the client's running statement, once it has asked for one. */
    private @Nullable StatementLocks statementLocks;

    /** Those of the running attempt if it is other work, such as COPY or a re-execution between two attempts. */
    private @Nullable StatementLocks operationLocks;

    private @Nullable StatementAttempt statementAttempt;
    private boolean hasStatementSucceeded;
    private @Nullable WeakLocks weakLocks;

    public RowLockParticipant(LockParticipant advisoryLocks) {
        this.session = advisoryLocks.getSession();
        this.visibility = advisoryLocks.visibility;
        this.held = new HeldRowLocks(session);
        advisoryLocks.waitPreparation = attempt -> {
            if (attempt.isInStatementLoop() && getPolicy() == RowLockPolicy.WAIT) {
                getStatementLocks(attempt).reserveEarlierLocks();
            }
        };
    }

    /** Returns the policy of client, or {@link RowLockPolicy#OFF} if clusterVersion has no row locks. */
    public static RowLockPolicy getPolicy(ClientContext client, int clusterVersion) {
        return clusterVersion < ClusterVersion.ROW_LOCKS ? RowLockPolicy.OFF : client.getRowLockPolicy();
    }

    /** Returns whether error is that of a commit which another session's lock has aborted. */
    public static boolean isLockConflict(SqlException error) {
        return error.state() == SqlState.SERIALIZATION_FAILURE
                && error.getMessage().startsWith(CONFLICT_PREFIX);
    }

    private RowLockPolicy getPolicy() {
        return getPolicy(session.client, session.manager.database.getClusterVersion());
    }

    /** Opens a scan with SKIP LOCKED that only claims its rows at this site. */
    public RowLocker.Selection openClaimSelection(StatementAttempt attempt) {
        return RowClaims.of(attempt.getRecording(), session.manager)
                .openSelection(
                        lock -> session.table.isLocked(lock)
                                && !held.covers(new RowLock(lock.key(), RowLockMode.KEY_SHARE)),
                        _ -> {});
    }

    public RowLocker getLocker(StatementAttempt attempt) {
        if (getPolicy() == RowLockPolicy.OFF) {
            return new RowLocker() {
                @Override
                public Selection openSelection() {
                    return openClaimSelection(attempt);
                }

                @Override
                public void lockTables(Collection<Integer> tableOids, RowLockMode mode, boolean isNowait) {
                    if (session.manager.database.getClusterVersion() >= ClusterVersion.ROW_LOCKS) {
                        getReservingLocker(attempt).lockTables(tableOids, mode, isNowait);
                    }
                }

                @Override
                public void honorTableLocks(Collection<Integer> tableOids) {
                    if (session.manager.database.getClusterVersion() >= ClusterVersion.ROW_LOCKS) {
                        getReservingLocker(attempt).honorTableLocks(tableOids);
                    }
                }
            };
        }
        return getReservingLocker(attempt);
    }

    private RowLocker getReservingLocker(StatementAttempt attempt) {
        if (attempt.isStreaming()) {
            held.restartIdleTime();
            return new StatementLocks(session, held, attempt);
        }
        return attempt.isInStatementLoop() ? getStatementLocks(attempt) : getOperationLocks(attempt);
    }

    private StatementLocks getOperationLocks(StatementAttempt attempt) {
        operationLocks = operationLocks != null ? operationLocks : new StatementLocks(session, held, attempt);
        return operationLocks;
    }

    private StatementLocks getStatementLocks(StatementAttempt attempt) {
        if (statementLocks == null) {
            statementAttempt = attempt;
            statementLocks = new StatementLocks(session, held, attempt);
        }
        return statementLocks;
    }

    /** Makes attempt, which is not that of a statement, lock the rows that earlier statements have not reserved. */
    public void lockUnreservedRows(StatementAttempt attempt) {
        RowClaims.of(attempt.getRecording(), session.manager)
                .takeUnreservedLocks()
                .forEach(lock -> getOperationLocks(attempt).addLock(lock, false));
    }

    /** Makes attempt, which is not that of a statement, lock the rows that it has changed. */
    public void lockWritesOf(StatementAttempt attempt) {
        if (getPolicy() == RowLockPolicy.WAIT) {
            getOperationLocks(attempt).lockWrittenRows();
        }
    }

    /** As {@link RewriteLocks#lockTables}. */
    public void lockRewrittenTables(List<Integer> storageIds, long snapshotSeqno) {
        held.setBusy(true);
        new RewriteLocks(session, held).lockTables(storageIds, snapshotSeqno);
    }

    /** Call it before each attempt of a client's statement. */
    public void beginAttempt(StatementAttempt attempt) {
        checkHeld();
        held.setBusy(true);
        statementAttempt = attempt;
        if (statementLocks != null) {
            statementLocks.beginAttempt(attempt);
        }
    }

    /** Returns whether the transaction or its running statement has reserved rows. */
    public boolean holdsLocks() {
        return held.getGrantCount() > 0 || (statementLocks != null && statementLocks.hasGrant());
    }

    /** Throws 40001 if the transaction is known to have lost its locks, and otherwise restarts its idle time. */
    public void checkHeld() {
        if (held.isLost()) {
            throw RowLockCertifier.createLostLocksError();
        }
        held.restartIdleTime();
    }

    /** As {@link StatementLocks#prepareStreaming}. */
    public void prepareStreaming(StatementResult rows) {
        if (statementLocks != null) {
            statementLocks.prepareStreaming(rows);
        }
    }

    /** As {@link StatementLocks#prepareRestart}. */
    public void prepareRestart(RecordingTransaction recording, Runnable snapshotAdvance, BlockingMode mode) {
        if (statementLocks != null) {
            statementLocks.prepareRestart(visibility, recording, snapshotAdvance, mode);
        } else {
            snapshotAdvance.run();
        }
        if (weakLocks != null) {
            weakLocks.prepareRestart(visibility, recording, mode);
        }
    }

    /** As {@link StatementLocks#awaitsUnchangedRows}. */
    boolean awaitsUnchangedRows(RecordingTransaction recording) {
        return statementLocks != null && statementLocks.awaitsUnchangedRows(recording);
    }

    /** Returns whether a commit without writes must not simply succeed, because the transaction may have lost its locks. */
    public boolean mayHaveLostLocks() {
        return held.isLost() || (held.getGrantCount() > 0 && !session.manager.lease.isCurrent());
    }

    @Override
    public void completeAttempt() {
        StatementLocks operation = operationLocks;
        operationLocks = null;
        if (operation != null) {
            operation.completeAttempt();
        }
        StatementAttempt attempt = statementAttempt;
        if (attempt == null || !attempt.isInStatementLoop()) {
            return;
        }
        if (attempt.getRecording().getWriteCount() > attempt.getWriteStart() && getPolicy() == RowLockPolicy.WAIT) {
            getStatementLocks(attempt).lockWrittenRows();
        }
        if (statementLocks != null) {
            statementLocks.completeAttempt();
        } else if (needsWeakLocks(attempt)) {
            weakLocks = weakLocks != null ? weakLocks : new WeakLocks(session, held);
            weakLocks.restartIfContended(attempt);
        }
        hasStatementSucceeded = true;
    }

    private boolean needsWeakLocks(StatementAttempt attempt) {
        RecordingTransaction recording = attempt.getRecording();
        return getPolicy() == RowLockPolicy.WAIT
                && (recording.getWriteCount() > 0 || held.getGrantCount() > 0)
                && recording.isRecording()
                && attempt.isRestartable()
                && requireNonNull(attempt.findStatement()).isReadOnly()
                && !attempt.hasSideEffects()
                && !session.client.hasSentTransactionEnd();
    }

    /** The error may stem from a row as it was before its present holder. */
    @Override
    public void handleAttemptError(SqlException error) {
        if (statementLocks != null
                && statementAttempt != null
                && statementAttempt.isInStatementLoop()
                && !FINAL_ERROR_CLASSES.contains(error.state().code().substring(0, 2))) {
            statementLocks.restartIfUnreserved();
        }
    }

    @Override
    public int createSavepoint() {
        held.restartIdleTime();
        return held.getGrantCount();
    }

    @Override
    public void rollbackTo(Savepoint savepoint, RollbackCause cause) {
        operationLocks = null;
        hasStatementSucceeded = false;
        held.releaseGrantsFrom(savepoint.mark());
    }

    @Override
    public void endStatement() {
        if (statementLocks != null) {
            statementLocks.endStatement(hasStatementSucceeded);
        }
        if (weakLocks != null) {
            weakLocks.endRequest();
        }
        statementLocks = null;
        statementAttempt = null;
        hasStatementSucceeded = false;
        held.setBusy(false);
    }

    @Override
    public void prepareCommit(CommitBuilder commit) {
        checkHeld();
        held.setBusy(true);
        commit.setRowLocks(getPolicy() == RowLockPolicy.OFF, session.id, held.listTickets());
        if (weakLocks != null) {
            commit.setWeakLockTickets(List.copyOf(weakLocks.getTickets()));
        }
    }

    @Override
    public void complete(CommitResult result) {
        held.releaseGrantsFrom(0);
        if (weakLocks != null) {
            weakLocks.releaseLocks();
        }
    }
}
