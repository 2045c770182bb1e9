package dev.ordo.server;

import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.ordo.server.status.SiteState;
import dev.ordo.transport.Transport;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Statement;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplicaTrustTest {
    private static final int REPLICA_ID = 64;

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "false, true"})
    void refusesADroppedSiteAfterMissingARecoveryAndAChangeOfTheMembers(
            boolean isEmpty, boolean revertsChange, @TempDir Path directory) throws Exception {
        try (TestSites sites = new TestSites(directory, 2, Map.of())) {
            sites.startAll();
            sites.addSite(REPLICA_ID);
            if (!isEmpty) {
                sites.startAll();
                sites.stopSite(REPLICA_ID);
            }
            sites.stopSite(2);
            await().atMost(TestSites.TIMEOUT).ignoreExceptions().untilAsserted(() -> {
                try (Connection connection = sites.connect(1);
                        Statement statement = connection.createStatement()) {
                    statement.execute("SET ordo.read_mode = stale");
                    statement.execute("SELECT ordo_recover_majority(true)");
                }
            });
            sites.waitForState(1, SiteState.ACTIVE);
            sites.addSite(3);
            if (revertsChange) {
                sites.execute(1, "SELECT ordo_remove_site(3)");
            }

            Path file = sites.getConfiguration(REPLICA_ID).getDataDirectory().resolve(KeyRevocation.FILE_NAME);
            sites.startSite(REPLICA_ID);
            sites.waitForState(REPLICA_ID, SiteState.ACTIVE);
            await().atMost(TestSites.TIMEOUT).until(() -> Files.exists(file));
            // Site 2 must not learn of its removal.
            sites.stopSite(1);
            sites.startSite(2);

            Transport transport = sites.getServer(REPLICA_ID).site.getTransport();
            await().atMost(TestSites.TIMEOUT)
                    .untilAsserted(() -> assertThatThrownBy(() ->
                                    transport.openChannel(2, TestSites.TIMEOUT).close())
                            .hasMessageContaining("has been removed"));
        }
    }
}
