package dev.ordo.recovery.backup;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.Maps;
import com.google.common.io.MoreFiles;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.ordo.broadcast.entry.OrderState;
import dev.ordo.broadcast.entry.SiteSet;
import dev.ordo.coordinator.admission.CpuPacer;
import dev.ordo.engine.Engine;
import dev.ordo.log.StateFile;
import dev.ordo.recovery.api.AdminFunction;
import dev.ordo.recovery.files.CheckpointFile;
import dev.ordo.recovery.files.Lineage;
import dev.ordo.recovery.files.StoreDirectories;
import dev.ordo.recovery.files.StoredOrderState;
import dev.ordo.server.config.ClusterInitializer;
import dev.ordo.server.config.PrivateFiles;
import dev.ordo.statemachine.StateMachine;
import dev.ordo.statemachine.cluster.ClusterRecord;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.persistent.RocksStore;
import dev.ordo.storage.persistent.StoreFiles;
import dev.ordo.storage.platform.ThreadPriority;
import dev.ordo.storage.rocksdb.RocksFiles;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadFactory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A directory with the whole state at one seqno: a checkpoint in {@code store}, and {@code backup.json}, which lists its
 * files. The manifest is written last, so a directory without one is not a backup.
 */
public final class Backup {
    private static final Logger LOG = LoggerFactory.getLogger(Backup.class);
    private static final int FORMAT_VERSION = 1;
    private static final String MANIFEST_FILE = "backup.json";
    private static final String STORE_DIRECTORY = "store";
    private static final ObjectMapper JSON = new ObjectMapper();

    /** Writes a store into a directory that does not exist yet. */
    public interface StoreCreator {
        void createStore(Path storeDirectory) throws IOException;
    }

    /** What a user is told about a backup. */
    public record Summary(String directory, long seqno, String createdAt, long sizeBytes) {
        public String format() {
            return "the backup %s: seqno %d, taken at %s, %d bytes".formatted(directory, seqno, createdAt, sizeBytes);
        }
    }

    record Manifest(int formatVersion, long seqno, String createdAt, List<CheckpointFile> files) {}

    private final Path directory;
    private final Manifest manifest;

    private Backup(Path directory, Manifest manifest) {
        this.directory = directory;
        this.manifest = manifest;
    }

    /** Creates a backup in the new {@code directory}, and verifies it on {@code threadCount} threads. Leaves nothing behind if that fails. */
    public static Backup create(Path directory, int threadCount, StoreCreator creator) throws IOException {
        PrivateFiles.createDirectories(directory.toAbsolutePath().resolveSibling("."));
        try {
            Files.createDirectory(directory);
        } catch (FileAlreadyExistsException e) {
            throw new IOException("directory=%s already exists; choose another name".formatted(directory), e);
        }
        try {
            Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx------"));
            Path store = directory.resolve(STORE_DIRECTORY);
            creator.createStore(store);
            Backup backup = new Backup(directory, describeStore(store));
            if (backup.manifest.seqno() == 0) {
                throw new IOException("the site has no rows yet; back up another site");
            }
            backup.verifyFiles(threadCount);
            backup.writeManifest();
            return backup;
        } catch (IOException | RuntimeException e) {
            StoreDirectories.deleteRecursively(directory);
            throw e;
        }
    }

    /** Makes the closed store a backup in the new {@code directory}, unverified. One that cannot be read gets no manifest. */
    public static void moveStoreInto(Path directory, Path store) throws IOException {
        PrivateFiles.createDirectories(directory);
        Lineage.clearOrigin(store);
        Manifest manifest = null;
        try {
            manifest = describeStore(store);
        } catch (IOException | RuntimeException e) {
            LOG.warn("The rows in directory={} get no manifest, since they are damaged: {}", directory, e.toString());
            StateFile.syncPath(directory.resolveSibling("."));
        }
        if (manifest != null) {
            new Backup(directory, manifest).writeManifest();
        }
        StoreDirectories.moveDurably(store, directory.resolve(STORE_DIRECTORY));
    }

    /** Deletes what a crash in {@link #moveStoreInto} has left in {@code parent}: directories with nothing but a manifest. */
    public static void deleteUnfinishedMoves(Path parent) throws IOException {
        for (Path directory : Files.isDirectory(parent) ? MoreFiles.listFiles(parent) : List.<Path>of()) {
            if (Files.isDirectory(directory)
                    && Files.isWritable(directory)
                    && MoreFiles.listFiles(directory).stream().allMatch(file -> file.endsWith(MANIFEST_FILE))) {
                StoreDirectories.deleteRecursively(directory);
            }
        }
    }

    private static Manifest describeStore(Path store) throws IOException {
        return new Manifest(
                FORMAT_VERSION,
                StoreFiles.readSeqno(store),
                Instant.now().truncatedTo(ChronoUnit.SECONDS).toString(),
                CheckpointFile.describeDirectory(store));
    }

    static Path getManifestFile(Path directory) {
        return directory.resolve(MANIFEST_FILE);
    }

    static Path getStoreDirectory(Path directory) {
        return directory.resolve(STORE_DIRECTORY);
    }

    private void writeManifest() throws IOException {
        Path manifestFile = getManifestFile(directory);
        Files.write(manifestFile, JSON.writerWithDefaultPrettyPrinter().writeValueAsBytes(manifest));
        StateFile.syncPath(manifestFile);
        StateFile.syncPath(directory);
        StateFile.syncPath(directory.toAbsolutePath().resolveSibling("."));
    }

    /** Reads the manifest in {@code directory}, and checks every byte of the backup against its checksums. */
    public static Backup openVerified(Path directory) throws IOException {
        Path manifestFile = getManifestFile(directory);
        if (!Files.isRegularFile(manifestFile)) {
            throw new IOException(
                    "directory=%s is not a complete backup: it has no %s".formatted(directory, MANIFEST_FILE));
        }
        JsonNode content = JSON.readTree(manifestFile.toFile());
        if (content.path("formatVersion").asInt() != FORMAT_VERSION) {
            throw new IOException("%s has formatVersion=%s, but this release reads formatVersion=%d"
                    .formatted(manifestFile, content.path("formatVersion"), FORMAT_VERSION));
        }
        Backup backup = new Backup(directory, JSON.treeToValue(content, Manifest.class));
        backup.verifyFiles(Runtime.getRuntime().availableProcessors());
        return backup;
    }

    public OrderState readOrderState() {
        return StoredOrderState.readState(directory.resolve(STORE_DIRECTORY));
    }

    /** Returns the time of each site's last lease in this state, by its id. {@link Summary#createdAt} is that of one clock. */
    public Map<Integer, Long> readSiteClockMillis() {
        return StoreFiles.readStore(
                directory.resolve(STORE_DIRECTORY),
                state -> Maps.toMap(
                        SiteSet.toList(StoredOrderState.readState(state)
                                .getConfiguration()
                                .getSiteSet()),
                        ClusterRecord.read(state, BlockingMode.BLOCKING)::getClockMillis));
    }

    public Summary getSummary() {
        return new Summary(
                directory.toAbsolutePath().normalize().toString(),
                manifest.seqno(),
                manifest.createdAt(),
                CheckpointFile.sumSizes(manifest.files()));
    }

    /** Returns what gives each site of a new cluster this backup's rows, users and passwords. */
    public ClusterInitializer.StoreFounder createFounder(boolean useHardLinks) {
        Instant restoreTime = Instant.now();
        return (storeDirectory, membership) -> {
            copyStore(storeDirectory, useHardLinks);
            try (RocksStore store = RocksStore.openOffline(storeDirectory, StoreFiles.OFFLINE_OPTIONS)) {
                StateMachine.refoundState(
                        store,
                        Engine.createOfflineSqlEngine(AdminFunction.defineRefusingFunctions()),
                        membership,
                        restoreTime);
                store.advanceDurableLogSeqno(store.getPublishedSeqno());
            }
            return StoredOrderState.readState(storeDirectory);
        };
    }

    /**
     * Makes the new {@code storeDirectory} a store with this backup's state.
     *
     * @param useHardLinks whether to share the immutable table files instead of copying them, which requires one file
     *     system
     */
    public void copyStore(Path storeDirectory, boolean useHardLinks) throws IOException {
        Files.createDirectory(storeDirectory);
        for (CheckpointFile file : manifest.files()) {
            Path target = storeDirectory.resolve(file.name());
            if (useHardLinks && RocksFiles.isTableFile(file.name())) {
                Files.createLink(target, getPath(file));
            } else {
                StateFile.syncPath(Files.copy(getPath(file), target));
            }
        }
        StateFile.syncPath(storeDirectory);
    }

    private void verifyFiles(int threadCount) throws IOException {
        ThreadFactory factory = ThreadPriority.createBackgroundFactory("ordo-backup");
        try (ExecutorService executor =
                Executors.newFixedThreadPool(threadCount, task -> factory.newThread(() -> CpuPacer.runPaced(task)))) {
            List<Future<CheckpointFile>> checks = manifest.files().stream()
                    .map(file -> executor.submit(() -> {
                        file.verifyCopy(getPath(file));
                        CpuPacer.paceCurrentTask();
                        return file;
                    }))
                    .toList();
            for (Future<CheckpointFile> check : checks) {
                Uninterruptibles.getUninterruptibly(check);
            }
            long seqno = StoreFiles.readSeqno(directory.resolve(STORE_DIRECTORY));
            if (seqno != manifest.seqno()) {
                throw new IOException("the backup in directory=%s has seqno=%d, but its manifest has seqno=%d"
                        .formatted(directory, seqno, manifest.seqno()));
            }
        } catch (ExecutionException e) {
            throw new IOException(Objects.requireNonNull(e.getCause()).getMessage(), e);
        }
    }

    private Path getPath(CheckpointFile file) {
        return directory.resolve(STORE_DIRECTORY).resolve(file.name());
    }
}
