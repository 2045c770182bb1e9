package dev.ordo.pgwire;

import dev.ordo.session.output.Formats;
import dev.ordo.session.output.ResponseWriter;
import dev.ordo.session.portal.PreparedStatement;
import dev.ordo.sql.ResultColumn;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.sql.codec.WireFormat;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.ValueContext;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** Encodes backend messages into a connection's output buffer. */
public final class MessageWriter implements ResponseWriter {
    /** Results up to this size can be held until their transaction's outcome. */
    private static final int FULL_BYTES = 128 << 10;

    private static final int INITIAL_CAPACITY = 256;
    private static final int MAX_IDLE_CAPACITY = 8 << 10;
    private static final byte[] SELECT_TAG = "SELECT ".getBytes(StandardCharsets.US_ASCII);
    private static final int AUTHENTICATION_OK = 0;
    private static final int AUTHENTICATION_SASL = 10;
    private static final int AUTHENTICATION_SASL_CONTINUE = 11;
    private static final int AUTHENTICATION_SASL_FINAL = 12;

    private final LongAdder errorCount;
    private ByteWriter buffer = new ByteWriter(INITIAL_CAPACITY);

    /** The position of the buffer's first byte. */
    private long basePosition;

    private int releasedLength;

    /** The index of the length word of the last DataRow. */
    private int rowStart;

    public MessageWriter(LongAdder errorCount) {
        this.errorCount = errorCount;
    }

    /** Removes the released messages from the buffer. Returns null if there are none. */
    @Nullable
    ByteBuf takeReleased(ByteBufAllocator allocator) {
        if (releasedLength == 0) {
            return null;
        }
        byte[] bytes = buffer.array();
        int heldLength = buffer.size() - releasedLength;
        ByteBuf released = allocator.ioBuffer(releasedLength).writeBytes(bytes, 0, releasedLength);
        if (bytes.length > 4 * FULL_BYTES) {
            buffer = new ByteWriter(INITIAL_CAPACITY);
        }
        buffer.truncate(0);
        buffer.writeBytes(bytes, releasedLength, heldLength);
        basePosition += releasedLength;
        releasedLength = 0;
        return released;
    }

    int getCapacity() {
        return buffer.array().length;
    }

    /** Frees a large buffer that is empty. */
    void trim() {
        if (buffer.array().length > MAX_IDLE_CAPACITY && buffer.size() == 0) {
            buffer = new ByteWriter(INITIAL_CAPACITY);
        }
    }

    @Override
    public long getPosition() {
        return basePosition + buffer.size();
    }

    @Override
    public boolean isHeld(long position) {
        return position >= basePosition + releasedLength;
    }

    @Override
    public void release() {
        releasedLength = buffer.size();
    }

    @Override
    public boolean isFull() {
        return buffer.size() >= FULL_BYTES;
    }

    @Override
    public void truncate(long position) {
        if (!isHeld(position)) {
            throw new IllegalStateException(
                    "position=%d precedes releasedPosition=%d".formatted(position, basePosition + releasedLength));
        }
        buffer.truncate((int) (position - basePosition));
    }

    @Override
    public void replace(long start, long end, Runnable writeReplacement) {
        byte[] tail = Arrays.copyOfRange(buffer.array(), (int) (end - basePosition), buffer.size());
        truncate(start);
        writeReplacement.run();
        buffer.writeBytes(tail);
    }

    @Override
    public void writeParseComplete() {
        writeEmptyMessage('1');
    }

    @Override
    public void writeBindComplete() {
        writeEmptyMessage('2');
    }

    @Override
    public void writeCloseComplete() {
        writeEmptyMessage('3');
    }

    @Override
    public void writeNoData() {
        writeEmptyMessage('n');
    }

    @Override
    public void writeEmptyQueryResponse() {
        writeEmptyMessage('I');
    }

    @Override
    public void writePortalSuspended() {
        writeEmptyMessage('s');
    }

    @Override
    public void writeParameterDescription(List<SqlType> types) {
        int start = beginMessage('t');
        buffer.writeShort(types.size());
        for (SqlType type : types) {
            buffer.writeInt(type.oid());
        }
        endMessage(start);
    }

    @Override
    public void writeRowDescription(List<ResultColumn> columns, Formats formats) {
        int start = beginMessage('T');
        buffer.writeShort(columns.size());
        for (int index = 0; index < columns.size(); index++) {
            ResultColumn column = columns.get(index);
            SqlType type = column.type();
            writeString(column.name());
            buffer.writeInt(column.tableOid()).writeShort(column.columnId());
            buffer.writeInt(type.oid()).writeShort(type.length()).writeInt(type.modifier());
            buffer.writeShort(formats.isBinary(index) ? 1 : 0);
        }
        endMessage(start);
    }

    @Override
    public void writeDataRow(
            List<ResultColumn> columns, Formats formats, @Nullable Object[] row, ValueContext context) {
        beginDataRow(columns.size());
        try {
            for (int index = 0; index < columns.size(); index++) {
                WireFormat.encodeField(columns.get(index).type(), formats.isBinary(index), row[index], buffer, context);
            }
        } catch (RuntimeException | StackOverflowError e) {
            buffer.truncate(rowStart - 1);
            throw e;
        }
        endDataRow();
    }

    @Override
    public ByteWriter beginDataRow(int columnCount) {
        rowStart = beginMessage('D');
        return buffer.writeShort(columnCount);
    }

    @Override
    public void endDataRow() {
        endMessage(rowStart);
    }

    @Override
    public void writeSelectComplete(long rowCount) {
        int start = beginMessage('C');
        buffer.writeBytes(SELECT_TAG).writeDecimal(rowCount).writeByte(0);
        endMessage(start);
    }

    @Override
    public void writeCommandComplete(String tag) {
        int start = beginMessage('C');
        writeString(tag);
        endMessage(start);
    }

    @Override
    public void writeCopyInResponse(boolean isBinary, int columnCount) {
        writeCopyResponse('G', isBinary, columnCount);
    }

    @Override
    public void writeCopyOutResponse(boolean isBinary, int columnCount) {
        writeCopyResponse('H', isBinary, columnCount);
    }

    @Override
    public void writeCopyBothResponse() {
        writeCopyResponse('W', false, 0);
    }

    @Override
    public void writeCopyData(ByteWriter data) {
        int start = beginMessage('d');
        buffer.writeBytes(data.array(), 0, data.size());
        endMessage(start);
    }

    @Override
    public void writeCopyDone() {
        writeEmptyMessage('c');
    }

    @Override
    public void writeError(SqlException error) {
        errorCount.increment();
        writeReport('E', "ERROR", error);
    }

    /** Discards the held messages, whose transaction will not commit, and writes the connection's last message. */
    void writeFatalError(SqlException error) {
        errorCount.increment();
        buffer.truncate(releasedLength);
        writeReport('E', "FATAL", error);
        release();
    }

    @Override
    public void writeNotice(String severity, SqlException notice) {
        writeReport('N', severity, notice);
    }

    @Override
    public void writeParameterStatus(String name, String value) {
        int start = beginMessage('S');
        writeString(name);
        writeString(value);
        endMessage(start);
    }

    static byte[] encodeParameterStatus(String name, String value) {
        MessageWriter writer = new MessageWriter(new LongAdder());
        writer.writeParameterStatus(name, value);
        return writer.buffer.toByteArray();
    }

    @Override
    public void writeReadyForQuery(char status) {
        buffer.writeByte('Z').writeInt(Integer.BYTES + 1).writeByte(status);
    }

    /** Answers an SSLRequest or a GSSENCRequest. */
    void writeEncryptionResponse(boolean isAccepted) {
        buffer.writeByte(isAccepted ? 'S' : 'N');
    }

    void writeNegotiateProtocolVersion(int version, List<String> unrecognizedOptions) {
        int start = beginMessage('v');
        buffer.writeInt(version).writeInt(unrecognizedOptions.size());
        unrecognizedOptions.forEach(this::writeString);
        endMessage(start);
    }

    void writeSaslMechanisms(List<String> mechanisms) {
        writeAuthentication(AUTHENTICATION_SASL, String.join("\0", mechanisms) + "\0\0");
    }

    void writeSaslContinue(String data) {
        writeAuthentication(AUTHENTICATION_SASL_CONTINUE, data);
    }

    void writeAuthenticationSuccess(String finalSaslData) {
        writeAuthentication(AUTHENTICATION_SASL_FINAL, finalSaslData);
        writeAuthentication(AUTHENTICATION_OK, "");
        release();
    }

    void writeBackendKeyData(int processId, int secretKey) {
        int start = beginMessage('K');
        buffer.writeInt(processId).writeInt(secretKey);
        endMessage(start);
    }

    private void writeAuthentication(int code, String data) {
        int start = beginMessage('R');
        buffer.writeInt(code).writeUtf8(data);
        endMessage(start);
    }

    private void writeCopyResponse(char type, boolean isBinary, int columnCount) {
        int start = beginMessage(type);
        buffer.writeBoolean(isBinary).writeShort(columnCount);
        for (int index = 0; index < columnCount; index++) {
            buffer.writeShort(isBinary ? 1 : 0);
        }
        endMessage(start);
    }

    private void writeReport(char type, String severity, SqlException report) {
        int start = beginMessage(type);
        writeField('S', severity);
        writeField('V', severity);
        writeField('C', report.code());
        writeField('M', report.getMessage());
        writeField('D', report.detail());
        writeField('H', report.hint());
        writeField('P', report.position() > 0 ? Integer.toString(report.position()) : null);
        writeField('W', report.context());
        writeField('s', report.schemaName());
        writeField('t', report.tableName());
        writeField('c', report.columnName());
        writeField('n', report.constraintName());
        // Drivers recognize a statement that they must prepare again by the name of PostgreSQL's routine.
        writeField('R', PreparedStatement.isResultTypeChange(report) ? "RevalidateCachedQuery" : null);
        buffer.writeByte(0);
        endMessage(start);
    }

    /** A report can quote invalid input, in which a zero character would end the field. */
    private void writeField(char code, @Nullable String value) {
        if (value != null) {
            buffer.writeByte(code);
            writeString(value.replace("\0", "\\0"));
        }
    }

    private void writeString(String value) {
        buffer.writeUtf8(value).writeByte(0);
    }

    private void writeEmptyMessage(char type) {
        buffer.writeByte(type).writeInt(Integer.BYTES);
    }

    /** Returns the index of the length word. */
    private int beginMessage(char type) {
        return buffer.writeByte(type).writeInt(0).size() - Integer.BYTES;
    }

    private void endMessage(int start) {
        buffer.setInt(start, buffer.size() - start);
    }
}
