package dev.ordo.simulation;

import static dev.ordo.simulation.EventLoop.MILLISECOND;
import static dev.ordo.simulation.EventLoop.SECOND;
import static dev.ordo.sql.ExpectedFailure.assertStillFails;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import dev.ordo.broadcast.entry.View.Reason;
import dev.ordo.broadcast.site.BroadcastStatus.Participation;
import dev.ordo.broadcast.site.BroadcastStatus.PeerStatus;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Full, partial, one-way and flapping partitions. Site 1 starts as the sequencer. */
class PartitionScenarioTest {
    private static final long P4_BOUND_MILLIS = 3000;

    @Test
    void commitsThroughOnlyPeerBeforeThatHasRejoined() {
        Scenario scenario = new Scenario(1, ClusterOptions.createDefault(5), 10 * MILLISECOND, 20_000).startSites();
        scenario.cluster.kill(2);
        scenario.loop.runFor(3 * SECOND);
        scenario.network.isolate(1);
        scenario.network.restore(1, 2);
        scenario.loop.runFor(3 * SECOND / 2);
        scenario.cluster.getSite(2).diskStalledUntilNanos = scenario.loop.getNowNanos() + 5 * SECOND;
        scenario.cluster.start(2);
        scenario.loop.runFor(3 * SECOND / 2);

        assertThat(scenario.measureWorstLatencyMillis(() -> {}, SECOND, 1)).isLessThan(300);
        assertThat(scenario.getStatus(2).participation()).isEqualTo(Participation.REJOINING);
    }

    @Test
    void commitsOnlyAtMajoritySide() {
        Scenario scenario = Scenario.start(5);
        Runnable fault = () -> IntStream.of(3, 4, 5).forEach(siteId -> {
            scenario.network.cut(1, siteId);
            scenario.network.cut(2, siteId);
        });
        assertThat(scenario.measureWorstLatencyMillis(fault, 3 * SECOND, 3, 4, 5))
                .isLessThan(1000);
        assertThat(scenario.getStatus(1).hasMajority()).isFalse();
        assertThat(scenario.getStatus(2).sequencerSiteId()).isZero();
        assertThat(scenario.getStatus(1).stableSeqno())
                .isLessThan(scenario.getStatus(1).lastSeqno());

        long view = scenario.getStatus(3).view();
        scenario.measureWorstLatencyMillis(scenario.network::restoreAll, 3 * SECOND, 1, 2, 3, 4, 5);
        assertThat(scenario.getStatus(1).view()).isEqualTo(view);
        assertThat(scenario.getStatus(1).counters().discardedEntryCount()).isPositive();
    }

    /** The chained case of OmniPaxos: two sites that cannot hear each other must not keep deposing each other. */
    @Test
    void relaysForSiteThatCannotReachSequencer() {
        Scenario scenario = Scenario.start(3);
        assertThat(scenario.measureWorstLatencyMillis(() -> scenario.network.cut(1, 3), 8 * SECOND, 1, 2, 3))
                .isLessThan(1000);
        assertThat(scenario.getViewChangeReasons()).containsExactly(Reason.STARTUP);
        assertThat(scenario.getStatus(3).peers())
                .extracting(PeerStatus::relaySiteId)
                .containsExactly(2, 0);
    }

    @Test
    void keepsTheRelayUntilAllChannelsOfAHealedLinkAreConnected() {
        Scenario scenario = Scenario.start(3);
        scenario.network.cut(1, 3);
        scenario.loop.runFor(5 * SECOND);
        long relayedMillis = scenario.measureWorstLatencyMillis(() -> {}, SECOND, 1, 2, 3);

        assertThat(scenario.measureWorstLatencyMillis(
                        () -> scenario.network.redialLink(1, 3, 1100 * MILLISECOND), 3 * SECOND, 1, 2, 3))
                .isLessThan(relayedMillis + 50);
        assertThat(scenario.getStatus(3).peers())
                .extracting(PeerStatus::relaySiteId)
                .containsOnly(0);
    }

    /** The quorum-loss case: the sequencer is alive, but only site 5 is connected to a majority. */
    @Test
    void electsOnlyWellConnectedSite() {
        Scenario scenario = Scenario.start(5);
        assertThat(scenario.measureWorstLatencyMillis(() -> connectOnlyThrough(scenario, 5), 5 * SECOND, 1, 2, 3, 4, 5))
                .isLessThan(P4_BOUND_MILLIS);
        assertThat(scenario.cluster.findSequencerId()).isEqualTo(5);
    }

    /** The constrained-election case: the only well-connected site has an old log. */
    @Test
    void electsWellConnectedSiteWithOldLog() {
        Scenario scenario = Scenario.start(5);
        scenario.network.isolate(5);
        scenario.loop.runFor(3 * SECOND);
        Runnable fault = () -> {
            scenario.network.restoreAll();
            connectOnlyThrough(scenario, 5);
            scenario.network.isolate(1);
        };
        assertThat(scenario.measureWorstLatencyMillis(fault, 5 * SECOND, 2, 3, 4))
                .isLessThan(P4_BOUND_MILLIS);
        assertThat(scenario.cluster.findSequencerId()).isEqualTo(5);
    }

    @Test
    void keepsSequencerOverOneWayLinks() {
        Scenario scenario = Scenario.start(5);
        Runnable fault = () -> {
            scenario.network.cutOneWay(1, 2);
            scenario.network.cutOneWay(3, 1);
        };
        assertThat(scenario.measureWorstLatencyMillis(fault, 8 * SECOND, 1, 2, 3, 4, 5))
                .isLessThan(1000);
        assertThat(scenario.getViewChangeReasons()).containsExactly(Reason.STARTUP);
    }

    @Test
    void replacesSequencerThatSendsButCannotReceive() {
        Scenario scenario = Scenario.start(9);
        Runnable fault = () -> IntStream.rangeClosed(2, 9).forEach(siteId -> scenario.network.cutOneWay(siteId, 1));
        assertThat(scenario.measureWorstLatencyMillis(fault, 3 * SECOND, scenario.getSiteIdsExcept(1)))
                .isLessThan(1000);
    }

    @Test
    void ignoresSiteThatReceivesNothing() {
        Scenario scenario = Scenario.start(5);
        Runnable fault = () -> {
            IntStream.rangeClosed(1, 4).forEach(siteId -> scenario.network.cutOneWay(siteId, 5));
            scenario.loop.runFor(5 * SECOND);
            scenario.network.restoreAll();
        };
        assertThat(scenario.measureWorstLatencyMillis(fault, 2 * SECOND, 1, 2, 3, 4))
                .isLessThan(200);
        assertThat(scenario.getViewChangeReasons()).containsExactly(Reason.STARTUP);
    }

    @Test
    void routesAroundFlappingLink() {
        Scenario scenario = Scenario.start(5);
        Runnable flap = () -> {
            for (int round = 0; round < 4; round++) {
                scenario.network.cut(1, 3);
                scenario.loop.runFor(500 * MILLISECOND);
                scenario.network.restoreAll();
                scenario.loop.runFor(500 * MILLISECOND);
            }
        };
        assertThat(scenario.measureWorstLatencyMillis(flap, 0, 3)).isLessThan(1000);
        assertThat(scenario.measureWorstLatencyMillis(flap, 0, 3)).isLessThan(200);
        assertThat(scenario.getViewChangeReasons()).containsExactly(Reason.STARTUP);
    }

    @ParameterizedTest
    @CsvSource({"250, 1000000", "0, 1000", "250, 4000"})
    void replacesSequencerWhoseLinksAreSlow(long extraDelayMillis, long bytesPerSecond) {
        Scenario scenario = Scenario.start(9);
        Runnable fault = () -> scenario.network.impair(1, extraDelayMillis * MILLISECOND, bytesPerSecond, 60 * SECOND);
        assertThat(scenario.measureWorstLatencyMillis(fault, 5 * SECOND, scenario.getSiteIdsExcept(1)))
                .isLessThan(1000);
        assertThat(scenario.getViewChangeReasons()).containsExactly(Reason.STARTUP, Reason.SEQUENCER_TIMEOUT);
    }

    @Test
    void replacesSlowSequencerThatOneSlowSiteStillFollows() {
        Scenario scenario = Scenario.start(9);
        Runnable fault = () -> {
            scenario.network.impair(1, 280 * MILLISECOND, 1_000_000, 60 * SECOND);
            scenario.network.impair(2, 100 * MILLISECOND, 1_000_000, 60 * SECOND);
        };
        assertThat(scenario.measureWorstLatencyMillis(fault, 5 * SECOND, scenario.getSiteIdsExcept(1, 2)))
                .isLessThan(1000);
    }

    @Test
    void keepsSequencerWhenAllLinksSlowDown() {
        Scenario scenario = Scenario.start(5);
        Runnable fault = () -> IntStream.rangeClosed(1, 5)
                .forEach(siteId -> scenario.network.impair(siteId, 250 * MILLISECOND, 1_000_000, 5 * SECOND));
        scenario.measureWorstLatencyMillis(fault, 7 * SECOND, 1, 2, 3, 4, 5);
        assertThat(scenario.getViewChangeReasons()).containsExactly(Reason.STARTUP);
    }

    @Test
    void commitsAcrossBridgeThatCannotVoteYet() {
        Scenario scenario = Scenario.start(9);
        scenario.cluster.crash(5, 0);
        scenario.cluster.getSite(5).disk = new SimulatedDisk();
        scenario.loop.runFor(SECOND);
        Runnable fault = () -> {
            scenario.cluster.start(5);
            IntStream.rangeClosed(1, 4)
                    .forEach(firstId ->
                            IntStream.rangeClosed(6, 9).forEach(secondId -> scenario.network.cut(firstId, secondId)));
        };
        assertThat(scenario.measureWorstLatencyMillis(fault, 5 * SECOND, scenario.getSiteIdsExcept(5)))
                .isLessThan(1000);
    }

    /** The transport closes the connections of the cut links after 2 s of silence. */
    @Test
    void keepsRelayingWhenCutConnectionsClose() {
        SeedRunner.runSeeds(4, seed -> {
            Scenario scenario = Scenario.start(seed, ClusterOptions.createDefault(9));
            int[] siteIds = scenario.getRunningSiteIds();
            List<Integer> shuffledIds = new ArrayList<>(Ints.asList(siteIds));
            Collections.shuffle(shuffledIds, scenario.loop.random);
            Function<BiConsumer<Integer, Integer>, Runnable> onCutLinks = action -> () -> {
                for (int firstId : shuffledIds.subList(0, 4)) {
                    for (int secondId : shuffledIds.subList(5, 9)) {
                        action.accept(firstId, secondId);
                        action.accept(secondId, firstId);
                    }
                }
            };
            Runnable disconnect = onCutLinks.apply((siteId, peerId) -> {
                SiteProcess process = scenario.cluster.findProcess(siteId);
                process.execute(() -> process.broadcast.handleDisconnect(peerId));
            });

            long cutMillis = scenario.measureWorstLatencyMillis(
                    onCutLinks.apply(scenario.network::cutOneWay), 2 * SECOND, siteIds);
            long disconnectMillis = scenario.measureWorstLatencyMillis(disconnect, 2 * SECOND, siteIds);

            assertThat(cutMillis).isLessThan(1000);
            assertThat(disconnectMillis).isLessThan(400);
        });
    }

    @ParameterizedTest
    @ValueSource(longs = {1500, P4_BOUND_MILLIS})
    void electsThroughHubWhoseDiskIsStalled(long maxLatencyMillis) {
        Scenario scenario = Scenario.start(5);
        scenario.cluster.getSite(5).diskStalledUntilNanos = scenario.loop.getNowNanos() + 60 * SECOND;
        scenario.loop.runFor(2 * SECOND);
        Runnable fault = () -> {
            connectOnlyThrough(scenario, 5);
            scenario.cluster.crash(1, 0);
        };
        assertThat(scenario.measureWorstLatencyMillis(fault, 5 * SECOND, 2, 3, 4))
                .isLessThan(maxLatencyMillis);
    }

    @ParameterizedTest
    @CsvSource({"5, 1, 3000", "5, 2, 3000", "7, 3, 3000", "7, 4, 3000", "9, 5, 3000"})
    void commitsAtEverySiteOfChain(int siteCount, long seed, long maxDiscoveryMillis) {
        Scenario scenario = Scenario.start(seed, ClusterOptions.createDefault(siteCount));
        int[] siteIds = scenario.getRunningSiteIds();
        Runnable fault = createChainFault(scenario);
        assertThat(scenario.measureWorstLatencyMillis(fault, 8 * SECOND, siteIds))
                .isLessThan(maxDiscoveryMillis);
        assertThat(scenario.measureWorstLatencyMillis(() -> {}, 4 * SECOND, siteIds))
                .isLessThan(1000);
        assertThat(scenario.measureWorstLatencyMillis(scenario.network::restoreAll, 3 * SECOND, siteIds))
                .isLessThan(P4_BOUND_MILLIS);
    }

    @Test
    void findsRoutesOfLongChainWithinBound() {
        long discoveryMillis = LongStream.rangeClosed(1, 6)
                .map(seed -> {
                    Scenario scenario = Scenario.start(seed, ClusterOptions.createDefault(9));
                    return scenario.measureWorstLatencyMillis(
                            createChainFault(scenario), 8 * SECOND, scenario.getRunningSiteIds());
                })
                .max()
                .orElseThrow();
        assertThat(discoveryMillis).as("discoveryMillis").isLessThan(P4_BOUND_MILLIS);
    }

    @ParameterizedTest
    @ValueSource(longs = {7, 28})
    void electsSequencerOfLongChainWithinBound(long seed) {
        assertThat(measureChainWithoutSequencer(seed)).isLessThan(P4_BOUND_MILLIS);
    }

    /** Two candidates get four of the eight votes each. */
    @Test
    void repeatsTiedElectionOfLongChainWithinBound() {
        long electionMillis = measureChainWithoutSequencer(79);

        assertThat(electionMillis).isLessThan(4000);
        assertStillFails(
                "electionMillis",
                () -> assertThat(electionMillis).as("electionMillis").isLessThan(P4_BOUND_MILLIS));
    }

    private static long measureChainWithoutSequencer(long seed) {
        Scenario scenario = Scenario.start(seed, ClusterOptions.createDefault(9));
        int[] siteIds = scenario.getSiteIdsExcept(scenario.cluster.findSequencerId());
        return scenario.measureWorstLatencyMillis(createChainFault(scenario, siteIds), 5 * SECOND, siteIds);
    }

    @Test
    void hearsOfWorkingMajorityOverOneWayLink() {
        Scenario scenario = Scenario.start(3);
        scenario.network.cut(1, 3);
        scenario.network.cutOneWay(3, 2);
        scenario.loop.runFor(3 * SECOND);
        assertThat(scenario.getStatus(3)).matches(status -> !status.hasMajority() && status.hearsWorkingMajority());
        scenario.cluster.crash(1, 0);
        scenario.loop.runFor(SECOND);
        assertThat(scenario.getStatus(3).hearsWorkingMajority()).isFalse();
    }

    private static Runnable createChainFault(Scenario scenario) {
        return createChainFault(scenario, scenario.getRunningSiteIds());
    }

    private static Runnable createChainFault(Scenario scenario, int[] siteIds) {
        List<Integer> chain = new ArrayList<>(Ints.asList(scenario.getRunningSiteIds()));
        Collections.shuffle(chain, scenario.loop.random);
        chain.retainAll(Ints.asList(siteIds));
        return () -> {
            chain.forEach(scenario.network::isolate);
            for (int index = 1; index < chain.size(); index++) {
                scenario.network.restore(chain.get(index - 1), chain.get(index));
            }
        };
    }

    private static void connectOnlyThrough(Scenario scenario, int hubId) {
        for (int firstId : scenario.getSiteIdsExcept(hubId)) {
            for (int secondId : scenario.getSiteIdsExcept(hubId)) {
                scenario.network.cut(firstId, secondId);
            }
        }
    }
}
