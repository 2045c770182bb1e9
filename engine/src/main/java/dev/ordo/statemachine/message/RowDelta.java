package dev.ordo.statemachine.message;

import static java.util.Objects.requireNonNull;

import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.sql.codec.RowColumns;
import dev.ordo.statemachine.certification.Read;
import dev.ordo.statemachine.certification.Write;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.StoreReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Says that the row of a step's write at writeIndex lacks some large columns, which are as in the stored row. The step has read the value of
 * that row, so certification covers them. See journal/decisions/row-deltas.md.
 *
 * @param columnIds those of the omitted columns, in ascending order
 */
@SuppressWarnings("ArrayRecordComponent")
public record RowDelta(int writeIndex, int[] columnIds) {
    /** Sending a smaller column costs about as much as reading its row on the apply thread. */
    public static final int MIN_COLUMN_BYTES = 256;

    /** Returns steps without the large columns that their updates keep. rowFinder returns a table's row in their snapshot, or null. */
    public static List<Step> omitKeptColumns(List<Step> steps, Function<byte[], byte @Nullable []> rowFinder) {
        List<Step> result = new ArrayList<>(steps);
        for (int index = 0; index < steps.size(); index++) {
            result.set(index, omitKeptColumns(steps.get(index), steps.subList(0, index), rowFinder));
        }
        return result;
    }

    private static Step omitKeptColumns(
            Step step, List<Step> earlierSteps, Function<byte[], byte @Nullable []> rowFinder) {
        List<Write> writes = step.writes();
        List<RowDelta> deltas = new ArrayList<>(0);
        for (int index = 0; index < writes.size(); index++) {
            byte[] key = writes.get(index).key();
            byte[] row = writes.get(index).value();
            if (row == null || row.length < MIN_COLUMN_BYTES || !readsStoredRow(step, earlierSteps, key)) {
                continue;
            }
            byte[] storedRow = rowFinder.apply(key);
            int[] columnIds =
                    storedRow == null ? new int[0] : RowColumns.findEqualColumns(row, storedRow, MIN_COLUMN_BYTES);
            if (columnIds.length > 0) {
                writes = deltas.isEmpty() ? new ArrayList<>(writes) : writes;
                writes.set(index, new Write(key, RowColumns.removeColumns(row, columnIds), null));
                deltas.add(new RowDelta(index, columnIds));
            }
        }
        return deltas.isEmpty() ? step : step.withWrites(writes, deltas);
    }

    private static boolean readsStoredRow(Step step, List<Step> earlierSteps, byte[] key) {
        for (Read read : step.reads()) {
            if (read.kind() == Read.Kind.VALUE && read.coversKey(key)) {
                return earlierSteps.stream().noneMatch(earlier -> earlier.hasWriteIn(read));
            }
        }
        return false;
    }

    /** Returns commit, whose reads must be unchanged in state, with whole rows. */
    public static Message.Commit restoreRows(Message.Commit commit, StoreReader state) {
        List<Step> steps = null;
        for (int index = 0; index < commit.steps().size(); index++) {
            Step step = commit.steps().get(index);
            if (!step.deltas().isEmpty()) {
                List<Write> writes = new ArrayList<>(step.writes());
                for (RowDelta delta : step.deltas()) {
                    delta.restoreRow(
                            writes,
                            requireNonNull(state.get(delta.getKey(step), BlockingMode.BLOCKING))
                                    .value());
                }
                steps = steps != null ? steps : new ArrayList<>(commit.steps());
                steps.set(index, step.withWrites(writes, List.of()));
            }
        }
        return steps == null ? commit : commit.withSteps(steps);
    }

    public byte[] getKey(Step step) {
        return step.writes().get(writeIndex).key();
    }

    /** Returns whether its row among writes, those of its step after a partial replay, has all omitted columns again. */
    public boolean isRestored(List<Write> writes) {
        return RowColumns.hasColumns(requireNonNull(writes.get(writeIndex).value()), columnIds);
    }

    /** Adds the omitted columns that its row among writes still lacks, from storedRow. */
    public void restoreRow(List<Write> writes, byte[] storedRow) {
        Write write = writes.get(writeIndex);
        writes.set(
                writeIndex,
                new Write(
                        write.key(),
                        RowColumns.addMissingColumns(requireNonNull(write.value()), storedRow, columnIds),
                        null));
    }

    static void encodeDeltas(ByteWriter out, List<RowDelta> deltas) {
        out.writeVarInt(deltas.size());
        deltas.forEach(delta -> StepTrace.encodeIndexes(out.writeVarInt(delta.writeIndex), delta.columnIds));
    }

    static List<RowDelta> decodeDeltas(ByteReader in) {
        RowDelta[] deltas = new RowDelta[in.readVarInt()];
        Arrays.setAll(deltas, _ -> new RowDelta(in.readVarInt(), StepTrace.decodeIndexes(in)));
        return Arrays.asList(deltas);
    }
}
