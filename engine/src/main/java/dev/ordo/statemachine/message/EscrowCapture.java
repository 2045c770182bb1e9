package dev.ordo.statemachine.message;

import dev.ordo.sql.EscrowWrites;
import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.sql.codec.ValueCodec;
import dev.ordo.sql.type.Types;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What replay needs to know about one statement's use of escrow columns.
 *
 * @param resultColumns the result columns that copy an escrow column. The result digest covers only whether they are null, and not
 *     even that if the bit at the column count plus their index is set too
 * @param readColumns the escrow columns that the client had read before the statement
 */
public record EscrowCapture(
        BitSet resultColumns, List<EscrowWrites.ColumnId> readColumns, List<EscrowWrites.Change> changes) {
    /** Returns about the size of the encoding. */
    int getByteCount() {
        int byteCount = 0;
        for (EscrowWrites.Change change : changes) {
            byteCount += change.rowKey().length + countDigits(change.oldValue()) + countDigits(change.newValue());
        }
        return byteCount;
    }

    private static int countDigits(@Nullable BigDecimal value) {
        return value == null ? 0 : value.precision();
    }

    void encode(ByteWriter out) {
        out.writeSizedBytes(resultColumns.toByteArray()).writeVarInt(readColumns.size());
        readColumns.forEach(column -> out.writeVarInt(column.tableOid()).writeVarInt(column.columnId()));
        out.writeVarInt(changes.size());
        for (EscrowWrites.Change change : changes) {
            out.writeSizedBytes(change.rowKey()).writeVarInt(change.columnId()).writeBoolean(change.isRelative());
            ValueCodec.encode(out, Types.NUMERIC, change.oldValue());
            ValueCodec.encode(out, Types.NUMERIC, change.newValue());
        }
    }

    static EscrowCapture decode(ByteReader in) {
        EscrowCapture capture =
                new EscrowCapture(BitSet.valueOf(in.readSizedBytes()), new ArrayList<>(), new ArrayList<>());
        for (int count = in.readVarInt(); count > 0; count--) {
            capture.readColumns.add(new EscrowWrites.ColumnId(in.readVarInt(), in.readVarInt()));
        }
        for (int count = in.readVarInt(); count > 0; count--) {
            capture.changes.add(new EscrowWrites.Change(
                    in.readSizedBytes(),
                    in.readVarInt(),
                    in.readBoolean(),
                    (BigDecimal) ValueCodec.decode(in, Types.NUMERIC),
                    (BigDecimal) ValueCodec.decode(in, Types.NUMERIC)));
        }
        return capture;
    }

    /** Hands the changes to one replay of the statement. */
    public final class Reader implements EscrowWrites.Source {
        private static final String OTHER_ROWS = "it would now write an escrow column in other rows";

        private int nextIndex;

        @Override
        public List<EscrowWrites.ColumnId> getReadColumns() {
            return readColumns;
        }

        @Override
        public EscrowWrites.Change takeChange(byte[] rowKey, int columnId) {
            EscrowWrites.Change change = nextIndex < changes.size() ? changes.get(nextIndex++) : null;
            if (change == null || change.columnId() != columnId || !Arrays.equals(change.rowKey(), rowKey)) {
                throw createAbort(OTHER_ROWS);
            }
            return change;
        }

        @Override
        public RuntimeException createAbort(String reason) {
            return new ReplayAbortException(reason);
        }

        public void checkAllTaken() {
            if (nextIndex < changes.size()) {
                throw createAbort(OTHER_ROWS);
            }
        }
    }
}
