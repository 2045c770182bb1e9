package dev.ordo.statemachine;

import dev.ordo.statemachine.certification.BufferedTransaction;
import dev.ordo.statemachine.certification.Write;
import dev.ordo.statemachine.cluster.ClusterRecord;
import dev.ordo.statemachine.version.Migration;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.StoreWriter;
import java.util.List;

/** Lists and runs the {@link Migration}s. */
final class Migrations {
    private Migrations() {}

    /** Returns all migrations, in the order in which they run. */
    private static List<Migration> listMigrations() {
        return List.of();
    }

    /** Converts the state of writer from previousVersion to the version of record, and adds the writes to the digest. */
    static void runMigrations(StoreWriter writer, ClusterRecord record, int previousVersion) {
        for (Migration migration : listMigrations()) {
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
