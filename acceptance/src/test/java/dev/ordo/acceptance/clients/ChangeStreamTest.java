package dev.ordo.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.ordo.bench.Endpoint;
import dev.ordo.checker.PgOutputReader;
import dev.ordo.checker.PgOutputReader.Commit;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.postgresql.replication.LogSequenceNumber;

/** The change stream, through pgjdbc's replication API and pg_recvlogical. */
@Timeout(120)
class ChangeStreamTest extends SingleSiteFixture {
    private Connection client;
    private Connection consumer;

    @BeforeEach
    void createSlot() throws Exception {
        client = cluster.connect(1);
        consumer = connectConsumer();
        query("CREATE TABLE seats (id int PRIMARY KEY, holder text); CREATE PUBLICATION everything FOR ALL TABLES");
        query("SELECT pg_create_logical_replication_slot('slot', 'pgoutput')");
    }

    @AfterEach
    void dropSlots() throws SQLException {
        consumer.close();
        query("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE NOT temporary");
        query("DROP TABLE seats; DROP PUBLICATION everything; SELECT ordo_set_stream_retention(1000000000)");
        client.close();
    }

    @Test
    void sendsCommittedChangesInStatementOrder() throws Exception {
        query("INSERT INTO seats VALUES (2, 'b'), (1, NULL)");
        query("BEGIN; INSERT INTO seats VALUES (9); ROLLBACK");
        query("""
                BEGIN; UPDATE seats SET holder = 'ä' WHERE id = 1; SAVEPOINT s; DELETE FROM seats; ROLLBACK TO s;
                UPDATE seats SET id = 0 WHERE id = 2; INSERT INTO seats VALUES (5); DELETE FROM seats WHERE id = 5; COMMIT""");
        query("DO $$ BEGIN INSERT INTO seats VALUES (6); UPDATE seats SET holder = 'f' WHERE id = 6; END $$");
        query("ALTER TABLE seats REPLICA IDENTITY FULL");
        query("UPDATE seats SET holder = 'g' WHERE id = 6; DELETE FROM seats WHERE id = 1");
        query("TRUNCATE seats; INSERT INTO seats VALUES (6)");
        PgOutputReader reader = startStream(0);
        assertThat(readChanges(reader)).containsExactly("I {} {id=2, holder=b}", "I {} {id=1, holder=null}");
        assertThat(readChanges(reader))
                .containsExactly(
                        "U {} {id=1, holder=ä}",
                        "U {id=2, holder=null} {id=0, holder=b}",
                        "I {} {id=5, holder=null}",
                        "D {id=5, holder=null} {}");
        assertThat(readChanges(reader)).containsExactly("I {} {id=6, holder=null}", "U {} {id=6, holder=f}");
        assertThat(readChanges(reader)).containsExactly("U {id=6, holder=f} {id=6, holder=g}", "D {id=1, holder=ä} {}");
        assertThat(readChanges(reader)).containsExactly("T {} {}", "I {} {id=6, holder=null}");
    }

    @Test
    void decodesEachChangeByTheSchemaOfItsTime() throws Exception {
        query("INSERT INTO seats VALUES (1, 'a')");
        query("CREATE TYPE class AS ENUM ('first'); ALTER TABLE seats ADD class class DEFAULT 'first', DROP holder");
        query("INSERT INTO seats VALUES (2)");
        query("ALTER TYPE class RENAME VALUE 'first' TO 'premium'; INSERT INTO seats VALUES (3)");
        query(
                "DELETE FROM seats WHERE id > 1; DROP TYPE class CASCADE; ALTER TABLE seats ALTER id TYPE text USING 'n' || id");
        PgOutputReader reader = startStream(0);
        assertThat(readChanges(reader)).containsExactly("I {} {id=1, holder=a}");
        assertThat(readChanges(reader)).containsExactly("I {} {id=2, class=first}");
        reader = resumeAfterStop(reader);
        assertThat(readChanges(reader)).containsExactly("I {} {id=3, class=premium}");
        assertThat(readChanges(reader)).containsExactly("D {id=2, class=null} {}", "D {id=3, class=null} {}");
        query("DELETE FROM seats");
        assertThat(readChanges(resumeAfterStop(reader))).containsExactly("D {id=n1} {}");
    }

    @Test
    void filtersByThePublicationOfEachChangesTime() throws Exception {
        query("CREATE PUBLICATION part WITH (publish = 'insert, delete')");
        query("INSERT INTO seats VALUES (1)");
        query("ALTER PUBLICATION part ADD TABLE seats");
        query("UPDATE seats SET holder = 'a'");
        query("INSERT INTO seats VALUES (2)");
        var reader = new PgOutputReader(consumer, "slot", "part", 0);
        assertThat(readChanges(reader)).containsExactly("I {} {id=2, holder=null}");
        assertThat(program.run("pg_dump", "--schema-only"))
                .contains(
                        "CREATE PUBLICATION part WITH (publish = 'insert, delete')",
                        "ALTER PUBLICATION part ADD TABLE ONLY public.seats");
        query("DROP PUBLICATION part");
        assertThatThrownBy(() -> readCommit(reader)).hasMessageContaining("publication \"part\" does not exist");
    }

    @Test
    void resumesAtWholeTransactionsAfterARestart() throws Exception {
        query("INSERT INTO seats VALUES (0)");
        query("INSERT INTO seats SELECT generate_series(1, 30000), 'large'");
        Commit large;
        try (PgOutputReader reader = startStream(0)) {
            long firstEnd = readCommit(reader).endPosition();
            large = readCommit(reader);
            reader.confirmPosition((firstEnd + large.endPosition()) / 2);
        }
        assertThat(large.changes()).hasSize(30_000);
        PgOutputReader interrupted = startStream(large.endPosition());
        cluster.getCluster().restartSite(1);
        assertThatThrownBy(() -> readCommit(interrupted)).isInstanceOf(SQLException.class);
        cluster.getCluster().waitUntilActive(1);
        client = cluster.connect(1);
        consumer = connectConsumer();
        query("DELETE FROM seats WHERE id = 0");
        try (PgOutputReader reader = startStream(0)) {
            assertThat(readCommit(reader).equals(large)).isTrue();
        }
        assertThatThrownBy(() -> startStream(1L << 40)).hasMessageContaining("is after the end");
        assertThat(readChanges(startStream(large.endPosition()))).containsExactly("D {id=0, holder=null} {}");
    }

    @Test
    void appliesUnsortedAndRepeatedWritesOfALargeTransactionWithoutASlot() throws Exception {
        query("SELECT pg_drop_replication_slot('slot')");
        query(
                "INSERT INTO seats SELECT -n FROM generate_series(1, 12000) n; UPDATE seats SET holder = 'a'; DELETE FROM seats WHERE id % 2 = 0");
        assertThat(query("SELECT count(*) || ' ' || count(holder) FROM seats")).isEqualTo("6000 6000");
    }

    @Test
    void startsAtTheExportedSnapshot() throws Exception {
        query("INSERT INTO seats VALUES (1)");
        var slot = consumer.createStatement().executeQuery("CREATE_REPLICATION_SLOT other TEMPORARY LOGICAL pgoutput");
        slot.next();
        query("INSERT INTO seats VALUES (2)");
        String importCommand = "BEGIN; SET TRANSACTION SNAPSHOT '%s'".formatted(slot.getString("snapshot_name"));
        query(importCommand);
        assertThat(query("SELECT max(id) FROM seats")).isEqualTo("1");
        query("COMMIT");
        assertThat(readChanges(new PgOutputReader(consumer, "other", "everything", 0)))
                .containsExactly("I {} {id=2, holder=null}");
        assertThatThrownBy(() -> query(importCommand)).hasMessageContaining("invalid snapshot identifier");
        query("ROLLBACK");
        consumer.close();
        waitUntilTrue("SELECT count(*) = 1 FROM pg_replication_slots");
    }

    @Test
    void losesOnlyTheSlotThatExceedsTheRetention() throws Exception {
        query("SELECT ordo_set_stream_retention(1 << 20), pg_create_logical_replication_slot('dead', 'pgoutput')");
        for (int id = 1; id <= 4; id++) {
            query("SELECT pg_replication_slot_advance('slot', pg_current_wal_lsn())");
            query("INSERT INTO seats VALUES (%d, repeat('x', 400000))".formatted(id));
            query("ALTER TABLE seats ADD extra%d int".formatted(id));
        }
        waitUntilTrue("SELECT wal_status = 'lost' FROM pg_replication_slots WHERE slot_name = 'dead'");
        assertThatThrownBy(() -> new PgOutputReader(consumer, "dead", "everything", 0))
                .hasMessageContaining("is lost");
        assertThat(
                        query(
                                "SELECT round(pg_current_wal_lsn() - restart_lsn, -5) FROM pg_replication_slots WHERE slot_name = 'slot'"))
                .isEqualTo("400000");
        assertThat(readCommit(startStream(0)).changes().getFirst().newRow())
                .containsEntry("id", "4")
                .containsKey("extra3")
                .doesNotContainKey("extra4");
    }

    @Test
    void servesOneConsumerThatHasThePrivilege() throws Exception {
        query("CREATE USER reader PASSWORD 'secret'");
        var endpoint = new Endpoint(cluster.getCluster().getEndpoint(List.of(1)).url(), "reader", "secret");
        assertThatThrownBy(() -> endpoint.connectForReplication("test", 60)).hasMessageContaining("replication role");
        try (Connection unprivileged = endpoint.connect("test")) {
            assertThatThrownBy(() -> unprivileged.createStatement().execute("SELECT pg_drop_replication_slot('slot')"))
                    .hasMessageContaining("replication role");
            assertThatThrownBy(() -> unprivileged.createStatement().execute("ALTER ROLE reader REPLICATION"))
                    .hasMessageContaining("must be superuser");
            assertThatThrownBy(() -> unprivileged.createStatement().execute("DROP PUBLICATION everything"))
                    .hasMessageContaining("must be owner");
        }
        query("ALTER ROLE reader REPLICATION");
        try (Connection privileged = endpoint.connectForReplication("test", 60)) {
            var reader = new PgOutputReader(privileged, "slot", "everything", 0);
            assertThatThrownBy(() -> startStream(0)).hasMessageContaining("is active for another consumer");
            query("ALTER ROLE reader NOREPLICATION");
            query("INSERT INTO seats VALUES (1)");
            assertThatThrownBy(() -> readCommit(reader)).hasMessageContaining("replication role");
        }
    }

    @Test
    void servesPgRecvlogical() throws Exception {
        assertThat(program.attempt("pg_recvlogical", "-d", "ordo", "-S", "tool", "--create-slot")
                        .output())
                .contains("Use pgoutput");
        program.run("pg_recvlogical", "-d", "ordo", "-S", "tool", "--create-slot", "--plugin=pgoutput");
        for (String holder : List.of("Ada", "Grace")) {
            query("INSERT INTO seats VALUES (%d, '%s')".formatted(holder.length(), holder));
            program.run(
                    "pg_recvlogical",
                    "-d",
                    "ordo",
                    "-S",
                    "tool",
                    "--start",
                    "--no-loop",
                    "-oproto_version=1",
                    "-opublication_names=everything",
                    "--file=" + holder,
                    "--endpos=" + query("SELECT pg_current_wal_lsn()"));
        }
        assertThat(Files.readString(cluster.getDirectory().resolve("Grace"), StandardCharsets.ISO_8859_1))
                .contains("seats", "Grace")
                .doesNotContain("Ada");
        program.run("pg_recvlogical", "-d", "ordo", "-S", "tool", "--drop-slot");
    }

    private Connection connectConsumer() throws IOException, SQLException {
        return cluster.getCluster().getEndpoint(List.of(1)).connectForReplication("test", 60);
    }

    private PgOutputReader startStream(long position) throws SQLException {
        return new PgOutputReader(consumer, "slot", "everything", position);
    }

    /** Expects a stop at DDL, resumes the slot, and returns a new stream from there. */
    private PgOutputReader resumeAfterStop(PgOutputReader reader) throws IOException, SQLException {
        Matcher stop = Pattern.compile("has stopped at (.*?),")
                .matcher(String.valueOf(catchThrowable(() -> readCommit(reader))));
        assertThat(stop.find()).isTrue();
        query("SELECT ordo_resume_slot('slot', '%s')".formatted(stop.group(1)));
        consumer.close();
        consumer = connectConsumer();
        return startStream(LogSequenceNumber.valueOf(stop.group(1)).asLong());
    }

    private static Commit readCommit(PgOutputReader reader) throws SQLException, InterruptedException {
        Commit commit;
        while ((commit = reader.pollCommit()) == null) {
            Thread.sleep(5);
        }
        return commit;
    }

    private static List<String> readChanges(PgOutputReader reader) throws SQLException, InterruptedException {
        return readCommit(reader).changes().stream()
                .map(change -> change.type() + " " + change.oldRow() + " " + change.newRow())
                .toList();
    }

    private void waitUntilTrue(String sql) throws SQLException, InterruptedException {
        while (!query(sql).equals("t")) {
            Thread.sleep(20);
        }
    }

    /** Returns the first value of the result, or an empty string. */
    private String query(String sql) throws SQLException {
        try (var statement = client.createStatement()) {
            return statement.execute(sql) && statement.getResultSet().next()
                    ? statement.getResultSet().getString(1)
                    : "";
        }
    }
}
