package dev.ordo.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Promise P4 at nine sites with the rail workload's delays, under faults that overlap. */
class AvailabilitySimulationTest {
    @Test
    void answersAtConnectedSitesWithinThreeSeconds() {
        SeedRunner.runSeeds(30, seed -> {
            AvailabilitySimulation.Result result = new AvailabilitySimulation(seed, SqlApplication::new).run(3);
            assertThat(result.answerCount()).isPositive();
            assertThat(result.unavailableAnswers()).as("%s", result.faults()).isEmpty();
            assertThat(result.longestWaitMillis()).as("%s", result.faults()).isLessThan(3000);
        });
    }
}
