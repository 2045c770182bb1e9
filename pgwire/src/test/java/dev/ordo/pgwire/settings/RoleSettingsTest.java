package dev.ordo.pgwire.settings;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.ordo.pgwire.testkit.ServerFixture;
import dev.ordo.pgwire.testkit.WireClient;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RoleSettingsTest extends ServerFixture {
    @BeforeEach
    void createUser() throws IOException {
        client.queryRows(
                "CREATE USER clerk PASSWORD 'p' CONNECTION LIMIT 2; ALTER ROLE clerk SET statement_timeout = '30s';"
                        + " ALTER USER clerk SET log_min_duration_statement TO -1");
    }

    @Test
    void appliesTheDefaultsAndTheConnectionLimitAtLogin() throws IOException {
        try (WireClient first = server.openSocket();
                WireClient second = server.openSocket();
                WireClient third = server.openSocket()) {
            first.logIn("clerk", "p", Map.of());
            second.logIn("clerk", "p", Map.of("statement_timeout", "1min"));
            assertThat(third.logIn("clerk", "p", Map.of())).contains("E:53300");
            assertThat(first.queryRows("RESET ALL; SHOW statement_timeout; SHOW log_min_duration_statement"))
                    .containsExactly("30s", "-1");
            assertThat(second.queryRows("SHOW statement_timeout")).containsExactly("1min");
        }
        await().untilAsserted(() -> {
            try (WireClient next = server.openSocket()) {
                assertThat(next.logIn("clerk", "p", Map.of())).endsWith("Z:I");
            }
        });
    }

    @Test
    void showsAndResetsThem() throws IOException {
        String query = "SELECT rolconnlimit, rolconfig FROM pg_roles WHERE rolname = 'clerk'";
        assertThat(client.queryRows(
                        "ALTER ROLE clerk PASSWORD 'q'; ALTER ROLE clerk RESET log_min_duration_statement; " + query))
                .containsExactly("2|{statement_timeout=30s}");
        assertThat(client.queryRows("ALTER ROLE clerk RESET ALL; ALTER ROLE clerk CONNECTION LIMIT -1; " + query))
                .containsExactly("-1|NULL");
    }

    @ParameterizedTest
    @CsvSource({
        "clerk SET search_path = shop, C:ALTER ROLE",
        "clerk SET statement_timeout = soon, E:22023",
        "clerk SET unknown = 1, E:42704",
        "clerk SET role = ordo, E:0A000",
        "clerk RESET ALL, E:42501",
        "clerk CONNECTION LIMIT 9, E:42501",
        "ordo SET search_path = shop, E:42501"
    })
    void checksWhatAUserSets(String command, String expected) throws IOException {
        try (WireClient clerk = server.openSocket()) {
            clerk.logIn("clerk", "p", Map.of());
            assertThat(clerk.query("ALTER ROLE " + command)).contains(expected);
        }
    }
}
