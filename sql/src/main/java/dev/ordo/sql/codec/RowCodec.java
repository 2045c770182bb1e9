package dev.ordo.sql.codec;

import dev.ordo.sql.type.SqlType;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the columns of a row under stable column ids. Immutable.
 *
 * <p>A row is a version byte, then for each column in id order a varint tag {@code id << 2 | wireType} and the value.
 * The wire type tells how to skip a column, so dropping or adding one needs no rewrite. To decode only some columns,
 * create a codec with only those.
 */
public final class RowCodec {
    private static final int FORMAT_VERSION = 1;
    private static final int WIRE_NULL = 0;
    private static final int WIRE_VARINT = 1;
    private static final int WIRE_SIZED = 2;

    private final Column[] columns;

    /**
     * One stored column.
     *
     * @param id non-negative, and never reused within a table
     * @param rowIndex the index of the column in the {@code Object[]} row
     * @param missingValue the value in rows written before the column was added; it must never change
     */
    public record Column(
            int id, SqlType type, int rowIndex, @Nullable Object missingValue) {}

    public RowCodec(List<Column> columns) {
        this.columns = columns.toArray(new Column[0]);
        Arrays.sort(this.columns, Comparator.comparingInt(Column::id));
    }

    public byte[] encode(@Nullable Object[] row) {
        ByteWriter out = new ByteWriter(128);
        encode(row, out);
        return out.toByteArray();
    }

    public void encode(@Nullable Object[] row, ByteWriter out) {
        out.writeByte(FORMAT_VERSION);
        for (Column column : columns) {
            Object value = row[column.rowIndex];
            if (value != null) {
                out.writeVarInt((column.id << 2) | (ValueCodec.isVarint(column.type) ? WIRE_VARINT : WIRE_SIZED));
                ValueCodec.encodeNonNull(out, column.type, value);
            } else if (column.missingValue != null) {
                out.writeVarInt((column.id << 2) | WIRE_NULL);
            }
        }
    }

    /** Sets this codec's columns in {@code row} and leaves its other elements unchanged. */
    public void decode(byte[] bytes, @Nullable Object[] row) {
        decode(bytes, 0, bytes.length, row);
    }

    /** As {@link #decode(byte[], Object[])}, from a range of {@code bytes}. */
    public void decode(byte[] bytes, int offset, int length, @Nullable Object[] row) {
        ByteReader in = new ByteReader(bytes, offset, length);
        int version = in.readByte();
        if (version != FORMAT_VERSION) {
            throw new IllegalStateException("unknown row format version " + version + "; expected " + FORMAT_VERSION);
        }
        int tag = readTag(in);
        for (Column column : columns) {
            while (tag >> 2 < column.id) {
                if ((tag & 3) == WIRE_VARINT) {
                    in.readVarLong();
                } else if ((tag & 3) == WIRE_SIZED) {
                    in.skip(in.readVarInt());
                }
                tag = readTag(in);
            }
            if (tag >> 2 == column.id) {
                row[column.rowIndex] = (tag & 3) == WIRE_NULL ? null : ValueCodec.decodeNonNull(in, column.type);
                tag = readTag(in);
            } else {
                row[column.rowIndex] = column.missingValue;
            }
        }
    }

    private static int readTag(ByteReader in) {
        return in.hasRemaining() ? in.readVarInt() : Integer.MAX_VALUE;
    }
}
