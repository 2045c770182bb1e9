package dev.ordo.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.ordo.server.config.SiteConfiguration;
import dev.ordo.server.status.SiteState;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ForkedReplicaTest {
    private static final int REPLICA_ID = 64;

    /** The replica's failure timeout keeps its commit pending until the recovery has ended. */
    @Test
    void submitsNoCommitThatRanOnTheLostHistory(@TempDir Path directory) throws Exception {
        try (TestSites sites = new TestSites(directory, 3, Map.of())) {
            sites.startAll();
            sites.execute(
                    1, "CREATE TABLE seats (id int PRIMARY KEY, code int UNIQUE); INSERT INTO seats VALUES (1, 7)");
            sites.addSite(REPLICA_ID);
            Path file = sites.getConfiguration(REPLICA_ID).getFile();
            Files.writeString(file, "\nbroadcast.failure_timeout = 10s\n", StandardOpenOption.APPEND);
            try (SiteServer replica = SiteServer.start(SiteConfiguration.load(file))) {
                await().atMost(TestSites.TIMEOUT)
                        .until(() -> replica.getStatus().state() == SiteState.ACTIVE);
                sites.stopSite(1);
                await().atMost(TestSites.TIMEOUT)
                        .ignoreExceptions()
                        .untilAsserted(() -> sites.execute(REPLICA_ID, "DELETE FROM seats"));

                try (Connection connection = sites.connect(REPLICA_ID);
                        Statement statement = connection.createStatement()) {
                    statement.execute("BEGIN; INSERT INTO seats VALUES (2, 7)");
                    sites.stopSite(2);
                    sites.stopSite(3);
                    FutureTask<Boolean> commit = new FutureTask<>(() -> statement.execute("COMMIT"));
                    Thread.ofPlatform().start(commit);
                    sites.startSite(1);
                    recoverMajority(sites);
                    assertThatThrownBy(commit::get).hasCauseInstanceOf(SQLException.class);
                }
                await().atMost(TestSites.TIMEOUT)
                        .until(() -> replica.getStatus().state() == SiteState.ACTIVE);
            }

            assertThat(sites.execute(1, "SELECT array_agg(id ORDER BY id) FROM seats"))
                    .isEqualTo("{1}");
        }
    }

    private static void recoverMajority(TestSites sites) {
        await().atMost(TestSites.TIMEOUT).ignoreExceptions().untilAsserted(() -> {
            try (Connection connection = sites.connect(1);
                    Statement statement = connection.createStatement()) {
                statement.execute("SET ordo.read_mode = stale");
                statement.execute("SELECT ordo_recover_majority(true)");
            }
        });
    }
}
