package dev.ordo.simulation;

import static dev.ordo.simulation.EventLoop.MILLISECOND;
import static dev.ordo.simulation.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.broadcast.message.Channel;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** How often a busy site transmits to each peer, and what a lost frame costs. */
class TrafficScenarioTest {
    @Test
    void holdsFramesOnlyOnLinksWithSlack() {
        Scenario scenario = new Scenario(1, ClusterOptions.createDefault(9), MILLISECOND, 100).startSites();
        // From site 8, site 1 is the sequencer, site 7 waits for its ack, and site 2 needs nothing for 18 ms.
        assertThat(countTransmissionsInSecond(scenario, 8, 1)).isGreaterThan(700);
        assertThat(countTransmissionsInSecond(scenario, 8, 7)).isGreaterThan(700);
        assertThat(countTransmissionsInSecond(scenario, 8, 2)).isBetween(120L, 150L);
    }

    @Test
    void sendsFewerAcksAtThePeakExceptToTheFarthestSites() {
        Scenario scenario = new Scenario(1, ClusterOptions.createDefault(9), MILLISECOND, 700).startSites();

        // Site 8 is farthest, and the ack of site 2 completes its majority.
        assertThat(countTransmissionsInSecond(scenario, 2, 8)).isGreaterThan(700);
        assertThat(countTransmissionsInSecond(scenario, 4, 3)).isLessThan(300);
        assertThat(scenario.cluster.findProcess(1).broadcast.getIntervalFactor())
                .isGreaterThan(2);
        assertThat(scenario.cluster.findProcess(8).broadcast.getIntervalFactor())
                .isOne();
        assertThat(scenario.measureWorstLatencyMillis(() -> {}, 300 * MILLISECOND, scenario.getRunningSiteIds()))
                .isLessThanOrEqualTo(129);
    }

    /** That is 40,000 updates of 2 KB a second. */
    @Test
    void carries80MegabytesASecondWithinItsWindows() {
        Scenario scenario = new Scenario(1, ClusterOptions.createDefault(9), 4 * MILLISECOND, 72_000).startSites();

        assertThat(scenario.measureWorstLatencyMillis(() -> {}, 300 * MILLISECOND, scenario.getRunningSiteIds()))
                .isLessThan(140);
    }

    @Test
    void lengthensIntervalsUnderHeavyLoadOnlyOnLongLinks() {
        Scenario scenario = new Scenario(1, ClusterOptions.createDefault(3), MILLISECOND, 14_000).startSites();
        int sequencerId = scenario.cluster.findSequencerId();
        int followerId = scenario.getSiteIdsExcept(sequencerId)[0];
        // The sequencer commits in 50 or 62 ms, which allows 3 ms. In each interval it sends seqnos, then an ack.
        assertThat(countTransmissionsInSecond(scenario, sequencerId, followerId))
                .isBetween(600L, 900L);

        scenario.network.setDelay(1, 2, MILLISECOND);
        scenario.network.setDelay(1, 3, MILLISECOND);
        scenario.network.setDelay(2, 3, MILLISECOND);
        scenario.loop.runFor(SECOND);
        assertThat(countTransmissionsInSecond(scenario, sequencerId, followerId))
                .isGreaterThan(1500);
    }

    @Test
    void fetchesPayloadThatSequencerLostFromNearPeer() {
        Scenario scenario = new Scenario(1, ClusterOptions.createDefault(9), MILLISECOND, 100).startSites();
        Runnable fault = () -> {
            scenario.network.cutChannel(8, 1, Channel.PAYLOAD);
            scenario.loop.runFor(5 * MILLISECOND);
            scenario.network.restore(8, 1);
        };
        // Site 8 commits in 124 ms, and the sequencer's nearest peer is a round trip of 44 ms away.
        assertThat(scenario.measureWorstLatencyMillis(fault, SECOND, 8)).isBetween(160L, 185L);
    }

    /** The load is 70% of the links' bandwidth, which falls to half of the load for one second. */
    @ParameterizedTest
    @CsvSource({"3, 2000", "9, 2000", "3, 20000", "9, 20000"})
    void drainsQueuesAfterCongestion(int siteCount, int maxPayloadBytes) {
        long loadBytesPerSecond = 140_000;
        long intervalNanos = maxPayloadBytes / 2 * SECOND / loadBytesPerSecond;
        Scenario scenario =
                new Scenario(1, ClusterOptions.createDefault(siteCount), intervalNanos, maxPayloadBytes).startSites();
        scenario.network.dataBytesPerSecond = loadBytesPerSecond / 2;
        scenario.loop.runFor(SECOND);
        scenario.network.dataBytesPerSecond = loadBytesPerSecond * 10 / 7;
        scenario.loop.runFor(6 * SECOND);
        assertThat(scenario.measureWorstLatencyMillis(() -> {}, 2 * SECOND, scenario.getRunningSiteIds()))
                .isLessThan(1000);
    }

    /** The missed 30 MB exceed the source's cache, so some ranges come from its disk and others from its memory. */
    @Test
    void repairsLogAtTheSpeedOfTheLink() {
        Scenario scenario = new Scenario(1, ClusterOptions.createDefault(3), 5 * MILLISECOND, 10_000).startSites();
        scenario.cluster.kill(3);
        scenario.loop.runFor(15 * SECOND);
        scenario.network.dataBytesPerSecond = 10_000_000;
        long startNanos = scenario.loop.getNowNanos();
        scenario.cluster.start(3);
        scenario.awaitActive(3);
        assertThat((scenario.loop.getNowNanos() - startNanos) / MILLISECOND).isBetween(3000L, 4500L);
    }

    private static long countTransmissionsInSecond(Scenario scenario, int sourceId, int destinationId) {
        long startCount = scenario.network.getTransmissionCount(sourceId, destinationId);
        scenario.loop.runFor(SECOND);
        return scenario.network.getTransmissionCount(sourceId, destinationId) - startCount;
    }
}
