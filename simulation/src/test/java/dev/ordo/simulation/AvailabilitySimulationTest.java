package dev.ordo.simulation;

import static dev.ordo.simulation.EventLoop.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Promise P4 at nine sites with the rail workload's delays. Each test prints the distribution of its longest waits. */
class AvailabilitySimulationTest {
    @Test
    void answersSqlClientsWithinThreeSeconds() {
        checkAnswers("SQL", 20, 3, SqlApplication::new);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void commitsPayloadsWithinThreeSeconds(int faultCount) {
        checkAnswers("payloads", 10, faultCount, cluster -> new PayloadApplication(cluster, 40 * MILLISECOND, 20));
    }

    private static void checkAnswers(
            String name, int seedCount, int faultCount, Function<SimulatedCluster, Application> applicationFactory) {
        Queue<Long> longestWaitsMillis = new ConcurrentLinkedQueue<>();
        SeedRunner.runSeeds(seedCount, seed -> {
            AvailabilitySimulation.Result result = new AvailabilitySimulation(seed, applicationFactory).run(faultCount);
            assertThat(result.answerCount()).isPositive();
            assertThat(result.unavailableAnswers()).as("%s", result.faults()).isEmpty();
            assertThat(result.longestWaitMillis()).as("%s", result.faults()).isLessThan(3000);
            longestWaitsMillis.add(result.longestWaitMillis());
        });
        List<Long> sorted = longestWaitsMillis.stream().sorted().toList();
        System.out.printf(
                "%s, faultCount=%d, seedCount=%d: longest wait p50=%d, p90=%d, p99=%d, max=%d ms%n",
                name,
                faultCount,
                sorted.size(),
                sorted.get(sorted.size() / 2),
                sorted.get(sorted.size() * 9 / 10),
                sorted.get(sorted.size() * 99 / 100),
                sorted.getLast());
    }
}
