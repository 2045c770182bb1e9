package dev.ordo.archive;

import dev.ordo.recovery.backup.Backup;
import java.time.Instant;

/** The point in the order at which a recovery stops. */
public sealed interface RecoveryTarget {
    /** Returns whether backup may hold entries past this target. */
    boolean precedesBackup(Backup.Summary backup);

    /** Includes the entry at seqno. */
    record AtSeqno(long seqno) implements RecoveryTarget {
        @Override
        public boolean precedesBackup(Backup.Summary backup) {
            return seqno < backup.seqno();
        }
    }

    /** Stops before the first transaction or lease that began after time. Each commit acknowledged by then precedes it. */
    record AtTime(Instant time) implements RecoveryTarget {
        /** A backup's time is rounded down to the second. */
        @Override
        public boolean precedesBackup(Backup.Summary backup) {
            return time.isBefore(Instant.parse(backup.createdAt()).plusSeconds(1));
        }
    }
}
