package dev.ordo.transaction;

import dev.ordo.coordinator.commit.Futures;
import dev.ordo.sql.PreparedSql;
import dev.ordo.sql.catalog.SchemaChange;
import dev.ordo.sql.ddl.SchemaChangeDriver;
import dev.ordo.sql.error.SqlException;
import dev.ordo.storage.ReadMode;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Periodically cancels the online schema changes whose session has died. Runs on the scheduler. */
final class SchemaChangeExpiry {
    private static final Logger LOGGER = LoggerFactory.getLogger(SchemaChangeExpiry.class);
    private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final SiteServices site;
    private long nextCheckNanos;

    SchemaChangeExpiry(SiteServices site) {
        this.site = site;
        this.nextCheckNanos = site.scheduler.getNanoTime() + INTERVAL_NANOS;
    }

    void tick(long nowNanos) {
        if (nowNanos - nextCheckNanos < 0 || !site.lease.isCurrent()) {
            return;
        }
        nextCheckNanos = nowNanos + INTERVAL_NANOS;
        if (!site.readLatest(ReadMode.BLOCKING, site.catalogStore::load)
                .getObjects(SchemaChange.class)
                .isEmpty()) {
            Transaction transaction =
                    new Connection(site, SystemClient.INSTANCE).beginTransaction(TransactionOptions.DEFAULT);
            Futures.whenDone(transaction.awaitReady(), _ -> cancelExpiredChanges(transaction));
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // After a failed commit, the next check tries again.
    private static void cancelExpiredChanges(Transaction transaction) {
        try {
            PreparedSql statement =
                    transaction.prepare(SchemaChangeDriver.CANCEL_EXPIRED_STATEMENT, List.of(), ReadMode.BLOCKING);
            transaction.execute(statement, new Object[0], ReadMode.BLOCKING);
            transaction.commit(ReadMode.BLOCKING);
        } catch (SqlException e) {
            LOGGER.info("could not cancel expired schema changes: {}", e.getMessage());
        } finally {
            transaction.rollback();
        }
    }
}
