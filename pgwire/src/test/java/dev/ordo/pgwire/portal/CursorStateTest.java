package dev.ordo.pgwire.portal;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.pgwire.testkit.ServerFixture;
import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cursor returns all rows of the state in which it was opened, or an error. */
class CursorStateTest extends ServerFixture {
    @BeforeEach
    void insertSeats() throws IOException {
        client.queryRows("INSERT INTO seats SELECT id, 0 FROM generate_series(2, 1500) AS id");
    }

    @Test
    void cursorCannotContinueAfterAFailedFetch() throws IOException {
        client.queryRows("BEGIN; DECLARE c CURSOR FOR SELECT 1 / (id - 1200) FROM seats; SAVEPOINT s");
        assertThat(client.query("FETCH ALL FROM c")).contains("E:22012");
        assertThat(client.query("ROLLBACK TO s; FETCH 1 FROM c")).contains("E:55000");
    }

    @Test
    void portalCannotContinueAfterAFailedExecute() throws IOException {
        client.pipeline("BEGIN")
                .parse("", "SELECT 1 / (id - 1200) FROM seats")
                .bind("p", "")
                .execute("p", 1)
                .pipeline("SAVEPOINT s")
                .sync();
        assertThat(client.execute("p", 0).sync()).contains("E:22012");
        assertThat(client.pipeline("ROLLBACK TO s").execute("p", 1).sync()).contains("E:55000");
    }

    @ParameterizedTest
    @ValueSource(strings = {"true", "pg_backend_pid() > 0"})
    void portalReadsTheStateAtBind(String condition) throws IOException {
        client.pipeline("BEGIN")
                .parse("", "SELECT id FROM seats WHERE id < 4 AND " + condition + " ORDER BY -id")
                .bind("p", "")
                .sync();
        client.queryRows("SAVEPOINT s; DELETE FROM seats WHERE id = 2; INSERT INTO seats VALUES (0, 0)");
        assertThat(client.execute("p", 1).sync()).containsExactly("D:3", "s", "Z:T");
        client.queryRows("ROLLBACK TO s");
        assertThat(client.execute("p", 0).sync()).containsExactly("D:2", "D:1", "C:SELECT 2", "Z:T");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lockingPortalSkipsRowsThatItsTransactionHasDeleted(boolean fetchesFirst) throws IOException {
        client.pipeline("BEGIN")
                .parse("", "SELECT id FROM seats WHERE id < $1 ORDER BY id FOR UPDATE")
                .bind("p", "", "5");
        if (fetchesFirst) {
            client.execute("p", 1);
        }
        assertThat(client.pipeline("DELETE FROM seats WHERE id = 3")
                        .execute("p", 0)
                        .sync())
                .filteredOn(message -> message.startsWith("D:"))
                .containsExactly("D:1", "D:2", "D:4");
    }

    @Test
    void boundLockingPortalFillsItsLimitWithUnchangedRows() throws IOException {
        client.pipeline("BEGIN")
                .parse("", "SELECT id FROM seats ORDER BY id LIMIT 2 FOR UPDATE SKIP LOCKED")
                .bind("p", "")
                .sync();
        client.queryRows("DELETE FROM seats WHERE id = 1; INSERT INTO seats VALUES (0, 0)");
        assertThat(client.execute("p", 9).pipeline("COMMIT").sync())
                .startsWith("D:2", "D:3", "C:SELECT 2")
                .contains("C:COMMIT");
    }

    @Test
    void lockingPortalReadsAView() throws IOException {
        client.queryRows("CREATE VIEW first_seats AS SELECT id FROM seats WHERE id < 3");
        assertThat(client.parse("", "SELECT id FROM first_seats FOR UPDATE")
                        .bind("", "")
                        .execute("", 1)
                        .execute("", 0)
                        .sync())
                .containsExactly("1", "2", "D:1", "s", "D:2", "C:SELECT 1", "Z:I");
    }

    @Test
    void updateIsReplayedBesideABoundQueryOfAnotherTable() throws IOException {
        client.queryRows("CREATE TABLE fares AS SELECT 1 AS id; TABLE fares");
        client.pipeline("BEGIN").parse("", "TABLE fares").bind("p", "").sync();
        client.queryRows("UPDATE seats SET sold = sold + 1 WHERE id = 1");
        otherClient.queryRows("UPDATE seats SET sold = sold + 1 WHERE id = 1");
        assertThat(client.execute("p", 0).pipeline("COMMIT").sync()).contains("D:1", "C:COMMIT");
    }

    @Test
    void boundQueryHasNoSideEffectBeforeItsExecute() throws IOException {
        client.pipeline("BEGIN")
                .parse("", "SELECT set_config('TimeZone', 'Asia/Tokyo', false)")
                .bind("p", "")
                .sync();
        assertThat(client.queryRows("SHOW TimeZone")).containsExactly("UTC");
        assertThat(client.execute("p", 0).sync()).contains("D:Asia/Tokyo");
    }

    @Test
    void cursorWithHoldKeepsTheSettingsOfItsDeclaration() throws IOException {
        client.queryRows("SET app.tenant = 'north'");
        client.queryRows("DECLARE c CURSOR WITH HOLD FOR SELECT current_setting('app.tenant') FROM seats");
        assertThat(client.queryRows("SET app.tenant = 'south'; MOVE 1400 FROM c; FETCH 1 FROM c; SHOW app.tenant"))
                .containsExactly("north", "south");
    }

    @Test
    void cursorWithHoldIsDeclaredIfSyncArrivesLate() throws IOException {
        client.parse("", "DECLARE c CURSOR WITH HOLD FOR SELECT 7").sync();
        // The response to Flush is sent only after all three messages have been handled.
        client.bind("", "").add('H').execute("", 0).readUntil("2");
        assertThat(client.sync()).containsExactly("C:DECLARE CURSOR", "Z:I");
    }

    @ParameterizedTest
    @ValueSource(strings = {"SELECT nextval('batches')", "SELECT nextval('tickets')", "DISCARD SEQUENCES"})
    void holdCursorReturnsTheSequenceValuesAtDeclare(String laterStatement) throws IOException {
        client.queryRows("CREATE SEQUENCE batches; CREATE SEQUENCE tickets START 7");
        client.queryRows("SELECT nextval('batches')");
        client.queryRows(
                "DECLARE c CURSOR WITH HOLD FOR SELECT CASE WHEN id > 1400 THEN currval('batches') + lastval() ELSE 2 END FROM seats");
        client.queryRows(laterStatement);

        assertThat(client.query("FETCH ALL FROM c"))
                .containsOnlyOnce("C:FETCH 1500")
                .filteredOn(message -> message.startsWith("D:"))
                .containsOnly("D:2");
    }
}
