package dev.ordo.transaction;

import dev.ordo.coordinator.commit.Futures;
import dev.ordo.coordinator.contention.SchemaChangeQueue;
import dev.ordo.transaction.client.ClientContext;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The work of a transaction that a {@link CommitLoop} can run again after a conflict at its commit. */
public interface RepeatableWork {
    /** Returns whether another attempt may follow attemptCount, of which aborted was the last. See {@link dev.ordo.transaction.retry.RetryPolicy}. */
    boolean allowsRetry(Transaction aborted, int attemptCount);

    /**
     * Runs the work again, on a worker. A {@link dev.ordo.sql.SqlException} becomes the error of the commit.
     *
     * @param successor ends aborted, and begins the transaction that replaces it
     * @return whether there is an attempt to commit; otherwise the conflict stands
     */
    boolean runAgain(Transaction aborted, Supplier<Transaction> successor);

    /** Returns null unless the work is a schema change. Those all conflict, so their retries queue. */
    default SchemaChangeQueue.@Nullable Ticket findTicket() {
        return null;
    }

    /** Throws if the wait for the ticket's turn must end. */
    default void checkInterrupted(ClientContext client) {
        client.checkInterrupted();
    }

    /** Returns the time so far that counts toward the bound on the client's answer. By default each attempt has its own bound. */
    default long getWaitedNanos() {
        return 0;
    }

    /** Delays the first commit. It is called until the future is complete at once. */
    default CompletableFuture<Void> awaitFirstCommit() {
        return Futures.DONE;
    }

    /** Called when the last attempt has committed. */
    default void handleCommit() {}
}
