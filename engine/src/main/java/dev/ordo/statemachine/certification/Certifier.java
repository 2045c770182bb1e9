package dev.ordo.statemachine.certification;

import dev.ordo.sql.catalog.CatalogKeys;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Cursor;
import dev.ordo.storage.StoreWriter;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Checks read sets against the current state. The answer depends on the stored rows alone: the store's index of recent
 * writes only lets it skip rows that cannot have changed.
 */
public final class Certifier {
    private final StoreWriter state;
    private @Nullable ChangedKeys changedKeys;
    private boolean ignoresCatalog;

    public Certifier(StoreWriter state) {
        this.state = state;
    }

    /** Forgets the change logs that the previous transaction has read. With ignoresCatalog, the catalog's version counts as unchanged. */
    public void beginTransaction(boolean ignoresCatalog) {
        this.ignoresCatalog = ignoresCatalog;
        changedKeys = null;
    }

    /** Returns the first of reads whose result has changed since snapshotSeqno, or null. */
    public @Nullable Read findChangedRead(List<Read> reads, long snapshotSeqno) {
        for (int i = 0; i < reads.size(); i++) {
            if (hasChanged(reads.get(i), snapshotSeqno)) {
                return reads.get(i);
            }
        }
        return null;
    }

    /** Returns whether the result of read has changed since snapshotSeqno. */
    public boolean hasChanged(Read read, long snapshotSeqno) {
        if (ignoresCatalog && CatalogKeys.isVersionKey(read.key())) {
            return false;
        }
        if (read.kind() == Read.Kind.WATCHED_RANGE) {
            changedKeys = changedKeys != null ? changedKeys : new ChangedKeys(state, BlockingMode.BLOCKING);
            return !changedKeys.isUnchanged(read);
        }
        boolean mayHaveChanged = read.kind() == Read.Kind.RANGE
                ? state.mayHaveChanged(read.key(), read.end(), snapshotSeqno)
                : read.isPointRead() && state.mayHaveChanged(read.key(), snapshotSeqno);
        return mayHaveChanged && !read.isUnchanged(state, snapshotSeqno, BlockingMode.BLOCKING);
    }

    /** Returns whether range holds another number of rows than at snapshotSeqno. */
    public boolean hasRowCountChanged(Read range, long snapshotSeqno) {
        return state.mayHaveChanged(range.key(), range.end(), snapshotSeqno) && !range.hasSameRowCount(state);
    }

    /** As {@link #findChangedRead}, for reads in key order. A bulk insert into an empty range costs one seek. */
    public @Nullable Read findChangedSortedRead(List<Read> reads, long snapshotSeqno) {
        // Between two tables or indexes there may be any number of deleted rows.
        if (!reads.isEmpty()
                && TableWatches.getStorageId(reads.getFirst().key())
                        == TableWatches.getStorageId(reads.getLast().key())
                && reads.stream().allMatch(read -> read.kind() == Read.Kind.ABSENT)) {
            byte[] lastKey = reads.getLast().key();
            byte[] end = Arrays.copyOf(lastKey, lastKey.length + 1);
            try (Cursor rows = state.scan(reads.getFirst().key(), end, false, BlockingMode.BLOCKING)) {
                if (!rows.next()) {
                    return null;
                }
            }
        }
        return findChangedRead(reads, snapshotSeqno);
    }
}
