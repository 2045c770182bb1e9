package dev.ordo.simulation;

import static dev.ordo.simulation.EventLoop.SECOND;
import static dev.ordo.sql.ExpectedFailure.assertStillFails;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.broadcast.log.RunRecord;
import dev.ordo.broadcast.site.BroadcastStatus.Participation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Starts of a site whose record in memory matches its disk, as after a restart, and after a memory snapshot of the stopped site. */
class MemorySnapshotScenarioTest {
    @ParameterizedTest
    @CsvSource({"3, 1", "3, 2", "5, 1", "5, 3"})
    void restartsPromptlyBesideAbsentVoters(int siteCount, int restartedId) {
        Scenario scenario = Scenario.start(siteCount);
        for (int siteId = siteCount / 2 + 2; siteId <= siteCount; siteId++) {
            scenario.cluster.kill(siteId);
        }
        scenario.cluster.getSite(restartedId).disk.runRecord = RunRecord.COMPLETE;
        for (int round = 0; round < 3; round++) {
            scenario.loop.runFor(2 * SECOND);
            scenario.cluster.kill(restartedId);
            assertThat(scenario.measureWorstLatencyMillis(
                            () -> scenario.cluster.start(restartedId), 4 * SECOND, restartedId == 1 ? 2 : 1))
                    .isLessThan(3000);
        }
    }

    @Test
    void waitsBesidePeerThatHasRestarted() {
        Scenario scenario = Scenario.start(3);
        scenario.application.stopLoad();
        scenario.loop.runFor(SECOND);
        scenario.cluster.kill(3);
        restoreSite2AfterCommits(scenario, stopSite2(scenario));
        scenario.cluster.getSite(3).disk.runRecord = RunRecord.COMPLETE;
        scenario.cluster.start(3);
        assertThatSite2Waits(scenario);
    }

    @Test
    void waitsBesidePeerThatWasCutOffBeforeSnapshot() {
        Scenario scenario = Scenario.start(3);
        scenario.network.isolate(3);
        scenario.loop.runFor(SECOND);
        restoreSite2AfterCommits(scenario, stopSite2(scenario));
        assertThatSite2Waits(scenario);
    }

    @Test
    void formerOnlyVoterWaitsForAddedSite() {
        Scenario scenario = Scenario.start(1);
        SimulatedDisk image = scenario.cluster.getSite(1).disk.copy();
        ReconfigurationScenarioTest.addSite(scenario, 2);
        scenario.cluster.kill(1);
        scenario.network.isolate(1);
        scenario.loop.runFor(SECOND);
        image.runRecord = RunRecord.COMPLETE;
        scenario.cluster.getSite(1).disk = image;

        scenario.cluster.start(1);
        scenario.loop.runFor(SECOND);

        assertThat(scenario.getStatus(1).participation()).isEqualTo(Participation.REJOINING);
    }

    /** Sites 2 and 3 have the same inputs as when site 1 fails for good while site 2 restarts. */
    @Test
    void waitsBesidePeerThatWasCutOffOnlyAfterSnapshot() {
        Scenario scenario = Scenario.start(3);
        SimulatedDisk image = stopSite2(scenario);
        scenario.network.isolate(3);
        restoreSite2AfterCommits(scenario, image);
        assertStillFails("SequencerCompleteness", () -> assertThatSite2Waits(scenario));
    }

    private static SimulatedDisk stopSite2(Scenario scenario) {
        scenario.cluster.kill(2);
        scenario.loop.runFor(SECOND);
        SimulatedDisk image = scenario.cluster.getSite(2).disk.copy();
        image.runRecord = RunRecord.COMPLETE;
        scenario.cluster.getSite(2).disk.runRecord = RunRecord.COMPLETE;
        return image;
    }

    /** Leaves sites 1 and 2 down, and the network whole. */
    private static void restoreSite2AfterCommits(Scenario scenario, SimulatedDisk image) {
        scenario.cluster.start(2);
        scenario.awaitActive(1, 2);
        scenario.loop.runFor(SECOND);
        scenario.cluster.kill(1);
        scenario.cluster.kill(2);
        scenario.loop.runFor(SECOND);
        scenario.cluster.getSite(2).disk = image;
        scenario.network.restoreAll();
    }

    private static void assertThatSite2Waits(Scenario scenario) {
        scenario.cluster.start(2);
        scenario.loop.runFor(8 * SECOND);
        assertThat(scenario.getStatus(2).participation()).isEqualTo(Participation.REJOINING);
        scenario.cluster.start(1);
        scenario.awaitActive(1, 2, 3);
        assertThat(scenario.cluster.checker.lossReporterIds).isEmpty();
    }
}
