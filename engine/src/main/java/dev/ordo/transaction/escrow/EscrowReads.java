package dev.ordo.transaction.escrow;

import dev.ordo.sql.EscrowWrites;
import dev.ordo.sql.ResultColumn;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Column;
import dev.ordo.sql.catalog.Table;
import dev.ordo.statemachine.certification.TableWatches;
import dev.ordo.statemachine.certification.Write;
import dev.ordo.statemachine.message.EscrowCapture;
import dev.ordo.transaction.participant.RollbackCause;
import dev.ordo.transaction.participant.Savepoint;
import dev.ordo.transaction.participant.TransactionParticipant;
import dev.ordo.transaction.record.CapturedStatement;
import dev.ordo.transaction.record.RecordedStep;
import dev.ordo.transaction.record.RecordingTransaction;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Tracks the escrow values that a transaction has returned to its client, and captures its later writes of them. */
public final class EscrowReads implements TransactionParticipant {
    /** A result column that copies an escrow column of rows. */
    private record Exposure(
            int stepIndex, int resultIndex, int storageId, EscrowWrites.ColumnId column, ReturnedRows rows) {}

    /** A result column that copies a column with {@link Column.Escrow#OVERWRITE}. */
    private record OverwriteRead(int stepIndex, int resultIndex, int resultColumnCount, EscrowWrites.ColumnId column) {}

    private final RecordingTransaction transaction;
    private final List<OverwriteRead> overwriteReads = new ArrayList<>();
    private final List<Exposure> exposures = new ArrayList<>();
    /** The rows for which a change without a new value is recorded, as for a deletion. */
    private final Set<ByteBuffer> clearedRowKeys = new HashSet<>();

    private int examinedStepCount;

    private EscrowReads(RecordingTransaction transaction) {
        this.transaction = transaction;
    }

    public static EscrowReads of(RecordingTransaction transaction) {
        EscrowReads known = transaction.participants.find(EscrowReads.class);
        return known != null ? known : transaction.participants.add(new EscrowReads(transaction));
    }

    /** Returns the recorder for the running statement, or null if no earlier one has returned an escrow value. */
    public @Nullable Recorder createRecorder() {
        examineNewSteps();
        return exposures.isEmpty() || !transaction.isReplayable() ? null : new Recorder();
    }

    /** Returns what the replay of a step needs, or null if that is nothing. */
    public @Nullable EscrowCapture createCapture(int stepIndex, EscrowWrites.@Nullable Recorder writes) {
        examineNewSteps();
        if (exposures.isEmpty() && overwriteReads.isEmpty()) {
            return null;
        }
        BitSet resultColumns = new BitSet();
        for (OverwriteRead read : overwriteReads) {
            if (read.stepIndex() == stepIndex) {
                resultColumns.set(read.resultIndex());
                resultColumns.set(read.resultColumnCount() + read.resultIndex());
            }
        }
        for (Exposure exposure : exposures) {
            if (exposure.stepIndex() == stepIndex && !hasUnrecordedMove(exposure)) {
                resultColumns.set(exposure.resultIndex());
            }
        }
        if (writes instanceof Recorder recorder) {
            return new EscrowCapture(resultColumns, recorder.readColumns, recorder.changes);
        }
        // A statement that has changed no row may do so in replay.
        List<EscrowWrites.ColumnId> readColumns = listReadColumns(stepIndex);
        return resultColumns.isEmpty() && readColumns.isEmpty()
                ? null
                : new EscrowCapture(resultColumns, readColumns, List.of());
    }

    /** A trigger or a generated column can change a key. A later write under the new key would not count as following a read. */
    private boolean hasUnrecordedMove(Exposure exposure) {
        int firstWriteIndex = transaction.getSteps().get(exposure.stepIndex()).writeEnd();
        for (Write write : transaction.getWrites(firstWriteIndex, transaction.getWriteCount())) {
            if (write.value() == null
                    && TableWatches.getStorageId(write.key()) == exposure.storageId()
                    && !clearedRowKeys.contains(ByteBuffer.wrap(write.key()))) {
                return true;
            }
        }
        return false;
    }

    /** Has the escrow values certified that the steps from stepIndex on have returned. */
    public void certifyStepsFrom(int stepIndex) {
        examineNewSteps();
        exposures.removeIf(exposure -> exposure.stepIndex() >= stepIndex);
    }

    public boolean hasRead(ResultColumn column) {
        EscrowWrites.ColumnId id = new EscrowWrites.ColumnId(column.tableOid(), column.columnId());
        return listReadColumns(examinedStepCount).contains(id)
                || overwriteReads.stream().anyMatch(read -> read.column().equals(id));
    }

    /** Forgets the undone steps. Their reads are then certified. */
    @Override
    public void rollbackTo(Savepoint savepoint, RollbackCause cause) {
        exposures.removeIf(exposure -> exposure.stepIndex() >= savepoint.stepCount());
        overwriteReads.removeIf(read -> read.stepIndex() >= savepoint.stepCount());
        examinedStepCount = Math.min(examinedStepCount, savepoint.stepCount());
    }

    private List<EscrowWrites.ColumnId> listReadColumns(int stepCount) {
        return exposures.stream()
                .filter(exposure -> exposure.stepIndex() < stepCount)
                .map(Exposure::column)
                .distinct()
                .toList();
    }

    private void examineNewSteps() {
        List<RecordedStep> steps = transaction.getSteps();
        for (; examinedStepCount < steps.size() && transaction.isReplayable(); examinedStepCount++) {
            RecordedStep step = steps.get(examinedStepCount);
            CapturedStatement captured = step.statement();
            if (captured == null || captured.result().getBuffered().rows().isEmpty()) {
                continue;
            }
            Catalog catalog = transaction.loadCommittedCatalog();
            List<ResultColumn> columns = captured.statement().getColumns();
            for (int index = 0; index < columns.size(); index++) {
                int columnId = columns.get(index).columnId();
                if (!(catalog.findObject(columns.get(index).tableOid()) instanceof Table table)) {
                    continue;
                }

                Column.Escrow escrow = findEscrow(table, columnId);
                if (escrow == Column.Escrow.OVERWRITE) {
                    overwriteReads.add(new OverwriteRead(
                            examinedStepCount,
                            index,
                            columns.size(),
                            new EscrowWrites.ColumnId(table.oid(), columnId)));
                } else if (escrow != null) {
                    exposures.add(new Exposure(
                            examinedStepCount,
                            index,
                            table.storageId(),
                            new EscrowWrites.ColumnId(table.oid(), columnId),
                            new ReturnedRows(transaction, table, examinedStepCount, captured, index)));
                }
            }
        }
    }

    private static Column.@Nullable Escrow findEscrow(Table table, int columnId) {
        for (Column column : table.columns()) {
            if (column.id() == columnId) {
                return column.escrow();
            }
        }
        return null;
    }

    /** Records the writes of one statement. */
    public final class Recorder implements EscrowWrites.Recorder {
        private final List<EscrowWrites.ColumnId> readColumns = listReadColumns(examinedStepCount);
        private final List<EscrowWrites.Change> changes = new ArrayList<>();

        @Override
        public List<EscrowWrites.ColumnId> getReadColumns() {
            return readColumns;
        }

        @Override
        public void recordChange(
                EscrowWrites.ColumnId column,
                byte[] rowKey,
                @Nullable BigDecimal oldValue,
                @Nullable BigDecimal newValue) {
            if (!transaction.isReplayable()) {
                return;
            }
            if (newValue == null) {
                clearedRowKeys.add(ByteBuffer.wrap(rowKey));
            }
            Predicate<Exposure> isOfRow = exposure -> exposure.column().equals(column)
                    && exposure.rows().getStatus(rowKey) != ReturnedRows.Status.NOT_RETURNED;
            // The client cannot have computed newValue from a result that is still held, so that one is certified.
            exposures.removeIf(isOfRow.and(exposure -> exposure.stepIndex() >= transaction.getReceivedStepCount()));
            // If the client may or may not have seen the row, the change has no new value, so replay requires the old
            // one.
            boolean isReturned = exposures.stream()
                    .anyMatch(exposure -> exposure.column().equals(column)
                            && exposure.rows().getStatus(rowKey) == ReturnedRows.Status.RETURNED);
            changes.add(
                    exposures.stream().anyMatch(isOfRow)
                            ? new EscrowWrites.Change(
                                    rowKey, column.columnId(), true, oldValue, isReturned ? newValue : null)
                            : new EscrowWrites.Change(rowKey, column.columnId(), false, null, null));
        }
    }
}
