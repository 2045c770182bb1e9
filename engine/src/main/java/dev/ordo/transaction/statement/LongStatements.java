package dev.ordo.transaction.statement;

import dev.ordo.sql.PreparedSql;

/**
 * Remembers the statements whose last execution read too many rows for an event loop, so that the next one starts on a worker
 * instead of repeating those rows there. It affects only speed. Thread-safe: a race costs one wrong guess.
 */
public final class LongStatements {
    private static final int SLOT_COUNT = 1024;

    /** The identity hashes of syntax trees, direct-mapped. Statements that differ only in literals share one. */
    private final int[] hashes = new int[SLOT_COUNT];

    public boolean contains(PreparedSql statement) {
        int hash = System.identityHashCode(statement.getStatement());
        return hashes[hash & (SLOT_COUNT - 1)] == hash;
    }

    public void recordExecution(PreparedSql statement, boolean isLong) {
        int hash = System.identityHashCode(statement.getStatement());
        if (isLong != contains(statement)) {
            hashes[hash & (SLOT_COUNT - 1)] = isLong ? hash : 0;
        }
    }
}
