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
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs migrations at Ordo and at PostgreSQL, and compares the pgoutput messages of two publications. */
@Timeout(300)
class PgOutputComparisonTest extends ServerFixture {
    private static final List<String> PUBLICATION_NAMES = List.of("everything", "listed");

    private Connection postgres;

    @BeforeEach
    void createSlots() throws Exception {
        postgres = PostgresServer.connectToNewDatabase();
        client.queryRows("DROP TABLE seats");
        runAtBoth(MigrationGenerator.SCHEMA);
        runAtBoth(
                "CREATE PUBLICATION everything FOR ALL TABLES; CREATE PUBLICATION listed FOR TABLE progress, seats, scans");
        for (String name : PUBLICATION_NAMES) {
            assertThat(runAtBoth("SELECT pg_create_logical_replication_slot('%s', 'pgoutput')".formatted(name)))
                    .isTrue();
        }
    }

    @AfterEach
    void dropSlots() throws SQLException {
        if (postgres != null) {
            try (Connection connection = postgres;
                    Statement statement = connection.createStatement()) {
                statement.execute(
                        "ROLLBACK; SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE database = current_database()");
            }
        }
    }

    static LongStream listSeeds() {
        return MigrationGenerator.listSeeds(4);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void randomMigrationsGiveEqualStreams(long seed) throws Exception {
        SplittableRandom random = new SplittableRandom(seed);
        MigrationGenerator generator = new MigrationGenerator(random, true);
        for (int round = 0; round < 100; round++) {
            runAtBoth("BEGIN");
            prepareTransaction();
            for (String statement : generator.generateTransaction()) {
                runAtBoth("SAVEPOINT before_statement");
                if (!runAtBoth(statement) || random.nextInt(10) == 0) {
                    runAtBoth("ROLLBACK TO before_statement");
                }
            }
            assertThat(runAtBoth("COMMIT")).isTrue();
        }
        assertThat(compareStreams()).isGreaterThan(50);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE seats SET a = 9 WHERE id = 1; UPDATE seats SET a = 1 WHERE id = 2; UPDATE seats SET a = 2 WHERE id = 1; ALTER TABLE seats ADD CHECK (a IN (1, 2))",
                "UPDATE seats SET a = 3 WHERE id = 2; UPDATE seats SET a = 2 WHERE id = 1; ALTER TABLE seats ALTER a TYPE int USING a * 100",
                "DELETE FROM holds; TRUNCATE seats, holds",
                "TRUNCATE seats CASCADE; INSERT INTO seats VALUES (3); INSERT INTO holds VALUES (3); DROP TABLE holds",
                "UPDATE seats SET id = 5 WHERE id = 1; CREATE TABLE notes (); DELETE FROM seats WHERE id = 5",
                "TRUNCATE fares",
                "ALTER TABLE scans ADD a int; UPDATE scans SET a = 2; DROP TABLE scans",
                "DELETE FROM scans; ALTER TABLE scans DROP b; ALTER TABLE seats ADD c int; INSERT INTO seats VALUES (3, 3, '', 3)",
                "INSERT INTO scans VALUES (2, 2, '2'); DROP TABLE scans; ALTER TYPE grade RENAME VALUE '2' TO '4'; INSERT INTO fares VALUES (1, '4')",
                "DELETE FROM scans; ALTER PUBLICATION listed DROP TABLE scans; INSERT INTO fares VALUES (1); ALTER PUBLICATION listed ADD TABLE fares",
                "DO $$ BEGIN DELETE FROM scans; BEGIN TRUNCATE scans; RAISE 'undone'; EXCEPTION WHEN OTHERS THEN TRUNCATE holds; END; END $$",
                """
        CREATE FUNCTION log_call() RETURNS int LANGUAGE sql AS 'INSERT INTO fares VALUES (7) RETURNING id';
        ALTER TABLE scans ADD a int DEFAULT log_call(); DELETE FROM scans""",
                """
        CREATE FUNCTION refill() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO scans VALUES (8); RETURN NULL; END';
        CREATE TRIGGER early BEFORE TRUNCATE ON scans EXECUTE FUNCTION refill();
        CREATE TRIGGER late AFTER TRUNCATE ON scans EXECUTE FUNCTION refill(); TRUNCATE scans"""
            })
    void migrationGivesEqualStreams(String migration) throws Exception {
        assertThat(runAtBoth("""
                ALTER TABLE seats ADD UNIQUE (a); INSERT INTO seats VALUES (1, 1), (2, 2); INSERT INTO scans VALUES (1, 1, '1');
                CREATE TABLE holds (id int PRIMARY KEY REFERENCES seats ON UPDATE CASCADE ON DELETE CASCADE);
                INSERT INTO holds VALUES (1)""")).isTrue();
        assertThat(runAtBoth(migration)).isTrue();
        compareStreams();
    }

    /** Runs at the start of each generated transaction. */
    void prepareTransaction() throws IOException {}

    /** Returns whether text has succeeded, which it must do at both or at neither. */
    private boolean runAtBoth(String text) throws IOException {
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

    /** Returns the number of compared messages. */
    private int compareStreams() throws IOException, SQLException {
        runAtBoth("INSERT INTO progress VALUES (1)");
        int messageCount = 0;
        for (String name : PUBLICATION_NAMES) {
            List<String> expected = readPostgresStream(name);
            assertThat(readOrdoStream(name)).as("publication=%s", name).containsExactlyElementsOf(expected);
            messageCount += expected.size();
        }
        return messageCount;
    }

    private List<String> readOrdoStream(String name) throws IOException {
        List<String> messages = new ArrayList<>();
        try (TestConsumer consumer = new TestConsumer(server, name, true)) {
            consumer.startStream(name, "stop_at_ddl 'off'");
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

    private List<String> readPostgresStream(String name) throws SQLException {
        List<String> messages = new ArrayList<>();
        PgOutputDecoder decoder = new PgOutputDecoder(true);
        try (Statement statement = postgres.createStatement();
                ResultSet rows = statement.executeQuery(
                        "SELECT data FROM pg_logical_slot_get_binary_changes('%1$s', NULL, NULL, 'proto_version', '1', 'publication_names', '%1$s')"
                                .formatted(name))) {
            while (rows.next()) {
                messages.add(decoder.decodeMessage(new ByteReader(rows.getBytes(1))));
            }
        }
        messages.removeIf(Objects::isNull);
        return messages;
    }
}
