package dev.ordo.storage.persistent;

import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Cursor;
import dev.ordo.storage.Keys;
import dev.ordo.storage.Snapshot;
import dev.ordo.storage.VersionedValue;
import dev.ordo.storage.cache.Page;
import dev.ordo.storage.cache.RangeCache;
import dev.ordo.storage.cache.RowCache;
import dev.ordo.storage.lsm.BaseSnapshot;
import dev.ordo.storage.lsm.LsmTree;
import dev.ordo.storage.lsm.TreeCursor;
import java.util.Arrays;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Compares the range cache and the row cache with the rows below them, in steps, and checks the table files' indexes. It adds nothing to them. One thread uses it. */
public final class CacheVerifier {
    /** What one lookup in the table files counts toward a step's size. */
    private static final int LOOKUP_BYTES = 4096;

    private final Supplier<LayeredSnapshot> snapshots;
    private final LsmTree tree;
    private final RangeCache rangeCache;
    private final RowCache rowCache;

    /** Null once all pages of this pass are verified. */
    private byte @Nullable [] nextPageKey = {};

    private int nextSlot;

    CacheVerifier(Supplier<LayeredSnapshot> snapshots, LsmTree tree, RangeCache rangeCache, RowCache rowCache) {
        this.snapshots = snapshots;
        this.tree = tree;
        this.rangeCache = rangeCache;
        this.rowCache = rowCache;
    }

    /** Verifies about the next {@code maxBytes} of the caches. Returns a key at or shortly before a difference, or null. */
    public byte @Nullable [] findWrongKey(long maxBytes) {
        if (isPassComplete()) {
            nextPageKey = new byte[0];
            nextSlot = 0;
        }
        if (nextPageKey != null && nextPageKey.length == 0) {
            // The snapshot keeps the store open.
            try (Snapshot _ = snapshots.get()) {
                byte[] key = tree.findDamagedIndex();
                if (key != null) {
                    return key;
                }
            }
        }
        for (long byteCount = 0; byteCount < maxBytes && !isPassComplete(); ) {
            if (nextPageKey != null) {
                Page page = rangeCache.getDirectory().findNext(nextPageKey);
                nextPageKey = page == null ? null : Keys.getSuccessor(page.from);
                byteCount += Page.SIZE_BYTES + LOOKUP_BYTES;
                if (page != null && !isPageCorrect(page)) {
                    return page.from;
                }
            } else {
                RowCache.Entry entry = rowCache.getEntry(nextSlot++);
                byteCount += entry == null ? 0 : LOOKUP_BYTES;
                if (entry != null && !(entry.isIntact() && isEntryCorrect(entry))) {
                    return entry.key();
                }
            }
        }
        return null;
    }

    /** Returns whether the next step starts at the beginning again. */
    public boolean isPassComplete() {
        return nextSlot == rowCache.getSlotCount();
    }

    /** Reads the page as clients do, since only a snapshot knows which of its rows are too new or are overridden. */
    private boolean isPageCorrect(Page page) {
        boolean wasReferenced = page.isReferenced;
        byte[] endKey = page.to == null ? createKeyAboveCachedRows() : page.to;
        try (Snapshot snapshot = snapshots.get();
                Cursor cached = snapshot.scan(page.from, endKey, false, BlockingMode.BLOCKING);
                Cursor stored = snapshot.scan(page.from, null, false, BlockingMode.BLOCKING)) {
            long version = page.beginRead();
            if (version != Page.LOCKED && !page.hasOnlyIntactRows() && page.isUnchanged(version)) {
                return false;
            }
            while (stored.next() && Keys.isBelow(stored.getKey(), endKey)) {
                VersionedValue row = new VersionedValue(stored.getValue(), stored.getSeqno());
                if (!cached.next()
                        || !Arrays.equals(cached.getKey(), stored.getKey())
                        || !areEqual(row, new VersionedValue(cached.getValue(), cached.getSeqno()))
                        || !areEqual(row, snapshot.get(stored.getKey(), BlockingMode.BLOCKING))) {
                    return false;
                }
            }
            return !cached.next();
        } finally {
            page.isReferenced = wasReferenced;
        }
    }

    private boolean isEntryCorrect(RowCache.Entry entry) {
        try (LayeredSnapshot snapshot = snapshots.get()) {
            BaseSnapshot base = snapshot.layers().base;
            RowCache.Entry served = rowCache.find(entry.key(), Keys.computeHash(entry.key()), base.seqno);
            if (served == null) {
                return true;
            }
            try (TreeCursor stored =
                    base.scanTree(entry.key(), Keys.getSuccessor(entry.key()), false, BlockingMode.BLOCKING, false)) {
                return areEqual(served.row(), stored.next() ? stored.getRow() : null);
            }
        }
    }

    private static boolean areEqual(@Nullable VersionedValue first, @Nullable VersionedValue second) {
        if (first == null || second == null) {
            return first == null && second == null;
        }
        return first.seqno() == second.seqno() && Arrays.equals(first.value(), second.value());
    }

    private static byte[] createKeyAboveCachedRows() {
        byte[] key = new byte[Page.MAX_ROW_BYTES + 1];
        Arrays.fill(key, (byte) -1);
        return key;
    }
}
