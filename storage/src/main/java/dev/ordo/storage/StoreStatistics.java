package dev.ordo.storage;

/**
 * A {@link dev.ordo.storage.persistent.RocksStore}'s gauges and counters.
 *
 * @param overlayBytes the heap used by rows that are not yet in a memtable
 * @param diskBytes the size of the live table files
 * @param nativeMemoryBytes the range and block caches, the memtables, RocksDB's write buffers, and table indexes and filters
 * @param rocksGetCount point reads that neither the overlay nor a cache above RocksDB answered
 * @param wouldBlockCount non-blocking reads that were refused
 */
public record StoreStatistics(
        long overlayBytes,
        long rangeCacheBytes,
        long rowCacheBytes,
        long diskBytes,
        long nativeMemoryBytes,
        long pendingCompactionBytes,
        long rocksGetCount,
        long wouldBlockCount,
        double writePressure) {}
