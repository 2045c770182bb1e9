package dev.ordo.recovery.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.ordo.recovery.TestStores;
import dev.ordo.recovery.backup.Backup;
import dev.ordo.recovery.startup.StoreWithLog;
import dev.ordo.storage.StorageException;
import dev.ordo.storage.persistent.RocksStore;
import dev.ordo.storage.persistent.StoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Fails each file operation of a store's replacement and of a backup. */
class RecoveryFaultTest {
    @TempDir
    Path directory;

    @Test
    void replacesQuarantinedStoreAndKeepsIt() throws Exception {
        assertThat(FileFaults.failEachOperation(Replacement.class, FileFaults.EIO, directory))
                .contains("rename /store")
                .anyMatch(operation -> operation.matches("read /store/.*sst"));
    }

    @Test
    void leavesVerifiedBackupOrNone() throws Exception {
        assertThat(FileFaults.failEachOperation(OnlineBackup.class, FileFaults.EIO, directory))
                .contains("fsync /backup/backup.json");
    }

    public static final class Replacement implements FileFaults.Scenario {
        @Override
        public void run(Path directory, FileFaults faults) throws Exception {
            StoreDirectories directories = new StoreDirectories(directory);
            createStore(directories.getStore(), 1);
            Files.createDirectory(directories.getStore().resolve("temporary-1"));
            createStore(directories.getReceived(), 2);
            directories.quarantineStore("test");

            Throwable[] failure = new Throwable[1];
            faults.runWithFault(
                    directory, () -> failure[0] = catchThrowable(new StoreWithLog(directory)::prepareStore));

            if (failure[0] != null) {
                assertThat(faults.getFailedOperation())
                        .as("a read error may be permanent, so it must not stop the replacement")
                        .doesNotStartWith("read /store");
            }
            assertThat(StoreFiles.readSeqno(new StoreWithLog(directory).prepareStore()))
                    .isEqualTo(2);
            assertThat(CheckpointFile.listDirectory(directories.getDiscarded()))
                    .singleElement()
                    .satisfies(backup -> assertThat(StoreFiles.readSeqno(backup.resolve("store")))
                            .isEqualTo(1));
            if (faults.getFailedOperation().isEmpty()) {
                Backup.openVerified(
                        CheckpointFile.listDirectory(directories.getDiscarded()).getFirst());
            }
        }
    }

    public static final class OnlineBackup implements FileFaults.Scenario {
        @Override
        public void run(Path directory, FileFaults faults) throws Exception {
            Path backup = directory.resolve("backup");
            createStore(directory.resolve("store"), 1);
            try (RocksStore store = TestStores.openStore(directory.resolve("store"))) {
                faults.runWithFault(directory, () -> {
                    try {
                        Backup.create(backup, 1, store::createCheckpoint);
                    } catch (IOException | StorageException _) {
                        assertThat(backup).doesNotExist();
                    }
                });
                if (!Files.exists(backup)) {
                    Backup.create(backup, 1, store::createCheckpoint);
                }
            }
            assertThat(Backup.openVerified(backup).getSummary().seqno()).isEqualTo(1);
        }
    }

    private static void createStore(Path directory, long seqno) {
        try (RocksStore store = TestStores.openStore(directory)) {
            store.getWriter().beginEntry(seqno);
            store.getWriter().put(new byte[] {1}, new byte[1]);
            store.getWriter().publish();
            store.advanceDurableLogSeqno(seqno);
        }
    }
}
