package dev.ordo.sql.keyspace;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A transaction on the ordered keyspace: a snapshot plus its own writes. Keys compare as unsigned bytes. Ranges include
 * their start and exclude their end. Arrays are never modified after they cross this interface. One thread at a time
 * calls it.
 *
 * <p>A statement that throws may have made some of its writes: the caller rolls them back. Exceptions of the
 * implementation that are not {@code SqlException} pass through the SQL layer unchanged.
 */
public interface KeyValueTransaction {

    /** Returns the value of key, or null. Adds key to the read set, whether present or absent. */
    byte @Nullable [] get(byte[] key);

    /** Returns whether key is present. Only a change of its presence conflicts with this read. */
    boolean exists(byte[] key);

    /**
     * Opens a cursor on [start, end), descending if reverse. The read set gains the consumed part of the range: up to
     * the last entry returned, or all of it once {@link KeyValueCursor#next} has returned false.
     */
    KeyValueCursor scan(byte[] start, byte[] end, boolean reverse);

    /**
     * As {@link #scan}, for a caller that ignores every entry whose row fails filter, and calls {@link
     * KeyValueCursor#markMatch} on the others. A statement has one such scan at most, or one for each partition of a table. A change of a row that fails filter
     * before and after it need not be a conflict.
     */
    default KeyValueCursor scanFiltered(byte[] start, byte[] end, boolean reverse, RowFilter filter) {
        return scan(start, end, reverse);
    }

    /** Writes value, which may be empty, under key. */
    void put(byte[] key, byte[] value);

    /** Removes key if it is present. */
    void delete(byte[] key);

    /** Tells the change stream that the last two writes, a deletion and a put, are one update of a row's key. */
    default void markRowMove() {}

    /** Removes all keys in [start, end). */
    void deleteRange(byte[] start, byte[] end);

    /** As {@link #get}, without a read set entry. Used only to find candidates for SKIP LOCKED. */
    byte @Nullable [] getUnrecorded(byte[] key);

    /** As {@link #getUnrecorded}, for a caller that only keeps the value, and reads key again before it uses that. */
    default byte @Nullable [] getForUndo(byte[] key) {
        return getUnrecorded(key);
    }

    /** As {@link #scan}, without a read set entry. Used only to find candidates for SKIP LOCKED. */
    KeyValueCursor scanUnrecorded(byte[] start, byte[] end, boolean reverse);

    /**
     * As {@link #scanFiltered}, or as {@link #scan} if filter is null, for a range that firstScan, a result of {@link #scanUnrecorded}, has
     * read. The result may omit the entries on which firstScan has got no {@link KeyValueCursor#markMatch}.
     */
    default KeyValueCursor rescanMatches(
            KeyValueCursor firstScan, byte[] start, byte[] end, boolean reverse, @Nullable RowFilter filter) {
        return filter == null ? scan(start, end, reverse) : scanFiltered(start, end, reverse, filter);
    }

    /** Returns a marker of the current write set, for PL/pgSQL exception blocks. It needs no release. */
    int createSavepoint();

    /** Undoes the writes made since savepoint was created. The read set is unchanged. */
    void rollbackToSavepoint(int savepoint);

    /** Returns the result of read, whose reads and cursor steps see none of the writes made since savepoint was created. */
    default <T extends @Nullable Object> T readAtSavepoint(int savepoint, Supplier<T> read) {
        throw new UnsupportedOperationException("this transaction keeps no earlier states");
    }
}
