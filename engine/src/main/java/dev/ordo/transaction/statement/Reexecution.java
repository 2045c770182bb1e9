package dev.ordo.transaction.statement;

import dev.ordo.engine.SiteServices;
import dev.ordo.sql.PreparedSql;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.statemachine.CapturedValues;
import dev.ordo.statemachine.ClusterRecord;
import dev.ordo.statemachine.Invocation;
import dev.ordo.statemachine.Read;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Snapshot;
import dev.ordo.transaction.readset.BuiltInQueries;
import dev.ordo.transaction.record.CapturedStatement;
import dev.ordo.transaction.record.QueryResult;
import dev.ordo.transaction.record.RecordingTransaction;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Runs a transaction's statements again at its origin, on the latest snapshot and with their captured inputs. Unlike
 * replay it may use all of SQL, and it yields a new read set. It succeeds only if every result stays the same.
 */
final class Reexecution {
    /** Runs one statement as the next step of transaction. */
    @FunctionalInterface
    interface StepRunner {
        QueryResult runStep(
                PreparedSql statement,
                @Nullable Object[] parameters,
                RecordingTransaction transaction,
                BlockingMode mode);
    }

    private final SiteServices site;
    private final OriginContext context;

    /** The inputs of the steps that only their SQL bars from replay, such as queries of the catalog. */
    private @Nullable IdentityHashMap<RecordingTransaction.StepEnd, CapturedStatement> deniedStatements;

    /** The steps that call site functions. They are not repeated, but kept if no change can affect them. */
    private @Nullable IdentityHashMap<RecordingTransaction.StepEnd, PreparedSql> siteFunctionStatements;

    Reexecution(SiteServices site, OriginContext context) {
        this.site = site;
        this.context = context;
    }

    /** Notes the inputs of the last step of transaction. */
    void addDeniedStatement(RecordingTransaction transaction, CapturedStatement statement) {
        if (transaction.isReplayable()) {
            deniedStatements = deniedStatements != null ? deniedStatements : new IdentityHashMap<>();
            deniedStatements.put(transaction.getSteps().getLast(), statement);
            if (!statement.statement().isReadOnly()) {
                transaction.lastDeniedUpdateIndex = transaction.getStepCount() - 1;
            }
        }
    }

    /** Notes the statement of the last step of transaction, which has not queried the catalog. */
    void addSiteFunctionStatement(RecordingTransaction transaction, PreparedSql statement) {
        if (transaction.isRecording() && transaction.isReplayable()) {
            siteFunctionStatements = siteFunctionStatements != null ? siteFunctionStatements : new IdentityHashMap<>();
            siteFunctionStatements.put(transaction.getSteps().getLast(), statement);
        }
    }

    /** Returns whether any schema change aborts the commit of transaction, although another execution may pass it. */
    boolean mayRepeatAfterAbort(RecordingTransaction transaction) {
        return deniedStatements != null
                && transaction.catalogReads.dependsOnAllObjects()
                && !transaction.hasStructuralWrites()
                && !transaction.isLarge();
    }

    /** Returns whether a schema change is bound to abort transaction, because replay cannot check all of its steps. */
    boolean isNeededToCommit(RecordingTransaction transaction, BlockingMode mode) {
        if (deniedStatements == null) {
            return false;
        }
        try (Snapshot latest = site.store.acquireSnapshot()) {
            return !Read.isCatalogUnchanged(latest, transaction.getSnapshotSeqno(), mode);
        }
    }

    /** Returns the replacement of transaction, which is then released, or null if there is none. It may block. */
    @Nullable
    RecordingTransaction tryReplace(RecordingTransaction transaction, StepRunner runner) {
        if (transaction.isSnapshotPinned()
                || transaction.hasStreamingResults()
                || !transaction.isRecording()
                || !transaction.isReplayable()
                || !transaction.getSteps().stream()
                        .allMatch(step ->
                                findRepeatableStatement(step) != null || findBuiltInQuery(step, transaction) != null)) {
            return null;
        }
        Snapshot latest = site.store.acquireSnapshot();
        RecordingTransaction replacement =
                new RecordingTransaction(site, transaction.client, latest, latest, BlockingMode.BLOCKING, false);
        RecordingTransaction unused = replacement;
        try {
            for (RecordingTransaction.StepEnd step : transaction.getSteps()) {
                if (replacement.getStepCount() <= transaction.getReceivedStepCount()) {
                    replacement.markResultsReceived();
                }
                CapturedStatement captured = findRepeatableStatement(step);
                if (captured == null) {
                    site.catalogStore.load(replacement);
                    replacement.endStep(step.statement(), step.replayObstacle());
                    addSiteFunctionStatement(replacement, Objects.requireNonNull(findBuiltInQuery(step, transaction)));
                    continue;
                }
                replacement.setWriteForbidden(captured.isWriteForbidden());
                PreparedSql statement = captured.statement();
                byte[] expectedDigest = Invocation.computeResultDigest(
                        statement, captured.result().getBuffered(), null, ClusterRecord.SUPPORTED_VERSION);
                context.setRepeatedValues(captured.capturedValues());
                QueryResult result =
                        runner.runStep(statement, captured.parameters(), replacement, BlockingMode.BLOCKING);
                result.close();
                result.setOriginal(captured.result());
                if (!result.isBuffered()
                        || !Arrays.equals(
                                expectedDigest,
                                Invocation.computeResultDigest(
                                        statement, result.getBuffered(), null, ClusterRecord.SUPPORTED_VERSION))) {
                    return null;
                }
            }
            replacement.requestIdSteps.or(transaction.requestIdSteps);
            replacement.escrowReads.certifyStepsFrom(transaction.getReceivedStepCount());
            replacement.markResultsReceived();
            replacement.setWriteForbidden(transaction.isWriteForbidden());
            unused = transaction;
            return replacement;
        } catch (SqlException e) {
            throw new SqlException(
                            SqlState.SERIALIZATION_FAILURE,
                            "could not serialize access: an earlier statement would now fail with SQLSTATE " + e.code(),
                            e)
                    .withHint("Retry the transaction.");
        } finally {
            context.setRepeatedValues(null);
            unused.releaseSnapshot();
            unused.releaseResources();
        }
    }

    private @Nullable PreparedSql findBuiltInQuery(
            RecordingTransaction.StepEnd step, RecordingTransaction transaction) {
        PreparedSql statement = siteFunctionStatements == null ? null : siteFunctionStatements.get(step);
        return statement != null && BuiltInQueries.usesNoObject(statement, transaction.loadCommittedCatalog())
                ? statement
                : null;
    }

    private @Nullable CapturedStatement findRepeatableStatement(RecordingTransaction.StepEnd step) {
        CapturedStatement statement =
                step.statement() != null || deniedStatements == null ? step.statement() : deniedStatements.get(step);
        return statement == null
                        || step.hasUnrecordedReads()
                        || statement.hasNotices()
                        || statement.hasValue(
                                tag -> tag == CapturedValues.SETTING || tag == CapturedValues.FINAL_CONSTRAINT_MODES)
                        || !statement.hasSettingsOf(context)
                ? null
                : statement;
    }
}
