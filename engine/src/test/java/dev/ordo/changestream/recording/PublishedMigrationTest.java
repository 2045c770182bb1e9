package dev.ordo.changestream.recording;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.changestream.log.SlotTable;
import dev.ordo.changestream.log.StreamLog;
import dev.ordo.changestream.log.StreamRecord;
import dev.ordo.sql.ExpectedFailure;
import dev.ordo.sql.error.SqlException;
import dev.ordo.statemachine.message.Message;
import dev.ordo.storage.Cursor;
import dev.ordo.storage.Snapshot;
import dev.ordo.testkit.StreamCopy;
import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Random transactions of DDL and DML have the same effect with a publication as without, and their stream yields their rows.
 * One that is refused for adding or dropping a column after an update or deletion has that effect when it is split. */
class PublishedMigrationTest {
    private static final List<String> STATEMENTS = List.of(
            "INSERT INTO seats (id, price) VALUES (#, '#') ON CONFLICT DO NOTHING",
            "INSERT INTO seats (id, price) VALUES (# + 10, '1') ON CONFLICT DO NOTHING",
            "UPDATE seats SET price = '#' WHERE id < #",
            "UPDATE seats SET id = id + 20 WHERE id = #",
            "DELETE FROM seats WHERE id = #",
            "DELETE FROM seats",
            "TRUNCATE seats",
            "SELECT setval('tickets', # + 1)",
            "ALTER TABLE seats ALTER price TYPE text",
            "ALTER TABLE seats ALTER price TYPE int USING price::int",
            "ALTER TABLE seats ALTER id TYPE int USING id + 1",
            "ALTER TABLE seats ADD IF NOT EXISTS class int DEFAULT #",
            "ALTER TABLE seats DROP IF EXISTS class",
            "ALTER TABLE seats DROP CONSTRAINT IF EXISTS seats_pkey",
            "ALTER TABLE seats DROP CONSTRAINT IF EXISTS seats_pkey, ADD PRIMARY KEY (id)",
            "CREATE INDEX IF NOT EXISTS by_price ON seats (price)",
            "DROP INDEX IF EXISTS by_price");

    @Test
    void streamAndRowsAgree() {
        VirtualCluster cluster = new VirtualCluster(1);
        TestClient publisher = cluster.connect(1);
        TestClient reference = new VirtualCluster(1).connect(1);
        for (TestClient client : List.of(publisher, reference)) {
            client.run("CREATE TABLE seats (id int PRIMARY KEY, price int)");
            client.run("CREATE SEQUENCE tickets");
        }
        publisher.run("CREATE PUBLICATION everything FOR ALL TABLES");
        cluster.apply(new Message.ChangeSlot(SlotTable.Action.CREATE, "slot", 1, 0));
        StreamCopy copy;
        try (Snapshot snapshot = cluster.getSite(1).store.acquireSnapshot()) {
            copy = new StreamCopy(snapshot);
        }
        SplittableRandom random = new SplittableRandom(1);
        int refusalCount = 0;
        for (int round = 0; round < 400; round++) {
            List<String> statements = random.ints(random.nextInt(1, 7), 0, STATEMENTS.size())
                    .mapToObj(index -> STATEMENTS.get(index).replace("#", String.valueOf(random.nextInt(6))))
                    .toList();
            boolean hadPrimaryKey = !reference
                    .run("SELECT 1 FROM pg_constraint WHERE conname = 'seats_pkey'")
                    .isEmpty();
            List<String> expected = runTransaction(reference, statements);
            List<String> actual = runTransaction(publisher, statements);
            if (!actual.equals(expected) && actual.equals(List.of("0A000"))) {
                assertThat(String.join(";", statements)).containsPattern("(UPDATE|DELETE).*EXISTS class");
                assertThat(hadPrimaryKey).as("%s", statements).isFalse();
                refusalCount++;
                for (String statement : statements) {
                    publisher.run(statement);
                }
                actual = runTransaction(publisher, List.of());
            }
            assertThat(actual).as("%s", statements).isEqualTo(expected);
            try (Snapshot snapshot = cluster.getSite(1).store.acquireSnapshot()) {
                copy.advanceTo(snapshot);
            }
        }
        assertThat(copy.getChangeCount()).isGreaterThan(100);
        assertThat(refusalCount).isLessThanOrEqualTo(2);
    }

    @Test
    void rewriteBeforeFinalizationTruncatesNoReferencedTable() {
        VirtualCluster cluster = new VirtualCluster(1, 3);
        TestClient client = cluster.connect(1);
        client.run("CREATE TABLE seats (id int PRIMARY KEY, price int)");
        client.run("CREATE TABLE bookings (seat_id int REFERENCES seats)");
        client.run("INSERT INTO seats VALUES (1, 0)");
        client.run("INSERT INTO bookings VALUES (1)");
        client.run("CREATE PUBLICATION everything FOR ALL TABLES");
        cluster.apply(new Message.ChangeSlot(SlotTable.Action.CREATE, "slot", 1, 0));

        client.run("ALTER TABLE seats ALTER price TYPE text");

        List<StreamRecord> records = new ArrayList<>();
        try (Snapshot snapshot = cluster.getSite(1).store.acquireSnapshot();
                Cursor parts = StreamLog.scanParts(snapshot, 0)) {
            assertThat(parts.next()).isTrue();
            StreamLog.Part part = StreamLog.Part.read(parts);
            while (part.records().hasRemaining()) {
                records.add(StreamRecord.decode(part.records()));
            }
        }
        ExpectedFailure.assertStillFails(
                "Truncation", () -> assertThat(records).anyMatch(StreamRecord.Rewrite.class::isInstance));
    }

    /** A sender keeps these records until the end of their transaction, without a memory reservation. */
    @Test
    void previousDefinitionRecordHasNoCopyOfTheDefinition() {
        VirtualCluster cluster = new VirtualCluster(1);
        TestClient client = cluster.connect(1);
        String label = "x".repeat(60);
        client.run("CREATE TYPE grade AS ENUM ('low', '%s')".formatted(label));
        client.run("CREATE TABLE seats (id grade)");
        client.run("INSERT INTO seats VALUES ('low')");
        client.run("CREATE PUBLICATION everything FOR ALL TABLES");
        cluster.apply(new Message.ChangeSlot(SlotTable.Action.CREATE, "slot", 1, 0));

        runTransaction(client, List.of("DELETE FROM seats", "ALTER TYPE grade RENAME VALUE 'low' TO 'basic'"));

        try (Snapshot snapshot = cluster.getSite(1).store.acquireSnapshot();
                Cursor parts = StreamLog.scanParts(snapshot, 0)) {
            assertThat(parts.next()).isTrue();
            StreamLog.Part part = StreamLog.Part.read(parts);
            assertThat(part.records().remaining()).isLessThan(label.length());
            assertThat(StreamRecord.decode(part.records())).isInstanceOf(StreamRecord.Redefinition.class);
            assertThat(StreamRecord.decode(part.records())).isInstanceOf(StreamRecord.PreviousDefinition.class);
        }
    }

    @Test
    void refusesToDropAnIdentityColumnAfterAChangeBeforeFinalization() {
        VirtualCluster cluster = new VirtualCluster(1, 3);
        TestClient client = cluster.connect(1);
        client.run("CREATE TABLE seats (id int, price int)");
        client.run("INSERT INTO seats VALUES (1, 0)");
        client.run("CREATE PUBLICATION everything FOR ALL TABLES");
        cluster.apply(new Message.ChangeSlot(SlotTable.Action.CREATE, "slot", 1, 0));

        assertThat(runTransaction(client, List.of("DELETE FROM seats", "ALTER TABLE seats DROP price")))
                .containsExactly("0A000");
    }

    @Test
    void refusesToReplaceATruncatedTableBeforeFinalization() {
        VirtualCluster cluster = new VirtualCluster(1, 3);
        TestClient client = cluster.connect(1);
        client.run("CREATE TABLE seats (id int)");
        client.run("INSERT INTO seats VALUES (1)");
        client.run("CREATE PUBLICATION everything FOR ALL TABLES");
        cluster.apply(new Message.ChangeSlot(SlotTable.Action.CREATE, "slot", 1, 0));
        String drop = "DROP TABLE seats";
        String creation = "CREATE TABLE seats (id int)";

        assertThat(runTransaction(client, List.of("TRUNCATE seats", drop, creation)))
                .containsExactly("0A000");
        assertThat(runTransaction(client, List.of("UPDATE seats SET id = 2", drop, creation)))
                .isEmpty();
    }

    /** Returns the rows after the transaction, or its SQLSTATE. */
    private static List<String> runTransaction(TestClient client, List<String> statements) {
        try {
            statements.forEach(client::execute);
            client.commit();
        } catch (SqlException e) {
            client.rollback();
            return List.of(e.code());
        }
        return client.run("SELECT seats::text FROM seats ORDER BY 1");
    }
}
