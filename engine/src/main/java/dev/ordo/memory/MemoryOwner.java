package dev.ordo.memory;

import dev.ordo.sql.error.SqlException;

/** The session on whose behalf a {@link MemoryAccount} reserves heap. */
public interface MemoryOwner {
    /** Throws if the statement is cancelled or has timed out. Called every few hundred rows, and during waits. */
    void checkInterrupted();

    /** Ends the session with error, which releases its accounts. Thread-safe. */
    default void terminateSession(SqlException error) {}
}
