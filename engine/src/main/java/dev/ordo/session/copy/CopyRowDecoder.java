package dev.ordo.session.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import dev.ordo.sql.ResultColumn;
import dev.ordo.sql.codec.WireFormat;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.type.TypeKind;
import dev.ordo.sql.type.ValueContext;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Turns the data of COPY FROM into rows of values. Its errors name the line, the column and the value. */
public final class CopyRowDecoder {
    private static final int MAX_QUOTED_LENGTH = 100;

    /** Until it is inserted, a row exists as its fields' bytes, as values, and encoded for the table and for a repetition. */
    private static final int ROW_COPY_COUNT = 3;

    private final String tableName;
    private final List<ResultColumn> columns;
    private final CopyOptions options;
    private final CopyRowReader reader;

    public CopyRowDecoder(String tableName, List<ResultColumn> columns, CopyOptions options) {
        this(tableName, columns, options, DumpEvidence.NONE);
    }

    public CopyRowDecoder(
            String tableName, List<ResultColumn> columns, CopyOptions options, DumpEvidence dumpEvidence) {
        this.tableName = tableName;
        this.columns = columns;
        this.options = options;
        List<String> columnNames = columns.stream().map(ResultColumn::name).toList();
        this.reader = options.isBinary()
                ? new BinaryRowReader(columnNames)
                : new DelimitedRowReader(options, columnNames, dumpEvidence);
    }

    /** Appends a chunk of the data, which may end anywhere. */
    public void append(byte[] chunk, int offset, int length) {
        try {
            reader.append(chunk, offset, length);
        } catch (SqlException e) {
            throw addLineContext(e);
        }
    }

    /** Marks the end of the data. */
    public void completeInput() {
        reader.isInputComplete = true;
    }

    /** Returns the next row, or null if the data so far holds no further complete row. */
    public @Nullable Object @Nullable [] nextRow(ValueContext context) {
        try {
            if (!reader.nextRow()) {
                return null;
            }
        } catch (SqlException e) {
            throw addLineContext(e);
        }
        long rowBytes = 0;
        for (int index = 0; index < columns.size(); index++) {
            rowBytes += estimateValueBytes(index);
        }
        context.reserveResult(ROW_COPY_COUNT * rowBytes);
        @Nullable Object[] row = new Object[columns.size()];
        for (int index = 0; index < row.length; index++) {
            if (reader.fieldLengths[index] != CopyRowReader.NULL_LENGTH) {
                row[index] = decodeField(index, context);
            }
        }
        return row;
    }

    /** Returns the number of the line on which the last row began. */
    public long getLineNumber() {
        return reader.lineNumber;
    }

    /** Returns the size of the undecoded data, and of a row's unescaped copy. */
    public long getBufferBytes() {
        return 2L * reader.buffer.length;
    }

    /** Adds the last row's line number to {@code error}, and returns it. */
    public SqlException addLineContext(SqlException error) {
        return error.withContext((error.context() == null ? "" : error.context() + "\n")
                + "COPY %s, line %d".formatted(tableName, reader.lineNumber));
    }

    /** Returns the length of the field at index, or half of it for a bytea in hexadecimal format. */
    private int estimateValueBytes(int index) {
        int length = Math.max(reader.fieldLengths[index], 0);
        if (length < 2 || options.isBinary() || columns.get(index).type().kind() != TypeKind.BYTEA) {
            return length;
        }
        byte[] bytes = reader.getFieldBytes();
        int start = reader.fieldStarts[index];
        return bytes[start] == '\\' && bytes[start + 1] == 'x' ? length / 2 : length;
    }

    private Object decodeField(int index, ValueContext context) {
        ResultColumn column = columns.get(index);
        int start = reader.fieldStarts[index];
        byte[] bytes = Arrays.copyOfRange(reader.getFieldBytes(), start, start + reader.fieldLengths[index]);
        try {
            return WireFormat.decode(
                    column.type(), options.isBinary(), options.isTranscoded() ? convertToUtf8(bytes) : bytes, context);
        } catch (SqlException e) {
            if (e.state() == SqlState.CHARACTER_NOT_IN_REPERTOIRE && !options.isBinary()) {
                e.withHint("Save the file as UTF-8, or name its encoding, as in ENCODING 'WIN1252'.");
            }
            String value =
                    options.isBinary() ? "" : ": \"" + abbreviate(bytes, 0, bytes.length, options.charset()) + "\"";
            throw addLineContext(e).withContext(e.context() + ", column " + column.name() + value);
        }
    }

    private byte[] convertToUtf8(byte[] bytes) {
        try {
            return options.charset()
                    .newDecoder()
                    .decode(ByteBuffer.wrap(bytes))
                    .toString()
                    .getBytes(UTF_8);
        } catch (CharacterCodingException e) {
            throw new SqlException(
                    SqlState.UNTRANSLATABLE_CHARACTER, "invalid byte for encoding " + options.charset(), e);
        }
    }

    static String abbreviate(byte[] bytes, int offset, int length, Charset charset) {
        return Ascii.truncate(new String(bytes, offset, length, charset), MAX_QUOTED_LENGTH, "...");
    }
}
