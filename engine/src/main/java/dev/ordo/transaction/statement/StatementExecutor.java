package dev.ordo.transaction.statement;

import com.google.common.collect.Lists;
import dev.ordo.sql.DeferredConstraints;
import dev.ordo.sql.PlannedExecution;
import dev.ordo.sql.PreparedSql;
import dev.ordo.sql.ResultColumn;
import dev.ordo.sql.StatementResult;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.trace.StatementTrace;
import dev.ordo.sql.type.SqlType;
import dev.ordo.statemachine.message.BufferedResult;
import dev.ordo.statemachine.message.CapturedValues;
import dev.ordo.statemachine.version.ClusterVersion;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.SnapshotExpiredException;
import dev.ordo.storage.WouldBlockException;
import dev.ordo.transaction.activity.HeapEstimates;
import dev.ordo.transaction.lock.RowLockParticipant;
import dev.ordo.transaction.participant.RollbackCause;
import dev.ordo.transaction.readset.NameLookups;
import dev.ordo.transaction.record.QueryResult;
import dev.ordo.transaction.record.RecordingTransaction;
import dev.ordo.transaction.record.StatementAttempt;
import dev.ordo.transaction.retry.StatementAbort;
import dev.ordo.transaction.retry.StatementRestart;
import dev.ordo.transaction.snapshot.LocalDatabase;
import dev.ordo.transaction.snapshot.StateConfirmation;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs the attempts of one transaction's statements: each atomically, and with its result buffered or streamed. */
public final class StatementExecutor {
    private static final int MAX_BUFFERED_ROW_COUNT = 1000;
    private static final int MAX_BUFFERED_BYTES = 1 << 20;

    public final StepRecorder steps;
    private final OriginContext context;
    private final StateConfirmation confirmation;
    private @Nullable List<StreamingResult> streamingResults;
    private @Nullable SqlException staleWarning;

    public StatementExecutor(OriginContext context, StateConfirmation confirmation) {
        this.context = context;
        this.confirmation = confirmation;
        this.steps = new StepRecorder(context);
    }

    /** Marks the next attempt's result as stale. */
    public void setStaleWarning(SqlException warning) {
        staleWarning = warning;
    }

    /**
     * Runs work as one attempt: with all of its writes or none. If it throws {@link WouldBlockException} or {@link StatementRestart}, it
     * has left no trace at all.
     */
    public <T extends @Nullable Object> T runAttempt(
            RecordingTransaction current, BlockingMode mode, Supplier<T> work) {
        TransactionSavepoint start = new TransactionSavepoint(context, current);
        StatementAttempt attempt = context.beginAttempt(current, mode);
        attempt.initialConstraintModes = start.constraintModes;
        try {
            T result = completeWork(current, work);
            confirmation.requireConfirmed(current.getSnapshotSeqno(), mode);
            attempt.keepChanges();
            endAttempt(current);
            return result;
        } catch (RuntimeException | StackOverflowError e) {
            if (e instanceof WouldBlockException || (e instanceof StatementRestart && attempt.isRestartable())) {
                attempt.undoChanges();
                start.restoreState(context, current, RollbackCause.STATEMENT_RESTART);
                staleWarning = null;
                throw e;
            }
            attempt.recordFailure(e);
            start.restoreState(
                    context,
                    current,
                    e instanceof StatementAbort ? RollbackCause.STATEMENT_ABORT : RollbackCause.STATEMENT_FAILURE);
            endAttempt(current);
            if (e instanceof StatementAbort abort) {
                throw abort.error;
            }
            if (e instanceof SnapshotExpiredException expired) {
                throw LocalDatabase.createSnapshotExpiredError(expired);
            }
            throw e;
        } finally {
            context.getBudget().releaseMemory();
        }
    }

    private <T extends @Nullable Object> T completeWork(RecordingTransaction current, Supplier<T> work) {
        T result;
        try {
            result = work.get();
        } catch (SqlException e) {
            current.participants.handleAttemptError(e);
            context.participants.handleAttemptError(e);
            throw e;
        }
        StatementNotices notices = context.participants.find(StatementNotices.class);
        if (notices != null && context.getAttempt().isInStatementLoop()) {
            notices.checkNoticesRepeated();
        }
        current.participants.completeAttempt();
        context.participants.completeAttempt();
        return result;
    }

    /** Sends the notices of an attempt that has completed or failed. */
    private void endAttempt(RecordingTransaction current) {
        DeferredConstraints constraints = context.findDeferredConstraints();
        if (constraints != null && constraints.hasForcedChecks()) {
            // Replay could not repeat, at this point, the checks that earlier statements have deferred.
            current.disableReplay("the transaction has run SET CONSTRAINTS ... IMMEDIATE");
        }
        if (staleWarning != null) {
            context.client.sendStaleWarning(staleWarning);
            staleWarning = null;
        }
        StatementNotices notices = context.participants.find(StatementNotices.class);
        if (notices != null) {
            notices.sendHeldNotices(context.getAttempt());
        }
    }

    /** Returns whether the last attempt has had no effect outside the transaction. */
    public boolean isRepeatable() {
        return !context.getAttempt().hasSideEffects() && !steps.hasRaisedNotices();
    }

    /** Returns whether the last attempt has read more rows than it may on an event loop. */
    public boolean isLong() {
        return context.getBudget().isLong();
    }

    /** Plans statement for current. Unless allowsNewColumns, it throws 0A000 if the result's columns have changed. */
    public PlannedExecution planStatement(
            PreparedSql statement, boolean allowsNewColumns, RecordingTransaction current) {
        PlannedExecution planned = statement.planExecution(current, context);
        if (!allowsNewColumns) {
            statement.checkColumns(planned.getStatement().getColumns());
        }
        return ReleaseRouting.routeExecution(planned, current, context);
    }

    /** Call it inside {@link #runAttempt}. */
    public QueryResult runStatement(
            PlannedExecution planned, @Nullable Object[] parameters, RecordingTransaction current) {
        PreparedSql statement = planned.getStatement();
        checkBoundNames(statement, parameters, current);
        StatementTrace trace = current.beginTrace(statement.isReadOnly());
        if (trace != null) {
            planned.setTrace(trace);
        }
        StatementResult source = planned.execute(parameters);
        List<@Nullable Object[]> rows = statement.returnsRows() ? new ArrayList<>() : List.of();
        long byteCount = 0;
        for (@Nullable Object[] row = fetchRow(source, statement, trace);
                row != null;
                row = fetchRow(source, statement, trace)) {
            rows.add(row);
            byteCount += HeapEstimates.estimateRowBytes(row);
            if (rows.size() > MAX_BUFFERED_ROW_COUNT || byteCount > MAX_BUFFERED_BYTES) {
                context.getAttempt().requireWorker();
                RowLockParticipant rowLocks = context.participants.find(RowLockParticipant.class);
                if (rowLocks != null) {
                    rowLocks.prepareStreaming(source);
                }
                // Its later reads interleave with those of other statements.
                current.disableReplay("a result exceeds maxRowCount=" + MAX_BUFFERED_ROW_COUNT + " or maxByteCount="
                        + MAX_BUFFERED_BYTES);
                return new QueryResult(
                        statement,
                        new BufferedResult(statement.getColumns(), rows, rows.size(), ""),
                        byteCount,
                        openStreamingResult(source, current));
            }
        }
        BufferedResult buffered =
                new BufferedResult(statement.getColumns(), rows, source.getRowCount(), source.getCommandTag());
        source.close();
        context.getAttempt().closeCursors();
        context.getAttempt().trace = current.endTrace();
        return new QueryResult(statement, buffered, byteCount, null);
    }

    private static @Nullable Object @Nullable [] fetchRow(
            StatementResult source, PreparedSql statement, @Nullable StatementTrace trace) {
        if (trace == null) {
            return source.nextRow();
        }
        @Nullable Object[] row = source.nextTracedRow();
        return row == null
                ? null
                : trace.addResultRow(row, Lists.transform(statement.getColumns(), ResultColumn::type));
    }

    private StreamingResult openStreamingResult(StatementResult source, RecordingTransaction current) {
        context.getAttempt().forbidRestart(); // An undone attempt would leave the result open.
        streamingResults = streamingResults != null ? streamingResults : new ArrayList<>();
        return new StreamingResult(source, current, context, streamingResults);
    }

    /** Checks the names and labels that Bind has resolved. Replay repeats the check of the labels. */
    private void checkBoundNames(PreparedSql statement, @Nullable Object[] parameters, RecordingTransaction current) {
        NameLookups lookups = context.participants.find(NameLookups.class);
        if (lookups != null) {
            lookups.checkResults(current);
        }
        List<SqlType> types = statement.getParameterTypes();
        if (!ParameterLabels.hasEnum(types)) {
            return;
        }
        long labelDigest = context.session
                .getParameterLabels()
                .checkLabels(types, parameters, current.database.loadCatalog(current), current);
        if (context.getClusterVersion() >= ClusterVersion.CORRECTIONS) {
            context.getAttempt().captureInput(CapturedValues.PARAMETER_LABELS, labelDigest);
        }
    }

    /** Runs the DECLARE of a {@link VolatileCursor} as a step of current. */
    public QueryResult declareVolatileCursor(
            PreparedSql query,
            @Nullable Object[] parameters,
            boolean allowsNewColumns,
            @Nullable ReplayableCursor replayable,
            RecordingTransaction current,
            BlockingMode mode) {
        VolatileCursor source = runAttempt(current, mode, () -> {
            PlannedExecution planned = planStatement(query, allowsNewColumns, current);
            checkBoundNames(planned.getStatement(), parameters, current);
            return new VolatileCursor(planned, parameters, current, replayable);
        });
        if (replayable == null) {
            current.disableReplay(VolatileCursor.NON_REPLAYABLE_REASON);
            current.endStep(null, VolatileCursor.NON_REPLAYABLE_REASON);
        }
        return new QueryResult(
                source.query,
                new BufferedResult(source.query.getColumns(), List.of(), 0, ""),
                0,
                openStreamingResult(source, current));
    }

    /** Call it when the transaction ends. */
    public void closeStreamingResults() {
        while (streamingResults != null && !streamingResults.isEmpty()) {
            streamingResults.getLast().invalidate();
        }
    }
}
