package dev.ordo.transaction.retry;

import dev.ordo.sql.error.SqlException;

/** Ends a statement with an error that its exception handlers cannot catch. */
public class StatementAbort extends RuntimeException {
    public final SqlException error;

    public StatementAbort(SqlException error) {
        super(error.getMessage(), error, false, false);
        this.error = error;
    }
}
