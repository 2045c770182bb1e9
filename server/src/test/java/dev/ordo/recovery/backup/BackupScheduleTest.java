package dev.ordo.recovery.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.ordo.recovery.files.CheckpointFile;
import dev.ordo.server.TestSites;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupScheduleTest {
    @TempDir
    Path directory;

    @Test
    void restoresCommitFromScheduledBackup() throws Exception {
        Path backups = directory.resolve("backups");
        Map<String, String> settings = Map.of(
                "backup.interval", "1s", "backup.retention_count", "1000", "backup.directory", backups.toString());
        Path seriesDirectory;
        try (TestSites sites = new TestSites(directory.resolve("original"), 1, settings)) {
            sites.startAll();
            sites.execute(1, "CREATE TABLE seats AS SELECT 17 AS id");
            long seqno = sites.getServer(1).getStatus().appliedSeqno();
            Path dataDirectory = sites.getConfiguration(1).getDataDirectory();
            await().atMost(TestSites.TIMEOUT)
                    .until(() -> LastBackupFile.readBackup(dataDirectory).seqno() > seqno);
            seriesDirectory = backups.resolve(
                            sites.getConfiguration(1).getClusterId().toString())
                    .resolve("site-1");
        }
        await().atMost(TestSites.TIMEOUT)
                .until(() -> Thread.getAllStackTraces().keySet().stream()
                        .noneMatch(thread -> thread.getName().equals("ordo-backup-schedule")));

        Backup backup = Backup.openVerified(
                CheckpointFile.listDirectory(seriesDirectory).getLast());
        try (TestSites sites = new TestSites(directory.resolve("restored"), 1, Map.of(), backup.createFounder(false))) {
            sites.startAll();
            assertThat(sites.execute(1, "SELECT id FROM seats")).isEqualTo("17");
        }
    }
}
