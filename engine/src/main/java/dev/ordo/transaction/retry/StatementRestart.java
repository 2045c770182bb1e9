package dev.ordo.transaction.retry;

import dev.ordo.coordinator.commit.Futures;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import java.util.concurrent.CompletableFuture;

/** Has the running attempt undone, and the statement run again. A statement that cannot restart fails with the error. */
public final class StatementRestart extends StatementAbort {
    /** The next attempt waits for it. If it fails with a {@link SqlException}, so does the statement. */
    public final CompletableFuture<?> condition;

    /** Whether the snapshot then moves to the latest state, if the earlier statements' reads are few and unchanged. */
    public final boolean advancesSnapshot;

    public StatementRestart(CompletableFuture<?> condition, boolean advancesSnapshot, SqlException error) {
        super(error);
        this.condition = condition;
        this.advancesSnapshot = advancesSnapshot;
    }

    /** Creates the restart of a statement whose snapshot lacks a write that precedes one of its locks. */
    public static StatementRestart forOutdatedSnapshot() {
        return new StatementRestart(
                Futures.DONE,
                false,
                new SqlException(
                                SqlState.SERIALIZATION_FAILURE,
                                "could not serialize access: the transaction read rows before it got a lock, and they may have changed")
                        .withHint("Retry the transaction. Take the lock before the first read to avoid this."));
    }
}
