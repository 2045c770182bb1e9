package dev.ordo.sql.executor.operator;

import dev.ordo.sql.ResultColumn;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.sql.codec.RowCodec;
import dev.ordo.sql.codec.RowOutput;
import dev.ordo.sql.codec.WireFormat;
import dev.ordo.sql.executor.Cursor;
import dev.ordo.sql.executor.Execution;
import dev.ordo.sql.executor.Frame;
import dev.ordo.sql.executor.Operator;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.type.SqlType;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Writes the rows of a query to a {@link RowOutput}. Columns that come straight from a table scan are transcoded from their stored bytes. Immutable. */
public final class ResultEncoder {
    private final Operator root;
    private final Scalar[] outputs;
    private final SqlType[] types;

    /** The slot of the stored row, which follows those of the plan. */
    private final int valueSlot;

    /** Null if every output is evaluated. */
    private final @Nullable RowCodec codec;

    private final List<RowCodec.Column> storedColumns;

    /** For each output, its index in storedColumns, or -1. */
    private final int[] storedIndexes;

    public ResultEncoder(Operator root, Scalar[] outputs, List<ResultColumn> columns, int slotCount) {
        this.outputs = outputs;
        this.types = columns.stream().map(ResultColumn::type).toArray(SqlType[]::new);
        this.valueSlot = slotCount;
        this.codec = Arrays.stream(outputs).allMatch(Scalar.Slot.class::isInstance) ? findCodec(root) : null;
        this.root = codec == null ? root : omitDecoding(root, valueSlot);
        this.storedColumns = codec == null ? List.of() : codec.getColumns();
        List<Integer> storedSlots =
                storedColumns.stream().map(RowCodec.Column::rowIndex).toList();
        this.storedIndexes = Arrays.stream(outputs)
                .mapToInt(output -> output instanceof Scalar.Slot slot ? storedSlots.indexOf(slot.getIndex()) : -1)
                .toArray();
    }

    private static @Nullable RowCodec findCodec(Operator operator) {
        return switch (operator) {
            case Operators.Limit limit -> findCodec(limit.input());
            case TableScan scan -> scan.findUnfilteredColumns();
            default -> null;
        };
    }

    private static Operator omitDecoding(Operator operator, int valueSlot) {
        return operator instanceof Operators.Limit limit
                ? new Operators.Limit(omitDecoding(limit.input(), valueSlot), limit.limit(), limit.offset())
                : ((TableScan) operator).withStoredValue(valueSlot);
    }

    /** Runs the query, and returns its row count. */
    public long writeRows(@Nullable Object[] parameters, Execution execution, RowOutput output) {
        Frame frame = new Frame(execution, execution.getTransaction(), parameters, new Object[valueSlot + 1]);
        int[] offsets = new int[storedColumns.size()];
        long rowCount = 0;
        try (Cursor cursor = root.open(frame)) {
            for (; cursor.next(); rowCount++) {
                writeRow(frame, offsets, output);
            }
        } finally {
            frame.closeSpillFiles();
        }
        return rowCount;
    }

    private void writeRow(Frame frame, int[] offsets, RowOutput output) {
        if (codec != null) {
            codec.locateValues(getStoredRow(frame), offsets);
        }
        ByteWriter out = output.beginRow(outputs.length);
        for (int index = 0; index < outputs.length; index++) {
            int storedIndex = storedIndexes[index];
            if (storedIndex >= 0 && offsets[storedIndex] >= 0) {
                WireFormat.transcodeField(
                        storedColumns.get(storedIndex).type(),
                        getStoredRow(frame),
                        offsets[storedIndex],
                        types[index],
                        output.isBinary(index),
                        out,
                        output);
            } else {
                Object value = storedIndex < 0
                        ? outputs[index].evaluate(frame)
                        : offsets[storedIndex] == RowCodec.NULL_OFFSET
                                ? null
                                : storedColumns.get(storedIndex).missingValue();
                WireFormat.encodeField(types[index], output.isBinary(index), value, out, output);
            }
        }
        output.endRow();
    }

    private byte[] getStoredRow(Frame frame) {
        return (byte[]) Objects.requireNonNull(frame.slots[valueSlot]);
    }
}
