package dev.ordo.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.ordo.recovery.files.StoreDirectories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class SpillDiskFailureTest {
    private static final String INSERT = "INSERT INTO history SELECT generate_series(1, 70000), repeat('x', 1000)";

    @Test
    void largeTransactionCommitsBesideSiteThatCannotWriteIt(@TempDir Path directory) throws Exception {
        try (TestSites sites = new TestSites(directory, 3, Map.of("engine.replay_oracle", "false"))) {
            sites.startAll();
            sites.execute(1, "CREATE TABLE history (id int PRIMARY KEY, body text)");
            failBulkLoads(sites);

            sites.execute(1, INSERT);

            await().atMost(TestSites.TIMEOUT)
                    .ignoreExceptions()
                    .untilAsserted(() -> assertThat(sites.execute(3, "SELECT count(*) FROM history"))
                            .isEqualTo("70000"));
        }
    }

    @Test
    void largeTransactionCommitsBesideSiteWithFullDisk(@TempDir Path directory) throws Exception {
        try (TestSites sites = new TestSites(directory, 3, Map.of("engine.replay_oracle", "false"))) {
            sites.startAll();
            sites.execute(1, "CREATE TABLE history (id int PRIMARY KEY, body text)");
            // These names fail its next bulk loads, and give its flushes ENOSPC.
            Path store = new StoreDirectories(sites.getConfiguration(3).getDataDirectory()).getStore();
            for (int number = 1; number <= 500; number++) {
                Files.createSymbolicLink(store.resolve("temporary-" + number), Path.of("/dev/full"));
            }

            sites.execute(1, INSERT);

            for (int number = 1; number <= 500; number++) {
                if (Files.isSymbolicLink(store.resolve("temporary-" + number))) {
                    Files.deleteIfExists(store.resolve("temporary-" + number));
                }
            }
            await().atMost(TestSites.TIMEOUT)
                    .ignoreExceptions()
                    .untilAsserted(() -> assertThat(sites.execute(3, "SELECT count(*) FROM history"))
                            .isEqualTo("70000"));
        }
    }

    @Test
    @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void largeTransactionAbortsIfThatSiteIsNeeded(@TempDir Path directory) throws Exception {
        try (TestSites sites = new TestSites(directory, 3, Map.of("engine.replay_oracle", "false"))) {
            sites.startAll();
            sites.execute(1, "CREATE TABLE history (id int PRIMARY KEY, body text)");
            sites.stopSite(2);
            await().atMost(TestSites.TIMEOUT)
                    .ignoreExceptions()
                    .untilAsserted(() -> sites.execute(1, "TRUNCATE history"));
            failBulkLoads(sites);

            assertThatThrownBy(() -> sites.execute(1, INSERT)).hasMessageContaining("has failed at site 3");
        }
    }

    @Test
    void migrationAbortsIfOneSiteCannotWriteIt(@TempDir Path directory) throws Exception {
        try (TestSites sites = new TestSites(directory, 3, Map.of("engine.replay_oracle", "false"))) {
            sites.startAll();
            sites.execute(1, "CREATE TABLE sales AS SELECT generate_series(1, 100000) AS seat");
            assertThat(sites.execute(3, "SELECT count(*) FROM sales")).isEqualTo("100000");
            failBulkLoads(sites);

            assertThatThrownBy(() -> sites.execute(1, "BEGIN; CREATE INDEX ON sales (seat); COMMIT"))
                    .hasMessageContaining("has failed at site 3");
        }
    }

    @Test
    void migrationCommitsBesideStandbyThatCannotWriteIt(@TempDir Path directory) throws Exception {
        try (TestSites sites = new TestSites(directory, 1, Map.of("engine.replay_oracle", "false"))) {
            sites.startAll();
            sites.addSite(3, ", site1, standby");
            sites.startAll();
            sites.execute(1, "CREATE TABLE sales AS SELECT generate_series(1, 100000) AS seat");
            assertThat(sites.execute(3, "SELECT count(*) FROM sales")).isEqualTo("100000");
            failBulkLoads(sites);

            sites.execute(1, "BEGIN; CREATE INDEX seats ON sales (seat); COMMIT");

            await().atMost(TestSites.TIMEOUT)
                    .ignoreExceptions()
                    .until(
                            () -> sites.execute(3, "SELECT count(*) FROM pg_indexes WHERE indexname = 'seats'"),
                            "1"::equals);
            assertThat(sites.execute(3, "SELECT count(*) FROM sales WHERE seat = 7"))
                    .isEqualTo("1");
        }
    }

    /** Until it restarts, site 3 cannot create the directory of a bulk load. Its flushes overwrite these files. */
    private static void failBulkLoads(TestSites sites) throws IOException {
        Path store = new StoreDirectories(sites.getConfiguration(3).getDataDirectory()).getStore();
        for (int number = 1; number <= 500; number++) {
            Files.write(store.resolve("temporary-" + number), new byte[0]);
        }
    }
}
