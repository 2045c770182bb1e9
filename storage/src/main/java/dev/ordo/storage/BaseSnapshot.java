package dev.ordo.storage;

import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.ReadTier;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** The state in RocksDB at one seqno, read through the caches. It lies under the overlay's generations. */
final class BaseSnapshot {
    private static final int POOL_SLOTS_PER_MODE = 64;
    /** Skipping more deleted or outdated rows in one step would hold up an event loop like a disk read. */
    private static final int MAX_NON_BLOCKING_SKIP_COUNT = 1000;

    /** What all base snapshots of a store share. */
    record Context(
            RocksDatabase database,
            RangeCache rangeCache,
            RowCache rowCache,
            LongAdder getCount,
            LongAdder wouldBlockCount) {
        Context(RocksDatabase database, RowCache rowCache) {
            this(database, new RangeCache(), rowCache, new LongAdder(), new LongAdder());
        }
    }

    final long seqno;
    private final Context context;
    private final org.rocksdb.Snapshot snapshot;
    private final ReadOptions blockingOptions;
    private final ReadOptions nonBlockingOptions;
    /** Idle iterators, by read mode and thread. */
    private final AtomicReferenceArray<@Nullable RocksIteratorHandle> pool =
            new AtomicReferenceArray<>(2 * POOL_SLOTS_PER_MODE);

    /** Captures RocksDB's current state, which is the state at {@code seqno}. */
    BaseSnapshot(Context context, long seqno) {
        this.context = context;
        this.seqno = seqno;
        this.snapshot = context.database().db.getSnapshot();
        this.blockingOptions = new ReadOptions().setSnapshot(snapshot);
        this.nonBlockingOptions = new ReadOptions()
                .setSnapshot(snapshot)
                .setReadTier(ReadTier.BLOCK_CACHE_TIER)
                .setMaxSkippableInternalKeys(MAX_NON_BLOCKING_SKIP_COUNT);
    }

    /**
     * Returns the row of {@code key} for a reader at {@code readerSeqno} whose generations do not hold the key. A miss
     * enters the row cache if {@code alwaysCache} is set, or if it repeats.
     */
    @SuppressWarnings("ReferenceEquality") // MISS is a sentinel.
    @Nullable
    VersionedValue get(byte[] key, long hash, long readerSeqno, ReadMode mode, boolean alwaysCache) {
        VersionedValue row = context.rangeCache().get(key, readerSeqno);
        return row != RangeCache.MISS ? row : getOutsideRangeCache(key, hash, mode, alwaysCache);
    }

    private @Nullable VersionedValue getOutsideRangeCache(byte[] key, long hash, ReadMode mode, boolean alwaysCache) {
        RowCache rowCache = context.rowCache();
        RowCache.Entry cached = rowCache.find(key, hash, seqno);
        if (cached != null) {
            return cached.row();
        }
        context.getCount().increment();
        byte[] encoded;
        try {
            encoded = context.database().db.get(getOptions(mode), key);
        } catch (RocksDBException e) {
            throw translateFailure(e);
        }
        VersionedValue row = encoded == null ? null : RowFormat.decode(encoded, encoded.length);
        if (alwaysCache || rowCache.recordMiss(hash)) {
            rowCache.put(key, hash, row, seqno);
        }
        return row;
    }

    void prefetch(byte[] key) {
        get(key, Keys.computeHash(key), Long.MAX_VALUE, ReadMode.BLOCKING, true);
    }

    RangeCache getRangeCache() {
        return context.rangeCache();
    }

    /** Returns an iterator that accepts the upper bound {@code to}, which is null or not empty. */
    RocksIteratorHandle acquireIterator(byte @Nullable [] to, ReadMode mode, boolean fillsCache) {
        int boundCapacity = to == null ? 0 : Math.max(to.length, RocksIteratorHandle.POOLED_BOUND_BYTES);
        RocksIteratorHandle pooled = RocksIteratorHandle.isPoolable(boundCapacity, fillsCache)
                ? pool.getAndSet(getPoolSlot(mode), null)
                : null;
        return pooled != null
                ? pooled
                : new RocksIteratorHandle(context.database().db, getOptions(mode), boundCapacity, fillsCache);
    }

    void releaseIterator(RocksIteratorHandle iterator, ReadMode mode) {
        if (!iterator.isPoolable() || !pool.compareAndSet(getPoolSlot(mode), null, iterator)) {
            iterator.close();
        }
    }

    /** Closes the pooled iterators, which pin RocksDB's write buffers and files. */
    void closeIdleIterators() {
        for (int slot = 0; slot < pool.length(); slot++) {
            RocksIteratorHandle iterator = pool.get(slot) == null ? null : pool.getAndSet(slot, null);
            if (iterator != null) {
                iterator.close();
            }
        }
    }

    RuntimeException translateFailure(RocksDBException failure) {
        if (failure.getStatus() != null && failure.getStatus().getCode() == Status.Code.Incomplete) {
            context.wouldBlockCount().increment();
            return WouldBlockException.INSTANCE;
        }
        return context.database().createFailure("read from", failure);
    }

    /** Frees the native resources. No reader may use this snapshot any longer. */
    void release() {
        closeIdleIterators();
        blockingOptions.close();
        nonBlockingOptions.close();
        context.database().db.releaseSnapshot(snapshot);
    }

    private ReadOptions getOptions(ReadMode mode) {
        return mode == ReadMode.BLOCKING ? blockingOptions : nonBlockingOptions;
    }

    private static int getPoolSlot(ReadMode mode) {
        int threadSlot = (int) Thread.currentThread().threadId() & (POOL_SLOTS_PER_MODE - 1);
        return mode == ReadMode.BLOCKING ? threadSlot : POOL_SLOTS_PER_MODE + threadSlot;
    }
}
