package dev.ordo.transaction;

import static java.util.Objects.requireNonNull;

import dev.ordo.coordinator.admission.CostlyUpdateLimiter;
import dev.ordo.coordinator.admission.WorkerWaits;
import dev.ordo.coordinator.commit.Futures;
import dev.ordo.sql.PlannedExecution;
import dev.ordo.sql.PreparedSql;
import dev.ordo.sql.ProcedureProgress;
import dev.ordo.sql.ast.Statement;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.WouldBlockException;
import dev.ordo.transaction.activity.StatementTexts;
import dev.ordo.transaction.client.RowLockPolicy;
import dev.ordo.transaction.commit.DiskFullGuard;
import dev.ordo.transaction.lock.LockParticipant;
import dev.ordo.transaction.lock.RowClaims;
import dev.ordo.transaction.lock.RowLockParticipant;
import dev.ordo.transaction.record.QueryResult;
import dev.ordo.transaction.record.RecordingTransaction;
import dev.ordo.transaction.record.StatementAttempt;
import dev.ordo.transaction.retry.RetryPolicy;
import dev.ordo.transaction.retry.StatementRestart;
import dev.ordo.transaction.retry.StatementSuspension;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The one loop that runs a statement again inside its transaction. An attempt that is undone is followed by another at once, or after the
 * caller has moved to a worker ({@link WouldBlockException}) or has waited ({@link StatementSuspension}), and calls again.
 */
final class StatementLoop {
    /** The part of the bound on waits that a costly update keeps for its execution and its commit. */
    private static final long EXECUTION_RESERVE_NANOS = TimeUnit.MILLISECONDS.toNanos(1100);

    private final TransactionState state;

    // The state of the running statement.
    private int restartCount;
    private boolean hasRefreshedCandidates;
    private @Nullable StatementRestart pendingRestart;

    StatementLoop(TransactionState state) {
        this.state = state;
    }

    /** Runs call until an attempt completes, and makes that one a step. */
    QueryResult execute(StatementCall call, BlockingMode mode) {
        try {
            QueryResult result = mode == BlockingMode.BLOCKING
                            && !call.statement().isReadOnly()
                            && !call.statement().isDdl()
                    ? runUpdateOnWorker(call)
                    : runAttempts(call, mode);
            recordStep(call, result, mode);
            endStatement();
            return result;
        } catch (WouldBlockException | StatementSuspension e) {
            throw e;
        } catch (RuntimeException | StackOverflowError e) {
            endStatement();
            throw e;
        }
    }

    /** Ends the running statement, if there is one, even if its next attempt is due. */
    void endStatement() {
        restartCount = 0;
        hasRefreshedCandidates = false;
        pendingRestart = null;
        if (state.recording != null) {
            state.recording.participants.endStatement();
        }
        state.context.participants.endStatement();
    }

    RecordingTransaction admitStatement(boolean isUpdate, BlockingMode mode) {
        RecordingTransaction current = state.enterStatement(isUpdate, mode);
        if (isUpdate && isRefusable()) {
            state.services.admission().checkFirstWrite();
        }
        return current;
    }

    /** Returns whether an overloaded site may refuse an update: the transaction has neither written nor locked. */
    private boolean isRefusable() {
        RowLockParticipant rowLocks = state.findRowLocks();
        return !state.options.isReadOnly()
                && (state.recording == null || state.recording.getWriteCount() == 0)
                && !state.context.session.holdsLocks()
                && (rowLocks == null || !rowLocks.holdsLocks());
    }

    private QueryResult runUpdateOnWorker(StatementCall call) {
        ProcedureProgress progress = state.context.findProcedureProgress();
        if (progress != null && progress.start != null) {
            return runAttempts(call, BlockingMode.BLOCKING); // A refusal would leave the call partly committed.
        }
        CostlyUpdateLimiter limiter = state.services.admission().costlyUpdates;
        int statementHash = computeCostHash(call.statement());
        CostlyUpdateLimiter.Permit permit =
                restartCount == 0 && isRefusable() ? acquirePermit(limiter, statementHash) : null;
        Runnable release = permit == null ? () -> {} : () -> limiter.releasePermit(permit);
        long startCpuNanos = CostlyUpdateLimiter.getThreadCpuNanos();
        AtomicLong sleepNanos = new AtomicLong();
        try {
            // A statement that waits for a lock or sleeps uses no core.
            QueryResult result =
                    WorkerWaits.callWithWaitAction(release, sleepNanos, () -> runAttempts(call, BlockingMode.BLOCKING));
            limiter.recordCost(statementHash, CostlyUpdateLimiter.measureCostNanos(startCpuNanos, sleepNanos.get()));
            return result;
        } catch (SqlException e) {
            limiter.recordFailure(statementHash, CostlyUpdateLimiter.measureCostNanos(startCpuNanos, sleepNanos.get()));
            throw e;
        } finally {
            release.run();
        }
    }

    /** Statements that differ only in constants or comments share a hash. The body of DO is itself a constant. */
    private static int computeCostHash(PreparedSql statement) {
        if (statement.getStatement() instanceof Statement.Do(String body)) {
            try {
                return StatementTexts.normalize(body).hashCode();
            } catch (SqlException _) {
                // The execution reports the syntax error of body.
            }
        }
        return StatementTexts.getNormalizedText(statement).hashCode();
    }

    private CostlyUpdateLimiter.Permit acquirePermit(CostlyUpdateLimiter limiter, int statementHash) {
        long startNanos = state.services.getNanoTime();
        CostlyUpdateLimiter.Permit permit = limiter.acquirePermit(
                statementHash,
                state.gate.getRemainingNanos() - EXECUTION_RESERVE_NANOS,
                state.context.client::checkInterrupted);
        if (permit == null) {
            throw state.services.admission().createRefusal("its cores are busy with costly updates");
        }
        state.gate.countQueueWait(state.services.getNanoTime() - startNanos);
        return permit;
    }

    private QueryResult runAttempts(StatementCall call, BlockingMode mode) {
        boolean isUpdate = !call.statement().isReadOnly();
        while (true) {
            if (pendingRestart != null) {
                isUpdate |= !pendingRestart.advancesSnapshot;
                prepareRestart(pendingRestart, call.maySuspend() || mode == BlockingMode.NON_BLOCKING, mode);
                pendingRestart = null;
            }
            RecordingTransaction current = admitStatement(isUpdate, mode);
            boolean isAdmittedAsUpdate = isUpdate;
            try {
                QueryResult result = state.executor.<@Nullable QueryResult>runAttempt(
                        current, mode, () -> planAndRun(call, isAdmittedAsUpdate, current));
                if (result != null) {
                    return result;
                }
                isUpdate = true;
            } catch (StatementRestart restart) {
                state.context.getAttempt().forgetUsedObjects();
                restartCount++;
                pendingRestart = restart;
            } catch (WouldBlockException e) {
                state.context.getAttempt().forgetUsedObjects();
                throw e;
            }
        }
    }

    /** Returns null if the current plan of a query may write, so that it must first be admitted as an update. */
    private @Nullable QueryResult planAndRun(StatementCall call, boolean isUpdate, RecordingTransaction current) {
        PlannedExecution planned = state.executor.planStatement(call.statement(), call.allowsNewColumns(), current);
        if (!isUpdate && !planned.getStatement().isReadOnly()) {
            return null;
        }
        StatementAttempt attempt = state.context.getAttempt();
        attempt.setStatement(planned.getStatement());
        attempt.parameters = call.parameters();
        attempt.transactionTimestamp = state.context.getTransactionTimestamp();
        attempt.enterStatementLoop(RetryPolicy.STATEMENT_RESTART.allowsRetry(restartCount + 1), call.forbidsEffects());

        RowLockParticipant rowLocks = isUpdate && state.context.client.getRowLockPolicy() != RowLockPolicy.FAIL
                ? state.context.getRowLocks()
                : state.findRowLocks();
        if (rowLocks != null) {
            rowLocks.beginAttempt(attempt);
        }
        QueryResult result = state.executor.runStatement(planned, call.parameters(), current);
        if (needsCurrentCandidates(attempt, current)) {
            hasRefreshedCandidates = true;
            throw new StatementRestart(
                    Futures.DONE,
                    true,
                    new SqlException(SqlState.SERIALIZATION_FAILURE, "the candidates of SKIP LOCKED have changed"));
        }
        return result;
    }

    /** Returns whether SKIP LOCKED has met rows that are newer than the snapshot, and can run again on the latest state. */
    private boolean needsCurrentCandidates(StatementAttempt attempt, RecordingTransaction current) {
        RowClaims claims = current.participants.find(RowClaims.class);
        return claims != null
                && claims.hasOutdatedCandidates()
                && !hasRefreshedCandidates
                && attempt.isRestartable()
                && state.executor.isRepeatable()
                && state.canAdvanceSnapshot(current);
    }

    private void prepareRestart(StatementRestart restart, boolean maySuspend, BlockingMode mode) {
        while (!restart.condition.isDone()) {
            state.context.client.checkInterrupted();
            state.catchUpWithNewHolder(mode);
            CompletableFuture<?> wakeUp = state.context.getLocks().suspendStatement(restart.condition);
            if (maySuspend) {
                throw new StatementSuspension(wakeUp);
            }
            WorkerWaits.runWait(wakeUp::join);
        }
        Futures.getResult(restart.condition);
        LockParticipant locks = state.context.participants.find(LockParticipant.class);
        if (restart.advancesSnapshot) {
            state.advanceForRestart(mode);
        } else if (locks != null) {
            locks.visibility.requireCatchUp();
        }
    }

    private void recordStep(StatementCall call, QueryResult result, BlockingMode mode) {
        RecordingTransaction current = requireNonNull(state.recording);
        PreparedSql statement = result.getStatement();
        if (state.context.getAttempt().hasRunModification(statement)) {
            state.recordModification(current);
        }
        if (!statement.isReadOnly()) {
            state.mayGrow |= !result.isBuffered() || DiskFullGuard.mayGrow(result.getCommandTag());
            if (state.options.requestId() != null && statement.returnsRows() && result.isBuffered()) {
                state.getRequestIdParticipant().recordResult(current.getStepCount(), result.getBuffered());
            }
        }
        if (mode == BlockingMode.BLOCKING) {
            state.services.longStatements().recordExecution(statement, state.executor.isLong() || !result.isBuffered());
        }
        state.executor.steps.recordStatement(call.parameters(), result, current);
    }
}
