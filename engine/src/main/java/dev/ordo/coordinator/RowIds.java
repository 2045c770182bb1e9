package dev.ordo.coordinator;

import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.statemachine.message.Outcome;

/** Hands out the keys of rows in tables without a primary key, from a block that a lease message has reserved. */
public final class RowIds {
    /** A new block is requested when fewer ids than this remain: far more than one lease interval can use. */
    private static final long MIN_REMAINING_COUNT = 1L << 30;

    private long nextId;
    private long remainingCount;

    public synchronized boolean needsBlock() {
        return remainingCount < MIN_REMAINING_COUNT;
    }

    public synchronized void addBlock(Outcome.Block block) {
        nextId = block.firstValue();
        remainingCount = block.valueCount();
    }

    public synchronized long nextId() {
        if (remainingCount == 0) {
            throw new SqlException(
                    SqlState.READ_ONLY_SQL_TRANSACTION, "this site has not reached a majority yet; use another site");
        }
        remainingCount--;
        return nextId++;
    }
}
