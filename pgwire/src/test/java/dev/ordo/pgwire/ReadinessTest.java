package dev.ordo.pgwire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ordo.pgwire.testkit.TestServer;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import org.junit.jupiter.api.Test;

class ReadinessTest {
    private static final String PRIMARY_PARAMETERS = "targetServerType=primary&hostRecheckSeconds=0";

    @Test
    void driverSkipsSiteWithLeaseUntilItHasCaughtUp() throws IOException, SQLException {
        try (TestServer server = new TestServer();
                Connection connection = server.connectJdbc("");
                Statement statement = connection.createStatement()) {
            server.engine.setCaughtUp(false);
            statement.execute("CREATE TABLE accepted (id int PRIMARY KEY)");
            assertThatThrownBy(() -> server.connectJdbc(PRIMARY_PARAMETERS)).hasMessageContaining("targetServerType");

            server.engine.setCaughtUp(true);
            try (Connection primary = server.connectJdbc(PRIMARY_PARAMETERS)) {
                assertThat(primary.isValid(0)).isTrue();
            }
        }
    }
}
