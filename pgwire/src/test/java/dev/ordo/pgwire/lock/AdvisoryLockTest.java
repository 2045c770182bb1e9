package dev.ordo.pgwire.lock;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.ordo.pgwire.testkit.ServerFixture;
import dev.ordo.pgwire.testkit.WireClient;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AdvisoryLockTest extends ServerFixture {
    /** Sends query, and returns once it waits for lock 1, which {@link #client} must hold in shared mode. */
    private void startWaiter(WireClient waiter, String query) throws IOException {
        waiter.add('Q', query).send();
        try (WireClient probe = server.connect()) {
            await().until(() -> probe.queryRows("SELECT pg_try_advisory_xact_lock_shared(1)")
                    .equals(List.of("f")));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"COMMIT", "ROLLBACK", "DELETE FROM seats; COMMIT", "ROLLBACK TO s"})
    void transactionLockExcludesBothKindsUntilItEnds(String ending) throws IOException {
        String tryBoth = "SELECT pg_try_advisory_xact_lock_shared(1), pg_try_advisory_lock(1)";
        assertThat(client.queryRows("BEGIN; SAVEPOINT s; SELECT pg_try_advisory_xact_lock(1)"))
                .containsExactly("t");
        assertThat(otherClient.queryRows(tryBoth)).containsExactly("f|f");
        client.queryRows(ending);
        assertThat(otherClient.queryRows(tryBoth)).containsExactly("t|t");
    }

    @ParameterizedTest
    @CsvSource({
        "SHARE UPDATE EXCLUSIVE, E:55P03", "SHARE ROW EXCLUSIVE, E:55P03", "EXCLUSIVE, E:55P03",
                "ACCESS EXCLUSIVE, E:55P03",
        "ACCESS SHARE, C:LOCK TABLE", "ROW SHARE, C:LOCK TABLE", "ROW EXCLUSIVE, C:LOCK TABLE", "SHARE, C:LOCK TABLE"
    })
    void tableLockExcludesItsOwnModeAsInPostgres(String mode, String expectedResponse) throws IOException {
        String lock = "BEGIN; LOCK seats IN " + mode + " MODE NOWAIT";
        client.queryRows(lock);
        assertThat(otherClient.query(lock)).contains(expectedResponse);

        otherClient.queryRows("ROLLBACK");
        client.queryRows("COMMIT");
        assertThat(otherClient.query(lock)).contains("C:LOCK TABLE");
    }

    @Test
    void sharedHoldersExcludeOnlyExclusiveOnes() throws IOException {
        client.queryRows("SELECT pg_advisory_lock_shared(1, 2)");
        assertThat(otherClient.queryRows("SELECT pg_try_advisory_lock_shared(1, 2), pg_try_advisory_lock(1, 2)"))
                .containsExactly("t|f");
        assertThat(client.queryRows("SELECT pg_advisory_unlock(1, 2), pg_advisory_unlock_shared(1, 2)"))
                .containsExactly("f|t");
        assertThat(otherClient.queryRows("SELECT pg_try_advisory_lock(1, 2)")).containsExactly("t");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "BEGIN; SELECT pg_advisory_xact_lock(1)",
                "BEGIN READ ONLY; SELECT pg_advisory_xact_lock(1)",
                "BEGIN; SELECT pg_advisory_lock(1)",
                "BEGIN; INSERT INTO seats VALUES (2, 0); SELECT pg_advisory_xact_lock(1)",
                "BEGIN; SELECT id FROM seats; INSERT INTO seats VALUES (2, 0); SELECT pg_advisory_xact_lock(1)",
                "BEGIN; SELECT pg_advisory_xact_lock(id) FROM seats"
            })
    void waiterSeesTheWritesOfItsPredecessor(String prefix) throws IOException {
        client.queryRows("BEGIN; SELECT pg_advisory_xact_lock_shared(1); UPDATE seats SET sold = 5");
        startWaiter(otherClient, prefix);
        client.queryRows("COMMIT");
        assertThat(otherClient.readUntilReady()).endsWith("Z:T");
        assertThat(otherClient.queryRows("SELECT sum(sold) FROM seats")).containsExactly("5");
        assertThat(otherClient.query("COMMIT")).containsExactly("C:COMMIT", "Z:I");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "PERFORM sold FROM seats;"})
    void functionSeesTheWritesOfItsPredecessor(String prefix) throws IOException {
        client.queryRows("CREATE FUNCTION get_sold() RETURNS int LANGUAGE plpgsql AS $$ BEGIN " + prefix
                + " PERFORM pg_advisory_xact_lock(1); RETURN (SELECT sold FROM seats); END $$");
        client.queryRows("BEGIN; SELECT pg_advisory_xact_lock_shared(1); UPDATE seats SET sold = 5");
        startWaiter(otherClient, "SELECT get_sold()");
        client.queryRows("COMMIT");
        assertThat(otherClient.readUntilReady()).contains("D:5");
    }

    @Test
    void migrationSeesTheSchemaOfItsPredecessor() throws IOException {
        client.queryRows("BEGIN; SELECT pg_advisory_xact_lock_shared(1); CREATE TABLE notes (id int)");
        startWaiter(otherClient, "BEGIN; SELECT pg_advisory_xact_lock(1); ALTER TABLE notes ADD body text; COMMIT");
        client.queryRows("COMMIT");
        assertThat(otherClient.readUntilReady()).endsWith("C:ALTER TABLE", "C:COMMIT", "Z:I");
    }

    @ParameterizedTest
    @ValueSource(strings = {"false", "unchecked"})
    void waiterThatReceivedAnOverwrittenValueAborts(String escrow) throws IOException {
        client.queryRows("ALTER TABLE seats ALTER sold SET (escrow = %s)".formatted(escrow));
        client.queryRows("BEGIN; SELECT pg_advisory_xact_lock_shared(1); UPDATE seats SET sold = 5");
        startWaiter(otherClient, "BEGIN; SELECT sold FROM seats; SELECT pg_advisory_xact_lock(1)");
        client.queryRows("COMMIT");
        otherClient.readUntilReady();
        assertThat(otherClient.query("SELECT sold FROM seats")).containsExactly("E:40001", "Z:E");
    }

    @ParameterizedTest
    @CsvSource({"pg_advisory_lock(2), pg_advisory_xact_lock(2)", "pg_advisory_lock_shared(1), pg_advisory_lock(1)"})
    void deadlockFailsTheRequestThatClosesTheCycle(String heldCall, String closingCall) throws IOException {
        client.queryRows("BEGIN; SELECT pg_advisory_xact_lock_shared(1)");
        otherClient.queryRows("SELECT " + heldCall);
        startWaiter(otherClient, "SELECT pg_advisory_lock(1)");
        assertThat(client.query("SELECT " + closingCall)).contains("E:40P01");
        assertThat(otherClient.readUntilReady()).endsWith("C:SELECT 1", "Z:I");
    }

    @Test
    void timedOutWaiterLeavesTheQueue() throws IOException {
        client.queryRows("SELECT pg_advisory_lock(1)");
        assertThat(otherClient.query("SET lock_timeout = '20ms'; SELECT pg_advisory_lock(1)"))
                .contains("E:55P03");
        assertThat(client.queryRows("SELECT pg_advisory_unlock(1), pg_try_advisory_lock(1)"))
                .containsExactly("t|t");
    }

    @Test
    void waiterRepeatsItsEarlierUpdateOnTheRowOfItsPredecessor() throws IOException {
        client.queryRows("BEGIN; SELECT pg_advisory_xact_lock_shared(1); UPDATE seats SET sold = 5");
        startWaiter(otherClient, "BEGIN; UPDATE seats SET sold = sold + 1; SELECT pg_advisory_xact_lock(1)");
        client.queryRows("COMMIT");
        otherClient.readUntilReady();
        assertThat(otherClient.queryRows("SELECT sold FROM seats; COMMIT; SELECT sold FROM seats"))
                .containsExactly("6", "6");
    }

    @Test
    void readOnlyWaiterDoesNotReadReplacedStorageWithItsOldPlan() throws IOException {
        client.queryRows("BEGIN; SELECT pg_advisory_xact_lock_shared(1); ALTER TABLE seats ALTER sold TYPE numeric");
        startWaiter(otherClient, "BEGIN READ ONLY; SELECT pg_advisory_xact_lock(1), (SELECT count(*) FROM seats)");
        client.queryRows("COMMIT");

        assertThat(otherClient.readUntilReady()).contains("D:|1");
    }

    @ParameterizedTest
    @CsvSource({"notes, E:40001", "seats, D:0"})
    void waiterAbortsOnlyIfItsCatalogQueryWouldDiffer(String tableName, String expected) throws IOException {
        client.queryRows("BEGIN; SELECT pg_advisory_xact_lock_shared(1); CREATE TABLE notes (id int)");
        startWaiter(
                otherClient, "BEGIN; SELECT to_regclass('%s'); SELECT pg_advisory_xact_lock(1)".formatted(tableName));
        client.queryRows("COMMIT");
        otherClient.readUntilReady();

        assertThat(otherClient.query("SELECT count(*) FROM notes")).contains(expected);
    }
}
