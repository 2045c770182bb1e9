package dev.ordo.pgwire.commit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.ordo.pgwire.testkit.ServerFixture;
import dev.ordo.storage.SnapshotExpiredException;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The checks that precede a snapshot. */
class ReadFreshnessTest extends ServerFixture {
    @ParameterizedTest
    @ValueSource(strings = {"", "; BEGIN"})
    void strictReadPassesABarrierThatFollowsItsExecute(String suffix) throws IOException {
        client.queryRows("SET ordo.read_mode = strict" + suffix);
        client.parse("read", "TABLE seats").add('H').readUntil("1");
        int barrierCount = server.engine.getBarrierCount();
        assertThat(client.bind("", "read").execute("", 0).sync()).contains("D:1|0");
        assertThat(server.engine.getBarrierCount()).isEqualTo(barrierCount + 1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"SET ROLE seller", "BEGIN; SET LOCAL ROLE seller", "SET log_min_duration_statement = 9"})
    void strictSettingThatDependsOnRolesPassesABarrier(String query) throws IOException {
        client.queryRows("CREATE ROLE seller");
        client.queryRows("SET ordo.read_mode = strict");
        int barrierCount = server.engine.getBarrierCount();
        client.queryRows(query);
        assertThat(server.engine.getBarrierCount()).isEqualTo(barrierCount + 1);
    }

    @Test
    void cutOffSiteDoesNotDenyThatARoleExists() throws IOException {
        client.queryRows("CREATE ROLE seller");
        server.engine.cutOff();
        await().until(() -> !server.engine.getEngine().isCurrent());
        assertThat(client.query("SET ROLE buyer")).contains("E:57P03");
        assertThat(client.query("SET ROLE seller")).contains("C:SET");
    }

    @ParameterizedTest
    @CsvSource({"regclass, seats", "regclass[], {seats}", "regnamespace, public"})
    void strictBindOfAnObjectNamePassesABarrier(String type, String name) throws IOException {
        client.queryRows("SET ordo.read_mode = strict");
        client.parse("lookup", "SELECT $1::" + type).sync();
        int barrierCount = server.engine.getBarrierCount();
        assertThat(client.bind("", "lookup", name).sync()).contains("2");
        assertThat(server.engine.getBarrierCount()).isEqualTo(barrierCount + 1);
    }

    @Test
    void objectNamesInParametersAndResultsAreThoseOfTheSnapshot() throws IOException {
        String oid = client.queryRows("BEGIN; SELECT oid FROM pg_class WHERE relname = 'seats'")
                .getFirst();
        otherClient.queryRows("ALTER TABLE seats RENAME TO old_seats; CREATE TABLE seats (id int)");

        assertThat(client.queryRows("SELECT oid::regclass FROM pg_class WHERE oid = " + oid))
                .containsExactly("seats");
        client.parse("", "SELECT $1::regclass::oid").bind("", "", "seats").execute("", 0);
        assertThat(client.sync()).contains("D:" + oid);
    }

    @Test
    void objectNameParameterDoesNotConflictWithUnrelatedDdl() throws IOException {
        client.queryRows("BEGIN; SELECT 1");
        client.parse("", "SELECT attname FROM pg_attribute WHERE attrelid = $1::regclass");
        assertThat(client.bind("", "", "seats").execute("", 0).sync()).contains("D:sold");
        client.queryRows("UPDATE seats SET sold = 1");
        otherClient.queryRows("CREATE TABLE unrelated (id int)");

        assertThat(client.query("COMMIT")).contains("C:COMMIT");
    }

    @Test
    void objectNameParameterSeesTheTableOfALocksPreviousHolder() throws IOException {
        client.queryRows("BEGIN; SELECT 1");
        client.parse("lookup", "SELECT $1::regclass").sync();
        otherClient.queryRows("BEGIN; SELECT pg_advisory_xact_lock(1); CREATE TABLE added (id int); COMMIT");
        client.queryRows("SELECT pg_advisory_xact_lock(1)");

        assertThat(client.bind("", "lookup", "added").execute("", 0).sync()).contains("D:added");
    }

    @Test
    void objectNameInAnExpiredSnapshotIsASerializationFailure() throws IOException {
        server.engine.trackSnapshots();
        client.queryRows("BEGIN; DECLARE names CURSOR FOR SELECT oid::regclass FROM pg_class");
        server.engine.failTrackedSnapshots(new SnapshotExpiredException(1));

        assertThat(client.query("FETCH 1 names")).contains("E:40001");
    }

    @Test
    void strictStatementIsRetriedAfterAConflict() throws IOException {
        client.queryRows("SET ordo.read_mode = strict");
        long expectedCount = server.server.getStatistics().statementCount() + 2;
        client.pipeline("UPDATE seats SET sold = sold + 1 RETURNING initcap(to_char(sold, 'FM999'))")
                .pipeline("UNLISTEN *")
                .send();
        await().until(() -> server.server.getStatistics().statementCount() == expectedCount);
        otherClient.queryRows("UPDATE seats SET sold = 100");
        assertThat(client.sync()).contains("D:101").noneMatch(message -> message.startsWith("E:"));
    }

    @Test
    void cutOffSiteRefusesOrMarksItsSeqno() throws IOException {
        server.engine.cutOff();
        await().until(() -> !server.engine.getEngine().isCurrent());
        assertThat(client.query("SHOW ordo.seqno")).contains("E:57P03");
        client.queryRows("SET ordo.read_mode = stale");
        assertThat(client.query("SHOW ordo.seqno")).contains("C:SHOW").anyMatch(message -> message.startsWith("N:"));
        assertThat(client.queryRows("SHOW ALL")).contains("ordo.seqno|NULL");
    }
}
