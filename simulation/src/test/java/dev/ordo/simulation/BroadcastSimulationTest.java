package dev.ordo.simulation;

import static dev.ordo.simulation.EventLoop.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The broadcast under random faults, with opaque payloads. */
class BroadcastSimulationTest {
    @Test
    void keepsInvariantAndRecoversUnderRandomFaults() {
        SeedRunner.runSeeds(3000, BroadcastSimulationTest::simulate);
    }

    @Test
    void keepsInvariantWithRandomTimeoutsAndBandwidths() {
        SeedRunner.runSeeds(
                500,
                seed -> new RandomSimulation(
                                seed,
                                BroadcastSimulationTest::createApplication,
                                RandomSimulation.Variant.RANDOM_LIMITS)
                        .run());
    }

    @Test
    void givesOneTracePerSeed() {
        for (long seed = 1; seed <= 20; seed++) {
            assertThat(simulate(seed)).isEqualTo(simulate(seed)).isNotEqualTo(simulate(-seed));
        }
    }

    static long simulate(long seed) {
        return new RandomSimulation(seed, BroadcastSimulationTest::createApplication, RandomSimulation.Variant.DEFAULT)
                .run();
    }

    static Application createApplication(SimulatedCluster cluster) {
        long intervalNanos = cluster.loop.drawDuration(8 * MILLISECOND, 200 * MILLISECOND);
        PayloadApplication application =
                new PayloadApplication(cluster, intervalNanos * cluster.options.siteCount(), 100);
        application.epochEndProbability = cluster.loop.drawChance(0.5) ? 0.05 : 0;
        return application;
    }
}
