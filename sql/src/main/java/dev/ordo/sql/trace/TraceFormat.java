package dev.ordo.sql.trace;

import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.sql.codec.RowCodec;

/**
 * The encoding of a trace, which is part of the cluster version. All numbers are varints, and each list starts with its length.
 *
 * <pre>
 * trace    = row... operators nodes keys writes result     (the message holds the number of rows)
 * row      = guardedColumnIds digest
 * node     = COLUMN_NODE rowIndex columnId type | (operatorIndex + 1) * 2 + isGuarded, operands, [constant]
 * operand  = nodeIndex * 2 + 1 | constant
 * constant = length * 2, bytes                             (NULL has no bytes)
 * key      = (readIndex * 2 | writeIndex * 2 + 1), existence, splices
 * splice   = offset length nodeIndex type flags
 * write    = writeIndex, keyIndex + 1, (ENTRY_VALUE splices | NEW_ROW columns | FIRST_UPDATED_ROW + rowIndex, columns)
 * column   = columnId, nodeIndex + 1, [type]               (without a node, the written value stands)
 * result   = rowCount [types operand...]
 * </pre>
 */
final class TraceFormat {
    static final int COLUMN_NODE = 0;

    static final int EXISTENCE_UNKNOWN = 0;
    static final int EXISTENCE_ABSENT = 1;
    static final int EXISTENCE_PRESENT = 2;

    static final int IS_DESCENDING = 1;
    static final int HAS_FIXED_LENGTH = 2;

    static final int ENTRY_VALUE = 0;
    static final int NEW_ROW = 1;

    /** An update, whose unlisted columns are those of the current row. */
    static final int FIRST_UPDATED_ROW = 2;

    private TraceFormat() {}

    /** Returns the digest of the columns of row that have columnIds, which are ascending. */
    static byte[] computeDigest(byte[] row, int[] columnIds) {
        ByteWriter out = new ByteWriter(32);
        RowCodec.ColumnCursor columns = new RowCodec.ColumnCursor(row);
        for (int columnId : columnIds) {
            if (columns.seekColumn(columnId)) {
                columns.copyColumn(out);
            }
        }
        return out.computeDigest();
    }
}
