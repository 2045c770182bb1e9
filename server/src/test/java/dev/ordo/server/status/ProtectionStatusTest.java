package dev.ordo.server.status;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.ordo.recovery.files.StoreDirectories;
import dev.ordo.server.TestSites;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A failing archive, an old backup and an endangered slot show in the status and in the metrics. */
class ProtectionStatusTest {
    @TempDir
    Path directory;

    private TestSites sites;

    @AfterEach
    void stopSites() throws IOException {
        sites.close();
    }

    @Test
    void reportsAnotherSitesArchiveUntilItWorks() throws Exception {
        sites = new TestSites(directory, 2, Map.of("archive.directory", "archive", "backup.max_age", "none"));
        Path conflictingFile = Files.createFile(directory.resolve("site-2/archive"));
        sites.startAll();
        waitForWarning("The archive is failing");
        assertThat(sites.readMetric(2, "ordo_archive_failing")).isOne();
        assertThat(sites.readMetric(1, "ordo_archive_failing")).isZero();

        Files.delete(conflictingFile);
        waitForNoWarning();
        assertThat(sites.readMetric(2, "ordo_archive_failing")).isZero();
        assertThat(sites.readMetric(2, "ordo_archived_seqno")).isPositive();
    }

    @Test
    void countsBackupOfAnySiteAfterItIsMovedAway() throws Exception {
        sites = new TestSites(directory, 2, Map.of());
        sites.startAll();
        waitForWarning("No connected site has taken a backup");
        sites.execute(2, "SELECT ordo_backup('monday')");
        Files.move(directory.resolve("site-2/backups/monday"), directory.resolve("monday"));
        sites.stopSite(2);
        sites.stopSite(1);
        sites.startAll();
        await().atMost(TestSites.TIMEOUT).until(() -> sites.readMetric(1, "ordo_last_backup_timestamp_seconds") > 0);
        waitForNoWarning();
    }

    @Test
    void reportsGapAfterRestartUntilNextBackup() throws Exception {
        sites = new TestSites(directory, 3, Map.of("archive.directory", "archive", "backup.max_age", "none"));
        sites.startAll();
        await().atMost(TestSites.TIMEOUT).until(() -> sites.readMetric(3, "ordo_archived_seqno") > 0);
        sites.stopSite(3);
        StoreDirectories.deleteRecursively(sites.getConfiguration(3).getDataDirectory());
        long laterSeqno = sites.getServer(1).getStatus().appliedSeqno() + 20;
        await().atMost(TestSites.TIMEOUT)
                .until(() -> sites.getServer(1).getStatus().appliedSeqno() > laterSeqno);
        sites.startAll();
        await().atMost(TestSites.TIMEOUT).until(() -> sites.readMetric(3, "ordo_archived_seqno") > laterSeqno);
        sites.stopSite(3);
        sites.startAll();
        await().atMost(TestSites.TIMEOUT).until(() -> sites.readMetric(3, "ordo_archive_gap") == 1);
        waitForWarning("The archive lacks entries");
        sites.execute(1, "SELECT ordo_backup('monday')");
        waitForNoWarning();
    }

    @Test
    void reportsArchiveThatStartsAfterTheLatestBackup() throws Exception {
        sites = new TestSites(directory, 3, Map.of("archive.directory", "archive", "backup.max_age", "none"));
        sites.startAll();
        sites.execute(1, "SELECT ordo_backup('monday')");
        sites.stopSite(3);
        StoreDirectories.deleteRecursively(sites.getConfiguration(3).getDataDirectory());
        StoreDirectories.deleteRecursively(directory.resolve("site-3/archive"));
        long laterSeqno = sites.getServer(1).getStatus().appliedSeqno() + 20;
        await().atMost(TestSites.TIMEOUT)
                .until(() -> sites.getServer(1).getStatus().appliedSeqno() > laterSeqno);

        sites.startAll();

        waitForWarning("The archive lacks entries");
        assertThat(sites.readMetric(3, "ordo_archive_gap")).isOne();
        assertThat(sites.readMetric(1, "ordo_archive_gap")).isZero();
        sites.execute(1, "SELECT ordo_backup('tuesday')");
        waitForNoWarning();
    }

    @Test
    void reportsOldBackup() throws Exception {
        sites = new TestSites(directory, 1, Map.of("backup.max_age", "1s"));
        sites.startAll();
        sites.execute(1, "SELECT ordo_backup('monday')");
        waitForWarning("is older than backup.max_age");
    }

    @Test
    void reportsSlotBeforeAndAfterItIsLost() throws Exception {
        sites = new TestSites(directory, 1, Map.of("backup.max_age", "none"));
        sites.startAll();
        sites.execute(
                1, "CREATE TABLE notes (id serial PRIMARY KEY, note text); CREATE PUBLICATION notes FOR TABLE notes");
        sites.execute(1, "SELECT ordo_set_stream_retention(1048576)");
        sites.execute(1, "SELECT pg_create_logical_replication_slot('warehouse', 'pgoutput')");
        String insert = "INSERT INTO notes (note) VALUES (repeat('n', 700000))";
        sites.execute(1, insert);
        waitForWarning("warehouse has used over half");
        assertThat(sites.readMetric(1, "ordo_slot_retained_bytes{slot=\"warehouse\"}"))
                .isBetween(7e5, 8e5);

        sites.execute(1, insert);
        waitForWarning("warehouse is lost");
        assertThat(sites.readMetric(1, "ordo_slot_lost{slot=\"warehouse\"}")).isOne();
        sites.execute(1, "SELECT pg_drop_replication_slot('warehouse')");
        waitForNoWarning();
    }

    private void waitForWarning(String expectedText) {
        await().atMost(TestSites.TIMEOUT)
                .untilAsserted(() -> assertThat(listWarnings()).anyMatch(warning -> warning.contains(expectedText)));
    }

    private void waitForNoWarning() {
        await().atMost(TestSites.TIMEOUT).until(this::listWarnings, Set::isEmpty);
    }

    private Set<String> listWarnings() {
        return sites.getServer(1).getStatus().collectWarnings().keySet();
    }
}
