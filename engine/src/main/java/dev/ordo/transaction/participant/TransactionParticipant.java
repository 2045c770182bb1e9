package dev.ordo.transaction.participant;

import dev.ordo.sql.error.SqlException;

/**
 * State besides reads and writes that follows a transaction's lifecycle. It is created on first use, and added to the
 * {@link Participants} of the transaction, or of one execution of it. All methods but {@link #releaseResources} run on the
 * thread that uses the transaction.
 */
public interface TransactionParticipant {
    /** Returns the {@link Savepoint#mark} of its present state. It is called at SAVEPOINT, and before each attempt of a statement. */
    default int createSavepoint() {
        return 0;
    }

    /** Called after the transaction has undone its writes and steps since savepoint. */
    default void rollbackTo(Savepoint savepoint, RollbackCause cause) {}

    /** Called whenever the writes after the first writeCount are undone, also by an exception handler in a statement. */
    default void rollbackWrites(int writeCount) {}

    /** Called when an attempt has produced its result, before it becomes a step. It may throw to fail or restart the statement. */
    default void completeAttempt() {}

    /** Called when an attempt has raised error, before it is undone. It may throw to restart the statement instead. */
    default void handleAttemptError(SqlException error) {}

    /** Called after the last attempt of a statement, whether that has succeeded, failed or been cancelled. */
    default void endStatement() {}

    /** Adds to the commit, or throws to abort it. It runs again with a new builder if the commit moves to a worker. */
    default void prepareCommit(CommitBuilder commit) {}

    /** Releases what other transactions wait for, as soon as the commit's outcome is published. It runs on any thread. */
    default void releaseResources() {}

    /** Called once, at the end of the transaction or of the execution. */
    default void complete(CommitResult result) {}
}
