package dev.ordo.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.ordo.recovery.backup.Backup;
import dev.ordo.server.TestSites;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.util.PSQLException;

/** Recovers from a mistaken DELETE under load, while the archiving sites fail. */
class RecoveryUnderLoadTest {
    @TempDir
    Path directory;

    private final AtomicInteger acknowledgedCount = new AtomicInteger();
    private volatile boolean isSelling = true;

    @Test
    void restoresEverySaleBeforeTheTargetAndRefusesAnIncompleteArchive() throws Exception {
        Path firstArchive = directory.resolve("old/site-2/archive");
        Path secondArchive = directory.resolve("old/site-3/archive");
        int expectedCount;
        RecoveryTarget beforeDelete;
        long deleteSeqno;
        try (TestSites sites = new TestSites(directory.resolve("old"), 3, Map.of("archive.directory", "archive"))) {
            sites.startAll();
            try (Connection administrator = sites.connect(1);
                    Connection seller = sites.connect(1)) {
                execute(administrator, "CREATE TABLE sales (id int PRIMARY KEY)");
                execute(administrator, "SELECT ordo_backup('base')");
                FutureTask<Void> load = new FutureTask<>(() -> sellSeats(seller));
                Thread.ofPlatform().daemon().start(load);
                waitForSales();
                sites.stopSite(2);
                MoreFiles.deleteRecursively(
                        sites.getConfiguration(2).getDataDirectory(), RecursiveDeleteOption.ALLOW_INSECURE);
                waitForSales();
                sites.startAll();
                sites.stopSite(3);
                waitForSales();
                sites.startAll();

                expectedCount = acknowledgedCount.get();
                beforeDelete = new RecoveryTarget.AtTime(Instant.now());
                await().atMost(TestSites.TIMEOUT)
                        .ignoreException(PSQLException.class)
                        .untilAsserted(() -> execute(administrator, "DELETE FROM sales"));
                deleteSeqno = Long.parseLong(execute(administrator, "SHOW ordo.seqno"));
                isSelling = false;
                load.get();
            }
            long endSeqno = sites.getServer(1).getStatus().appliedSeqno() + 15;
            await().atMost(TestSites.TIMEOUT).ignoreException(IOException.class).untilAsserted(() -> {
                try (ArchiveReader reader = new ArchiveReader(List.of(secondArchive), endSeqno)) {
                    reader.readEntry(endSeqno);
                }
            });
        }

        String count = "SELECT count(*) FROM sales WHERE id <= " + expectedCount;
        Backup restored = recoverBackup(beforeDelete, secondArchive);
        assertThat(queryBackup(restored, count)).isEqualTo(String.valueOf(expectedCount));
        Backup afterDelete = recoverBackup(new RecoveryTarget.AtSeqno(deleteSeqno), secondArchive);
        assertThat(afterDelete.getSummary().seqno()).isEqualTo(deleteSeqno);
        assertThat(queryBackup(afterDelete, count)).isEqualTo("0");

        assertThatThrownBy(() -> recoverBackup(beforeDelete, firstArchive)).hasMessageContaining("no intact entry");
        assertThatThrownBy(() -> recoverBackup(new RecoveryTarget.AtTime(Instant.now()), secondArchive))
                .hasMessageContaining("no intact entry");
        assertThatThrownBy(() -> recoverBackup(new RecoveryTarget.AtSeqno(2), secondArchive))
                .hasMessageContaining("use an earlier backup");

        ArchiveSegment lastNeededSegment = ArchiveSegment.listSegments(secondArchive).stream()
                .filter(segment -> segment.firstSeqno() <= restored.getSummary().seqno())
                .toList()
                .getLast();
        try (var file = new RandomAccessFile(lastNeededSegment.file().toFile(), "rw")) {
            file.seek(30);
            int value = file.read();
            file.seek(30);
            file.write(value ^ 1);
        }
        assertThatThrownBy(() -> recoverBackup(beforeDelete, secondArchive)).hasMessageContaining("no intact entry");
        assertThat(queryBackup(recoverBackup(beforeDelete, firstArchive, secondArchive), count))
                .isEqualTo(String.valueOf(expectedCount));
    }

    private Void sellSeats(Connection connection) throws SQLException, InterruptedException {
        while (isSelling) {
            try {
                execute(
                        connection,
                        "INSERT INTO sales VALUES (%d) ON CONFLICT DO NOTHING".formatted(acknowledgedCount.get() + 1));
                acknowledgedCount.incrementAndGet();
            } catch (SQLException exception) {
                if (!Set.of("40001", "40003", "25006", "53000", "57P03").contains(exception.getSQLState())) {
                    throw exception;
                }
            }
            Thread.sleep(10);
        }
        return null;
    }

    private void waitForSales() {
        int expectedCount = acknowledgedCount.get() + 40;
        await().atMost(TestSites.TIMEOUT).until(() -> acknowledgedCount.get() >= expectedCount);
    }

    private Backup recoverBackup(RecoveryTarget target, Path... archives) throws IOException {
        return PointInTimeRecovery.recoverBackup(
                Backup.openVerified(directory.resolve("old/site-1/backups/base")),
                List.of(archives),
                target,
                Files.createTempDirectory(directory, "recovered").resolve("backup"));
    }

    private String queryBackup(Backup backup, String sql) throws IOException, SQLException {
        Path clusterDirectory = Files.createTempDirectory(directory, "new");
        try (TestSites sites = new TestSites(clusterDirectory, 1, Map.of(), backup.createFounder(true))) {
            sites.startAll();
            try (Connection connection = sites.connect(1)) {
                return execute(connection, sql);
            }
        }
    }

    private static String execute(Connection connection, String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            return statement.execute(sql) && statement.getResultSet().next()
                    ? statement.getResultSet().getString(1)
                    : null;
        }
    }
}
