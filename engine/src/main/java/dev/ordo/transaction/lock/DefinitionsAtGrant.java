package dev.ordo.transaction.lock;

import dev.ordo.sql.error.SqlException;
import dev.ordo.transaction.participant.TransactionParticipant;
import dev.ordo.transaction.readset.CatalogUse;
import dev.ordo.transaction.record.RecordingTransaction;
import dev.ordo.transaction.retry.StatementAbort;
import dev.ordo.transaction.retry.StatementRestart;

/** Lets a transaction keep the catalog of its snapshot past the grant of a lock, until a statement uses a definition that has changed. */
record DefinitionsAtGrant(RecordingTransaction transaction) implements TransactionParticipant {
    /** Call it after the grant snapshot has been set. */
    static void keepCatalog(RecordingTransaction transaction) {
        transaction.ignoreCatalogAtGrant();
        if (transaction.participants.find(DefinitionsAtGrant.class) == null) {
            transaction.participants.add(new DefinitionsAtGrant(transaction));
        }
    }

    @Override
    public void completeAttempt() {
        if (transaction.ignoresCatalogAtGrant() && !CatalogUse.hasOnlyUnrelatedChanges(transaction)) {
            throw createAbort();
        }
    }

    /** The previous holder may have created what the statement has not found. */
    @Override
    public void handleAttemptError(SqlException error) {
        if (transaction.ignoresCatalogAtGrant()
                && (error.code().startsWith("42") || error.code().startsWith("3F"))) {
            throw createAbort();
        }
        completeAttempt();
    }

    private static StatementAbort createAbort() {
        return new StatementAbort(StatementRestart.forOutdatedSnapshot().error);
    }
}
