package dev.ordo.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.ordo.cli.Main;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** {@code ordo site recover-majority} at a site that hears nothing of the others. */
class LostMajorityTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    @Test
    void refusesUntilTheMajorityHasStopped() throws Exception {
        try (TestCluster sites = TestCluster.start(3)) {
            sites.getCluster().getNetwork().partition(List.of(Set.of(1), Set.of(2, 3)), false);
            await().atMost(TIMEOUT)
                    .untilAsserted(() -> assertThat(recoverMajority(sites, false))
                            .contains("sites [2, 3] answer this machine and are active"));

            await().atMost(TIMEOUT).ignoreExceptions().untilAsserted(() -> {
                try (var connection = sites.connect(2);
                        var statement = connection.createStatement()) {
                    statement.execute("ALTER ROLE ordo PASSWORD 'changed'");
                } catch (SQLException e) {
                    assertThat(e.getSQLState()).isEqualTo("28P01"); // An earlier attempt has committed.
                }
            });
            await().atMost(TIMEOUT)
                    .untilAsserted(() -> assertThat(recoverMajority(sites, false))
                            .contains(
                                    "sites [2, 3] answer this machine with errors", "password authentication failed"));

            sites.getCluster().killSite(2);
            sites.getCluster().killSite(3);

            assertThat(recoverMajority(sites, true)).contains("Recovered. Sites [1] continue");
        }
    }

    private static String recoverMajority(TestCluster sites, boolean acceptsDataLoss) {
        StringWriter output = new StringWriter();
        PrintWriter writer = new PrintWriter(output, true);
        Main.createCommandLine()
                .setOut(writer)
                .setErr(writer)
                .execute(
                        "site",
                        "recover-majority",
                        "--data-dir=" + sites.getDirectory(),
                        "--site=1",
                        "--accept-data-loss=" + acceptsDataLoss);
        return output.toString();
    }
}
