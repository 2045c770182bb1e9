package dev.ordo.recovery.backup;

import com.google.common.io.MoreFiles;
import com.google.common.util.concurrent.RateLimiter;
import dev.ordo.log.StateFile;
import dev.ordo.recovery.files.CheckpointFile;
import dev.ordo.recovery.files.StoreDirectories;
import dev.ordo.storage.StorageException;
import dev.ordo.storage.rocksdb.RocksFiles;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The scheduled backups of one site. Each is complete by itself, and shares its unchanged table files with the previous
 * one through hard links. A name starts with a serial number, so that a wrong clock cannot reorder them.
 */
final class BackupSeries {
    private static final int SERIAL_NUMBER_DIGITS = 9;
    private static final Pattern NAME_PATTERN = Pattern.compile("[0-9]{9}-[0-9T-]+Z");

    private final Path directory;
    private final int retentionCount;
    private final long minFreeBytes;
    private final RateLimiter kilobyteLimiter;

    /** True after a failure, whose cause may be a damaged shared file. */
    private boolean verifiesSharedFiles;

    /** Leaves {@code minFreeBytes} of the file system free, because it may also hold the site's data. */
    BackupSeries(Path directory, int retentionCount, long maxBytesPerSecond, long minFreeBytes) {
        this.minFreeBytes = minFreeBytes;
        this.directory = directory;
        this.retentionCount = retentionCount;
        this.kilobyteLimiter = RateLimiter.create(maxBytesPerSecond / 1024.0);
    }

    /** Returns when the latest complete backup was taken, or null. */
    @Nullable
    Instant findLatestTime() throws IOException {
        List<Path> backups = listCompleteBackups();
        return backups.isEmpty()
                ? null
                : Files.getLastModifiedTime(Backup.getManifestFile(backups.getLast()))
                        .toInstant();
    }

    /** Adds a verified copy of the checkpoint in {@code checkpointDirectory}, and only then deletes old backups. */
    Backup.Summary addBackup(Path checkpointDirectory) throws IOException {
        List<Path> earlierBackups = listCompleteBackups();
        for (Path backup : listBackups()) {
            if (!earlierBackups.contains(backup)) {
                StoreDirectories.deleteRecursively(backup);
            }
        }
        Path previous = earlierBackups.isEmpty() ? null : earlierBackups.getLast();
        Path sharedStore = previous != null ? Backup.getStoreDirectory(previous) : null;
        Backup backup;
        try {
            backup = Backup.create(
                    directory.resolve(createName(previous)),
                    1,
                    store -> copyFiles(checkpointDirectory, sharedStore, store));
        } catch (IOException | RuntimeException e) {
            verifiesSharedFiles = true;
            throw e;
        }
        verifiesSharedFiles = false;
        int expiredCount = Math.max(0, earlierBackups.size() + 1 - retentionCount);
        for (Path expired : earlierBackups.subList(0, expiredCount)) {
            // A directory without its manifest is no backup, so a crash cannot leave one that seems complete.
            Files.delete(Backup.getManifestFile(expired));
            StateFile.syncPath(expired);
            StoreDirectories.deleteRecursively(expired);
        }
        return backup.getSummary();
    }

    private static String createName(@Nullable Path previous) {
        long serialNumber = previous == null
                ? 1
                : Long.parseLong(previous.getFileName().toString(), 0, SERIAL_NUMBER_DIGITS, 10) + 1;
        String time = Instant.now().truncatedTo(ChronoUnit.SECONDS).toString();
        return "%09d-%s".formatted(serialNumber, time.replace(':', '-'));
    }

    private void copyFiles(Path checkpointDirectory, @Nullable Path sharedStore, Path store) throws IOException {
        Files.createDirectory(store);
        FileStore fileSystem = Files.getFileStore(store);
        for (CheckpointFile file : CheckpointFile.describeDirectory(checkpointDirectory)) {
            if (Thread.currentThread().isInterrupted()) {
                throw new InterruptedIOException("the site is stopping");
            }
            Path target = store.resolve(file.name());
            if (sharedStore != null
                    && RocksFiles.isTableFile(file.name())
                    && tryShareFile(file, sharedStore.resolve(file.name()), target)) {
                continue;
            }
            if (fileSystem.getUsableSpace() - file.sizeBytes() < minFreeBytes) {
                throw new IOException("the backup would leave under %d MB free in directory=%s"
                        .formatted(minFreeBytes >> 20, directory));
            }
            kilobyteLimiter.acquire(Math.toIntExact(file.sizeBytes() / 1024 + 1));
            StateFile.syncPath(Files.copy(checkpointDirectory.resolve(file.name()), target));
        }
        StateFile.syncPath(store);
    }

    /** Returns false if sharedFile differs or is unreadable, or if the file system has no hard links. */
    private boolean tryShareFile(CheckpointFile file, Path sharedFile, Path target) {
        try {
            if (verifiesSharedFiles) {
                file.verifyCopy(sharedFile);
            } else if (!file.matchesFile(sharedFile)) {
                return false;
            }
            Files.createLink(target, sharedFile);
            return true;
        } catch (IOException | StorageException | UnsupportedOperationException _) {
            return false;
        }
    }

    private List<Path> listCompleteBackups() throws IOException {
        List<Path> backups = new ArrayList<>();
        for (Path backup : listBackups()) {
            // An I/O error must not make a backup seem incomplete. A power loss can leave an empty manifest.
            Path manifestFile = Backup.getManifestFile(backup);
            if (!Files.notExists(manifestFile) && Files.size(manifestFile) > 0) {
                backups.add(backup);
            }
        }
        return backups;
    }

    /** Returns the directories with a name of this series, oldest first. */
    private List<Path> listBackups() throws IOException {
        return Files.notExists(directory)
                ? List.of()
                : MoreFiles.listFiles(directory).stream()
                        .filter(path -> NAME_PATTERN
                                .matcher(path.getFileName().toString())
                                .matches())
                        .sorted()
                        .toList();
    }
}
