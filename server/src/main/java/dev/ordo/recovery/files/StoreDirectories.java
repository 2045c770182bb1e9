package dev.ordo.recovery.files;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.ordo.log.StateFile;
import dev.ordo.server.config.DataDirectory;
import dev.ordo.server.config.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.stream.Stream;

/**
 * The store's directories inside a site's data directory. The store is replaced only while the site starts, by steps
 * that can be repeated, so a crash at any step leaves either the old state or the new one.
 */
public record StoreDirectories(Path dataDirectory) {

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
    public Path getPlaceholder() {
        return dataDirectory.resolve("placeholder");
    }

    public Path getQuarantineMarker() {
        return dataDirectory.resolve("quarantine");
    }

    /** Becomes the quarantine marker once the log is discarded. */
    public Path getPendingQuarantineMarker() {
        return dataDirectory.resolve("quarantine.pending");
    }

    public Path getDeletionMarker() {
        return dataDirectory.resolve("delete-store");
    }

    /** The quarantine marker of release 0.1.0. */
    public Path getDiscardMarker() {
        return dataDirectory.resolve("discard-store");
    }

    /** Releases 0.2.0 and 0.3.0, which record incarnations, ignore that marker. After a run of theirs it may describe another store. */
    public boolean isMarkedForDiscard() {
        return Files.exists(getDiscardMarker())
                && !Files.exists(dataDirectory.resolve(DataDirectory.INCARNATION_FILE_NAME));
    }

    /** Holds the log entries that continue a quarantined store. */
    public Path getQuarantinedLog() {
        return dataDirectory.resolve("quarantined-log");
    }

    /** Deletes what only one run needs. */
    public void deleteTemporaryDirectories() throws IOException {
        deleteRecursively(getCheckpoints());
        deleteRecursively(getPlaceholder());
        deleteRecursively(dataDirectory.resolve(DataDirectory.FOUNDING_STORE_DIRECTORY_NAME));
    }

    /** Makes the site start without its store, so that it copies a checkpoint. The store's files stay as they are. */
    public void quarantineStore(String reason) throws IOException {
        writeMarker(getQuarantineMarker(), reason);
    }

    /** Makes the next start discard the log and quarantine the store. */
    public void markQuarantinePending(String reason) throws IOException {
        writeMarker(getPendingQuarantineMarker(), reason);
    }

    /** Writes atomically, because the reason decides whether a quarantine can end by itself. */
    private static synchronized void writeMarker(Path marker, String reason) throws IOException {
        Path temporaryFile = Files.writeString(marker.resolveSibling(marker.getFileName() + ".new"), reason);
        StateFile.syncPath(temporaryFile);
        moveDurably(temporaryFile, marker);
    }

    /** Moves the log of another history to {@link #getDiscarded}, and returns its new path. Without its own log, the disk is suspect. */
    public Path discardLog(Path logDirectory) throws IOException {
        PrivateFiles.createDirectories(getDiscarded());
        Path target = resolveNewDiscardedPath("-log");
        moveDurably(logDirectory, target);
        StateFile.syncPath(dataDirectory);
        return target;
    }

    /** Returns a path in {@link #getDiscarded} whose name is the current time and {@code suffix}. */
    public Path resolveNewDiscardedPath(String suffix) {
        return Stream.iterate(Instant.now().truncatedTo(ChronoUnit.MILLIS), time -> time.plusMillis(1))
                .map(time -> getDiscarded().resolve(time.toString().replace(':', '-') + suffix))
                .filter(path -> !Files.exists(path))
                .findFirst()
                .orElseThrow();
    }

    public boolean isQuarantined() {
        return Files.exists(getQuarantineMarker());
    }

    /** Makes the next start delete the store, which must be merely outdated. */
    public void markStoreForDeletion() throws IOException {
        Files.write(getDeletionMarker(), new byte[0]);
        StateFile.syncPath(dataDirectory);
    }

    /** Deletes {@code marker} once all earlier changes of the data directory are durable. */
    public void deleteMarker(Path marker) throws IOException {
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
