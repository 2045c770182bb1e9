package dev.ordo.statemachine.evaluation;

import dev.ordo.sql.keyspace.RowFilter;
import dev.ordo.statemachine.certification.Write;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.message.Outcome;
import dev.ordo.statemachine.message.PredicateRead;
import dev.ordo.statemachine.message.Step;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.StoreReader;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** All SQL that decides an ordered transaction. Only the apply thread calls it, except for the methods that are thread-safe. It modifies no state. */
public interface SqlEvaluator {
    /**
     * The outcome of a replay, and the writes to apply, which are empty unless it is {@link Outcome.Replayed}.
     *
     * @param computedWrites those of writes that are not in the message
     */
    record ReplayResult(Outcome outcome, List<Write> writes, List<Write> computedWrites) {
        ReplayResult(Outcome outcome, List<Write> writes) {
            this(outcome, writes, writes);
        }
    }

    /** The entries that a transaction's new indexes need for the rows that have changed since its snapshot. */
    interface IndexCompletion {
        /** Returns null, or the transaction's outcome if they cannot be computed or a row violates a new constraint. */
        @Nullable
        Outcome findFailure();

        /** Returns whether write, of the transaction, is the index entry of a row that has changed. */
        boolean isOutdated(Write write);

        List<Write> getCurrentEntries();
    }

    /** Evaluates predicates at their origin as certification will, within one budget. */
    interface PredicateEvaluation {
        RowFilter bindFilter(PredicateRead predicate, StoreReader state);

        /** Returns whether certification on state would abort a transaction with predicate. */
        boolean hasConflict(PredicateRead predicate, StoreReader state);
    }

    /** Opens an evaluation with the timestamp of context, and with what remains of its budget. Thread-safe. */
    PredicateEvaluation openPredicateEvaluation(ReplayContext context);

    /** Starts an entry with messageCount messages, which share one budget. */
    void beginEntry(int messageCount);

    /**
     * Computes what commit does when it runs alone on state.
     *
     * @param changedReads the reads that have changed in state. It has at least one, and gains those that replay affects
     */
    ReplayResult replayTransaction(Message.Commit commit, ChangedReads changedReads, StoreReader state);

    /** Predicts the outcome of {@link #replayTransaction} before commit is ordered. Thread-safe. */
    Outcome predictReplay(Message.Commit commit, ChangedReads changedReads, StoreReader state, BlockingMode mode);

    /** The oracle: executes a certified transaction again, and throws unless its writes and results are the same. */
    void verifyTransaction(Message.Commit commit, StoreReader state);

    /** Returns null, or the outcome of commit if a changed row matches one of its predicates. state has the catalog of its snapshot. */
    @Nullable
    Outcome validatePredicates(Message.Commit commit, StoreReader state);

    /** Follows {@link #validatePredicates} for the same commit, within the same budget. steps includes its chunks. */
    IndexCompletion completeIndexes(Message.Commit commit, Stream<Step> steps, StoreReader state);
}
