package dev.ordo.pgwire.lock;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What SKIP LOCKED certifies. */
class SkipLockedTest extends RowLockFixture {
    private static final String LOCK_FREE_SEATS =
            "SELECT id FROM seats WHERE sold = 0 ORDER BY id LIMIT 2 FOR UPDATE SKIP LOCKED";

    @BeforeEach
    void sellSeats() throws IOException {
        client.queryRows("UPDATE seats SET sold = 1 WHERE id NOT IN (2, 4); CREATE TABLE waiting_list (id int)");
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            fail; (sold); UPDATE seats SET sold = 0 WHERE id = 1
            fail; (id) WHERE sold = 0; INSERT INTO seats VALUES (9, 0)
            fail; (id) WHERE sold = 9; UPDATE seats SET sold = 0 WHERE id = 5
            off; (id) WHERE sold = 0; UPDATE seats SET sold = 0 WHERE id = 5
            """)
    void exhaustedScanConflictsWithANewMatch(String policy, String index, String cancellation) throws IOException {
        client.queryRows("CREATE INDEX ON seats " + index);
        otherClient.queryRows("BEGIN; SELECT FROM seats WHERE id = 2 FOR UPDATE");
        assertThat(client.queryRows("BEGIN; SET LOCAL ordo.row_locks = " + policy + "; " + LOCK_FREE_SEATS))
                .containsExactly("4");
        queryInNewSession(cancellation);
        assertThat(client.query("INSERT INTO waiting_list VALUES (1); COMMIT")).contains("E:40001");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE seats SET sold = 1 WHERE id = 2; COMMIT",
                "UPDATE seats SET sold = 0 WHERE id = 2; COMMIT",
                "UPDATE seats SET sold = 2 WHERE id = 1; COMMIT",
                "UPDATE seats SET sold = 0 WHERE id = 1; COMMIT; BEGIN; " + LOCK_FIRST_SEAT
            })
    void exhaustedScanIgnoresSkippedAndRejectedRows(String change) throws IOException {
        otherClient.queryRows("BEGIN; SELECT FROM seats WHERE id = 2 FOR UPDATE");
        assertThat(client.queryRows("BEGIN; " + LOCK_FREE_SEATS)).containsExactly("4");
        otherClient.queryRows(change);
        assertThat(client.query("INSERT INTO waiting_list VALUES (1); COMMIT")).contains("C:COMMIT");
    }

    @Test
    void scanThatReachesItsLimitIgnoresANewMatch() throws IOException {
        assertThat(client.queryRows("BEGIN; " + LOCK_FREE_SEATS)).containsExactly("2", "4");
        otherClient.queryRows("UPDATE seats SET sold = 0 WHERE id = 1; CREATE TABLE unrelated ()");
        assertThat(client.query("UPDATE seats SET sold = 1 WHERE id IN (2, 4); COMMIT"))
                .contains("C:COMMIT");
    }

    @Test
    void partlyFetchedScanLeavesTheOtherRowsFree() throws IOException {
        client.queryRows("INSERT INTO seats SELECT generate_series(6, 25000), 0");
        String query = "SELECT id FROM seats ORDER BY id FOR UPDATE SKIP LOCKED";
        assertThat(client.queryRows("BEGIN; DECLARE c CURSOR FOR " + query + "; FETCH 2 c"))
                .containsExactly("1", "2");
        assertThat(otherClient
                        .pipeline("BEGIN")
                        .parse("", query)
                        .bind("p", "")
                        .execute("p", 2)
                        .sync())
                .contains("D:3", "D:4");
        assertThat(listFreeSeats()).isEqualTo("5");
        assertThat(client.queryRows("FETCH 2 c")).containsExactly("5", "6");

        otherClient.queryRows(
                "DO $$ DECLARE n int; BEGIN FOR n IN " + query + " LOOP EXIT WHEN n = 8; END LOOP; END $$");

        assertThat(client.queryRows("FETCH c")).containsExactly("9");
    }

    @Test
    void changeOfASkippedRowDoesNotAbortATransactionWithoutReplay() throws IOException {
        otherClient.queryRows("BEGIN; SELECT FROM seats WHERE id = 2 FOR UPDATE");
        assertThat(
                        client.queryRows(
                                "BEGIN; DECLARE c CURSOR FOR SELECT id FROM seats WHERE sold = 0 FOR UPDATE SKIP LOCKED; FETCH ALL c"))
                .containsExactly("4");
        otherClient.queryRows("UPDATE seats SET sold = 1 WHERE id = 2; COMMIT");
        assertThat(client.query("UPDATE seats SET sold = 1 WHERE id = 4; COMMIT"))
                .contains("C:COMMIT");
    }

    @ParameterizedTest
    @CsvSource({"0, E:40001", "1, C:FETCH 0"})
    void cursorEndsOnlyIfNoChangedRowStillQualifies(int sold, String expectedResponse) throws IOException {
        client.queryRows("CREATE INDEX ON seats (id) WHERE sold = 0");
        assertThat(
                        client.queryRows(
                                "BEGIN; DECLARE c CURSOR FOR SELECT id FROM seats WHERE sold = 0 FOR UPDATE SKIP LOCKED; FETCH c"))
                .containsExactly("2");
        otherClient.queryRows("UPDATE seats SET sold = " + sold + " WHERE id = 4");
        assertThat(client.query("FETCH c")).contains(expectedResponse);
    }

    @Test
    void rowThatBothShareIsSkipped() throws IOException {
        otherClient.queryRows("BEGIN; SELECT FROM seats FOR SHARE");
        client.queryRows("BEGIN; SELECT FROM seats FOR SHARE");
        assertThat(client.queryRows(LOCK_FREE_SEATS)).isEmpty();
    }

    @Test
    void ownRowsKeepTheirPositions() throws IOException {
        client.queryRows("BEGIN; SELECT FROM seats WHERE id = 3 FOR UPDATE; INSERT INTO seats VALUES (6, 0)");
        assertThat(client.queryRows("SELECT id FROM seats ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED"))
                .containsExactly("1");
        assertThat(client.queryRows("SELECT id FROM seats ORDER BY id FOR UPDATE SKIP LOCKED"))
                .containsExactly("1", "2", "3", "4", "5", "6");
    }

    @Test
    void laterLockSucceedsAfterAChangeOfASkippedRow() throws IOException {
        otherClient.queryRows("BEGIN; SELECT FROM seats WHERE id = 2 FOR UPDATE");
        assertThat(client.queryRows("BEGIN; " + LOCK_FREE_SEATS)).containsExactly("4");
        otherClient.queryRows("UPDATE seats SET sold = 7 WHERE id <= 2; COMMIT");
        assertThat(client.queryRows(LOCK_FIRST_SEAT)).containsExactly("7");
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            SELECT; C:COMMIT
            UPDATE seats SET sold = id % 2 WHERE id > 5; C:COMMIT
            DELETE FROM seats WHERE id = 20; C:COMMIT
            UPDATE seats SET id = 21 WHERE id = 20; E:40001
            """)
    void exhaustedScanCertifiesTheRangeBetweenManySkippedRows(String change, String expectedResponse)
            throws IOException {
        otherClient.queryRows("INSERT INTO seats SELECT generate_series(10, 100, 2), 0");
        otherClient.queryRows("BEGIN; SELECT FROM seats WHERE id > 2 FOR UPDATE");
        assertThat(client.queryRows("BEGIN; " + LOCK_FREE_SEATS)).containsExactly("2");

        otherClient.queryRows(change + "; COMMIT");

        assertThat(client.query("INSERT INTO waiting_list VALUES (1); COMMIT")).contains(expectedResponse);
    }
}
