package dev.ordo.simulation;

import static dev.ordo.simulation.EventLoop.MILLISECOND;
import static dev.ordo.simulation.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.broadcast.entry.View.Reason;
import dev.ordo.broadcast.message.Channel;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What commits and view changes cost, in simulated time. */
class LatencyScenarioTest {
    /** By site: the delay to site 1, and from there through a majority back to the site. */
    private static final long[] NETWORK_LATENCY_MILLIS = {66, 106, 116, 100, 112, 100, 100, 124, 124};

    @Test
    void commitsInThreeOneWayDelays() {
        Scenario scenario = new Scenario(1, ClusterOptions.createDefault(9), MILLISECOND, 100).startSites();
        for (int siteId = 1; siteId <= 9; siteId++) {
            long expectedMillis = NETWORK_LATENCY_MILLIS[siteId - 1];
            assertThat(scenario.measureWorstLatencyMillis(() -> {}, 300 * MILLISECOND, siteId))
                    .isBetween(expectedMillis, expectedMillis + 5);
        }
        assertThat(scenario.getStatus(9).counters().requestedPayloadCount()).isZero();
    }

    @Test
    void keepsShortIntervalsAfterRoutesHaveBecomeLonger() {
        Scenario scenario = new Scenario(1, ClusterOptions.createDefault(3), MILLISECOND, 100);
        setAllDelays(scenario, 3, MILLISECOND);
        scenario.startSites();
        setAllDelays(scenario, 3, 50 * MILLISECOND);
        scenario.loop.runFor(14 * SECOND);

        assertThat(scenario.measureWorstLatencyMillis(() -> {}, SECOND, 1, 2, 3))
                .isBetween(100L, 105L);
        assertThat(scenario.cluster.findProcess(3).broadcast.getIntervalFactor())
                .isOne();
    }

    private static void setAllDelays(Scenario scenario, int siteCount, long delayNanos) {
        for (int firstId = 1; firstId <= siteCount; firstId++) {
            for (int secondId = 1; secondId < firstId; secondId++) {
                scenario.network.setDelay(firstId, secondId, delayNanos);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 9, 15})
    void commitsAtEverySite(int siteCount) {
        Scenario scenario = Scenario.start(siteCount);
        assertThat(scenario.measureWorstLatencyMillis(() -> {}, SECOND, scenario.getRunningSiteIds()))
                .isLessThan(170);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void failsOverWithinOneSecond(boolean isSilentlyCutOff) {
        for (long seed = 1; seed <= 10; seed++) {
            Scenario scenario = Scenario.start(seed, ClusterOptions.createDefault(9));
            int sequencerId = scenario.cluster.findSequencerId();
            Runnable fault = isSilentlyCutOff
                    ? () -> scenario.network.isolate(sequencerId)
                    : () -> scenario.cluster.crash(sequencerId, 0);
            assertThat(scenario.measureWorstLatencyMillis(fault, 3 * SECOND, scenario.getSiteIdsExcept(sequencerId)))
                    .isLessThan(1000);
            assertThat(scenario.getViewChangeReasons()).containsExactly(Reason.STARTUP, Reason.SEQUENCER_TIMEOUT);
        }
    }

    @Test
    void replacesSilentSequencerSoonerWhenNoSiteHasPaused() {
        Scenario scenario = new Scenario(1, ClusterOptions.createDefault(9), 2 * MILLISECOND, 20).startSites();

        assertThat(scenario.measureWorstLatencyMillis(
                        () -> scenario.network.isolate(1), 2 * SECOND, scenario.getSiteIdsExcept(1)))
                .isLessThan(550);
    }

    @Test
    void toleratesLongerPauseOfSequencerAfterShortPauseElsewhere() {
        Scenario scenario = Scenario.start(9);
        scenario.cluster.getSite(5).pausedUntilNanos = scenario.loop.getNowNanos() + 150 * MILLISECOND;
        scenario.loop.runFor(5 * SECOND);
        scenario.cluster.getSite(1).pausedUntilNanos = scenario.loop.getNowNanos() + 390 * MILLISECOND;
        scenario.loop.runFor(2 * SECOND);

        assertThat(scenario.getViewChangeReasons()).containsExactly(Reason.STARTUP);
    }

    @Test
    void failsOverWithoutTimeoutWhenProcessIsKilled() {
        for (long seed = 1; seed <= 10; seed++) {
            Scenario scenario = Scenario.start(seed, ClusterOptions.createDefault(9));
            assertThat(scenario.measureWorstLatencyMillis(
                            () -> scenario.cluster.kill(1), 3 * SECOND, scenario.getSiteIdsExcept(1)))
                    .isLessThan(400);
            assertThat(scenario.getViewChangeReasons()).hasSize(2);
        }
    }

    @Test
    void stallsUnderOneSecondWhenEveryRoundTripIs160Millis() {
        for (long seed = 1; seed <= 10; seed++) {
            Scenario scenario = new Scenario(seed, ClusterOptions.createDefault(5), 10 * MILLISECOND, 100);
            setAllDelays(scenario, 5, 80 * MILLISECOND);
            scenario.startSites();
            int sequencerId = scenario.cluster.findSequencerId();
            long worstMillis = scenario.measureWorstLatencyMillis(
                    () -> scenario.cluster.crash(sequencerId, 0), 3 * SECOND, scenario.getSiteIdsExcept(sequencerId));
            assertThat(worstMillis - 3 * 80).isLessThan(1000);
        }
    }

    @Test
    void stallsNothingWhenFourFollowersCrash() {
        Scenario scenario = Scenario.start(9);
        Runnable fault = () -> IntStream.of(2, 4, 6, 7).forEach(siteId -> scenario.cluster.crash(siteId, 0));
        // The slowest path among the survivors is 48 + 34 + 80 ms.
        assertThat(scenario.measureWorstLatencyMillis(fault, 5 * SECOND, 1, 3, 5, 8, 9))
                .isLessThan(180);
        assertThat(scenario.getViewChangeReasons()).containsExactly(Reason.STARTUP);
    }

    /** The logs then differ, and are repaired during the pre-vote. With these seeds, two sites campaign at once. */
    @ParameterizedTest
    @ValueSource(longs = {6, 20, 183})
    void failsOverWithinOneSecondWhenLinksFailOneByOne(long seed) {
        Scenario scenario = startBusyScenario(seed);
        long spreadNanos = scenario.loop.random.nextLong(1, 300 * MILLISECOND);
        Runnable fault = () -> IntStream.rangeClosed(2, 9).forEach(siteId -> {
            scenario.loop.schedule(
                    scenario.loop.random.nextLong(spreadNanos), () -> scenario.network.cutOneWay(1, siteId));
            scenario.loop.schedule(
                    scenario.loop.random.nextLong(spreadNanos), () -> scenario.network.cutOneWay(siteId, 1));
        });
        assertThat(scenario.measureWorstLatencyMillis(fault, 2 * SECOND, scenario.getSiteIdsExcept(1)))
                .isLessThan(1000);
    }

    @Test
    void fetchesLastPayloadsOfCrashedSitesFromSequencer() {
        Scenario scenario = startBusyScenario(1);
        // Site 9 loses its three nearest peers, and every entry needs its ack.
        Runnable fault = () -> IntStream.of(2, 6, 7, 8).forEach(siteId -> scenario.cluster.crash(siteId, 0));
        assertThat(scenario.measureWorstLatencyMillis(fault, 2 * SECOND, 1, 3, 4, 5, 9))
                .isLessThan(400);
    }

    @Test
    void fetchesLastPayloadsOfSlowSiteSoonAfterItFails() {
        Scenario scenario = startBusyScenario(1);
        int[] followerIds = scenario.getSiteIdsExcept(1, 4);
        IntStream.of(followerIds).forEach(siteId -> scenario.network.setDelay(4, siteId, 130 * MILLISECOND));
        scenario.loop.runFor(SECOND);
        Runnable fault = () -> {
            IntStream.of(followerIds).forEach(siteId -> scenario.network.cutChannel(4, siteId, Channel.PAYLOAD));
            scenario.loop.runFor(10 * MILLISECOND);
            scenario.cluster.crash(4, 0);
        };
        assertThat(scenario.measureWorstLatencyMillis(fault, 2 * SECOND, followerIds))
                .isLessThan(450);
    }

    private static Scenario startBusyScenario(long seed) {
        Scenario scenario = new Scenario(seed, ClusterOptions.createDefault(9), 2 * MILLISECOND, 20);
        scenario.cluster.startAll();
        scenario.awaitActive(scenario.getRunningSiteIds());
        scenario.loop.runFor(900 * MILLISECOND + scenario.loop.random.nextLong(50 * MILLISECOND));
        return scenario;
    }

    @Test
    void handsOverOnShutdownWithoutTimeout() {
        Scenario scenario = Scenario.start(9);
        SiteProcess sequencer = scenario.cluster.findProcess(1);
        Runnable shutdown = () -> {
            sequencer.execute(sequencer.broadcast::prepareShutdown);
            scenario.waitUntil(
                    "the role has moved", () -> !sequencer.getStatus().isSequencer());
            scenario.cluster.crash(1, 1);
        };
        assertThat(scenario.measureWorstLatencyMillis(shutdown, 2 * SECOND, scenario.getSiteIdsExcept(1)) - 124)
                .isLessThan(300);
        assertThat(scenario.getViewChangeReasons()).containsExactly(Reason.STARTUP, Reason.SHUTDOWN);
    }

    @Test
    void movesSequencerBackToBestSiteOnce() {
        Scenario scenario = Scenario.start(9);
        scenario.cluster.crash(1, 0);
        scenario.loop.runFor(2 * SECOND);
        scenario.cluster.start(1);
        scenario.awaitActive(1);
        assertThat(scenario.measureWorstLatencyMillis(() -> {}, 40 * SECOND, scenario.getSiteIdsExcept(1)) - 124)
                .isLessThan(300);
        assertThat(scenario.cluster.findSequencerId()).isEqualTo(1);
        assertThat(scenario.getViewChangeReasons())
                .containsExactly(Reason.STARTUP, Reason.SEQUENCER_TIMEOUT, Reason.PLACEMENT);
    }

    @Test
    void givesNoSequencerRoleToSiteThatCatchesUp() {
        Scenario scenario = Scenario.start(9);
        scenario.cluster.crash(1, 0);
        scenario.loop.runFor(2 * SECOND);
        scenario.cluster.start(1);
        scenario.cluster.getSite(1).applyStalledUntilNanos = scenario.loop.getNowNanos() + 17 * SECOND;
        scenario.loop.runFor(13 * SECOND);
        assertThat(scenario.cluster.findSequencerId())
                .as("after the placement's wait")
                .isGreaterThan(1);

        scenario.cluster.kill(scenario.cluster.findSequencerId());
        scenario.loop.runFor(SECOND);
        assertThat(scenario.cluster.findSequencerId()).as("after an election").isGreaterThan(1);

        SiteProcess sequencer = scenario.cluster.findProcess(scenario.cluster.findSequencerId());
        sequencer.execute(sequencer.broadcast::prepareShutdown);
        scenario.loop.runFor(SECOND);
        assertThat(scenario.cluster.findSequencerId()).as("after a handover").isNotIn(0, 1, sequencer.site.id);

        scenario.waitUntil("site 1 has caught up and has the role", () -> scenario.cluster.findSequencerId() == 1);
    }

    @Test
    void keepsViewUnderLossAndShortPauses() {
        Scenario scenario = Scenario.start(9);
        scenario.network.retransmissionProbability = 0.01;
        for (int round = 0; round < 100; round++) {
            SimulatedSite site = scenario.cluster.getSite(1 + scenario.loop.random.nextInt(9));
            site.pausedUntilNanos = scenario.loop.getNowNanos() + 200 * MILLISECOND;
            scenario.loop.runFor(400 * MILLISECOND);
        }
        assertThat(scenario.getViewChangeReasons()).containsExactly(Reason.STARTUP);
    }

    @Test
    void keepsViewWhenWholeMachineFreezes() {
        Scenario scenario = Scenario.start(9);
        Runnable freeze = () -> scenario.cluster
                .getSites()
                .forEach(site -> site.pausedUntilNanos = scenario.loop.getNowNanos() + 2 * SECOND);
        scenario.measureWorstLatencyMillis(freeze, 5 * SECOND, scenario.getRunningSiteIds());
        assertThat(scenario.getViewChangeReasons()).containsExactly(Reason.STARTUP);
    }

    @Test
    void keepsViewWhenMostFollowersPauseTogether() {
        Scenario scenario = Scenario.start(9);
        for (long pauseMillis = 300; pauseMillis <= 1300; pauseMillis += 100) {
            long endNanos = scenario.loop.getNowNanos() + pauseMillis * MILLISECOND;
            Runnable pause = () -> IntStream.rangeClosed(4, 9)
                    .forEach(siteId -> scenario.cluster.getSite(siteId).pausedUntilNanos = endNanos);
            scenario.measureWorstLatencyMillis(pause, 3 * SECOND, scenario.getRunningSiteIds());
        }
        assertThat(scenario.getViewChangeReasons()).containsExactly(Reason.STARTUP);
    }

    @Test
    void fetchesMissingPayloadsFromNearPeer() {
        Scenario scenario = Scenario.start(9);
        // Site 8 is 20 ms from site 9, and 48 ms from the sequencer.
        Runnable fault = () -> scenario.network.cutChannel(5, 9, Channel.PAYLOAD);
        assertThat(scenario.measureWorstLatencyMillis(fault, 3 * SECOND, 9)).isLessThan(150);
        assertThat(scenario.getStatus(9).counters().requestedPayloadCount()).isPositive();
    }
}
