package dev.ordo.storage.lsm;

import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.VersionedValue;
import dev.ordo.storage.table.RangeTombstones;
import org.jspecify.annotations.Nullable;

/** Entries in key order: a memtable, or table files with disjoint ranges. A key may have several entries. */
public interface SortedRun {
    /** A row, or null for a deletion marker, and its RocksDB sequence number. */
    record Entry(long sequenceNumber, @Nullable VersionedValue row) {}

    /** Iterates in one direction. Forwards, a key's newest entry comes first. Entries may be too new for the reader. */
    interface EntryCursor extends AutoCloseable {
        /** Advances, and returns the entry's key. After null, which is the end, the cursor can only be closed. */
        byte @Nullable [] readNextKey();

        long readSequenceNumber();

        @Nullable
        VersionedValue readRow();

        /** Returns a bound in the scan's direction up to which {@code tombstone} hides all entries from the current one on, or null. */
        default byte @Nullable [] findHiddenBound(RangeTombstones.Tombstone tombstone) {
            return null;
        }

        @Override
        default void close() {}
    }

    /** Returns the newest entry of {@code key} up to {@code sequenceNumber}, inclusive. */
    @Nullable
    Entry findEntry(byte[] key, long filterHash, long sequenceNumber, BlockingMode mode);

    /** Opens a cursor at one end of the scan's range. It may continue beyond the other end. */
    EntryCursor openCursor(TreeCursor.Scan scan);
}
