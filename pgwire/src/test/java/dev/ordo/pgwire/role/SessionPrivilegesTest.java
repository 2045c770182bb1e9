package dev.ordo.pgwire.role;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ordo.pgwire.testkit.ServerFixture;
import dev.ordo.pgwire.testkit.WireClient;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SessionPrivilegesTest extends ServerFixture {
    @BeforeEach
    void createClerk() throws IOException {
        client.queryRows("CREATE ROLE clerk LOGIN PASSWORD 'secret'");
    }

    private WireClient connectClerk() throws IOException {
        WireClient clerk = server.openSocket();
        clerk.logIn("clerk", "secret", Map.of());
        return clerk;
    }

    @ParameterizedTest
    @ValueSource(strings = {"DROP ROLE clerk", "ALTER ROLE clerk RENAME TO former_clerk"})
    void refusesSessionWhoseUserNameWasReused(String removal) throws IOException {
        try (WireClient clerk = connectClerk()) {
            clerk.queryRows("SELECT 1");
            client.queryRows(removal + "; CREATE ROLE clerk SUPERUSER");

            assertThat(clerk.query("TABLE seats")).contains("E:42704");
            assertThat(clerk.query("SET ROLE ordo")).contains("E:42704");
            assertThat(clerk.query("SET ROLE clerk")).contains("E:42704");
        }
    }

    @Test
    void roleChangedInARoutineAppliesAtOnce() throws IOException {
        client.queryRows(
                "CREATE ROLE visitor; CREATE FUNCTION switch_role() RETURNS text SECURITY DEFINER LANGUAGE sql AS $$ SELECT set_config('role', 'visitor', false) $$");

        assertThat(client.query("DO $$ BEGIN PERFORM set_config('role', 'visitor', true); DELETE FROM seats; END $$"))
                .contains("E:42501");
        assertThat(client.query("SELECT switch_role()")).contains("E:42501");
        assertThat(client.queryRows("SELECT current_user")).containsExactly("ordo");
    }

    @Test
    void refusesCurrentRoleWhoseNameWasReused() throws IOException {
        client.queryRows("CREATE ROLE staff; GRANT staff TO clerk");
        try (WireClient clerk = connectClerk()) {
            clerk.queryRows("SET ROLE staff");
            client.queryRows("DROP ROLE staff; CREATE ROLE staff SUPERUSER");

            assertThat(clerk.query("TABLE seats")).contains("E:42704");
            clerk.queryRows("RESET ROLE");
            assertThat(clerk.query("TABLE seats")).contains("E:42501");
        }
    }

    @Test
    void doesNotReplayOpenTransactionAsNewRole() throws IOException {
        client.queryRows("GRANT ALL ON seats TO clerk");
        try (WireClient clerk = connectClerk()) {
            clerk.queryRows("BEGIN; UPDATE seats SET sold = 7");
            client.queryRows("REVOKE ALL ON seats FROM clerk; DROP ROLE clerk; CREATE ROLE clerk SUPERUSER");

            assertThat(clerk.query("COMMIT")).contains("E:42704");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void showsConflictingKeyOnlyToReaderOfTable(boolean canSelect) throws IOException, SQLException {
        client.queryRows("CREATE FUNCTION sell() RETURNS int SECURITY DEFINER LANGUAGE sql"
                + " AS 'UPDATE seats SET sold = sold + 1 WHERE id = 1 RETURNING sold'");
        if (canSelect) {
            client.queryRows("GRANT SELECT ON seats TO clerk");
        }
        try (Connection connection = server.connectJdbc("");
                Statement statement = connection.createStatement()) {
            statement.execute("SET ROLE clerk");
            connection.setAutoCommit(false);
            statement.execute("SELECT sell()");
            client.queryRows("SELECT sell()");

            assertThatThrownBy(connection::commit)
                    .hasMessageContaining("public.seats")
                    .satisfies(error ->
                            assertThat(error.getMessage().contains("(id)=(1)")).isEqualTo(canSelect));
        }
    }
}
