package dev.ordo.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.ordo.recovery.files.StoreDirectories;
import dev.ordo.recovery.startup.OfflineSite;
import dev.ordo.server.config.DataDirectory;
import dev.ordo.server.config.SiteConfiguration;
import dev.ordo.server.status.SiteState;
import dev.ordo.server.status.SiteStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplicaDiskFaultTest {
    private static final int REPLICA_ID = 64;

    private TestSites sites;
    private Path store;

    @BeforeEach
    void startReplica(@TempDir Path directory) throws Exception {
        sites = new TestSites(directory, 1, Map.of());
        sites.startAll();
        sites.addSite(REPLICA_ID);
        sites.startAll();
        store = new StoreDirectories(sites.getConfiguration(REPLICA_ID).getDataDirectory()).getStore();
    }

    @AfterEach
    void stopSites() throws IOException {
        sites.close();
    }

    @Test
    void copiesFromSiteThatItsSettingsLack() throws Exception {
        sites.addSite(2);
        sites.startAll();
        await().atMost(TestSites.TIMEOUT)
                .until(() -> sites.getServer(2).getStatus().sites().stream().allMatch(SiteStatus.Member::isVoter));
        sites.execute(2, "SELECT ordo_remove_site(1)");
        sites.execute(REPLICA_ID, "CREATE TABLE IF NOT EXISTS sales (id int)");
        sites.stopSite(1);
        sites.stopSite(REPLICA_ID);
        Files.writeString(store.resolve("CURRENT"), "damaged");

        sites.startSite(REPLICA_ID);

        sites.waitForState(REPLICA_ID, SiteState.ACTIVE);
        assertThat(sites.execute(REPLICA_ID, "SELECT count(*) FROM sales")).isEqualTo("0");
    }

    @Test
    void isNotReadyWhileItsDiskIsFull() throws Exception {
        // Each attempt of the next flush writes to one of these names.
        List<Path> links = new ArrayList<>();
        for (int number = 1; number <= 500; number++) {
            links.add(Files.createSymbolicLink(store.resolve("temporary-" + number), Path.of("/dev/full")));
        }

        sites.waitForState(REPLICA_ID, SiteState.DISK_FAILED);
        await().atMost(TestSites.TIMEOUT).until(() -> !isReady());

        for (Path link : links) {
            Files.deleteIfExists(link);
        }
        await().atMost(TestSites.TIMEOUT).until(this::isReady);
    }

    @Test
    void migrationCommitsBesideReplicaThatCannotWriteIt() throws Exception {
        sites.execute(1, "CREATE TABLE sales (id int PRIMARY KEY, seat int)");
        sites.execute(1, "INSERT INTO sales SELECT i, i FROM generate_series(1, 100000) i");
        assertThat(sites.execute(REPLICA_ID, "SELECT count(*) FROM sales")).isEqualTo("100000");
        // Until it restarts, the replica cannot create the directory of a bulk load.
        for (int number = 1; number <= 500; number++) {
            Files.write(store.resolve("temporary-" + number), new byte[0]);
        }

        sites.execute(1, "CREATE INDEX seats ON sales (seat)");

        await().atMost(TestSites.TIMEOUT)
                .ignoreExceptions()
                .until(
                        () -> sites.execute(REPLICA_ID, "SELECT count(*) FROM pg_indexes WHERE indexname = 'seats'"),
                        "1"::equals);
        assertThat(sites.execute(REPLICA_ID, "SELECT id FROM sales WHERE seat = 7"))
                .isEqualTo("7");
    }

    @Test
    void offlineBackupAfterACrashIsRefusedUntilARunHasCaughtUp(@TempDir Path backups) throws Exception {
        SiteConfiguration configuration = sites.getConfiguration(REPLICA_ID);
        sites.stopSite(REPLICA_ID);
        sites.stopSite(1);
        try (DataDirectory directory = DataDirectory.open(configuration)) {
            Files.write(directory.getUnflushedMarker(), new byte[0]);
        }

        sites.startSite(REPLICA_ID);
        sites.stopSite(REPLICA_ID);
        assertThatThrownBy(() -> OfflineSite.createBackup(configuration, backups.resolve("refused")))
                .hasMessageContaining("--stale");

        sites.startAll();
        sites.stopSite(REPLICA_ID);
        assertThat(OfflineSite.createBackup(configuration, backups.resolve("complete"))
                        .getSummary()
                        .seqno())
                .isPositive();
    }

    private boolean isReady() {
        return sites.getServer(REPLICA_ID).getStatus().isReady();
    }
}
