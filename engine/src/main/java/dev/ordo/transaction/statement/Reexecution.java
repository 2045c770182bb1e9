package dev.ordo.transaction.statement;

import static java.util.Objects.requireNonNull;

import dev.ordo.sql.PreparedSql;
import dev.ordo.sql.ProcedureProgress;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.statemachine.certification.Read;
import dev.ordo.statemachine.message.CapturedValues;
import dev.ordo.statemachine.message.Invocation;
import dev.ordo.statemachine.version.ClusterVersion;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Snapshot;
import dev.ordo.transaction.client.RowLockPolicy;
import dev.ordo.transaction.escrow.EscrowReads;
import dev.ordo.transaction.lock.RowLockParticipant;
import dev.ordo.transaction.participant.CommitResult;
import dev.ordo.transaction.readset.BuiltInQueries;
import dev.ordo.transaction.readset.NameLookups;
import dev.ordo.transaction.record.CapturedStatement;
import dev.ordo.transaction.record.NonReplayableSteps;
import dev.ordo.transaction.record.QueryResult;
import dev.ordo.transaction.record.RecordedStep;
import dev.ordo.transaction.record.RecordingTransaction;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Runs a transaction's statements again at its origin, on the latest snapshot and with their captured inputs. Unlike
 * replay it may use all of SQL, and it yields a new read set. It succeeds only if every result stays the same.
 */
public final class Reexecution {
    private final OriginContext context;
    private final StatementExecutor executor;
    private final RecordingTransaction original;

    public Reexecution(OriginContext context, StatementExecutor executor, RecordingTransaction original) {
        this.context = context;
        this.executor = executor;
        this.original = original;
    }

    /** Returns whether any schema change aborts the commit of transaction, although another execution may pass it. */
    public static boolean mayRepeatAfterAbort(RecordingTransaction transaction, OriginContext context) {
        return ((NonReplayableSteps.hasDeniedStatement(transaction)
                                && (transaction.usedCatalog.dependsOnWholeCatalog()
                                        || transaction.usedCatalog.hasCatalogLookups()))
                        || hasNameLookups(context))
                && !transaction.hasStructuralWrites()
                && !transaction.isLarge();
    }

    /** Returns whether a schema change is bound to abort transaction, because replay cannot check all of its steps. */
    public static boolean isNeededToCommit(RecordingTransaction transaction, OriginContext context, BlockingMode mode) {
        boolean repeatsAfterAnyChange = NonReplayableSteps.hasDeniedStatement(transaction) || hasNameLookups(context);
        if (!repeatsAfterAnyChange && !NonReplayableSteps.hasSiteFunctionStatement(transaction)) {
            return false;
        }
        try (Snapshot latest = transaction.database.store.acquireSnapshot()) {
            return !Read.isCatalogUnchanged(latest, transaction.getSnapshotSeqno(), mode)
                    && (repeatsAfterAnyChange || hasChangedObject(transaction, latest, mode));
        }
    }

    private static boolean hasChangedObject(RecordingTransaction transaction, Snapshot latest, BlockingMode mode) {
        Catalog used = transaction.database.loadCatalog(transaction.getSnapshot(), mode);
        Catalog current = transaction.database.loadCatalog(latest, mode);
        return transaction.usedCatalog.getUsedObjectOids().stream()
                .anyMatch(oid -> !Objects.equals(used.findObject(oid), current.findObject(oid)));
    }

    /** Returns the replacement of the original execution, which has then ended, or null if there is none. It may block. */
    public @Nullable RecordingTransaction tryReplace() {
        if (original.isSnapshotPinned()
                || original.hasStreamingResults()
                || !original.isReplayable()
                || !original.getSteps().stream()
                        .allMatch(step -> findRepeatableStatement(step) != null
                                || findBuiltInQuery(step) != null
                                || NameLookups.isCertifiedStep(step))) {
            return null;
        }
        Snapshot latest = original.database.store.acquireSnapshot();
        RecordingTransaction replacement = context.beginExecution(latest, latest, false);
        RecordingTransaction unused = replacement;
        ProcedureProgress progress = context.findProcedureProgress();
        ProcedureProgress.Boundary originalEnd = progress == null ? null : progress.end;
        Runnable sequenceRestoration = context.session.getSequences().saveValues();
        Runnable checkRestoration = context.getDeferredConstraints().saveChecks();
        try {
            for (int index = 0; index < original.getStepCount(); index++) {
                if (index <= original.getReceivedStepCount()) {
                    replacement.markResultsReceived();
                }
                if (original.usesRequestId(index)) {
                    replacement.markRequestIdUsed(index);
                }
                if (!tryRepeatStep(original.getSteps().get(index), replacement)) {
                    return null;
                }
            }
            EscrowReads.of(replacement).certifyStepsFrom(original.getReceivedStepCount());
            replacement.markResultsReceived();
            replacement.setWriteForbidden(original.isWriteForbidden());
            unused = original;
            return replacement;
        } catch (SqlException e) {
            throw new SqlException(
                            SqlState.SERIALIZATION_FAILURE,
                            "could not serialize access: an earlier statement would now fail with SQLSTATE " + e.code(),
                            e)
                    .withHint("Retry the transaction.");
        } finally {
            StatementNotices notices = context.participants.find(StatementNotices.class);
            if (notices != null) {
                notices.endReexecution(unused.equals(replacement));
            }
            if (unused.equals(replacement)) {
                sequenceRestoration.run();
                checkRestoration.run();
                if (progress != null) {
                    progress.end = originalEnd;
                }
            }
            unused.releaseSnapshot();
            unused.releaseResources();
            unused.complete(CommitResult.Discarded.SUPERSEDED);
        }
    }

    /** Adds step to replacement, and returns whether its result is the same. */
    private boolean tryRepeatStep(RecordedStep step, RecordingTransaction replacement) {
        if (NameLookups.isCertifiedStep(step)) {
            return true;
        }
        CapturedStatement captured = findRepeatableStatement(step);
        if (captured == null) {
            replacement.database.loadCatalog(replacement);
            replacement.endStep(step.statement(), step.nonReplayableReason());
            NonReplayableSteps.of(replacement).addSiteFunctionStatement(requireNonNull(findBuiltInQuery(step)));
            return true;
        }
        replacement.setWriteForbidden(captured.isWriteForbidden());
        PreparedSql statement = captured.statement();
        QueryResult result = executor.runAttempt(replacement, BlockingMode.BLOCKING, () -> {
            context.getAttempt().repeatValues(captured.capturedValues());
            return executor.runStatement(
                    executor.planStatement(statement, false, replacement), captured.parameters(), replacement);
        });
        executor.steps.endStep(captured.parameters(), result, replacement);
        result.close();
        result.setOriginal(captured.result());
        return result.isBuffered()
                && Arrays.equals(computeDigest(statement, captured.result()), computeDigest(statement, result));
    }

    private static byte[] computeDigest(PreparedSql statement, QueryResult result) {
        return Invocation.computeResultDigest(statement, result.getBuffered(), null, ClusterVersion.SUPPORTED);
    }

    private @Nullable PreparedSql findBuiltInQuery(RecordedStep step) {
        PreparedSql statement = NonReplayableSteps.of(original).findSiteFunctionStatement(step);
        return statement != null && BuiltInQueries.usesNoObject(statement, original.loadCommittedCatalog())
                ? statement
                : null;
    }

    private @Nullable CapturedStatement findRepeatableStatement(RecordedStep step) {
        CapturedStatement statement = step.statement() != null
                ? step.statement()
                : NonReplayableSteps.of(original).findDeniedStatement(step);
        return statement == null
                        || (step.hasUnrecordedReads()
                                && RowLockParticipant.getPolicy(context.client, context.getClusterVersion())
                                        == RowLockPolicy.OFF)
                        || statement.hasNotices()
                        || statement.hasValue(
                                tag -> tag == CapturedValues.SETTING || tag == CapturedValues.FINAL_CONSTRAINT_MODES)
                        || !statement.hasSettingsOf(context)
                ? null
                : statement;
    }

    private static boolean hasNameLookups(OriginContext context) {
        return context.participants.find(NameLookups.class) != null;
    }
}
