package dev.ordo.storage;

import java.time.Duration;

/**
 * The local settings of a {@link dev.ordo.storage.persistent.RocksStore}. None of them affects a result.
 *
 * @param blockCacheBytes the native cache of uncompressed blocks
 * @param rangeCacheBytes the native cache of whole key ranges
 * @param rowCacheBytes the heap cache of single rows
 * @param overlayBytes the heap for rows not yet in a memtable. The write pressure reaches 1 at this size, and the writer
 *     blocks at twice this size. Old snapshots may pin as much again before they expire
 * @param writeBufferBytes the native memory of one memtable. Each
 *     compaction of level 0 rewrites most of the next level, so large buffers divide that work
 * @param backgroundBytesPerSecond the limit on flush and compaction writes, which keeps log fsyncs fast. Without a
 *     backlog, a fifth of it applies
 * @param generationInterval how long the overlay collects rows for one copy to the memtable
 * @param flushInterval the longest time between flushes, which bounds the log that a restart applies again. Under heavy writes a quarter of it applies
 */
public record StoreOptions(
        long blockCacheBytes,
        long rangeCacheBytes,
        long rowCacheBytes,
        long overlayBytes,
        long writeBufferBytes,
        long backgroundBytesPerSecond,
        Duration generationInterval,
        Duration flushInterval) {
    private static final long MIB = 1 << 20;

    /** Returns the defaults for native caches of {@code cacheBytes} in all; the heap budgets follow the maximum heap. */
    public static StoreOptions createDefault(long cacheBytes) {
        long heapBytes = Runtime.getRuntime().maxMemory();
        return new StoreOptions(
                Math.min(cacheBytes / 8, 256 * MIB),
                cacheBytes / 8 * 5,
                Math.min(heapBytes / 16, 128 * MIB),
                Math.min(heapBytes / 8, 512 * MIB),
                Math.clamp(cacheBytes / 16, 48 * MIB, 256 * MIB),
                200 * MIB,
                Duration.ofMillis(100),
                Duration.ofSeconds(30));
    }

    /**
     * Returns these options for a store of {@code tableFileBytes}. If the range cache can hold only a small part of it,
     * most of that memory is left to the page cache, which holds rows compressed.
     */
    public StoreOptions adaptToStoreSize(long tableFileBytes) {
        return new StoreOptions(
                blockCacheBytes,
                tableFileBytes > rangeCacheBytes
                        ? Math.max(rangeCacheBytes / 16, Math.min(rangeCacheBytes / 4, 32 * MIB))
                        : rangeCacheBytes,
                rowCacheBytes,
                overlayBytes,
                writeBufferBytes,
                backgroundBytesPerSecond,
                generationInterval,
                flushInterval);
    }
}
