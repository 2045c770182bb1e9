package dev.ordo.storage.persistent;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.ordo.storage.StorageException;
import dev.ordo.storage.lsm.LsmTree;
import dev.ordo.storage.lsm.TreeFlusher;
import dev.ordo.storage.platform.BacklogPriority;
import dev.ordo.storage.rocksdb.RocksDatabase;
import dev.ordo.storage.rocksdb.RocksResources;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The thread that flushes sealed memtables, as far as the log holds their entries durably. No other thread of the store
 * waits for the log or for a write to the disk.
 */
final class FlushThread implements Runnable {
    private static final Logger LOG = LoggerFactory.getLogger(FlushThread.class);
    private static final long IDLE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long MAX_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long DISK_FULL_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final int NICE_INCREMENT = 5;

    final BacklogPriority priority = new BacklogPriority();
    private final RocksDatabase database;
    private final LsmTree tree;
    private final TreeFlusher flusher;
    private final Runnable progressListener;
    private final Consumer<Throwable> failureListener;
    private final AtomicLong durableLogSeqno;
    private final Thread thread;
    private final boolean waitsForDiskSpace;

    /** How long a flush waits for the log, and for the end of the snapshots that would split its file. */
    private final long maxDelayNanos;

    private volatile boolean stopping;
    private volatile @Nullable String diskFullMessage;

    FlushThread(
            RocksDatabase database,
            LsmTree tree,
            Duration flushInterval,
            boolean waitsForDiskSpace,
            Runnable progressListener,
            Consumer<Throwable> failureListener) {
        this.database = database;
        this.waitsForDiskSpace = waitsForDiskSpace;
        this.tree = tree;
        this.flusher = tree.flusher;
        this.progressListener = progressListener;
        this.failureListener = failureListener;
        this.durableLogSeqno = new AtomicLong(flusher.getFlushedSeqno());
        this.maxDelayNanos = Math.min(MAX_DELAY_NANOS, flushInterval.toNanos() / 4);
        this.thread = priority.createFactory("ordo-flush", NICE_INCREMENT).newThread(this);
    }

    void start() {
        thread.start();
    }

    /** Called after a memtable was sealed. */
    void wakeUp() {
        LockSupport.unpark(thread);
    }

    void advanceDurableLogSeqno(long seqno) {
        durableLogSeqno.accumulateAndGet(seqno, Math::max);
    }

    long getDurableLogSeqno() {
        return durableLogSeqno.get();
    }

    @Nullable
    String getDiskFullMessage() {
        return diskFullMessage;
    }

    /** Flushes all that the log permits, on the calling thread and at the full rate. */
    void flushNow() {
        database.runAtFullRate(() -> flusher.flush(durableLogSeqno.get()));
        progressListener.run();
    }

    void stop() {
        stopping = true;
        wakeUp();
        database.runAtFullRate(() -> Uninterruptibles.joinUninterruptibly(thread));
    }

    @Override
    public void run() {
        try {
            long readyNanos = System.nanoTime();
            while (!stopping) {
                List<Long> seqnos = tree.listUnflushedSeqnos();
                long seqno = seqnos.isEmpty() ? 0 : seqnos.getFirst();
                boolean isDue = System.nanoTime() - readyNanos >= maxDelayNanos
                        || (seqno <= durableLogSeqno.get()
                                && (seqnos.size() > 1
                                        || flusher.listSnapshotSeqnosBefore(seqno)
                                                .isEmpty()));
                boolean hasRoom = tree.getLevel0RunCount() < RocksResources.MAX_LEVEL0_RUNS;
                if (!flushUnlessDiskFull(isDue && hasRoom ? seqno : 0)) {
                    LockSupport.parkNanos(IDLE_NANOS);
                }
                readyNanos = isDue ? System.nanoTime() : readyNanos;
            }
        } catch (RuntimeException | Error e) {
            failureListener.accept(e);
        }
    }

    /** Returns whether the flushed seqno has advanced. On a full disk, RocksDB resumes by itself once there is space. */
    private boolean flushUnlessDiskFull(long maxSeqno) {
        long previousSeqno = flusher.getFlushedSeqno();
        try {
            database.rowWriter.checkBackgroundError();
            flusher.flush(Math.min(maxSeqno, durableLogSeqno.get()));
            if (maxSeqno > 0 || tree.listUnflushedSeqnos().isEmpty()) {
                diskFullMessage = null;
            }
        } catch (StorageException e) {
            if (!e.isDiskFull() || !waitsForDiskSpace) {
                throw e;
            }
            if (diskFullMessage == null) {
                LOG.error("The store waits for disk space: {}", e.getMessage());
            }
            diskFullMessage = e.getMessage();
            // A failed attempt takes the last free space from the log for a moment.
            do {
                LockSupport.parkNanos(DISK_FULL_RETRY_NANOS);
            } while (!stopping && !database.hasSpaceForFlush());
            if (!stopping) {
                database.rowWriter.checkResumable();
            }
        }
        if (flusher.getFlushedSeqno() == previousSeqno) {
            return false;
        }
        progressListener.run();
        return true;
    }
}
