package dev.ordo.transaction.lock;

import static java.util.Objects.requireNonNull;

import dev.ordo.sql.PreparedSql;
import dev.ordo.sql.TransactionLocks;
import dev.ordo.sql.error.SqlException;
import dev.ordo.statemachine.lock.LockTable;
import dev.ordo.statemachine.message.CapturedValues;
import dev.ordo.statemachine.version.ClusterVersion;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Snapshot;
import dev.ordo.storage.WouldBlockException;
import dev.ordo.transaction.activity.SessionActivity;
import dev.ordo.transaction.participant.CommitBuilder;
import dev.ordo.transaction.participant.CommitResult;
import dev.ordo.transaction.participant.RollbackCause;
import dev.ordo.transaction.participant.Savepoint;
import dev.ordo.transaction.participant.TransactionParticipant;
import dev.ordo.transaction.readset.BuiltInQueries;
import dev.ordo.transaction.record.RecordingTransaction;
import dev.ordo.transaction.record.StatementAttempt;
import dev.ordo.transaction.retry.StatementAbort;
import dev.ordo.transaction.retry.StatementRestart;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A transaction's use of its session's advisory and table locks. The next attempt of a statement takes over the locks of the
 * undone one, and the commit requires that the session still holds them all.
 */
public final class LockParticipant implements TransactionParticipant {
    public final LockVisibility visibility = new LockVisibility();

    /** Runs before an attempt waits for an advisory lock. It may restart the statement. */
    Consumer<StatementAttempt> waitPreparation = _ -> {};

    private final LockManager manager;
    private final AdvisoryLocks locks;

    /** Returns the error with which a state refuses the transaction's request id, or null. */
    private final Function<Snapshot, @Nullable SqlException> requestIdCheck;

    /** The locks that the running attempt has acquired. */
    private final List<AdvisoryLocks.Lock> acquiredLocks = new ArrayList<>();

    /** The locks of earlier attempts that this one has not asked for yet. */
    private final List<AdvisoryLocks.Lock> inheritedLocks = new ArrayList<>();

    /** The locks that {@link #deferringAttempt} has asked for. They are requested together at its end, and the statement then runs again. */
    private final List<AdvisoryLocks.Lock> deferredLocks = new ArrayList<>();

    private @Nullable StatementAttempt deferringAttempt;

    /** Null until the running statement has requested its deferred locks. */
    private @Nullable AdvisoryLockBatch batch;

    /** Whether the client has asked for an advisory lock, or its session held a lock before. LOCK TABLE and DDL take others. */
    private boolean hasClientLocks;

    public LockParticipant(
            LockManager manager, AdvisoryLocks locks, Function<Snapshot, @Nullable SqlException> requestIdCheck) {
        this.manager = manager;
        this.locks = locks;
        this.requestIdCheck = requestIdCheck;
        this.hasClientLocks = locks.holdsAnyLock();
    }

    /** Returns whether it holds advisory locks, all of which stand for tables. */
    public boolean holdsOnlyTableLocks() {
        return !hasClientLocks && locks.getTransactionLockCount() > 0;
    }

    /** Returns whether it holds a lock, and has read a snapshot without the writes of the previous holder. */
    public boolean needsCertification(RecordingTransaction recording) {
        return visibility.missesPredecessor(recording) && locks.getTransactionLockCount() > 0;
    }

    LockSession getSession() {
        return locks.session;
    }

    public boolean acquireTransactionLock(
            @Nullable Object[] key, boolean isShared, boolean waits, StatementAttempt attempt) {
        long lockId = LockTable.computeLockId(key);
        long call = CapturedValues.describeLock(lockId, isShared, waits);
        AdvisoryLocks.Lock lock = new AdvisoryLocks.Lock(lockId, isShared, AdvisoryLocks.Scope.TRANSACTION);
        boolean wasGranted = attempt.getRepeatedValue(CapturedValues.ADVISORY_LOCK, ~call) == call;
        boolean wasRefused = attempt.getRepeatedValue(CapturedValues.ADVISORY_LOCK, call) == ~call;
        // A re-execution may be discarded, so it must not wait for a lock that its transaction has not asked for.
        boolean isUnrequested = attempt.isReexecution() && !wasGranted && !wasRefused && !locks.holdsLock(lock);
        if (isUnrequested && !(TransactionLocks.isRelationKey(key) && acquireLock(lock, false, attempt))) {
            attempt.checkSessionUseAllowed("this lock");
        }
        // A table's lock is no side effect: a retry of the transaction releases it, and takes it again.
        if (!TransactionLocks.isRelationKey(key)) {
            attempt.recordSideEffect();
            hasClientLocks = true;
        }
        // As in replay, a refusal is an input: the session may hold the lock by now.
        boolean isAcquired = !wasRefused && acquireLock(lock, waits, attempt);
        attempt.captureValue(CapturedValues.ADVISORY_LOCK, isAcquired ? call : ~call);
        return isAcquired;
    }

    /** Returns whether the session holds lock. */
    public boolean acquireLock(AdvisoryLocks.Lock lock, boolean waits, StatementAttempt attempt) {
        hasClientLocks |= lock.scope() == AdvisoryLocks.Scope.SESSION;
        try {
            return acquireOrInheritLock(lock, waits, attempt);
        } catch (SqlException e) {
            throw holdsOnlyTableLocks() ? LockTable.translateTableLockLoss(e) : e;
        }
    }

    private boolean acquireOrInheritLock(AdvisoryLocks.Lock lock, boolean waits, StatementAttempt attempt) {
        attempt.requireWorker();
        attempt.checkEffectsAllowed();
        if (waits && tryDeferLock(lock, attempt)) {
            return true;
        }

        acquireDeferredLocks();
        if (attempt.isInStatementLoop() && tryInheritLock(lock, waits)) {
            return true;
        }
        if (waits && batch == null && !locks.holdsLock(lock)) {
            waitPreparation.accept(attempt);
        }

        int lockCount = locks.getTransactionLockCount();
        long startNanos = manager.scheduler.getNanoTime();
        LockWait granted = attempt.isInStatementLoop() ? takeBatchGrant(lock) : null;
        LockWait.Status grant = granted != null ? locks.addGrant(lock, granted) : locks.acquire(lock, waits);
        attempt.excludeWait(manager.scheduler.getNanoTime() - startNanos);
        if (grant == LockWait.Status.REFUSED) {
            return false;
        }
        if (attempt.isInStatementLoop()
                && (lock.scope() == AdvisoryLocks.Scope.SESSION || locks.getTransactionLockCount() > lockCount)) {
            acquiredLocks.add(lock);
        }
        RecordingTransaction recording = attempt.findRecording();
        if (recording != null) {
            PreparedSql statement = attempt.findStatement();
            visibility.handleGrant(
                    recording,
                    lock,
                    grant == LockWait.Status.GRANTED_AFTER_WAIT,
                    catalog -> attempt.hasQueriedCatalog()
                            || statement == null
                            || !BuiltInQueries.usesNoObject(statement, catalog));
            SqlException refusal = requestIdCheck.apply(
                    Objects.requireNonNullElse(recording.getGrantSnapshot(), recording.getSnapshot()));
            if (refusal != null) {
                throw new StatementAbort(refusal);
            }
        }
        return true;
    }

    /** A query that uses no object has read nothing under its locks, so it can ask for all of them before it has one. */
    private boolean tryDeferLock(AdvisoryLocks.Lock lock, StatementAttempt attempt) {
        if (lock.scope() != AdvisoryLocks.Scope.TRANSACTION
                || batch != null
                || !attempt.isRestartable()
                || deferredLocks.size() == AdvisoryLockBatch.MAX_LOCK_COUNT) {
            return false;
        }
        if (locks.holdsLock(lock) || deferredLocks.contains(lock)) {
            return deferringAttempt != null;
        }

        if (deferringAttempt == null
                && (manager.database.getClusterVersion() < ClusterVersion.ROW_LOCKS
                        || attempt.isReplayDisabled()
                        || !acquiredLocks.isEmpty()
                        || !BuiltInQueries.usesNoObject(
                                requireNonNull(attempt.findStatement()),
                                attempt.getRecording().loadCurrentCatalog()))) {
            return false;
        }
        deferringAttempt = attempt;
        return deferredLocks.add(lock);
    }

    /** Acquires the deferred locks, if there are any, by a restart of the statement if possible. Call it before an effect outside the transaction. */
    public void acquireDeferredLocks() {
        StatementAttempt attempt = deferringAttempt;
        if (attempt == null) {
            return;
        }

        List<AdvisoryLocks.Lock> requested = List.copyOf(deferredLocks);
        forgetDeferredLocks();
        if (attempt.isRestartable()) {
            RecordingTransaction recording = attempt.getRecording();
            batch = locks.requestBatch(
                    requested, recording.hasReadRows() ? recording.getSnapshotSeqno() : Long.MAX_VALUE);
            throw new StatementRestart(batch.completion, true, StatementLocks.createChangedRowError());
        }
        requested.forEach(lock -> acquireLock(lock, true, attempt));
    }

    private void forgetDeferredLocks() {
        deferringAttempt = null;
        deferredLocks.clear();
    }

    private @Nullable LockWait takeBatchGrant(AdvisoryLocks.Lock lock) {
        LockWait granted = batch == null ? null : batch.takeGrant(lock);
        if (batch != null && granted == null && !locks.holdsLock(lock)) {
            batch.withdrawRequests(); // Holding the others during a wait would break the statement's lock order.
        }
        return granted;
    }

    /** Reports that the running statement waits for condition, and returns as {@link SuspendedStatements#suspendStatement} does. */
    public CompletableFuture<?> suspendStatement(CompletableFuture<?> condition) {
        locks.session.client.reportWait(
                batch != null ? SessionActivity.WaitEvent.ADVISORY_LOCK : SessionActivity.WaitEvent.ROW_LOCK);
        return manager.suspendedStatements.suspendStatement(locks.session, condition);
    }

    /** Returns whether the awaited lock has passed from a holder whose writes recording must see, and if so, makes {@link LockVisibility#catchUp} require that. */
    public boolean prepareCatchUp(
            @Nullable RowLockParticipant rowLocks, RecordingTransaction recording, BlockingMode mode) {
        if (!locks.session.hasNewHolder()) {
            return false;
        }
        if (mode == BlockingMode.NON_BLOCKING) {
            throw WouldBlockException.INSTANCE;
        }

        locks.session.waitWithNewHolder = null;
        if (rowLocks != null && rowLocks.awaitsUnchangedRows(recording)) {
            return false;
        }
        visibility.compareWithLatestState(recording);
        visibility.requireCatchUp();
        return true;
    }

    @Override
    public void completeAttempt() {
        acquireDeferredLocks();
    }

    /** As {@link AdvisoryLocks#release}, but it blocks until other sessions can take the lock. */
    public boolean releaseLock(AdvisoryLocks.Lock lock) {
        if (!acquiredLocks.remove(lock)) {
            inheritedLocks.remove(lock);
        }
        boolean wasHeld = locks.release(lock);
        locks.getLastRelease().join();
        return wasHeld;
    }

    /** Returns whether an earlier attempt has acquired lock, which then counts as acquired by this one. */
    private boolean tryInheritLock(AdvisoryLocks.Lock lock, boolean waits) {
        if (waits && !inheritedLocks.contains(lock)) {
            releaseInheritedLocks(); // Holding them during a wait would break the statement's lock order.
        }
        return inheritedLocks.remove(lock) && acquiredLocks.add(lock);
    }

    /** Releases the locks that only undone attempts have asked for, of which the client knows nothing. */
    private void releaseInheritedLocks() {
        inheritedLocks.forEach(locks::undoAcquisition);
        inheritedLocks.clear();
    }

    @Override
    public int createSavepoint() {
        return locks.getTransactionLockCount();
    }

    @Override
    public void rollbackTo(Savepoint savepoint, RollbackCause cause) {
        forgetDeferredLocks();
        switch (cause) {
            case STATEMENT_RESTART, STATEMENT_ABORT -> {
                inheritedLocks.addAll(acquiredLocks);
                acquiredLocks.clear();
            }
            case STATEMENT_FAILURE -> {}
            case SAVEPOINT -> locks.releaseTransactionLocks(savepoint.mark());
        }
    }

    @Override
    public void endStatement() {
        if (batch != null) {
            batch.withdrawRequests();
            batch = null;
        }
        releaseInheritedLocks();
        acquiredLocks.clear();
    }

    @Override
    public void prepareCommit(CommitBuilder commit) {
        locks.addGuards(commit);
    }

    @Override
    public void complete(CommitResult result) {
        locks.releaseTransactionLocks(0);
    }
}
