package dev.ordo.session.copy;

import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import java.util.Arrays;
import java.util.List;

/**
 * Splits the data of COPY FROM into rows and fields. The data arrives in chunks that end anywhere; only the unconsumed
 * part is retained.
 */
abstract class CopyRowReader {
    /** The size limit of one row's data. */
    static final int MAX_ROW_BYTES = 16 << 20;

    static final int NULL_LENGTH = -1;

    final List<String> columnNames;

    /** The unconsumed data is {@code [rowStart, end)}. */
    byte[] buffer = new byte[8192];

    int rowStart;
    int end;
    boolean isInputComplete;

    /** The current row's fields: indexes into {@link #getFieldBytes}, and lengths or {@link #NULL_LENGTH}. */
    final int[] fieldStarts;

    final int[] fieldLengths;

    /** The 1-based number of the current row's first line; in binary format, of the row. */
    long lineNumber;

    CopyRowReader(List<String> columnNames) {
        this.columnNames = columnNames;
        this.fieldStarts = new int[columnNames.size()];
        this.fieldLengths = new int[columnNames.size()];
    }

    /** Appends a chunk, which invalidates the current row. */
    final void append(byte[] chunk, int offset, int length) {
        int retainedLength = end - rowStart;
        if (retainedLength > MAX_ROW_BYTES) {
            throw new SqlException(SqlState.PROGRAM_LIMIT_EXCEEDED, "a COPY row exceeds maxRowBytes=" + MAX_ROW_BYTES)
                    .withHint("Check the data for an unterminated quoted field.");
        }
        if (end + length > buffer.length) {
            byte[] target =
                    retainedLength + length > buffer.length / 2 ? new byte[2 * (retainedLength + length)] : buffer;
            System.arraycopy(buffer, rowStart, target, 0, retainedLength);
            buffer = target;
            rowStart = 0;
            end = retainedLength;
        }
        System.arraycopy(chunk, offset, buffer, end, length);
        end += length;
    }

    /** Advances to the next row. Returns false if the data so far holds no further complete row. */
    abstract boolean nextRow();

    /** Returns the array that holds the current row's fields. */
    abstract byte[] getFieldBytes();

    final boolean startsWith(byte[] prefix) {
        return end - rowStart >= prefix.length
                && Arrays.equals(buffer, rowStart, rowStart + prefix.length, prefix, 0, prefix.length);
    }

    static SqlException createFormatError(String message) {
        return new SqlException(SqlState.BAD_COPY_FILE_FORMAT, message);
    }
}
