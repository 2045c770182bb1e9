package dev.ordo.storage;

import org.jspecify.annotations.Nullable;

/**
 * The single writer's view: the published state plus its own unpublished writes. Used by one thread. Writes cannot be
 * undone, and its cursors must be closed before the next write.
 */
public interface StoreWriter extends StoreReader {
    /**
     * Starts the entry at {@code seqno}, which exceeds every earlier one. The following writes carry that seqno.
     * Several entries may be begun before one {@link #publish()}.
     */
    void beginEntry(long seqno);

    void put(byte[] key, byte[] value);

    void delete(byte[] key);

    /** Deletes {@code [from, to)} in constant time. Meant for rare, large deletions: each one slows reads slightly. */
    void deleteRange(byte[] from, byte[] to);

    /** Returns an empty set of writes. Applying a large one takes far less time than its single writes would. */
    StagedWrites createStagedWrites();

    /** Performs the writes of a load of this store in the current entry. It can then only be closed. */
    default void ingest(BulkLoad load) {
        ((HeapBulkLoad) load).applyTo(this);
    }

    /** Announces single writes of byteCount. If they are large, it waits until the heap is free of an earlier large entry. */
    default void awaitCapacity(long byteCount) {}

    /**
     * Makes all writes so far visible atomically, as the snapshot at the last begun seqno. Blocks only when unwritten
     * data is at its hard limit, far past a {@link Store#getWritePressure()} of 1.
     */
    void publish();

    /**
     * Answers from memory. False proves that no entry after {@code seqno}, unpublished ones included, wrote or deleted
     * {@code key}. True proves nothing, and differs between sites: compare the row itself then.
     */
    boolean mayHaveChanged(byte[] key, long seqno);

    /** As {@link #mayHaveChanged(byte[], long)}, for any key in {@code [from, to)}. */
    boolean mayHaveChanged(byte[] from, byte @Nullable [] to, long seqno);
}
