package dev.ordo.recovery.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.ordo.recovery.TestStores;
import dev.ordo.recovery.files.CheckpointFile;
import dev.ordo.recovery.files.FileFaults;
import dev.ordo.recovery.files.StoreDirectories;
import dev.ordo.storage.persistent.RocksStore;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupSeriesTest {
    private static final long BYTES_PER_SECOND = 1L << 40;

    @TempDir
    Path directory;

    private Path seriesDirectory;
    private RocksStore store;
    private BackupSeries series;

    @BeforeEach
    void createSeries() {
        seriesDirectory = directory.resolve("series");
        store = TestStores.createStore(directory.resolve("store"));
        series = new BackupSeries(seriesDirectory, 2, BYTES_PER_SECOND, 0);
    }

    @AfterEach
    void closeStore() {
        store.close();
    }

    @Test
    void sharesUnchangedFilesAndKeepsNewestBackups() throws IOException {
        Path first = addBackup();
        Path second = addBackup();
        Path file = first.relativize(findLargestFile(first));
        assertThat(Files.isSameFile(first.resolve(file), second.resolve(file))).isTrue();
        assertThat(Files.isSameFile(first.resolve(file), directory.resolve(file)))
                .isFalse();

        Path third = addBackup();
        assertThat(CheckpointFile.listDirectory(seriesDirectory)).containsExactly(second, third);
        StoreDirectories.deleteRecursively(second);
        Backup.openVerified(third).copyStore(directory.resolve("copy"), false);
        try (RocksStore copy = TestStores.openStore(directory.resolve("copy"))) {
            assertThat(TestStores.computeChecksum(copy)).isEqualTo(TestStores.computeChecksum(store));
        }
    }

    @Test
    void copiesAllFilesAfterSharedOneWasDamaged() throws IOException {
        Path first = addBackup();
        try (RandomAccessFile file = new RandomAccessFile(findLargestFile(first).toFile(), "rw")) {
            file.seek(100_000);
            file.writeLong(0);
        }
        assertThatThrownBy(this::addBackup).hasMessageContaining("damaged");
        assertThat(Backup.openVerified(addBackup()).getSummary().seqno()).isEqualTo(TestStores.ENTRY_COUNT);
    }

    @Test
    void sharesIntactFilesAfterAFailure() throws IOException {
        Path first = addBackup();
        assertThatThrownBy(() -> series.addBackup(directory.resolve("missing"))).isInstanceOf(IOException.class);

        Path second = addBackup();

        assertThat(Files.isSameFile(findLargestFile(first), findLargestFile(second)))
                .isTrue();
    }

    @Test
    void keepsAVerifiedBackupAndResumesAfterEachFailedSyncOrLink() throws Exception {
        assertThat(FileFaults.failEachOperation(ScheduledBackup.class, FileFaults.ENOSPC, directory))
                .anyMatch(operation -> operation.startsWith("link "))
                .anyMatch(operation -> operation.matches("fsync .*/backup.json"));
    }

    public static final class ScheduledBackup implements FileFaults.Scenario {
        @Override
        public void run(Path directory, FileFaults faults) throws Exception {
            Path checkpoint = directory.resolveSibling("checkpoint");
            if (!Files.exists(checkpoint)) {
                try (RocksStore store = TestStores.createStore(directory.resolve("store"))) {
                    store.createCheckpoint(checkpoint);
                }
            }
            Path seriesDirectory = directory.resolve("series");
            BackupSeries series = new BackupSeries(seriesDirectory, 1, BYTES_PER_SECOND, 0);
            series.addBackup(checkpoint);

            Throwable[] failure = new Throwable[1];
            faults.runWithFault(seriesDirectory, () -> failure[0] = catchThrowable(() -> series.addBackup(checkpoint)));

            assertThat(failure[0] != null).isEqualTo(faults.getFailedOperation().startsWith("fsync"));
            List<Path> backups = CheckpointFile.listDirectory(seriesDirectory);
            assertThat(Backup.openVerified(backups.getLast()).getSummary().seqno())
                    .isEqualTo(TestStores.ENTRY_COUNT);
            Path next = Path.of(series.addBackup(checkpoint).directory());
            assertThat(CheckpointFile.listDirectory(seriesDirectory)).containsExactly(next);
        }
    }

    @Test
    void deletesOnlyItsOwnIncompleteDirectories() throws IOException {
        Path incomplete = Files.createDirectories(seriesDirectory.resolve("000000001-2027-01-01T00-00-00Z"));
        Files.createFile(Backup.getManifestFile(incomplete));
        Path foreign = Files.createDirectory(seriesDirectory.resolve("monday"));
        assertThat(series.findLatestTime()).isNull();
        Path backup = addBackup();
        assertThat(CheckpointFile.listDirectory(seriesDirectory)).containsExactly(backup, foreign);
    }

    @Test
    void keepsLastBackupIfDiskIsTooFull() throws IOException {
        Path first = addBackup();
        series = new BackupSeries(seriesDirectory, 1, BYTES_PER_SECOND, Long.MAX_VALUE);
        assertThatThrownBy(this::addBackup).hasMessageContaining("MB free");
        assertThat(CheckpointFile.listDirectory(seriesDirectory)).containsExactly(first);
    }

    private Path addBackup() throws IOException {
        Path checkpoint = directory.resolve("checkpoint");
        StoreDirectories.deleteRecursively(checkpoint);
        store.createCheckpoint(checkpoint);
        return Path.of(series.addBackup(checkpoint).directory());
    }

    private static Path findLargestFile(Path backup) throws IOException {
        return CheckpointFile.listDirectory(Backup.getStoreDirectory(backup)).stream()
                .max(Comparator.comparingLong(file -> file.toFile().length()))
                .orElseThrow();
    }
}
