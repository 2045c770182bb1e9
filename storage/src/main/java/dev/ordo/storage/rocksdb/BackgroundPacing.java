package dev.ordo.storage.rocksdb;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.ordo.storage.platform.ThreadPriority;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadLocalRandom;
import org.rocksdb.DBOptions;
import org.rocksdb.Env;
import org.rocksdb.Priority;
import org.rocksdb.RateLimiter;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileManager;

/**
 * Keeps flushes, compactions and file deletions from delaying requests and the log's fsyncs. They run slowly unless there is a
 * backlog, and at other times than at the other sites, which write the same rows: a commit waits only for a majority.
 */
final class BackgroundPacing {
    static final int MIN_LEVEL0_COMPACTION_FILES = 4;

    private static final long MIB = 1 << 20;
    private static final int FLUSH_THREAD_COUNT = 1;
    private static final int COMPACTION_THREAD_COUNT = 3;
    private static final int FLUSH_NICE_INCREMENT = 5;
    private static final long REFILL_PERIOD_MICROS = 10_000;
    /** The share of the rate limit that applies without a backlog. */
    private static final double MIN_RATE_SHARE = 0.2;

    /** A file system that discards freed blocks stalls while it frees many. */
    private static final long DELETED_BYTES_PER_SECOND = 32 * MIB;

    private static final long DELETION_CHUNK_BYTES = 4 * MIB;
    /** With more than this waiting, files are deleted at once. */
    private static final long MAX_UNDELETED_BYTES = 512 * MIB;

    /** Scales the write buffer and the time between flushes. */
    final double flushScale = ThreadLocalRandom.current().nextDouble(0.7, 1);

    final int level0CompactionFiles =
            MIN_LEVEL0_COMPACTION_FILES + ThreadLocalRandom.current().nextInt(3);

    private final long maxBytesPerSecond;
    private final RateLimiter rateLimiter;
    private final SstFileManager fileManager;
    private int waiterCount;

    BackgroundPacing(RocksResources resources, DBOptions options, long maxBytesPerSecond) throws RocksDBException {
        this.maxBytesPerSecond = maxBytesPerSecond;
        this.rateLimiter = resources.register(new RateLimiter(maxBytesPerSecond, REFILL_PERIOD_MICROS));
        this.fileManager = resources.register(
                new SstFileManager(Env.getDefault(), null, DELETED_BYTES_PER_SECOND, 0, DELETION_CHUNK_BYTES));
        startThreads(
                Priority.HIGH,
                FLUSH_THREAD_COUNT,
                ThreadPriority.createLoweredFactory("rocksdb", FLUSH_NICE_INCREMENT));
        startThreads(Priority.LOW, COMPACTION_THREAD_COUNT, ThreadPriority.createBackgroundFactory("rocksdb"));
        options.setMaxBackgroundJobs(FLUSH_THREAD_COUNT + COMPACTION_THREAD_COUNT)
                .setRateLimiter(rateLimiter)
                .setSstFileManager(fileManager);
    }

    /** Starts a pool that all stores of the process share, unless it runs. It inherits the priority of a thread from {@code factory}. */
    private static void startThreads(Priority pool, int threadCount, ThreadFactory factory) {
        Thread starter = factory.newThread(() -> Env.getDefault().setBackgroundThreads(threadCount, pool));
        starter.start();
        Uninterruptibles.joinUninterruptibly(starter);
    }

    /** Sets the write rate for {@code backlog}, from 0 to 1. */
    synchronized void adjust(double backlog) {
        double share = waiterCount > 0 ? 1 : Math.max(MIN_RATE_SHARE, backlog);
        rateLimiter.setBytesPerSecond((long) (maxBytesPerSecond * share));
        fileManager.setMaxTrashDBRatio((double) MAX_UNDELETED_BYTES / (double) Math.max(1, fileManager.getTotalSize()));
    }

    /** Permits the full rate until {@link #removeWaiter()}, for a caller that waits for a flush. */
    synchronized void addWaiter() {
        waiterCount++;
        adjust(1);
    }

    synchronized void removeWaiter() {
        waiterCount--;
    }
}
