package dev.ordo.recovery.startup;

import dev.ordo.broadcast.entry.Entry;
import dev.ordo.broadcast.entry.OrderState;
import dev.ordo.log.CorruptionException;
import dev.ordo.log.LogReader;
import dev.ordo.log.SegmentedLog;
import dev.ordo.log.StateFile;
import dev.ordo.recovery.files.LogReplay;
import dev.ordo.recovery.files.StoreDirectories;
import dev.ordo.storage.StorageException;
import dev.ordo.storage.persistent.StoreFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The log entries that continue a store with commits that the cluster has lost. A state transfer resets the log, and the
 * store's files lack the entries that are unflushed, or that a crashed site does not know to be stable.
 */
public final class QuarantinedLog {
    private static final Logger LOG = LoggerFactory.getLogger(QuarantinedLog.class);
    private static final int SEGMENT_BYTES = 32 << 20;
    private static final int MAX_ATTEMPT_COUNT = 3;

    private final StoreDirectories directories;
    private final Path directory;

    public QuarantinedLog(StoreDirectories directories) {
        this.directories = directories;
        this.directory = directories.getQuarantinedLog();
    }

    boolean hasSavedEntries() {
        return Files.exists(directory);
    }

    /** Like {@link #saveEntries(LongSupplier)}, for a closed store. */
    public void saveEntries() {
        saveEntries(() -> StoreFiles.readSeqno(directories.getStore()));
    }

    /** Copies the log's entries after flushedSeqno. It must precede the store's quarantine, and only logs a failure. */
    public void saveEntries(LongSupplier flushedSeqno) {
        if (directories.isQuarantined()) {
            return;
        }
        try {
            long seqno = flushedSeqno.getAsLong();
            if (seqno > 0) {
                discardEntries();
                copyEntries(seqno + 1, directory);
            }
        } catch (IOException | UncheckedIOException | StorageException e) {
            logSaveFailure(e);
        }
    }

    /**
     * Copies a trimmed log, unless entries are saved. A site cannot read such a log without its quarantined store, and resets it
     * to any donor's checkpoint, even an older one. Call it before the log is opened. It only logs a failure to copy.
     */
    void saveTrimmedLog() throws IOException {
        saveLog(false);
    }

    /**
     * Copies the log if the store is in quarantine, unless entries are saved. Call it just before the log is reset or discarded:
     * a site extends and truncates an untrimmed log until then. It only logs a failure to copy.
     */
    public void saveLogBeforeReset() throws IOException {
        if (directories.isQuarantined()) {
            saveLog(true);
        }
    }

    private void saveLog(boolean includesUntrimmedLog) throws IOException {
        Path temporaryDirectory = directory.resolveSibling(directory.getFileName() + ".new");
        StoreDirectories.deleteRecursively(temporaryDirectory);
        if (Files.exists(directory)
                || !Files.exists(directories.getStore())
                || !Files.exists(SegmentedLog.getManifestFile(directories.getLog()))) {
            return;
        }
        try {
            long firstSeqno = LogReader.readFirstSeqno(directories.getLog());
            byte[] base = LogReader.readBase(directories.getLog());
            boolean isTrimmed =
                    firstSeqno > (base.length == 0 ? 0 : OrderState.decode(base).getSeqno() + 1);
            if (isTrimmed || (includesUntrimmedLog && firstSeqno > 0)) {
                copyEntries(Math.max(firstSeqno, readStoredSeqno() + 1), temporaryDirectory);
                StoreDirectories.moveDurably(temporaryDirectory, directory);
            }
        } catch (IOException | UncheckedIOException e) {
            logSaveFailure(e);
            StoreDirectories.deleteRecursively(temporaryDirectory);
        }
    }

    /** Returns 0 if the store is too damaged to tell. */
    private long readStoredSeqno() {
        try {
            return StoreFiles.readSeqno(directories.getStore());
        } catch (StorageException | UncheckedIOException _) {
            return 0;
        }
    }

    private void logSaveFailure(Exception failure) {
        LOG.error(
                "Cannot save the log's last entries, so the backup in directory={} may lack their commits: {}",
                directories.getDiscarded(),
                failure.toString());
    }

    private void copyEntries(long firstSeqno, Path outputDirectory) throws IOException {
        try (SegmentedLog copy = SegmentedLog.open(outputDirectory, SEGMENT_BYTES)) {
            copy.reset(firstSeqno, new byte[0]);
            try {
                LogReader.readRecords(directories.getLog(), firstSeqno, record -> appendRecord(copy, record));
            } finally {
                copy.sync();
            }
        }
        StateFile.syncPath(directories.dataDirectory());
    }

    private static void appendRecord(SegmentedLog log, byte[] record) {
        Entry entry = Entry.decode(record);
        try {
            log.append(entry.seqno(), entry.encode());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /**
     * Applies the saved entries to the closed store. After a failure or a crash they stay, for the next attempt,
     * {@link #restoreEntries} or {@link #discardEntries}.
     */
    void applyEntries() throws IOException {
        if (!Files.exists(directory)) {
            return;
        }
        try {
            recordAttempt();
            LOG.info("Applying the log in directory={} to the replaced rows", directory);
            LogReplay.applyLog(directories.dataDirectory(), directory, directories.getStore());
        } catch (IOException | StorageException e) {
            LOG.error("The replaced rows may lack the commits in directory={}: {}", directory, e.getMessage());
            return;
        }
        StoreDirectories.deleteRecursively(directories.discardLog(directory));
    }

    /** Throws after {@link #MAX_ATTEMPT_COUNT} calls, so that an entry that ends the process cannot prevent every start. */
    private void recordAttempt() throws IOException {
        for (int attempt = 1; attempt <= MAX_ATTEMPT_COUNT; attempt++) {
            Path marker = directory.resolve("attempt-" + attempt);
            if (!Files.exists(marker)) {
                Files.createFile(marker);
                StateFile.syncPath(directory);
                return;
            }
        }
        throw new IOException("attemptCount=%d starts have not finished applying them".formatted(MAX_ATTEMPT_COUNT));
    }

    /**
     * Applies the saved entries to the closed store that the site keeps, and discards the site's log, unless that log still
     * has them. It can be repeated after a failure or a crash.
     */
    void restoreEntries() throws IOException {
        try {
            if (!hasEntriesMissingFromLog(directories.getStore())) {
                return;
            }
            // First, because the disk must be suspect before its store has entries that may not be stable.
            if (Files.exists(directories.getLog())) {
                directories.discardLog(directories.getLog());
            }
            LogReplay.applyLog(directories.dataDirectory(), directory, directories.getStore());
        } catch (IOException e) {
            throw new IOException(
                    "%s. Move directory=%s elsewhere to keep the store without its commits"
                            .formatted(e.getMessage(), directory),
                    e);
        }
        StoreDirectories.deleteRecursively(directories.discardLog(directory));
    }

    /** Returns the directory of the log that continues storeCopy, a copy of a stopped site's store. */
    Path selectLogDirectory(Path storeCopy) throws IOException {
        return hasEntriesMissingFromLog(storeCopy) ? directory : directories.getLog();
    }

    private boolean hasEntriesMissingFromLog(Path store) throws IOException {
        if (!Files.exists(directory)) {
            return false;
        }
        long firstSeqno = StoreFiles.readSeqno(store) + 1;
        AtomicReference<byte[]> lastRecord = new AtomicReference<>();
        LogReader.readRecords(directory, firstSeqno, lastRecord::set);
        byte[] record = lastRecord.get();
        return record != null && !isInSiteLog(Entry.decode(record));
    }

    private boolean isInSiteLog(Entry entry) throws IOException {
        byte[] expectedRecord = entry.encode();
        AtomicBoolean isFound = new AtomicBoolean();
        try {
            LogReader.readRecords(directories.getLog(), entry.seqno(), record -> {
                if (Arrays.equals(Entry.decode(record).encode(), expectedRecord)) {
                    isFound.set(true);
                }
            });
        } catch (CorruptionException _) {
            // The log is missing, reset to a later checkpoint, or damaged.
            return false;
        }
        return isFound.get();
    }

    /** Moves the saved entries, if there are any, to {@link StoreDirectories#getDiscarded}. */
    void discardEntries() throws IOException {
        if (Files.exists(directory)) {
            LOG.warn(
                    "The saved entries are not applied, and are kept in directory={}",
                    directories.discardLog(directory));
        }
    }
}
