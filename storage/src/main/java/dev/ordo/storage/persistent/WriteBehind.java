package dev.ordo.storage.persistent;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.ordo.storage.StorageException;
import dev.ordo.storage.StoreOptions;
import dev.ordo.storage.cache.RangeCacheUpdater;
import dev.ordo.storage.cache.RowCache;
import dev.ordo.storage.lsm.BaseSnapshot;
import dev.ordo.storage.lsm.RangeLoader;
import dev.ordo.storage.overlay.Generation;
import dev.ordo.storage.platform.ThreadPriority;
import dev.ordo.storage.rocksdb.RocksDatabase;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The thread that writes sealed generations to RocksDB and to the caches, once the log holds their entries durably. In
 * between, it loads ranges into the range cache.
 */
final class WriteBehind implements Runnable {
    private static final Logger LOG = LoggerFactory.getLogger(WriteBehind.class);
    private static final long INDEX_BYTES_PER_KEY = 100;
    private static final long IDLE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long CLOSING_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
    // From this size of unflushed generations, only this share of the flush interval applies.
    private static final long BUSY_UNFLUSHED_BYTES = 64 << 20;
    private static final double BUSY_INTERVAL_SHARE = 0.25;

    private final BaseSnapshot.Context context;
    private final RangeCacheUpdater rangeCacheUpdater;
    private final RangeLoader rangeLoader;
    private final StoreOptions options;
    private final LayerReclaimer reclaimer;
    private final Thread thread;
    private final ExecutorService cacheExecutor = Executors.newFixedThreadPool(
            2, Thread.ofPlatform().name("ordo-cache-update").daemon().factory());
    private final Queue<Generation> sealed = new ConcurrentLinkedQueue<>();
    private final AtomicLong sealedBytes = new AtomicLong();
    private final AtomicLong durableLogSeqno;
    private final CompletableFuture<Boolean> finalFlush = new CompletableFuture<>();

    private volatile BaseSnapshot latestBase;
    private volatile long flushedSeqno;
    private volatile double compactionPressure;
    private volatile boolean stopping;
    private volatile @Nullable Throwable failure;
    private volatile @Nullable String diskFullMessage;
    private final boolean toleratesDamagedRanges;
    private final boolean waitsForDiskSpace;
    private boolean hasMetDamagedRange;
    private long lastFlushNanos = System.nanoTime();
    /** The size of the generations since the last flush began. A restart takes time in proportion to it. */
    private long unflushedBytes;

    WriteBehind(
            BaseSnapshot.Context context,
            StoreOptions options,
            LayerReclaimer reclaimer,
            long initialSeqno,
            boolean toleratesDamagedRanges,
            boolean waitsForDiskSpace) {
        this.waitsForDiskSpace = waitsForDiskSpace;
        this.toleratesDamagedRanges = toleratesDamagedRanges;
        this.context = context;
        this.rangeCacheUpdater = new RangeCacheUpdater(context.rangeCache(), options.rangeCacheBytes());
        this.rangeLoader = new RangeLoader(context.rangeCache(), rangeCacheUpdater, options.rangeCacheBytes());
        this.options = options;
        this.reclaimer = reclaimer;
        this.durableLogSeqno = new AtomicLong(initialSeqno);
        this.flushedSeqno = initialSeqno;
        this.latestBase = new BaseSnapshot(context, initialSeqno);
        reclaimer.addBase(latestBase);
        this.thread = Thread.ofPlatform().name("ordo-write-behind").daemon().unstarted(this);
    }

    void start() {
        thread.start();
    }

    void submit(Generation generation) {
        sealed.add(generation);
        sealedBytes.addAndGet(generation.getSizeBytes());
        LockSupport.unpark(thread);
    }

    void advanceDurableLogSeqno(long seqno) {
        long previous = durableLogSeqno.getAndAccumulate(seqno, Math::max);
        Generation oldest = sealed.peek();
        if (oldest != null && previous < oldest.getLastSeqno() && oldest.getLastSeqno() <= seqno) {
            LockSupport.unpark(thread);
        }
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
            byteCount += generation.getSizeBytes() + generation.getNodeCount() * INDEX_BYTES_PER_KEY;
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

    /** Returns whether a generation is ready for RocksDB, so that the sealed bytes will fall without the writer. */
    boolean isWriting() {
        Generation oldest = sealed.peek();
        return oldest != null && oldest.getLastSeqno() <= durableLogSeqno.get();
    }

    long getFlushedSeqno() {
        return flushedSeqno;
    }

    double getCompactionPressure() {
        return diskFullMessage == null ? compactionPressure : 1;
    }

    @Nullable
    String getDiskFullMessage() {
        return diskFullMessage;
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
        ThreadPriority.lowerPriority(0);
        try {
            while (!stopping) {
                writeUnlessDiskFull();
                loadRanges();
                LockSupport.parkNanos(IDLE_NANOS);
            }
            writeDurableGenerations();
            context.database().flush();
            flushedSeqno = context.database().readFlushedSeqno();
        } catch (RuntimeException | Error e) {
            failure = e;
            LOG.error("The store has failed", e);
        }
        cacheExecutor.shutdown();
        finalFlush.complete(true);
        while (!stopping) {
            LockSupport.parkNanos(IDLE_NANOS);
        }
        reclaimer.retireAllBases();
        while (reclaimer.reclaim()) {
            LockSupport.parkNanos(CLOSING_POLL_NANOS);
        }
        rangeCacheUpdater.close();
        context.tree().close();
        context.database().close();
    }

    private void loadRanges() {
        try {
            if (!hasMetDamagedRange) {
                rangeLoader.loadRanges(
                        latestBase, context.database().readTableFileBytes(), () -> stopping || isWriting());
            }
        } catch (StorageException e) {
            if (!toleratesDamagedRanges || !e.isCorruption()) {
                throw e;
            }
            hasMetDamagedRange = true;
            LOG.error("The store is damaged, and loads no further range into its cache: {}", e.getMessage());
        }
    }

    /** On a full disk RocksDB rejects whole batches, and resumes by itself once there is space. */
    private void writeUnlessDiskFull() {
        try {
            writeDurableGenerations();
            maintain();
            diskFullMessage = null;
        } catch (StorageException e) {
            if (!e.isDiskFull() || !waitsForDiskSpace) {
                throw e;
            }
            if (diskFullMessage == null) {
                LOG.error("The store waits for disk space: {}", e.getMessage());
            }
            diskFullMessage = e.getMessage();
            reclaimer.reclaim();
            context.tree().maintain();
        }
    }

    private void writeDurableGenerations() {
        for (Generation generation;
                (generation = sealed.peek()) != null && generation.getLastSeqno() <= durableLogSeqno.get(); ) {
            writeGeneration(generation);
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

    /**
     * Writes to RocksDB and to the caches, in parallel if there is a backlog. After a failed write the caches are ahead of the latest base,
     * which readers tolerate. No range is loaded until the generation is written again.
     */
    private void writeGeneration(Generation generation) {
        // One thread finds the rows in its CPU caches after the first pass, and takes one core from requests, not
        // three.
        Executor executor = sealed.size() > 1 ? cacheExecutor : Runnable::run;
        CompletableFuture<Void> cacheUpdate = CompletableFuture.runAsync(() -> updateCaches(generation), executor);
        try {
            if (!context.tree().hasRoomFor(generation)) {
                startFlush();
            }
            context.tree().write(generation, executor);
            unflushedBytes += generation.getSizeBytes();
        } finally {
            cacheUpdate.join();
        }
    }

    /** Keeps cached rows and ranges cached after their changes leave the overlay. */
    private void updateCaches(Generation generation) {
        generation.getRangeDeletions().forEach(rangeCacheUpdater::applyRangeDeletion);
        RowCache rowCache = context.rowCache();
        for (Generation.Node node : generation.getSealedNodes()) {
            Generation.Version version = node.getNewest();
            rowCache.recordWrite(node.hash, generation.getLastSeqno());
            if (!rangeCacheUpdater.applyWrite(node.key, version.row(), version.seqno())
                    && rowCache.containsAnyVersion(node.key, node.hash)) {
                rowCache.put(node.key, node.hash, version.row(), generation.getLastSeqno());
            }
        }
    }

    private void maintain() {
        reclaimer.reclaim();
        context.tree().maintain();
        RocksDatabase database = context.database();
        database.adjustPacing();
        compactionPressure = database.readCompactionPressure();
        long nowNanos = System.nanoTime();
        long seqno = database.readFlushedSeqno();
        double intervalShare =
                database.getFlushScale() * (unflushedBytes < BUSY_UNFLUSHED_BYTES ? 1 : BUSY_INTERVAL_SHARE);
        if (seqno != flushedSeqno) {
            flushedSeqno = seqno;
            lastFlushNanos = nowNanos;
        } else if (seqno < latestBase.seqno
                && nowNanos - lastFlushNanos > (long) (options.flushInterval().toNanos() * intervalShare)) {
            startFlush();
        }
    }

    private void startFlush() {
        context.tree().startFlush();
        unflushedBytes = 0;
        lastFlushNanos = System.nanoTime();
    }
}
