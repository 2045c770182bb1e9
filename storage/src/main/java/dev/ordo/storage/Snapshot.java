package dev.ordo.storage;

/**
 * The immutable state after the entry at {@link #getSeqno()}. Thread-safe. Every {@link Store#acquireSnapshot()} is
 * paired with exactly one {@link #close()}.
 */
public interface Snapshot extends StoreReader, AutoCloseable {
    long getSeqno();

    /** Releases the snapshot. */
    @Override
    void close();
}
