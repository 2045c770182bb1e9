package dev.ordo.engine;

import dev.ordo.coordinator.Scheduler;
import dev.ordo.coordinator.commit.Futures;
import dev.ordo.coordinator.consistency.LeaseKeeper;
import dev.ordo.sql.PreparedSql;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.SchemaChange;
import dev.ordo.sql.ddl.SchemaChangeDriver;
import dev.ordo.sql.error.SqlException;
import dev.ordo.storage.BlockingMode;
import dev.ordo.transaction.Connection;
import dev.ordo.transaction.Transaction;
import dev.ordo.transaction.TransactionServices;
import dev.ordo.transaction.client.SystemClient;
import dev.ordo.transaction.client.TransactionOptions;
import dev.ordo.transaction.snapshot.LocalDatabase;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Periodically cancels the online schema changes whose session has died. Runs on the scheduler. */
final class SchemaChangeExpiry {
    private static final Logger LOGGER = LoggerFactory.getLogger(SchemaChangeExpiry.class);
    private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final LocalDatabase database;
    private final LeaseKeeper lease;
    private final TransactionServices transactions;
    private long nextCheckNanos;

    SchemaChangeExpiry(
            LocalDatabase database, Scheduler scheduler, LeaseKeeper lease, TransactionServices transactions) {
        this.database = database;
        this.lease = lease;
        this.transactions = transactions;
        this.nextCheckNanos = scheduler.getNanoTime() + INTERVAL_NANOS;
    }

    void tick(long nowNanos) {
        if (nowNanos - nextCheckNanos < 0 || !lease.isCurrent()) {
            return;
        }
        nextCheckNanos = nowNanos + INTERVAL_NANOS;
        Catalog catalog = database.loadLatestCatalog(BlockingMode.BLOCKING);
        if (!catalog.getObjects(SchemaChange.class).isEmpty()) {
            startStatement(SchemaChangeDriver.CANCEL_EXPIRED_STATEMENT);
        }
    }

    private void startStatement(String text) {
        Transaction transaction =
                new Connection(transactions, SystemClient.INSTANCE).beginTransaction(TransactionOptions.DEFAULT);
        Futures.whenDone(transaction.awaitReady(), _ -> runStatement(text, transaction));
    }

    @SuppressWarnings("FutureReturnValueIgnored") // After a failed commit, the next check tries again.
    private static void runStatement(String text, Transaction transaction) {
        try {
            PreparedSql statement = transaction.prepare(text, List.of(), BlockingMode.BLOCKING);
            transaction.execute(statement, new Object[0], BlockingMode.BLOCKING);
            transaction.commit(BlockingMode.BLOCKING);
        } catch (SqlException e) {
            LOGGER.info("could not run {}: {}", text, e.getMessage());
        } finally {
            transaction.rollback();
        }
    }
}
