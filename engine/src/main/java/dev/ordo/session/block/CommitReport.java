package dev.ordo.session.block;

import static java.util.Objects.requireNonNull;

import dev.ordo.coordinator.commit.RequestReceipt;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import org.jspecify.annotations.Nullable;

/** Keeps a client from getting an error that means "aborted" for a transaction that has, or may have, committed. */
public final class CommitReport {
    private enum State {
        /** An error implies that the running transaction has not committed. */
        NONE,
        /** A commit has been submitted and has not aborted. The output does not report it yet. */
        SUBMITTED,
        /** The running statement has committed a part. It reports by itself what an error leaves behind. */
        PART_COMMITTED,
        /** CommandComplete or 40003 is released. A driver still attributes an error to that statement until ReadyForQuery. */
        REPORTED
    }

    private State state = State.NONE;

    /** That of the last submitted commit. */
    private @Nullable RequestReceipt receipt;

    public void recordSubmission(RequestReceipt submitted) {
        receipt = submitted;
        state = State.SUBMITTED;
    }

    public void recordPartCommit() {
        if (state == State.SUBMITTED) {
            state = State.PART_COMMITTED;
        }
    }

    /** Records a statement's CommandComplete, and returns whether that reports a commit. */
    public boolean recordCompletion() {
        state = state == State.NONE ? State.NONE : State.REPORTED;
        return state == State.REPORTED;
    }

    public void recordError(SqlException error) {
        state = error.state() == SqlState.STATEMENT_COMPLETION_UNKNOWN ? State.REPORTED : State.NONE;
    }

    /** Call it when a commit has failed with its own error, a statement begins, or ReadyForQuery is released. */
    public void reset() {
        state = State.NONE;
    }

    public boolean isUnacknowledged() {
        return state == State.SUBMITTED || state == State.REPORTED;
    }

    /** Returns the error to send in place of cause. isFatal tells whether it ends the connection. */
    public SqlException convertError(SqlException cause, boolean isFatal) {
        if (cause.state() == SqlState.STATEMENT_COMPLETION_UNKNOWN
                || !(isFatal ? isUnacknowledged() : state == State.SUBMITTED)) {
            return cause;
        }
        return requireNonNull(receipt)
                .addRequestId(new SqlException(
                                SqlState.STATEMENT_COMPLETION_UNKNOWN,
                                "the transaction may have committed, but its outcome cannot be reported",
                                cause)
                        .withDetail("SQLSTATE %s: %s".formatted(cause.code(), cause.getMessage())));
    }
}
