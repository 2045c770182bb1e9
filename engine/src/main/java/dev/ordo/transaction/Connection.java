package dev.ordo.transaction;

import dev.ordo.coordinator.commit.Futures;
import dev.ordo.sql.PreparedSql;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.codec.RowOutput;
import dev.ordo.sql.type.SqlType;
import dev.ordo.transaction.client.ClientContext;
import dev.ordo.transaction.client.TransactionOptions;
import dev.ordo.transaction.lock.AdvisoryLocks;
import dev.ordo.transaction.record.DetachedContexts;
import dev.ordo.transaction.request.RequestResolver;
import dev.ordo.transaction.sequence.SessionSequences;
import dev.ordo.transaction.snapshot.ClientVisibility;
import dev.ordo.transaction.snapshot.ReadGate;
import dev.ordo.transaction.statement.AutocommitQuery;
import dev.ordo.transaction.statement.OriginContext;
import dev.ordo.transaction.statement.SessionState;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The engine's state for one client session. One thread at a time uses it and its transactions. */
public final class Connection implements AutoCloseable {
    private final TransactionServices services;
    private final SessionState session;

    /** That of the queries that run without a transaction. It never waits, so it has no state. */
    private final ReadGate autocommitGate;

    public Connection(TransactionServices services, ClientContext client) {
        this.services = services;
        this.session = new SessionState(
                client,
                new ClientVisibility(services.readAuthority(), client),
                services.environment().sequences(),
                services.environment().locks());
        this.autocommitGate = new ReadGate(session.visibility);
    }

    /** Begins a transaction. It takes its snapshot at its first statement. End it with a commit or a rollback. */
    public Transaction beginTransaction(TransactionOptions options) {
        return new Transaction(services, session, options);
    }

    /** Returns whether the site may answer query, which is read-only, through {@link #runAutocommitQuery} now. */
    public boolean mayRunAutocommitQuery(PreparedSql query, TransactionOptions options) {
        return !session.holdsLocks()
                && !services.longStatements().contains(query)
                && services.getDatabase().findReleaseEngine() == null
                && services.lease().hasHeldLease()
                && autocommitGate.isOpenWithoutWait(options);
    }

    /** As {@link AutocommitQuery#writeRows}. timestamp is the value of {@code now()}, or 0 if that is not fixed yet. */
    public long runAutocommitQuery(PreparedSql query, @Nullable Object[] parameters, long timestamp, RowOutput output) {
        return new AutocommitQuery(services.environment(), session.client, timestamp)
                .writeRows(query, parameters, output, services.confirmation());
    }

    /** Returns the means to evaluate expressions outside any transaction. */
    public DetachedContexts createDetachedContexts() {
        return new OriginContext(services.environment(), session);
    }

    public RequestResolver createRequestResolver() {
        return new RequestResolver(
                services.getDatabase(), services.orphanedRequests(), session.client, session.visibility.startWait());
    }

    /** Returns a future that completes when all sites of the client show what this site has applied. */
    public CompletableFuture<?> awaitVisibility() {
        return session.visibility.startWait().awaitAppliedState();
    }

    /** Makes each execution with the array parameters fail unless its enum values still have their labels of catalog. */
    public void recordParameterLabels(List<SqlType> types, @Nullable Object[] parameters, Catalog catalog) {
        session.getParameterLabels().recordLabels(types, parameters, catalog);
    }

    /** Returns whether the session holds an advisory lock or a row lock. */
    public boolean holdsLocks() {
        return session.holdsLocks();
    }

    /**
     * Waits for what ended transactions have left to do: until other sessions can take their locks, and no site of the client can repeat
     * their sequence values. Call it until the future is complete at once.
     */
    public CompletableFuture<?> awaitCleanup() {
        AdvisoryLocks locks = session.findLocks();
        if (locks != null && !locks.getLastRelease().isDone()) {
            return locks.getLastRelease();
        }
        SessionSequences sequences = session.findSequences();
        return sequences == null ? Futures.DONE : sequences.awaitSkips();
    }

    /** Forgets {@code currval} and {@code lastval}. */
    public void discardSequenceValues() {
        SessionSequences sequences = session.findSequences();
        if (sequences != null) {
            sequences.discardValues();
        }
    }

    /** Forgets {@code currval} and releases the session's advisory locks, as DISCARD ALL does. */
    public void resetState() {
        discardSequenceValues();
        if (holdsLocks()) {
            session.getLocks().releaseSessionLocks();
        }
    }

    /** Releases the session's advisory locks. Its transactions must have ended. */
    @Override
    public void close() {
        resetState();
        if (holdsLocks()) {
            session.getLocks().releaseTransactionLocks(0);
        }
    }
}
