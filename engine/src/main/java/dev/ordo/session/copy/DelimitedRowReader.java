package dev.ordo.session.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.primitives.Bytes;
import dev.ordo.session.copy.CopyOptions.Format;
import dev.ordo.session.copy.CopyOptions.Header;
import dev.ordo.sql.error.SqlException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/**
 * Reads COPY's text and CSV formats. Lines end in LF, CRLF or CR. Unlike PostgreSQL, it skips a leading UTF-8 byte
 * order mark outside a dump, and blank lines where a row has several columns.
 */
final class DelimitedRowReader extends CopyRowReader {
    static final byte[] UTF_8_BYTE_ORDER_MARK = {(byte) 0xef, (byte) 0xbb, (byte) 0xbf};
    private static final byte[] UTF_16LE_BYTE_ORDER_MARK = {(byte) 0xff, (byte) 0xfe};
    private static final byte[] UTF_16BE_BYTE_ORDER_MARK = {(byte) 0xfe, (byte) 0xff};
    private static final List<Character> COMMON_DELIMITERS = List.of(',', ';', '\t', '|');

    private static final byte[] END_MARKER_LINE = {'\n', '\\', '.'};

    private final CopyOptions options;
    private final DumpEvidence dumpEvidence;
    private final boolean isCsv;
    private boolean hasCheckedByteOrderMark;
    private boolean isHeaderPending;
    private boolean hasReadEndMarker;
    private boolean followsCarriageReturn;
    private long nextLineNumber = 1;

    /** The search for the end of a row resumes at {@code rowStart + scannedLength}, in this state. */
    private int scannedLength;

    private boolean isScanInQuotes;
    private boolean isScanEscaped;
    private int scannedLineBreakCount;

    private byte[] fieldBytes = new byte[256];
    private int fieldBytesLength;

    DelimitedRowReader(CopyOptions options, List<String> columnNames, DumpEvidence dumpEvidence) {
        super(columnNames);
        this.dumpEvidence = dumpEvidence;
        this.options = options;
        this.isCsv = options.format() == Format.CSV;
        this.isHeaderPending = options.header() != Header.ABSENT;
    }

    @Override
    byte[] getFieldBytes() {
        return fieldBytes;
    }

    @Override
    boolean nextRow() {
        lineNumber = nextLineNumber;
        if (!hasCheckedByteOrderMark && !skipByteOrderMark()) {
            return false;
        }
        while (true) {
            lineNumber = nextLineNumber;
            int lineEnd = findLineEnd();
            if (lineEnd < 0) {
                return false;
            }
            int lineStart = rowStart;
            followsCarriageReturn = lineEnd < end && buffer[lineEnd] == '\r';
            rowStart = Math.min(lineEnd + 1, end);
            nextLineNumber += 1 + scannedLineBreakCount;
            scannedLength = 0;
            scannedLineBreakCount = 0;
            if (readLine(lineStart, lineEnd)) {
                return true;
            }
        }
    }

    private boolean skipByteOrderMark() {
        if (end - rowStart < UTF_8_BYTE_ORDER_MARK.length && !isInputComplete) {
            return false;
        }
        if (startsWith(UTF_16LE_BYTE_ORDER_MARK) || startsWith(UTF_16BE_BYTE_ORDER_MARK)) {
            throw createFormatError("the COPY data is encoded in UTF-16").withHint("Save the file as UTF-8.");
        }
        if (options.charset().equals(UTF_8) && startsWith(UTF_8_BYTE_ORDER_MARK) && !isDump()) {
            rowStart += UTF_8_BYTE_ORDER_MARK.length;
        }
        hasCheckedByteOrderMark = true;
        return true;
    }

    private boolean isDump() {
        return switch (dumpEvidence) {
            case NONE -> false;
            case STATEMENT -> Bytes.indexOf(Arrays.copyOfRange(buffer, rowStart, end), END_MARKER_LINE) >= 0;
            case STATEMENT_AND_SESSION -> true;
        };
    }

    /** Returns the index of the line break that ends the row at {@code rowStart}, or -1 if there is none yet. */
    private int findLineEnd() {
        if (followsCarriageReturn && rowStart < end) {
            followsCarriageReturn = false;
            if (buffer[rowStart] == '\n') {
                rowStart++;
            }
        }
        byte quote = options.quote();
        byte escape = isCsv ? options.escape() : (byte) '\\';
        for (int index = rowStart + scannedLength; index < end; index++) {
            byte current = buffer[index];
            if (current == '\n' || current == '\r') {
                if (!isScanInQuotes && !isScanEscaped) {
                    return index;
                }
                scannedLineBreakCount += current == '\n' ? 1 : 0;
                isScanEscaped = false;
            } else if (isScanEscaped) {
                isScanEscaped = false;
            } else if (isCsv && current == quote) {
                isScanInQuotes = !isScanInQuotes;
            } else if (current == escape && (!isCsv || isScanInQuotes)) {
                isScanEscaped = true;
            }
        }
        scannedLength = end - rowStart;
        if (isInputComplete && isScanInQuotes) {
            throw createFormatError("unterminated CSV quoted field");
        }
        return isInputComplete && rowStart < end ? end : -1;
    }

    /** Returns whether the line is a row of data. */
    private boolean readLine(int start, int lineEnd) {
        if ((hasReadEndMarker || fieldStarts.length > 1) && isBlank(start, lineEnd)) {
            return false;
        }
        if (hasReadEndMarker) {
            throw createFormatError("the COPY data continues after the end-of-data marker \\.");
        }
        if (lineEnd - start == 2 && buffer[start] == '\\' && buffer[start + 1] == '.') {
            hasReadEndMarker = true;
            return false;
        }
        if (!isHeaderPending) {
            splitFields(start, lineEnd);
            return true;
        }
        checkHeader(start, lineEnd);
        isHeaderPending = false;
        return false;
    }

    private boolean isBlank(int start, int lineEnd) {
        int index = start;
        while (index < lineEnd && buffer[index] == ' ' && options.delimiter() != ' ') {
            index++;
        }
        return index == lineEnd;
    }

    /**
     * Without MATCH, any header is accepted but one that lists the columns in another order. One that follows a blank line
     * must match, because PostgreSQL takes the blank line for the header, and this line for a row.
     */
    private void checkHeader(int start, int lineEnd) {
        List<String> names = new ArrayList<>();
        reserveFieldBytes(lineEnd - start);
        for (int index = start; index <= lineEnd && names.size() <= columnNames.size(); index++) {
            fieldBytesLength = 0;
            index = decodeField(index, lineEnd);
            names.add(new String(fieldBytes, 0, fieldBytesLength, options.charset()));
        }
        boolean isPermutation =
                isReordered(names, columnNames) || isReordered(normalizeNames(names), normalizeNames(columnNames));
        if ((options.header() == Header.MATCH || isPermutation || lineNumber > 1) && !names.equals(columnNames)) {
            throw createFormatError("column name mismatch in header line: got \"%s\", expected the columns %s"
                            .formatted(abbreviateLine(start, lineEnd), String.join(", ", columnNames)))
                    .withHint("List the columns after the table name, in the order of the data.");
        }
    }

    private static boolean isReordered(List<String> names, List<String> expectedNames) {
        return names.size() == expectedNames.size() && names.containsAll(expectedNames) && !names.equals(expectedNames);
    }

    /** A header may spell the column trip_id as "Trip ID". */
    private static List<String> normalizeNames(List<String> names) {
        return names.stream()
                .map(name -> CharMatcher.anyOf(" \t_-").removeFrom(name).toLowerCase(Locale.ROOT))
                .toList();
    }

    /** Empties {@code fieldBytes}. Decoding never lengthens a line. */
    private void reserveFieldBytes(int lineLength) {
        if (fieldBytes.length < lineLength) {
            fieldBytes = new byte[2 * lineLength];
        }
        fieldBytesLength = 0;
    }

    private int decodeField(int start, int lineEnd) {
        return isCsv ? decodeCsvField(start, lineEnd) : decodeTextField(start, lineEnd);
    }

    private void splitFields(int start, int lineEnd) {
        reserveFieldBytes(lineEnd - start);
        byte[] nullMarker = options.nullMarker();
        int index = start;
        for (int field = 0; field < fieldStarts.length; field++) {
            if (index > lineEnd) {
                throw createMissingDataError(field, start, lineEnd);
            }
            int valueStart = fieldBytesLength;
            int fieldEnd = decodeField(index, lineEnd);
            boolean isNull = Arrays.equals(buffer, index, fieldEnd, nullMarker, 0, nullMarker.length)
                    ? !options.forceNotNull()[field]
                    : options.forceNull()[field]
                            && Arrays.equals(
                                    fieldBytes, valueStart, fieldBytesLength, nullMarker, 0, nullMarker.length);
            fieldStarts[field] = valueStart;
            fieldLengths[field] = isNull ? NULL_LENGTH : fieldBytesLength - valueStart;
            index = fieldEnd + 1;
        }
        if (index <= lineEnd && start < lineEnd) {
            throw createFormatError("extra data after last expected column")
                    .withDetail("The line is \"%s\".".formatted(abbreviateLine(start, lineEnd)));
        }
    }

    private SqlException createMissingDataError(int field, int start, int lineEnd) {
        String line = abbreviateLine(start, lineEnd);
        SqlException error = createFormatError("missing data for column \"%s\"".formatted(columnNames.get(field)))
                .withDetail("The line is \"%s\".".formatted(line));
        for (char candidate : COMMON_DELIMITERS) {
            if (candidate != options.delimiter() && line.indexOf(candidate) >= 0) {
                return error.withHint("If the fields are separated by %1$s, add the option DELIMITER %1$s."
                        .formatted(candidate == '\t' ? "E'\\t'" : "'" + candidate + "'"));
            }
        }
        return error;
    }

    private String abbreviateLine(int start, int lineEnd) {
        return CopyRowDecoder.abbreviate(buffer, start, lineEnd - start, options.charset());
    }

    /** Appends the unquoted field at {@code start} to {@code fieldBytes}, and returns the index of its end. */
    private int decodeCsvField(int start, int lineEnd) {
        byte quote = options.quote();
        byte escape = options.escape();
        boolean isInQuotes = false;
        int index = start;
        while (index < lineEnd && (isInQuotes || buffer[index] != options.delimiter())) {
            byte current = buffer[index++];
            if (isInQuotes
                    && current == escape
                    && index < lineEnd
                    && (buffer[index] == quote || buffer[index] == escape)) {
                fieldBytes[fieldBytesLength++] = buffer[index++];
            } else if (current == quote) {
                isInQuotes = !isInQuotes;
            } else {
                fieldBytes[fieldBytesLength++] = current;
            }
        }
        return index;
    }

    /** Appends the unescaped field at {@code start} to {@code fieldBytes}, and returns the index of its end. */
    private int decodeTextField(int start, int lineEnd) {
        int index = start;
        while (index < lineEnd && buffer[index] != options.delimiter()) {
            byte current = buffer[index++];
            if (current != '\\') {
                fieldBytes[fieldBytesLength++] = current;
            } else if (index < lineEnd) {
                index = decodeEscapeSequence(index, lineEnd);
            }
        }
        return index;
    }

    private int decodeEscapeSequence(int start, int lineEnd) {
        byte first = buffer[start];
        if (Character.digit(first, 8) >= 0) {
            return decodeDigits(start, Math.min(start + 3, lineEnd), 8);
        }
        if (first == 'x' && start + 1 < lineEnd && Character.digit(buffer[start + 1], 16) >= 0) {
            return decodeDigits(start + 1, Math.min(start + 3, lineEnd), 16);
        }
        fieldBytes[fieldBytesLength++] = switch (first) {
            case 'b' -> '\b';
            case 'f' -> '\f';
            case 'n' -> '\n';
            case 'r' -> '\r';
            case 't' -> '\t';
            case 'v' -> 0x0b;
            default -> first;
        };
        return start + 1;
    }

    private int decodeDigits(int start, int limit, int radix) {
        int value = 0;
        int index = start;
        while (index < limit && Character.digit(buffer[index], radix) >= 0) {
            value = value * radix + Character.digit(buffer[index++], radix);
        }
        fieldBytes[fieldBytesLength++] = (byte) value;
        return index;
    }
}
