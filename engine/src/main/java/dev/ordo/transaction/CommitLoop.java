package dev.ordo.transaction;

import static java.util.Objects.requireNonNull;

import dev.ordo.coordinator.commit.Futures;
import dev.ordo.coordinator.commit.RequestReceipt;
import dev.ordo.coordinator.contention.SchemaChangeQueue;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.WouldBlockException;
import dev.ordo.transaction.lock.RowLockParticipant;
import dev.ordo.transaction.participant.CommitResult;
import dev.ordo.transaction.retry.RetryPolicy;
import dev.ordo.transaction.sequence.SequenceParticipant;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The one loop that commits a transaction, and runs its work again after a conflict. One thread at a time uses it. */
public final class CommitLoop {
    private final @Nullable RepeatableWork work;
    private final long startNanos;
    private Transaction attempt;
    private int attemptCount = 1;
    private boolean isUpdate;

    /** The result of the attempt's commit. Null before its submission. */
    private @Nullable CompletableFuture<CommitResult> outcome;

    /** The same, once {@link #run} has seen it. */
    private @Nullable CommitResult result;

    /** Unless it is null, work has the effect of all statements of transaction. */
    public CommitLoop(Transaction transaction, @Nullable RepeatableWork work) {
        this.attempt = transaction;
        this.work = work;
        this.startNanos = work == null ? 0 : transaction.state.services.getNanoTime();
    }

    /** Returns a loop that repeats the transaction's own statements. With isAutocommit, their held result may change. */
    public static CommitLoop forStatements(Transaction transaction, boolean isAutocommit) {
        Transaction.SoleStatement statement = isAutocommit ? transaction.findSoleStatement() : null;
        return new CommitLoop(
                transaction,
                statement != null
                        ? new RepeatableStatement(transaction, statement)
                        : new RepeatableExecution(transaction));
    }

    /**
     * Returns null once the transaction has ended with {@link #getResult}. Otherwise call it again when the returned future has
     * completed, or on a worker after {@link WouldBlockException}.
     */
    public @Nullable CompletableFuture<?> run(BlockingMode mode) {
        while (true) {
            CompletableFuture<?> commit = awaitResult(mode);
            if (commit != null) {
                return commit;
            }
            if (work == null
                    || !getResult().isConflict()
                    || !work.allowsRetry(attempt, attemptCount)
                    || !allowsRetryAfterRowLock()) {
                break;
            }
            if (mode == BlockingMode.NON_BLOCKING) {
                throw WouldBlockException.INSTANCE;
            }
            SequenceParticipant sequences = attempt.state.context.participants.find(SequenceParticipant.class);
            if (sequences != null && sequences.hasSkippedValues()) {
                break;
            }
            try {
                CompletableFuture<?> turn = awaitTurn(work);
                if (turn != null) {
                    return turn;
                }
                if (!work.runAgain(attempt, this::beginSuccessor) || CommitPreparation.isAtRollback(attempt.state)) {
                    break;
                }
            } catch (SqlException e) {
                result = CommitResult.ofError(e);
                break;
            }
            attemptCount++;
            outcome = null;
            result = null;
        }
        complete(getResult());
        return null;
    }

    public CommitResult getResult() {
        return requireNonNull(result);
    }

    /** Returns whether the result is that of a commit, and not the error of a statement that has run again. */
    public boolean hasResultOfCommit() {
        return outcome != null && outcome.isDone() && outcome.resultNow().equals(result);
    }

    /** Returns whether the last attempt has written or run DML, which uses up a request id. */
    public boolean isUpdate() {
        return isUpdate;
    }

    /** Returns whether an attempt has left the preparation of its commit. Until then, {@link #abandon} is a plain rollback. */
    public boolean hasSubmitted() {
        return outcome != null || attemptCount > 1;
    }

    /** Returns the receipt of an update that has been submitted and has not been seen to fail, or null. */
    public @Nullable RequestReceipt findPossibleCommit() {
        return isUpdate && outcome != null && !(result instanceof CommitResult.Failure) ? attempt.findReceipt() : null;
    }

    /** Ends the transaction without waiting for a submitted commit, unless it has ended. */
    public void abandon() {
        if (!attempt.state.isEnded) {
            complete(outcome == null ? CommitResult.Discarded.ROLLED_BACK : getResultNow(outcome));
        }
    }

    static CommitResult getResultNow(CompletableFuture<CommitResult> outcome) {
        return outcome.isDone()
                ? outcome.resultNow()
                : new CommitResult.Unknown(new SqlException(
                        SqlState.STATEMENT_COMPLETION_UNKNOWN, "the session has ended during its commit"));
    }

    /** Returns null once the attempt's commit has its result. */
    private @Nullable CompletableFuture<?> awaitResult(BlockingMode mode) {
        if (outcome == null) {
            isUpdate = attempt.hasRunUpdate();
            CompletableFuture<Void> turn = work != null && attemptCount == 1 ? work.awaitFirstCommit() : Futures.DONE;
            if (!turn.isDone()) {
                return turn;
            }
            CompletableFuture<Void> preparation = attempt.prepareCommit(mode);
            if (!preparation.isDone()) {
                return preparation;
            }
            CommitResult local = attempt.tryCommitLocally();
            outcome = local != null
                    ? CompletableFuture.completedFuture(local)
                    : attempt.submit(work instanceof RepeatableExecution, mode);
        }
        if (!outcome.isDone()) {
            return outcome;
        }
        result = outcome.resultNow();
        return null;
    }

    /** Returns false once row locks have aborted the commit for as long as a statement is repeated. A schema change would keep its turn meanwhile. */
    private boolean allowsRetryAfterRowLock() {
        if (!(getResult() instanceof CommitResult.Aborted aborted
                && RowLockParticipant.isLockConflict(aborted.error()))) {
            return true;
        }
        return RetryPolicy.AUTOCOMMIT_STATEMENT.allowsRetry(
                attemptCount, attempt.state.services.getNanoTime() - startNanos);
    }

    /** Returns null if the next attempt may begin now. */
    private @Nullable CompletableFuture<?> awaitTurn(RepeatableWork repeated) {
        SchemaChangeQueue.Ticket ticket = repeated.findTicket();
        if (ticket == null) {
            return null;
        }
        ticket.recordConflict();
        CompletableFuture<Void> turn = ticket.awaitTurn();
        if (!turn.isDone()) {
            repeated.checkInterrupted(attempt.state.context.client);
            return turn;
        }
        CompletableFuture<Void> ready = attempt.awaitReady(); // The client's attachment may have expired in the queue.
        return ready.isDone() ? null : ready;
    }

    private Transaction beginSuccessor() {
        attempt = attempt.beginSuccessor(requireNonNull(work).getWaitedNanos());
        return attempt;
    }

    private void complete(CommitResult finalResult) {
        attempt.complete(finalResult);
        if (work == null) {
            return;
        }
        SchemaChangeQueue.Ticket ticket = work.findTicket();
        if (ticket != null) {
            ticket.leaveQueue(finalResult instanceof CommitResult.Success);
        }
        if (finalResult instanceof CommitResult.Success) {
            work.handleCommit();
        }
    }
}
