package dev.ordo.pgwire.request;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.pgwire.testkit.ServerFixture;
import dev.ordo.pgwire.testkit.WireClient;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Request ids outlive the names of their roles. */
class RequestIdRoleChangeTest extends ServerFixture {
    private List<String> sellAs(String userName, String requestId) throws IOException {
        try (WireClient user = server.openSocket()) {
            user.logIn(userName, "p", Map.of());
            return user.query("SET ordo.request_id = '" + requestId + "'; UPDATE seats SET sold = sold + 1");
        }
    }

    @BeforeEach
    void sellFirstSeat() throws IOException {
        client.queryRows("CREATE USER shop PASSWORD 'p'; GRANT ALL ON seats TO PUBLIC");
        assertThat(sellAs("shop", "first")).contains("C:UPDATE 1");
    }

    @Test
    void renamedRoleKeepsItsOwnIds() throws IOException {
        client.queryRows("SELECT ordo_resolve_request('barred')");
        client.queryRows("ALTER ROLE shop RENAME TO store");
        client.queryRows("ALTER ROLE store RENAME TO web_shop; CREATE USER shop PASSWORD 'p'");

        assertThat(sellAs("web_shop", "first")).contains("E:OD001");
        assertThat(sellAs("web_shop", "barred")).contains("E:OD002");
        assertThat(sellAs("shop", "second")).contains("C:UPDATE 1");
        assertThat(sellAs("web_shop", "second")).contains("C:UPDATE 1");
        assertThat(client.queryRows("SET ROLE web_shop; SELECT ordo_resolve_request('first')"))
                .containsExactly("committed");
    }

    @Test
    void administratorResolvesTheIdsOfADroppedRole() throws IOException {
        client.queryRows("DROP ROLE shop");

        assertThat(client.queryRows("SELECT ordo_resolve_request('first'), ordo_resolve_request('second')"))
                .containsExactly("committed|aborted");
    }
}
