package dev.ordo.transaction;

import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Publication;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.statemachine.version.ClusterVersion;
import dev.ordo.transaction.commit.HeapLimit;
import dev.ordo.transaction.record.RecordingTransaction;

/** Refuses the renaming of a publication where the change stream could not record it. */
public final class PublicationRenames {
    private PublicationRenames() {}

    /** Throws 55000 if transaction renames a publication beside a slot, before the cluster has {@link PublicationHistory}. */
    public static void checkRecordable(RecordingTransaction transaction) {
        if (!transaction.hasStructuralWrites()
                || transaction.database.getClusterVersion() >= ClusterVersion.CORRECTIONS) {
            return;
        }
        Catalog newCatalog = transaction.database.loadCatalog(transaction);
        for (Publication old : transaction.loadCommittedCatalog().getObjects(Publication.class)) {
            if (newCatalog.findObject(old.oid()) instanceof Publication current
                    && !current.name().equals(old.name())
                    && !HeapLimit.requireNoSlot(transaction)) {
                throw new SqlException(
                                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                                "renaming publication \"%s\" while a replication slot exists needs clusterVersion=%d"
                                        .formatted(old.name(), ClusterVersion.CORRECTIONS))
                        .withHint("Upgrade all sites, and call ordo_finalize_upgrade().");
            }
        }
    }
}
