package dev.ordo.recovery.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.ordo.recovery.TestStores;
import dev.ordo.server.TestSites;
import dev.ordo.storage.persistent.RocksStore;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.channels.spi.AbstractInterruptibleChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.io.TempDirFactory;

class OnlineBackupTest {
    private static final long SEQNO = 20;

    /** Creates a directory on another file system than the default one. */
    static final class SharedMemoryFactory implements TempDirFactory {
        @Override
        public Path createTempDirectory(AnnotatedElementContext element, ExtensionContext extension)
                throws IOException {
            return Files.createTempDirectory(Path.of("/dev/shm"), "backup");
        }
    }

    /** As a file channel, it closes only once its system call has returned. */
    private static final class HungChannel extends AbstractInterruptibleChannel {
        final CompletableFuture<Void> syncStart = new CompletableFuture<>();
        final CompletableFuture<Backup> syncEnd = new CompletableFuture<>();

        Backup forceBackup() {
            begin();
            syncStart.complete(null);
            while (!syncEnd.isDone()) {
                Thread.onSpinWait(); // A system call does not clear the interrupt flag, as join does.
            }
            return syncEnd.join();
        }

        @Override
        protected void implCloseChannel() {
            syncEnd.join();
        }
    }

    @TempDir
    Path directory;

    /** Opening a FIFO blocks as a hung volume does, and ignores interrupts. */
    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void cancellationDoesNotWaitForAHungVolume() throws Exception {
        Path fifo = directory.resolve("fifo");
        assertThat(new ProcessBuilder("mkfifo", fifo.toString()).start().waitFor())
                .isZero();
        Path backup = directory.resolve("backup");
        Backup.StoreCreator creator = checkpoint -> {
            createCheckpoint(checkpoint);
            Files.delete(checkpoint.resolve("CURRENT"));
            Files.createSymbolicLink(checkpoint.resolve("CURRENT"), fifo);
        };

        assertThatThrownBy(() -> OnlineBackup.createBackup(creator, getCheckpoints(), backup, () -> {
                    if (Files.exists(backup.resolve("store"))) {
                        throw new CancellationException();
                    }
                }))
                .isInstanceOf(CancellationException.class);

        await().atMost(TestSites.TIMEOUT).until(() -> {
            new RandomAccessFile(fifo.toFile(), "rw").close();
            return Files.notExists(backup);
        });
    }

    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void cancellationDoesNotWaitForAHungSync() {
        HungChannel channel = new HungChannel();
        try {
            assertThatThrownBy(() -> OnlineBackup.callInterruptibly(channel::forceBackup, () -> {
                        if (channel.syncStart.isDone()) {
                            throw new CancellationException();
                        }
                    }))
                    .isInstanceOf(CancellationException.class);
        } finally {
            channel.syncEnd.complete(null);
        }
    }

    @Test
    void copiesTheCheckpointToAnotherFileSystem(@TempDir(factory = SharedMemoryFactory.class) Path volume)
            throws Exception {
        OnlineBackup.createBackup(
                OnlineBackupTest::createCheckpoint, getCheckpoints(), volume.resolve("backup"), () -> {});

        assertThat(Backup.openVerified(volume.resolve("backup")).getSummary().seqno())
                .isEqualTo(SEQNO);
        assertThat(getCheckpoints()).isEmptyDirectory();
    }

    @Test
    void needsNoWritableDataDisk() throws Exception {
        Files.createFile(getCheckpoints());

        Backup backup = OnlineBackup.createBackup(
                OnlineBackupTest::createCheckpoint, getCheckpoints(), directory.resolve("backup"), () -> {});

        assertThat(backup.getSummary().seqno()).isEqualTo(SEQNO);
    }

    private Path getCheckpoints() {
        return directory.resolve("checkpoints");
    }

    private static void createCheckpoint(Path checkpoint) {
        try (RocksStore store = TestStores.openStore(checkpoint)) {
            TestStores.writeEntry(store, SEQNO);
        }
    }
}
