package dev.ordo.simulation;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.LongConsumer;

/**
 * Runs a range of seeds in parallel. The system properties {@code simulation.firstSeed}, {@code simulation.seedCount}
 * and {@code simulation.threadCount} override the defaults.
 */
final class SeedRunner {
    private static final int MAX_REPORTED_FAILURES = 5;

    private SeedRunner() {}

    static void runSeeds(long defaultSeedCount, LongConsumer simulation) {
        long firstSeed = Long.getLong("simulation.firstSeed", 1);
        long seedCount = Long.getLong("simulation.seedCount", defaultSeedCount);
        int threadCount = Integer.getInteger(
                "simulation.threadCount", Math.min(8, Runtime.getRuntime().availableProcessors()));
        Map<Long, Throwable> failures = new ConcurrentSkipListMap<>();
        try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
            for (long index = 0; index < seedCount; index++) {
                long seed = firstSeed + index;
                executor.execute(() -> {
                    try {
                        simulation.accept(seed);
                    } catch (RuntimeException | Error failure) {
                        failures.put(seed, failure);
                    }
                });
            }
        }
        List<AssertionError> reportedFailures = failures.entrySet().stream()
                .limit(MAX_REPORTED_FAILURES)
                .map(failure -> new AssertionError("seed=" + failure.getKey(), failure.getValue()))
                .toList();
        if (!reportedFailures.isEmpty()) {
            AssertionError error = new AssertionError("%d of %d seeds failed: seeds=%s"
                    .formatted(
                            failures.size(),
                            seedCount,
                            failures.keySet().stream().limit(50).toList()));
            reportedFailures.forEach(error::addSuppressed);
            throw error;
        }
    }
}
