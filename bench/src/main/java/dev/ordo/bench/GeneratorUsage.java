package dev.ordo.bench;

import java.util.Locale;

/**
 * The load on one generator process in the measured period, which shows whether it limited the run.
 *
 * @param coreCount the process's CPU time divided by the elapsed time
 * @param lateness how long after its scheduled time each arrival was noticed
 * @param queuedCount the arrivals that found no idle connection
 */
public record GeneratorUsage(
        double coreCount, int eventLoopCount, int connectionCount, Statistics lateness, long queuedCount) {
    String format() {
        return String.format(
                Locale.ROOT,
                "%.2f cores, %d event loops, lateness p50 %.2f p99 %.2f max %.1f ms, %.2f%% of arrivals queued for one of %d connections",
                coreCount,
                eventLoopCount,
                lateness.getLatencyMillis(50),
                lateness.getLatencyMillis(99),
                lateness.getLatencyMillis(100),
                100.0 * queuedCount / Math.max(1, lateness.getRequestCount()),
                connectionCount);
    }
}
