package dev.ordo.storage.lsm;

import com.google.common.collect.Iterables;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.StorageException;
import dev.ordo.storage.VersionedValue;
import dev.ordo.storage.WouldBlockException;
import dev.ordo.storage.overlay.Generation;
import dev.ordo.storage.platform.NativeFunctions;
import dev.ordo.storage.rocksdb.RocksDatabase;
import dev.ordo.storage.rocksdb.RocksResources;
import dev.ordo.storage.table.BlockCache;
import dev.ordo.storage.table.RangeTombstones;
import dev.ordo.storage.table.TableFile;
import dev.ordo.storage.versionmap.WriteGroup;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rocksdb.LiveFileMetaData;

/**
 * The memtables and RocksDB's table files. It reads the files without RocksDB, which only writes and compacts them. See
 * journal/decisions/table-reader.md.
 *
 * <p>A reader names a {@link TreeSnapshot}. Flushes and compactions keep what a snapshot sees, so every later
 * {@link TreeVersion} serves that reader too, and it holds a version only for one step. Thread-safe.
 */
public final class LsmTree implements VersionSource, AutoCloseable {
    private static final int MAX_FILTER_LOADS_PER_CALL = 4;

    private static final int MAX_MEMTABLE_COUNT = 4;

    /** The newest runs have key maps, which take up to a 32nd of the heap. */
    private static final long MAX_KEY_MAP_COUNT = Runtime.getRuntime().maxMemory() / 32 / TableFile.KEY_MAP_BYTES;

    public final TreeFlusher flusher;
    private final RocksDatabase database;
    private final RowPatcher patcher = new RowPatcher();
    final BlockCache cache;
    final UnwrittenRanges unwrittenRanges = new UnwrittenRanges();
    final Set<TableLoad> openLoads = ConcurrentHashMap.newKeySet();

    /** The flushed bulk loads. A snapshot before the seqno may still read one through its generations. */
    private final Map<TableLoad, Long> seqnosByFlushedLoad = new HashMap<>();
    /** Newest first. They hold all generations from some seqno on, which is not after the last one in the files. */
    private final Deque<Memtable> memtables = new ArrayDeque<>();

    private final Map<String, TableFile> filesByName = new ConcurrentHashMap<>();
    /** Oldest first. */
    private final Deque<TreeVersion> retiredVersions = new ArrayDeque<>();

    /** The last seqno of each sealed memtable, oldest first. */
    private final Queue<Long> sealedSeqnos = new ConcurrentLinkedQueue<>();

    private volatile @Nullable Memtable activeMemtable;
    private int previousKeyCount;
    private List<List<TableFile>> filesByRun = List.of();
    private long fileSetNumber = -1;
    private volatile long memoryBytes;
    private volatile int level0RunCount;
    private volatile TreeVersion currentVersion = new TreeVersion(List.of(), new RangeTombstones(List.of()));

    public LsmTree(RocksDatabase database, long blockCacheBytes) {
        this.database = database;
        this.flusher = new TreeFlusher(database);
        this.cache = new BlockCache(blockCacheBytes);
        try {
            refreshFiles();
        } catch (RuntimeException e) {
            close();
            throw e;
        }
    }

    @Override
    @SuppressWarnings("ReferenceEquality")
    public TreeVersion acquireVersion() {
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
    VersionedValue get(byte[] key, long hash, TreeSnapshot snapshot, BlockingMode mode) {
        long filterHash = NativeFunctions.computeFilterHash(key);
        while (true) {
            TreeVersion version = acquireVersion();
            try {
                return version.get(new SortedRun.Lookup(key, hash, filterHash, snapshot.getVisibility(), mode));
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
    @Override
    @SuppressWarnings("ReferenceEquality")
    public void prepareRetry(TreeVersion version, StorageException failure, BlockingMode mode) {
        if (mode == BlockingMode.NON_BLOCKING) {
            throw WouldBlockException.INSTANCE;
        }
        refreshFiles();
        if (version == currentVersion) {
            throw failure;
        }
    }

    /** Returns false if {@link #sealMemtable()} must precede {@link #write}. */
    public synchronized boolean hasRoomFor(Generation generation) {
        Memtable memtable = activeMemtable;
        return memtable == null
                || (memtable.hasRoomFor(generation)
                        && generation.getIngestions().isEmpty());
    }

    /** Copies the sealed {@code generation} to the active memtable, or to a new one, and passes its writes to {@code listener}. */
    public synchronized void write(Generation generation, Consumer<WriteGroup> listener) {
        Memtable memtable = activeMemtable;
        boolean needsMemtable = memtable == null;
        if (memtable == null) {
            memtable = new Memtable(generation, database.getWriteBufferBytes(), previousKeyCount);
            activeMemtable = memtable;
            memtables.addFirst(memtable);
        }
        Consumer<WriteGroup> preparation = database.rowWriter.isDirectFlushEnabled()
                ? listener.andThen(group -> patcher.replaceValues(group, generation, currentVersion))
                : listener;
        generation
                .getRangeDeletions()
                .forEach(deletion -> unwrittenRanges.addDeletion(deletion, generation.getLastSeqno()));
        for (Generation.Ingestion ingestion : generation.getIngestions()) {
            TableLoad.from(ingestion)
                    .listFiles()
                    .forEach(file -> unwrittenRanges.addRows(file.smallestKey, file.largestKey));
        }
        flusher.addBatch(memtable.addGeneration(generation, preparation.andThen(unwrittenRanges::addWrites)));
        generation.getRangeDeletions().forEach(database.deletedRanges::addDeletion);
        if (needsMemtable || !generation.getRangeDeletions().isEmpty()) {
            publishVersion();
        }
    }

    /** Ends the active memtable, so that it is freed after its flush. */
    public synchronized void sealMemtable() {
        Memtable memtable = activeMemtable;
        if (memtable != null) {
            previousKeyCount = memtable.versions.getKeyCount();
            sealedSeqnos.add(memtable.getLastSeqno());
            activeMemtable = null;
        }
    }

    public boolean hasActiveMemtable() {
        return activeMemtable != null;
    }

    /** Returns whether a write must wait for a flush, and for {@link #maintain()} after it. */
    public boolean isFull() {
        return sealedSeqnos.size() >= MAX_MEMTABLE_COUNT;
    }

    /** Returns the last seqno of each sealed memtable that is not flushed, oldest first. */
    public List<Long> listUnflushedSeqnos() {
        return sealedSeqnos.stream()
                .filter(seqno -> seqno > flusher.getFlushedSeqno())
                .toList();
    }

    /** Returns 0 without a pending flush, and 1 once the memtable after it is half full. */
    public double computeFlushBacklog() {
        Memtable memtable = activeMemtable;
        int sealedCount = listUnflushedSeqnos().size();
        return sealedCount != 1
                ? Math.min(sealedCount, 1)
                : RocksDatabase.interpolate(
                        memtable == null ? 0 : memtable.getResidentBytes(), 0, database.getWriteBufferBytes() / 2);
    }

    /** Follows flushes and compactions, loads filters, and frees what no reader uses. Called periodically. */
    public synchronized void maintain() {
        cache.prefaultMemory();
        long number = database.readFileSetNumber();
        Long sealedSeqno = sealedSeqnos.peek();
        if (number != fileSetNumber
                || (sealedSeqno != null && sealedSeqno <= flusher.getFlushedSeqno())
                || filesByName.values().stream().anyMatch(TableFile::needsFilter)) {
            refreshFiles();
            fileSetNumber = number;
        }
        while (!retiredVersions.isEmpty() && !retiredVersions.getFirst().hasReaders()) {
            retiredVersions.removeFirst().releaseActions.forEach(Runnable::run);
        }
        seqnosByFlushedLoad.forEach((load, seqno) -> {
            if (!flusher.hasSnapshotBefore(seqno)) {
                load.deleteFiles();
            }
        });
        seqnosByFlushedLoad.keySet().retainAll(openLoads);
        memoryBytes = cache.getResidentBytes()
                + memtables.stream().mapToLong(Memtable::getResidentBytes).sum()
                + filesByName.values().stream()
                        .mapToLong(TableFile::getMemoryBytes)
                        .sum();
    }

    /** Returns whether a bulk load is neither ingested nor closed. */
    public boolean hasPendingLoad() {
        return openLoads.stream().anyMatch(load -> !load.isIngested());
    }

    public long getMemoryBytes() {
        return memoryBytes;
    }

    /** Returns the smallest key of a file whose index has changed in memory, or null. */
    public byte @Nullable [] findDamagedIndex() {
        for (String name : filesByName.keySet()) {
            // A file that is listed after this stays open.
            TreeVersion version = acquireVersion();
            try {
                TableFile file = filesByName.get(name);
                if (file != null && !file.verifyIndex()) {
                    return file.smallestKey;
                }
            } finally {
                version.removeReader();
            }
        }
        return null;
    }

    /** Publishes a new version if, and only if, the live files or the unflushed memtables have changed. */
    private synchronized void refreshFiles() {
        while (true) {
            // Read first, so that the files hold at least this seqno.
            long flushedSeqno = flusher.getFlushedSeqno();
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
            Memtable memtable = memtables.removeLast();
            releaseActions.add(() -> {
                memtable.close();
                memtable.ingestions.forEach(
                        ingestion -> seqnosByFlushedLoad.put(TableLoad.from(ingestion), memtable.getLastSeqno()));
            });
            sealedSeqnos.remove();
        }
        Set<String> liveNames = getNames(liveFiles);
        filesByName.forEach((name, file) -> {
            if (!liveNames.contains(name)) {
                releaseActions.add(file::close);
                filesByName.remove(name);
            }
        });
        List<List<TableFile>> runs = groupFiles(liveFiles);
        if (!releaseActions.isEmpty() || !runs.equals(filesByRun)) {
            filesByRun = runs;
            publishVersion();
        }
    }

    /** Returns the runs, newest first. Files of level 0 share a run unless they overlap, as most of a bulk load's do not. */
    private List<List<TableFile>> groupFiles(List<LiveFileMetaData> liveFiles) {
        NavigableMap<Integer, List<TableFile>> filesByLevel = new TreeMap<>();
        for (LiveFileMetaData metadata : liveFiles) {
            filesByLevel
                    .computeIfAbsent(metadata.level(), _ -> new ArrayList<>())
                    .add(Objects.requireNonNull(filesByName.get(metadata.fileName())));
        }
        List<List<TableFile>> runs = new ArrayList<>();
        for (TableFile file : filesByLevel.getOrDefault(0, List.of()).reversed()) {
            int index = Iterables.indexOf(runs, run -> run.stream().anyMatch(file::overlaps));
            if (runs.isEmpty() || index == 0) {
                runs.addFirst(new ArrayList<>(List.of(file)));
            } else {
                runs.get((index < 0 ? runs.size() : index) - 1).add(file);
            }
        }
        runs.forEach(run -> run.sort(TableFile.KEY_ORDER));
        level0RunCount = runs.size();
        runs.addAll(filesByLevel.tailMap(0, false).values());
        return runs;
    }

    public int getLevel0RunCount() {
        return level0RunCount;
    }

    private void publishVersion() {
        List<SortedRun> runs = new ArrayList<>();
        List<RangeTombstones.Tombstone> tombstones = new ArrayList<>();
        for (Memtable memtable : memtables) {
            runs.add(memtable);
            runs.addAll(memtable.loadedRuns);
            tombstones.addAll(memtable.getTombstones());
        }
        long blockCount = 0;
        for (List<TableFile> files : filesByRun) {
            blockCount += files.stream().mapToLong(TableFile::getBlockCount).sum();
            runs.add(new TableRun(files, database, blockCount <= MAX_KEY_MAP_COUNT));
            files.forEach(file -> tombstones.addAll(file.tombstones));
        }
        retiredVersions.addLast(currentVersion);
        currentVersion = new TreeVersion(runs, new RangeTombstones(tombstones));
        unwrittenRanges.retainDeletions(currentVersion.tombstones);
    }

    /** No reader may use the tree any longer. */
    @Override
    public synchronized void close() {
        retiredVersions.forEach(version -> version.releaseActions.forEach(Runnable::run));
        filesByName.values().forEach(TableFile::close);
        memtables.forEach(Memtable::close);
        openLoads.forEach(TableLoad::deleteFiles);
        cache.close();
    }
}
