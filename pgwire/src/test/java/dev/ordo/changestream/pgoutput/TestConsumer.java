package dev.ordo.changestream.pgoutput;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.pgwire.testkit.TestServer;
import dev.ordo.pgwire.testkit.WireClient;
import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.type.Lsns;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A replication connection that describes the messages of one slot with a {@link PgOutputDecoder}. */
final class TestConsumer implements AutoCloseable {
    static final String STOP = "E:55000";

    /** Finds the statement in the hint of a stop. */
    static final Pattern RESUME_STATEMENT = Pattern.compile("SELECT ordo_resume_slot\\(.*?\\)");

    private final WireClient connection;
    private final String slotName;
    private final PgOutputDecoder decoder;
    private String optionList;
    private long receivedPosition;

    TestConsumer(TestServer server, String slotName, boolean includesDefinitions) throws IOException {
        this.slotName = slotName;
        this.decoder = new PgOutputDecoder(includesDefinitions);
        this.connection = server.openSocket();
        connection.logIn("ordo", TestServer.PASSWORD, Map.of("replication", "database"));
    }

    void startStream(String publicationNames, String... options) throws IOException {
        optionList = "proto_version '1', publication_names '%s'%s"
                .formatted(
                        publicationNames,
                        Stream.of(options).map(option -> ", " + option).collect(Collectors.joining()));
        restartStream();
    }

    /** Starts the stream again after an error. */
    void restartStream() throws IOException {
        connection
                .add(
                        'Q',
                        "START_REPLICATION SLOT %s LOGICAL %s (%s)"
                                .formatted(slotName, Lsns.format(receivedPosition), optionList))
                .send();
        assertThat(connection.readMessage()).isEqualTo("W");
    }

    /** Returns the messages up to the next commit, which it confirms, or through the next error. */
    List<String> readTransaction() throws IOException {
        List<String> messages = new ArrayList<>();
        while (true) {
            String summary = connection.readMessage();
            if (!summary.startsWith("d:")) {
                connection.readUntilReady();
                messages.add(summary);
                return messages;
            }
            if (summary.startsWith("d:w")) {
                byte[] body = connection.lastBody;
                String message = decoder.decodeXLogData(body);
                if ("C".equals(message)) {
                    byte[] position = Arrays.copyOfRange(body, 1, 1 + Long.BYTES);
                    receivedPosition = new ByteReader(position).readLong();
                    connection
                            .add('d', 'r', position, position, position, new byte[Long.BYTES + 1])
                            .send();
                    return messages;
                } else if (message != null) {
                    messages.add(message);
                }
            }
        }
    }

    /** Returns a field of the last error, such as its detail for 'D'. */
    String getErrorField(char code) {
        return connection.lastReport.get(code);
    }

    @Override
    public void close() throws IOException {
        connection.close();
    }
}
