package dev.ordo.changestream.pgoutput;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.pgwire.testkit.ServerFixture;
import dev.ordo.sql.PostgresServer;
import dev.ordo.sql.codec.ByteReader;
import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;

/** Adds a PostgreSQL database, and reads the pgoutput messages of slots of both servers. */
abstract class StreamComparisonFixture extends ServerFixture {
    Connection postgres;

    @BeforeEach
    final void connectToPostgres() throws Exception {
        postgres = PostgresServer.connectToNewDatabase();
    }

    @AfterEach
    final void dropSlots() throws SQLException {
        if (postgres != null) {
            try (Connection connection = postgres;
                    Statement statement = connection.createStatement()) {
                statement.execute(
                        "ROLLBACK; SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE database = current_database()");
            }
        }
    }

    /** Returns whether text has succeeded, which it must do at both or at neither. */
    final boolean runAtBoth(String text) throws IOException {
        SQLException postgresError = null;
        try (Statement statement = postgres.createStatement()) {
            statement.execute(text);
        } catch (SQLException e) {
            postgresError = e;
        }
        boolean hasSucceeded = client.query(text).stream().noneMatch(message -> message.startsWith("E:"));
        assertThat(hasSucceeded)
                .as("%s: PostgreSQL: %s, Ordo: %s", text, postgresError, client.lastReport)
                .isEqualTo(postgresError == null);
        return hasSucceeded;
    }

    /** Returns the messages through the first insertion into the table {@code progress}. */
    final List<String> readOrdoStream(String slotName, String publicationNames) throws IOException {
        List<String> messages = new ArrayList<>();
        try (TestConsumer consumer = new TestConsumer(server, slotName, true)) {
            consumer.startStream(publicationNames, "stop_at_ddl 'off'");
            List<String> changes;
            do {
                changes = consumer.readTransaction();
                assertThat(changes.getLast()).doesNotStartWith("E");
                messages.addAll(changes);
                messages.add("C");
            } while (!changes.getLast().startsWith("I progress"));
        }
        return messages;
    }

    final List<String> readPostgresStream(String slotName, String publicationNames) throws SQLException {
        List<String> messages = new ArrayList<>();
        PgOutputDecoder decoder = new PgOutputDecoder(true);
        try (Statement statement = postgres.createStatement();
                ResultSet rows = statement.executeQuery(
                        "SELECT data FROM pg_logical_slot_get_binary_changes('%s', NULL, NULL, 'proto_version', '1', 'publication_names', '%s')"
                                .formatted(slotName, publicationNames))) {
            while (rows.next()) {
                messages.add(decoder.decodeMessage(new ByteReader(rows.getBytes(1))));
            }
        }
        messages.removeIf(Objects::isNull);
        return messages;
    }
}
