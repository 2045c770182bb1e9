package dev.ordo.transaction.record;

import dev.ordo.engine.SiteServices;
import dev.ordo.storage.BlockingMode;
import java.util.concurrent.TimeUnit;

/** Moves a transaction's snapshot to the latest state while everything that it has read is unchanged. */
public final class SnapshotAdvance {
    private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** The limit on the rows that one attempt reads again: about a millisecond. */
    private static final int MAX_CHECKED_ROW_COUNT = 2000;

    private final SiteServices site;
    private long lastAttemptNanos;
    private boolean hasChangedRead;

    public SnapshotAdvance(SiteServices site, long snapshotNanos) {
        this.site = site;
        this.lastAttemptNanos = snapshotNanos;
    }

    public boolean isDue(long nowNanos) {
        return nowNanos - lastAttemptNanos >= INTERVAL_NANOS;
    }

    public boolean isPossible(RecordingTransaction transaction) {
        return !hasChangedRead
                && transaction.canMoveSnapshot()
                && transaction.getReads().size() + transaction.getRangeRowCount() <= MAX_CHECKED_ROW_COUNT;
    }

    /** Returns whether the snapshot has moved. Call it between statements. */
    public boolean tryAdvance(RecordingTransaction transaction, BlockingMode mode) {
        if (!isPossible(transaction)) {
            return false;
        }
        hasChangedRead = !transaction.tryMoveSnapshot(mode);
        lastAttemptNanos = site.scheduler.getNanoTime();
        return !hasChangedRead;
    }
}
