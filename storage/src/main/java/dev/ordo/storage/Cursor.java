package dev.ordo.storage;

/**
 * Iterates over a key range, starting before the first row. Used by one thread at a time. It must be closed, and keeps
 * its snapshot's data readable until then.
 */
public interface Cursor extends AutoCloseable {
    /**
     * Advances to the next row and returns false at the end of the range.
     *
     * @throws WouldBlockException in {@link BlockingMode#NON_BLOCKING}; the cursor can then only be closed
     */
    boolean next();

    byte[] getKey();

    byte[] getValue();

    /**
     * Returns an array that begins with the current key, which has {@link #getKeyLength()} bytes. Unlike {@link #getKey()}
     * it allocates nothing. The caller must not change the array, and the cursor may overwrite it in its next step.
     */
    default byte[] getKeyBuffer() {
        return getKey();
    }

    default int getKeyLength() {
        return getKey().length;
    }

    /** As {@link #getKeyBuffer()}, for the value, which has {@link #getValueLength()} bytes. */
    default byte[] getValueBuffer() {
        return getValue();
    }

    default int getValueLength() {
        return getValue().length;
    }

    /** Returns the seqno of the entry that last wrote the current row. */
    long getSeqno();

    @Override
    void close();
}
