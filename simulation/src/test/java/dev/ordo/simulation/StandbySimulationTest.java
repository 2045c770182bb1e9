package dev.ordo.simulation;

import static dev.ordo.simulation.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import dev.ordo.broadcast.entry.Configuration;
import dev.ordo.broadcast.entry.SiteSet;
import dev.ordo.broadcast.site.Ordering;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Three regions, of which the first two have a standby. Site 1 is the first sequencer. */
class StandbySimulationTest {
    private static final int STANDBY_1 = ClusterOptions.getStandbyId(1);
    private static final int STANDBY_2 = ClusterOptions.getStandbyId(2);
    private static final ClusterOptions OPTIONS =
            ClusterOptions.createDefault(3).withStandbys(2, 5 * SECOND);

    private Scenario scenario = Scenario.start(1, OPTIONS);

    @Test
    void keepsInvariantUnderRandomFaults() {
        runRandomFaults(300, RandomSimulation.Variant.STANDBYS, BroadcastSimulationTest::createApplication);
    }

    @Test
    void keepsInvariantWithTheQuorumsOfClusterVersion5() {
        runRandomFaults(
                300,
                RandomSimulation.Variant.STANDBYS_WITHOUT_TIE_BREAKERS,
                BroadcastSimulationTest::createApplication);
    }

    @Test
    void keepsPromisesUnderRandomFaults() {
        runRandomFaults(40, RandomSimulation.Variant.STANDBYS, SqlApplication::new);
    }

    @ParameterizedTest
    @EnumSource(Ordering.class)
    void movesTheSequencersVoteOnCommand(Ordering ordering) {
        scenario = Scenario.start(1, OPTIONS.withSettings(OPTIONS.settings().withOrdering(ordering)));
        assertThat(scenario.measureWorstLatencyMillis(
                        () -> requestTakeover(1, STANDBY_1), 3 * SECOND, scenario.getRunningSiteIds()))
                .isLessThan(500);
        awaitVoters(2, 3, STANDBY_1);
    }

    @ParameterizedTest
    @EnumSource(Ordering.class)
    void survivesLossOfTwoVotersInTurn(Ordering ordering) {
        scenario = Scenario.start(1, OPTIONS.withSettings(OPTIONS.settings().withOrdering(ordering)));
        scenario.cluster.crash(1, 0);
        scenario.loop.runFor(4 * SECOND);
        assertThat(getVoterIds()).containsExactly(1, 2, 3);
        awaitVoters(2, 3, STANDBY_1);
        scenario.cluster.crash(2, 0);
        awaitVoters(3, STANDBY_1, STANDBY_2);

        scenario.measureWorstLatencyMillis(scenario.cluster::startAll, 10 * SECOND, 1, 2);
        assertThat(getVoterIds()).containsExactly(3, STANDBY_1, STANDBY_2);
    }

    /** In this run, a log repair overflows its buffer. If it requests the dropped ranges again at once, the run never ends. */
    @Test
    @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void endsLogRepairThatOverflowsItsBuffer() {
        assertThatNoException()
                .isThrownBy(new RandomSimulation(3186, SqlApplication::new, RandomSimulation.Variant.STANDBYS)::run);
    }

    @Test
    void nextSequencerFinishesTakeover() {
        crashBetweenChanges(1);
        awaitVoters(1, 3, STANDBY_2);
    }

    @Test
    void voteReturnsIfSuccessorCrashesBetweenChanges() {
        crashBetweenChanges(STANDBY_2);
        awaitVoters(1, 2, 3);
    }

    @ParameterizedTest
    @EnumSource(Ordering.class)
    void otherVotersCommitWheneverStandbyFailsInTakeover(Ordering ordering) {
        for (int delayMillis = 0; delayMillis < 200; delayMillis += 10) {
            scenario = Scenario.start(1, OPTIONS.withSettings(OPTIONS.settings().withOrdering(ordering)));
            scenario.cluster.crash(2, 0);
            scenario.waitUntil("the takeover begins", () -> getConfiguration().takeover() != null);
            scenario.loop.runFor(delayMillis * SECOND / 1000);

            assertThat(scenario.measureWorstLatencyMillis(() -> scenario.cluster.crash(STANDBY_2, 0), 4 * SECOND, 1, 3))
                    .isLessThan(3000);
        }
    }

    @Test
    void otherVotersElectSequencerWhileBothSitesOfTakeoverVote() {
        scenario.cluster.crash(2, 0);
        scenario.waitUntil(
                "the standby is promoted",
                () -> scenario.getStatus(3)
                        .configuration()
                        .findSite(STANDBY_2)
                        .orElseThrow()
                        .isVoter());
        scenario.cluster.crash(STANDBY_2, 0);
        scenario.cluster.crash(1, 0);
        scenario.cluster.start(1);

        scenario.awaitActive(1, 3);
        scenario.waitUntil("the takeover ends", () -> getConfiguration().takeover() == null);
    }

    @Test
    void partitionBetweenThePairMovesNoVote() {
        scenario.network.cutOneWay(2, STANDBY_2);
        scenario.measureWorstLatencyMillis(() -> scenario.network.cutOneWay(STANDBY_2, 2), 15 * SECOND, 2, STANDBY_2);
        assertThat(getConfiguration().version()).isEqualTo(1);
    }

    @Test
    void standbysFormNoMajority() {
        scenario.cluster.crash(1, 0);
        scenario.cluster.crash(2, 0);
        scenario.assertNoProgress();
    }

    @Test
    void forcedRecoveryGivesEachSurvivingRegionOneVote() {
        scenario.cluster.crash(1, 0);
        scenario.cluster.crash(3, 0);
        scenario.loop.runFor(2 * SECOND);
        SiteProcess survivor = scenario.cluster.findProcess(2);
        scenario.cluster.checker.acceptLossAfter(survivor.getStatus().lastSeqno());
        survivor.execute(() -> survivor.broadcast.forceConfiguration(Set.of(2, STANDBY_1, STANDBY_2)));
        scenario.loop.runFor(10 * SECOND);
        assertThat(getVoterIds()).containsExactly(2, STANDBY_1);
    }

    @Test
    void forcedRecoveryAtStandbyTakesTheVoteOfItsRegion() {
        scenario.cluster.crash(1, 0);
        scenario.cluster.crash(3, 0);
        scenario.loop.runFor(2 * SECOND);
        SiteProcess survivor = scenario.cluster.findProcess(STANDBY_2);
        scenario.cluster.checker.acceptLossAfter(survivor.getStatus().lastSeqno());
        survivor.execute(() -> survivor.broadcast.forceConfiguration(Set.of(2, STANDBY_1, STANDBY_2)));
        scenario.loop.runFor(10 * SECOND);
        assertThat(getVoterIds()).containsExactly(STANDBY_1, STANDBY_2);
    }

    private static void runRandomFaults(
            int seedCount,
            RandomSimulation.Variant variant,
            Function<SimulatedCluster, Application> applicationFactory) {
        LongAdder stepCount = new LongAdder();
        SeedRunner.runSeeds(seedCount, seed -> {
            RandomSimulation simulation = new RandomSimulation(seed, applicationFactory, variant);
            simulation.run();
            stepCount.add(simulation.countTakeoverSteps());
        });
        assertThat(stepCount.sum()).as("steps of takeovers").isPositive();
    }

    private void crashBetweenChanges(int siteId) {
        requestTakeover(2, STANDBY_2);
        scenario.waitUntil("both sites vote", () -> getVoterIds().size() == 4);
        scenario.cluster.crash(siteId, 0);
    }

    private void requestTakeover(int voterId, int standbyId) {
        SiteProcess proposer = scenario.cluster.findProcess(3);
        Configuration proposal = getConfiguration().beginTakeover(voterId, standbyId);
        proposer.execute(() -> proposer.broadcast.proposeConfiguration(proposal));
    }

    private void awaitVoters(Integer... siteIds) {
        scenario.waitUntil(
                "the takeover ends",
                () -> getConfiguration().takeover() == null && getVoterIds().equals(List.of(siteIds)));
    }

    private List<Integer> getVoterIds() {
        return SiteSet.toList(getConfiguration().getVoterSet());
    }

    private Configuration getConfiguration() {
        return scenario.cluster.checker.getConfiguration();
    }
}
