package dev.ordo.sql.codec;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Moves columns between the rows of {@link RowCodec} without decoding them. Each array of column ids is ascending. */
public final class RowColumns {
    private RowColumns() {}

    /** Returns the ids of the columns that take at least minByteCount, and have the same bytes in both rows. */
    public static int[] findEqualColumns(byte[] row, byte[] otherRow, int minByteCount) {
        IntStream.Builder columnIds = IntStream.builder();
        RowCodec.ColumnCursor columns = new RowCodec.ColumnCursor(row);
        RowCodec.ColumnCursor otherColumns = new RowCodec.ColumnCursor(otherRow);
        for (int id = columns.getColumnId(); id != RowCodec.ColumnCursor.END_ID; id = columns.getColumnId()) {
            ByteBuffer column = columns.getColumnBytes();
            if (column.remaining() >= minByteCount
                    && otherColumns.seekColumn(id)
                    && column.equals(otherColumns.getColumnBytes())) {
                columnIds.add(id);
            }
            var _ = columns.seekColumn(id + 1);
        }
        return columnIds.build().toArray();
    }

    public static boolean hasColumns(byte[] row, int[] columnIds) {
        return Arrays.stream(columnIds).allMatch(new RowCodec.ColumnCursor(row)::seekColumn);
    }

    public static byte[] removeColumns(byte[] row, int[] columnIds) {
        ByteWriter out = RowCodec.beginRow(new ByteWriter());
        RowCodec.ColumnCursor columns = new RowCodec.ColumnCursor(row);
        for (int columnId : columnIds) {
            columns.copyColumnsBefore(columnId, out);
            var _ = columns.seekColumn(columnId + 1);
        }
        columns.copyColumnsBefore(RowCodec.ColumnCursor.END_ID, out);
        return out.toByteArray();
    }

    /** Returns row with those columns among columnIds that only sourceRow has. */
    public static byte[] addMissingColumns(byte[] row, byte[] sourceRow, int[] columnIds) {
        ByteWriter out = RowCodec.beginRow(new ByteWriter(row.length + sourceRow.length));
        RowCodec.ColumnCursor columns = new RowCodec.ColumnCursor(row);
        RowCodec.ColumnCursor sourceColumns = new RowCodec.ColumnCursor(sourceRow);
        for (int columnId : columnIds) {
            columns.copyColumnsBefore(columnId, out);
            if (columns.getColumnId() != columnId && sourceColumns.seekColumn(columnId)) {
                sourceColumns.copyColumn(out);
            }
        }
        columns.copyColumnsBefore(RowCodec.ColumnCursor.END_ID, out);
        return out.toByteArray();
    }
}
