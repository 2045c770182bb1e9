package dev.ordo.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClientAccessTest {
    @Test
    void refusesCorrectPasswordFromAddressWithoutRule(@TempDir Path directory) throws Exception {
        try (TestSites sites =
                new TestSites(directory, 1, Map.of("client.access_rules", "ordo@127.0.0.1, *@192.0.2.0/24"))) {
            sites.startAll();
            sites.execute(1, "CREATE USER shop PASSWORD 'secret'");
            String url = "jdbc:postgresql://127.0.0.1:%d/ordo"
                    .formatted(sites.getConfiguration(1).getLocalSite().clientPort());
            assertThatThrownBy(() -> DriverManager.getConnection(url, "shop", "secret"))
                    .hasMessageContaining("client.access_rules")
                    .isInstanceOfSatisfying(
                            SQLException.class,
                            exception -> assertThat(exception.getSQLState()).isEqualTo("28000"));
        }
    }
}
