package dev.ordo.pgwire.request;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.pgwire.testkit.ServerFixture;
import dev.ordo.pgwire.testkit.TestServer;
import dev.ordo.pgwire.testkit.WireClient;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RequestIdTest extends ServerFixture {
    private static final String SELL = "UPDATE seats SET sold = sold + 1";

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SET ordo.request_id = 'sale'",
                "SET LOCAL ordo.request_id = 'sale'",
                "SET ordo.request_id = 'sale'; SET application_name = 'shop'",
                "SELECT set_config('ordo.request_id', 'sale', false)",
                "SELECT set_config('ordo.request_id', 'sale', true)",
                "DO $$ BEGIN PERFORM set_config('ordo.request_id', 'sale', false); END $$",
                "BEGIN; SET ordo.request_id = 'sale'; COMMIT"
            })
    void freeStandingSetIsRefused(String setting) throws IOException {
        assertThat(client.query(setting)).endsWith("E:25P01", "Z:I");
        assertThat(client.lastReport.get('H')).contains("SET LOCAL ordo.request_id");
        assertThat(client.queryRows(SELL + "; SHOW ordo.request_id")).containsExactly("");
    }

    @Test
    void idOfItsOwnPipelineOrOfTheLoginIsRefused() throws IOException {
        assertThat(client.pipeline("SET ordo.request_id = 'sale'").sync())
                .contains("E:25P01")
                .doesNotContain("C:SET");
        try (WireClient login = server.openSocket()) {
            assertThat(login.logIn("ordo", TestServer.PASSWORD, Map.of("options", "-c ordo.request_id=sale")))
                    .contains("E:25P01");
        }
    }

    @Test
    void blockWithoutWorkMaySetAnId() throws IOException {
        assertThat(client.query("BEGIN; SET LOCAL ordo.request_id = 'sale'; COMMIT"))
                .containsExactly("C:BEGIN", "C:SET", "C:COMMIT", "Z:I");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SET LOCAL ordo.request_id = 'sale'; SELECT add_seat()",
                "SET ordo.request_id = 'sale'; BEGIN; SELECT add_seat(); COMMIT",
                "BEGIN; TABLE seats; SELECT set_config('ordo.request_id', 'sale', true); SELECT add_seat(); COMMIT",
                "SELECT set_config('ordo.request_id', 'sale', true), add_seat()",
                "INSERT INTO seats SELECT 2, 0 FROM set_config('ordo.request_id', 'sale', true)",
                "SELECT add_seat_once('sale')"
            })
    void idCommitsOnceAndEndsWithItsTransaction(String request) throws IOException {
        client.queryRows("""
            CREATE FUNCTION add_seat() RETURNS void LANGUAGE sql AS 'INSERT INTO seats VALUES (2, 0)';
            CREATE FUNCTION add_seat_once(id text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
              PERFORM set_config('ordo.request_id', id, true); PERFORM add_seat();
            EXCEPTION WHEN OTHERS THEN NULL; END $$""");
        client.queryRows(request);
        assertThat(otherClient.query(request)).contains("E:OD001");
        assertThat(client.query(SELL)).contains("C:UPDATE 2");
        assertThat(client.queryRows("SELECT ordo_resolve_request('sale')")).containsExactly("committed");
    }

    @Test
    void pipelineCarriesTheIdAsAParameter() throws IOException {
        String setting = "SELECT set_config('ordo.request_id', $1, true)";
        assertThat(client.pipeline(setting, "sale").pipeline(SELL).sync()).endsWith("C:UPDATE 1", "Z:I");
        assertThat(client.pipeline(setting, "sale").pipeline(SELL).sync()).contains("E:OD001");
    }

    @Test
    void statementCannotWriteUnderTwoIds() throws IOException {
        String setting = "PERFORM set_config('ordo.request_id', 'sale-' || i, true); ";
        assertThat(client.query("DO $$ BEGIN FOR i IN 1..2 LOOP " + setting + SELL + "; END LOOP; END $$"))
                .contains("E:25001");
    }

    @Test
    void nullResetsTheId() throws IOException {
        client.queryRows(
                "SET LOCAL ordo.request_id = 'sale'; SELECT set_config('ordo.request_id', NULL, true); " + SELL);
        assertThat(client.queryRows("SELECT ordo_resolve_request('sale')")).containsExactly("aborted");
    }

    @Test
    void resolutionCoversTheRolesThatTheCallerCanActAs() throws IOException {
        client.queryRows(
                "CREATE USER shop PASSWORD 'p'; CREATE USER other_user PASSWORD 'p'; GRANT ALL ON seats TO shop");
        try (WireClient shop = server.openSocket();
                WireClient otherUser = server.openSocket()) {
            shop.logIn("shop", "p", Map.of());
            otherUser.logIn("other_user", "p", Map.of());
            shop.queryRows("SET ordo.request_id = 'by-shop'; " + SELL);
            otherClient.queryRows("SET ROLE shop; SET ordo.request_id = 'as-shop'; " + SELL);

            String resolve = "SELECT ordo_resolve_request('by-shop'), ordo_resolve_request('as-shop')";
            assertThat(otherUser.queryRows(resolve)).containsExactly("aborted|aborted");
            for (WireClient caller : List.of(client, otherClient, shop)) {
                assertThat(caller.queryRows(resolve)).containsExactly("committed|committed");
            }
            assertThat(client.queryRows("SELECT ordo_resolve_request('late')")).containsExactly("aborted");
            assertThat(shop.query("SET ordo.request_id = 'late'; " + SELL)).contains("E:OD002");
        }
    }
}
