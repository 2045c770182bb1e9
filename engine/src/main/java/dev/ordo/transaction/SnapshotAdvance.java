package dev.ordo.transaction;

import dev.ordo.statemachine.Read;
import dev.ordo.storage.ReadMode;
import dev.ordo.storage.Snapshot;
import java.util.concurrent.TimeUnit;

/** Moves a transaction's snapshot to the latest state while everything that it has read is unchanged. */
final class SnapshotAdvance {
    private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** The limit on the rows that one attempt reads again: about a millisecond. */
    private static final int MAX_CHECKED_ROW_COUNT = 2000;

    private final SiteServices site;
    private long lastAttemptNanos;
    private boolean isPinned;

    /** With isPinned, the snapshot never moves. */
    SnapshotAdvance(SiteServices site, long snapshotNanos, boolean isPinned) {
        this.site = site;
        this.lastAttemptNanos = snapshotNanos;
        this.isPinned = isPinned;
    }

    boolean isDue(long nowNanos) {
        return nowNanos - lastAttemptNanos >= INTERVAL_NANOS;
    }

    boolean isPossible(RecordingTransaction transaction) {
        return !isPinned
                && (transaction.isRecording() || !transaction.hasReadRows())
                && transaction.getOpenCursorCount() == 0
                && transaction.getReads().size() + transaction.getRangeRowCount() <= MAX_CHECKED_ROW_COUNT;
    }

    /** Returns whether the snapshot has moved. Call it between statements. */
    boolean tryAdvance(RecordingTransaction transaction, ReadMode mode) {
        if (!isPossible(transaction)) {
            return false;
        }
        Snapshot unused = site.store.acquireSnapshot();
        try {
            if (!transaction.isRecording() && !Read.isCatalogUnchanged(unused, transaction.getSnapshotSeqno(), mode)) {
                return false;
            }
            for (Read read : transaction.getReads()) {
                if (!read.isUnchanged(unused, transaction.getSnapshotSeqno(), mode)) {
                    isPinned = true;
                    return false;
                }
            }
            unused = transaction.replaceSnapshot(unused);
            lastAttemptNanos = site.scheduler.getNanoTime();
            return true;
        } finally {
            unused.close();
        }
    }
}
