package dev.ordo.storage.lsm;

import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.StorageException;
import dev.ordo.storage.VersionedValue;
import dev.ordo.storage.WouldBlockException;
import dev.ordo.storage.overlay.Generation;
import dev.ordo.storage.rocksdb.RocksDatabase;
import dev.ordo.storage.rocksdb.RocksResources;
import dev.ordo.storage.table.BlockCache;
import dev.ordo.storage.table.RangeTombstones;
import dev.ordo.storage.table.TableFile;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rocksdb.LiveFileMetaData;

/**
 * Reads RocksDB's rows without RocksDB, which only writes, flushes and compacts them. See journal/decisions/table-reader.md.
 *
 * <p>A reader names the sequence number of a RocksDB snapshot. Compaction keeps what a snapshot sees, so every later
 * {@link TreeVersion} serves that reader too, and it holds a version only for one step. Thread-safe.
 */
public final class LsmTree implements AutoCloseable {
    private static final int MAX_FILTER_LOADS_PER_CALL = 4;

    private final RocksDatabase database;
    private final BlockCache cache;
    /** Newest first. They hold all generations from some seqno on, which is not after the last one in the files. */
    private final Deque<Memtable> memtables = new ArrayDeque<>();

    private final Map<String, TableFile> filesByName = new ConcurrentHashMap<>();
    /** Oldest first. */
    private final Deque<TreeVersion> retiredVersions = new ArrayDeque<>();

    private @Nullable Memtable activeMemtable;
    private List<List<TableFile>> filesByRun = List.of();
    private long fileSetNumber = -1;
    private volatile long memoryBytes;
    private volatile TreeVersion currentVersion = new TreeVersion(List.of(), new RangeTombstones(List.of()));

    public LsmTree(RocksDatabase database, long blockCacheBytes) {
        this.database = database;
        this.cache = new BlockCache(blockCacheBytes);
        try {
            refreshFiles();
        } catch (RuntimeException e) {
            close();
            throw e;
        }
    }

    /** Returns the current version. The calling thread removes itself as its reader. */
    @SuppressWarnings("ReferenceEquality")
    TreeVersion acquireVersion() {
        while (true) {
            TreeVersion version = currentVersion;
            version.addReader();
            if (version == currentVersion) {
                return version;
            }
            version.removeReader();
        }
    }

    @Nullable
    VersionedValue get(byte[] key, long sequenceNumber, BlockingMode mode) {
        while (true) {
            TreeVersion version = acquireVersion();
            try {
                return version.get(key, sequenceNumber, mode);
            } catch (StorageException e) {
                prepareRetry(version, e, mode);
            } finally {
                version.removeReader();
            }
        }
    }

    /**
     * Throws {@code failure} unless {@code version} is outdated. RocksDB truncates a file soon after a compaction has
     * replaced it, so a failed read proves damage only if the file is still live afterwards.
     */
    @SuppressWarnings("ReferenceEquality")
    void prepareRetry(TreeVersion version, StorageException failure, BlockingMode mode) {
        if (mode == BlockingMode.NON_BLOCKING) {
            throw WouldBlockException.INSTANCE;
        }
        refreshFiles();
        if (version == currentVersion) {
            throw failure;
        }
    }

    /** Returns false if {@link #startFlush()} must precede {@link #write}. */
    public synchronized boolean hasRoomFor(Generation generation) {
        return activeMemtable == null || activeMemtable.hasRoomFor(generation);
    }

    /** Writes the sealed {@code generation} to RocksDB, and makes it readable. Called by one thread. */
    public void write(Generation generation, Executor executor) {
        if (!generation.getRangeDeletions().isEmpty()) {
            // The rows must not be numbered below the tombstones, whose numbers RocksDB assigns.
            addToMemtable(generation, database.write(generation));
            return;
        }
        // No snapshot has this number until the write has succeeded, so a failed write exposes nothing.
        long sequenceNumber = database.db.getLatestSequenceNumber() + 1;
        CompletableFuture<Void> insertion =
                CompletableFuture.runAsync(() -> addToMemtable(generation, sequenceNumber), executor);
        try {
            database.write(generation);
        } finally {
            insertion.join();
        }
    }

    private synchronized void addToMemtable(Generation generation, long sequenceNumber) {
        if (!memtables.isEmpty() && memtables.getFirst().getLastSeqno() == generation.getLastSeqno()) {
            return; // The write is being repeated after a full disk.
        }
        Memtable memtable = activeMemtable;
        boolean needsVersion =
                memtable == null || !generation.getRangeDeletions().isEmpty();
        if (memtable == null) {
            activeMemtable =
                    memtable = new Memtable(Math.max(database.getWriteBufferBytes(), generation.getSizeBytes()));
            memtables.addFirst(memtable);
        }
        memtable.addGeneration(generation, sequenceNumber);
        if (needsVersion) {
            publishVersion();
        }
    }

    /** Starts a flush and a new memtable, so that the present one can be freed afterwards. */
    public void startFlush() {
        database.startFlush();
        synchronized (this) {
            activeMemtable = null;
        }
    }

    /** Follows flushes and compactions, loads filters, and frees what no reader uses. Called periodically. */
    public synchronized void maintain() {
        cache.prefaultMemory();
        long number = database.readFileSetNumber();
        if (number != fileSetNumber || filesByName.values().stream().anyMatch(TableFile::needsFilter)) {
            refreshFiles();
            fileSetNumber = number;
        }
        while (!retiredVersions.isEmpty() && !retiredVersions.getFirst().hasReaders()) {
            retiredVersions.removeFirst().releaseActions.forEach(Runnable::run);
        }
        memoryBytes = cache.getResidentBytes()
                + memtables.stream().mapToLong(Memtable::getResidentBytes).sum()
                + filesByName.values().stream()
                        .mapToLong(TableFile::getMemoryBytes)
                        .sum();
    }

    public long getMemoryBytes() {
        return memoryBytes;
    }

    /** Publishes a new version if, and only if, the live files or the unflushed memtables have changed. */
    private synchronized void refreshFiles() {
        while (true) {
            // Read first, so that the files hold at least this seqno.
            long flushedSeqno = database.readFlushedSeqno();
            List<LiveFileMetaData> liveFiles = database.listTableFiles();
            List<StorageException> failures = openFiles(liveFiles);
            if (failures.isEmpty()) {
                installFiles(liveFiles, flushedSeqno);
                return;
            }
            if (getNames(database.listTableFiles()).containsAll(getNames(liveFiles))) {
                throw failures.getFirst();
            }
        }
    }

    private static Set<String> getNames(List<LiveFileMetaData> files) {
        return files.stream().map(LiveFileMetaData::fileName).collect(Collectors.toSet());
    }

    /**
     * Opens the new files, and loads filters. The last level has most keys, and a get that reaches it usually finds its
     * key, so its filters are loaded only on demand. Failures are collected, so that no task outlives this call.
     */
    private List<StorageException> openFiles(List<LiveFileMetaData> liveFiles) {
        List<StorageException> failures = Collections.synchronizedList(new ArrayList<>());
        AtomicInteger filterLoadCount = new AtomicInteger();
        (filesByName.isEmpty() ? liveFiles.parallelStream() : liveFiles.stream()).forEach(metadata -> {
            try {
                TableFile file = filesByName.computeIfAbsent(metadata.fileName(), _ -> new TableFile(metadata, cache));
                if (metadata.level() < RocksResources.LAST_LEVEL
                        || (file.needsFilter() && filterLoadCount.incrementAndGet() <= MAX_FILTER_LOADS_PER_CALL)) {
                    file.loadFilter();
                }
            } catch (StorageException e) {
                failures.add(e);
            }
        });
        return failures;
    }

    @SuppressWarnings("ReferenceEquality")
    private void installFiles(List<LiveFileMetaData> liveFiles, long flushedSeqno) {
        List<Runnable> releaseActions = currentVersion.releaseActions;
        while (!memtables.isEmpty()
                && memtables.getLast() != activeMemtable
                && memtables.getLast().getLastSeqno() <= flushedSeqno) {
            releaseActions.add(memtables.removeLast()::close);
        }
        Set<String> liveNames = getNames(liveFiles);
        filesByName.forEach((name, file) -> {
            if (!liveNames.contains(name)) {
                releaseActions.add(file::close);
                filesByName.remove(name);
            }
        });
        List<List<TableFile>> runs = new ArrayList<>();
        int level = 0;
        for (LiveFileMetaData metadata : liveFiles) {
            if (level == 0 || metadata.level() != level) {
                runs.add(new ArrayList<>());
            }
            level = metadata.level();
            runs.getLast().add(Objects.requireNonNull(filesByName.get(metadata.fileName())));
        }
        if (!releaseActions.isEmpty() || !runs.equals(filesByRun)) {
            filesByRun = runs;
            publishVersion();
        }
    }

    private void publishVersion() {
        List<SortedRun> runs = new ArrayList<>(memtables);
        List<RangeTombstones.Tombstone> tombstones = new ArrayList<>();
        memtables.forEach(memtable -> tombstones.addAll(memtable.getTombstones()));
        for (List<TableFile> files : filesByRun) {
            runs.add(new TableRun(files, database.models));
            files.forEach(file -> tombstones.addAll(file.tombstones));
        }
        retiredVersions.addLast(currentVersion);
        currentVersion = new TreeVersion(runs, new RangeTombstones(tombstones));
    }

    /** No reader may use the tree any longer. */
    @Override
    public synchronized void close() {
        retiredVersions.forEach(version -> version.releaseActions.forEach(Runnable::run));
        filesByName.values().forEach(TableFile::close);
        memtables.forEach(Memtable::close);
        cache.close();
    }
}
