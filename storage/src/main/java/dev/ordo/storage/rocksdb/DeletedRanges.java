package dev.ordo.storage.rocksdb;

import com.google.common.collect.EvictingQueue;
import dev.ordo.storage.RangeDeletion;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The latest range deletions that have left the overlay. Their space returns only when a compaction reaches them. Thread-safe. */
public final class DeletedRanges {
    /** A compaction keeps the rows that a snapshot still sees, and most snapshots are gone after this long. */
    private static final long MIN_AGE_NANOS = TimeUnit.SECONDS.toNanos(2);

    private record WrittenDeletion(RangeDeletion deletion, long writeNanos) {}

    private final Queue<WrittenDeletion> deletions = EvictingQueue.create(4096);

    public synchronized void addDeletion(RangeDeletion deletion) {
        deletions.add(new WrittenDeletion(deletion, System.nanoTime()));
    }

    /** Removes and returns the oldest deletion, if it is old enough for a compaction. */
    public synchronized @Nullable RangeDeletion pollDeletion() {
        WrittenDeletion oldest = deletions.peek();
        return oldest == null || System.nanoTime() - oldest.writeNanos() < MIN_AGE_NANOS
                ? null
                : deletions.remove().deletion();
    }
}
