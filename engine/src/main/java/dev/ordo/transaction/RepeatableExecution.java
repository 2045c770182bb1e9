package dev.ordo.transaction;

import dev.ordo.coordinator.commit.Futures;
import dev.ordo.sql.error.SqlException;
import dev.ordo.transaction.build.BuildParticipant;
import dev.ordo.transaction.client.RowLockPolicy;
import dev.ordo.transaction.record.RecordingTransaction;
import dev.ordo.transaction.retry.RetryPolicy;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A transaction that a schema change has aborted. It commits after all if a re-execution has the same results. */
final class RepeatableExecution implements RepeatableWork {
    private final TransactionState state;
    private @Nullable Long firstAbortNanos;
    private boolean hasAwaitedTurn;

    RepeatableExecution(Transaction transaction) {
        this.state = transaction.state;
    }

    /** A schema change that does not queue lets one that has lost at another site go first. Otherwise a nearer site would win every round. */
    @Override
    public CompletableFuture<Void> awaitFirstCommit() {
        RecordingTransaction current = state.recording;
        if (hasAwaitedTurn || current == null || !current.hasStructuralWrites() || !mayYield(current)) {
            return Futures.DONE;
        }
        hasAwaitedTurn = true;
        // The other statement may be waiting for these locks, and their holder may have had side effects.
        if (state.context.session.holdsLocks()
                && !state.services.schemaChangeQueue().recordPassedTurn()) {
            return Futures.DONE;
        }
        CompletableFuture<Void> turnEnd = state.services.schemaChangeQueue().awaitOtherSitesTurn();
        return turnEnd.isDone() ? turnEnd : state.gate.countWait(turnEnd);
    }

    /** Large work must not lose to the other statement. */
    private boolean mayYield(RecordingTransaction current) {
        BuildParticipant builds = current.participants.find(BuildParticipant.class);
        return state.context.client.getRowLockPolicy() != RowLockPolicy.OFF
                && (builds == null || !builds.isUsed())
                && !current.isLarge()
                && current.findSpill() == null;
    }

    @Override
    public boolean allowsRetry(Transaction aborted, int attemptCount) {
        TransactionServices services = aborted.state.services;
        long nowNanos = services.getNanoTime();
        firstAbortNanos = Objects.requireNonNullElse(firstAbortNanos, nowNanos);
        return aborted.isReexecutable()
                && RetryPolicy.REEXECUTION.allowsRetry(attemptCount, nowNanos - firstAbortNanos)
                && services.lease().isCurrent();
    }

    @Override
    public boolean runAgain(Transaction aborted, Supplier<Transaction> successor) {
        try {
            return aborted.tryReexecute();
        } catch (SqlException _) {
            return false; // The commit's own error stands.
        }
    }
}
