package dev.ordo.session.block;

import dev.ordo.coordinator.contention.SchemaChangeQueue;
import dev.ordo.session.context.SessionContext;
import dev.ordo.session.output.Suspension;
import dev.ordo.session.portal.Portal;
import dev.ordo.transaction.Connection;
import dev.ordo.transaction.Transaction;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The waits of a session for its site, around its statements. None of them blocks. */
public final class SiteWaits {
    private final SessionContext context;
    private final TransactionBlock block;
    private final Connection connection;

    /** Null unless the engine's transaction began with a schema change that the session can repeat. */
    private SchemaChangeQueue.@Nullable Ticket schemaChangeTicket;

    /** The request's wait for a thread that no transaction has counted yet. */
    private long queueWaitNanos;

    SiteWaits(SessionContext context, TransactionBlock block, Connection connection) {
        this.context = context;
        this.block = block;
        this.connection = connection;
    }

    /** Returns null if the next statement can run, or fail, now. */
    public @Nullable Suspension awaitSite() {
        block.refreshDefaults();
        return awaitSite(block.getTransaction());
    }

    /** Returns null if the schema change with ticket may begin an attempt now, and the site is ready. The transaction's end takes it out of the queue. */
    public @Nullable Suspension awaitSchemaChangeTurn(SchemaChangeQueue.Ticket ticket) {
        schemaChangeTicket = ticket;
        CompletableFuture<Void> turn = ticket.awaitTurn();
        if (turn.isDone()) {
            return awaitSite(); // The client's attachment may have expired in the queue.
        }
        context.checkInterrupted();
        return new Suspension.Completion(turn);
    }

    /** Returns null if more rows of cursor, which has started, may be sent now. */
    public @Nullable Suspension awaitFetch(Portal cursor) {
        Transaction current = block.getTransaction(); // It releases the locks that a held cursor takes.
        Transaction owner = cursor.ownTransaction != null ? cursor.ownTransaction : current;
        Suspension suspension = awaitSite(owner);
        if (suspension == null) {
            if (cursor.ownTransaction != null) {
                owner.markResultsReceived(); // Each FETCH has its own bound on waits.
            }
            owner.checkFetchAllowed();
        }
        return suspension;
    }

    /** Notes that the session waits for its client, whose next message may follow any number of other commits. */
    public void expireBarrier() {
        Transaction transaction = block.findTransaction();
        if (transaction != null) {
            transaction.expireBarrier();
        }
    }

    /** Counts a wait of waitNanos for a thread towards the bound on the next answer. */
    public void countQueueWait(long waitNanos) {
        Transaction transaction = block.findTransaction();
        if (transaction != null) {
            transaction.countQueueWait(waitNanos);
        } else {
            queueWaitNanos += waitNanos;
        }
    }

    /** Returns whether the next statement would be the first of its transaction, and no other session can wait for this one. */
    public boolean isBeforeFirstStatement() {
        return block.getState() != TransactionBlock.State.FAILED
                && !block.isCommittingOrHoldingLocks()
                && !block.isReadingSnapshot();
    }

    /** Returns null once {@link Connection#awaitCleanup} is complete. */
    public @Nullable Suspension awaitCleanup() {
        CompletableFuture<?> cleanup = connection.awaitCleanup();
        return cleanup.isDone() ? null : new Suspension.Completion(cleanup);
    }

    private @Nullable Suspension awaitSite(Transaction waiter) {
        if (queueWaitNanos > 0) {
            waiter.countQueueWait(queueWaitNanos);
            queueWaitNanos = 0;
        }
        CompletableFuture<Void> ready = waiter.awaitReady();
        return ready.isDone() ? null : new Suspension.Completion(ready);
    }

    void endTransaction(boolean isCommit) {
        queueWaitNanos = 0;
        if (schemaChangeTicket != null) {
            schemaChangeTicket.leaveQueue(isCommit);
            schemaChangeTicket = null;
        }
    }
}
