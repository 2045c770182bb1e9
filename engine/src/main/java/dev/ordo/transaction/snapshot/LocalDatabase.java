package dev.ordo.transaction.snapshot;

import dev.ordo.release.api.ReleaseEngine;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.engine.SqlEngine;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.keyspace.KeyValueTransaction;
import dev.ordo.sql.trace.UpdatedColumns;
import dev.ordo.statemachine.StateMachine;
import dev.ordo.statemachine.certification.BufferedTransaction;
import dev.ordo.statemachine.evaluation.SqlEvaluator;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Snapshot;
import dev.ordo.storage.SnapshotExpiredException;
import dev.ordo.storage.Store;
import dev.ordo.storage.StoreReader;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The site's copy of the replicated state, and the SQL engine that interprets it. Thread-safe. */
public final class LocalDatabase {
    public final UpdatedColumns updatedColumns = new UpdatedColumns();
    public final Store store;
    public final StateMachine stateMachine;
    public final SqlEngine sqlEngine;

    public LocalDatabase(Store store, StateMachine stateMachine, SqlEngine sqlEngine) {
        this.store = store;
        this.stateMachine = stateMachine;
        this.sqlEngine = sqlEngine;
    }

    public int getClusterVersion() {
        return stateMachine.getClusterVersion();
    }

    public SqlEvaluator getEvaluator() {
        return stateMachine.getEvaluators().getEvaluator();
    }

    /** Returns the previous release's SQL engine, or null if a snapshot may be from after the finalization of the upgrade. */
    public @Nullable ReleaseEngine findReleaseEngine() {
        return stateMachine.getEvaluators().findReleaseEngine();
    }

    public Catalog loadCatalog(KeyValueTransaction transaction) {
        return sqlEngine.getCatalogStore().load(transaction);
    }

    public Catalog loadCatalog(StoreReader state, BlockingMode mode) {
        return loadCatalog(new BufferedTransaction(state, mode));
    }

    /** After a change of the catalog, it may read the disk. */
    public Catalog loadLatestCatalog(BlockingMode mode) {
        return readLatest(mode, this::loadCatalog);
    }

    /** Runs reader on the latest snapshot, without a lease check. Its writes are dropped. */
    public <T extends @Nullable Object> T readLatest(BlockingMode mode, Function<KeyValueTransaction, T> reader) {
        try (Snapshot snapshot = store.acquireSnapshot()) {
            if (snapshot.getSeqno() == 0) {
                throw new SqlException(
                        SqlState.CANNOT_CONNECT_NOW, "this site is copying the database from a peer; use another site");
            }
            BufferedTransaction transaction = new BufferedTransaction(snapshot, mode);
            try {
                return reader.apply(transaction);
            } finally {
                transaction.closeCursors(0);
            }
        }
    }

    public static SqlException createSnapshotExpiredError(SnapshotExpiredException cause) {
        return new SqlException(
                        SqlState.SERIALIZATION_FAILURE, "transaction aborted: its snapshot has been reclaimed", cause)
                .withHint("Retry the transaction, and keep it shorter.");
    }
}
