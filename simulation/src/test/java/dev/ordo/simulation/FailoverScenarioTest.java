package dev.ordo.simulation;

import static dev.ordo.simulation.EventLoop.MILLISECOND;
import static dev.ordo.simulation.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.broadcast.entry.View.Reason;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The failure detector and the designated successor, on the rail network. Site 1 starts as the sequencer. */
class FailoverScenarioTest {
    private final Scenario scenario = Scenario.start(9);

    @BeforeEach
    void endStartup() {
        scenario.loop.runFor(3 * SECOND);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 6, 7, 8})
    void commitsWithin400MillisWhenOneSiteFallsSilent(int siteId) {
        assertThat(scenario.measureWorstLatencyMillis(
                        () -> scenario.network.isolate(siteId), 2 * SECOND, scenario.getSiteIdsExcept(siteId)))
                .isLessThan(400);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 6, 7})
    void electsAnotherSiteWhenALikelySuccessorFailsToo(int siteId) {
        Runnable fault = () -> {
            scenario.cluster.crash(1, 0);
            scenario.cluster.crash(siteId, 0);
        };

        assertThat(scenario.measureWorstLatencyMillis(fault, 3 * SECOND, scenario.getSiteIdsExcept(1, siteId)))
                .isLessThan(800);
    }

    @Test
    void keepsASequencerThatPausesForItsTimeout() {
        pauseSite(1, 100);

        assertThat(scenario.getViewChangeReasons()).containsExactly(Reason.STARTUP);
    }

    @Test
    void keepsASequencerThatPausesTwiceAsLongAsAPeerHas() {
        pauseSite(5, 120);
        pauseSite(1, 240);

        assertThat(scenario.getViewChangeReasons()).containsExactly(Reason.STARTUP);
    }

    @Test
    void commitsWithin400MillisSoonAfterTwoFollowersHavePaused() {
        pauseSite(4, 300);
        pauseSite(5, 300);
        scenario.loop.runFor(6 * SECOND);

        assertThat(scenario.measureWorstLatencyMillis(
                        () -> scenario.network.isolate(1), 2 * SECOND, scenario.getSiteIdsExcept(1)))
                .isLessThan(400);
    }

    @ParameterizedTest
    @ValueSource(strings = {"1", "2 3 4 5 6"})
    void remembersPausesOfTheSequencerAndOfMostFollowers(String siteIds) {
        scenario.application.stopLoad();
        for (String siteId : siteIds.split(" ", -1)) {
            pauseSite(Integer.parseInt(siteId), 100);
        }
        scenario.loop.runFor(20 * SECOND);
        pauseSite(1, 200);

        assertThat(scenario.getViewChangeReasons()).containsExactly(Reason.STARTUP);
    }

    @Test
    void replacesOnlyTheFirstSequencerThatPauses() {
        scenario.application.stopLoad();
        for (int pauseMillis : new int[] {200, 350}) {
            pauseSite(scenario.cluster.findSequencerId(), pauseMillis);
            scenario.loop.runFor(35 * SECOND);
        }

        assertThat(scenario.getViewChangeReasons()).containsOnlyOnce(Reason.SEQUENCER_TIMEOUT);
    }

    private void pauseSite(int siteId, long durationMillis) {
        scenario.cluster.getSite(siteId).pausedUntilNanos = scenario.loop.getNowNanos() + durationMillis * MILLISECOND;
        scenario.loop.runFor(SECOND);
    }
}
