package dev.ordo.storage.lsm;

import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Keys;
import dev.ordo.storage.cache.Page;
import dev.ordo.storage.cache.PageDirectory;
import dev.ordo.storage.cache.RangeCache;
import dev.ordo.storage.cache.RangeCacheUpdater;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Fills the gaps of a {@link RangeCache} from RocksDB, in a limited share of the write-behind thread's time. Of a small
 * store it loads the gaps that readers met, and then all others in key order. Of a large one it loads only around keys
 * that were missed twice or that lie among deletion markers, since a range that is read once does not repay its load.
 */
public final class RangeLoader {
    /** A store is small if the cache is at least this many times the size of its compressed files. */
    private static final int SMALL_STORE_SIZE_RATIO = 2;
    /** While the store is small and the cache has spare room, a load reads this many pages each way instead of one. */
    private static final int READAHEAD_PAGE_COUNT = 8;

    private static final int MISS_TAG_COUNT = 1 << 18;

    /** Loads take at most one part in this many of the time while they fill the cache from a small store. */
    private static final int SMALL_STORE_COST = 2;

    private static final int LARGE_STORE_COST = 8;
    private static final int EVICTING_COST = 32;

    private static final long MAX_BUDGET_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /**
     * The rows that were read in one direction.
     *
     * @param bound the key up to which there are no other rows
     * @param largeRowKey the key of the row that ended the read because no page can hold it
     */
    private record LoadedRows(List<Page.Row> rows, byte @Nullable [] bound, byte @Nullable [] largeRowKey) {}

    private final RangeCache cache;
    private final RangeCacheUpdater updater;
    private final long cacheBytes;
    /** A tag of the key that last missed in each slot. */
    private final short[] missTags = new short[MISS_TAG_COUNT];

    private boolean isStoreSmall;

    /** The key at which preloading continues, or null. */
    private byte @Nullable [] preloadKey = new byte[0];
    /** Loads have used their share of the time up to this instant. */
    private long budgetNanos = System.nanoTime();

    public RangeLoader(RangeCache cache, RangeCacheUpdater updater, long cacheBytes) {
        this.cache = cache;
        this.updater = updater;
        this.cacheBytes = cacheBytes;
    }

    /**
     * Loads ranges until their share of the time is used, or {@code shouldStop} holds.
     *
     * @param base the snapshot of exactly the generations that the cache reflects
     */
    public void loadRanges(BaseSnapshot base, long tableFileBytes, BooleanSupplier shouldStop) {
        if (cacheBytes < Page.SIZE_BYTES) {
            return;
        }
        isStoreSmall = tableFileBytes <= cacheBytes / SMALL_STORE_SIZE_RATIO;
        long firstNanos = System.nanoTime();
        budgetNanos = Math.max(budgetNanos, firstNanos - MAX_BUDGET_NANOS);
        for (long startNanos = firstNanos; budgetNanos < firstNanos && !shouldStop.getAsBoolean(); ) {
            RangeCache.LoadRequest request = cache.pollLoadRequest();
            int cost = isStoreSmall ? SMALL_STORE_COST : LARGE_STORE_COST;
            if (request != null) {
                if ((isStoreSmall || request.isUrgent() || recordMiss(request.key())) && !loadAround(request, base)) {
                    cost = EVICTING_COST;
                }
            } else if (preloadKey != null) {
                preloadKey = mayReadAhead() ? preloadFrom(preloadKey, base) : null;
            } else {
                return;
            }
            long endNanos = System.nanoTime();
            budgetNanos += (endNanos - startNanos) * cost;
            startNanos = endNanos;
        }
    }

    private boolean mayReadAhead() {
        return isStoreSmall && updater.hasSpareRoom();
    }

    /** Returns whether {@code key} also caused its slot's previous miss. */
    private boolean recordMiss(byte[] key) {
        long hash = Keys.computeHash(key);
        int slot = (int) hash & (MISS_TAG_COUNT - 1);
        short tag = (short) (hash >>> Integer.SIZE | 1);
        boolean isRepeated = missTags[slot] == tag;
        missTags[slot] = tag;
        return isRepeated;
    }

    /** Returns false if the load evicted pages or met a large row, so that further ones are of doubtful use. */
    private boolean loadAround(RangeCache.LoadRequest request, BaseSnapshot base) {
        byte[] key = request.key();
        PageDirectory directory = cache.getDirectory();
        if (directory.findCovering(key, request.below()) != null) {
            return true;
        }
        Page previous = directory.findPrevious(key, false);
        byte[] gapFrom = previous == null || previous.to == null ? new byte[0] : previous.to;
        LoadedRows lower = readRows(base, gapFrom, key, true);
        LoadedRows upper = readRows(base, key, findGapEnd(key), false);
        byte[] from = lower.bound() == null ? gapFrom : lower.bound();
        List<Page.Row> rows = new ArrayList<>(lower.rows().reversed());
        rows.addAll(upper.rows());
        return Keys.isBelow(from, upper.bound())
                && updater.addRange(rows, from, upper.bound(), base.seqno)
                && lower.largeRowKey() == null
                && upper.largeRowKey() == null;
    }

    /** Loads or skips a range that starts at {@code key}, and returns its end. */
    private byte @Nullable [] preloadFrom(byte[] key, BaseSnapshot base) {
        Page page = cache.getDirectory().findCovering(key, false);
        if (page != null) {
            return page.to;
        }
        LoadedRows loaded = readRows(base, key, findGapEnd(key), false);
        byte[] largeRowKey = loaded.largeRowKey();
        if (largeRowKey == null || RangeCacheUpdater.sumBytes(loaded.rows()) >= RangeCacheUpdater.UNDERFLOW_BYTES) {
            updater.addRange(loaded.rows(), key, loaded.bound(), base.seqno);
        }
        return largeRowKey == null ? loaded.bound() : Keys.getSuccessor(largeRowKey);
    }

    private byte @Nullable [] findGapEnd(byte[] key) {
        Page next = cache.getDirectory().findNext(key);
        return next == null ? null : next.from;
    }

    /** Reads one load's worth of rows from one end of {@code [from, to)}. */
    private LoadedRows readRows(BaseSnapshot base, byte[] from, byte @Nullable [] to, boolean reverse) {
        List<Page.Row> rows = new ArrayList<>();
        int remainingBytes = RangeCacheUpdater.PLANNED_BYTES * (mayReadAhead() ? READAHEAD_PAGE_COUNT : 1);
        try (TreeCursor cursor = base.scanTree(from, to, reverse, BlockingMode.BLOCKING, false)) {
            while (cursor.next()) {
                Page.Row row = new Page.Row(cursor.getKey(), cursor.getRow());
                if (!row.isCacheable() || (remainingBytes -= row.getSizeBytes()) < 0) {
                    byte[] lowestKey = rows.isEmpty() ? to : rows.getLast().key();
                    return new LoadedRows(
                            rows,
                            reverse ? lowestKey : RangeCacheUpdater.getBoundBelow(row.key()),
                            row.isCacheable() ? null : row.key());
                }
                rows.add(row);
            }
        }
        return new LoadedRows(rows, reverse ? from : to, null);
    }
}
