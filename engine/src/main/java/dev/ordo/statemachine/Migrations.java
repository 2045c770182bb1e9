package dev.ordo.statemachine;

import dev.ordo.sql.catalog.CatalogStore;
import dev.ordo.sql.catalog.IdAllocator;
import dev.ordo.sql.engine.SqlEngine;
import dev.ordo.sql.keyspace.KeyValueTransaction;
import dev.ordo.sql.legacy.DefinitionMigration;
import dev.ordo.statemachine.catalog.CatalogCertifier;
import dev.ordo.statemachine.certification.BufferedTransaction;
import dev.ordo.statemachine.certification.Write;
import dev.ordo.statemachine.cluster.ClusterRecord;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.message.Outcome;
import dev.ordo.statemachine.version.ClusterVersion;
import dev.ordo.statemachine.version.Migration;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.StoreWriter;
import java.util.List;

/** Lists and runs the {@link Migration}s. */
final class Migrations {
    private Migrations() {}

    /** Returns all migrations, in the order in which they run. */
    private static List<Migration> listMigrations(SqlEngine sqlEngine, StoreWriter writer, int targetVersion) {
        return List.of(
                new Migration(
                        ClusterVersion.BOUND_DEFINITIONS,
                        transaction -> sqlEngine.migrateDefinitions(
                                transaction, targetVersion >= ClusterVersion.SECOND_CORRECTIONS)),
                new Migration(ClusterVersion.SECOND_CORRECTIONS, CatalogStore::endVersion5Semantics),
                new Migration(
                        ClusterVersion.SECOND_CORRECTIONS,
                        transaction -> resetIndexesForVersion6(transaction, sqlEngine.getCatalogStore(), writer)));
    }

    private static void resetIndexesForVersion6(
            KeyValueTransaction transaction, CatalogStore catalogStore, StoreWriter writer) {
        CatalogCertifier certifier = new CatalogCertifier(writer, catalogStore);
        IdAllocator ids = (kind, _, idCount) -> Math.toIntExact(
                ((Outcome.Block) certifier.reserveIds(new Message.ReserveCatalogIds(kind, idCount))).firstValue());
        new DefinitionMigration(transaction, catalogStore.load(transaction), ids).resetIndexesForVersion6();
    }

    /** Converts the state of writer from previousVersion to the version of record, and adds the writes to the digest. */
    static void runMigrations(StoreWriter writer, ClusterRecord record, int previousVersion, SqlEngine sqlEngine) {
        for (Migration migration : listMigrations(sqlEngine, writer, record.getClusterVersion())) {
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
