package dev.ordo.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import dev.ordo.bench.ReadRequests.Query;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import org.postgresql.core.Oid;
import org.postgresql.core.Parser;

/**
 * Sends prepared queries over an idle, unencrypted PostgreSQL connection, without its driver. Each query has its own Sync,
 * so it is a transaction of its own. JDBC cannot pipeline those. After an exception the connection must be closed.
 */
final class QueryPipeline {
    /** The reads of one round trip must fit into the output buffer, and into the socket's while no answer is read. */
    static final int MAX_DEPTH = 64;

    private static final int BUFFER_BYTES = 16 * 1024;
    private static final int HEADER_BYTES = Byte.BYTES + Integer.BYTES;
    private static final short BINARY_FORMAT = 1;

    private final InputStream inputStream;
    private final OutputStream outputStream;
    private final ByteBuffer input = ByteBuffer.allocate(BUFFER_BYTES).flip();
    private final ByteBuffer output = ByteBuffer.allocate(BUFFER_BYTES);
    private final Map<String, byte[]> statementNamesBySql = new HashMap<>();
    private int lengthIndex;

    QueryPipeline(Socket socket) throws IOException {
        inputStream = socket.getInputStream();
        outputStream = socket.getOutputStream();
    }

    void addQuery(Query query) throws SQLException {
        byte[] statementName = statementNamesBySql.get(query.sql());
        if (statementName == null) {
            statementName = addParse(query);
        }
        beginMessage('B').put((byte) 0).put(statementName).putShort((short) 1).putShort(BINARY_FORMAT);
        output.putShort((short) query.parameters().size());
        for (Number parameter : query.parameters()) {
            if (parameter instanceof Long value) {
                output.putInt(Long.BYTES).putLong(value);
            } else {
                output.putInt(Integer.BYTES).putInt(parameter.intValue());
            }
        }
        output.putShort((short) 1).putShort(BINARY_FORMAT);
        endMessage();
        beginMessage('E').put((byte) 0).putInt(0);
        endMessage();
        beginMessage('S');
        endMessage();
    }

    void flush() throws IOException {
        outputStream.write(output.array(), 0, output.position());
        output.clear();
    }

    /** Waits for the answer to the oldest unanswered query. */
    int readRowCount() throws IOException, SQLException {
        int rowCount = 0;
        while (true) {
            fillInput(HEADER_BYTES);
            byte type = input.get();
            int length = input.getInt() - Integer.BYTES;
            fillInput(length);
            if (type == 'E') {
                throw decodeError(new String(input.array(), input.position(), length, UTF_8));
            }
            input.position(input.position() + length);
            if (type == 'D') {
                rowCount++;
            } else if (type == 'Z') {
                return rowCount;
            }
        }
    }

    private byte[] addParse(Query query) throws SQLException {
        byte[] statementName = ("q" + statementNamesBySql.size() + '\0').getBytes(UTF_8);
        statementNamesBySql.put(query.sql(), statementName);
        String sql = Parser.parseJdbcSql(query.sql(), true, true, false, false, false)
                .getFirst()
                .nativeSql;
        beginMessage('P').put(statementName).put(sql.getBytes(UTF_8)).put((byte) 0);
        output.putShort((short) query.parameters().size());
        query.parameters().forEach(parameter -> output.putInt(parameter instanceof Long ? Oid.INT8 : Oid.INT4));
        endMessage();
        return statementName;
    }

    private ByteBuffer beginMessage(char type) {
        lengthIndex = output.put((byte) type).position();
        return output.putInt(0);
    }

    private void endMessage() {
        output.putInt(lengthIndex, output.position() - lengthIndex);
    }

    private void fillInput(int byteCount) throws IOException {
        if (byteCount > BUFFER_BYTES) {
            throw new IOException("messageBytes=%d exceeds bufferBytes=%d".formatted(byteCount, BUFFER_BYTES));
        }
        while (input.remaining() < byteCount) {
            input.compact();
            int readCount = inputStream.read(input.array(), input.position(), input.remaining());
            if (readCount < 0) {
                throw new EOFException("the server has closed the connection");
            }
            input.position(input.position() + readCount).flip();
        }
    }

    private static SQLException decodeError(String body) {
        Map<Character, String> fields = new HashMap<>();
        Splitter.on('\0')
                .omitEmptyStrings()
                .split(body)
                .forEach(field -> fields.put(field.charAt(0), field.substring(1)));
        return new SQLException(fields.get('M'), fields.get('C'));
    }
}
