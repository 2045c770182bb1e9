package dev.ordo.archive;

import dev.ordo.recovery.Backup;
import dev.ordo.sql.type.DateTimes;
import dev.ordo.statemachine.DecodedEntry;
import dev.ordo.statemachine.Message;
import java.time.Instant;
import java.time.temporal.ChronoUnit;

/** The point in the order at which a recovery stops. */
public sealed interface RecoveryTarget {
    /** Returns whether the recovery stops before entry. */
    boolean excludesEntry(DecodedEntry entry);

    /** Returns whether backup may hold entries past this target. */
    boolean precedesBackup(Backup.Summary backup);

    /** Includes the entry at seqno. */
    record AtSeqno(long seqno) implements RecoveryTarget {
        @Override
        public boolean excludesEntry(DecodedEntry entry) {
            return entry.getSeqno() > seqno;
        }

        @Override
        public boolean precedesBackup(Backup.Summary backup) {
            return seqno < backup.seqno();
        }
    }

    /** Stops before the first transaction or lease that began after time. Each commit acknowledged by then precedes it. */
    record AtTime(Instant time) implements RecoveryTarget {
        private static final Instant TIMESTAMP_EPOCH = Instant.ofEpochSecond(DateTimes.EPOCH_UNIX_SECONDS);

        @Override
        public boolean excludesEntry(DecodedEntry entry) {
            return entry.getMessages().stream().anyMatch(message -> switch (message) {
                case Message.Commit commit ->
                    TIMESTAMP_EPOCH.plus(commit.timestamp(), ChronoUnit.MICROS).isAfter(time);
                case Message.Lease lease ->
                    Instant.ofEpochMilli(lease.wallClockMillis()).isAfter(time);
                default -> false;
            });
        }

        /** A backup's time is rounded down to the second. */
        @Override
        public boolean precedesBackup(Backup.Summary backup) {
            return time.isBefore(Instant.parse(backup.createdAt()).plusSeconds(1));
        }
    }
}
