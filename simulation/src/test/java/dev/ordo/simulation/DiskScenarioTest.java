package dev.ordo.simulation;

import static dev.ordo.simulation.EventLoop.MILLISECOND;
import static dev.ordo.simulation.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.broadcast.entry.View.Reason;
import dev.ordo.broadcast.site.BroadcastSettings;
import dev.ordo.broadcast.site.BroadcastStatus;
import dev.ordo.broadcast.site.BroadcastStatus.Participation;
import dev.ordo.broadcast.site.BroadcastStatus.PeerStatus;
import dev.ordo.broadcast.site.Ordering;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Crashes, and stalled, old or empty disks. Site 1 starts as the sequencer. */
class DiskScenarioTest {
    /** Failure F1. */
    @Test
    void survivesCrashDuringViewChangeWithManyMessagesInFlight() {
        Scenario scenario = new Scenario(1, ClusterOptions.createDefault(9), MILLISECOND / 10, 20);
        scenario.cluster.startAll();
        scenario.awaitActive(scenario.getRunningSiteIds());
        scenario.loop.runFor(300 * MILLISECOND);
        IntStream.rangeClosed(2, 9).forEach(siteId -> scenario.network.cutOneWay(1, siteId));
        scenario.loop.runFor(100 * MILLISECOND);
        assertThat(scenario.getStatus(1).durableSeqno())
                .as("entries that only the sequencer holds")
                .isGreaterThan(scenario.getStatus(2).lastSeqno() + 5000);
        scenario.cluster.crash(1, 0);
        scenario.network.restoreAll();

        scenario.waitUntil("a new sequencer", () -> scenario.cluster.findSequencerId() != 0);
        int secondId = scenario.cluster.findSequencerId();
        assertThat(scenario.getStatus(secondId).lastSeqno() - scenario.cluster.checker.getLastSeqno())
                .isGreaterThan(30_000);
        scenario.cluster.crash(secondId, 0.5);
        scenario.application.stopLoad();
        scenario.waitUntil("the survivors' payloads are delivered", scenario.application::isIdle);

        scenario.cluster.startAll();
        scenario.awaitActive(1, secondId);
        assertThat(scenario.getStatus(1).counters().discardedEntryCount()).isGreaterThan(5000);
    }

    @Test
    void resumesAfterPowerLossWithBareMajority() {
        Scenario scenario = Scenario.start(9);
        IntStream.rangeClosed(1, 9).forEach(siteId -> scenario.cluster.crash(siteId, 0));
        IntStream.rangeClosed(6, 9).forEach(scenario.cluster::start);
        scenario.assertNoProgress();
        scenario.measureWorstLatencyMillis(() -> scenario.cluster.start(5), 3 * SECOND, 5, 6, 7, 8, 9);
    }

    @Test
    void handsOverWhenSequencerDiskStalls() {
        Scenario scenario = Scenario.start(9);
        Runnable fault =
                () -> scenario.cluster.getSite(1).diskStalledUntilNanos = scenario.loop.getNowNanos() + 20 * SECOND;
        assertThat(scenario.measureWorstLatencyMillis(fault, 15 * SECOND, scenario.getSiteIdsExcept(1)))
                .isLessThan(450);
        assertThat(scenario.getViewChangeReasons()).containsExactly(Reason.STARTUP, Reason.DISK_STALLED);
        assertThat(scenario.getStatus(2).peers())
                .filteredOn(PeerStatus::isDiskStalled)
                .extracting(PeerStatus::siteId)
                .containsExactly(1);
        scenario.measureWorstLatencyMillis(() -> {}, 8 * SECOND, 1);
    }

    @Test
    void electsAnotherSiteWhenCandidateDiskStalls() {
        for (int stalledId = 2; stalledId <= 5; stalledId++) {
            Scenario scenario = Scenario.start(5);
            scenario.cluster.getSite(stalledId).diskStalledUntilNanos = scenario.loop.getNowNanos() + 60 * SECOND;
            assertThat(scenario.measureWorstLatencyMillis(
                            () -> scenario.cluster.crash(1, 0), 5 * SECOND, scenario.getSiteIdsExcept(1, stalledId)))
                    .isLessThan(1500);
        }
    }

    @Test
    void boundsUnsyncedEntriesOnStalledDisk() {
        BroadcastSettings defaults = BroadcastSettings.DEFAULT;
        BroadcastSettings settings = new BroadcastSettings(
                defaults.failureTimeoutNanos(),
                defaults.diskTimeoutNanos(),
                MILLISECOND,
                false,
                16_384,
                16_384,
                Ordering.SEQUENCER);
        Scenario scenario = Scenario.start(1, ClusterOptions.createDefault(3).withSettings(settings));
        Runnable fault =
                () -> scenario.cluster.getSite(3).diskStalledUntilNanos = scenario.loop.getNowNanos() + 30 * SECOND;
        scenario.measureWorstLatencyMillis(fault, 20 * SECOND, 1, 2);
        BroadcastStatus status = scenario.getStatus(3);
        assertThat(status.lastSeqno() - status.durableSeqno()).isLessThan(4 * 16_384 / 128);
    }

    @Test
    void catchesUpFromPeerLogsWithoutStateTransfer() {
        Scenario scenario = Scenario.start(5);
        scenario.cluster.crash(4, 0);
        scenario.loop.runFor(60 * SECOND);
        scenario.measureWorstLatencyMillis(() -> scenario.cluster.start(4), 2 * SECOND, 4);
        assertThat(scenario.getStatus(4).counters().repairedEntryCount()).isGreaterThan(20_000);
        assertThat(scenario.cluster.stateTransferCount).isZero();
    }

    @Test
    void copiesCheckpointWhenLogsAreTrimmed() {
        Scenario scenario = Scenario.start(1, ClusterOptions.createDefault(5).withRetainedEntryCount(1000));
        scenario.cluster.crash(4, 0);
        scenario.loop.runFor(20 * SECOND);
        scenario.measureWorstLatencyMillis(() -> scenario.cluster.start(4), 5 * SECOND, 4);
        assertThat(scenario.cluster.stateTransferCount).isEqualTo(1);
    }

    @Test
    void neverVotesWithEmptyDisk() {
        Scenario scenario = commitWithoutSite3(Scenario.start(3));
        scenario.cluster.getSite(2).disk = new SimulatedDisk();
        assertThatSites2And3Wait(scenario);
    }

    @Test
    void neverVotesWithDiskThatPeerKnowsToBeOld() {
        Scenario scenario = Scenario.start(3);
        SimulatedDisk oldDisk = scenario.cluster.getSite(2).disk.copy();
        scenario.loop.runFor(SECOND);
        scenario.cluster.crash(1, 0);
        scenario.cluster.crash(2, 0);
        scenario.cluster.getSite(2).disk = oldDisk;
        assertThatSites2And3Wait(scenario);
    }

    @Test
    void neverVotesWithFoundingDiskAfterPeersRestart() {
        Scenario scenario = new Scenario(1, ClusterOptions.createDefault(3), 10 * MILLISECOND, 100);
        SimulatedDisk foundingDisk = scenario.cluster.getSite(2).disk.copy();
        commitWithoutSite3(scenario.startSites());
        scenario.cluster.getSite(2).disk = foundingDisk;

        assertThatSites2And3Wait(scenario);
    }

    @Test
    void waitsForLateSiteThatHoldsWhatSilentlyOldDiskLacks() {
        Scenario scenario = rollBackSite2Silently();
        scenario.loop.runFor(8 * SECOND);

        scenario.measureWorstLatencyMillis(() -> scenario.cluster.start(1), 6 * SECOND, 1, 2, 3);
    }

    @Test
    void reportsLostEntriesWhenTheirHolderReturnsAfterOthersResumed() {
        for (int absenceSeconds : new int[] {0, 20}) {
            Scenario scenario = rollBackSite2Silently();
            scenario.loop.runFor(SECOND);
            scenario.cluster.checker.acceptLossAfter(scenario.getStatus(2).lastSeqno());
            scenario.application.stopLoad();
            scenario.awaitActive(2, 3);
            scenario.loop.runFor(absenceSeconds * SECOND);

            scenario.cluster.start(1);

            scenario.awaitActive(1, 2, 3);
            assertThat(scenario.cluster.checker.lossReporterIds).containsExactly(1);
        }
    }

    @Test
    void rejoinsWithSilentlyOldDiskBesideLiveMajority() {
        Scenario scenario = Scenario.start(3);
        SimulatedDisk oldDisk = scenario.cluster.getSite(2).disk.copy();
        scenario.loop.runFor(SECOND);
        scenario.cluster.crash(2, 0);
        for (int siteId : new int[] {1, 3}) {
            scenario.cluster.crash(siteId, 0); // They forget what they saw from site 2.
            scenario.cluster.start(siteId);
        }
        scenario.awaitActive(1, 3);
        long lastSeqno = scenario.cluster.checker.getLastSeqno();
        scenario.cluster.getSite(2).disk = oldDisk;
        scenario.cluster.start(2);
        scenario.awaitActive(2);
        assertThat(scenario.getStatus(2).durableSeqno()).isGreaterThan(lastSeqno);
    }

    @Test
    void neverFoundsClusterFromEmptyDisks() {
        Scenario scenario = Scenario.start(3);
        for (SimulatedSite site : scenario.cluster.getSites()) {
            scenario.cluster.crash(site.id, 0);
            site.disk = new SimulatedDisk();
        }
        scenario.cluster.startAll();
        scenario.assertNoProgress();
        assertThat(scenario.getStatus(1).participation()).isEqualTo(Participation.STATE_TRANSFER);
    }

    /** Returns a cluster in which sites 1 and 2 have committed entries that site 3 lacks, and have crashed. */
    private static Scenario commitWithoutSite3(Scenario scenario) {
        scenario.measureWorstLatencyMillis(() -> scenario.network.isolate(3), 2 * SECOND, 1, 2);
        scenario.cluster.crash(1, 0);
        scenario.cluster.crash(2, 0);
        scenario.cluster.crash(3, 0);
        scenario.network.restoreAll();
        scenario.cluster.start(3);
        return scenario;
    }

    private static Scenario rollBackSite2Silently() {
        Scenario scenario = Scenario.start(3);
        SimulatedDisk oldDisk = scenario.cluster.getSite(2).disk.copy();
        commitWithoutSite3(scenario);
        scenario.cluster.getSite(2).disk = oldDisk;
        scenario.cluster.start(2);
        return scenario;
    }

    private static void assertThatSites2And3Wait(Scenario scenario) {
        scenario.cluster.start(2);
        scenario.assertNoProgress();
        assertThat(scenario.cluster.getSite(2).disk.vote.isSuspect()).isTrue();
        scenario.measureWorstLatencyMillis(() -> scenario.cluster.start(1), 6 * SECOND, 1, 2, 3);
        assertThat(scenario.cluster.getSite(2).disk.vote.isSuspect()).isFalse();
    }
}
