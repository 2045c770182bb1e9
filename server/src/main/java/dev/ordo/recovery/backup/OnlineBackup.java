package dev.ordo.recovery.backup;

import com.google.common.base.Throwables;
import dev.ordo.log.StateFile;
import dev.ordo.recovery.files.CheckpointFile;
import dev.ordo.recovery.files.StoreDirectories;
import dev.ordo.storage.StorageException;
import java.io.IOException;
import java.nio.file.AtomicMoveNotSupportedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes the backup that a statement requests. The store writes a checkpoint to the data disk, and only a thread of the backup
 * accesses the target. So a volume that hangs blocks neither the statement's cancellation nor the store's closing.
 */
public final class OnlineBackup {
    private static final Logger LOG = LoggerFactory.getLogger(OnlineBackup.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

    /** The site keeps serving. */
    private static final int VERIFICATION_THREAD_COUNT = 1;

    private OnlineBackup() {}

    /** Creates a backup in the new directory. If interruptionCheck throws, an incomplete one is deleted once its volume responds. */
    public static Backup createBackup(
            Backup.StoreCreator checkpointCreator,
            Path checkpointsDirectory,
            Path directory,
            Runnable interruptionCheck)
            throws IOException, InterruptedException {
        Path checkpoint = checkpointsDirectory.resolve("backup-" + UUID.randomUUID());
        try {
            Files.createDirectories(checkpointsDirectory);
            checkpointCreator.createStore(checkpoint);
        } catch (IOException | StorageException exception) {
            LOG.info("The data disk, which may be full, takes no checkpoint for a backup: {}", exception.toString());
            deleteCheckpoint(checkpoint);
            return Backup.create(directory, VERIFICATION_THREAD_COUNT, checkpointCreator);
        }
        try {
            List<Path> files = CheckpointFile.listDirectory(checkpoint);
            return callInterruptibly(
                    () -> Backup.create(
                            directory, VERIFICATION_THREAD_COUNT, store -> moveCheckpoint(checkpoint, files, store)),
                    interruptionCheck);
        } finally {
            deleteCheckpoint(checkpoint);
        }
    }

    static Backup callInterruptibly(Callable<Backup> action, Runnable interruptionCheck)
            throws IOException, InterruptedException {
        FutureTask<Backup> task = new FutureTask<>(action);
        Thread writer = Thread.ofPlatform().name("ordo-backup-writer").daemon().start(task);
        try {
            while (true) {
                try {
                    return task.get(POLL_INTERVAL.toNanos(), TimeUnit.NANOSECONDS);
                } catch (TimeoutException _) {
                    interruptionCheck.run();
                }
            }
        } catch (ExecutionException exception) {
            Throwable cause = Objects.requireNonNull(exception.getCause());
            Throwables.throwIfUnchecked(cause);
            throw new IOException(cause.getMessage(), exception);
        } finally {
            Interrupts.interruptWithoutBlocking(writer);
        }
    }

    private static void moveCheckpoint(Path checkpoint, List<Path> files, Path store) throws IOException {
        try {
            StoreDirectories.moveDurably(checkpoint, store);
        } catch (AtomicMoveNotSupportedException _) {
            Files.createDirectory(store);
            for (Path file : files) {
                StateFile.syncPath(Files.copy(file, store.resolve(file.getFileName())));
            }
            StateFile.syncPath(store);
        }
    }

    /** The site's next start deletes what remains. */
    private static void deleteCheckpoint(Path checkpoint) {
        try {
            StoreDirectories.deleteRecursively(checkpoint);
        } catch (IOException exception) {
            LOG.warn("Cannot delete directory={}: {}", checkpoint, exception.toString());
        }
    }
}
