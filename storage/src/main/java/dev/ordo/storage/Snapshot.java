package dev.ordo.storage;

/**
 * The immutable state after the entry at {@link #getSeqno()}. Thread-safe and reference-counted: every {@link
 * Store#acquireSnapshot()} and {@link #retain()} is paired with exactly one {@link #close()}.
 */
public interface Snapshot extends StoreReader, AutoCloseable {
    long getSeqno();

    /** Adds a reference and returns this snapshot. The caller must already hold one. */
    Snapshot retain();

    /** Releases one reference. */
    @Override
    void close();
}
