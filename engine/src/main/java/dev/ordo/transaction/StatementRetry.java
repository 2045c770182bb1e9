package dev.ordo.transaction;

import dev.ordo.coordinator.contention.SchemaChangeQueue;
import dev.ordo.sql.PreparedSql;
import dev.ordo.storage.BlockingMode;
import dev.ordo.transaction.record.QueryResult;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Runs an autocommit statement again at its origin, after a conflict that replay could not resolve. */
public final class StatementRetry {
    /** Few, so that retries cannot multiply the load on a contended row. */
    private static final int MAX_ATTEMPT_COUNT = 5;

    /** An attempt starts only if one as long as the average so far would end within this time of the first. */
    private static final long MAX_TOTAL_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** Schema changes such as setval all conflict, and a parallel restore runs many. One of them commits in each round. */
    private static final int MAX_SCHEMA_CHANGE_ATTEMPT_COUNT = 500;

    private static final long MAX_SCHEMA_CHANGE_NANOS = TimeUnit.MINUTES.toNanos(1);

    private final Connection connection;
    private final boolean isSchemaChange;
    private final SchemaChangeQueue.@Nullable Ticket ticket;
    private final PreparedSql statement;
    private final @Nullable Object[] parameters;
    private final boolean allowsNewColumns;
    private final QueryResult heldResult;
    private final long startNanos;
    private QueryResult latestResult;
    private int attemptCount = 1;

    StatementRetry(
            Connection connection,
            PreparedSql statement,
            @Nullable Object[] parameters,
            boolean allowsNewColumns,
            QueryResult result,
            long startNanos,
            boolean isSchemaChange) {
        this.isSchemaChange = isSchemaChange;
        this.ticket = isSchemaChange ? connection.site.schemaChangeQueue.createTicket() : null;
        this.connection = connection;
        this.statement = statement;
        this.parameters = parameters;
        this.allowsNewColumns = allowsNewColumns;
        this.heldResult = result;
        this.latestResult = result;
        this.startNanos = startNanos;
    }

    /** Returns null unless the statement is a schema change. */
    public SchemaChangeQueue.@Nullable Ticket findTicket() {
        return ticket;
    }

    /** Returns the uncommitted successor of aborted, or null if there is none. It may block, and throws the statement's error. */
    public @Nullable Transaction startAttempt(Transaction aborted) {
        long elapsedNanos = connection.site.scheduler.getNanoTime() - startNanos;
        if (aborted.findRetry() == null || hasReachedLimit()) {
            return null;
        }
        attemptCount++;
        connection.releaseTransactionLocks(0);
        Transaction attempt = connection.beginTransaction(aborted.getOptions());
        // The attempts of a schema change can outlast the bound on an answer, so each has its own.
        attempt.continueRequest(aborted, isSchemaChange ? 0 : elapsedNanos);
        boolean isUsable = false;
        try {
            latestResult = attempt.execute(statement, parameters, allowsNewColumns, BlockingMode.BLOCKING);
            isUsable = latestResult.isBuffered();
            return isUsable ? attempt : null;
        } finally {
            if (!isUsable) {
                attempt.rollback();
            }
        }
    }

    /** Makes the result of the attempt that has committed the {@link QueryResult#getReplayedResult} of the first. */
    public void replaceHeldResult() {
        heldResult.setReplayed(Objects.requireNonNullElse(latestResult.getReplayedResult(), latestResult)
                .getBuffered());
    }

    public boolean hasReachedLimit() {
        long elapsedNanos = connection.site.scheduler.getNanoTime() - startNanos;
        return attemptCount == (isSchemaChange ? MAX_SCHEMA_CHANGE_ATTEMPT_COUNT : MAX_ATTEMPT_COUNT)
                || elapsedNanos + elapsedNanos / attemptCount
                        > (isSchemaChange ? MAX_SCHEMA_CHANGE_NANOS : MAX_TOTAL_NANOS)
                || !connection.site.lease.isCurrent();
    }
}
