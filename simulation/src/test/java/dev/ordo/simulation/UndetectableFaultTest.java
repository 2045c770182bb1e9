package dev.ordo.simulation;

import static dev.ordo.simulation.EventLoop.MILLISECOND;
import static dev.ordo.simulation.EventLoop.SECOND;
import static dev.ordo.sql.ExpectedFailure.assertStillFails;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Open bugs in which a second history forms, because no connected site has evidence of the first, or a site waits for such evidence. */
class UndetectableFaultTest {
    @Test
    void keepsOneOrderAfterRollbackWithoutWitness() {
        Scenario scenario = Scenario.start(3);
        scenario.network.isolate(3);
        AbsentVoterScenarioTest.rollBackSite2(scenario);
        scenario.cluster.start(2);
        assertStillFails("SequencerCompleteness", () -> scenario.loop.runFor(20 * SECOND));
    }

    @Test
    void resumesPromptlyAfterRebootBesideAbsentVoter() {
        Scenario scenario = Scenario.start(3);
        scenario.cluster.crash(3, 0);
        scenario.loop.runFor(SECOND);
        scenario.cluster.crash(2, 0);
        long stallMillis = scenario.measureWorstLatencyMillis(() -> scenario.cluster.start(2), 15 * SECOND, 1);
        assertStillFails(
                "stallMillis", () -> assertThat(stallMillis).as("stallMillis").isLessThan(3000));
    }

    @Test
    void keepsOneOrderWhenFormerOnlyVoterIsCutOff() {
        Scenario scenario = Scenario.start(1);
        SimulatedDisk image = scenario.cluster.getSite(1).disk.copy();
        ReconfigurationScenarioTest.addSite(scenario, 2);
        scenario.network.isolate(1);
        scenario.cluster.kill(1);
        scenario.loop.runFor(SECOND);
        scenario.cluster.getSite(1).disk = image;
        scenario.cluster.start(1);
        assertStillFails("SequencerCompleteness", () -> scenario.loop.runFor(20 * SECOND));
    }

    @Test
    void keepsOneOrderAfterForcedRecoveryBesideLiveMajority() {
        Scenario scenario = Scenario.start(3);
        scenario.network.isolate(3);
        scenario.loop.runFor(3 * SECOND);
        SiteProcess process = scenario.cluster.findProcess(3);
        process.execute(() -> process.broadcast.forceConfiguration(Set.of(3)));
        assertStillFails("SequencerCompleteness", () -> scenario.loop.runFor(5 * SECOND));
    }

    /** Site 2 loses the last writes that its disk has reported as synced, without a trace. The other holder stays down. */
    @Test
    void keepsCommitsThatADiskHasFalselyReportedAsSynced() {
        Scenario scenario = Scenario.start(3);
        commitWithoutSite3AndLoseSite1(scenario);
        scenario.cluster.crash(2, 0);
        scenario.loop.runFor(SECOND);
        scenario.cluster.getSite(2).disk.truncate(scenario.cluster.checker.getLastSeqno());
        scenario.network.restoreAll();
        scenario.cluster.start(2);
        assertStillFails("SequencerCompleteness", () -> scenario.loop.runFor(20 * SECOND));
    }

    /** Site 3 has never seen site 2 run. */
    @Test
    void keepsCommitsWhenAFoundingDirectoryIsUsedAgain() {
        Scenario scenario = new Scenario(1, ClusterOptions.createDefault(3), 10 * MILLISECOND, 100);
        SimulatedDisk foundingDisk = scenario.cluster.getSite(2).disk.copy();
        IntStream.of(1, 2).forEach(scenario.cluster::start);
        scenario.awaitActive(1, 2);
        scenario.measureWorstLatencyMillis(() -> {}, SECOND, 1, 2);
        IntStream.of(1, 2).forEach(scenario.cluster::kill);
        scenario.loop.runFor(SECOND);
        scenario.cluster.getSite(2).disk = foundingDisk;
        IntStream.of(2, 3).forEach(scenario.cluster::start);
        assertStillFails("LogMatching", () -> scenario.loop.runFor(70 * SECOND));
    }

    /**
     * One process of site 2 reaches only site 1, and one on a copy of its disk only site 3. No message passes between the two
     * pairs, so the simulation, which has one process for each id, runs them in turn.
     */
    @Test
    void keepsOneOrderWhenASiteRunsOnTwoCopiesOfItsDisk() {
        Scenario scenario = Scenario.start(3);
        scenario.cluster.kill(2);
        SimulatedDisk clonedDisk = scenario.cluster.getSite(2).disk.copy();
        scenario.network.isolate(3);
        scenario.measureWorstLatencyMillis(() -> scenario.cluster.start(2), 15 * SECOND, 1, 2);

        IntStream.of(1, 2).forEach(siteId -> scenario.cluster.crash(siteId, 0));
        scenario.loop.runFor(SECOND);
        scenario.network.restoreAll();
        scenario.cluster.getSite(2).disk = clonedDisk;
        scenario.cluster.start(2);
        assertStillFails("SequencerCompleteness", () -> scenario.loop.runFor(20 * SECOND));
    }

    @Test
    void keepsCommitsThatTheSurvivorOfAForcedRecoveryLacks() {
        Scenario scenario = Scenario.start(3);
        commitWithoutSite3AndLoseSite1(scenario);
        scenario.cluster.crash(2, 0);
        scenario.loop.runFor(3 * SECOND);
        scenario.network.restoreAll();
        SiteProcess process = scenario.cluster.findProcess(3);
        process.execute(() -> process.broadcast.forceConfiguration(Set.of(3)));
        assertStillFails("SequencerCompleteness", () -> scenario.loop.runFor(5 * SECOND));
    }

    private static void commitWithoutSite3AndLoseSite1(Scenario scenario) {
        scenario.measureWorstLatencyMillis(() -> scenario.network.isolate(3), 3 * SECOND, 1, 2);
        scenario.cluster.crash(1, 0);
    }
}
