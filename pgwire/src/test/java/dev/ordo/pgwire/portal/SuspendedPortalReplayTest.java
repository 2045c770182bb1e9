package dev.ordo.pgwire.portal;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.pgwire.testkit.ServerFixture;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SuspendedPortalReplayTest extends ServerFixture {
    /** Otherwise nobody could change the fetched rows. */
    @BeforeEach
    void disableRowLocks() throws IOException {
        client.queryRows("SET ordo.row_locks = off");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"WITH s AS (SELECT id FROM seats FOR UPDATE) SELECT id FROM s", "SELECT id FROM seats FOR UPDATE"
            })
    void lockingQueryWithRowsLeftIsReplayed(String query) throws IOException {
        client.queryRows("INSERT INTO seats VALUES (2, 0)");
        client.pipeline("BEGIN").parse("", query).bind("", "").execute("", 1).sync();
        client.queryRows("UPDATE seats SET sold = sold + 1 WHERE id = 1");
        otherClient.queryRows("UPDATE seats SET sold = sold + 1 WHERE id = 1");

        List<String> response = client.query("COMMIT");
        assertThat(response).startsWith("C:COMMIT");
    }

    private void openPortal(String query) throws IOException {
        client.queryRows("INSERT INTO seats VALUES (2, 0), (3, 0); CREATE TABLE bookings (id int)");
        client.pipeline("BEGIN").parse("", query).bind("p", "").execute("p", 1).sync();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "LIMIT 2"})
    void openPortalIsReplayed(String limit) throws IOException {
        openPortal("SELECT id FROM seats ORDER BY id " + limit + " FOR UPDATE");
        assertThat(client.execute("p", 1).sync()).contains("D:2");
        client.queryRows("UPDATE seats SET sold = sold + 1 WHERE id = 1");
        otherClient.queryRows("UPDATE seats SET sold = sold + 1");
        assertThat(client.queryRows("COMMIT; SELECT sold FROM seats")).containsExactly("2", "1", "1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "LIMIT 2"})
    void changeOfAFetchedRowConflicts(String limit) throws IOException {
        openPortal("SELECT * FROM seats ORDER BY id " + limit + " FOR UPDATE");
        client.queryRows("INSERT INTO bookings VALUES (1)");
        otherClient.queryRows("UPDATE seats SET sold = 1 WHERE id = 1");
        assertThat(client.query("COMMIT")).startsWith("E:40001");
    }

    @Test
    void changeOfTheRowThatReplacesASkippedOneConflicts() throws IOException {
        openPortal("SELECT * FROM seats ORDER BY id LIMIT 2 FOR UPDATE");
        client.queryRows("DELETE FROM seats WHERE id = 2");
        assertThat(client.execute("p", 0).sync()).contains("D:3|0");
        otherClient.queryRows("UPDATE seats SET sold = 1 WHERE id = 3");
        assertThat(client.query("COMMIT")).startsWith("E:40001");
    }

    @Test
    void replayCannotChangeARowThatWasFetchedLater() throws IOException {
        openPortal("SELECT id FROM seats ORDER BY id FOR UPDATE");
        client.queryRows("UPDATE seats SET sold = 1 WHERE id = (SELECT coalesce(max(id), 1) FROM bookings)");
        assertThat(client.execute("p", 1).sync()).contains("D:2");
        otherClient.queryRows("INSERT INTO bookings VALUES (2)");
        assertThat(client.query("COMMIT")).startsWith("E:40001");
    }

    @Test
    void catalogReaderWithAPortalSurvivesUnrelatedDdl() throws IOException {
        openPortal("SELECT id FROM seats ORDER BY id LIMIT 2 FOR UPDATE");
        client.queryRows("SELECT relname FROM pg_class WHERE relname = 'seats'; INSERT INTO bookings VALUES (1)");
        otherClient.queryRows("CREATE TABLE unrelated (id int)");
        assertThat(client.query("COMMIT")).startsWith("C:COMMIT");
    }

    @Test
    void reexecutionCannotChangeARowThatWasFetchedLater() throws IOException {
        client.queryRows("""
                CREATE PROCEDURE delete_booked() LANGUAGE plpgsql
                AS $$ BEGIN EXECUTE 'DELETE FROM seats WHERE id IN (SELECT id FROM bookings)'; END $$""");
        openPortal("SELECT id FROM seats ORDER BY id LIMIT 10 FOR UPDATE");
        client.queryRows("CALL delete_booked()");
        assertThat(client.execute("p", 0).sync()).contains("D:2");
        client.queryRows("INSERT INTO bookings VALUES (100)");
        otherClient.queryRows("INSERT INTO bookings VALUES (2)");
        otherClient.queryRows("CREATE TABLE unrelated (id int)");
        assertThat(client.query("COMMIT")).startsWith("E:40001");
    }
}
