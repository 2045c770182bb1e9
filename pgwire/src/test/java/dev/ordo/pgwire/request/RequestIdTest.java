package dev.ordo.pgwire.request;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.pgwire.testkit.ServerFixture;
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
                "SELECT oid FROM pg_type",
                "SELECT pg_advisory_xact_lock(1)",
                "BEGIN; TABLE seats; COMMIT",
                "BEGIN; TABLE seats; ROLLBACK"
            })
    void readLeavesTheIdToTheNextUpdate(String read) throws IOException {
        client.queryRows("SET ordo.request_id = 'sale'");
        client.queryRows(read);
        assertThat(client.query(SELL)).contains("C:UPDATE 1");
        assertThat(client.query("SET ordo.request_id = 'sale'; " + SELL)).contains("E:OD001");
    }

    @Test
    void updateOfNoRowUsesTheId() throws IOException {
        client.queryRows("SET ordo.request_id = 'sale'");
        client.queryRows(SELL + " WHERE id = 7");
        assertThat(client.queryRows("SHOW ordo.request_id; SELECT ordo_resolve_request('sale')"))
                .containsExactly("", "committed");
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
