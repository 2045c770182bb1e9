package dev.ordo.sql;

import org.jspecify.annotations.Nullable;

/**
 * The progress of a CALL or DO that may end its transaction. COMMIT and ROLLBACK end the statement, and the session then runs it again
 * in a new transaction, where it continues. Each of these executions can be repeated like any statement.
 */
public final class ProcedureProgress {
    /** A COMMIT or ROLLBACK. Only the SQL engine knows the class of continuation. */
    public record Boundary(boolean isCommit, Object continuation) {}

    /** Where an execution continues, or null in the first transaction. */
    public @Nullable Boundary start;

    /** Where the last execution has stopped, or null if the procedure has returned. */
    public @Nullable Boundary end;

    /** The plan of the CALL that has started the procedure, or null. Its name may denote another one by now. */
    public @Nullable Object callPlan;

    /** Whether the session has reported the statement as complete, so that a repetition can no longer be continued. */
    public boolean isComplete;

    /** Returns whether the last execution has stopped at ROLLBACK, so that its transaction must not commit. */
    public boolean endsWithRollback() {
        return end != null && !end.isCommit();
    }
}
