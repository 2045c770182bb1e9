package dev.ordo.transaction.participant;

import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.statemachine.message.Outcome;

/** How a transaction has ended. */
public sealed interface CommitResult {
    /** It is serialized at seqno. */
    sealed interface Success extends CommitResult {
        long seqno();
    }

    /** Its client gets error. */
    sealed interface Failure extends CommitResult {
        SqlException error();
    }

    /** Nothing was ordered. seqno is that of the snapshot. */
    record ReadOnly(long seqno) implements Success {}

    /** Its reads were unchanged, and its writes were applied. */
    record Certified(long seqno) implements Success {}

    /** Its statements ran again at seqno. The results in outcome replace those that the client has not received. */
    record Replayed(long seqno, Outcome.Replayed outcome) implements Success {}

    /** It has had no effect, and never will. */
    record Aborted(SqlException error) implements Failure {}

    /** It may have committed, possibly through replay and with other results. */
    record Unknown(SqlException error) implements Failure {}

    /** It has ended without a commit of its own. */
    enum Discarded implements CommitResult {
        ROLLED_BACK,
        /** Another attempt or execution replaces it, and the client gets the results of that one. */
        SUPERSEDED
    }

    static Failure ofError(SqlException error) {
        return error.state() == SqlState.STATEMENT_COMPLETION_UNKNOWN ? new Unknown(error) : new Aborted(error);
    }

    /** Returns whether it was aborted, and another attempt may commit. */
    default boolean isConflict() {
        return this instanceof Aborted aborted && aborted.error().state() == SqlState.SERIALIZATION_FAILURE;
    }
}
