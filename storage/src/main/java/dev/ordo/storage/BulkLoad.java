package dev.ordo.storage;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Writes of any size that are prepared outside the store, as sorted runs. They have no effect before {@link StoreWriter#ingest},
 * and a restart discards them. Reads see the finished runs alone, without deleted keys. Thread-safe.
 */
public interface BulkLoad extends StoreReader, AutoCloseable {
    /** The seqno of a row that gets that of the ingesting entry. */
    long ENTRY_SEQNO = -1;

    /** Writes one run. Used by one thread. */
    interface RunWriter extends AutoCloseable {
        /** Adds a row that carries seqno, or a deletion if value is null. Keys are strictly ascending. */
        void append(byte[] key, byte @Nullable [] value, long seqno);

        /** Makes the run, which may be empty, a part of the load. */
        void finish();

        /** Discards the run unless it is finished. */
        @Override
        void close();
    }

    /** Opens a run. The runs of one layer have disjoint key ranges, and replace the keys of lower layers. */
    RunWriter openRun(int layer);

    /** Returns whether a finished run puts or deletes key. It may block. */
    boolean containsKey(byte[] key);

    /** Returns a directory for the caller's temporary files, which is deleted with the load. */
    Path getWorkDirectory();

    /** Frees what has not been ingested. No run or cursor may be open. */
    @Override
    void close();
}
