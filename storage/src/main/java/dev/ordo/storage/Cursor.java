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

    /** Returns the seqno of the entry that last wrote the current row. */
    long getSeqno();

    @Override
    void close();
}
