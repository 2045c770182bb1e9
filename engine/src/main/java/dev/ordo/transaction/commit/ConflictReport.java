package dev.ordo.transaction.commit;

import dev.ordo.sql.ResultColumn;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Column;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.engine.KeyDescription;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.parser.Identifiers;
import dev.ordo.sql.type.TypeKind;
import dev.ordo.statemachine.lock.RowLockCertifier;
import dev.ordo.statemachine.message.BufferedResult;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.message.Outcome;
import dev.ordo.storage.BlockingMode;
import dev.ordo.transaction.activity.StatementTexts;
import dev.ordo.transaction.escrow.EscrowReads;
import dev.ordo.transaction.lock.RowClaims;
import dev.ordo.transaction.lock.RowLockParticipant;
import dev.ordo.transaction.record.CapturedStatement;
import dev.ordo.transaction.record.NonReplayableSteps;
import dev.ordo.transaction.record.RecordedStep;
import dev.ordo.transaction.record.RecordingTransaction;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Explains a transaction's conflict to its client: the statement, the column or the limit of replay, and the remedy. */
final class ConflictReport {
    private static final String RETRY = "Retry the transaction.";
    private static final String EXHAUSTED_SCAN_HINT =
            " SKIP LOCKED ran out of rows, so the transaction depends on the absence of further matches."
                    + " To avoid that, select the keys in an earlier transaction, and lock them with WHERE key = ANY (...) FOR UPDATE SKIP LOCKED.";

    private final RecordingTransaction transaction;
    private final CommitClient client;

    ConflictReport(RecordingTransaction transaction, CommitClient client) {
        this.transaction = transaction;
        this.client = client;
    }

    /** Returns the text of the statement at stepIndex or, if that is -1, of the first that read key. Null if unknown. */
    @Nullable
    String findStatementText(int stepIndex, byte[] key) {
        RecordedStep step = findStep(stepIndex, key);
        if (step != null && step.statement() != null) {
            return step.statement().statement().getText();
        }
        NonReplayableSteps others = transaction.participants.find(NonReplayableSteps.class);
        return step == null || others == null ? null : others.findText(step);
    }

    SqlException createError(Message.Commit commit, Outcome.Conflict conflict, String roleName) {
        SqlException cause = conflict.error();
        // A client with a savepoint may expect to handle the violation inside the transaction, which a retry allows.
        if (cause != null
                && cause.state() == SqlState.UNIQUE_VIOLATION
                && !client.hasSavepoints()
                && !hasReadEscrowColumn(commit)) {
            return cause;
        }
        ContendedKeys keys = new ContendedKeys(transaction.database, client.contexts());
        KeyDescription key = keys.describeKey(conflict.key());
        StringBuilder detail = new StringBuilder("The transaction is aborted because " + conflict.reason());
        boolean isUnreplayable = conflict.reason().equals(Outcome.Conflict.NOT_REPLAYABLE);
        detail.append(isUnreplayable ? ": " + describeNonReplayableReason(conflict.key()) : "");
        detail.append(cause == null ? "." : ": " + cause.getMessage() + ".");
        boolean isLocked = conflict.reason().equals(RowLockCertifier.LOCKED_REASON);
        String hint = isLocked ? RowLockParticipant.WAIT_HINT : RETRY;
        RecordedStep step = findStep(conflict.stepIndex(), conflict.key());
        if (!isLocked && cause == null && conflict.result() == null && step != null && hasExhaustedScan(step)) {
            hint += EXHAUSTED_SCAN_HINT;
        } else if (isUnreplayable) {
            hint += transaction.isReplayable()
                    ? " If it keeps failing, access the contended rows in a statement that can be replayed."
                    : " If it keeps failing, split it into smaller transactions.";
        } else if (conflict.result() != null && step != null && step.statement() != null) {
            ResultColumn column = findChangedColumn(step.statement(), conflict.result());
            detail.append(
                    column == null
                            ? " Its row count has changed."
                            : " Its column \"" + column.name() + "\" has changed.");
            hint += column == null
                    ? ""
                    : suggestRemedy(transaction.database.loadLatestCatalog(BlockingMode.BLOCKING), column);
        }
        String text = findStatementText(conflict.stepIndex(), conflict.key());
        if (text != null) {
            detail.append(" Statement: ").append(StatementTexts.normalize(text));
        }
        return new SqlException(
                        SqlState.SERIALIZATION_FAILURE,
                        (isLocked
                                        ? RowLockParticipant.CONFLICT_PREFIX
                                        : "could not serialize access due to a concurrent update of ")
                                + key.tableName()
                                + (keys.canSeeKey(roleName, key) ? " at " + key.keyText() : ""))
                .withDetail(detail.toString())
                .withHint(hint)
                .withTable(key.tableName());
    }

    private boolean hasExhaustedScan(RecordedStep step) {
        RowClaims claims = transaction.participants.find(RowClaims.class);
        return claims != null && claims.hasExhaustedScan(transaction.getSteps().indexOf(step));
    }

    /** Returns what has prevented the replay of the step that read key. */
    private String describeNonReplayableReason(byte[] key) {
        if (transaction.hasStructuralWrites()) {
            return "the transaction has DDL, TRUNCATE or setval";
        }
        String reason = transaction.findNonReplayableReason();
        if (reason != null) {
            return reason;
        }
        int readStart = 0;
        for (RecordedStep step : transaction.getSteps()) {
            if (step.nonReplayableReason() != null && transaction.hasRead(readStart, step.readEnd(), key)) {
                return step.nonReplayableReason();
            }
            readStart = step.readEnd();
        }
        return "the client has received its notices, or its text or parameters exceed 64 KiB, or its escrow changes 512 KiB";
    }

    private static boolean hasReadEscrowColumn(Message.Commit commit) {
        return commit.steps().stream()
                .anyMatch(step -> step.invocation() != null && step.invocation().returnsEscrowColumn());
    }

    /** Without a stepIndex, it prefers a reader of key that cannot be replayed. */
    private @Nullable RecordedStep findStep(int stepIndex, byte[] key) {
        if (stepIndex >= 0) {
            return transaction.getSteps().get(stepIndex);
        }
        RecordedStep found = null;
        int readIndex = 0;
        for (RecordedStep step : transaction.getSteps()) {
            if ((found == null || (found.statement() != null && step.statement() == null))
                    && transaction.hasRead(readIndex, step.readEnd(), key)) {
                found = step;
            }
            readIndex = step.readEnd();
        }
        return found;
    }

    /** Returns null if the row counts differ. */
    private @Nullable ResultColumn findChangedColumn(CapturedStatement captured, BufferedResult replayed) {
        List<@Nullable Object[]> rows = captured.result().getBuffered().rows();
        EscrowReads escrowReads = transaction.participants.find(EscrowReads.class);
        List<ResultColumn> columns = captured.statement().getColumns();
        for (int rowIndex = 0; rows.size() == replayed.rows().size() && rowIndex < rows.size(); rowIndex++) {
            for (int index = 0; index < columns.size(); index++) {
                if (!Objects.deepEquals(
                                rows.get(rowIndex)[index], replayed.rows().get(rowIndex)[index])
                        && (escrowReads == null || !escrowReads.hasRead(columns.get(index)))) {
                    return columns.get(index);
                }
            }
        }
        return null;
    }

    private static String suggestRemedy(Catalog catalog, ResultColumn changed) {
        String remedy = " To avoid the conflict, do not fetch \"%s\" before the commit".formatted(changed.name());
        TypeKind kind = changed.type().kind();
        if ((kind == TypeKind.INTEGER || kind == TypeKind.NUMERIC)
                && catalog.findObject(changed.tableOid()) instanceof Table table
                && table.indexes().stream()
                        .noneMatch(index ->
                                index.isConstraint() && index.getColumnIds().contains(changed.columnId()))) {
            for (Column column : table.columns()) {
                if (column.id() == changed.columnId() && column.escrow() == null) {
                    return remedy
                            + ". Or, if it is a counter with a CHECK constraint: ALTER TABLE %s ALTER COLUMN %s SET (escrow = true)."
                                    .formatted(Identifiers.quote(table.name()), Identifiers.quote(column.name()));
                }
            }
        }
        return remedy + ".";
    }
}
