package dev.ordo.simulation;

import static dev.ordo.simulation.EventLoop.MILLISECOND;
import static dev.ordo.simulation.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.broadcast.site.BroadcastStatus.Participation;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One site whose disk holds another history than that of a working majority. */
class ForkScenarioTest {
    @Test
    void readmitsSiteOnImageFromWhenItWasOnlyVoter() {
        Scenario scenario = Scenario.start(1);
        SimulatedDisk image = scenario.cluster.getSite(1).disk.copy();
        growToThreeSites(scenario);
        assertThatSite1Yields(scenario, image);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 5})
    void ignoresFormerOnlyVoterThatHasElectedItself(int restartCount) {
        Scenario scenario = Scenario.start(1);
        growToThreeSites(scenario);
        assertThatSite1Yields(scenario, createForkedDisk(1, restartCount));
    }

    @ParameterizedTest
    @CsvSource({"5, true, 0", "5, false, 0", "5, true, 60", "5, false, 60"})
    void ignoresSiteWhoseStableLogIsOfLaterView(int restartCount, boolean isSuspect, int clusterAgeSeconds) {
        SimulatedDisk disk = createForkedDisk(3, restartCount);
        disk.vote = isSuspect ? disk.vote.markSuspect() : disk.vote;
        Scenario scenario = Scenario.start(3);
        scenario.loop.runFor(clusterAgeSeconds * SECOND);
        assertThatSite1Yields(scenario, disk);
    }

    @Test
    void readmitsHolderOfEarlierFirstView() {
        Scenario scenario = new Scenario(1, ClusterOptions.createDefault(3), 10 * MILLISECOND, 100);
        scenario.cluster.start(2);
        scenario.cluster.start(3);
        scenario.loop.runFor(70 * SECOND);
        assertThatSite1Yields(scenario, createForkedDisk(3, 0));
    }

    @Test
    void catchesUpFromCopiedCheckpointInWhichItIsOnlyVoter() {
        Scenario scenario = Scenario.start(1);
        SimulatedDisk disk = new SimulatedDisk();
        disk.checkpoint = scenario.cluster.findProcess(1).replica.createCheckpoint();
        disk.reset(disk.checkpoint.getOrderState());
        growToThreeSites(scenario);
        scenario.cluster.kill(1);
        scenario.loop.runFor(3 * SECOND);
        scenario.cluster.getSite(1).disk = disk;
        scenario.measureWorstLatencyMillis(() -> scenario.cluster.start(1), 6 * SECOND, 1, 2, 3);
    }

    private static void assertThatSite1Yields(Scenario scenario, SimulatedDisk disk) {
        scenario.cluster.kill(1);
        scenario.loop.runFor(3 * SECOND);
        long view = scenario.getStatus(2).view();
        SimulatedSite site = scenario.cluster.getSite(1);
        site.disk = disk;
        site.hasForkedDisk = true;

        assertThat(scenario.measureWorstLatencyMillis(() -> scenario.cluster.start(1), 6 * SECOND, 2, 3))
                .isLessThan(200);

        assertThat(scenario.getStatus(2).view()).isEqualTo(view);
        assertThat(scenario.getStatus(1).participation()).isEqualTo(Participation.ACTIVE);
        assertThat(site.hasForkedDisk).isFalse();
    }

    /** Returns the disk of site 1 of another cluster, which has changed its view at each of its restarts. */
    private static SimulatedDisk createForkedDisk(int siteCount, int restartCount) {
        Scenario other = Scenario.start(2, ClusterOptions.createDefault(siteCount));
        for (int count = 0; count < restartCount; count++) {
            IntStream.rangeClosed(1, siteCount).forEach(other.cluster::kill);
            other.startSites();
        }
        SimulatedDisk disk = other.cluster.getSite(1).disk;
        disk.checkpoint = other.cluster.findProcess(1).replica.createCheckpoint();
        disk.reset(disk.checkpoint.getOrderState());
        return disk;
    }

    private static void growToThreeSites(Scenario scenario) {
        ReconfigurationScenarioTest.addSite(scenario, 2);
        ReconfigurationScenarioTest.addSite(scenario, 3);
    }
}
