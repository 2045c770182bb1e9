package dev.ordo.engine;

import dev.ordo.coordinator.Scheduler;
import dev.ordo.coordinator.consistency.LeaseKeeper;
import dev.ordo.sql.PreparedSql;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.CatalogVersion;
import dev.ordo.sql.catalog.Index;
import dev.ordo.sql.catalog.ReachableRoutines;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.ddl.SchemaChangeDriver;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.parser.Parser;
import dev.ordo.storage.BlockingMode;
import dev.ordo.transaction.Connection;
import dev.ordo.transaction.Transaction;
import dev.ordo.transaction.TransactionServices;
import dev.ordo.transaction.client.SystemClient;
import dev.ordo.transaction.client.TransactionOptions;
import dev.ordo.transaction.snapshot.LocalDatabase;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rebuilds the indexes that an upgrade has marked as outdated, one at a time and online. Every site tries. The table's schema change
 * excludes the others, and one of them takes over once it has expired.
 */
final class IndexRebuilder {
    private static final Logger LOGGER = LoggerFactory.getLogger(IndexRebuilder.class);
    private static final long CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** The delay after an error that the rows have caused, such as a duplicate that the former function did not find. */
    private static final long RETRY_DELAY_NANOS = TimeUnit.MINUTES.toNanos(5);

    private static final long STATEMENT_TIMEOUT_SECONDS = 60;

    private final LocalDatabase database;
    private final Scheduler scheduler;
    private final LeaseKeeper lease;
    private final TransactionServices transactions;
    private final Map<Integer, Long> retryNanosByIndexOid = new ConcurrentHashMap<>();

    private volatile List<Index> outdatedIndexes = List.of();

    // Only the scheduler uses these.
    private long nextCheckNanos;
    private @Nullable CatalogVersion checkedVersion;

    private @Nullable Thread worker;

    IndexRebuilder(LocalDatabase database, Scheduler scheduler, LeaseKeeper lease, TransactionServices transactions) {
        this.database = database;
        this.scheduler = scheduler;
        this.lease = lease;
        this.transactions = transactions;
        this.nextCheckNanos = scheduler.getNanoTime() + CHECK_INTERVAL_NANOS;
    }

    void tick(long nowNanos) {
        if (nowNanos - nextCheckNanos < 0 || !lease.isCurrent() || (worker != null && worker.isAlive())) {
            return;
        }
        nextCheckNanos = nowNanos + CHECK_INTERVAL_NANOS;
        List<Index> dueIndexes = listOutdatedIndexes().stream()
                .filter(index -> nowNanos - retryNanosByIndexOid.getOrDefault(index.oid(), nowNanos) >= 0)
                .toList();
        if (!dueIndexes.isEmpty()) {
            // A step takes too long for the scheduler, which also renews the lease.
            worker = Thread.ofPlatform()
                    .name("index-rebuild")
                    .daemon()
                    .start(() -> dueIndexes.forEach(this::rebuildIndex));
        }
    }

    /** Returns the names as of the last check. Thread-safe. */
    List<String> listOutdatedIndexNames() {
        return outdatedIndexes.stream().map(Index::name).toList();
    }

    private List<Index> listOutdatedIndexes() {
        Catalog catalog = database.loadLatestCatalog(BlockingMode.BLOCKING);
        if (!catalog.getVersion().equals(checkedVersion)) {
            checkedVersion = catalog.getVersion();
            outdatedIndexes = catalog.getObjects(Table.class).stream()
                    .flatMap(table -> table.indexes().stream())
                    .filter(index -> index.state() == Index.State.OUTDATED)
                    .toList();
        }
        return outdatedIndexes;
    }

    private void rebuildIndex(Index index) {
        SchemaChangeDriver driver = Objects.requireNonNull(SchemaChangeDriver.create(
                Parser.parseStatement("SCHEMA CHANGE REBUILD " + index.oid() + " AUTOMATIC")));
        SystemClient client = createClient(index);
        for (String text = driver.getNextStatement(); text != null; text = driver.getNextStatement()) {
            try {
                driver.handleCommit(commitStatement(text, client));
            } catch (SqlException e) {
                driver.handleError(e);
            } catch (CompletionException e) {
                driver.handleError(
                        e.getCause() instanceof SqlException error
                                ? error
                                : new SqlException(
                                        SqlState.QUERY_CANCELED, "the statement has not completed: " + e.getCause()));
            }
        }
        try {
            var _ = driver.getResult();
            LOGGER.info("index {} is rebuilt with the functions of this release", index.name());
        } catch (SqlException e) {
            if (e.state() != SqlState.OBJECT_IN_USE && !e.isTransient()) {
                LOGGER.warn(
                        "cannot rebuild the outdated index {}, so statements scan its table: {}. Run SCHEMA CHANGE REBUILD {} with the application's settings",
                        index.name(),
                        e.getMessage(),
                        index.oid());
                retryNanosByIndexOid.put(index.oid(), scheduler.getNanoTime() + RETRY_DELAY_NANOS);
            }
        }
    }

    /** Returns a session whose search path has the schemas of the routines that index can run. */
    private SystemClient createClient(Index index) {
        Catalog catalog = database.loadLatestCatalog(BlockingMode.BLOCKING);
        List<String> searchPath = Stream.concat(
                        ReachableRoutines.listForIndex(index, catalog).stream()
                                .map(routine ->
                                        catalog.getSchema(routine.schemaOid()).name()),
                        Stream.of("public"))
                .distinct()
                .toList();
        return new SystemClient("index-rebuild") {
            @Override
            public List<String> getSearchPath() {
                return searchPath;
            }
        };
    }

    /** Runs text as a transaction, and returns its command tag. */
    private String commitStatement(String text, SystemClient client) {
        Transaction transaction = new Connection(transactions, client).beginTransaction(TransactionOptions.DEFAULT);
        CompletableFuture<Long> commit = null;
        try {
            waitFor(transaction.awaitReady());
            PreparedSql statement = transaction.prepare(text, List.of(), BlockingMode.BLOCKING);
            String tag = transaction
                    .execute(statement, new Object[0], BlockingMode.BLOCKING)
                    .getCommandTag();
            waitFor(transaction.prepareCommit(BlockingMode.BLOCKING));
            commit = transaction.commit(BlockingMode.BLOCKING);
            waitFor(commit);
            return tag;
        } finally {
            if (commit == null) {
                transaction.rollback();
            }
        }
    }

    private static void waitFor(CompletableFuture<?> future) {
        future.copy().orTimeout(STATEMENT_TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
    }
}
