package dev.ordo.simulation;

import static dev.ordo.simulation.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.broadcast.entry.View;
import dev.ordo.broadcast.site.BroadcastStatus;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A site that delivers what a majority has synced, ahead of its own disk. Site 1 starts as the sequencer. */
class SlowDiskScenarioTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 7, 8})
    void keepsLatencyAndMembershipWithSyncsOfTwoSeconds(int slowSiteId) {
        Scenario scenario = Scenario.start(9);
        int[] siteIds = scenario.getRunningSiteIds();
        long normalMillis = scenario.measureWorstLatencyMillis(() -> {}, 2 * SECOND, siteIds);
        int entryCount = scenario.cluster.checker.getOrder().size();

        long slowMillis = scenario.measureWorstLatencyMillis(
                () -> scenario.cluster.getSite(slowSiteId).syncDelayNanos = 2 * SECOND, 15 * SECOND, siteIds);

        assertThat(slowMillis).isLessThanOrEqualTo(normalMillis + 15);
        assertThat(scenario.getStatus(slowSiteId).isDiskStalled()).isTrue();
        assertThat(scenario.cluster.checker.getOrder().stream().skip(entryCount))
                .noneMatch(entry -> entry.body() instanceof View);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void keepsCommitsBeyondTheLocalLogThroughPowerLossAtAllSites(int stalledSiteId) {
        Scenario scenario = Scenario.start(3);
        SimulatedSite stalledSite = scenario.cluster.getSite(stalledSiteId);
        stalledSite.diskStalledUntilNanos = scenario.loop.getNowNanos() + 4 * SECOND;
        scenario.loop.runFor(3 * SECOND);
        long appliedSeqno = scenario.getStatus(stalledSiteId).appliedSeqno();

        scenario.cluster.getSites().forEach(site -> scenario.cluster.crash(site.id, 0));
        assertThat(stalledSite.disk.getLastSeqno()).isLessThan(appliedSeqno - 500);
        scenario.cluster.start(2);
        scenario.cluster.start(stalledSiteId);
        scenario.awaitActive(2, stalledSiteId);

        assertThat(scenario.getStatus(stalledSiteId).appliedSeqno()).isGreaterThan(appliedSeqno);
    }

    @Test
    void deliversNothingThatOnlyAMinorityHasSynced() {
        Scenario scenario = Scenario.start(3);
        scenario.cluster.getSite(1).syncDelayNanos = 60 * SECOND;
        scenario.cluster.getSite(2).syncDelayNanos = 60 * SECOND;

        scenario.assertNoProgress();
    }

    @Test
    void reportsOneStallWhileSyncsTakeMostOfTheDiskTimeout() {
        Scenario scenario = Scenario.start(3);
        scenario.cluster.getSite(3).syncDelayNanos = 7 * SECOND / 10;
        scenario.loop.runFor(3 * SECOND);

        assertThat(scenario.loop.runUntil(
                        () -> {
                            BroadcastStatus status = scenario.getStatus(3);
                            return !status.isDiskStalled() || status.hasDiskFailed();
                        },
                        5 * SECOND))
                .isFalse();
        scenario.cluster.getSite(3).syncDelayNanos = 0;
        scenario.waitUntil("the stall ends", () -> !scenario.getStatus(3).isDiskStalled());
    }
}
