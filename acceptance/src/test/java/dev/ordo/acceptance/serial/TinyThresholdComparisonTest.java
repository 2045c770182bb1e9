package dev.ordo.acceptance.serial;

import dev.ordo.acceptance.TestCluster;
import dev.ordo.cli.faults.RandomFaults;
import dev.ordo.server.config.Setting;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs the workload of {@link SerialComparisonTest} on sites at which its DDL uses builds, and many of its transactions spill. */
class TinyThresholdComparisonTest {
    @AutoClose
    private static TestCluster sites;

    @AutoClose("shutdownNow")
    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();

    @BeforeAll
    static void startCluster() throws Exception {
        sites = RandomFaults.startCluster(Map.of(Setting.TINY_THRESHOLDS.key(), "true"));
    }

    @AfterAll
    static void saveLogs() throws Exception {
        RandomFaults.saveLogs(sites, "TinyThresholdComparisonTest");
    }

    static LongStream listSeeds() {
        return RandomFaults.listSeeds(1);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void matchesSerialExecutionOnPostgres(long seed) throws Exception {
        SerialComparisonTest.compareWithPostgres(sites, executor, seed, true);
    }
}
