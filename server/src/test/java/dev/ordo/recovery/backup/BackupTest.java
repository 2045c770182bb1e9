package dev.ordo.recovery.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ordo.recovery.TestStores;
import dev.ordo.recovery.files.CheckpointFile;
import dev.ordo.recovery.verification.StateChecksum;
import dev.ordo.storage.persistent.RocksStore;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupTest {
    @TempDir
    Path directory;

    private Path backupDirectory;
    private StateChecksum expectedChecksum;

    @BeforeEach
    void createBackup() throws IOException {
        backupDirectory = directory.resolve("backups").resolve("first");
        try (RocksStore store = TestStores.createStore(directory.resolve("store"))) {
            expectedChecksum = TestStores.computeChecksum(store);
            Backup.create(backupDirectory, 2, store::createCheckpoint);
            TestStores.writeEntry(store, TestStores.ENTRY_COUNT + 1);
        }
    }

    @Test
    void copiesAreIndependentOfEachOtherAndOfTheBackup() throws IOException {
        for (boolean useHardLinks : new boolean[] {true, false}) {
            Path copyDirectory = directory.resolve("copy-" + useHardLinks);
            Backup.openVerified(backupDirectory).copyStore(copyDirectory, useHardLinks);
            try (RocksStore copy = TestStores.openStore(copyDirectory)) {
                assertThat(TestStores.computeChecksum(copy)).isEqualTo(expectedChecksum);
                TestStores.writeEntry(copy, TestStores.ENTRY_COUNT + 1);
            }
        }
    }

    @Test
    void detectsADamagedBlockAndAMissingFile() throws IOException {
        Path largestFile = CheckpointFile.listDirectory(backupDirectory.resolve("store")).stream()
                .max(Comparator.comparingLong(file -> file.toFile().length()))
                .orElseThrow();
        try (RandomAccessFile file = new RandomAccessFile(largestFile.toFile(), "rw")) {
            file.seek(100_000);
            file.writeLong(0);
        }
        assertThatThrownBy(() -> Backup.openVerified(backupDirectory))
                .hasMessageContainingAll(largestFile.toString(), "damaged");
        Files.delete(largestFile);
        assertThatThrownBy(() -> Backup.openVerified(backupDirectory))
                .hasMessageContainingAll(largestFile.toString(), "missing");
    }

    @Test
    void refusesAnIncompleteBackupAndAnUnknownVersion() throws IOException {
        Path manifest = backupDirectory.resolve("backup.json");
        Files.writeString(manifest, "{\"formatVersion\": 2}");
        assertThatThrownBy(() -> Backup.openVerified(backupDirectory)).hasMessageContaining("formatVersion=2");
        Files.delete(manifest);
        assertThatThrownBy(() -> Backup.openVerified(backupDirectory)).hasMessageContaining("not a complete backup");
    }

    @Test
    void neverOverwritesABackupAndLeavesNoFailedOneBehind() throws IOException {
        Backup.StoreCreator failingCreator = _ -> {
            throw new IOException("disk full");
        };
        assertThatThrownBy(() -> Backup.create(backupDirectory, 2, failingCreator))
                .hasMessageContaining("already exists");
        assertThat(Backup.openVerified(backupDirectory).getSummary().seqno()).isEqualTo(TestStores.ENTRY_COUNT);
        Path second = backupDirectory.resolveSibling("second");
        assertThatThrownBy(() -> Backup.create(second, 2, failingCreator)).hasMessage("disk full");
        assertThat(second).doesNotExist();
    }
}
