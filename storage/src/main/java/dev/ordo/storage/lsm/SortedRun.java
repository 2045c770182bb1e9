package dev.ordo.storage.lsm;

import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Keys;
import dev.ordo.storage.RowBuffer;
import dev.ordo.storage.VersionedValue;
import dev.ordo.storage.platform.NativeFunctions;
import dev.ordo.storage.table.RangeTombstones;
import dev.ordo.storage.table.Visibility;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Entries in key order: a memtable, or table files with disjoint ranges. A key may have several entries. */
public interface SortedRun {
    /**
     * A row, {@link dev.ordo.storage.table.RowFragments} of one, or with neither a deletion marker.
     *
     * @param sequenceNumber see {@link Visibility}
     * @param fragments oldest first
     */
    record Entry(long sequenceNumber, @Nullable VersionedValue row, List<byte[]> fragments) {
        Entry(long sequenceNumber, @Nullable VersionedValue row) {
            this(sequenceNumber, row, List.of());
        }
    }

    /** A get of {@code key}, with its hashes for memtables and for the filters of table files. */
    record Lookup(byte[] key, long hash, long filterHash, Visibility visibility, BlockingMode mode) {
        static Lookup create(byte[] key, Visibility visibility, BlockingMode mode) {
            return new Lookup(key, Keys.computeHash(key), NativeFunctions.computeFilterHash(key), visibility, mode);
        }
    }

    /** Iterates in one direction. Forwards, a key's newest entry comes first. Entries may be too new for the reader. */
    interface EntryCursor extends AutoCloseable {
        /** Advances. After false, which is the end, the cursor can only be closed. */
        boolean next();

        /** Returns an array that begins with the entry's key, until the next step. */
        byte[] getKeyBuffer();

        int getKeyLength();

        long readSequenceNumber();

        /** Returns whether the row must be assembled by a get, in place of {@link #readValue}. */
        default boolean needsAssembly() {
            return false;
        }

        /** Reads the entry's value and seqno, or returns false for a deletion marker. */
        boolean readValue(RowBuffer target);

        /** Returns a bound in the scan's direction up to which {@code tombstone} hides all entries from the current one on, or null. */
        default byte @Nullable [] findHiddenBound(RangeTombstones.Tombstone tombstone) {
            return null;
        }

        @Override
        default void close() {}
    }

    /** Loads what {@link #findEntry} checks first. The caller uses the result, so that the load is not removed. */
    default int prefetchFilter(Lookup lookup) {
        return 0;
    }

    /** Returns the key's newest visible entry. If that is a patch, it has all of the run's fragments that the patch builds on. */
    @Nullable
    Entry findEntry(Lookup lookup);

    /** Opens a cursor at one end of the scan's range, or returns null if the range is empty. It may continue beyond the other end. */
    @Nullable
    EntryCursor openCursor(TreeCursor.Scan scan, Visibility visibility);
}
