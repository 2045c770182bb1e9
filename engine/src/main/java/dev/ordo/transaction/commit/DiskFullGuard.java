package dev.ordo.transaction.commit;

import dev.ordo.coordinator.Cluster;
import dev.ordo.sql.catalog.CatalogKeys;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.statemachine.certification.Write;
import dev.ordo.storage.VersionedValue;
import dev.ordo.transaction.build.SpillUpload;
import dev.ordo.transaction.record.RecordingTransaction;
import java.util.List;

/** Refuses a transaction while the disks are nearly full, unless all its updates delete. */
public final class DiskFullGuard {
    private DiskFullGuard() {}

    /** Returns whether an update with commandTag may need more disk space. */
    public static boolean mayGrow(String commandTag) {
        return !(commandTag.startsWith("DELETE") || commandTag.startsWith("DROP") || commandTag.startsWith("TRUNCATE"));
    }

    static void checkDiskSpace(Cluster cluster, RecordingTransaction transaction) {
        String shortage = cluster.findDiskShortage();
        if (shortage != null && !hasOnlyDeleted(transaction)) {
            throw new SqlException(SqlState.DISK_FULL, "update not submitted: " + shortage)
                    .withHint("Free or enlarge the disks. Reads, backups, DROP, TRUNCATE and DELETE still work.");
        }
    }

    /** A DELETE within a query, or a DROP in a routine, has another command tag. The upload of spilled writes checks those. */
    private static boolean hasOnlyDeleted(RecordingTransaction transaction) {
        List<Write> writes = transaction.getResidentNetWrites();
        // DROP and TRUNCATE also write the catalog.
        boolean dropsObject = writes.stream()
                .anyMatch(
                        write -> write.getStorageId() >= 0 ? write.end() != null : shrinksCatalog(write, transaction));
        long putBytes = writes.stream()
                .filter(write -> write.value() != null && !(dropsObject && write.getStorageId() < 0))
                .mapToLong(Write::getByteCount)
                .sum();
        return transaction.getWriteCount() > 0 && !SpillUpload.mayAddRows(putBytes, transaction);
    }

    /** A trigger or a policy is a part of its table's definition. */
    private static boolean shrinksCatalog(Write write, RecordingTransaction transaction) {
        byte[] value = write.value();
        if (value == null) {
            return true;
        }
        VersionedValue stored = transaction.getSnapshot().get(write.key(), transaction.getReadMode());
        return stored != null && !CatalogKeys.isVersionKey(write.key()) && value.length < stored.value().length;
    }
}
