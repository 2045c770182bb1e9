package dev.ordo.pgwire.lock;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.ordo.pgwire.testkit.WireClient;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Row locks with {@code ordo.row_locks = wait}. */
class RowLockWaitTest extends RowLockFixture {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "BEGIN; " + LOCK_FIRST_SEAT,
                LOCK_FIRST_SEAT,
                "BEGIN; SELECT count(*) FROM seats; " + LOCK_FIRST_SEAT,
                "BEGIN; UPDATE seats SET sold = sold WHERE id = 1 RETURNING sold",
                "UPDATE seats SET sold = sold WHERE id = 1 RETURNING sold",
                "BEGIN; DELETE FROM seats WHERE id = 1 RETURNING sold"
            })
    void waiterSeesTheRowOfItsPredecessor(String query) throws IOException {
        client.queryRows(BEGIN_WAITING + "UPDATE seats SET sold = 7 WHERE id = 1");
        otherClient.queryRows("SET ordo.row_locks = wait");
        startWaiter(otherClient, query);
        client.queryRows("COMMIT");
        assertThat(otherClient.readUntilReady()).contains("D:7");
        assertThat(otherClient.query("UPDATE seats SET sold = 8; COMMIT")).contains("C:COMMIT");
    }

    @ParameterizedTest
    @ValueSource(strings = {"P0001", "55000", "42501"})
    void routineWaitsInsteadOfRaisingAnErrorForTheOldRow(String sqlState) throws IOException {
        client.queryRows("BEGIN; " + LOCK_FIRST_SEAT);
        startWaiter(
                otherClient,
                BEGIN_WAITING
                        + "DO $$BEGIN IF (%s) = 0 THEN RAISE SQLSTATE '%s'; END IF; END$$"
                                .formatted(LOCK_FIRST_SEAT, sqlState));
        client.queryRows("UPDATE seats SET sold = 7 WHERE id = 1; COMMIT");
        assertThat(otherClient.readUntilReady()).contains("C:DO");
    }

    @Test
    void waiterMovesOnFromARowThatNoLongerQualifies() throws IOException {
        client.queryRows("BEGIN; " + LOCK_FIRST_SEAT);
        startWaiter(otherClient, BEGIN_WAITING + "SELECT id FROM seats WHERE sold = 0 ORDER BY id LIMIT 1 FOR UPDATE");
        client.queryRows("UPDATE seats SET sold = 1 WHERE id = 1; COMMIT");
        assertThat(otherClient.readUntilReady()).contains("D:2");
        assertThat(listFreeSeats()).isEqualTo("1,3,4,5");
    }

    @Test
    void waiterFailsRatherThanReceiveAnOutdatedRow() throws IOException {
        client.queryRows("BEGIN; " + LOCK_FIRST_SEAT);
        otherClient.queryRows(BEGIN_WAITING + "SELECT sum(sold) FROM seats");
        startWaiter(otherClient, LOCK_FIRST_SEAT);
        client.queryRows("UPDATE seats SET sold = 1; COMMIT");
        assertThat(otherClient.readUntilReady()).contains("E:40001").doesNotContain("D:0");
    }

    @Test
    void waiterSeesOtherWritesOfItsPredecessor() throws IOException {
        client.queryRows("BEGIN; " + LOCK_FIRST_SEAT);
        startWaiter(otherClient, BEGIN_WAITING + "SELECT count(*) FROM seats; " + LOCK_FIRST_SEAT);
        client.queryRows("UPDATE seats SET sold = 7 WHERE id = 2; COMMIT");
        otherClient.readUntilReady();
        assertThat(otherClient.queryRows("SELECT sum(sold) FROM seats")).containsExactly("7");
    }

    @Test
    void routineTakesTheLocksOfWritesAndClausesInOrder() throws IOException {
        client.queryRows("BEGIN; " + LOCK_FIRST_SEAT);
        startWaiter(
                otherClient,
                BEGIN_WAITING
                        + "DO 'BEGIN UPDATE seats SET sold = 1 WHERE id = 1; PERFORM FROM seats WHERE id = 2 FOR UPDATE; END'");
        assertThat(listFreeSeats()).isEqualTo("2,3,4,5");
    }

    @Test
    void statementTakesItsRowsInOrder() throws IOException {
        client.queryRows("BEGIN; SELECT FROM seats WHERE id = 2 FOR UPDATE");
        startWaiter(otherClient, BEGIN_WAITING + "SELECT FROM seats ORDER BY id FOR UPDATE");
        assertThat(listFreeSeats()).isEqualTo("3,4,5");
        client.queryRows("SELECT FROM seats WHERE id = 3 FOR UPDATE");
        client.queryRows("COMMIT");
        assertThat(otherClient.readUntilReady()).contains("C:SELECT 5");
    }

    @ParameterizedTest
    @ValueSource(strings = {"SELECT FROM seats WHERE id = 2 FOR UPDATE", "SELECT pg_advisory_xact_lock(1)"})
    void cycleIsADeadlock(String secondLock) throws IOException {
        client.queryRows(BEGIN_WAITING + LOCK_FIRST_SEAT);
        startWaiter(otherClient, BEGIN_WAITING + secondLock + "; " + LOCK_FIRST_SEAT);
        assertThat(client.query(secondLock)).contains("E:40P01");
        assertThat(otherClient.readUntilReady()).contains("D:0");
    }

    @Test
    void cycleThatALaterRowOfAWaiterClosesIsADeadlock() throws IOException {
        try (WireClient thirdClient = server.connect()) {
            thirdClient.queryRows("BEGIN; " + LOCK_FIRST_SEAT);
            client.queryRows(BEGIN_WAITING + "SELECT FROM seats WHERE id = 2 FOR UPDATE");
            startWaiter(otherClient, BEGIN_WAITING + "SELECT FROM seats ORDER BY id FOR UPDATE");
            startWaiter(client, LOCK_FIRST_SEAT);
            thirdClient.queryRows("COMMIT");
            assertThat(otherClient.readUntilReady()).contains("E:40P01");
            assertThat(client.readUntilReady()).contains("D:0");
        }
    }

    @ParameterizedTest
    @CsvSource({"lock_timeout, E:55P03", "statement_timeout, E:57014"})
    void timeoutWithdrawsTheRequest(String setting, String expectedError) throws IOException {
        client.queryRows("BEGIN; SELECT FROM seats WHERE id = 3 FOR UPDATE");
        assertThat(otherClient.query(BEGIN_WAITING + "SET LOCAL " + setting + " = 100; SELECT FROM seats FOR UPDATE"))
                .contains(expectedError);
        await().until(() -> countWaiters() == 0 && listFreeSeats().equals("1,2,4,5"));
    }

    @Test
    void noticeOfAnUndoneAttemptIsNotSent() throws IOException {
        client.queryRows(BEGIN_WAITING + "UPDATE seats SET sold = 7 WHERE id = 1");
        startWaiter(
                otherClient,
                BEGIN_WAITING + "DO $$ BEGIN PERFORM pg_sleep(0); RAISE NOTICE '%', (" + LOCK_FIRST_SEAT + "); END $$");
        client.queryRows("COMMIT");
        assertThat(otherClient.readUntilReady())
                .filteredOn(message -> message.startsWith("N"))
                .hasSize(1);
        assertThat(otherClient.lastReport.get('M')).isEqualTo("7");
    }
}
