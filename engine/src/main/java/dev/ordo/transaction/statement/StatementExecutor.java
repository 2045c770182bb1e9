package dev.ordo.transaction.statement;

import dev.ordo.engine.SiteServices;
import dev.ordo.sql.PlannedExecution;
import dev.ordo.sql.PreparedSql;
import dev.ordo.sql.StatementResult;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.type.SqlType;
import dev.ordo.statemachine.BufferedResult;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.SnapshotExpiredException;
import dev.ordo.storage.WouldBlockException;
import dev.ordo.transaction.activity.HeapEstimates;
import dev.ordo.transaction.record.CapturedStatement;
import dev.ordo.transaction.record.QueryResult;
import dev.ordo.transaction.record.RecordingTransaction;
import dev.ordo.transaction.retry.StatementAbort;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs the statements of one transaction: each atomically, with its result buffered or streamed, and recorded as a step. */
public final class StatementExecutor {
    private static final int MAX_BUFFERED_ROW_COUNT = 1000;
    private static final int MAX_BUFFERED_BYTES = 1 << 20;

    /** A transaction whose results exceed this size stops keeping them, and is not replayed. */
    private static final int MAX_RETAINED_BYTES = 1 << 20;

    /** The same for its parameters and the plans of its long statements. */
    private static final int MAX_CAPTURED_BYTES = 8 << 20;

    /** Shorter statements usually share a cached plan. */
    private static final int LONG_TEXT_LENGTH = 2048;

    private final SiteServices site;
    private final OriginContext context;
    private final Reexecution reexecution;
    private final List<StreamingResult> streamingResults = new ArrayList<>();
    private long retainedByteCount;
    private long capturedByteCount;

    public StatementExecutor(SiteServices site, OriginContext context) {
        this.site = site;
        this.context = context;
        this.reexecution = new Reexecution(site, context);
    }

    /** Returns an estimate of the heap that the statements' inputs and results take. */
    public long getHeldByteCount() {
        return Math.min(retainedByteCount, MAX_RETAINED_BYTES) + Math.min(capturedByteCount, MAX_CAPTURED_BYTES);
    }

    /** Runs work as one statement: all of its writes or none, and no trace at all if it would block. */
    public <T extends @Nullable Object> T runGuarded(
            RecordingTransaction current, BlockingMode mode, Supplier<T> work) {
        current.beginStatement(mode);
        context.beginStatement(current, mode);
        try {
            T result = work.get();
            site.confirmation.requireConfirmed(current.getSnapshotSeqno(), mode);
            context.endStatement();
            return result;
        } catch (WouldBlockException e) {
            current.undoStatement();
            context.undoStatement();
            throw e;
        } catch (RuntimeException | StackOverflowError e) {
            current.failStatement();
            context.endStatement();
            if (e instanceof StatementAbort abort) {
                throw abort.error;
            }
            if (e instanceof SnapshotExpiredException expired) {
                throw createSnapshotExpiredError(expired);
            }
            throw e;
        } finally {
            site.memory.release(context.takeReservedByteCount());
        }
    }

    /** Plans statement for current. Unless allowsNewColumns, it throws 0A000 if the result's columns have changed. */
    public PlannedExecution planStatement(
            PreparedSql statement, boolean allowsNewColumns, RecordingTransaction current) {
        PlannedExecution planned = statement.planExecution(current, context);
        if (!allowsNewColumns) {
            statement.checkColumns(planned.getStatement().getColumns());
        }
        return planned;
    }

    public QueryResult runStatement(
            PlannedExecution planned, @Nullable Object[] parameters, RecordingTransaction current) {
        PreparedSql statement = planned.getStatement();
        checkParameterLabels(statement, parameters, current);
        StatementResult source = planned.execute(parameters);
        List<@Nullable Object[]> rows = statement.returnsRows() ? new ArrayList<>() : List.of();
        long byteCount = 0;
        for (@Nullable Object[] row = source.nextRow(); row != null; row = source.nextRow()) {
            rows.add(row);
            byteCount += HeapEstimates.estimateRowBytes(row);
            if (rows.size() > MAX_BUFFERED_ROW_COUNT || byteCount > MAX_BUFFERED_BYTES) {
                if (current.getReadMode() == BlockingMode.NON_BLOCKING) {
                    throw WouldBlockException.INSTANCE;
                }
                // Its later reads interleave with those of other statements.
                current.disableReplay("a result exceeds maxRowCount=" + MAX_BUFFERED_ROW_COUNT + " or maxByteCount="
                        + MAX_BUFFERED_BYTES);
                return new QueryResult(
                        statement,
                        new BufferedResult(statement.getColumns(), rows, rows.size(), ""),
                        byteCount,
                        new StreamingResult(source, current, context, site.memory, streamingResults));
            }
        }
        BufferedResult buffered =
                new BufferedResult(statement.getColumns(), rows, source.getRowCount(), source.getCommandTag());
        source.close();
        current.closeStatementCursors();
        retainedByteCount += byteCount;
        if (retainedByteCount > MAX_RETAINED_BYTES) {
            current.disableReplay("the results exceed maxByteCount=" + MAX_RETAINED_BYTES);
        }
        return new QueryResult(statement, buffered, byteCount, null);
    }

    private void checkParameterLabels(
            PreparedSql statement, @Nullable Object[] parameters, RecordingTransaction current) {
        List<SqlType> types = statement.getParameterTypes();
        if (ParameterLabels.hasEnum(types)) {
            context.checkParameterLabels(types, parameters, current);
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
        VolatileCursor source = runGuarded(current, mode, () -> {
            PlannedExecution planned = planStatement(query, allowsNewColumns, current);
            checkParameterLabels(planned.getStatement(), parameters, current);
            return new VolatileCursor(planned, parameters, current, replayable);
        });
        if (replayable == null) {
            current.disableReplay(VolatileCursor.REPLAY_OBSTACLE);
            current.endStep(null, VolatileCursor.REPLAY_OBSTACLE);
        }
        return new QueryResult(
                source.query,
                new BufferedResult(source.query.getColumns(), List.of(), 0, ""),
                0,
                new StreamingResult(source, current, context, site.memory, streamingResults));
    }

    /** Makes the statement that has just run a step of current. */
    public void completeStatement(
            PreparedSql statement, @Nullable Object[] parameters, RecordingTransaction current, QueryResult result) {
        if (current.getReadMode() == BlockingMode.BLOCKING) {
            site.longStatements.recordExecution(statement, context.isLong() || !result.isBuffered());
        }
        if (current.isRecording() && capturedByteCount <= MAX_CAPTURED_BYTES) {
            String text = statement.getText();
            capturedByteCount += HeapEstimates.estimateRowBytes(parameters)
                    + (text.length() > LONG_TEXT_LENGTH
                            ? HeapEstimates.estimateStatementBytes(statement)
                            : HeapEstimates.getLargePlanBytes(statement));
            if (capturedByteCount > MAX_CAPTURED_BYTES) {
                current.disableReplay("the statements and parameters exceed maxByteCount=" + MAX_CAPTURED_BYTES);
            }
        }
        endStep(statement, parameters, current, result);
    }

    private void endStep(
            PreparedSql statement, @Nullable Object[] parameters, RecordingTransaction current, QueryResult result) {
        CapturedStatement captured =
                current.isRecording() ? context.captureStatement(statement, parameters, result) : null;
        current.filteredScans.endStatement(statement, () -> context.captureInputs(statement, parameters, result));
        current.endStep(context.isDenied() ? null : captured, context.getReplayObstacle());
        if ((captured == null || context.isDenied()) && current.isRecording() && current.isReplayable()) {
            current.conflictReport.addUnreplayableStatement(statement);
        }
        if (context.hasCalledSiteFunction() && !context.hasQueriedCatalog()) {
            reexecution.addSiteFunctionStatement(current, statement);
        }
        if (captured != null && context.isDenied()) {
            reexecution.addDeniedStatement(current, captured);
        }
    }

    public boolean needsReexecution(RecordingTransaction current, BlockingMode mode) {
        return reexecution.isNeededToCommit(current, mode);
    }

    public boolean mayRepeatAfterAbort(RecordingTransaction current) {
        return reexecution.mayRepeatAfterAbort(current);
    }

    /** As {@link Reexecution#tryReplace}. */
    public @Nullable RecordingTransaction tryReexecute(RecordingTransaction current) {
        return reexecution.tryReplace(current, (statement, parameters, target, mode) -> {
            QueryResult result = runGuarded(
                    target, mode, () -> runStatement(planStatement(statement, false, target), parameters, target));
            endStep(result.getStatement(), parameters, target, result);
            return result;
        });
    }

    public boolean hasStreamingResults() {
        return !streamingResults.isEmpty();
    }

    /** Call it when the transaction ends. */
    public void closeStreamingResults() {
        while (hasStreamingResults()) {
            streamingResults.getLast().invalidate();
        }
    }

    public static SqlException createSnapshotExpiredError(SnapshotExpiredException cause) {
        return new SqlException(
                        SqlState.SERIALIZATION_FAILURE, "transaction aborted: its snapshot has been reclaimed", cause)
                .withHint("Retry the transaction, and keep it shorter.");
    }
}
