package dev.ordo.recovery;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.ordo.log.StateFile;
import dev.ordo.server.config.DataDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/**
 * The store's directories inside a site's data directory. The store is replaced only while the site starts, by steps
 * that can be repeated, so a crash at any step leaves either the old state or the new one.
 */
public record StoreDirectories(Path dataDirectory) {
    public Path getStore() {
        return dataDirectory.resolve(DataDirectory.STORE_DIRECTORY_NAME);
    }

    /** Holds the checkpoints that this site serves to others. */
    Path getCheckpoints() {
        return dataDirectory.resolve("checkpoints");
    }

    /** Holds an incomplete copy of a peer's checkpoint. */
    Path getIncoming() {
        return dataDirectory.resolve("incoming");
    }

    /** Holds a complete, verified and durable copy, which replaces the store at the next start. */
    Path getReceived() {
        return dataDirectory.resolve("received");
    }

    /** Holds a wrong or damaged store until a good one has arrived, in case no other site has one. */
    Path getDiscarded() {
        return dataDirectory.resolve("discarded");
    }

    private Path getDiscardMarker() {
        return dataDirectory.resolve("discard-store");
    }

    /**
     * Finishes a pending replacement of the store and deletes left-over checkpoints. Call it at every start, before the
     * store is opened.
     *
     * @return the store's directory, which does not exist if the site has no state
     */
    public Path prepareStore() throws IOException {
        deleteRecursively(getCheckpoints());
        if (Files.exists(getDiscardMarker())) {
            if (Files.exists(getStore()) && !Files.exists(getDiscarded())) {
                Files.move(getStore(), getDiscarded());
            }
            deleteRecursively(getStore());
            StateFile.syncPath(dataDirectory);
            Files.delete(getDiscardMarker());
            StateFile.syncPath(dataDirectory);
        }
        if (Files.exists(getReceived())) {
            deleteRecursively(getDiscarded());
            deleteRecursively(getStore());
            moveDurably(getReceived(), getStore());
        }
        return getStore();
    }

    /** Makes the next start set the store aside, so that the site copies a checkpoint. */
    public void markStoreForDiscard() throws IOException {
        Files.write(getDiscardMarker(), new byte[0]);
        StateFile.syncPath(dataDirectory);
    }

    static void moveDurably(Path source, Path target) throws IOException {
        Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
        StateFile.syncPath(target.toAbsolutePath().resolveSibling("."));
    }

    static void deleteRecursively(Path path) throws IOException {
        if (Files.exists(path)) {
            MoreFiles.deleteRecursively(path, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }
}
