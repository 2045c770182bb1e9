package dev.ordo.server.status;

import dev.ordo.archive.ArchiveStatus;
import dev.ordo.recovery.backup.LastBackupFile.LastBackup;
import dev.ordo.recovery.verification.VerificationStatus;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state of what protects the data beside replication. Its failures affect no client, so they must be reported.
 *
 * @param archive null unless this site archives
 * @param lastBackup the latest one of this site and the sites that it hears
 * @param maxBackupAge null if backups are not monitored here
 */
public record ProtectionStatus(
        @Nullable ArchiveStatus archive,
        LastBackup lastBackup,
        @Nullable Duration maxBackupAge,
        List<Slot> slots,
        long slotRetentionBytes,
        VerificationStatus verification,
        List<String> outdatedIndexNames) {
    /** A replication slot, and the size of the changes that its consumer has not confirmed. */
    public record Slot(String name, long retainedBytes, boolean isLost) {}

    /** Returns a sentence for each problem. {@code packaging/alerts.yml} has the same conditions. */
    public List<String> listWarnings(Instant now) {
        List<String> warnings = new ArrayList<>();
        if (archive != null && archive.failure() != null) {
            warnings.add("The archive is failing: " + archive.failure());
        }
        if (hasArchiveGap()) {
            warnings.add(
                    "The archive lacks entries up to seqno=%d. Take a new backup".formatted(findLastMissingSeqno()));
        }
        Instant backupTime = Instant.ofEpochSecond(lastBackup.timeSeconds());
        if (maxBackupAge != null && backupTime.plus(maxBackupAge).isBefore(now)) {
            warnings.add(
                    lastBackup.equals(LastBackup.NONE)
                            ? "No connected site has taken a backup"
                            : "The latest backup, of %s, is older than backup.max_age".formatted(backupTime));
        }
        if (verification.problem() != null) {
            warnings.add(verification.problem());
        }
        outdatedIndexNames.forEach(name ->
                warnings.add("Index %s is not rebuilt yet, so statements scan its table. See ordo_outdated_definitions"
                        .formatted(name)));
        for (Slot slot : slots) {
            if (slot.isLost()) {
                warnings.add("Replication slot %s is lost. Drop it, and start its consumer from a new snapshot"
                        .formatted(slot.name()));
            } else if (slot.retainedBytes() > slotRetentionBytes / 2) {
                warnings.add("Replication slot %s has used over half of its retention of %d MB"
                        .formatted(slot.name(), slotRetentionBytes >> 20));
            }
        }

        return warnings;
    }

    /** Returns whether this site's archive does not continue the latest backup. */
    boolean hasArchiveGap() {
        return findLastMissingSeqno() > lastBackup.seqno();
    }

    /** The entries before the archive's start are missing only once there is a backup to continue. */
    private long findLastMissingSeqno() {
        if (archive == null) {
            return 0;
        }
        return Math.max(archive.lastMissingSeqno(), lastBackup.seqno() == 0 ? 0 : archive.firstSeqno() - 1);
    }
}
