package dev.ordo.changestream.pgoutput;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.pgwire.testkit.ServerFixture;
import dev.ordo.pgwire.testkit.TestServer;
import dev.ordo.pgwire.testkit.WireClient;
import dev.ordo.sql.ExpectedFailure;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The stream of transactions that spill each write that it does not need. */
class SpilledStreamTest {
    private static final int THRESHOLD_BYTES = 2;

    /** Has more bytes than a transaction needs to start spilling. */
    private static final String LARGE_QUERY = "SELECT n, repeat('x', 60000) FROM generate_series(1, 12) n";

    /** A materialized view is in no publication. */
    private static void startSpilling(WireClient client) throws IOException {
        client.queryRows(
                "CREATE MATERIALIZED VIEW padding AS %s; DROP MATERIALIZED VIEW padding".formatted(LARGE_QUERY));
    }

    @Nested
    class Comparison extends PgOutputComparisonTest {
        @Override
        protected TestServer createServer() throws IOException {
            return TestServer.createWithSpills(THRESHOLD_BYTES);
        }

        @Override
        void prepareTransaction() throws IOException {
            startSpilling(client);
        }
    }

    @Nested
    class Subscriber extends MigratingSubscriberTest {
        @Override
        protected TestServer createServer() throws IOException {
            return TestServer.createWithSpills(THRESHOLD_BYTES);
        }

        @Override
        void prepareTransaction() throws IOException {
            startSpilling(client);
        }
    }

    @Nested
    @Timeout(120)
    class Import extends ServerFixture {
        private static final String CREATE_SLOT = "SELECT pg_create_logical_replication_slot('slot', 'pgoutput')";

        @Override
        protected TestServer createServer() throws IOException {
            return TestServer.createWithSpills(THRESHOLD_BYTES);
        }

        @BeforeEach
        void createTables() throws IOException {
            client.queryRows("""
                    CREATE TABLE staging (id int PRIMARY KEY, body text); CREATE TABLE notes (id int PRIMARY KEY);
                    CREATE SEQUENCE tickets; CREATE PUBLICATION sales FOR TABLE seats""");
        }

        @ParameterizedTest
        @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
                DELETE FROM seats; INSERT INTO seats VALUES (1, 5) | D seats K(id=1), I seats N(id=1 sold=5)
                TRUNCATE seats; INSERT INTO seats VALUES (1, 5)    | T seats, I seats N(id=1 sold=5)
                ALTER TABLE seats ALTER sold TYPE int USING 7      | E:55000
                SELECT setval('tickets', 1); DELETE FROM seats; INSERT INTO seats VALUES (1, 5); UPDATE seats SET sold = 6 | D seats K(id=1), I seats N(id=1 sold=5), U seats N(id=1 sold=6)
                ALTER PUBLICATION sales ADD TABLE notes; INSERT INTO notes VALUES (1); ALTER PUBLICATION sales DROP TABLE notes; DELETE FROM seats | I notes N(id=1), D seats K(id=1)
                ALTER TABLE seats ALTER sold TYPE numeric; DELETE FROM seats; INSERT INTO seats VALUES (2, 0); TRUNCATE seats | D seats K(id=1), I seats N(id=2 sold=0), T seats
                """)
        void streamHasTheStatementsAfterALoad(String statements, String expectedChanges) throws IOException {
            client.queryRows(CREATE_SLOT);
            client.queryRows("INSERT INTO staging %s; %s".formatted(LARGE_QUERY, statements));
            client.queryRows("UPDATE seats SET sold = 9; INSERT INTO seats VALUES (9, 9)");

            try (TestConsumer consumer = new TestConsumer(server, "slot", false)) {
                consumer.startStream("sales");
                assertThat(String.join(", ", consumer.readTransaction())).isEqualTo(expectedChanges);
            }
        }

        @Test
        void rewrittenTableStaysWritableAfterARollbackOfItsTruncation() throws IOException {
            client.queryRows(CREATE_SLOT);
            client.queryRows("BEGIN; INSERT INTO staging " + LARGE_QUERY);
            client.queryRows("ALTER TABLE seats ALTER sold TYPE numeric; SAVEPOINT rewritten");
            client.queryRows("TRUNCATE seats; INSERT INTO notes VALUES (1), (2); ROLLBACK TO rewritten");
            client.queryRows("DELETE FROM seats; INSERT INTO notes VALUES (1), (2); COMMIT");

            try (TestConsumer consumer = new TestConsumer(server, "slot", false)) {
                consumer.startStream("sales");
                assertThat(consumer.readTransaction()).containsExactly("D seats K(id=1)");
            }
        }

        @Test
        void loadedTableIsAttachedToAPublishedParent() throws IOException {
            client.queryRows(
                    "CREATE TABLE archive (LIKE staging) PARTITION BY LIST (id); ALTER PUBLICATION sales ADD TABLE archive");
            client.queryRows(CREATE_SLOT);
            List<String> responses = client.query(
                    "BEGIN; INSERT INTO staging %s; ALTER TABLE archive ATTACH PARTITION staging DEFAULT; COMMIT"
                            .formatted(LARGE_QUERY));

            ExpectedFailure.assertStillFails(
                    "E:54000", () -> assertThat(responses).contains("C:COMMIT"));
        }

        @Test
        void firstSlotConflictsWithSpilledRowsOfAPublishedTable() throws IOException {
            client.queryRows("BEGIN; INSERT INTO seats VALUES (2, 0); INSERT INTO staging " + LARGE_QUERY);
            otherClient.queryRows(CREATE_SLOT);

            assertThat(client.query("COMMIT")).contains("E:40001");
        }
    }
}
