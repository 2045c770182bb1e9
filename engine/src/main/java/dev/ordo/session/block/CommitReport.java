package dev.ordo.session.block;

import static java.util.Objects.requireNonNull;

import dev.ordo.coordinator.commit.RequestReceipt;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import java.util.Set;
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

    /** The errors after which clients repeat a statement, because it has had no effect or, for 40003, if its request id resolves as aborted. */
    private static final Set<String> RETRIED_CODES =
            Set.of("40001", "40003", "40P01", "53000", "53100", "25006", "57P01", "57P03");

    private State state = State.NONE;

    /** The updates that a procedure of the current request has committed with its own COMMIT. */
    private long procedureCommitCount;

    /** Whether the running commit is one that a procedure has requested before its end. */
    private boolean isAtProcedureCommit;

    /** That of the last submitted commit. */
    private @Nullable RequestReceipt receipt;

    public void recordSubmission(RequestReceipt submitted) {
        receipt = submitted;
        state = State.SUBMITTED;
    }

    public void beginProcedureCommit() {
        isAtProcedureCommit = true;
    }

    /** Records the success of a COMMIT or ROLLBACK inside a procedure. */
    public void recordProcedureBoundary() {
        isAtProcedureCommit = false;
        procedureCommitCount += state == State.SUBMITTED ? 1 : 0;
        recordPartCommit();
    }

    void recordPartCommit() {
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

    /** Call it when ReadyForQuery is released. */
    public void endRequest() {
        procedureCommitCount = 0;
        isAtProcedureCommit = false;
        reset();
    }

    /** Call it when a commit has failed with its own error, or a statement begins. */
    public void reset() {
        state = State.NONE;
    }

    public boolean isUnacknowledged() {
        return state == State.SUBMITTED || state == State.REPORTED;
    }

    /** Returns the error to send in place of cause. isFatal tells whether it ends the connection. */
    public SqlException convertError(SqlException cause, boolean isFatal) {
        SqlException error = convertAbort(cause, isFatal);
        boolean mayHaveCommittedPart = procedureCommitCount > 0
                || (isAtProcedureCommit && error.state() == SqlState.STATEMENT_COMPLETION_UNKNOWN);
        return mayHaveCommittedPart && RETRIED_CODES.contains(error.code()) ? describeProcedureCommits(error) : error;
    }

    private SqlException describeProcedureCommits(SqlException error) {
        String progress =
                "The procedure has committed transactionCount=%d before this error.".formatted(procedureCommitCount);
        String detail = error.detail() == null ? progress : progress + "\n" + error.detail();
        // The state remains, since the session reacts to it as to any refusal of its site.
        return new SqlException(
                        error.state(),
                        "procedure stopped at or after a COMMIT by SQLSTATE %s: %s"
                                .formatted(error.code(), error.getMessage()),
                        error)
                .withCode(SqlState.PROCEDURE_PARTLY_COMMITTED.code())
                .withDetail(detail)
                .withContext(error.context())
                .withHint("Call it again only if it skips the work that it has committed.");
    }

    private SqlException convertAbort(SqlException cause, boolean isFatal) {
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
