package dev.ordo.session.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ordo.session.copy.CopyOptions.Format;
import dev.ordo.session.copy.CopyOptions.Header;
import dev.ordo.sql.ResultColumn;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.sql.codec.WireFormat;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.type.ValueContext;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Encodes the rows of COPY TO, and passes the content of each CopyData message to a consumer. */
public final class CopyRowEncoder {
    /** The escapes of the consecutive characters from backspace to carriage return. */
    private static final String ESCAPE_LETTERS = "btnvfr";

    /** No account covers the buffers between two rows, so larger ones are dropped. */
    private static final int MAX_RETAINED_BYTES = 256 << 10;

    private final List<ResultColumn> columns;
    private final CopyOptions options;
    private final Consumer<ByteWriter> consumer;
    private ByteWriter message = new ByteWriter();
    private ByteWriter field = new ByteWriter();
    private boolean hasSentMessage;

    public CopyRowEncoder(List<ResultColumn> columns, CopyOptions options, Consumer<ByteWriter> consumer) {
        this.columns = columns;
        this.options = options;
        this.consumer = consumer;
    }

    /** Encodes what precedes the rows. The binary header shares the first message, as clients expect. */
    public void writeHeader() {
        if (options.isBinary()) {
            message.writeBytes(BinaryRowReader.SIGNATURE).writeInt(0).writeInt(0);
        } else if (options.header() == Header.PRESENT) {
            for (int index = 0; index < columns.size(); index++) {
                beginField(index);
                field.writeUtf8(columns.get(index).name());
                appendField(false);
            }
            sendMessage(message.writeByte('\n'));
        }
    }

    public void writeRow(@Nullable Object[] row, ValueContext context) {
        if (options.isBinary()) {
            message.writeShort(columns.size());
        }
        for (int index = 0; index < columns.size(); index++) {
            Object value = row[index];
            beginField(index);
            if (value != null) {
                WireFormat.encode(columns.get(index).type(), options.isBinary(), value, field, context);
                appendField(options.forceQuote()[index]);
            } else if (options.isBinary()) {
                message.writeInt(CopyRowReader.NULL_LENGTH);
            } else {
                message.writeBytes(options.nullMarker());
            }
        }
        sendMessage(options.isBinary() ? message : message.writeByte('\n'));
    }

    /** Encodes what follows the rows. */
    public void writeTrailer() {
        if (options.isBinary()) {
            sendMessage(message.writeShort(BinaryRowReader.TRAILER));
        }
    }

    private void sendMessage(ByteWriter content) {
        consumer.accept(content);
        hasSentMessage = true;
        content.truncate(0);
        if (message.array().length + (long) field.array().length > MAX_RETAINED_BYTES) {
            message = new ByteWriter();
            field = new ByteWriter();
        }
    }

    private void beginField(int index) {
        field.truncate(0);
        if (index > 0 && !options.isBinary()) {
            message.writeByte(options.delimiter());
        }
    }

    private void appendField(boolean forceQuote) {
        if (options.isTranscoded()) {
            transcodeField();
        }
        if (options.isBinary()) {
            message.writeInt(field.size()).writeBytes(field.array(), 0, field.size());
        } else if (options.format() == Format.TEXT) {
            appendEscapedField();
        } else if (forceQuote || needsQuotes()) {
            appendQuotedField();
        } else {
            message.writeBytes(field.array(), 0, field.size());
        }
    }

    private void transcodeField() {
        String text = new String(field.array(), 0, field.size(), UTF_8);
        if (!options.charset().newEncoder().canEncode(text)) {
            throw new SqlException(
                    SqlState.UNTRANSLATABLE_CHARACTER,
                    "value \"%s\" has no equivalent in encoding %s"
                            .formatted(
                                    CopyRowDecoder.abbreviate(field.array(), 0, field.size(), UTF_8),
                                    options.charset()));
        }
        field.truncate(0);
        field.writeBytes(text.getBytes(options.charset()));
    }

    /** Returns whether COPY FROM would skip the first character of the field, unless it is escaped or quoted. */
    private boolean startsWithByteOrderMark() {
        byte[] mark = DelimitedRowReader.UTF_8_BYTE_ORDER_MARK;
        return !hasSentMessage
                && message.size() == 0
                && Arrays.equals(field.array(), 0, Math.min(field.size(), mark.length), mark, 0, mark.length);
    }

    private void appendEscapedField() {
        if (startsWithByteOrderMark()) {
            message.writeByte('\\');
        }
        byte[] bytes = field.array();
        int length = field.size();
        byte delimiter = options.delimiter();
        int runStart = 0;
        for (int index = 0; index < length; index++) {
            byte current = bytes[index];
            boolean isControl = current >= '\b' && current <= '\r';
            if (isControl || current == '\\' || current == delimiter) {
                message.writeBytes(bytes, runStart, index - runStart).writeByte('\\');
                message.writeByte(isControl ? ESCAPE_LETTERS.charAt(current - '\b') : current);
                runStart = index + 1;
            }
        }
        message.writeBytes(bytes, runStart, length - runStart);
    }

    private boolean needsQuotes() {
        byte[] bytes = field.array();
        byte[] nullMarker = options.nullMarker();
        boolean isEndMarker = columns.size() == 1 && field.size() == 2 && bytes[0] == '\\' && bytes[1] == '.';
        if (isEndMarker
                || startsWithByteOrderMark()
                || Arrays.equals(bytes, 0, field.size(), nullMarker, 0, nullMarker.length)) {
            return true;
        }
        for (int index = 0; index < field.size(); index++) {
            byte current = bytes[index];
            if (current == options.delimiter() || current == options.quote() || current == '\n' || current == '\r') {
                return true;
            }
        }
        return false;
    }

    private void appendQuotedField() {
        byte[] bytes = field.array();
        message.writeByte(options.quote());
        for (int index = 0; index < field.size(); index++) {
            if (bytes[index] == options.quote() || bytes[index] == options.escape()) {
                message.writeByte(options.escape());
            }
            message.writeByte(bytes[index]);
        }
        message.writeByte(options.quote());
    }
}
