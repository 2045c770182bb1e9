package dev.ordo.sql.trace;

import static java.util.Objects.requireNonNull;

import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.sql.codec.RowCodec;
import dev.ordo.sql.codec.ValueCodec;
import dev.ordo.sql.type.SqlType;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Encodes a finished trace in the {@link TraceFormat}. It folds each value that cannot change into a constant. */
public final class TraceEncoder {
    /** A row that may change without a full replay: the index of its read, and the value that this has returned. */
    @SuppressWarnings("ArrayRecordComponent")
    public record InputRow(int readIndex, byte[] value) {}

    /**
     * An encoded trace, and the rows to which it refers by their indexes.
     *
     * @param keyReadIndexes the reads of the input keys, of which the statement has used only the existence, and replay checks that
     */
    @SuppressWarnings("ArrayRecordComponent")
    public record EncodedTrace(List<InputRow> rows, List<Integer> keyReadIndexes, byte[] program) {}

    /** The elements of a list, before their number is known. */
    private static final class ListWriter {
        final ByteWriter elements = new ByteWriter(64);
        int count;

        ByteWriter beginElement() {
            count++;
            return elements;
        }

        void writeTo(ByteWriter out) {
            out.writeVarInt(count).writeBytes(elements.array(), 0, elements.size());
        }
    }

    private final StatementTrace trace;
    private final TracedStep step;
    private final ByteWriter out = new ByteWriter(128);
    private final List<TracedKey> rows = new ArrayList<>();
    private final List<InputRow> inputRows = new ArrayList<>();
    private final List<Integer> keyReadIndexes = new ArrayList<>(0);
    private final List<TracedOperator> operators = new ArrayList<>();

    private TraceEncoder(StatementTrace trace, TracedStep step) {
        this.trace = trace;
        this.step = step;
    }

    /**
     * Returns the encoding of trace, or null if every change of a read needs a full replay.
     *
     * @param resultTypes the types of the result's columns, or null if the result must stay as it is
     */
    public static @Nullable EncodedTrace encodeTrace(
            StatementTrace trace, TracedStep step, @Nullable List<SqlType> resultTypes) {
        TraceEncoder encoder = new TraceEncoder(trace, step);
        List<@Nullable Object[]> resultRows = encoder.prepareResult(resultTypes);
        encoder.guardUntracedReads();
        encoder.selectRows();
        if (encoder.rows.isEmpty()) {
            return null;
        }
        encoder.encodeRows();
        encoder.encodeNodes();
        if (!encoder.encodeKeys()) {
            return null;
        }
        encoder.encodeWrites();
        encoder.encodeResult(resultRows, resultTypes);
        return new EncodedTrace(encoder.inputRows, encoder.keyReadIndexes, encoder.out.toByteArray());
    }

    private List<@Nullable Object[]> prepareResult(@Nullable List<SqlType> types) {
        if (types != null && types.stream().allMatch(TypeCodec::isSupported)) {
            return trace.resultRows;
        }
        trace.resultRows.forEach(TracedValue::guardAll);
        return List.of();
    }

    private void guardUntracedReads() {
        for (TracedKey key : trace.keys.values()) {
            key.rowIndex = -1;
            key.keyIndex = -1;
            for (int i = 0; i < trace.ranges.size(); i++) {
                StatementTrace.Range range = trace.ranges.get(i);
                key.hasUntracedRead |= !range.isTraced() && range.containsKey(key.key);
                // A changed key could enter or leave the range.
                if (!key.splices.isEmpty()
                        && TracedKey.getStorageId(range.start()) == TracedKey.getStorageId(key.key)) {
                    Splice.addGuards(key.splices);
                }
            }
            for (TracedKey.Version version = key.hasUntracedRead ? key.lastVersion : null;
                    version != null;
                    version = version.previous()) {
                version.addGuards();
            }
        }
    }

    private @Nullable TracedKey findKey(byte @Nullable [] key) {
        return key == null ? null : trace.keys.get(ByteBuffer.wrap(key));
    }

    private void selectRows() {
        for (int index = 0; index < step.getReadCount(); index++) {
            TracedKey row = step.isValueRead(index) ? findKey(step.getReadKey(index)) : null;
            if (row != null && row.initialValue != null && !row.hasUntracedRead && row.rowIndex < 0) {
                row.rowIndex = rows.size();
                rows.add(row);
                inputRows.add(new InputRow(index, row.initialValue));
            }
        }
    }

    private void encodeRows() {
        for (TracedKey row : rows) {
            int[] columnIds = new int[row.columns.size()];
            int count = 0;
            for (TracedValue.Column column : row.columns) {
                if (column.isGuarded) {
                    columnIds[count++] = column.column.id();
                }
            }
            out.writeVarInt(count);
            for (int i = 0; i < count; i++) {
                out.writeVarInt(columnIds[i]);
            }
            out.writeSizedBytes(
                    TraceFormat.computeDigest(requireNonNull(row.initialValue), Arrays.copyOf(columnIds, count)));
        }
    }

    /** Returns the node from which a consumer takes value, or -1 if that is a constant. */
    private static int getNodeIndex(@Nullable Object value) {
        return value instanceof TracedValue traced && !traced.isGuarded ? traced.nodeIndex : -1;
    }

    private static boolean hasVariable(@Nullable Object[] values) {
        for (Object value : values) {
            if (getNodeIndex(value) >= 0) {
                return true;
            }
        }
        return false;
    }

    /** It keeps the nodes that nothing uses too, since they may raise an error or become null. */
    private void encodeNodes() {
        ListWriter nodes = new ListWriter();
        for (TracedValue node : trace.nodes) {
            node.nodeIndex = -1;
            if (node instanceof TracedValue.Column column && !column.isGuarded && column.row.rowIndex >= 0) {
                node.nodeIndex = nodes.count;
                nodes.beginElement()
                        .writeVarInt(TraceFormat.COLUMN_NODE)
                        .writeVarInt(column.row.rowIndex)
                        .writeVarInt(column.column.id());
                TypeCodec.encodeType(nodes.elements, column.column.type());
            } else if (node instanceof TracedValue.Operation operation && hasVariable(operation.operands)) {
                node.nodeIndex = nodes.count;
                encodeOperation(nodes.beginElement(), operation);
            }
        }
        out.writeVarInt(operators.size());
        operators.forEach(operator -> out.writeSizedBytes(operator.encoding));
        nodes.writeTo(out);
    }

    private void encodeOperation(ByteWriter target, TracedValue.Operation operation) {
        TracedOperator operator = operation.operator;
        if (!operators.contains(operator)) {
            operators.add(operator);
        }
        target.writeVarInt((operators.indexOf(operator) + 1) << 1 | (operation.isGuarded ? 1 : 0))
                .writeVarInt(operation.operands.length);
        for (int i = 0; i < operation.operands.length; i++) {
            encodeOperand(target, operator.operandTypes.get(i), operation.operands[i]);
        }
        if (operation.isGuarded) {
            encodeOperand(target, operator.resultType, operation.value);
        }
    }

    private static void encodeOperand(ByteWriter target, SqlType type, @Nullable Object operand) {
        if (getNodeIndex(operand) >= 0) {
            target.writeVarInt(getNodeIndex(operand) << 1 | 1);
            return;
        }
        ByteWriter constant = new ByteWriter(16);
        Object value = TracedValue.unwrap(operand);
        if (value != null) {
            ValueCodec.encodeNonNull(constant, type, value);
        }
        target.writeVarInt(constant.size() << 1).writeBytes(constant.array(), 0, constant.size());
    }

    private static List<Splice> listVariableSplices(List<Splice> splices) {
        return splices.isEmpty()
                ? splices
                : splices.stream()
                        .filter(splice -> getNodeIndex(splice.value()) >= 0)
                        .toList();
    }

    /**
     * Lists all keys of each table or index in which one can change, so that replay can check that they stay distinct. Returns false if the
     * read set lacks one.
     */
    private boolean encodeKeys() {
        Set<Integer> storageIds = new HashSet<>();
        for (TracedKey key : trace.keys.values()) {
            if (!listVariableSplices(key.splices).isEmpty()) {
                storageIds.add(TracedKey.getStorageId(key.key));
            }
        }
        if (storageIds.isEmpty()) {
            out.writeVarInt(0);
            return true;
        }
        ListWriter keys = new ListWriter();
        for (int index = 0; index < step.getReadCount(); index++) {
            encodeKey(keys, findKey(step.getReadKey(index)), index << 1, storageIds);
        }
        for (int index = 0; index < step.getWriteCount(); index++) {
            encodeKey(keys, findKey(step.getWriteKey(index)), index << 1 | 1, storageIds);
        }
        keys.writeTo(out);
        return trace.keys.values().stream()
                .noneMatch(key -> key.keyIndex < 0
                        && (key.didExist != null || key.hasUntracedRead || key.initialValue != null)
                        && storageIds.contains(TracedKey.getStorageId(key.key)));
    }

    private void encodeKey(ListWriter keys, @Nullable TracedKey key, int reference, Set<Integer> storageIds) {
        if (key == null || key.keyIndex >= 0 || !storageIds.contains(TracedKey.getStorageId(key.key))) {
            return;
        }
        key.keyIndex = keys.count;
        if (key.didExist != null && (reference & 1) == 0) {
            keyReadIndexes.add(reference >>> 1);
        }
        keys.beginElement()
                .writeVarInt(reference)
                .writeVarInt(
                        key.didExist == null
                                ? TraceFormat.EXISTENCE_UNKNOWN
                                : key.didExist ? TraceFormat.EXISTENCE_PRESENT : TraceFormat.EXISTENCE_ABSENT);
        encodeSplices(keys.elements, listVariableSplices(key.splices));
    }

    private static void encodeSplices(ByteWriter target, List<Splice> splices) {
        target.writeVarInt(splices.size());
        for (Splice splice : splices) {
            target.writeVarInt(splice.offset()).writeVarInt(splice.length()).writeVarInt(getNodeIndex(splice.value()));
            TypeCodec.encodeType(target, splice.type());
            target.writeVarInt((splice.isDescending() ? TraceFormat.IS_DESCENDING : 0)
                    | (splice.hasFixedLength() ? TraceFormat.HAS_FIXED_LENGTH : 0));
        }
    }

    private void encodeWrites() {
        ListWriter writes = new ListWriter();
        for (int index = 0; index < step.getWriteCount(); index++) {
            TracedKey key = findKey(step.getWriteKey(index));
            if (key == null) {
                continue;
            }
            TracedKey.Version version = key.findVersion(step.getWriteValue(index));
            TracedKey.WrittenRow row = version == null ? null : version.row();
            List<Splice> splices = version == null ? List.of() : listVariableSplices(version.splices());
            boolean isVariableRow = row != null && (key.rowIndex >= 0 || hasVariable(row.values()));
            if (key.keyIndex < 0 && !isVariableRow && splices.isEmpty()) {
                continue;
            }
            ByteWriter target = writes.beginElement().writeVarInt(index).writeVarInt(key.keyIndex + 1);
            if (row != null && isVariableRow) {
                encodeRow(target, key, row);
            } else {
                encodeSplices(target.writeVarInt(TraceFormat.ENTRY_VALUE), splices);
            }
        }
        writes.writeTo(out);
    }

    @SuppressWarnings("ReferenceEquality")
    private static void encodeRow(ByteWriter target, TracedKey key, TracedKey.WrittenRow row) {
        ListWriter columns = new ListWriter();
        for (int i = 0; i < row.values().length; i++) {
            Object value = row.values()[i];
            RowCodec.Column column = row.columns().get(i);
            boolean isOmitted = key.rowIndex < 0
                    ? getNodeIndex(value) < 0
                    : value instanceof TracedValue.Column old && old.row == key && old.column.id() == column.id();
            if (!isOmitted) {
                columns.beginElement().writeVarInt(column.id()).writeVarInt(getNodeIndex(value) + 1);
                if (getNodeIndex(value) >= 0) {
                    TypeCodec.encodeType(columns.elements, column.type());
                }
            }
        }
        columns.writeTo(target.writeVarInt(
                key.rowIndex < 0 ? TraceFormat.NEW_ROW : TraceFormat.FIRST_UPDATED_ROW + key.rowIndex));
    }

    private void encodeResult(List<@Nullable Object[]> resultRows, @Nullable List<SqlType> types) {
        if (types == null || resultRows.stream().noneMatch(TraceEncoder::hasVariable)) {
            out.writeVarInt(0);
            return;
        }
        TypeCodec.encodeTypes(out.writeVarInt(resultRows.size()), types);
        for (@Nullable Object[] row : resultRows) {
            for (int i = 0; i < row.length; i++) {
                encodeOperand(out, types.get(i), row[i]);
            }
        }
    }
}
