package dev.ordo.storage;

/** The replicated state of one site. All methods are thread-safe. */
public interface Store extends AutoCloseable {
    /** Returns the latest published snapshot, without a lock or an allocation. The caller closes it. */
    Snapshot acquireSnapshot();

    /** Returns the seqno of the latest published snapshot: after opening, the seqno to resume after; 0 if new. */
    long getPublishedSeqno();

    /** Estimates the size of {@code [from, to)} in the table files and memtables. A store without files returns 0. */
    default long estimateStoredBytes(byte[] from, byte[] to) {
        return 0;
    }

    /** Returns the one writer. */
    StoreWriter getWriter();

    /** Returns an empty load for {@link StoreWriter#ingest}. The caller closes it. */
    default BulkLoad createBulkLoad() {
        return new HeapBulkLoad();
    }

    /** Loads {@code key}, or its absence, into memory so that the writer's next get is fast. May read the disk. */
    void prefetch(byte[] key);

    /** Loads the first blocks of {@code [from, to)} into memory, so that the writer's next short scan needs no disk. */
    default void prefetchRange(byte[] from, byte[] to) {}

    /**
     * Reports that the local log is durable through {@code seqno}, inclusive. Later entries are visible to readers
     * but never reach the disk, so that the stored state is never ahead of the log. Lower values are ignored.
     */
    void advanceDurableLogSeqno(long seqno);

    /** Returns the highest seqno that {@link #advanceDurableLogSeqno} has got, or {@link Long#MAX_VALUE} for a store without a disk. */
    default long getDurableLogSeqno() {
        return Long.MAX_VALUE;
    }

    /** Permits compressed values from now on. A store that has one is of format version 2, which 0.1 cannot open. */
    default void enableValueCompression() {}

    /** Permits flushes that write table files directly, and patches of large rows. The store is then of format version 3, which 0.3 cannot open. */
    default void enableDirectFlush() {}

    /** Returns the seqno, inclusive, through which the state survives a crash. The log is needed only after it. */
    long getFlushedSeqno();

    /** Returns 0 when the disk keeps up, rising to 1 where the unwritten data is at its bound. */
    double getWritePressure();

    /** As {@link #getWritePressure}, without one large entry. At 1, admission control must refuse all new updates. */
    default double getBacklogPressure() {
        return getWritePressure();
    }

    /** Returns the heap of the sealed generations: those that are unwritten, and those that snapshots pin. */
    default long getOverlayBytes() {
        return 0;
    }

    /** Returns the part of {@link #getOverlayBytes} that is freed, or left to old snapshots, as the writer keeps publishing. */
    default long getReclaimableBytes() {
        return 0;
    }

    /** Stops the store. The writer must be idle; snapshots that are still held stay readable until closed. */
    @Override
    void close();
}
