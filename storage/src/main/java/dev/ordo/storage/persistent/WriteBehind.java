package dev.ordo.storage.persistent;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.ordo.storage.Keys;
import dev.ordo.storage.StorageException;
import dev.ordo.storage.StoreOptions;
import dev.ordo.storage.cache.RangeCacheUpdater;
import dev.ordo.storage.lsm.BaseSnapshot;
import dev.ordo.storage.lsm.LsmTree;
import dev.ordo.storage.lsm.RangeLoader;
import dev.ordo.storage.lsm.TableLoad;
import dev.ordo.storage.lsm.TreeFlusher;
import dev.ordo.storage.overlay.Generation;
import dev.ordo.storage.platform.BacklogPriority;
import dev.ordo.storage.rocksdb.RocksDatabase;
import dev.ordo.storage.table.TableFile;
import dev.ordo.storage.versionmap.VersionMap;
import dev.ordo.storage.versionmap.WriteGroup;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The thread that copies sealed generations to the memtables and to the caches. In between, it loads ranges into the range cache.
 */
final class WriteBehind implements Runnable {
    private static final Logger LOG = LoggerFactory.getLogger(WriteBehind.class);

    private static final long IDLE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long CLOSING_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
    // From this size of unflushed generations, only this share of the flush interval applies.
    private static final long BUSY_UNFLUSHED_BYTES = 48 << 20;
    private static final double BUSY_INTERVAL_SHARE = 0.25;

    /** From this many sealed generations, the threads that write them have a raised priority. */
    private static final int MIN_URGENT_GENERATION_COUNT = 2;

    /** Two threads take a third more CPU time than one, so they share the work only from this many. */
    private static final int MIN_PARALLEL_GENERATION_COUNT = 4;

    final BacklogPriority priority = new BacklogPriority();
    final FlushThread flushThread;
    private final BaseSnapshot.Context context;
    private final RangeCacheUpdater rangeCacheUpdater;
    private final RangeLoader rangeLoader;
    private final StoreOptions options;
    private final LayerReclaimer reclaimer;
    private final Thread thread;
    private final ExecutorService cacheExecutor =
            Executors.newSingleThreadExecutor(priority.createFactory("ordo-cache-update", 0));
    private final Queue<Generation> sealed = new ConcurrentLinkedQueue<>();
    private final AtomicLong sealedBytes = new AtomicLong();

    private final CompletableFuture<Boolean> finalFlush = new CompletableFuture<>();

    private volatile BaseSnapshot latestBase;

    private volatile double compactionPressure;
    private volatile boolean stopping;
    private volatile @Nullable Throwable failure;

    private final boolean toleratesDamagedRanges;

    private boolean hasMetDamagedRange;
    private long memtableStartNanos;

    /** The size of the generations in the active memtable. A restart takes time in proportion to it. */
    private long unflushedBytes;

    WriteBehind(
            BaseSnapshot.Context context,
            StoreOptions options,
            LayerReclaimer reclaimer,
            long initialSeqno,
            boolean toleratesDamagedRanges,
            boolean waitsForDiskSpace) {

        this.toleratesDamagedRanges = toleratesDamagedRanges;
        this.context = context;
        this.rangeCacheUpdater = new RangeCacheUpdater(context.rangeCache(), options.rangeCacheBytes());
        this.rangeLoader = new RangeLoader(context.rangeCache(), rangeCacheUpdater, options.rangeCacheBytes());
        this.options = options;
        this.reclaimer = reclaimer;

        this.latestBase = new BaseSnapshot(context, initialSeqno);
        reclaimer.addBase(latestBase);
        this.thread = priority.createFactory("ordo-write-behind", 0).newThread(this);
        this.flushThread = new FlushThread(
                context.database(),
                context.tree(),
                options.flushInterval(),
                waitsForDiskSpace,
                () -> LockSupport.unpark(thread),
                this::recordFailure);
    }

    void start() {
        flushThread.start();
        thread.start();
    }

    void submit(Generation generation) {
        sealed.add(generation);
        sealedBytes.addAndGet(generation.getSizeBytes());
        if (sealed.size() == MIN_URGENT_GENERATION_COUNT) {
            priority.setHasBacklog(true);
        }
        LockSupport.unpark(thread);
    }

    BaseSnapshot getLatestBase() {
        return latestBase;
    }

    long getRangeCacheBytes() {
        return rangeCacheUpdater.getSizeBytes();
    }

    long getSealedBytes() {
        return sealedBytes.get();
    }

    /** Returns the heap of the sealed generations, with what the memtable's index takes for their keys. */
    long estimatePeakBytes() {
        long byteCount = 0;
        for (Generation generation : sealed) {
            byteCount += generation.getSizeBytes() + (long) generation.getKeyCount() * VersionMap.INDEX_BYTES_PER_KEY;
        }
        return byteCount;
    }

    /** Returns the size of the largest sealed generation if a single large entry has made it, and otherwise 0. */
    private long getLargeEntryBytes() {
        long minBytes = options.overlayBytes() / 4;
        long maxBytes = 0;
        if (sealedBytes.get() > minBytes) {
            for (Generation generation : sealed) {
                maxBytes = Math.max(maxBytes, generation.getSizeBytes());
            }
        }
        return maxBytes > minBytes ? maxBytes : 0;
    }

    /** Returns the sealed bytes that show the disk to be behind. One large entry does not. */
    long getBacklogBytes() {
        long largeEntryBytes = getLargeEntryBytes();
        return sealedBytes.get() - largeEntryBytes;
    }

    /** Returns whether the sealed bytes will fall without the writer, and without progress of the log. */
    boolean isWriting() {
        List<Long> seqnos = context.tree().listUnflushedSeqnos();
        return !sealed.isEmpty()
                && (!context.tree().isFull()
                        || seqnos.isEmpty()
                        || seqnos.getFirst() <= flushThread.getDurableLogSeqno());
    }

    double getCompactionPressure() {
        return flushThread.getDiskFullMessage() == null ? compactionPressure : 1;
    }

    void checkHealthy() {
        Throwable cause = failure;
        if (cause != null) {
            throw new StorageException("the store has failed", cause);
        }
    }

    /**
     * Writes and flushes what the log permits. The thread then closes the database as soon as the last snapshot is
     * closed; this method waits for that up to {@code timeoutSeconds}, and returns whether it happened.
     */
    boolean stop(long timeoutSeconds) {
        stopping = true;
        LockSupport.unpark(thread);
        finalFlush.join();
        Uninterruptibles.joinUninterruptibly(thread, timeoutSeconds, TimeUnit.SECONDS);
        return !thread.isAlive();
    }

    @Override
    public void run() {
        try {
            while (!stopping && failure == null) {
                maintain();
                writeGenerations();
                loadRanges();
                LockSupport.parkNanos(IDLE_NANOS);
            }
            flushRemainder();
        } catch (RuntimeException | Error e) {
            recordFailure(e);
        }
        flushThread.stop();
        cacheExecutor.shutdown();
        finalFlush.complete(true);
        while (!stopping) {
            LockSupport.parkNanos(IDLE_NANOS);
        }
        reclaimer.retireAllBases();
        while (reclaimer.reclaim() || context.tree().hasPendingLoad()) {
            LockSupport.parkNanos(CLOSING_POLL_NANOS);
        }
        rangeCacheUpdater.close();
        context.tree().close();
        context.database().close();
    }

    private void recordFailure(Throwable cause) {
        failure = cause;
        LOG.error("The store has failed", cause);
    }

    private void flushRemainder() {
        TreeFlusher flusher = context.tree().flusher;
        boolean isComplete = false;
        while (!isComplete && failure == null) {
            maintain();
            writeGenerations();
            reclaimer.retireAllBases();
            reclaimer.reclaim();
            flushThread.flushNow();
            isComplete = sealed.isEmpty() || flusher.getFlushedSeqno() < latestBase.seqno;
        }
    }

    private void loadRanges() {
        try {
            if (!hasMetDamagedRange) {
                rangeLoader.loadRanges(
                        latestBase, context.database().readTableFileBytes(), () -> stopping || !sealed.isEmpty());
            }
        } catch (StorageException e) {
            if (!toleratesDamagedRanges || !e.isCorruption()) {
                throw e;
            }
            hasMetDamagedRange = true;
            LOG.error("The store is damaged, and loads no further range into its cache: {}", e.getMessage());
        }
    }

    private void writeGenerations() {
        for (Generation generation; (generation = sealed.peek()) != null && tryWriteGeneration(generation); ) {
            BaseSnapshot base = new BaseSnapshot(context, generation.getLastSeqno());
            reclaimer.addBase(base);
            reclaimer.recordWritten(generation);
            latestBase = base;
            sealedBytes.addAndGet(-generation.getSizeBytes());
            sealed.remove();
            if (!sealed.isEmpty()) {
                maintain();
            }
        }
    }

    /** Writes to a memtable and to the caches, in parallel if there is a backlog. Returns false if the memtables are full. */
    private boolean tryWriteGeneration(Generation generation) {
        LsmTree tree = context.tree();
        if (!tree.hasRoomFor(generation)) {
            sealMemtable();
        }
        if (tree.isFull()) {
            return false;
        }
        if (!tree.hasActiveMemtable()) {
            memtableStartNanos = System.nanoTime();
            unflushedBytes = 0;
        }
        evictChangedRanges(generation);
        Consumer<WriteGroup> cacheUpdater = group -> updateCaches(group, generation.getLastSeqno());
        if (sealed.size() < MIN_PARALLEL_GENERATION_COUNT) {
            tree.write(generation, cacheUpdater);
        } else {
            CompletableFuture<Void> cacheUpdate =
                    CompletableFuture.runAsync(() -> generation.forEachGroup(cacheUpdater), cacheExecutor);
            try {
                tree.write(generation, _ -> {});
            } finally {
                cacheUpdate.join();
            }
        }
        unflushedBytes += generation.getSizeBytes();
        if (!generation.getIngestions().isEmpty()) {
            sealMemtable(); // After a crash, a bulk load has to be built again.
        }
        return true;
    }

    /** Evicts the ranges that {@code generation} changes without single writes. */
    private void evictChangedRanges(Generation generation) {
        generation
                .getRangeDeletions()
                .forEach(deletion -> rangeCacheUpdater.evictRange(deletion.from(), deletion.to()));
        for (Generation.Ingestion ingestion : generation.getIngestions()) {
            context.rangeCache().recordLoad(generation.getLastSeqno());
            for (TableFile file : TableLoad.from(ingestion).listFiles()) {
                rangeCacheUpdater.evictRange(file.smallestKey, Keys.getSuccessor(file.largestKey));
            }
        }
    }

    /** Keeps cached rows and ranges cached after their changes leave the overlay. */
    private void updateCaches(WriteGroup group, long lastSeqno) {
        rangeCacheUpdater.applyWrites(group);
        context.rowCache().applyWrites(group, lastSeqno);
    }

    private void maintain() {
        LsmTree tree = context.tree();
        reclaimer.reclaim();
        tree.maintain();
        RocksDatabase database = context.database();
        double flushBacklog = tree.computeFlushBacklog();
        database.adjustPacing(tree.getLevel0RunCount(), flushBacklog);
        flushThread.priority.setHasBacklog(flushBacklog >= 1);
        priority.setHasBacklog(sealed.size() >= MIN_URGENT_GENERATION_COUNT);
        compactionPressure = database.readCompactionPressure(tree.getLevel0RunCount());
        double intervalShare =
                database.getFlushScale() * (unflushedBytes < BUSY_UNFLUSHED_BYTES ? 1 : BUSY_INTERVAL_SHARE);
        // While a flush is pending, only their size ends memtables, so that all their memory bridges a stalled disk.
        if (tree.hasActiveMemtable()
                && System.nanoTime() - memtableStartNanos
                        > (long) (options.flushInterval().toNanos() * intervalShare)
                && tree.listUnflushedSeqnos().isEmpty()) {
            sealMemtable();
        }
    }

    private void sealMemtable() {
        context.tree().sealMemtable();
        flushThread.wakeUp();
    }
}
