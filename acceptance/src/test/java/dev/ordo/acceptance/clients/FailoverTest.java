package dev.ordo.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.ordo.acceptance.TestCluster;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class FailoverTest {
    private static String showReadOnly(Connection connection) throws SQLException {
        try (Statement statement = connection.createStatement();
                ResultSet row = statement.executeQuery("SHOW transaction_read_only")) {
            assertThat(row.next()).isTrue();
            return row.getString(1);
        }
    }

    @Test
    void multiHostClientsSkipACutOffSite() throws Exception {
        try (TestCluster cluster = TestCluster.start(3);
                Connection first = cluster.connect(1);
                Connection pooled = cluster.connect(1);
                Connection second = cluster.connect(2)) {
            assertThat(showReadOnly(first)).isEqualTo("off");
            try (Statement statement = first.createStatement()) {
                statement.execute("SET ordo.read_mode = stale");
            }
            cluster.getCluster().getNetwork().partition(List.of(Set.of(1), Set.of(2, 3)), false);
            await().atMost(Duration.ofMinutes(1))
                    .until(() -> showReadOnly(first).equals("on")
                            && showReadOnly(second).equals("off"));
            await().atMost(Duration.ofMinutes(1)).until(() -> !pooled.isValid(0));

            String hosts = "127.0.0.1:%d,127.0.0.1:%d".formatted(cluster.getPort(1), cluster.getPort(2));
            try (Connection connection = DriverManager.getConnection(
                            "jdbc:postgresql://" + hosts + "/ordo?targetServerType=primary",
                            "ordo",
                            TestCluster.PASSWORD);
                    Statement statement = connection.createStatement()) {
                statement.execute("CREATE TABLE sales (id int); INSERT INTO sales VALUES (7)");
            }
            Program program = new Program(cluster.getDirectory(), Map.of("PGPASSWORD", TestCluster.PASSWORD));
            String url = "postgresql://ordo@" + hosts + "/ordo?target_session_attrs=read-write";
            assertThat(program.run(
                            "psql", "-X", "-At", url, "-c", "\\echo :PORT", "-c", "INSERT INTO sales VALUES (8)"))
                    .isEqualTo(cluster.getPort(2) + "\nINSERT 0 1\n");
        }
    }
}
