package dev.ordo.pgwire.lock;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.ordo.pgwire.testkit.WireClient;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Locking clauses with the default of {@code ordo.row_locks}. */
class RowLockTest extends RowLockFixture {
    @ParameterizedTest
    @ValueSource(strings = {"BEGIN; ", ""})
    void competitorFailsAtItsLockingStatement(String prefix) throws IOException {
        client.queryRows("BEGIN; " + LOCK_FIRST_SEAT);
        assertThat(otherClient.query(prefix + LOCK_FIRST_SEAT))
                .contains("E:40001")
                .doesNotContain("D:0");
        assertThat(otherClient.lastReport.get('H')).contains("ordo.row_locks to wait");
        assertThat(otherClient.query("ROLLBACK; " + prefix + LOCK_FIRST_SEAT + " NOWAIT"))
                .contains("E:55P03");
        assertThat(listFreeSeats()).isEqualTo("2,3,4,5");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "COMMIT",
                "ROLLBACK",
                "UPDATE seats SET sold = 1; COMMIT",
                "ROLLBACK TO s",
                "RELEASE s; SELECT 1 / 0"
            })
    void lockEndsWithItsTransactionOrSavepoint(String ending) throws IOException {
        client.queryRows("BEGIN; SAVEPOINT s; " + LOCK_FIRST_SEAT);
        client.query(ending);
        assertThat(listFreeSeats()).isEqualTo("1,2,3,4,5");
    }

    @Test
    void rollbackToSavepointKeepsEarlierLocksUntilTheSessionEnds() throws IOException {
        client.queryRows("BEGIN; " + LOCK_FIRST_SEAT + "; SAVEPOINT s; SELECT FROM seats FOR UPDATE");
        client.queryRows("ROLLBACK TO s");
        assertThat(listFreeSeats()).isEqualTo("2,3,4,5");
        client.close();
        await().until(() -> listFreeSeats().equals("1,2,3,4,5"));
    }

    @ParameterizedTest
    @CsvSource({"KEY SHARE, ...x.xx", "SHARE, ..xxxxx", "NO KEY UPDATE, .xxxxxx", "UPDATE, xxxxxxx"})
    void strengthsConflictAsInPostgres(String strength, String expectedConflicts) throws IOException {
        client.queryRows("ALTER TABLE seats ADD code int UNIQUE; CREATE TABLE tickets (seat_id int REFERENCES seats)");
        client.queryRows("BEGIN; SELECT FROM seats WHERE id = 1 FOR " + strength);
        StringBuilder conflicts = new StringBuilder();
        for (String statement : List.of(
                "BEGIN; SELECT FROM seats FOR KEY SHARE",
                "BEGIN; SELECT FROM seats FOR SHARE",
                "BEGIN; SELECT FROM seats FOR NO KEY UPDATE",
                "BEGIN; SELECT FROM seats FOR UPDATE",
                "UPDATE seats SET sold = 1",
                "UPDATE seats SET code = id",
                "DELETE FROM seats")) {
            conflicts.append(otherClient.query(statement).contains("E:40001") ? 'x' : '.');
            otherClient.query("ROLLBACK");
        }
        assertThat(conflicts).hasToString(expectedConflicts);
        assertThat(otherClient.query("INSERT INTO tickets VALUES (1)")).contains("C:INSERT 0 1");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE seats SET sold = 7",
                "SET LOCAL ordo.row_locks = off; SELECT FROM seats FOR UPDATE; UPDATE seats SET sold = 7",
                "INSERT INTO seats VALUES (1, 7) ON CONFLICT (id) DO UPDATE SET sold = 7",
                "UPDATE seats SET id = 9 WHERE id = 1",
                "INSERT INTO seats SELECT generate_series(10, 12000), 0; DELETE FROM seats WHERE id = 1",
                "TRUNCATE seats",
                "DROP TABLE seats",
                "ALTER TABLE seats ALTER sold TYPE text"
            })
    void writerWithoutALockIsAbortedAtItsCommit(String write) throws IOException {
        otherClient.queryRows("BEGIN; " + write);
        client.queryRows("BEGIN; " + LOCK_FIRST_SEAT);
        assertThat(otherClient.query("COMMIT")).contains("E:40001");
        assertThat(client.queryRows("UPDATE seats SET sold = sold + 1 WHERE id = 1 RETURNING sold; COMMIT"))
                .containsExactly("1");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE seats SET sold = 7 WHERE id = (SELECT 3 - sold FROM seats WHERE id = 2)",
                "UPDATE seats SET sold = (SELECT sold FROM seats WHERE id = (SELECT 3 - sold FROM seats WHERE id = 2) FOR UPDATE) WHERE id = 5"
            })
    void replayHonorsALockThatTheFirstExecutionDidNotMeet(String statement) throws IOException {
        otherClient.queryRows("BEGIN; " + statement);
        client.queryRows("UPDATE seats SET sold = 2 WHERE id = 2");
        client.queryRows("BEGIN; " + LOCK_FIRST_SEAT);
        assertThat(otherClient.query("COMMIT")).contains("E:40001");
        assertThat(otherClient.lastReport.get('M')).contains("row lock");
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            SELECT FROM plain_view WHERE id = 2 FOR UPDATE; 1,3,4,5
            SELECT FROM locking_view WHERE id = 2; 1,3,4,5
            SELECT FROM (SELECT id FROM seats ORDER BY sold) s WHERE id = 2 FOR UPDATE; 1,3,4,5
            SELECT FROM (SELECT id FROM seats ORDER BY id DESC LIMIT 2) s FOR UPDATE SKIP LOCKED; 1,2,3
            SELECT FROM seats a JOIN seats b ON b.id = a.id + 1 WHERE a.id = 1 FOR UPDATE OF b; 1,3,4,5
            SELECT FROM seats a JOIN seats b ON b.id = a.id + 1 ORDER BY a.id LIMIT 2 FOR UPDATE SKIP LOCKED; 4,5
            SELECT FROM seats ORDER BY id LIMIT 1 OFFSET 1 FOR UPDATE; 3,4,5
            WITH s AS (SELECT id FROM seats WHERE id > 3 FOR UPDATE) SELECT count(*) FROM s; 1,2,3
            SELECT lock_seat(3); 1,2,4,5
            DECLARE c CURSOR FOR SELECT FROM seats WHERE id < 3 FOR UPDATE; 3,4,5
            DECLARE c CURSOR FOR SELECT FROM seats ORDER BY id LIMIT 2 FOR UPDATE; 3,4,5
            """)
    void statementLocksExactlyItsRows(String statement, String expectedFreeSeats) throws IOException {
        client.queryRows("""
                CREATE VIEW plain_view AS SELECT * FROM seats; CREATE VIEW locking_view AS SELECT * FROM seats FOR UPDATE;
                CREATE FUNCTION lock_seat(n int) RETURNS void LANGUAGE plpgsql AS 'BEGIN PERFORM FROM seats WHERE id = n FOR UPDATE; END'""");
        client.queryRows("BEGIN; " + statement);
        assertThat(listFreeSeats()).isEqualTo(expectedFreeSeats);
    }

    @Test
    void cursorWithSideEffectsLocksEachRowAsItIsFetched() throws IOException {
        client.queryRows("CREATE SEQUENCE numbers");
        otherClient.queryRows("BEGIN; SELECT FROM seats WHERE id = 2 FOR UPDATE");
        client.queryRows(
                "BEGIN; DECLARE c CURSOR FOR SELECT id FROM seats WHERE nextval('numbers') > 0 FOR UPDATE SKIP LOCKED");
        assertThat(client.queryRows("FETCH 2 c")).containsExactly("1", "3");
        assertThat(listFreeSeats()).isEqualTo("4,5");
        client.queryRows(
                "DECLARE d CURSOR FOR SELECT id, nextval('numbers') FROM seats WHERE id >= 4 FOR UPDATE; FETCH d");
        queryInNewSession("UPDATE seats SET sold = 1 WHERE id = 5");
        assertThat(listFreeSeats()).isEqualTo("5");
        assertThat(client.query("FETCH d")).contains("E:40001");
    }

    @Test
    void streamedScanReservesARowThatIsReleasedMeanwhile() throws IOException {
        client.queryRows("INSERT INTO seats SELECT generate_series(6, 1500), 0");
        otherClient.queryRows("BEGIN; " + LOCK_FIRST_SEAT);
        client.queryRows("BEGIN; DECLARE c CURSOR FOR SELECT id FROM seats ORDER BY id DESC FOR UPDATE SKIP LOCKED");
        otherClient.queryRows("ROLLBACK");
        assertThat(client.queryRows("FETCH ALL c")).hasSize(1500);
        assertThat(listFreeSeats()).isEmpty();
    }

    @Test
    void suspendedPortalHoldsItsRows() throws IOException {
        client.queryRows("BEGIN");
        assertThat(client.parse("", "SELECT id FROM seats WHERE id < 4 FOR UPDATE")
                        .bind("p", "")
                        .execute("p", 1)
                        .sync())
                .contains("D:1");
        assertThat(listFreeSeats()).isEqualTo("4,5");
    }

    @Test
    void randomChoiceLocksTheRowThatItReturns() throws IOException {
        client.queryRows("INSERT INTO seats SELECT generate_series(6, 500), 0");
        String id = client.queryRows("BEGIN; SELECT id FROM seats ORDER BY random() LIMIT 1 FOR UPDATE")
                .getFirst();
        assertThat(otherClient.queryRows("SELECT id FROM seats FOR UPDATE SKIP LOCKED"))
                .hasSize(499)
                .doesNotContain(id);
    }

    @ParameterizedTest
    @ValueSource(strings = {"BEGIN; ", ""})
    void routineHandlesTheErrorOfNowait(String prefix) throws IOException {
        client.queryRows("""
                CREATE FUNCTION try_lock(n int) RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN
                PERFORM FROM seats WHERE id = n FOR UPDATE NOWAIT; RETURN true; EXCEPTION WHEN lock_not_available THEN RETURN false; END $$""");
        client.queryRows("BEGIN; " + LOCK_FIRST_SEAT);
        assertThat(otherClient.queryRows(prefix + "SELECT try_lock(1), try_lock(2)"))
                .containsExactly("f|t");
        assertThat(listFreeSeats()).isEqualTo(prefix.isEmpty() ? "2,3,4,5" : "3,4,5");
    }

    @Test
    void transactionWhoseCommitIsSentReservesNothing() throws IOException {
        String countLocks = "SELECT value > 0 FROM ordo_statistics WHERE name = 'row_lock_bytes'";
        assertThat(client.queryRows("BEGIN; " + LOCK_FIRST_SEAT + "; " + countLocks + "; COMMIT"))
                .endsWith("f");
        assertThat(client.pipeline(LOCK_FIRST_SEAT).pipeline(countLocks).sync()).contains("D:f");
        assertThat(client.pipeline("BEGIN")
                        .pipeline(LOCK_FIRST_SEAT)
                        .pipeline(countLocks)
                        .pipeline("COMMIT")
                        .sync())
                .contains("D:f");
        assertThat(client.pipeline("BEGIN")
                        .pipeline("COMMIT")
                        .pipeline(LOCK_FIRST_SEAT)
                        .pipeline("BEGIN")
                        .pipeline(countLocks)
                        .sync())
                .contains("D:t");
    }

    @ParameterizedTest
    @CsvSource({"WHERE id = 1 FOR UPDATE, E:40001", "ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED, D:102"})
    void unreservedLockIsCheckedAtTheCommit(String clauses, String expectedResponse) throws IOException {
        client.queryRows("SELECT pg_advisory_lock(1)");
        startWaiter(
                otherClient,
                "INSERT INTO seats VALUES ((SELECT id FROM seats " + clauses
                        + ") + 100, 0) RETURNING id; SELECT pg_advisory_xact_lock(1)");
        client.queryRows("BEGIN; " + LOCK_FIRST_SEAT + "; SELECT pg_advisory_unlock(1)");
        assertThat(otherClient.readUntilReady()).contains(expectedResponse);
    }

    @ParameterizedTest
    @ValueSource(strings = {"SELECT repeat('x', 200000)", "SELECT repeat('x', 100) FROM generate_series(1, 2000)"})
    void resultsThatOverflowTheOutputBufferAreReservedFirst(String largeQuery) throws IOException {
        otherClient.queryRows("SELECT pg_advisory_lock(1)");
        client.add('Q', "BEGIN; " + LOCK_FIRST_SEAT + "; " + largeQuery + "; SELECT pg_advisory_xact_lock(1); COMMIT")
                .send();
        client.readUntil("D:0");
        assertThat(listFreeSeats()).isEqualTo("2,3,4,5");
    }

    @Test
    void cursorWithHoldCannotLock() throws IOException {
        client.queryRows("""
            CREATE FUNCTION lock_seat() RETURNS int LANGUAGE sql AS 'SELECT sold FROM seats WHERE id = 1 FOR UPDATE';
            CREATE FUNCTION lock_late(n int) RETURNS int STABLE LANGUAGE sql AS 'SELECT CASE WHEN n > 1500 THEN lock_seat() END'""");
        client.queryRows("DECLARE c CURSOR WITH HOLD FOR SELECT lock_late(n) FROM generate_series(1, 2000) n");
        assertThat(client.query("BEGIN; MOVE ALL c")).contains("E:0A000");
        assertThat(listFreeSeats()).isEqualTo("1,2,3,4,5");
    }

    @Test
    void holderThatStreamsAResultIsNotIdle() throws IOException {
        client.queryRows("BEGIN; " + LOCK_FIRST_SEAT);
        assertThat(
                        client.query(
                                "SET LOCAL ordo.row_lock_idle_timeout = 1; SELECT pg_sleep(n / 1100 * 0.6) FROM generate_series(1, 1100) n; COMMIT"))
                .contains("C:COMMIT");
    }

    @Test
    void escrowRowIsSharedForEscrowChangesOnly() throws IOException {
        client.queryRows(
                "ALTER TABLE seats ADD price int DEFAULT 1, ADD doubled int GENERATED ALWAYS AS (2 * sold) STORED");
        client.query("ALTER TABLE seats ALTER sold SET (escrow = unchecked)");
        assertThat(client.lastReport.get('M')).contains("shared");
        for (WireClient session : List.of(client, otherClient)) {
            session.queryRows("BEGIN; " + LOCK_FIRST_SEAT);
            session.queryRows("UPDATE seats SET sold = 1, price = 1 WHERE id = 1");
        }
        client.queryRows("COMMIT; UPDATE seats SET sold = sold + 1 WHERE id = 1");
        assertThat(client.query("UPDATE seats SET price = 2")).contains("E:40001");
        assertThat(otherClient.queryRows("COMMIT; SELECT sold FROM seats WHERE id = 1"))
                .containsExactly("3");
    }

    @ParameterizedTest
    @ValueSource(strings = {"COMMIT", "SELECT 1"})
    void idleHolderLosesItsLocksAndFails(String nextStatement) throws IOException {
        client.queryRows("BEGIN; SET LOCAL ordo.row_lock_idle_timeout = 1; " + LOCK_FIRST_SEAT);
        await().until(() -> listFreeSeats().equals("1,2,3,4,5"));
        assertThat(client.query(nextStatement)).contains("E:40001");
    }

    @Test
    void largeStatementLocksTheTable() throws IOException {
        client.queryRows("INSERT INTO seats SELECT generate_series(6, 25000), 0");
        assertThat(client.query("BEGIN; SELECT FROM seats FOR UPDATE SKIP LOCKED"))
                .contains("E:54000");
        assertThat(client.queryRows("ROLLBACK; BEGIN; SELECT id FROM seats WHERE id BETWEEN 3 AND 3002 FOR UPDATE"))
                .hasSize(3000);
        assertThat(listFreeSeats()).isEqualTo("1,2");
        assertThat(client.queryRows("SELECT id FROM seats WHERE id > 2 FOR UPDATE"))
                .hasSize(24_998);
        assertThat(listFreeSeats()).isEmpty();
        assertThat(otherClient.query("UPDATE seats SET sold = 1 WHERE id = 25000"))
                .contains("E:40001");
        assertThat(otherClient.query("INSERT INTO seats VALUES (0, 0)")).contains("C:INSERT 0 1");
    }

    @Test
    void offReservesNothing() throws IOException {
        client.queryRows("SET ordo.row_locks = off; BEGIN; " + LOCK_FIRST_SEAT);
        otherClient.queryRows("UPDATE seats SET sold = 5");
        assertThat(client.query("UPDATE seats SET sold = 1; COMMIT")).contains("E:40001");
    }
}
