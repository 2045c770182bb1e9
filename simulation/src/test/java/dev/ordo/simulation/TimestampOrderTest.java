package dev.ordo.simulation;

import static dev.ordo.simulation.EventLoop.MILLISECOND;
import static dev.ordo.simulation.EventLoop.SECOND;
import static dev.ordo.sql.ExpectedFailure.assertStillFails;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.broadcast.entry.View;
import dev.ordo.broadcast.entry.View.Reason;
import dev.ordo.broadcast.site.BroadcastSettings;
import dev.ordo.broadcast.site.Ordering;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Timestamp order under random faults, and what it costs in simulated time. */
class TimestampOrderTest {
    /** By site, when the two coast sites stamp their payloads 15 ms before they reach the sequencer. */
    private static final long[] NETWORK_LATENCY_MILLIS = {74, 106, 116, 109, 112, 106, 100, 109, 109};

    @Test
    void keepsInvariantUnderRandomFaults() {
        runSeeds(400, BroadcastSimulationTest::createApplication);
    }

    @Test
    void keepsPromisesUnderRandomFaults() {
        runSeeds(100, SqlApplication::new);
    }

    @Test
    void shortensDetourOfFarthestSites() {
        Scenario scenario = startScenario();
        for (int siteId = 1; siteId <= 9; siteId++) {
            long expectedMillis = NETWORK_LATENCY_MILLIS[siteId - 1];
            assertThat(scenario.measureWorstLatencyMillis(() -> {}, 300 * MILLISECOND, siteId))
                    .isBetween(expectedMillis - 2, expectedMillis + 6);
        }
    }

    /** The bounds are those of a timestamp order in which every site stamps its own payloads. */
    @Test
    void commitsInTwoOneWayDelays() {
        long[] networkLatencyMillis = {106, 110, 114, 106, 111, 114, 107, 106, 106};
        Scenario scenario = startScenario();
        assertStillFails("latencyMillis", () -> {
            for (int siteId = 1; siteId <= 9; siteId++) {
                assertThat(scenario.measureWorstLatencyMillis(() -> {}, 300 * MILLISECOND, siteId))
                        .as("latencyMillis at siteId=%d", siteId)
                        .isLessThanOrEqualTo(networkLatencyMillis[siteId - 1] + 6);
            }
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 7, 9})
    void resumesWithoutCrashedSite(int siteId) {
        Scenario scenario = startScenario();
        int[] survivorIds = scenario.getSiteIdsExcept(siteId);
        assertThat(scenario.measureWorstLatencyMillis(() -> scenario.cluster.crash(siteId, 0), 2 * SECOND, survivorIds))
                .isLessThan(1000);
        awaitPhase(scenario, survivorIds[0]);
        assertThat(scenario.measureWorstLatencyMillis(() -> {}, SECOND, survivorIds))
                .isLessThan(135);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3, 4, 5, 6, 7})
    void needsNoViewChangeWhenSiteThatStampsNothingCrashes(int siteId) {
        Scenario scenario = startScenario();
        int[] survivorIds = scenario.getSiteIdsExcept(siteId);
        assertThat(scenario.measureWorstLatencyMillis(() -> scenario.cluster.crash(siteId, 0), 2 * SECOND, survivorIds))
                .isLessThan(250);
        assertThat(scenario.getViewChangeReasons()).containsExactly(Reason.STARTUP);
    }

    @Test
    void returnsToSequencerWithoutViewChangeWhenSiteShutsDown() {
        Scenario scenario = startScenario();
        SiteProcess process = scenario.cluster.findProcess(9);
        Runnable shutdown = () -> {
            process.execute(process.broadcast::prepareShutdown);
            scenario.loop.runFor(200 * MILLISECOND);
            scenario.cluster.kill(9);
        };
        assertThat(scenario.measureWorstLatencyMillis(shutdown, SECOND, scenario.getSiteIdsExcept(9)))
                .isLessThan(200);
        scenario.cluster.start(9);
        scenario.awaitActive(9);
        awaitPhase(scenario, 9);
        assertThat(scenario.getViewChangeReasons()).containsExactly(Reason.STARTUP);
    }

    @Test
    void changesConfigurationDuringPhase() {
        Scenario scenario = startScenario();
        SiteProcess process = scenario.cluster.findProcess(2);
        process.execute(() -> process.broadcast.proposeConfiguration(
                scenario.cluster.checker.getConfiguration().removeSite(9)));
        scenario.waitUntil(
                "site 9 is removed",
                () -> scenario.cluster.checker.getConfiguration().findSite(9).isEmpty());
        awaitPhase(scenario, 2);
        assertThat(scenario.getViewChangeReasons()).containsExactly(Reason.STARTUP);
    }

    @Test
    void keepsMembersWhenSequencerPausesBelowFailureTimeout() {
        Scenario scenario = startScenario();
        for (int pauseMillis : new int[] {200, 340, 360, 380, 390}) {
            int sequencerId = scenario.cluster.findSequencerId();
            long pauseSeqno = scenario.cluster.checker.getLastSeqno();
            scenario.cluster.getSite(sequencerId).pausedUntilNanos =
                    scenario.loop.getNowNanos() + pauseMillis * MILLISECOND;
            scenario.loop.runFor(2 * SECOND);

            assertThat(scenario.cluster.checker.getOrder())
                    .as("pauseMillis=%d", pauseMillis)
                    .filteredOn(entry -> entry.seqno() > pauseSeqno && entry.body() instanceof View)
                    .map(entry -> (View) entry.body())
                    .noneMatch(view -> view.sequencerSiteId() == sequencerId
                            && view.memberSiteIds().size() < 9);
            awaitPhase(scenario, 1);
        }
    }

    private static void runSeeds(int seedCount, Function<SimulatedCluster, Application> applicationFactory) {
        LongAdder mergedEntryCount = new LongAdder();
        SeedRunner.runSeeds(seedCount, seed -> {
            RandomSimulation simulation =
                    new RandomSimulation(seed, applicationFactory, RandomSimulation.Variant.TIMESTAMP_ORDER);
            simulation.run();
            mergedEntryCount.add(simulation.countMergedEntries());
        });
        assertThat(mergedEntryCount.sum()).isPositive();
    }

    static Scenario startScenario() {
        BroadcastSettings settings = BroadcastSettings.DEFAULT.withOrdering(Ordering.TIMESTAMP);
        Scenario scenario = Scenario.start(1, ClusterOptions.createDefault(9).withSettings(settings));
        awaitPhase(scenario, 1);
        return scenario;
    }

    private static void awaitPhase(Scenario scenario, int siteId) {
        long entryCount = scenario.getStatus(siteId).counters().mergedEntryCount();
        scenario.waitUntil(
                "a phase runs", () -> scenario.getStatus(siteId).counters().mergedEntryCount() > entryCount);
        scenario.loop.runFor(500 * MILLISECOND);
    }
}
