package dev.ordo.transaction;

import static java.util.Objects.requireNonNull;

import dev.ordo.coordinator.commit.RequestReceipt;
import dev.ordo.sql.PreparedSql;
import dev.ordo.sql.error.SqlException;
import dev.ordo.statemachine.request.ChainLink;
import dev.ordo.statemachine.version.ClusterVersion;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.WouldBlockException;
import dev.ordo.transaction.participant.CommitResult;
import dev.ordo.transaction.record.QueryResult;
import dev.ordo.transaction.record.RecordingTransaction;
import dev.ordo.transaction.retry.StatementSuspension;
import dev.ordo.transaction.sequence.SequenceParticipant;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * An autocommit statement that has run, and whose commit is submitted, before the outcome of its session's previous commit is known. Its
 * snapshot may lack that commit, as it may lack any other, so certification and replay give it the result of its position in the order.
 */
public final class ChainedCommit {
    /** A larger commit may count as bulk traffic, which its successors would overtake. */
    private static final int MAX_WRITE_BYTES = 24 << 10;

    public final ChainLink link;

    /** It never fails. */
    public final CompletableFuture<CommitResult> outcome;

    /** An estimate of the heap that it holds. */
    public final long byteCount;

    private final Transaction transaction;
    private final QueryResult result;

    private ChainedCommit(ChainLink link, Transaction transaction, QueryResult result) {
        this.link = link;
        this.transaction = transaction;
        this.result = result;
        this.byteCount = transaction.getUnreservedBytes();
        transaction.state.chainLink = link;
        this.outcome = transaction.submit(false, BlockingMode.NON_BLOCKING);
    }

    /** Makes the commit of first, which is not submitted yet, begin a chain. Returns null if it cannot. */
    public static @Nullable ChainLink tryBeginChain(Transaction first) {
        TransactionState state = first.state;
        if (state.services.getDatabase().getClusterVersion() >= ClusterVersion.COMMIT_CHAINS && isChainable(state)) {
            state.chainLink =
                    new ChainLink(state.services.environment().random().nextLong(), 0);
        }
        return state.chainLink;
    }

    private static boolean isChainable(TransactionState state) {
        RecordingTransaction recording = state.recording;
        return recording != null
                && state.hasWrites()
                && recording.isReplayable()
                && recording.getWriteByteCount() <= MAX_WRITE_BYTES
                && !state.context.session.holdsLocks();
    }

    /**
     * Runs statement in the new transaction, and submits its commit as the successor of predecessor. Returns null, and leaves no trace, if it fails,
     * writes nothing or needs a wait: each of these may be due to the missing writes of its predecessors.
     */
    public static @Nullable ChainedCommit trySubmit(
            Transaction transaction, PreparedSql statement, @Nullable Object[] parameters, ChainLink predecessor) {
        TransactionState state = transaction.state;
        // The end of a transaction releases its session's locks, which a retry of the first commit may hold.
        if (state.context.session.holdsLocks() || !state.gate.isOpenWithoutWait(state.options)) {
            return null;
        }
        Runnable sequenceRestoration = state.context.session.getSequences().saveValues();
        SequenceParticipant sequences = state.context.getSequences();
        sequences.beginSpeculation();
        boolean maySubmit = false;
        try {
            QueryResult result = transaction.execute(
                    new StatementCall(statement, parameters, false, true, false), BlockingMode.NON_BLOCKING);
            RecordingTransaction recording = requireNonNull(state.recording);
            if (transaction.findSoleStatement() == null
                    || !isChainable(state)
                    || recording.getSteps().getFirst().hasUnrecordedReads()
                    || !transaction.prepareCommit(BlockingMode.NON_BLOCKING).isDone()) {
                return null;
            }
            sequences.postponeDraws(recording);
            maySubmit = true;
            return new ChainedCommit(predecessor.getSuccessor(), transaction, result);
        } catch (SqlException | WouldBlockException | StatementSuspension _) {
            return null;
        } finally {
            transaction.rollback();
            sequenceRestoration.run();
            if (!maySubmit) {
                sequences.cancelSpeculation();
            }
        }
    }

    /** Returns null unless the commit has been built. */
    public @Nullable RequestReceipt findReceipt() {
        return transaction.findReceipt();
    }

    /** Ends the transaction, without a wait for its outcome. */
    public void endTransaction() {
        transaction.complete(CommitLoop.getResultNow(outcome));
    }

    /** Returns the statement's final result, after {@link #endTransaction} of a successful commit. */
    public QueryResult getResult() {
        return Objects.requireNonNullElse(result.getReplayedResult(), result);
    }
}
