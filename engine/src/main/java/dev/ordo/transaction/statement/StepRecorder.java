package dev.ordo.transaction.statement;

import dev.ordo.sql.DeferredConstraints;
import dev.ordo.sql.PreparedSql;
import dev.ordo.statemachine.evaluation.Replayer;
import dev.ordo.statemachine.message.CapturedModes;
import dev.ordo.statemachine.message.CapturedValues;
import dev.ordo.statemachine.message.StatementDefinition;
import dev.ordo.statemachine.version.ClusterVersion;
import dev.ordo.transaction.activity.HeapEstimates;
import dev.ordo.transaction.activity.StatementTexts;
import dev.ordo.transaction.lock.RowClaims;
import dev.ordo.transaction.readset.FilteredScans;
import dev.ordo.transaction.record.CapturedStatement;
import dev.ordo.transaction.record.NonReplayableSteps;
import dev.ordo.transaction.record.QueryResult;
import dev.ordo.transaction.record.RecordingTransaction;
import dev.ordo.transaction.record.StatementAttempt;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Turns each completed statement of a transaction into a step, with its inputs if replay can repeat it. */
public final class StepRecorder {
    /** A transaction whose results exceed this size stops keeping them, and is not replayed. */
    private static final int MAX_RETAINED_BYTES = 1 << 20;

    /** The same for its parameters and the plans of its long statements. */
    private static final int MAX_CAPTURED_BYTES = 8 << 20;

    /** Shorter statements usually share a cached plan. */
    private static final int LONG_TEXT_LENGTH = 2048;

    /** Replay delays all commits at every site, so it is not offered once a transaction has executed for this long. */
    private static final long MAX_REPLAYED_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final OriginContext context;
    private long retainedByteCount;
    private long capturedByteCount;
    private long traceByteCount;

    /** The total duration of the captured statements. */
    private long executionNanos;

    StepRecorder(OriginContext context) {
        this.context = context;
    }

    /** Returns an estimate of the heap that the statements' inputs and results take. */
    public long getHeldByteCount() {
        return Math.min(retainedByteCount, MAX_RETAINED_BYTES)
                + Math.min(capturedByteCount, MAX_CAPTURED_BYTES)
                + traceByteCount;
    }

    /** Makes the client's statement that has just produced result a step of current. */
    public void recordStatement(@Nullable Object[] parameters, QueryResult result, RecordingTransaction current) {
        if (current.isRecording() && capturedByteCount <= MAX_CAPTURED_BYTES) {
            PreparedSql statement = result.getStatement();
            capturedByteCount += HeapEstimates.estimateRowBytes(parameters)
                    + (statement.getText().length() > LONG_TEXT_LENGTH
                            ? HeapEstimates.estimateStatementBytes(statement)
                            : HeapEstimates.getLargePlanBytes(statement));
            if (capturedByteCount > MAX_CAPTURED_BYTES) {
                current.disableReplay("the statements and parameters exceed maxByteCount=" + MAX_CAPTURED_BYTES);
            }
        }
        endStep(parameters, result, current);
    }

    /** The same for a statement whose parameters are counted already. */
    void endStep(@Nullable Object[] parameters, QueryResult result, RecordingTransaction current) {
        traceByteCount = current.getTraceByteCount();
        retainedByteCount += result.isBuffered() ? result.getBufferedBytes() : 0;
        if (retainedByteCount > MAX_RETAINED_BYTES) {
            current.disableReplay("the results exceed maxByteCount=" + MAX_RETAINED_BYTES);
        }
        StatementAttempt attempt = context.getAttempt();
        PreparedSql statement = result.getStatement();
        if (current.isRecording()) {
            checkReplayLimits(statement, attempt, current);
        }
        CapturedStatement captured = current.isRecording() && !attempt.isReplayDisabled()
                ? captureStatement(parameters, result, current)
                : null;
        FilteredScans scans = current.participants.find(FilteredScans.class);
        if (scans != null) {
            scans.keepScan(statement, attempt.hasSideEffects(), () -> captureStatement(parameters, result, current));
        }
        current.endStep(attempt.isReplayDenied() ? null : captured, attempt.findNonReplayableReason());
        if (!current.isReplayable()) {
            return;
        }
        SiteFunctionEffects calls = context.participants.find(SiteFunctionEffects.class);
        if (calls != null && calls.hasCalledFunction() && !attempt.hasQueriedCatalog()) {
            NonReplayableSteps.of(current).addSiteFunctionStatement(statement);
        }
        if ((captured == null || attempt.isReplayDenied()) && !StatementTexts.mayHoldPassword(statement)) {
            NonReplayableSteps.of(current).addStatement(statement.getText(), captured);
        }
    }

    boolean hasRaisedNotices() {
        StatementNotices notices = context.participants.find(StatementNotices.class);
        return notices != null && notices.byteCount > 0;
    }

    private void checkReplayLimits(PreparedSql statement, StatementAttempt attempt, RecordingTransaction current) {
        if (!statement.isReadOnly() && current.isWriteForbidden()) {
            attempt.denyReplay("a volatile function in read-only mode");
        }
        if (context.findDeferredConstraints() != null) {
            captureModes(CapturedValues.INITIAL_CONSTRAINT_MODES, attempt.initialConstraintModes, attempt);
            captureModes(CapturedValues.FINAL_CONSTRAINT_MODES, context.getConstraintModes(), attempt);
        }
        FilteredScans scans = current.participants.find(FilteredScans.class);
        long omittedRowCount = scans == null ? 0 : scans.getOmittedRowCount();
        if (omittedRowCount == 0) {
            executionNanos += context.getBudget().getElapsedNanos() - attempt.getWaitNanos();
        }
        RowClaims claims = current.participants.find(RowClaims.class);
        if (executionNanos > MAX_REPLAYED_NANOS) {
            attempt.disableReplay("the transaction's statements exceed maxMillis=" + MAX_REPLAYED_NANOS / 1_000_000);
        } else if (context.getBudget().getRowCount() - omittedRowCount > Replayer.MAX_ROW_COUNT) {
            attempt.disableReplay("it exceeds maxRowCount=" + Replayer.MAX_ROW_COUNT);
        } else if (context.getClusterVersion()
                < StatementDefinition.getMinClusterVersion(context.getIntervalStyle(), context.getDateOrder())) {
            attempt.disableReplay("not all sites support its DateStyle or IntervalStyle");
        } else if (claims != null && !claims.isReplayable()) {
            attempt.disableReplay("its SKIP LOCKED has skipped claimed rows");
        } else if (StatementTexts.mayHoldPassword(statement)) {
            // A block that skips its CREATE ROLE changes no catalog, but its text must not enter the log either.
            attempt.disableReplay("it may contain a password");
        }
    }

    private void captureModes(long tag, DeferredConstraints.Modes modes, StatementAttempt attempt) {
        if (modes.equals(DeferredConstraints.Modes.INITIAL)) {
            return;
        }
        if (context.getClusterVersion() < ClusterVersion.CAPTURED_MODES) {
            attempt.disableReplay("it follows SET CONSTRAINTS");
        }
        CapturedModes.encodeModes(modes).forEach(value -> attempt.captureInput(tag, value));
    }

    private CapturedStatement captureStatement(
            @Nullable Object[] parameters, QueryResult result, RecordingTransaction current) {
        return new CapturedStatement(
                result.getStatement(),
                parameters,
                context.getRoleName(),
                context.getSearchPath(),
                context.getTimeZone(),
                context.getIntervalStyle(),
                context.getDateOrder(),
                context.getAttempt().copyCapturedValues(),
                result,
                context.getAttempt().escrowRecorder,
                hasRaisedNotices(),
                current.isWriteForbidden(),
                context.getAttempt().trace);
    }
}
