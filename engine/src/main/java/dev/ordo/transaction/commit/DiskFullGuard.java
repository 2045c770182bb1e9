package dev.ordo.transaction.commit;

import dev.ordo.coordinator.Cluster;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;

/** Refuses a transaction while the disks are nearly full, unless all its updates delete. */
public final class DiskFullGuard {
    private boolean mayGrow;

    /** Records an update. Its command tag is empty if it is unknown. */
    public void recordUpdate(String commandTag) {
        mayGrow = mayGrow
                || !(commandTag.startsWith("DELETE")
                        || commandTag.startsWith("DROP")
                        || commandTag.startsWith("TRUNCATE"));
    }

    public void checkCommit(Cluster cluster) {
        String shortage = mayGrow ? cluster.findDiskShortage() : null;
        if (shortage != null) {
            throw new SqlException(SqlState.DISK_FULL, "update not submitted: " + shortage)
                    .withHint("Free or enlarge the disks. Reads, backups, DROP, TRUNCATE and DELETE still work.");
        }
    }
}
