package dev.ordo.pgwire.testkit;

import static com.ongres.scram.common.ScramMechanism.SCRAM_SHA_256;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.StringPreparation;
import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.ByteWriter;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;

/**
 * A client that sends exactly the messages that a test asks for. It summarizes each backend message as its type and
 * main content, such as {@code D:1|a}, {@code C:SELECT 1}, {@code E:42601} or {@code Z:I}.
 */
public final class WireClient implements AutoCloseable {
    public static final int PROTOCOL_3_0 = 3 << 16;
    public static final String END_OF_STREAM = "EOF";

    public final Socket socket = new Socket();
    public final DataInputStream input;

    /** The fields of the last ErrorResponse or NoticeResponse. */
    public final Map<Character, String> lastReport = new HashMap<>();

    public int processId;
    public int secretKey;

    private final ByteWriter output = new ByteWriter();

    public byte[] lastBody;

    public WireClient(InetSocketAddress address) throws IOException {
        socket.connect(address);
        socket.setSoTimeout(60_000);
        socket.setTcpNoDelay(true);
        input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
    }

    /** Returns the messages from AuthenticationOk, or the error, to ReadyForQuery. */
    public List<String> logIn(String userName, String password, Map<String, String> parameters) throws IOException {
        addStartupPacket(PROTOCOL_3_0, userName, parameters).send();
        readMessage();
        return authenticate(password);
    }

    /** The rest of {@link #logIn}, after the server has listed its mechanisms. */
    public List<String> authenticate(String password) throws IOException {
        addClientProof(password);
        List<String> messages = readUntilReady();
        messages.removeIf(message -> message.startsWith("R:12:"));
        return messages;
    }

    /** Runs the exchange up to the client's last message, which it only buffers. */
    public void addClientProof(String password) throws IOException {
        String clientFirst = "n=,r=clientnonce";
        add('p', "SCRAM-SHA-256", clientFirst.length() + 3, ("n,," + clientFirst).getBytes(UTF_8))
                .send();
        String challenge = readMessage();
        if (!challenge.startsWith("R:11:")) {
            throw new IOException("expected AuthenticationSASLContinue, but received " + challenge);
        }
        String serverFirst = challenge.substring("R:11:".length());
        Map<String, String> attributes = new HashMap<>();
        Splitter.on(',').split(serverFirst).forEach(item -> attributes.put(item.substring(0, 1), item.substring(2)));
        byte[] clientKey = ScramFunctions.clientKey(
                SCRAM_SHA_256,
                ScramFunctions.saltedPassword(
                        SCRAM_SHA_256,
                        StringPreparation.NO_PREPARATION,
                        password.toCharArray(),
                        Base64.getDecoder().decode(attributes.get("s")),
                        Integer.parseInt(attributes.get("i"))));
        String clientFinal = "c=biws,r=" + attributes.get("r");
        byte[] signature = ScramFunctions.clientSignature(
                SCRAM_SHA_256,
                ScramFunctions.storedKey(SCRAM_SHA_256, clientKey),
                String.join(",", clientFirst, serverFirst, clientFinal));
        String proof = Base64.getEncoder().encodeToString(ScramFunctions.clientProof(clientKey, signature));
        add('p', (Object) (clientFinal + ",p=" + proof).getBytes(UTF_8));
    }

    public WireClient addStartupPacket(int version, String userName, Map<String, String> parameters) {
        List<Object> fields = new ArrayList<>(List.of(version, "user", userName));
        parameters.forEach((name, value) -> fields.addAll(List.of(name, value)));
        fields.add("");
        return addPacket(fields.toArray());
    }

    /** Buffers a message. A String is zero-terminated; an Integer, a Short, a Character and bytes are as they are. */
    public WireClient add(char type, Object... fields) {
        output.writeByte(type);
        return addPacket(fields);
    }

    /** Buffers a message that has no type. */
    public WireClient addPacket(Object... fields) {
        int start = output.size();
        output.writeInt(0);
        for (Object field : fields) {
            switch (field) {
                case String text -> output.writeUtf8(text).writeByte(0);
                case Integer number -> output.writeInt(number);
                case Short number -> output.writeShort(number);
                case Character character -> output.writeByte(character);
                default -> output.writeBytes((byte[]) field);
            }
        }
        output.setInt(start, output.size() - start);
        return this;
    }

    public WireClient parse(String statementName, String text) {
        return add('P', statementName, text, (short) 0);
    }

    public WireClient bind(String portalName, String statementName, String... parameters) {
        List<Object> fields = new ArrayList<>(List.of(portalName, statementName, (short) 0, (short) parameters.length));
        for (String parameter : parameters) {
            byte[] bytes = parameter.getBytes(UTF_8);
            fields.addAll(List.of(bytes.length, bytes));
        }
        fields.add((short) 0);
        return add('B', fields.toArray());
    }

    public WireClient execute(String portalName, int maxRowCount) {
        return add('E', portalName, maxRowCount);
    }

    /** Buffers Parse, Bind and Execute of the unnamed statement. */
    public WireClient pipeline(String text, String... parameters) {
        return parse("", text).bind("", "", parameters).execute("", 0);
    }

    public WireClient copyData(String text) {
        return add('d', (Object) text.getBytes(UTF_8));
    }

    /** Removes the buffered messages and returns them. */
    public byte[] takeOutput() {
        byte[] bytes = output.toByteArray();
        output.truncate(0);
        return bytes;
    }

    public void send() throws IOException {
        if (output.size() > 0) {
            socket.getOutputStream().write(takeOutput());
        }
    }

    public List<String> sync() throws IOException {
        return add('S').readUntilReady();
    }

    public List<String> query(String text) throws IOException {
        return add('Q', text).readUntilReady();
    }

    /** Runs a query that must succeed, and returns its rows. */
    public List<String> queryRows(String text) throws IOException {
        List<String> messages = query(text);
        if (messages.stream().anyMatch(message -> message.startsWith("E:"))) {
            throw new AssertionError(text + " failed: " + lastReport);
        }
        return messages.stream()
                .filter(message -> message.startsWith("D:"))
                .map(message -> message.substring(2))
                .toList();
    }

    public List<String> readUntilReady() throws IOException {
        return readUntil("Z:");
    }

    /** Sends the buffered messages, and reads up to the first one that starts with {@code prefix}, or the end. */
    public List<String> readUntil(String prefix) throws IOException {
        send();
        List<String> messages = new ArrayList<>();
        do {
            messages.add(readMessage());
        } while (!messages.getLast().startsWith(prefix) && !messages.getLast().equals(END_OF_STREAM));
        return messages;
    }

    public String readMessage() throws IOException {
        int type = input.read();
        if (type < 0) {
            return END_OF_STREAM;
        }
        byte[] body = new byte[input.readInt() - Integer.BYTES];
        input.readFully(body);
        lastBody = body;
        String content = summarize((char) type, new ByteReader(body));
        return content == null ? String.valueOf((char) type) : (char) type + ":" + content;
    }

    private String summarize(char type, ByteReader body) {
        return switch (type) {
            case 'R' -> body.readInt() + ":" + readRest(body);
            case 'C' -> readString(body);
            case 'S' -> readString(body) + "=" + readString(body);
            case 'Z', 'd' -> readRest(body);
            case 'v' -> Integer.toHexString(body.readInt()) + "," + body.readInt();
            case 'D', 'T', 't' -> summarizeColumns(type, body);
            case 'K' -> {
                processId = body.readInt();
                secretKey = body.readInt();
                yield null;
            }
            case 'E', 'N' -> {
                lastReport.clear();
                for (int code = body.readByte(); code != 0; code = body.readByte()) {
                    lastReport.put((char) code, readString(body));
                }
                yield lastReport.get('C');
            }
            default -> null;
        };
    }

    private static String summarizeColumns(char type, ByteReader body) {
        StringJoiner columns = new StringJoiner("|");
        for (int count = body.readShort(); count > 0; count--) {
            if (type == 'T') {
                columns.add(readString(body));
                body.skip(18);
            } else if (type == 't') {
                columns.add(Integer.toString(body.readInt()));
            } else {
                int length = body.readInt();
                columns.add(length < 0 ? "NULL" : new String(body.readBytes(length), UTF_8));
            }
        }
        return columns.toString();
    }

    private static String readRest(ByteReader body) {
        return new String(body.readBytes(body.remaining()), UTF_8);
    }

    private static String readString(ByteReader body) {
        ByteWriter bytes = new ByteWriter();
        for (int next = body.readByte(); next != 0; next = body.readByte()) {
            bytes.writeByte(next);
        }
        return new String(bytes.toByteArray(), UTF_8);
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
