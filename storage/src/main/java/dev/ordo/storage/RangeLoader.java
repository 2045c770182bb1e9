package dev.ordo.storage;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Fills the gaps of a {@link RangeCache} from RocksDB, in a limited share of the write-behind thread's time: those that
 * readers met, and after them, if the store is small, all others in key order.
 */
final class RangeLoader {
    /** While the cache has spare room, a load reads this many pages in each direction instead of one. */
    private static final int READAHEAD_PAGE_COUNT = 8;
    /** A store is preloaded if the cache is at least this many times the size of its compressed files. */
    private static final int PRELOAD_SIZE_RATIO = 4;

    /** Loads take at most one part in this many of the time while they fill the cache. */
    private static final int FILLING_COST = 2;
    /** The same once they evict pages, which gains nothing if reads are uniform over more data than the cache holds. */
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
    private final boolean isEnabled;

    /** The key at which preloading continues, or null. */
    private byte @Nullable [] preloadKey;
    /** Loads have used their share of the time up to this instant. */
    private long budgetNanos = System.nanoTime();

    RangeLoader(RangeCache cache, RangeCacheUpdater updater, long cacheBytes, long tableFileBytes) {
        this.cache = cache;
        this.updater = updater;
        this.isEnabled = cacheBytes >= Page.SIZE_BYTES;
        this.preloadKey = tableFileBytes <= cacheBytes / PRELOAD_SIZE_RATIO ? new byte[0] : null;
    }

    /**
     * Loads ranges until their share of the time is used, or {@code shouldStop} holds.
     *
     * @param base the snapshot of exactly the generations that the cache reflects
     */
    void loadRanges(BaseSnapshot base, BooleanSupplier shouldStop) {
        long firstNanos = System.nanoTime();
        budgetNanos = Math.max(budgetNanos, firstNanos - MAX_BUDGET_NANOS);
        for (long startNanos = firstNanos; isEnabled && budgetNanos < firstNanos && !shouldStop.getAsBoolean(); ) {
            RangeCache.LoadRequest request = cache.pollLoadRequest();
            int cost = FILLING_COST;
            if (request != null) {
                cost = loadAround(request, base) ? FILLING_COST : EVICTING_COST;
            } else if (preloadKey != null) {
                preloadKey = updater.hasSpareRoom() ? preloadFrom(preloadKey, base) : null;
            } else {
                return;
            }
            long endNanos = System.nanoTime();
            budgetNanos += (endNanos - startNanos) * cost;
            startNanos = endNanos;
        }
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
        int remainingBytes = RangeCacheUpdater.PLANNED_BYTES * (updater.hasSpareRoom() ? READAHEAD_PAGE_COUNT : 1);
        try (RocksCursor cursor = new RocksCursor(base, from, to, reverse, ReadMode.BLOCKING, false)) {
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
