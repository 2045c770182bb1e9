package dev.ordo.simulation;

import static dev.ordo.simulation.EventLoop.MILLISECOND;
import static dev.ordo.simulation.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.broadcast.entry.View.Reason;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Sites that run for only 30 ms in each 100, which no failure timeout notices. */
class SlowCpuScenarioTest {
    private final Scenario scenario = Scenario.start(9);

    @BeforeEach
    void stopLoad() {
        scenario.application.stopLoad();
    }

    @Test
    void handsTheOrderToAHealthySiteForLongerEachTime() {
        throttleSites(5, 1);
        assertThat(scenario.cluster.findSequencerId()).isNotEqualTo(1);
        scenario.loop.runFor(45 * SECOND);
        assertThat(scenario.cluster.findSequencerId()).isEqualTo(1);

        throttleSites(5, 1);
        scenario.loop.runFor(45 * SECOND);

        assertThat(scenario.cluster.findSequencerId()).isNotEqualTo(1);
        assertThat(scenario.getViewChangeReasons()).doesNotContain(Reason.SEQUENCER_TIMEOUT);
    }

    @Test
    void skipsSuccessorsThatAreSlowToo() {
        throttleSites(5, 1, 2, 6, 7);

        assertThat(scenario.cluster.findSequencerId()).isNotIn(1, 2, 6, 7);
        assertThat(scenario.getViewChangeReasons()).containsExactly(Reason.STARTUP, Reason.PLACEMENT);
    }

    @Test
    void keepsTheSequencerWhenMostSitesAreSlow() {
        throttleSites(15, 1, 2, 3, 4, 5);
        scenario.loop.runFor(15 * SECOND);

        assertThat(scenario.getViewChangeReasons()).containsExactly(Reason.STARTUP);
    }

    private void throttleSites(int durationSeconds, int... siteIds) {
        for (int period = 0; period < 10 * durationSeconds; period++) {
            for (int siteId : siteIds) {
                scenario.cluster.getSite(siteId).pausedUntilNanos = scenario.loop.getNowNanos() + 70 * MILLISECOND;
            }
            scenario.loop.runFor(100 * MILLISECOND);
        }
    }
}
