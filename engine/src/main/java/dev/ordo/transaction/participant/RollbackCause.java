package dev.ordo.transaction.participant;

/** Why a {@link TransactionParticipant} rolls back. It tells what the client may have learned of the undone work. */
public enum RollbackCause {
    /** The statement runs again, on a worker or on a later snapshot. The attempt must leave no trace. */
    STATEMENT_RESTART,
    /** The engine has aborted the statement, so the client knows of no effect that it has had. */
    STATEMENT_ABORT,
    /** The statement has raised an error. Its effects outside the transaction remain, as in PostgreSQL. */
    STATEMENT_FAILURE,
    /** The client has sent ROLLBACK TO SAVEPOINT. */
    SAVEPOINT
}
