package dev.ordo.statemachine;

import dev.ordo.sql.catalog.CatalogStore;
import dev.ordo.sql.engine.SqlEngine;
import dev.ordo.statemachine.certification.BufferedTransaction;
import dev.ordo.statemachine.certification.Write;
import dev.ordo.statemachine.cluster.ClusterRecord;
import dev.ordo.statemachine.version.ClusterVersion;
import dev.ordo.statemachine.version.Migration;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.StoreWriter;
import java.util.List;

/** Lists and runs the {@link Migration}s. */
final class Migrations {
    private Migrations() {}

    /** Returns all migrations, in the order in which they run. */
    private static List<Migration> listMigrations(SqlEngine sqlEngine) {
        return List.of(
                new Migration(ClusterVersion.BOUND_DEFINITIONS, sqlEngine::migrateDefinitions),
                new Migration(ClusterVersion.SECOND_CORRECTIONS, CatalogStore::endVersion5Semantics));
    }

    /** Converts the state of writer from previousVersion to the version of record, and adds the writes to the digest. */
    static void runMigrations(StoreWriter writer, ClusterRecord record, int previousVersion, SqlEngine sqlEngine) {
        for (Migration migration : listMigrations(sqlEngine)) {
            if (previousVersion < migration.clusterVersion()
                    && migration.clusterVersion() <= record.getClusterVersion()) {
                BufferedTransaction transaction = new BufferedTransaction(writer, BlockingMode.BLOCKING);
                migration.conversion().accept(transaction);
                for (Write write : transaction.getNetWrites()) {
                    record.addToDigest(write.key(), write.value());
                    write.applyTo(writer);
                }
            }
        }
    }
}
