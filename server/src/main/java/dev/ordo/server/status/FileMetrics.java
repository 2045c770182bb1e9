package dev.ordo.server.status;

import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.File;
import java.time.Instant;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** The metrics of a site's files. They are exported in every state of the site. */
public final class FileMetrics {
    private FileMetrics() {}

    public static void registerMetrics(
            PrometheusRegistry registry,
            File dataDirectory,
            File discardedDirectory,
            Supplier<Instant> certificateExpiry) {
        addGauge(
                registry,
                "ordo_disk_free_bytes",
                "Usable space on the data directory's file system",
                dataDirectory::getUsableSpace);
        addGauge(registry, "ordo_disk_size_bytes", "The size of that file system", dataDirectory::getTotalSpace);
        addGauge(
                registry,
                "ordo_certificate_expiry_timestamp_seconds",
                "When the site's or the authority's certificate expires",
                () -> certificateExpiry.get().getEpochSecond());
        addGauge(registry, "ordo_discarded_stores", "Replaced stores that wait for an operator", () -> {
            String[] names = discardedDirectory.list();
            return names == null ? 0 : names.length;
        });
    }

    private static void addGauge(PrometheusRegistry registry, String name, String help, LongSupplier value) {
        GaugeWithCallback.builder()
                .name(name)
                .help(help)
                .callback(callback -> callback.call((double) value.getAsLong()))
                .register(registry);
    }
}
