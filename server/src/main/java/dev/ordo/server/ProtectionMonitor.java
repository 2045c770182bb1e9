package dev.ordo.server;

import com.google.common.collect.Lists;
import dev.ordo.changestream.log.SlotTable;
import dev.ordo.changestream.log.StreamLog;
import dev.ordo.recovery.backup.LastBackupFile;
import dev.ordo.recovery.backup.LastBackupFile.LastBackup;
import dev.ordo.server.config.Setting;
import dev.ordo.server.config.SiteConfiguration;
import dev.ordo.server.status.ProtectionStatus;
import dev.ordo.server.status.SiteMetrics;
import dev.ordo.server.status.SiteStatus;
import dev.ordo.storage.Snapshot;
import dev.ordo.storage.SnapshotExpiredException;
import dev.ordo.storage.StorageException;
import dev.ordo.storage.Store;
import java.time.Instant;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Samples a node's {@link ProtectionStatus}. It reads the disk, so it has a thread of its own. */
final class ProtectionMonitor implements AutoCloseable {
    private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final SiteConfiguration configuration;
    private final Store store;
    private final Node node;

    private final SiteMetrics metrics;
    private final SystemScheduler thread;
    private volatile List<String> warnings = List.of();
    private volatile LastBackup lastBackup = LastBackup.NONE;

    ProtectionMonitor(
            SiteConfiguration configuration, Store store, Node node, SiteMetrics metrics, SiteThreads threads) {

        this.configuration = configuration;
        this.store = store;
        this.node = node;

        this.metrics = metrics;
        thread = new SystemScheduler("protection", threads);
    }

    void start() {
        thread.schedule(this::sampleStatus, 0);
    }

    List<String> getWarnings() {
        return warnings;
    }

    /** Returns the latest backup that this site has taken or heard of. */
    LastBackup getLastBackup() {
        return lastBackup;
    }

    private void sampleStatus() {
        lastBackup = findLastBackup();
        try (Snapshot snapshot = store.acquireSnapshot()) {
            SlotTable slots = SlotTable.read(snapshot);
            ProtectionStatus status = new ProtectionStatus(
                    node.getArchiveStatus(),
                    lastBackup,
                    configuration.getLocalSite().isReplica()
                            ? null
                            : configuration.get(Setting.BACKUP_MAX_AGE).orElse(null),
                    describeSlots(slots, snapshot),
                    slots.getRetentionBytes(),
                    node.getVerificationStatus(),
                    node.listOutdatedIndexNames());
            metrics.setProtectionStatus(status);
            warnings = status.listWarnings(Instant.now());
        } catch (StorageException | SnapshotExpiredException _) {
            // The last sample stays. The threads that need the store report its failure.
        }
        thread.schedule(this::sampleStatus, SAMPLE_INTERVAL_NANOS);
    }

    private static List<ProtectionStatus.Slot> describeSlots(SlotTable table, Snapshot snapshot) {
        long endPosition = table.getSlots().isEmpty() ? 0 : StreamLog.readEndPosition(snapshot);
        return table.getSlots().stream()
                .map(slot -> new ProtectionStatus.Slot(
                        slot.name(), slot.isLost() ? 0 : slot.countRetainedBytes(endPosition), slot.isLost()))
                .toList();
    }

    private LastBackup findLastBackup() {
        List<LastBackup> backups = Lists.newArrayList(LastBackupFile.readBackup(configuration.getDataDirectory()));
        for (SiteStatus.Member site : node.getStatus().sites()) {
            if (site.report() != null && site.report().lastBackup() != null) {
                backups.add(site.report().lastBackup());
            }
        }
        // By seqno, so that a wrong clock affects only its own backup.
        return Collections.max(
                backups, Comparator.comparingLong(LastBackup::seqno).thenComparingLong(LastBackup::timeSeconds));
    }

    @Override
    public void close() {
        thread.close();
    }
}
