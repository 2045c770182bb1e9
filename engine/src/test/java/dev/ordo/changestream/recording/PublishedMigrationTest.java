package dev.ordo.changestream.recording;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import dev.ordo.changestream.log.StreamKeys;
import dev.ordo.sql.error.SqlException;
import dev.ordo.statemachine.keyspace.SystemKeys;
import dev.ordo.statemachine.message.DecodedEntry;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.message.SlotAction;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Cursor;
import dev.ordo.storage.Snapshot;
import dev.ordo.testkit.StreamCopy;
import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Transactions of DDL and DML on published tables, before and after the upgrade to recorded commits. */
class PublishedMigrationTest {
    private static final List<String> STATEMENTS = List.of(
            "INSERT INTO seats (id, price) VALUES (#, #) ON CONFLICT DO NOTHING",
            "INSERT INTO seats (id, price) VALUES (# + 10, 1) ON CONFLICT DO NOTHING",
            "UPDATE seats SET price = # WHERE id < #",
            "UPDATE seats SET id = id + 20 WHERE id = #",
            "DELETE FROM seats WHERE id = #",
            "DELETE FROM seats",
            "TRUNCATE seats",
            "SELECT setval('tickets', # + 1)",
            "ALTER TABLE seats ADD IF NOT EXISTS class int DEFAULT #",
            "ALTER TABLE seats DROP IF EXISTS class",
            "ALTER TABLE seats REPLICA IDENTITY FULL",
            "ALTER TABLE seats REPLICA IDENTITY DEFAULT",
            "CREATE INDEX IF NOT EXISTS by_price ON seats (price)",
            "DROP INDEX IF EXISTS by_price");

    @ParameterizedTest
    @ValueSource(ints = {4, 5, 6})
    void streamYieldsTheRowsThatAnUnpublishedTableWouldHave(int clusterVersion) {
        VirtualCluster cluster = new VirtualCluster(1, clusterVersion);
        TestClient publisher = createPublisher(cluster);
        TestClient reference = createTables(new VirtualCluster(1));
        StreamCopy copy;
        try (Snapshot snapshot = cluster.getSite(1).store.acquireSnapshot()) {
            copy = new StreamCopy(snapshot);
        }
        SplittableRandom random = new SplittableRandom(1);
        int refusalCount = 0;
        for (int round = 0; round < 400; round++) {
            String text = random.ints(random.nextInt(1, 7), 0, STATEMENTS.size())
                    .mapToObj(index -> STATEMENTS.get(index).replace("#", String.valueOf(random.nextInt(6))))
                    .collect(Collectors.joining(";"));
            List<String> actual = runTransaction(publisher, text);
            if (actual.equals(List.of("0A000"))) {
                refusalCount++;
            } else {
                assertThat(actual).as(text).isEqualTo(runTransaction(reference, text));
            }
            try (Snapshot snapshot = cluster.getSite(1).store.acquireSnapshot()) {
                copy.advanceTo(snapshot);
            }
        }
        assertThat(copy.getChangeCount()).isGreaterThan(100);
        assertThat(refusalCount > 0).isEqualTo(clusterVersion == 4);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER TABLE seats ALTER price TYPE text",
                "ALTER TABLE seats DROP CONSTRAINT seats_pkey",
                "DELETE FROM seats; ALTER TABLE seats DROP price",
                "DELETE FROM seats; DROP TABLE seats",
                "INSERT INTO seats VALUES (2); TRUNCATE seats",
                "TRUNCATE seats; ALTER TABLE seats RENAME TO places",
                "DELETE FROM seats; ALTER PUBLICATION everything SET (publish = 'insert')",
                "DROP TABLE seats; CREATE TABLE seats (id int)",
                "TRUNCATE seats; DROP TABLE seats"
            })
    void refusesAMigrationBesideASlotBeforeFinalization(String text) {
        VirtualCluster cluster = new VirtualCluster(1, 4);
        TestClient client = createPublisher(cluster);
        Splitter.on(';').split(text).forEach(client::execute);
        assertThatThrownBy(client::commit).hasMessageContaining("until the upgrade is finalized");

        cluster.apply(new Message.ChangeSlot(SlotAction.DROP, "slot", 1, 0));
        Splitter.on(';').split(text).forEach(client::execute);
        assertThat(client.commit()).isPositive();
    }

    /** The stream decodes a definition without the functions and other objects that its expressions use. */
    @Test
    void streamContinuesAcrossTheFinalization() {
        VirtualCluster cluster = new VirtualCluster(1, 4);
        TestClient client = createPublisher(cluster);
        StreamCopy copy = new StreamCopy(cluster.getSite(1).store.acquireSnapshot());
        client.run("CREATE TYPE grade AS ENUM ('low', 'high')");
        client.run("CREATE FUNCTION get_grade(price int) RETURNS grade IMMUTABLE RETURN 'low'::grade");
        client.run(
                "ALTER TABLE seats ADD CHECK (get_grade(price) = 'low'), ALTER price SET DEFAULT nextval('tickets')");
        client.run("CREATE INDEX ON seats (get_grade(price))");
        client.run("INSERT INTO seats VALUES (2)");
        cluster.finalizeUpgrade();
        client.run("UPDATE seats SET id = 3 WHERE id = 2");
        assertThat(
                        runTransaction(
                                client,
                                "DELETE FROM seats WHERE id = 1; ALTER TABLE seats ADD class int; INSERT INTO seats VALUES (4)"))
                .hasSize(2);
        client.run("INSERT INTO seats VALUES (5)");

        copy.advanceTo(cluster.getSite(1).store.acquireSnapshot());
        assertThat(copy.getChangeCount()).isEqualTo(5);
    }

    /** The previous release has executed it, and reported no event. */
    @Test
    void migrationThatSpansTheFinalizationIsAborted() {
        VirtualCluster cluster = new VirtualCluster(1, 4);
        TestClient client = createPublisher(cluster);
        client.execute("TRUNCATE seats");
        cluster.finalizeUpgrade();

        assertThat(runTransaction(client, "SELECT 1")).containsExactly("40001");
        assertThat(runTransaction(client, "TRUNCATE seats")).isEmpty();
    }

    @Test
    void chunkedTransactionWhoseDdlIsUndoneIsStreamed() {
        VirtualCluster cluster = new VirtualCluster(1);
        TestClient client = createPublisher(cluster);
        StreamCopy copy = new StreamCopy(cluster.getSite(1).store.acquireSnapshot());
        client.execute("DO $$ BEGIN DROP TABLE seats; RAISE 'undone'; EXCEPTION WHEN OTHERS THEN NULL; END $$");
        client.run("INSERT INTO seats SELECT generate_series(2, 12001)");

        try (Snapshot snapshot = cluster.getSite(1).store.acquireSnapshot();
                Cursor fragments = snapshot.scan(
                        SystemKeys.begin(SystemKeys.STREAM_RECORDING).toByteArray(),
                        SystemKeys.getEnd(SystemKeys.STREAM_RECORDING),
                        false,
                        BlockingMode.BLOCKING)) {
            copy.advanceTo(snapshot);
            assertThat(copy.getChangeCount()).isEqualTo(12_000);
            assertThat(fragments.next()).as("a fragment is stored as a row").isFalse();
        }
    }

    @Test
    void migrationWithoutASlotRecordsNothingAndCertifiesItsAbsence() {
        VirtualCluster cluster = new VirtualCluster(1);
        TestClient client = createTables(cluster);
        client.run("CREATE PUBLICATION everything FOR ALL TABLES");
        client.run("ALTER TABLE seats ALTER price TYPE text");

        Message.Commit commit = cluster.listEntries().reversed().stream()
                .flatMap(entry -> new DecodedEntry(entry).getMessages().stream())
                .filter(Message.Commit.class::isInstance)
                .map(Message.Commit.class::cast)
                .findFirst()
                .orElseThrow();
        assertThat(commit.steps().getFirst().writes()).noneMatch(write -> StreamKeys.isFragmentKey(write.key()));
        assertThat(commit.steps().getFirst().reads())
                .anyMatch(read -> Arrays.equals(read.key(), SystemKeys.SLOT_TABLE));
    }

    private static TestClient createTables(VirtualCluster cluster) {
        TestClient client = cluster.connect(1);
        runTransaction(
                client,
                "CREATE TABLE seats (id int PRIMARY KEY, price int); INSERT INTO seats VALUES (1, 0); CREATE SEQUENCE tickets");
        return client;
    }

    private static TestClient createPublisher(VirtualCluster cluster) {
        TestClient client = createTables(cluster);
        client.run("CREATE PUBLICATION everything FOR ALL TABLES");
        cluster.apply(new Message.ChangeSlot(SlotAction.CREATE, "slot", 1, 0));
        return client;
    }

    /** Returns the rows after the transaction, or its SQLSTATE. */
    private static List<String> runTransaction(TestClient client, String text) {
        try {
            Splitter.on(';').split(text).forEach(client::execute);
            client.commit();
        } catch (SqlException e) {
            client.rollback();
            return List.of(e.code());
        }
        return client.run("SELECT seats::text FROM seats ORDER BY 1");
    }
}
