package dev.ordo.server.config;

import dev.ordo.broadcast.entry.OrderState;
import dev.ordo.broadcast.log.Vote;
import dev.ordo.log.CorruptionException;
import dev.ordo.log.SegmentedLog;
import dev.ordo.log.StateFile;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Exclusive access to a site's data directory: {@code identity}, {@code vote}, {@code log/} and the store. */
public final class DataDirectory implements Closeable {
    public static final String STORE_DIRECTORY_NAME = "store";
    public static final String FOUNDING_STORE_DIRECTORY_NAME = "founding-store";
    public static final String LOG_DIRECTORY_NAME = "log";
    public static final String INCARNATION_FILE_NAME = "incarnations";
    private static final String LOCK_FILE_NAME = "lock";

    private final Path path;
    private final FileChannel lockFile;

    private DataDirectory(Path path, FileChannel lockFile) {
        this.path = path;
        this.lockFile = lockFile;
    }

    /**
     * Locks the data directory of {@code configuration}, and creates an empty one if there is none.
     *
     * @throws IOException if it is in use, belongs to another site or cluster, or has an unknown format version
     */
    public static DataDirectory open(SiteConfiguration configuration) throws IOException {
        Path path = configuration.getDataDirectory();
        PrivateFiles.createDirectories(path);
        // An operator may have created it, as a mount point. It holds all rows and the password verifiers.
        Files.setPosixFilePermissions(path, PosixFilePermissions.fromString("rwx------"));
        DataDirectory directory = new DataDirectory(
                path,
                FileChannel.open(path.resolve(LOCK_FILE_NAME), StandardOpenOption.CREATE, StandardOpenOption.WRITE));
        try {
            directory.acquireLock();
            directory.checkIdentity(
                    "site %d of cluster %s".formatted(configuration.getSiteId(), configuration.getClusterId()));
            return directory;
        } catch (IOException exception) {
            directory.close();
            throw exception;
        }
    }

    private void acquireLock() throws IOException {
        try {
            if (lockFile.tryLock() == null) {
                throw new IOException("the data directory %s is in use by another process".formatted(path));
            }
        } catch (OverlappingFileLockException exception) {
            throw new IOException("the data directory %s is in use by this process".formatted(path), exception);
        }
    }

    private void checkIdentity(String expectedIdentity) throws IOException {
        Path file = path.resolve("identity");
        try {
            String identity = new String(StateFile.read(file).bytes(), StandardCharsets.UTF_8);
            if (!identity.equals(expectedIdentity)) {
                throw new IOException("the data directory %s belongs to %s, but the configuration is for %s"
                        .formatted(path, identity, expectedIdentity));
            }
        } catch (CorruptionException _) {
            // The disk is new or damaged. Without its vote, the site does not vote before it has rejoined.
            Files.deleteIfExists(getVoteFile());
            StateFile.writePortable(file, expectedIdentity.getBytes(StandardCharsets.UTF_8));
        }
    }

    /**
     * Makes all files of the site durable, with the directories that lead to them. They may just have been copied to
     * this machine, and a power loss after the site's first ack must not take its key or its first rows.
     */
    public void syncSiteFiles(SiteConfiguration configuration) throws IOException {
        Set<Path> paths = new LinkedHashSet<>();
        for (Path root : List.of(path, configuration.getSecurityFiles().directory(), configuration.getFile())) {
            FileStore fileSystem = Files.getFileStore(root);
            if (fileSystem.isReadOnly()) {
                continue;
            }
            collectReadableTree(root, paths);
            for (Path parent = root.getParent();
                    parent != null && Files.getFileStore(parent).equals(fileSystem);
                    parent = parent.getParent()) {
                paths.add(parent);
            }
        }
        // Closing any descriptor of the lock file would release the lock.
        paths.remove(path.resolve(LOCK_FILE_NAME));
        for (Path file : paths) {
            if (Files.isReadable(file)) {
                try (FileChannel channel = FileChannel.open(file)) {
                    channel.force(true);
                }
            }
        }
    }

    /** Skips what this user cannot read, such as {@code lost+found} at a mount point. */
    private static void collectReadableTree(Path root, Set<Path> paths) throws IOException {
        paths.add(root);
        if (Files.isDirectory(root) && Files.isReadable(root)) {
            try (DirectoryStream<Path> children = Files.newDirectoryStream(root)) {
                for (Path child : children) {
                    collectReadableTree(child, paths);
                }
            }
        }
    }

    /**
     * Makes this the directory of a founding site, whose store holds {@code foundingState}. It may be copied to another
     * machine until the site first starts.
     */
    public void createFoundingLog(OrderState foundingState) throws IOException {
        SegmentedLog.createPortable(getLogDirectory(), foundingState.encode());
        StateFile.writePortable(getVoteFile(), Vote.FOUNDING.encode());
    }

    public Path getPath() {
        return path;
    }

    public Path getVoteFile() {
        return path.resolve("vote");
    }

    /** Returns the file that exists from a replica's start until it has flushed its store at a stop. */
    public Path getUnflushedMarker() {
        return path.resolve("unflushed");
    }

    public Path getIncarnationFile() {
        return path.resolve(INCARNATION_FILE_NAME);
    }

    public Path getWatermarkDirectory() {
        return path.resolve("watermark");
    }

    public Path getLogDirectory() {
        return path.resolve(LOG_DIRECTORY_NAME);
    }

    @Override
    public void close() throws IOException {
        lockFile.close();
    }
}
