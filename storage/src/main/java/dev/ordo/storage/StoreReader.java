package dev.ordo.storage;

import org.jspecify.annotations.Nullable;

/** Read access to one state of the store. */
public interface StoreReader {
    /** Returns the row at {@code key}, or null if there is none. */
    @Nullable
    VersionedValue get(byte[] key, BlockingMode mode);

    /**
     * Opens a cursor over {@code [from, to)}, in descending key order if {@code reverse}. A scan without an upper bound
     * is taken for a scan of the whole store, and adds nothing to the caches.
     */
    Cursor scan(byte[] from, byte @Nullable [] to, boolean reverse, BlockingMode mode);
}
