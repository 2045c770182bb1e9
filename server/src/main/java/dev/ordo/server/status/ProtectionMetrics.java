package dev.ordo.server.status;

import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.function.ToLongFunction;

/** Exports the latest {@link ProtectionStatus}. */
final class ProtectionMetrics {
    private final PrometheusRegistry registry;
    private final SampledMetrics<ProtectionStatus> metrics;

    ProtectionMetrics(PrometheusRegistry registry) {
        this.registry = registry;
        metrics = new SampledMetrics<>(registry);
        metrics.addGauge(
                "ordo_archive_enabled", "1 if archive.directory is set", status -> status.archive() == null ? 0 : 1);
        metrics.addGauge(
                "ordo_archived_seqno",
                "The last entry that is durable in archive.directory",
                status -> status.archive() == null ? null : status.archive().archivedSeqno());
        metrics.addGauge(
                "ordo_archive_failing",
                "1 while entries do not reach the archive",
                status -> status.archive() == null || status.archive().failure() == null ? 0 : 1);
        metrics.addGauge(
                "ordo_archive_gap",
                "1 if the archive lacks entries after the latest backup",
                status -> status.hasArchiveGap() ? 1 : 0);
        metrics.addGauge(
                "ordo_last_backup_timestamp_seconds",
                "When a connected site last took a backup, or 0",
                status -> status.lastBackup().timeSeconds());
        metrics.addGauge(
                "ordo_backup_max_age_seconds",
                "The setting backup.max_age",
                status -> status.maxBackupAge() == null
                        ? null
                        : status.maxBackupAge().toSeconds());
        metrics.addGauge(
                "ordo_slot_retention_bytes",
                "The retained size at which a slot is lost",
                ProtectionStatus::slotRetentionBytes);
        addSlotGauge(
                "ordo_slot_retained_bytes",
                "The changes that a slot's consumer has not confirmed",
                ProtectionStatus.Slot::retainedBytes);
        metrics.addGauge(
                "ordo_outdated_indexes",
                "The indexes that an upgrade has yet to rebuild",
                status -> status.outdatedIndexNames().size());
        addSlotGauge("ordo_slot_lost", "1 if a slot has exceeded the retention", slot -> slot.isLost() ? 1 : 0);
        metrics.addCounter(
                "ordo_verified_bytes",
                "Rows on which this site has agreed with a majority",
                status -> status.verification().matchedBytes());
        metrics.addCounter(
                "ordo_verification_passes",
                "How often it has agreed on all rows",
                status -> status.verification().passCount());
        metrics.addGauge(
                "ordo_verification_unresolved",
                "1 if rows differ or are unreadable, and no majority agrees on them",
                status -> status.verification().problem() == null ? 0 : 1);
    }

    void setSample(ProtectionStatus status) {
        metrics.setSample(status);
    }

    private void addSlotGauge(String name, String help, ToLongFunction<ProtectionStatus.Slot> value) {
        GaugeWithCallback.builder()
                .name(name)
                .help(help)
                .labelNames("slot")
                .callback(callback -> {
                    ProtectionStatus status = metrics.getSample();
                    if (status != null) {
                        status.slots().forEach(slot -> callback.call((double) value.applyAsLong(slot), slot.name()));
                    }
                })
                .register(registry);
    }
}
