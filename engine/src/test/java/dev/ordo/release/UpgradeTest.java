package dev.ordo.release;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ordo.engine.Engine;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.statemachine.cluster.ClusterRecord;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.message.MessageCodec;
import dev.ordo.statemachine.version.ClusterVersion;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.MemoryStore;
import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The site applies what a later release has written, as it does after a rollback. */
class UpgradeTest {
    private static final Message LATER_LEASE =
            new Message.Lease(0, ClusterVersion.SUPPORTED + 1, 0, 0, false, false, 0);
    private static final Message FINALIZATION = new Message.FinalizeUpgrade(ClusterVersion.SUPPORTED + 1);

    private final VirtualCluster cluster = new VirtualCluster(1);

    private int applyMessages(Message... messages) {
        ByteWriter batch = new ByteWriter();
        for (Message message : messages) {
            batch.writeBytes(MessageCodec.encodeMessage(message).toByteArray());
        }
        cluster.getSite(1).submit(MessageCodec.encodeBatch(0, batch));
        cluster.settle();
        return cluster.getSite(1).engine.getClusterVersion();
    }

    @Test
    void keepsTheVersionUntilTheUpgradeIsFinalized() {
        assertThat(applyMessages(LATER_LEASE)).isEqualTo(ClusterVersion.SUPPORTED);
    }

    @Test
    void refusesAVersionThatASiteDoesNotSupport() {
        assertThat(applyMessages(FINALIZATION)).isEqualTo(ClusterVersion.SUPPORTED);
    }

    @Test
    void stopsAtTheFinalizationOfALaterVersion() {
        assertThatThrownBy(() -> applyMessages(LATER_LEASE, FINALIZATION))
                .hasMessageContainingAll("clusterVersion=" + (ClusterVersion.SUPPORTED + 1), "upgrade this site");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT extract(julian FROM date '2024-02-29')",
                "SELECT row_to_json(ROW(id, 2), true) FROM counters",
                "SELECT date_trunc('day', timestamptz '2013-01-01 12:00Z', 'MSK')",
                "SELECT j.id FROM counters a JOIN counters b USING (id) AS j",
                "SELECT count(*) FROM (SELECT EXCEPT SELECT) s",
                "INSERT INTO counters (id, tags[1]) VALUES (2, 3)",
                "INSERT INTO counters VALUES ((ROW(2, 0)).*), (3, 0)",
                "SELECT (WITH RECURSIVE r(x) AS (WITH s AS (SELECT 1) TABLE s UNION TABLE r) TABLE r)",
                "SELECT (WITH RECURSIVE r(x) AS (SELECT 1 UNION (WITH p AS (TABLE r) SELECT a.x FROM p a, p b)) TABLE r)"
            })
    void replaysNewSqlOnlyOnceAllSitesKnowIt(String statement) {
        commitAfterConflict(cluster, statement);
        assertThat(TestClient.catchError(() -> commitAfterConflict(new VirtualCluster(1, 2), statement))
                        .code())
                .isEqualTo("40001");
    }

    @Test
    void replaysKnownSqlDuringAnUpgrade() {
        commitAfterConflict(new VirtualCluster(1, 2), "SELECT 1");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE TABLE trains (code text CHECK (substring(code SIMILAR '%#\"_#\"' ESCAPE '#') IS NOT NULL))",
                "CREATE TABLE trains (number int DEFAULT array_position(ARRAY[1], 1, 1))",
                "CREATE FUNCTION get_root(value float8 DEFAULT |/ 4) RETURNS float8 RETURN value",
                "CREATE TABLE trains (details jsonb UNIQUE)",
                "CREATE TABLE trains (details jsonb[] PRIMARY KEY)"
            })
    void storesNewSqlOnlyOnceAllSitesKnowIt(String statement) {
        cluster.connect(1).run(statement);
        assertThatThrownBy(() -> new VirtualCluster(1, 2).connect(1).run(statement))
                .hasMessageContaining("below cluster version 3");
    }

    @Test
    void stopsAtAReplayWhoseInputOnlyTheEarlierReleaseAccepts() {
        VirtualCluster mixed = new VirtualCluster(1, 2);
        TestClient client = mixed.connect(1);
        client.run("CREATE TABLE trips (id int PRIMARY KEY, input text, departure time)");
        client.run("INSERT INTO trips VALUES (1, '10:00')");
        client.execute("UPDATE trips SET departure = input::time");
        mixed.getSite(1).submitDelayNanos = Duration.ofMillis(100).toNanos();
        TestClient other = mixed.connect(1);
        other.execute("UPDATE trips SET input = '10:00 PM America/New_York'");
        var _ = other.startCommit();
        assertThatThrownBy(client::commit).hasMessageContainingAll("clusterVersion=2", "this form of time");
    }

    @Test
    void restoredStateHasTheNewestClusterVersion() {
        MemoryStore store = new VirtualCluster(1, 2).getSite(1).store;
        MemoryStore restored = store.copyAt(store.getPublishedSeqno());
        Engine.refoundState(
                restored, Engine.readOrderState(restored.getWriter()).getConfiguration());
        assertThat(ClusterRecord.read(restored.getWriter(), BlockingMode.BLOCKING)
                        .getClusterVersion())
                .isEqualTo(ClusterVersion.SUPPORTED);
    }

    private static void commitAfterConflict(VirtualCluster target, String statement) {
        TestClient client = target.connect(1);
        client.run("CREATE TABLE counters (id int PRIMARY KEY, total int, tags int[])");
        client.run("INSERT INTO counters VALUES (1, 0)");
        client.execute("WITH counted AS (UPDATE counters SET total = total + 1 WHERE id = 1) " + statement);
        target.connect(1).run("UPDATE counters SET total = 5 WHERE id = 1");
        client.commit();
    }
}
