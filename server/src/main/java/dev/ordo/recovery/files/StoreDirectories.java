package dev.ordo.recovery.files;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.ordo.broadcast.entry.OrderState;
import dev.ordo.log.SegmentedLog;
import dev.ordo.log.StateFile;
import dev.ordo.recovery.backup.Backup;
import dev.ordo.recovery.startup.QuarantinedLog;
import dev.ordo.server.config.DataDirectory;
import dev.ordo.server.config.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The store's directories inside a site's data directory. The store is replaced only while the site starts, by steps
 * that can be repeated, so a crash at any step leaves either the old state or the new one.
 */
public record StoreDirectories(Path dataDirectory) {
    private static final Logger LOG = LoggerFactory.getLogger(StoreDirectories.class);

    public Path getStore() {
        return dataDirectory.resolve(DataDirectory.STORE_DIRECTORY_NAME);
    }

    public Path getLog() {
        return dataDirectory.resolve(DataDirectory.LOG_DIRECTORY_NAME);
    }

    /** Holds the checkpoints that this site serves to others. */
    public Path getCheckpoints() {
        return dataDirectory.resolve("checkpoints");
    }

    /** Holds an incomplete copy of a peer's checkpoint. */
    public Path getIncoming() {
        return dataDirectory.resolve("incoming");
    }

    /** Holds a complete, verified and durable copy, which replaces the store at the next start. */
    public Path getReceived() {
        return dataDirectory.resolve("received");
    }

    /** Holds each replaced store that was in quarantine, as a backup. Only an operator deletes them. */
    public Path getDiscarded() {
        return dataDirectory.resolve("discarded");
    }

    /** The empty store on which the site runs while its own is in quarantine. */
    private Path getPlaceholder() {
        return dataDirectory.resolve("placeholder");
    }

    public Path getQuarantineMarker() {
        return dataDirectory.resolve("quarantine");
    }

    /** Becomes the quarantine marker once the log is discarded. */
    private Path getPendingQuarantineMarker() {
        return dataDirectory.resolve("quarantine.pending");
    }

    private Path getDeletionMarker() {
        return dataDirectory.resolve("delete-store");
    }

    /**
     * Finishes a pending replacement of the store and deletes left-over checkpoints. Call it at every start, before the
     * store is opened.
     *
     * @return the directory of the store to open, which does not exist if the site has no usable state
     */
    public Path prepareStore() throws IOException {
        deleteRecursively(getCheckpoints());
        deleteRecursively(getPlaceholder());
        deleteRecursively(dataDirectory.resolve(DataDirectory.FOUNDING_STORE_DIRECTORY_NAME));
        if (Files.exists(getDeletionMarker())) {
            deleteRecursively(getStore());
            deleteMarker(getDeletionMarker());
        }
        if (Files.exists(getReceived())) {
            if (isQuarantined() && Files.exists(getStore())) {
                new QuarantinedLog(this).applyEntries();
                Path backupDirectory = getDiscarded().resolve(formatCurrentTime());
                Backup.moveStoreInto(backupDirectory, getStore());
                LOG.warn("The replaced rows are kept in directory={}; restore or delete them", backupDirectory);
            }
            releaseQuarantine();
            deleteRecursively(getStore());
            moveDurably(getReceived(), getStore());
        }
        if (!isQuarantined()) {
            new QuarantinedLog(this).discardEntries();
            return getStore();
        }
        new QuarantinedLog(this).saveTrimmedLog();
        LOG.warn(
                "The store is in quarantine until another site's rows replace it, or `ordo site keep-store` is run: {}",
                Files.readString(getQuarantineMarker()));
        return getPlaceholder();
    }

    /** Makes the site start without its store, so that it copies a checkpoint. The store's files stay as they are. */
    public void quarantineStore(String reason) throws IOException {
        Files.writeString(getQuarantineMarker(), reason);
        StateFile.syncPath(dataDirectory);
    }

    /** Like {@link #quarantineStore} and {@link #discardLog}, but the next start finishes both after a crash in between. */
    public void quarantineStoreAndDiscardLog(String reason) throws IOException {
        Files.writeString(getPendingQuarantineMarker(), reason);
        StateFile.syncPath(dataDirectory);
        finishPendingQuarantine();
    }

    /** Finishes an interrupted {@link #quarantineStoreAndDiscardLog}. Call it before the log is opened. */
    public void finishPendingQuarantine() throws IOException {
        if (Files.exists(getPendingQuarantineMarker())) {
            if (Files.exists(getLog())) {
                discardLog(getLog());
            }
            moveDurably(getPendingQuarantineMarker(), getQuarantineMarker());
        }
    }

    /** Moves the log of another history to {@link #getDiscarded}, and returns its new path. Without its own log, the disk is suspect. */
    public Path discardLog(Path logDirectory) throws IOException {
        PrivateFiles.createDirectories(getDiscarded());
        Path target = getDiscarded().resolve(formatCurrentTime() + "-log");
        moveDurably(logDirectory, target);
        StateFile.syncPath(dataDirectory);
        return target;
    }

    /** Discards the log if a state transfer has reset it to a checkpoint that the store does not reach. */
    public void discardLogOfLaterCheckpoint(Path logDirectory) throws IOException {
        OrderState storedState = StoredOrderState.readState(getStore());
        byte[] encodedBase;
        try (SegmentedLog log = SegmentedLog.open(logDirectory, 0)) {
            encodedBase = log.getBase();
        }
        OrderState base = encodedBase.length == 0 ? storedState : OrderState.decode(encodedBase);
        if (base.getSeqno() > storedState.getSeqno() || base.getView() > storedState.getView()) {
            discardLog(logDirectory);
        }
    }

    private static String formatCurrentTime() {
        return Instant.now().truncatedTo(ChronoUnit.MILLIS).toString().replace(':', '-');
    }

    public boolean isQuarantined() {
        return Files.exists(getQuarantineMarker());
    }

    public void releaseQuarantine() throws IOException {
        deleteMarker(getQuarantineMarker());
    }

    /** Makes the next start delete the store, which must be merely outdated. */
    public void markStoreForDeletion() throws IOException {
        Files.write(getDeletionMarker(), new byte[0]);
        StateFile.syncPath(dataDirectory);
    }

    private void deleteMarker(Path marker) throws IOException {
        StateFile.syncPath(dataDirectory);
        Files.deleteIfExists(marker);
        StateFile.syncPath(dataDirectory);
    }

    public static void moveDurably(Path source, Path target) throws IOException {
        Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
        StateFile.syncPath(target.toAbsolutePath().resolveSibling("."));
    }

    public static void deleteRecursively(Path path) throws IOException {
        if (Files.exists(path)) {
            MoreFiles.deleteRecursively(path, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }
}
