package dev.ordo.sql.trace;

import static java.util.Objects.requireNonNull;

import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.sql.codec.KeyCodec;
import dev.ordo.sql.codec.RowCodec;
import dev.ordo.sql.codec.ValueCodec;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.function.FunctionContext;
import dev.ordo.sql.keyspace.KeyValueTransaction;
import dev.ordo.sql.replay.ValueCosts;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TypeKind;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Partial replay of one statement: evaluates the part of its trace that depends on changed rows, directly on the {@link TraceFormat}. It
 * needs no catalog and no plan, and writes nothing.
 */
public final class TraceInterpreter {
    /** The replacement of the statement's write at index. */
    @SuppressWarnings("ArrayRecordComponent")
    public record PatchedWrite(int index, byte[] key, byte @Nullable [] value) {}

    /**
     * How a full replay would differ from the first execution.
     *
     * @param writes in the order of their indexes
     * @param resultRows empty if the result stands
     */
    public record Patch(List<PatchedWrite> writes, List<SqlType> resultTypes, List<@Nullable Object[]> resultRows) {}

    /** Says that the statement may take another path than its first execution did. */
    private static final class GuardFailure extends RuntimeException {
        private static final long serialVersionUID = 1;

        GuardFailure() {
            super(null, null, false, false);
        }
    }

    private final byte[] program;
    private final ByteReader in;
    private final TracedStep step;
    private final int[] readIndexes;
    private final BitSet changedRows;
    private final KeyValueTransaction state;
    private final FunctionContext context;
    private final byte[] @Nullable [] rows;
    private int[] operatorOffsets = {};
    private int[] nodeOffsets = {};
    private boolean[] affectedNodes = {};
    private @Nullable Object[] nodeValues = {};

    /**
     * @param readIndexes by row of the trace: its read in step
     * @param changedRows the rows that may differ from those of the first execution. An index beyond them says that an input key
     * may have been inserted or deleted. All other reads of step must be unchanged
     * @param state the state before the statement
     */
    public TraceInterpreter(
            byte[] program,
            TracedStep step,
            int[] readIndexes,
            BitSet changedRows,
            KeyValueTransaction state,
            FunctionContext context) {
        this.program = program;
        this.in = new ByteReader(program);
        this.step = step;
        this.readIndexes = readIndexes;
        this.changedRows = changedRows;
        this.state = state;
        this.context = context;
        this.rows = new byte[readIndexes.length][];
    }

    /** Returns the patch, or null if the statement needs a full replay. That also raises its error, if it has one. */
    public @Nullable Patch computePatch() {
        try {
            checkRows();
            evaluateNodes();
            List<PatchedWrite> writes = computeWrites(computeKeys());
            int rowCount = in.readVarInt();
            List<SqlType> types = rowCount == 0 ? List.of() : TypeCodec.decodeTypes(in);
            return new Patch(writes, types, computeResult(rowCount, types));
        } catch (GuardFailure | SqlException _) {
            return null;
        }
    }

    private static void checkGuard(boolean condition) {
        if (!condition) {
            throw new GuardFailure();
        }
    }

    private static <T> T checkPresent(@Nullable T value) {
        if (value == null) {
            throw new GuardFailure();
        }
        return value;
    }

    private ByteReader openReader(int offset) {
        return new ByteReader(program, offset, program.length - offset);
    }

    private byte[] getRow(int rowIndex) {
        byte[] row = rows[rowIndex];
        if (row == null) {
            row = checkPresent(state.get(requireNonNull(step.getReadKey(readIndexes[rowIndex]))));
            rows[rowIndex] = row;
        }
        return row;
    }

    private void checkRows() {
        for (int rowIndex = 0; rowIndex < rows.length; rowIndex++) {
            int[] columnIds = new int[in.readVarInt()];
            for (int i = 0; i < columnIds.length; i++) {
                columnIds[i] = in.readVarInt();
            }
            int start = in.skip(in.readVarInt());
            if (changedRows.get(rowIndex)) {
                byte[] digest = TraceFormat.computeDigest(getRow(rowIndex), columnIds);
                checkGuard(Arrays.equals(digest, 0, digest.length, program, start, in.position()));
            }
        }
    }

    private void evaluateNodes() {
        operatorOffsets = new int[in.readVarInt()];
        for (int i = 0; i < operatorOffsets.length; i++) {
            operatorOffsets[i] = in.position();
            in.skip(in.readVarInt());
        }
        nodeOffsets = new int[in.readVarInt()];
        affectedNodes = new boolean[nodeOffsets.length];
        nodeValues = new Object[nodeOffsets.length];
        for (int index = 0; index < nodeOffsets.length; index++) {
            nodeOffsets[index] = in.position();
            affectedNodes[index] = skipNode();
            if (affectedNodes[index]) {
                var _ = getNodeValue(index);
            }
        }
    }

    /** Passes a node, and returns whether it depends on a changed row. */
    private boolean skipNode() {
        int header = in.readVarInt();
        if (header != TraceFormat.COLUMN_NODE) {
            return skipOperands(in.readVarInt() + (header & 1));
        }
        boolean isAffected = changedRows.get(in.readVarInt());
        in.readVarInt();
        var _ = TypeCodec.decodeType(in);
        return isAffected;
    }

    private boolean skipOperands(int operandCount) {
        boolean isAffected = false;
        for (int i = 0; i < operandCount; i++) {
            int header = in.readVarInt();
            if ((header & 1) == 0) {
                in.skip(header >>> 1);
            } else {
                isAffected |= affectedNodes[header >>> 1];
            }
        }
        return isAffected;
    }

    private Object getNodeValue(int nodeIndex) {
        Object value = nodeValues[nodeIndex];
        if (value == null) {
            ByteReader node = openReader(nodeOffsets[nodeIndex]);
            int header = node.readVarInt();
            value = header == TraceFormat.COLUMN_NODE ? readColumn(node) : evaluateOperation(header, node);
            nodeValues[nodeIndex] = value;
        }
        return value;
    }

    private Object readColumn(ByteReader node) {
        byte[] row = getRow(node.readVarInt());
        RowCodec.ColumnCursor columns = new RowCodec.ColumnCursor(row);
        checkGuard(columns.seekColumn(node.readVarInt()));
        SqlType type = TypeCodec.decodeType(node);
        if (type.scalarType().kind() == TypeKind.JSONB) {
            context.chargeCost(ValueCosts.estimateJsonRowCost(row.length));
        }
        Object value = checkPresent(columns.decodeValue(type));
        TracedOperator.chargeValue(value, context);
        return value;
    }

    private Object evaluateOperation(int header, ByteReader node) {
        TracedOperator operator = TracedOperator.decode(
                openReader(operatorOffsets[(header >>> 1) - 1]).readSizedBytes());
        node.readVarInt();
        Object result = checkPresent(operator.apply(context, readOperands(node, operator.operandTypes)));
        if ((header & 1) != 0) {
            ByteWriter actual = new ByteWriter(16);
            ValueCodec.encodeNonNull(actual, operator.resultType, result);
            int start = node.skip(node.readVarInt() >>> 1);
            checkGuard(Arrays.equals(actual.array(), 0, actual.size(), program, start, node.position()));
        }
        return result;
    }

    private @Nullable Object[] readOperands(ByteReader source, List<SqlType> types) {
        @Nullable Object[] operands = new Object[types.size()];
        for (int i = 0; i < operands.length; i++) {
            int header = source.readVarInt();
            if ((header & 1) != 0) {
                operands[i] = getNodeValue(header >>> 1);
            } else if (header != 0) {
                operands[i] = ValueCodec.decodeNonNull(source, types.get(i));
            }
        }
        return operands;
    }

    /** Returns the new keys. The statement's reads give the same answers if those are distinct, and exist as the old ones did. */
    private byte[][] computeKeys() {
        byte[][] keys = new byte[in.readVarInt()][];
        Set<ByteBuffer> distinctKeys = keys.length == 0 ? Set.of() : HashSet.newHashSet(keys.length);
        for (int index = 0; index < keys.length; index++) {
            int reference = in.readVarInt();
            int existence = in.readVarInt();
            byte[] oldKey = (reference & 1) == 0
                    ? requireNonNull(step.getReadKey(reference >>> 1))
                    : step.getWriteKey(reference >>> 1);
            byte[] key = applySplices(oldKey);
            checkGuard(key.length <= KeyCodec.MAX_KEY_BYTES && distinctKeys.add(ByteBuffer.wrap(key)));
            if (existence != TraceFormat.EXISTENCE_UNKNOWN
                    && (changedRows.length() > rows.length || !Arrays.equals(key, oldKey))) {
                checkGuard(state.exists(key) == (existence == TraceFormat.EXISTENCE_PRESENT));
            }
            keys[index] = key;
        }
        return keys;
    }

    /** Reads the splices of original, and returns that very array if none is affected. */
    private byte[] applySplices(byte[] original) {
        ByteWriter out = null;
        int copiedLength = 0;
        for (int count = in.readVarInt(); count > 0; count--) {
            int offset = in.readVarInt();
            int length = in.readVarInt();
            int nodeIndex = in.readVarInt();
            SqlType type = TypeCodec.decodeType(in);
            int flags = in.readVarInt();
            if (affectedNodes[nodeIndex]) {
                out = out != null ? out : new ByteWriter(original.length + Long.BYTES);
                int start = out.writeBytes(original, copiedLength, offset - copiedLength)
                        .size();
                KeyCodec.encode(out, type, getNodeValue(nodeIndex), (flags & TraceFormat.IS_DESCENDING) != 0, false);
                checkGuard((flags & TraceFormat.HAS_FIXED_LENGTH) == 0 || out.size() - start == length);
                checkGuard(out.size() <= KeyCodec.MAX_KEY_BYTES);
                copiedLength = offset + length;
            }
        }
        return out == null
                ? original
                : out.writeBytes(original, copiedLength, original.length - copiedLength)
                        .toByteArray();
    }

    @SuppressWarnings("ReferenceEquality")
    private List<PatchedWrite> computeWrites(byte[][] keys) {
        List<PatchedWrite> writes = new ArrayList<>(2);
        for (int count = in.readVarInt(); count > 0; count--) {
            int index = in.readVarInt();
            int keyIndex = in.readVarInt() - 1;
            int kind = in.readVarInt();
            byte[] oldKey = step.getWriteKey(index);
            byte[] oldValue = step.getWriteValue(index);
            byte[] key = keyIndex < 0 ? oldKey : keys[keyIndex];
            byte[] value = null;
            if (oldValue == null) {
                in.readVarInt(); // A deletion has no splices.
            } else {
                value = kind == TraceFormat.ENTRY_VALUE
                        ? applySplices(oldValue)
                        : computeRow(oldValue, kind - TraceFormat.FIRST_UPDATED_ROW);
            }
            if (value != oldValue || (keyIndex >= 0 && !Arrays.equals(key, oldKey))) {
                writes.add(new PatchedWrite(index, key, value));
            }
        }
        return writes;
    }

    /** Reads the columns of written, an update of the row at rowIndex unless that is negative. Returns written if it stands. */
    private byte[] computeRow(byte[] written, int rowIndex) {
        boolean hasBaseChanged = rowIndex >= 0 && changedRows.get(rowIndex);
        int start = in.position();
        if (!skipColumns() && !hasBaseChanged) {
            return written;
        }
        ByteReader columns = openReader(start);
        byte[] base = hasBaseChanged ? getRow(rowIndex) : written;
        TracedOperator.chargeValue(base, context);
        RowCodec.ColumnCursor baseColumns = new RowCodec.ColumnCursor(base);
        RowCodec.ColumnCursor writtenColumns = new RowCodec.ColumnCursor(written);
        ByteWriter out = RowCodec.beginRow(new ByteWriter(written.length + Long.BYTES));
        for (int count = columns.readVarInt(); count > 0; count--) {
            int columnId = columns.readVarInt();
            int nodeIndex = columns.readVarInt() - 1;
            SqlType type = nodeIndex < 0 ? null : TypeCodec.decodeType(columns);
            baseColumns.copyColumnsBefore(columnId, out);
            var _ = baseColumns.seekColumn(columnId + 1);
            if (type != null && affectedNodes[nodeIndex]) {
                TracedOperator.chargeValue(getNodeValue(nodeIndex), context);
                RowCodec.encodeColumn(out, columnId, type, getNodeValue(nodeIndex));
            } else if (writtenColumns.seekColumn(columnId)) {
                writtenColumns.copyColumn(out);
            }
        }
        baseColumns.copyColumnsBefore(RowCodec.ColumnCursor.END_ID, out);
        return out.toByteArray();
    }

    private boolean skipColumns() {
        boolean isAffected = false;
        for (int count = in.readVarInt(); count > 0; count--) {
            in.readVarInt();
            int nodeIndex = in.readVarInt() - 1;
            if (nodeIndex >= 0) {
                isAffected |= affectedNodes[nodeIndex];
                var _ = TypeCodec.decodeType(in);
            }
        }
        return isAffected;
    }

    private List<@Nullable Object[]> computeResult(int rowCount, List<SqlType> types) {
        int start = in.position();
        if (!skipOperands(rowCount * types.size())) {
            return List.of();
        }
        ByteReader values = openReader(start);
        List<@Nullable Object[]> resultRows = new ArrayList<>(rowCount);
        for (int i = 0; i < rowCount; i++) {
            resultRows.add(readOperands(values, types));
            TracedOperator.chargeValue(Arrays.asList(resultRows.getLast()), context);
        }
        return resultRows;
    }
}
