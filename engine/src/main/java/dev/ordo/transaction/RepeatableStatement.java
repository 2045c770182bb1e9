package dev.ordo.transaction;

import dev.ordo.coordinator.commit.Futures;
import dev.ordo.coordinator.contention.SchemaChangeQueue;
import dev.ordo.sql.ProcedureProgress;
import dev.ordo.statemachine.message.BufferedResult;
import dev.ordo.statemachine.message.SessionEffects;
import dev.ordo.storage.BlockingMode;
import dev.ordo.transaction.record.QueryResult;
import dev.ordo.transaction.retry.RetryPolicy;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** An autocommit statement, which runs again at its origin after a conflict that replay could not resolve. */
final class RepeatableStatement implements RepeatableWork {
    private final TransactionServices services;
    private final StatementCall call;
    private final QueryResult heldResult;
    private final long startNanos;
    private final SchemaChangeQueue.@Nullable Ticket ticket;

    /** Whether it is a procedure's transaction that has reached COMMIT. No held response exists then, so its notices go out as they are raised. */
    private final boolean endsAtProcedureCommit;

    private @Nullable QueryResult latestResult;

    /** Those of the latest attempt. They must precede its result, so they replace the held response together with it. */
    private List<SessionEffects.Notice> latestNotices = List.of();

    RepeatableStatement(Transaction first, Transaction.SoleStatement statement) {
        services = first.state.services;
        heldResult = statement.result();
        call = new StatementCall(
                heldResult.getStatement(),
                statement.call().parameters(),
                statement.call().allowsNewColumns(),
                false,
                false);
        startNanos = first.state.snapshotNanos;
        ProcedureProgress progress = first.state.context.findProcedureProgress();
        endsAtProcedureCommit = progress != null && progress.end != null;
        ticket = statement.isSchemaChange() ? services.schemaChangeQueue().createTicket() : null;
    }

    @Override
    public boolean allowsRetry(Transaction aborted, int attemptCount) {
        RetryPolicy policy = ticket != null ? RetryPolicy.AUTOCOMMIT_SCHEMA_CHANGE : RetryPolicy.AUTOCOMMIT_STATEMENT;
        return aborted.findSoleStatement() != null
                && policy.allowsRetry(attemptCount, services.getNanoTime() - startNanos)
                && services.lease().isCurrent();
    }

    @Override
    public boolean runAgain(Transaction aborted, Supplier<Transaction> successor) {
        Transaction attempt = successor.get();
        latestNotices = new ArrayList<>();
        if (!endsAtProcedureCommit) {
            attempt.state.context.collectNotices(latestNotices);
        }
        latestResult = attempt.state.context.client.runWithStatementTimeout(
                () -> attempt.execute(call, BlockingMode.BLOCKING));
        return latestResult.isBuffered();
    }

    @Override
    public SchemaChangeQueue.@Nullable Ticket findTicket() {
        return ticket;
    }

    /** The attempts of a schema change can outlast the bound on an answer, so each has its own. */
    @Override
    public long getWaitedNanos() {
        return ticket != null ? 0 : services.getNanoTime() - startNanos;
    }

    /** That a statement such as setval changes the schema is known only after its first attempt has run. */
    @Override
    public CompletableFuture<Void> awaitFirstCommit() {
        return ticket == null ? Futures.DONE : ticket.awaitOtherSites();
    }

    /** Makes the result of the attempt that has committed the {@link QueryResult#getReplayedResult} of the first. */
    @Override
    public void handleCommit() {
        if (latestResult != null) {
            QueryResult replayed = latestResult.getReplayedResult();
            BufferedResult rows = latestResult.getBuffered();
            heldResult.setReplayed(
                    replayed != null
                            ? replayed.getBuffered()
                            : new BufferedResult(
                                    rows.columns(),
                                    rows.rows(),
                                    rows.rowCount(),
                                    rows.commandTag(),
                                    new SessionEffects(latestNotices, List.of())));
        }
    }
}
