package dev.ordo.transaction.retry;

import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;

/** Ends a statement with an error that its exception handlers cannot catch. */
public final class StatementAbort extends RuntimeException {
    public final SqlException error;

    /** Whether the statement may succeed on a later snapshot. */
    public final boolean isSnapshotOutdated;

    public StatementAbort(SqlException error, boolean isSnapshotOutdated) {
        super(error.getMessage(), error, false, false);
        this.error = error;
        this.isSnapshotOutdated = isSnapshotOutdated;
    }

    /** Creates the abort of a statement whose snapshot lacks a write that precedes one of its advisory locks. */
    public static StatementAbort forOutdatedSnapshot() {
        return new StatementAbort(
                new SqlException(
                                SqlState.SERIALIZATION_FAILURE,
                                "could not serialize access: the transaction read rows before it got an advisory lock, and they may have changed")
                        .withHint("Retry the transaction. Take the lock before the first read to avoid this."),
                true);
    }
}
