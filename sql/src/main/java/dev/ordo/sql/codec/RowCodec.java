package dev.ordo.sql.codec;

import dev.ordo.sql.type.SqlType;
import java.nio.ByteBuffer;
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
    /** The result of {@link #locateValues} for a column that is stored as null. */
    public static final int NULL_OFFSET = -1;

    /** The same for a column that the row lacks, and that therefore has its missing value. */
    public static final int MISSING_OFFSET = -2;

    private static final int FORMAT_VERSION = 1;
    private static final int WIRE_NULL = 0;
    private static final int WIRE_VARINT = 1;
    private static final int WIRE_SIZED = 2;

    private final Column[] columns;
    private final List<Column> columnList;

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
        this.columnList = List.of(this.columns);
    }

    /** Returns the columns in the order of their ids. */
    public List<Column> getColumns() {
        return columnList;
    }

    /** Starts a row, whose columns must follow in the order of their ids. */
    public static ByteWriter beginRow(ByteWriter out) {
        return out.writeByte(FORMAT_VERSION);
    }

    public static void encodeColumn(ByteWriter out, int columnId, SqlType type, Object value) {
        out.writeVarInt((columnId << 2) | (ValueCodec.isVarint(type) ? WIRE_VARINT : WIRE_SIZED));
        ValueCodec.encodeNonNull(out, type, value);
    }

    public byte[] encode(@Nullable Object[] row) {
        ByteWriter out = new ByteWriter(128);
        encode(row, out);
        return out.toByteArray();
    }

    public void encode(@Nullable Object[] row, ByteWriter out) {
        beginRow(out);
        for (Column column : columns) {
            Object value = row[column.rowIndex];
            if (value != null) {
                encodeColumn(out, column.id, column.type, value);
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
        int tag = readFirstTag(in);
        for (Column column : columns) {
            tag = skipToColumn(in, tag, column.id);
            if (tag >> 2 == column.id) {
                row[column.rowIndex] = (tag & 3) == WIRE_NULL ? null : ValueCodec.decodeNonNull(in, column.type);
                tag = readTag(in);
            } else {
                row[column.rowIndex] = column.missingValue;
            }
        }
    }

    /** Sets each element of offsets to the index in bytes of the value of that element of {@link #getColumns}. */
    public void locateValues(byte[] bytes, int[] offsets) {
        ByteReader in = new ByteReader(bytes);
        int tag = readFirstTag(in);
        for (int index = 0; index < columns.length; index++) {
            int id = columns[index].id;
            tag = skipToColumn(in, tag, id);
            offsets[index] = tag >> 2 != id ? MISSING_OFFSET : (tag & 3) == WIRE_NULL ? NULL_OFFSET : in.position();
        }
    }

    private static int readFirstTag(ByteReader in) {
        checkVersion(in);
        return readTag(in);
    }

    /** Skips the values of the columns below id, starting with that of currentTag. Returns the first other tag. */
    private static int skipToColumn(ByteReader in, int currentTag, int id) {
        int tag = currentTag;
        while (tag >> 2 < id) {
            skipValue(in, tag);
            tag = readTag(in);
        }
        return tag;
    }

    private static int readTag(ByteReader in) {
        return in.hasRemaining() ? in.readVarInt() : Integer.MAX_VALUE;
    }

    private static void checkVersion(ByteReader in) {
        int version = in.readByte();
        if (version != FORMAT_VERSION) {
            throw new IllegalStateException("unknown row format version " + version + "; expected " + FORMAT_VERSION);
        }
    }

    private static void skipValue(ByteReader in, int tag) {
        if ((tag & 3) == WIRE_VARINT) {
            in.readVarLong();
        } else if ((tag & 3) == WIRE_SIZED) {
            in.skip(in.readVarInt());
        }
    }

    /** Moves forward over the columns of an encoded row, without the definition of its table. */
    public static final class ColumnCursor {
        /** Above the id of every column. */
        public static final int END_ID = Integer.MAX_VALUE >> 2;

        private final ByteReader in;
        private int tag;
        private int tagOffset;
        private int valueOffset;

        public ColumnCursor(byte[] row) {
            in = new ByteReader(row);
            checkVersion(in);
            readColumn();
        }

        private void readColumn() {
            tagOffset = in.position();
            tag = readTag(in);
            valueOffset = in.position();
            skipValue(in, tag);
        }

        /** Passes the columns below columnId, and returns whether the row has that column. */
        public boolean seekColumn(int columnId) {
            while (tag >> 2 < columnId) {
                readColumn();
            }
            return tag >> 2 == columnId;
        }

        /** Passes the columns below columnId, and appends them to out. */
        public void copyColumnsBefore(int columnId, ByteWriter out) {
            int start = tagOffset;
            var _ = seekColumn(columnId);
            out.writeBytes(in.array(), start, tagOffset - start);
        }

        /** Returns the id of the current column, or {@link #END_ID}. */
        public int getColumnId() {
            return tag >> 2;
        }

        /** Returns a view of the current column's tag and value. */
        ByteBuffer getColumnBytes() {
            return ByteBuffer.wrap(in.array(), tagOffset, in.position() - tagOffset);
        }

        /** Appends the current column to out. */
        public void copyColumn(ByteWriter out) {
            out.writeBytes(in.array(), tagOffset, in.position() - tagOffset);
        }

        /** Returns the value of the current column. */
        public @Nullable Object decodeValue(SqlType type) {
            return (tag & 3) == WIRE_NULL
                    ? null
                    : ValueCodec.decodeNonNull(
                            new ByteReader(in.array(), valueOffset, in.position() - valueOffset), type);
        }
    }
}
