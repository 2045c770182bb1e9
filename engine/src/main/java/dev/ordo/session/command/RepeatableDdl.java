package dev.ordo.session.command;

import static java.util.Objects.requireNonNull;

import dev.ordo.coordinator.contention.SchemaChangeQueue;
import dev.ordo.session.context.SessionContext;
import dev.ordo.session.portal.Portal;
import dev.ordo.sql.catalog.CatalogVersion;
import dev.ordo.storage.BlockingMode;
import dev.ordo.transaction.RepeatableWork;
import dev.ordo.transaction.Transaction;
import dev.ordo.transaction.client.ClientContext;
import dev.ordo.transaction.record.QueryResult;
import dev.ordo.transaction.retry.RetryPolicy;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A transaction of DDL statements that reads no rows. All schema changes conflict, as the jobs of a parallel restore do. */
public final class RepeatableDdl implements RepeatableWork {
    private final SessionContext context;
    private final SchemaChangeQueue.Ticket ticket;

    /** Whether the commit runs between the client's statements, where no timeout or cancellation applies by itself. */
    private final boolean commitsAfterStatement;

    private List<String> texts = List.of();
    private @Nullable QueryResult lastResult;
    private @Nullable CatalogVersion catalogVersion;
    private int attemptCountOnCatalog;
    private boolean hasFoundRows;

    public RepeatableDdl(SessionContext context, boolean commitsAfterStatement) {
        this.context = context;
        this.commitsAfterStatement = commitsAfterStatement;
        this.ticket = context.engine.createSchemaChangeTicket();
    }

    /** Notes that attempt has run statementTexts. */
    public void recordAttempt(List<String> statementTexts, Transaction attempt) {
        texts = statementTexts;
        CatalogVersion version = context.engine.getCatalog().getVersion();
        attemptCountOnCatalog = version.equals(catalogVersion) ? attemptCountOnCatalog + 1 : 1;
        catalogVersion = version;
        hasFoundRows = attempt.hasFoundRows();
    }

    /** Runs statementTexts in attempt, on a worker. */
    void runAttempt(List<String> statementTexts, Transaction attempt) {
        for (String text : statementTexts) {
            context.checkInterrupted();
            lastResult = attempt.execute(
                    attempt.prepare(text, List.of(), BlockingMode.BLOCKING),
                    Portal.NO_PARAMETERS,
                    BlockingMode.BLOCKING);
        }
        recordAttempt(statementTexts, attempt);
    }

    int getAttemptCountOnCatalog() {
        return attemptCountOnCatalog;
    }

    /** Returns the command tag with which the last statement of {@link #runAttempt} has committed. */
    String getCommandTag() {
        QueryResult result = requireNonNull(lastResult);
        return Objects.requireNonNullElse(result.getReplayedResult(), result).getCommandTag();
    }

    @Override
    public SchemaChangeQueue.Ticket findTicket() {
        return ticket;
    }

    @Override
    public boolean allowsRetry(Transaction aborted, int attemptCount) {
        return !hasFoundRows
                && RetryPolicy.DDL_ON_ONE_CATALOG.allowsRetry(attemptCountOnCatalog)
                && !ticket.hasTimedOut();
    }

    @Override
    public boolean runAgain(Transaction aborted, Supplier<Transaction> successor) {
        runInterruptibly(() -> runAttempt(texts, successor.get()));
        return true;
    }

    @Override
    public void checkInterrupted(ClientContext client) {
        runInterruptibly(client::checkInterrupted);
    }

    private void runInterruptibly(Runnable action) {
        if (!commitsAfterStatement) {
            action.run();
            return;
        }
        context.resumeStatement();
        try {
            action.run();
        } finally {
            context.endStatement();
        }
    }
}
