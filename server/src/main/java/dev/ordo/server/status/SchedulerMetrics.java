package dev.ordo.server.status;

import com.google.common.base.Splitter;
import dev.ordo.storage.platform.CpuTimes;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;

/** The time that the site's threads could not run, because the hypervisor or other threads had their cores. */
final class SchedulerMetrics {
    private Map<String, Long> waitNanosByThreadId = Map.of();

    /** It includes the threads that have ended, as far as they were seen. */
    private long totalWaitNanos;

    private SchedulerMetrics() {}

    static void registerMetrics(PrometheusRegistry registry) {
        addCounter(
                registry,
                "ordo_cpu_steal_seconds",
                "The time that the hypervisor has taken from the site's cores",
                () -> CpuTimes.readCurrent().stealNanos());
        addCounter(
                registry,
                "ordo_run_queue_wait_seconds",
                "The time that the site's threads have waited for a core",
                new SchedulerMetrics()::updateWaitNanos);
    }

    private static void addCounter(PrometheusRegistry registry, String name, String help, LongSupplier nanos) {
        CounterWithCallback.builder()
                .name(name)
                .help(help)
                .callback(callback -> callback.call((double) nanos.getAsLong() / 1e9))
                .register(registry);
    }

    private synchronized long updateWaitNanos() {
        Map<String, Long> latest = new HashMap<>();
        for (File thread : Objects.requireNonNullElse(new File("/proc/self/task").listFiles(), new File[0])) {
            try {
                String statistics = Files.readString(thread.toPath().resolve("schedstat"));
                long waitNanos =
                        Long.parseLong(Splitter.on(' ').splitToList(statistics).get(1));
                latest.put(thread.getName(), waitNanos);
                totalWaitNanos += Math.max(0, waitNanos - waitNanosByThreadId.getOrDefault(thread.getName(), 0L));
            } catch (IOException _) {
                // The thread has ended, or the kernel keeps no such statistics.
            }
        }
        waitNanosByThreadId = latest;
        return totalWaitNanos;
    }
}
