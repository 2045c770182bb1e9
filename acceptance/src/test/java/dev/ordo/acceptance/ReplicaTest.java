package dev.ordo.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.ordo.cli.cluster.LocalCluster;
import dev.ordo.cli.cluster.Polling;
import dev.ordo.recovery.PasswordReset;
import dev.ordo.recovery.startup.OfflineSite;
import dev.ordo.server.config.SiteConfiguration;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Replicas as processes, through JDBC. {@code ordo fault-test --replicas} checks their histories. */
class ReplicaTest {
    private static final int REPLICA_ID = 64;
    private static final int CHAINED_ID = 65;
    private static final String READ = "SELECT count(*) FROM sales";
    private static final String INSERT = "INSERT INTO sales DEFAULT VALUES";

    @Test
    void followsAChainChangesItsUpstreamAndStopsWhenRemoved() throws Exception {
        try (var nodes = TestCluster.start(1)) {
            LocalCluster cluster = nodes.getCluster();
            cluster.addReplicas(2);
            Path file = cluster.getSiteDirectory(CHAINED_ID).resolve(SiteConfiguration.FILE_NAME);
            String upstream = SiteConfiguration.load(
                            cluster.getSiteDirectory(REPLICA_ID).resolve(SiteConfiguration.FILE_NAME))
                    .getLocalSite()
                    .format();
            Files.writeString(
                    file,
                    Files.readString(file)
                            .replace("replica.upstream = 1", "replica.upstream = 64\nsite.64 = " + upstream));
            cluster.restartSite(CHAINED_ID);
            cluster.waitUntilActive(CHAINED_ID);
            waitForUpstream(cluster, REPLICA_ID);

            try (Connection site = nodes.connect(1);
                    Connection replica = nodes.connect(CHAINED_ID)) {
                Jdbc.execute(replica, "CREATE TABLE sales (id serial)");
                for (int round = 0; round < 20; round++) {
                    Jdbc.execute(round % 2 == 0 ? site : replica, INSERT);
                    assertThat(Jdbc.execute(round % 2 == 0 ? replica : site, READ))
                            .containsExactly(String.valueOf(round + 1));
                }
                Jdbc.execute(replica, "INSERT INTO sales SELECT generate_series(1, 20000)");
                Jdbc.execute(replica, "SELECT pg_advisory_lock(1)");

                Jdbc.execute(site, "CREATE USER ann");
                PasswordReset.writeRequest(SiteConfiguration.load(file), "ann", "new");
                await().atMost(Duration.ofSeconds(60))
                        .ignoreExceptions()
                        .untilAsserted(() -> DriverManager.getConnection(
                                        cluster.getEndpoint(List.of(1)).url(), "ann", "new")
                                .close());

                cluster.killSite(REPLICA_ID);
                assertThatThrownBy(() -> OfflineSite.createBackup(
                                SiteConfiguration.load(
                                        cluster.getSiteDirectory(REPLICA_ID).resolve(SiteConfiguration.FILE_NAME)),
                                nodes.getDirectory().resolve("backup")))
                        .hasMessageContaining("the replica has crashed");
                waitForUpstream(cluster, 1);
                Jdbc.execute(replica, INSERT);
                assertThat(Jdbc.execute(site, READ)).containsExactly("20021");
                assertThat(Jdbc.execute(site, "SELECT pg_try_advisory_lock(1)")).containsExactly("f");

                Jdbc.execute(site, "SELECT ordo_remove_replica(?)", CHAINED_ID);
                Jdbc.execute(site, "SET lock_timeout = '60s'");
                Jdbc.execute(site, "SELECT pg_advisory_lock(1)");
                assertThatThrownBy(() -> Jdbc.execute(replica, READ))
                        .hasMessageContaining("is not in contact with a majority");
                try (Connection later = nodes.connect(CHAINED_ID)) {
                    assertThatThrownBy(() -> Jdbc.execute(later, READ)).hasMessageContaining("read refused");
                }
            }
        }
    }

    private static void waitForUpstream(LocalCluster cluster, int upstreamId) throws Exception {
        assertThat(Polling.waitUntil(
                        Duration.ofSeconds(60),
                        () -> cluster.fetchReport(CHAINED_ID)
                                        .at("/sites/0/relay_id")
                                        .asInt()
                                == upstreamId))
                .isTrue();
    }
}
