package dev.ordo.simulation;

import static dev.ordo.simulation.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.broadcast.entry.Configuration;
import dev.ordo.broadcast.entry.View.Reason;
import dev.ordo.broadcast.site.BroadcastStatus.Participation;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Adding, removing and replacing sites, and the recovery from a lost majority. */
class ReconfigurationScenarioTest {
    @Test
    void growsFromOneSiteToThree() {
        Scenario scenario = Scenario.start(1);
        addSite(scenario, 2);
        addSite(scenario, 3);
        scenario.awaitActive(1, 2, 3);
        scenario.measureWorstLatencyMillis(() -> scenario.cluster.crash(1, 0), 3 * SECOND, 2, 3);
    }

    @Test
    void replacesDeadSite() {
        Scenario scenario = Scenario.start(3);
        scenario.cluster.crash(3, 0);
        propose(scenario, 2, getConfiguration(scenario).removeSite(3));
        awaitVoters(scenario, 1, 2);
        addSite(scenario, 4);
        scenario.measureWorstLatencyMillis(() -> scenario.cluster.crash(1, 0), 3 * SECOND, 2, 4);

        scenario.cluster.start(3);
        scenario.waitUntil(
                "site 3 learns of its removal", () -> scenario.getStatus(3).participation() == Participation.REMOVED);
    }

    @Test
    void handsOverBeforeRemovingSequencer() {
        Scenario scenario = Scenario.start(3);
        Runnable removal = () -> propose(scenario, 1, getConfiguration(scenario).removeSite(1));
        assertThat(scenario.measureWorstLatencyMillis(removal, 3 * SECOND, 2, 3))
                .isLessThan(400);
        awaitVoters(scenario, 2, 3);
        assertThat(scenario.getStatus(1).participation()).isEqualTo(Participation.REMOVED);
        assertThat(scenario.getViewChangeReasons()).containsExactly(Reason.STARTUP, Reason.REMOVED);
    }

    @Test
    void refusesRemovalThatLeavesNoWorkingMajority() {
        Scenario scenario = Scenario.start(3);
        scenario.cluster.crash(3, 0);
        scenario.loop.runFor(SECOND);
        Runnable removal = () -> propose(scenario, 1, getConfiguration(scenario).removeSite(2));
        scenario.measureWorstLatencyMillis(removal, 5 * SECOND, 1, 2);
        assertThat(getConfiguration(scenario).version()).isEqualTo(1);
    }

    @Test
    void forcesConfigurationAndResynchronizesSurvivorThatWasAhead() {
        Scenario scenario = Scenario.start(5);
        scenario.network.isolate(5);
        scenario.loop.runFor(2 * SECOND);
        IntStream.of(1, 2, 3).forEach(siteId -> scenario.cluster.crash(siteId, 0));
        scenario.assertNoProgress();

        SiteProcess survivor = scenario.cluster.findProcess(5);
        long lastSeqno = survivor.getStatus().lastSeqno();
        scenario.cluster.checker.acceptLossAfter(lastSeqno);

        survivor.execute(() -> survivor.broadcast.forceConfiguration(Set.of(4, 5)));
        scenario.loop.runFor(SECOND / 10);
        scenario.network.restoreAll();
        awaitVoters(scenario, 4, 5);
        assertThat(scenario.cluster.stateTransferCount).isEqualTo(1);
        assertThat(scenario.getViewChangeReasons()).containsExactly(Reason.STARTUP, Reason.FORCED);

        // The lost majority must neither disturb the survivors nor continue the old order.
        assertThat(scenario.measureWorstLatencyMillis(scenario.cluster::startAll, 10 * SECOND, 5))
                .isLessThan(1000);
        assertThat(scenario.getStatus(1).participation()).isEqualTo(Participation.REMOVED);
    }

    @Test
    void promotesNoSurvivorWhileItCopiesRows() {
        SeedRunner.runSeeds(8, seed -> {
            Scenario scenario = Scenario.start(seed, ClusterOptions.createDefault(5));
            scenario.network.isolate(5);
            scenario.loop.runFor(2 * SECOND);
            IntStream.of(1, 2, 3).forEach(siteId -> scenario.cluster.crash(siteId, 0));
            scenario.loop.runFor(SECOND);
            SiteProcess survivor = scenario.cluster.findProcess(5);
            scenario.cluster.checker.acceptLossAfter(survivor.getStatus().lastSeqno());
            survivor.execute(() -> survivor.broadcast.forceConfiguration(Set.of(4, 5)));
            scenario.loop.runFor(SECOND / 10);
            scenario.network.restoreAll();

            awaitVoters(scenario, 4, 5);

            assertThat(scenario.cluster.stateTransferCount).isPositive();
            assertThat(scenario.getStatus(4).participation()).isEqualTo(Participation.ACTIVE);
        });
    }

    private static Configuration getConfiguration(Scenario scenario) {
        return scenario.cluster.checker.getConfiguration();
    }

    private static void propose(Scenario scenario, int proposerId, Configuration configuration) {
        SiteProcess proposer = scenario.cluster.findProcess(proposerId);
        proposer.execute(() -> proposer.broadcast.proposeConfiguration(configuration));
    }

    static void addSite(Scenario scenario, int siteId) {
        propose(scenario, 1, getConfiguration(scenario).putSite(siteId, "site-" + siteId));
        scenario.cluster.start(siteId);
        scenario.waitUntil("the site votes", () -> getVoterIds(scenario).contains(siteId));
    }

    private static void awaitVoters(Scenario scenario, Integer... siteIds) {
        scenario.waitUntil("the voters change", () -> getVoterIds(scenario).equals(List.of(siteIds)));
    }

    private static List<Integer> getVoterIds(Scenario scenario) {
        return getConfiguration(scenario).sites().stream()
                .filter(Configuration.Site::isVoter)
                .map(Configuration.Site::id)
                .toList();
    }
}
