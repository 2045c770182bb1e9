package dev.ordo.transaction.commit;

import dev.ordo.coordinator.Cluster;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;

/** Refuses a transaction while the disks are nearly full, unless all its updates delete. */
public final class DiskFullGuard {
    private DiskFullGuard() {}

    /** Returns whether an update with commandTag may need more disk space. */
    public static boolean mayGrow(String commandTag) {
        return !(commandTag.startsWith("DELETE") || commandTag.startsWith("DROP") || commandTag.startsWith("TRUNCATE"));
    }

    static void checkDiskSpace(Cluster cluster) {
        String shortage = cluster.findDiskShortage();
        if (shortage != null) {
            throw new SqlException(SqlState.DISK_FULL, "update not submitted: " + shortage)
                    .withHint("Free or enlarge the disks. Reads, backups, DROP, TRUNCATE and DELETE still work.");
        }
    }
}
