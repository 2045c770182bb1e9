package dev.ordo.statemachine.message;

import dev.ordo.sql.error.SqlException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The result of one {@link Message}. It is the same at every site. */
public sealed interface Outcome {
    /** Returns whether a transaction with this outcome has committed. */
    default boolean isCommitted() {
        return this instanceof Applied || this instanceof Replayed;
    }

    /** Returns whether a transaction or an administrative change with this outcome has had no effect. */
    default boolean isFailure() {
        return this instanceof Conflict || this instanceof Failed || (this instanceof Answer answer && !answer.value());
    }

    /** The message took effect as it was sent: a certified transaction, or a message without a result. */
    record Applied() implements Outcome {
        public static final Applied INSTANCE = new Applied();
    }

    /**
     * The transaction failed certification at conflictKey, and committed through replay.
     *
     * @param results by step: the new result, or null if the first one stands
     * @param leavesRequestId whether it no longer writes or runs DML, so that its request id stays unused
     * @param isPartial whether traces have sufficed, so that no statement was executed again
     */
    record Replayed(
            byte[] conflictKey, List<@Nullable BufferedResult> results, boolean leavesRequestId, boolean isPartial)
            implements Outcome {
        public Replayed(byte[] conflictKey, List<@Nullable BufferedResult> results, boolean leavesRequestId) {
            this(conflictKey, results, leavesRequestId, false);
        }
    }

    /**
     * The transaction aborted because the row or range at key changed, for the given reason.
     *
     * @param stepIndex the step at which replay ended, or -1 if there was none
     * @param result that step's new result, if it differs from the one that the client has received
     * @param error that step's new error, if it has one
     */
    record Conflict(
            byte[] key,
            String reason,
            int stepIndex,
            @Nullable BufferedResult result,
            @Nullable SqlException error) implements Outcome {
        /** The reason if the origin did not send the statement. Only the origin knows why. */
        public static final String NOT_REPLAYABLE = "the statement that read it cannot be replayed";

        public Conflict(byte[] key, String reason) {
            this(key, reason, -1, null, null);
        }
    }

    /** The message failed with an error for its client. */
    record Failed(SqlException error) implements Outcome {}

    /** The answer to a {@link Message.ResolveRequest} (whether it committed) or to a request for a lock. */
    record Answer(boolean value) implements Outcome {}

    /** A block of sequence values or row ids. */
    record Block(long firstValue, long valueCount) implements Outcome {}
}
