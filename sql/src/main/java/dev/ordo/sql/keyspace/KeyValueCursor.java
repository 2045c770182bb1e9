package dev.ordo.sql.keyspace;

/**
 * A position in a key range, initially before the first entry. A cursor sees the writes that its transaction made
 * before it was opened. It tolerates later writes, and may or may not see them.
 */
public interface KeyValueCursor extends AutoCloseable {
    /** Advances to the next entry. Returns false when the range is exhausted. */
    boolean next();

    /** Returns the key of the current entry. Neither side modifies the array afterwards. */
    byte[] getKey();

    /** Returns the value of the current entry. Neither side modifies the array afterwards. */
    byte[] getValue();

    /** Releases the cursor. Idempotent. After an exception, the transaction releases the cursors that remain open. */
    @Override
    void close();

    /** Reports that the current entry of {@link KeyValueTransaction#scanFiltered} or {@link KeyValueTransaction#scanUnrecorded} satisfies the condition. */
    default void markMatch() {}

    /** Reports that no result depends on the entries of the range remaining there, so that only new entries are a conflict. */
    default void ignoreDeletions() {}

    /** Omits the current entry, which has key, from the recorded range if that is possible. The scan must be ascending. */
    default void excludeEntry(byte[] key) {}
}
