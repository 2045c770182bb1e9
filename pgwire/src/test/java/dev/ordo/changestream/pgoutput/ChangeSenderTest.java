package dev.ordo.changestream.pgoutput;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.memory.MemoryAccount;
import java.io.IOException;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a consumer of the change stream receives. {@link PgOutputComparisonTest} covers what PostgreSQL sends alike. */
class ChangeSenderTest extends StreamFixture {
    @Test
    void sendsTheChangesFromBeforeARename() throws IOException {
        runTransactions(
                "INSERT INTO seats VALUES (2, 0)",
                "ALTER PUBLICATION sales RENAME TO second; INSERT INTO seats VALUES (3, 0)",
                "INSERT INTO seats VALUES (4, 0)",
                "ALTER PUBLICATION second RENAME TO third",
                "INSERT INTO seats VALUES (5, 0); ALTER PUBLICATION third RENAME TO fourth",
                "ALTER PUBLICATION fourth RENAME TO fifth; INSERT INTO seats VALUES (6, 0); ALTER PUBLICATION fifth RENAME TO last",
                "INSERT INTO seats VALUES (7, 0)");
        consumer.startStream("last");
        for (int id = 2; id <= 7; id++) {
            assertThat(consumer.readTransaction()).containsExactly("I seats N(id=%d sold=0)".formatted(id));
        }
    }

    @Test
    void reservesMemoryForTheTextOfARow() throws IOException {
        runTransactions(
                "CREATE TABLE readings (id int PRIMARY KEY, speeds numeric[])",
                "INSERT INTO readings SELECT 1, array_agg(1e-16000) FROM generate_series(1, 300)");
        MemoryAccount otherUse = server.engine.getEngine().openMemoryAccount();
        otherUse.resize(Runtime.getRuntime().maxMemory() / 2 - (16 << 20));
        consumer.startStream("sales");
        assertThat(consumer.readTransaction()).containsExactly("E:53200");

        otherUse.resize(0);
        consumer.restartStream();
        assertThat(consumer.readTransaction()).singleElement().asString().startsWith("I readings N(id=1 speeds={0.000");
    }

    /** PostgreSQL omits the column, after which no subscriber finds the row of an update or deletion. */
    @Test
    void sendsAGeneratedColumnOfThePrimaryKey() throws IOException {
        runTransactions(
                "CREATE TABLE scans (id int, bucket int GENERATED ALWAYS AS (id % 16) STORED, PRIMARY KEY (bucket, id))",
                "INSERT INTO scans VALUES (17); DELETE FROM scans");
        consumer.startStream("sales");
        assertThat(consumer.readTransaction())
                .containsExactly("I scans N(id=17 bucket=1)", "D scans K(id=17 bucket=1)");
    }

    @Test
    void sendsEachChangeUnderTheSchemaOfItsTime() throws IOException {
        runTransactions("""
                UPDATE seats SET sold = 1; ALTER TABLE seats ADD class int; UPDATE seats SET class = 2;
                ALTER TABLE seats ALTER sold TYPE numeric(8, 2); ALTER TABLE seats RENAME TO places; UPDATE places SET id = 5;
                CREATE TABLE copies AS SELECT * FROM places; TRUNCATE places; DROP TABLE places""", "DELETE FROM copies");
        consumer.startStream("sales");
        assertThat(consumer.readTransaction())
                .containsExactly(
                        "U seats N(id=1 sold=1)",
                        "U seats N(id=1 sold=1 class=2)",
                        "U places K(id=1) N(id=5 sold=1.00 class=2)",
                        "I copies N(id=5 sold=1.00 class=2)",
                        "T places");
        assertThat(consumer.readTransaction()).containsExactly("D copies O(id=5 sold=1.00 class=2)");
    }

    @Test
    void deletionBeforeANewPrimaryKeyNamesTheWholeRow() throws IOException {
        runSetup(
                "CREATE TABLE bookings (id int NOT NULL, note text)",
                "INSERT INTO bookings SELECT generate_series(1, 100100); INSERT INTO bookings VALUES (5, 'duplicate'), (0, 'last')");
        runTransactions(
                "BEGIN; DELETE FROM bookings WHERE note = 'duplicate'; ALTER TABLE bookings ADD PRIMARY KEY (id); COMMIT",
                "DELETE FROM bookings WHERE id = 0");
        consumer.startStream("sales");
        assertThat(consumer.readTransaction()).containsExactly("D bookings O(id=5 note=duplicate)");
        assertThat(consumer.readTransaction()).containsExactly("D bookings K(id=0)");
    }

    @ParameterizedTest
    @ValueSource(strings = {"SELECT 1", "CREATE INDEX ON seats (sold)", "DROP TABLE seats"})
    void chunkedTransactionKeepsItsOrder(String lastStatement) throws IOException {
        runSetup("DELETE FROM seats");
        runTransactions("INSERT INTO seats SELECT generate_series(20000, 1, -1), 0; UPDATE seats SET id = -id; "
                + lastStatement);
        consumer.startStream("sales");
        assertThat(consumer.readTransaction())
                .isEqualTo(Stream.concat(
                                IntStream.range(0, 20_000)
                                        .mapToObj(index -> "I seats N(id=%d sold=0)".formatted(20_000 - index)),
                                IntStream.rangeClosed(1, 20_000)
                                        .mapToObj(id -> "U seats K(id=%d) N(id=%d sold=0)".formatted(id, -id)))
                        .toList());
    }

    @Test
    void replayedTransactionKeepsItsOrder() throws IOException {
        runTransactions(
                "BEGIN",
                "INSERT INTO seats VALUES (9, 0)",
                "UPDATE seats SET id = 3, sold = sold + 1 WHERE id = 1",
                "DELETE FROM seats WHERE id = 9");
        otherClient.queryRows("UPDATE seats SET sold = 7");
        runTransactions("COMMIT");
        assertThat(client.queryRows("SELECT value FROM ordo_statistics WHERE name = 'replayed'"))
                .containsExactly("1");
        consumer.startStream("sales");
        assertThat(consumer.readTransaction()).containsExactly("U seats N(id=1 sold=7)");
        assertThat(consumer.readTransaction())
                .containsExactly("I seats N(id=9 sold=0)", "U seats K(id=1) N(id=3 sold=8)", "D seats K(id=9)");
    }

    @Test
    void migrationSendsARecordAboveTheLimitOfARow() throws IOException {
        runSetup("CREATE TABLE notes (body text); INSERT INTO notes VALUES (repeat('a', 3000000))");
        runTransactions(
                "UPDATE notes SET body = repeat('b', 3000000); ALTER TABLE notes ADD author text; DELETE FROM seats");
        consumer.startStream("sales");
        assertThat(consumer.readTransaction())
                .containsExactly(
                        "U notes O(body=%s) N(body=%s)".formatted("a".repeat(40), "b".repeat(40)), "D seats K(id=1)");
    }

    @Test
    void migrationConflictsWithAChangeOfAnOldRowThatItSends() throws IOException {
        runTransactions("ALTER TABLE seats REPLICA IDENTITY FULL", "BEGIN", "DELETE FROM seats; CREATE TABLE notes ()");
        otherClient.queryRows("UPDATE seats SET sold = 7");
        assertThat(client.query("COMMIT")).contains("E:40001");
    }

    @Test
    void migrationThatBeganBeforeTheFirstSlotIsSent() throws IOException {
        runTransactions(
                "SELECT pg_drop_replication_slot('slot')", "BEGIN", "UPDATE seats SET sold = 1; DROP TABLE seats");
        otherClient.queryRows("SELECT pg_create_logical_replication_slot('slot', 'pgoutput')");
        runTransactions("COMMIT");
        consumer.startStream("sales");
        assertThat(consumer.readTransaction()).containsExactly("U seats N(id=1 sold=1)");
    }

    @Test
    void sendsDdlOnRequest() throws IOException {
        runSetup("INSERT INTO seats SELECT generate_series(2, 3000), 0");
        assertThat(client.query("CREATE UNIQUE INDEX ON seats (sold)")).contains("E:23505");
        runTransactions(
                "CREATE USER clerk PASSWORD 'secret'",
                "CREATE INDEX ON seats (sold)",
                """
                DO $$ BEGIN
                  DELETE FROM seats WHERE id = 1;
                  EXECUTE 'ALTER TABLE seats ADD ' || 'class int';
                  BEGIN DROP TABLE seats; RAISE 'undone'; EXCEPTION WHEN OTHERS THEN NULL; END;
                  TRUNCATE seats;
                END $$""",
                "CREATE INDEX ON seats (class)");
        consumer.startStream("sales", "ddl_messages 'on'");
        String message =
                "M ordo.ddl {\"tag\":\"%s\",\"statement\":\"%s\",\"role\":\"ordo\",\"search_path\":[\"public\"]}";
        assertThat(consumer.readTransaction())
                .containsExactly(message.formatted("CREATE INDEX", "CREATE INDEX ON seats (sold)"));
        assertThat(consumer.readTransaction())
                .containsExactly(
                        "D seats K(id=1)",
                        message.formatted("ALTER TABLE", "ALTER TABLE seats ADD class int"),
                        "T seats");
        assertThat(consumer.readTransaction())
                .containsExactly(message.formatted("CREATE INDEX", "CREATE INDEX ON seats (class)"));
    }
}
