package dev.ordo.storage.persistent;

import dev.ordo.storage.BulkLoad;
import dev.ordo.storage.RangeDeletion;
import dev.ordo.storage.Snapshot;
import dev.ordo.storage.StorageException;
import dev.ordo.storage.Store;
import dev.ordo.storage.StoreOptions;
import dev.ordo.storage.StoreStatistics;
import dev.ordo.storage.StoreWriter;
import dev.ordo.storage.cache.RowCache;
import dev.ordo.storage.lsm.BaseSnapshot;
import dev.ordo.storage.lsm.LsmTree;
import dev.ordo.storage.lsm.TableLoad;
import dev.ordo.storage.overlay.RecentWrites;
import dev.ordo.storage.platform.ThreadPriority;
import dev.ordo.storage.rocksdb.RocksDatabase;
import dev.ordo.storage.rocksdb.RocksFiles;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The persistent store: a multi-version overlay in memory, from which one thread copies rows to
 * memtables, and another flushes those to RocksDB.
 *
 * <p>Rows move towards the disk as the writer publishes, so the flushed seqno advances only while entries arrive.
 */
public final class RocksStore implements Store {
    private static final Logger LOG = LoggerFactory.getLogger(RocksStore.class);
    private static final long CLOSE_TIMEOUT_SECONDS = 10;
    private static final int CACHE_BYTES_PER_WRITE_BUCKET = 64;

    private final Path directory;
    private final StoreOptions options;
    final BaseSnapshot.Context context;
    private final LayerReclaimer reclaimer;
    private final WriteBehind writeBehind;
    private final OverlayWriter writer;
    private final boolean isOffline;
    private final AtomicBoolean closed = new AtomicBoolean();

    /** One thread, which ends when it is idle, because a training takes many megabytes of heap. */
    private final Executor trainingExecutor = new ThreadPoolExecutor(
            0,
            1,
            1,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            ThreadPriority.createBackgroundFactory("ordo-model-training"));

    private RocksStore(Path directory, StoreOptions options, boolean isOnlyCopy, boolean isOffline) {
        this.isOffline = isOffline;
        this.directory = directory;
        this.options = options;
        RocksFiles.checkManifestExists(directory);
        RocksDatabase database = new RocksDatabase(directory, options, RocksDatabase.Access.READ_WRITE);
        database.checkNoForeignWrites();
        long seqno = database.readFlushedSeqno();
        RecentWrites recentWrites =
                new RecentWrites(Math.clamp(options.rowCacheBytes() / CACHE_BYTES_PER_WRITE_BUCKET, 1, 1 << 24), seqno);
        LsmTree tree;
        try {
            tree = new LsmTree(database, options.blockCacheBytes());
        } catch (RuntimeException e) {
            database.close();
            throw e;
        }
        this.context = new BaseSnapshot.Context(database, tree, new RowCache(options.rowCacheBytes(), recentWrites));
        this.reclaimer = new LayerReclaimer(options.overlayBytes(), directory);
        this.writeBehind = new WriteBehind(context, options, reclaimer, seqno, isOnlyCopy, !isOffline);
        this.writer = new OverlayWriter(options, recentWrites, writeBehind, reclaimer);
        writeBehind.start();
    }

    /** Opens the store in {@code directory}, or creates an empty one at seqno 0. */
    public static RocksStore open(Path directory, StoreOptions options) {
        return open(directory, options, false);
    }

    /** Damage that the cache's loader meets fails a store, so that it gets replaced, unless it {@code isOnlyCopy}. */
    public static RocksStore open(Path directory, StoreOptions options, boolean isOnlyCopy) {
        return new RocksStore(
                directory, options.adaptToStoreSize(RocksFiles.sumTableFileBytes(directory)), isOnlyCopy, false);
    }

    /** Opens a store whose writes no log can repeat. A full disk fails it, and {@link #close} throws unless it stores all that is published. */
    public static RocksStore openOffline(Path directory, StoreOptions options) {
        return new RocksStore(
                directory, options.adaptToStoreSize(RocksFiles.sumTableFileBytes(directory)), false, true);
    }

    /** Lets {@link #open} accept the closed store in {@code directory} although another program has written rows to it. */
    public static void acceptForeignWrites(Path directory) {
        RocksFiles.checkManifestExists(directory);
        try (RocksDatabase database =
                new RocksDatabase(directory, StoreFiles.OFFLINE_OPTIONS, RocksDatabase.Access.READ_WRITE)) {
            database.rowWriter.acceptForeignWrites();
        }
    }

    @Override
    public Snapshot acquireSnapshot() {
        return acquireLayeredSnapshot();
    }

    private LayeredSnapshot acquireLayeredSnapshot() {
        while (true) {
            LayeredSnapshot snapshot = writer.getPublished();
            if (closed.get()) {
                throw new StorageException("the store in directory=%s is closed".formatted(directory));
            }
            if (snapshot.layers().tryRetain()) {
                return snapshot;
            }
        }
    }

    @Override
    public long getPublishedSeqno() {
        return writer.getPublished().seqno();
    }

    @Override
    public StoreWriter getWriter() {
        return writer;
    }

    @Override
    public BulkLoad createBulkLoad() {
        // The snapshot keeps the store open until the load does.
        try (Snapshot _ = acquireSnapshot()) {
            return new TableLoad(context);
        }
    }

    @Override
    public void prefetch(byte[] key) {
        try (LayeredSnapshot snapshot = acquireLayeredSnapshot()) {
            // Bypasses the overlay: its copy may be gone when the writer reads, whereas a cached row is kept current.
            snapshot.layers().base.prefetch(key);
        }
    }

    @Override
    public void prefetchRange(byte[] from, byte[] to) {
        try (LayeredSnapshot snapshot = acquireLayeredSnapshot()) {
            snapshot.layers().base.prefetchRange(from, to);
        }
    }

    @Override
    public void advanceDurableLogSeqno(long seqno) {
        writeBehind.flushThread.advanceDurableLogSeqno(seqno);
    }

    @Override
    public long getDurableLogSeqno() {
        return writeBehind.flushThread.getDurableLogSeqno();
    }

    @Override
    public void enableValueCompression() {
        context.database().rowWriter.enableValueCompression(trainingExecutor);
    }

    @Override
    public void enableDirectFlush() {
        context.database().rowWriter.enableDirectFlush();
    }

    @Override
    public long getFlushedSeqno() {
        return context.tree().flusher.getFlushedSeqno();
    }

    @Override
    public long estimateStoredBytes(byte[] from, byte[] to) {
        try (Snapshot _ = acquireSnapshot()) {
            return context.database().estimateBytes(from, to);
        }
    }

    @Override
    public double getWritePressure() {
        return computePressure(writeBehind.getSealedBytes());
    }

    @Override
    public double getBacklogPressure() {
        return computePressure(writeBehind.getBacklogBytes());
    }

    @Override
    public long getOverlayBytes() {
        return writeBehind.estimatePeakBytes() + reclaimer.getWrittenBytes(false);
    }

    @Override
    public long getReclaimableBytes() {
        return writeBehind.estimatePeakBytes() + reclaimer.getWrittenBytes(true);
    }

    private double computePressure(long unwrittenBytes) {
        long limitBytes = options.overlayBytes();
        return Math.max(
                writeBehind.getCompactionPressure(),
                RocksDatabase.interpolate(unwrittenBytes, limitBytes / 2, limitBytes));
    }

    /** Returns why rows cannot reach the disk at present. The store stays readable, and resumes by itself. */
    public Optional<String> getWriteFailure() {
        return Optional.ofNullable(writeBehind.flushThread.getDiskFullMessage());
    }

    /** Returns the least seqno that a checkpoint would have now. It trails the published one by a generation or two. */
    public long getCheckpointSeqno() {
        long baseSeqno = writeBehind.getLatestBase().seqno;
        return Math.min(
                baseSeqno, context.tree().flusher.findFlushableSeqno(writeBehind.flushThread.getDurableLogSeqno()));
    }

    /**
     * Creates a consistent copy of the store in the new {@code checkpointDirectory}, from hard links if it is on the
     * same file system. It does not pause the writer.
     *
     * @return the seqno of the copy
     */
    public long createCheckpoint(Path checkpointDirectory) {
        Snapshot keepOpen = acquireSnapshot();
        try {
            writeBehind.flushThread.flushNow();
            context.database().createCheckpoint(checkpointDirectory);
        } finally {
            keepOpen.close();
        }
        return StoreFiles.readSeqno(checkpointDirectory);
    }

    /** Frees the disk space of the ranges that were deleted lately, and waits for that. */
    public void compactDeletedRanges() {
        RocksDatabase database = context.database();
        for (RangeDeletion deletion; (deletion = database.deletedRanges.pollDeletion()) != null; ) {
            try (Snapshot _ = acquireSnapshot()) {
                if (deletion.seqno() > getFlushedSeqno()) {
                    writeBehind.flushThread.flushNow();
                }
                database.db.compactRange(deletion.from(), deletion.to());
            } catch (RocksDBException e) {
                throw database.createFailure("compact", e);
            }
        }
    }

    public CacheVerifier createCacheVerifier() {
        return new CacheVerifier(
                this::acquireLayeredSnapshot, context.tree(), context.rangeCache(), context.rowCache());
    }

    public StoreStatistics getStatistics() {
        // The snapshot keeps RocksDB open while its properties are read.
        try (Snapshot _ = acquireSnapshot()) {
            RocksDatabase database = context.database();
            return new StoreStatistics(
                    writeBehind.getSealedBytes(),
                    writeBehind.getRangeCacheBytes(),
                    context.rowCache().getSizeBytes(),
                    database.readTableFileBytes(),
                    writeBehind.getRangeCacheBytes()
                            + context.tree().getMemoryBytes()
                            + database.readProperty("rocksdb.block-cache-usage")
                            + database.readProperty("rocksdb.size-all-mem-tables")
                            + database.readProperty("rocksdb.estimate-table-readers-mem"),
                    database.readPendingCompactionBytes(),
                    context.getCount().sum(),
                    context.wouldBlockCount().sum(),
                    getWritePressure());
        }
    }

    /** Flushes the published state, as far as the durable log reaches, and closes RocksDB. */
    @Override
    public void close() {
        if (closed.getAndSet(true)) {
            return;
        }
        writer.close();
        if (!writeBehind.stop(CLOSE_TIMEOUT_SECONDS)) {
            LOG.warn(
                    "The store in directory={} stays open until its remaining snapshots and bulk loads are closed",
                    directory);
        }
        if (isOffline && getFlushedSeqno() < getPublishedSeqno()) {
            writeBehind.checkHealthy();
            throw new StorageException("the store in directory=%s ends at flushedSeqno=%d, before publishedSeqno=%d"
                    .formatted(directory, getFlushedSeqno(), getPublishedSeqno()));
        }
    }
}
