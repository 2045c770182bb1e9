package dev.ordo.sql.executor;

import org.jspecify.annotations.Nullable;

/**
 * A routine's query whose functions may write or that locks rows, and so runs only for the rows that are fetched. The routine must close it before it
 * returns.
 */
public interface IncrementalQuery extends AutoCloseable {
    /** Returns the next row, or null after the last. If none is prefetched, it computes up to prefetchCount rows. */
    @Nullable
    Object @Nullable [] fetchRow(int prefetchCount);

    /** Computes no further row. Those that are prefetched can still be fetched. */
    @Override
    void close();
}
