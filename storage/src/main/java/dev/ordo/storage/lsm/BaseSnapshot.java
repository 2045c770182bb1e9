package dev.ordo.storage.lsm;

import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Keys;
import dev.ordo.storage.VersionedValue;
import dev.ordo.storage.WouldBlockException;
import dev.ordo.storage.cache.EmptyRanges;
import dev.ordo.storage.cache.RangeCache;
import dev.ordo.storage.cache.RowCache;
import dev.ordo.storage.rocksdb.RocksDatabase;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** The state of the memtables and table files at one seqno, read through the caches. It lies under the overlay's generations. */
public final class BaseSnapshot {
    /** What all base snapshots of a store share. */
    public record Context(
            RocksDatabase database,
            LsmTree tree,
            RangeCache rangeCache,
            RowCache rowCache,
            LongAdder getCount,
            LongAdder wouldBlockCount) {
        public Context(RocksDatabase database, LsmTree tree, RowCache rowCache) {
            this(database, tree, new RangeCache(), rowCache, new LongAdder(), new LongAdder());
        }
    }

    private static final int MAX_PREFETCHED_ROW_COUNT = 256;

    public final long seqno;
    private final Context context;
    private final TreeSnapshot snapshot;
    private final EmptyRanges emptyRanges = new EmptyRanges();

    /** Captures the tree's current state, which is the state at {@code seqno}. */
    public BaseSnapshot(Context context, long seqno) {
        this.context = context;
        this.seqno = seqno;
        this.snapshot = context.tree().flusher.createSnapshot(seqno);
    }

    /**
     * Returns the row of {@code key} for a reader at {@code readerSeqno} whose generations do not hold the key. A miss
     * enters the row cache if {@code alwaysCache} is set, or if it repeats.
     */
    @SuppressWarnings("ReferenceEquality") // MISS is a sentinel.
    public @Nullable VersionedValue get(
            byte[] key, long hash, long readerSeqno, BlockingMode mode, boolean alwaysCache) {
        VersionedValue row = context.rangeCache().get(key, readerSeqno);
        if (row != RangeCache.MISS) {
            return row;
        }
        row = getOutsideRangeCache(key, hash, mode, alwaysCache);
        // The filters answer for absent keys, as of a unique index, at less than the cost of keeping their pages
        // current.
        if (row != null) {
            context.rangeCache().requestLoad(new RangeCache.LoadRequest(key, false, false));
        }
        return row;
    }

    private @Nullable VersionedValue getOutsideRangeCache(
            byte[] key, long hash, BlockingMode mode, boolean alwaysCache) {
        RowCache rowCache = context.rowCache();
        RowCache.Entry cached = rowCache.find(key, hash, seqno);
        if (cached != null) {
            return cached.row();
        }
        context.getCount().increment();
        VersionedValue row;
        try {
            row = context.tree().get(key, hash, snapshot, mode);
        } catch (WouldBlockException e) {
            context.wouldBlockCount().increment();
            throw e;
        }
        if (alwaysCache || rowCache.recordMiss(hash)) {
            rowCache.put(key, hash, row, seqno);
        }
        return row;
    }

    public void prefetch(byte[] key) {
        get(key, Keys.computeHash(key), Long.MAX_VALUE, BlockingMode.BLOCKING, true);
    }

    public void prefetchRange(byte[] from, byte[] to) {
        try (BaseCursor cursor = new BaseCursor(this, from, to, false, Long.MAX_VALUE, BlockingMode.BLOCKING)) {
            boolean hasRow = Keys.isBelow(from, to);
            for (int count = 0; hasRow && count < MAX_PREFETCHED_ROW_COUNT; count++) {
                hasRow = cursor.readNextRow() != null;
            }
        }
    }

    public RangeCache getRangeCache() {
        return context.rangeCache();
    }

    /** Opens a cursor that bypasses the range cache. */
    public TreeCursor scanTree(
            byte[] from, byte @Nullable [] to, boolean reverse, BlockingMode mode, boolean fillsCache) {
        return new TreeCursor(
                context,
                context.tree(),
                snapshot,
                List.of(),
                new TreeCursor.Scan(from, to, reverse, mode, fillsCache),
                emptyRanges);
    }

    /** Opens a blocking cursor over {@code upperRuns} and this snapshot, behind {@code lastKey} unless that is null. */
    public TreeCursor resumeScan(
            List<SortedRun> upperRuns, byte[] from, byte @Nullable [] to, boolean reverse, byte @Nullable [] lastKey) {
        var scan = new TreeCursor.Scan(from, to, reverse, BlockingMode.BLOCKING, true);
        return new TreeCursor(
                context,
                context.tree(),
                snapshot,
                upperRuns,
                lastKey == null ? scan : scan.resumeAfter(lastKey),
                new EmptyRanges());
    }

    /** Frees the native resources. No reader may use this snapshot any longer. */
    public void release() {
        context.tree().flusher.releaseSnapshot(snapshot);
    }
}
