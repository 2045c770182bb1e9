package dev.ordo.pgwire.settings;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.pgwire.testkit.ServerFixture;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The settings and the start of a transaction, where PostgreSQL has a rule of its own. */
class TransactionSettingsTest extends ServerFixture {
    @Test
    void nowIsTheTimeOfBegin() throws IOException {
        client.queryRows("BEGIN");
        String later = otherClient.queryRows("SELECT clock_timestamp()").getFirst();
        assertThat(client.queryRows("SELECT now() < '" + later + "'")).containsExactly("t");
    }

    @Test
    void inputOfNowIsTheTimeOfTheTransaction() throws IOException {
        client.queryRows("BEGIN; CREATE TABLE events (created_at timestamptz)");
        client.pipeline("INSERT INTO events VALUES ($1)", "now").sync();
        client.add('Q', "COPY events FROM STDIN").copyData("now\n").add('c').readUntilReady();
        assertThat(client.queryRows("SELECT created_at = now() FROM events")).containsExactly("t", "t");
    }

    @Test
    void releaseRestoresTheAccessMode() throws IOException {
        client.queryRows("BEGIN; SAVEPOINT s; SET TRANSACTION READ ONLY; TABLE seats; RELEASE s");
        assertThat(client.query("UPDATE seats SET sold = 1; COMMIT")).containsExactly("C:UPDATE 1", "C:COMMIT", "Z:I");
        assertThat(client.query("BEGIN READ ONLY; SAVEPOINT s; RELEASE s; UPDATE seats SET sold = 2"))
                .contains("E:25006");
    }

    @Test
    void rollbackToSavepointUndoesTheRequestIdAndTheReadMode() throws IOException {
        client.queryRows(
                "BEGIN; SAVEPOINT s; SET ordo.request_id = 'order-1'; SET ordo.read_mode = strict; UPDATE seats SET sold = 1");
        assertThat(client.queryRows(
                        "ROLLBACK TO s; SHOW ordo.read_mode; COMMIT; SELECT ordo_resolve_request('order-1')"))
                .containsExactly("session", "aborted");
    }

    @Test
    void chainKeepsTheAccessModeAfterAnError() throws IOException {
        assertThat(client.query("BEGIN READ ONLY; COMMIT AND CHAIN; SELECT 1 / 0"))
                .contains("E:22012");
        assertThat(client.query("SELECT 1")).contains("E:25P02");
        assertThat(client.queryRows(
                        "ROLLBACK AND CHAIN; SHOW transaction_read_only; COMMIT; SHOW transaction_read_only"))
                .containsExactly("on", "off");
    }

    @Test
    void setConfigWithNullResetsTheSetting() throws IOException {
        client.queryRows("SET app.tenant = 'north'; SET TimeZone = 'Asia/Tokyo'");
        client.queryRows("SELECT set_config('app.tenant', NULL, NULL), set_config('TimeZone', NULL, false)");
        assertThat(client.queryRows("SHOW app.tenant; SHOW TimeZone")).containsExactly("", "UTC");
        assertThat(client.query("SELECT set_config(NULL, 'x', false)")).contains("E:22004");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "BEGIN; SET LOCAL app.tenant = 'north'; COMMIT",
                "SELECT set_config('App.Tenant', 'north', true)",
                "BEGIN; SET app.tenant = 'north'; ROLLBACK",
                "BEGIN; SAVEPOINT a; SET app.tenant = 'north'; ROLLBACK TO a",
                "SET app.tenant = 'north'; RESET ALL",
                "DO $$ BEGIN PERFORM set_config('app.tenant', 'north', false); RAISE 'undo'; EXCEPTION WHEN OTHERS THEN NULL; END $$"
            })
    void customSettingStaysDefinedAfterItsValueIsUndone(String statements) throws IOException {
        client.queryRows(statements);
        assertThat(client.queryRows("SELECT current_setting('APP.tenant'), current_setting('app.other', true)"))
                .containsExactly("|NULL");
    }

    /** pg_sleep makes the statement start again on a worker. */
    @Test
    void discardedExecutionDefinesNoSetting() throws IOException {
        assertThat(
                        client.queryRows(
                                "SELECT current_setting('app.tenant', true), set_config('app.tenant', 'north', true), pg_sleep(0.001)"))
                .containsExactly("NULL|north|");
    }

    @Test
    void localSettingsOfEarlierTransactionsCountTowardsNoLimit() throws IOException {
        for (int index = 0; index < 3; index++) {
            assertThat(client.queryRows(
                            "SELECT count(set_config('app.v%d_' || i, 'x', true)) FROM generate_series(1, 600) i"
                                    .formatted(index)))
                    .containsExactly("600");
        }
    }

    @Test
    void parseAloneOpensNoTransaction() throws IOException {
        client.add('Q', "SET idle_in_transaction_session_timeout = 1; SET idle_session_timeout = 200");
        assertThat(client.parse("read", "TABLE seats").add('H').readUntil("E:")).endsWith("1", "E:57P05");
    }
}
