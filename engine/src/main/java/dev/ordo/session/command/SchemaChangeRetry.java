package dev.ordo.session.command;

import dev.ordo.coordinator.contention.SchemaChangeQueue;
import dev.ordo.engine.Engine;
import dev.ordo.sql.catalog.CatalogVersion;
import dev.ordo.transaction.Transaction;
import org.jspecify.annotations.Nullable;

/** Limits the attempts of one transaction of DDL that reads no rows. All schema changes conflict, as the jobs of a parallel restore do. */
public final class SchemaChangeRetry {
    /** While the catalog stays the same, the conflicts have another cause. */
    private static final int MAX_ATTEMPT_COUNT_PER_CATALOG = 16;

    public final SchemaChangeQueue.Ticket ticket;

    private final Engine engine;
    private @Nullable CatalogVersion catalogVersion;
    private int attemptCountOnCatalog;
    private boolean isRepeatable;

    public SchemaChangeRetry(Engine engine) {
        this.engine = engine;
        this.ticket = engine.createSchemaChangeTicket();
    }

    /** Call it after the last statement of attempt. */
    public void recordAttempt(Transaction attempt) {
        CatalogVersion version = engine.getCatalog().getVersion();
        attemptCountOnCatalog = version.equals(catalogVersion) ? attemptCountOnCatalog + 1 : 1;
        catalogVersion = version;
        isRepeatable = !attempt.hasFoundRows() && attemptCountOnCatalog < MAX_ATTEMPT_COUNT_PER_CATALOG;
    }

    /** Returns whether the last attempt may be repeated after a conflict at its commit. */
    public boolean canRetry() {
        return isRepeatable && !ticket.hasTimedOut();
    }
}
