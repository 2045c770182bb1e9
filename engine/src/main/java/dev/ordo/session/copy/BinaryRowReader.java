package dev.ordo.session.copy;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Shorts;
import java.util.List;

/** Reads COPY's binary format. */
final class BinaryRowReader extends CopyRowReader {
    static final byte[] SIGNATURE = {'P', 'G', 'C', 'O', 'P', 'Y', '\n', (byte) 0xff, '\r', '\n', 0};
    static final short TRAILER = -1;

    private static final int HEADER_BYTES = SIGNATURE.length + 2 * Integer.BYTES;
    private static final int CRITICAL_FLAGS = 0xffff0000;

    private boolean hasReadHeader;
    private boolean hasReadTrailer;
    private long completedRowCount;

    BinaryRowReader(List<String> columnNames) {
        super(columnNames);
    }

    @Override
    boolean nextRow() {
        lineNumber = completedRowCount + 1;
        if ((hasReadHeader || readHeader()) && !hasReadTrailer && readRow()) {
            completedRowCount++;
            return true;
        }
        if (hasReadTrailer && rowStart < end) {
            throw createFormatError("received copy data after EOF marker");
        }
        if (isInputComplete && (rowStart < end || !hasReadHeader)) {
            throw createFormatError("unexpected EOF in COPY data");
        }
        return false;
    }

    @Override
    byte[] getFieldBytes() {
        return buffer;
    }

    private boolean readHeader() {
        if (end - rowStart < HEADER_BYTES) {
            return false;
        }
        if (!startsWith(SIGNATURE)) {
            throw createFormatError("COPY file signature not recognized");
        }
        int flags = getInt(rowStart + SIGNATURE.length);
        int extensionLength = getInt(rowStart + SIGNATURE.length + Integer.BYTES);
        if ((flags & CRITICAL_FLAGS) != 0 || extensionLength < 0) {
            throw createFormatError(
                    "invalid COPY file header: flags=%#x, extensionLength=%d".formatted(flags, extensionLength));
        }
        if (end - rowStart - HEADER_BYTES < extensionLength) {
            return false;
        }
        rowStart += HEADER_BYTES + extensionLength;
        hasReadHeader = true;
        return true;
    }

    private boolean readRow() {
        if (end - rowStart < Short.BYTES) {
            return false;
        }
        short fieldCount = Shorts.fromBytes(buffer[rowStart], buffer[rowStart + 1]);
        int index = rowStart + Short.BYTES;
        if (fieldCount == TRAILER) {
            hasReadTrailer = true;
            rowStart = index;
            return false;
        }
        if (fieldCount != fieldStarts.length) {
            throw createFormatError("row field count is %d, expected %d".formatted(fieldCount, fieldStarts.length));
        }
        for (int field = 0; field < fieldCount; field++) {
            if (end - index < Integer.BYTES) {
                return false;
            }
            int length = getInt(index);
            index += Integer.BYTES;
            if (length < NULL_LENGTH) {
                throw createFormatError("invalid field size " + length);
            }
            if (end - index < length) {
                return false;
            }
            fieldStarts[field] = index;
            fieldLengths[field] = length;
            index += Math.max(length, 0);
        }
        rowStart = index;
        return true;
    }

    private int getInt(int index) {
        return Ints.fromBytes(buffer[index], buffer[index + 1], buffer[index + 2], buffer[index + 3]);
    }
}
