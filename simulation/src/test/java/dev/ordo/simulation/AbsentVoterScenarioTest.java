package dev.ordo.simulation;

import static dev.ordo.simulation.EventLoop.MILLISECOND;
import static dev.ordo.simulation.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.broadcast.message.Channel;
import dev.ordo.broadcast.site.BroadcastStatus.Participation;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Site 2 has lost commits that only the absent site 1 holds, and restarts beside site 3. */
class AbsentVoterScenarioTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void waitsBesidePeerThatWasCutOffForLong(boolean hasPeerRestarted) {
        Scenario scenario = Scenario.start(3);
        scenario.network.isolate(3);
        if (hasPeerRestarted) {
            scenario.cluster.kill(3);
            scenario.loop.runFor(SECOND);
            scenario.cluster.start(3);
        }
        scenario.loop.runFor(11 * SECOND);
        rollBackSite2(scenario);
        assertThatSite2Waits(scenario, 8);
    }

    @Test
    void waitsLongerWithInvalidLogTail() {
        Scenario scenario = Scenario.start(3);
        scenario.network.isolate(3);
        rollBackSite2(scenario);
        scenario.cluster.getSite(2).disk.hasInvalidTail = true;
        assertThatSite2Waits(scenario, 55);
    }

    @Test
    void resumesWithInvalidLogTailIfVoterStaysAbsent() {
        Scenario scenario = Scenario.start(3);
        scenario.cluster.crash(1, 0);
        scenario.cluster.crash(2, 0);
        scenario.cluster.getSite(2).disk.hasInvalidTail = true;
        scenario.measureWorstLatencyMillis(() -> scenario.cluster.start(2), 65 * SECOND, 2, 3);
    }

    @ParameterizedTest
    @CsvSource({"2, 1, 55", "1, 2, 8"})
    void waitsForAbsentFounder(int reusedId, int holderId, int absenceSeconds) {
        Scenario scenario = new Scenario(1, ClusterOptions.createDefault(3), 10 * MILLISECOND, 100);
        SimulatedDisk foundingDisk = scenario.cluster.getSite(reusedId).disk.copy();
        IntStream.of(1, 2).forEach(scenario.cluster::start);
        scenario.awaitActive(1, 2);
        IntStream.of(1, 2).forEach(scenario.cluster::kill);
        scenario.loop.runFor(SECOND);
        scenario.cluster.getSite(reusedId).disk = foundingDisk;
        IntStream.of(reusedId, 3).forEach(scenario.cluster::start);
        scenario.loop.runFor(absenceSeconds * SECOND);
        assertThat(scenario.getStatus(3).view()).isZero();
        scenario.measureWorstLatencyMillis(() -> scenario.cluster.start(holderId), 6 * SECOND, 1, 2, 3);
    }

    @Test
    void waitsUntilItHasCopiedLogOfConnectedHolder() {
        Scenario scenario = Scenario.start(5);
        IntStream.of(4, 5).forEach(scenario.cluster::kill);
        scenario.loop.runFor(SECOND);
        SimulatedDisk image = scenario.cluster.getSite(2).disk.copy();
        scenario.loop.runFor(8 * SECOND);
        scenario.application.stopLoad();
        scenario.loop.runFor(SECOND);
        long committedSeqno = scenario.getStatus(1).stableSeqno();
        IntStream.of(1, 2, 3).forEach(scenario.cluster::kill);
        scenario.loop.runFor(SECOND);
        scenario.cluster.getSite(2).disk = image;
        // The holder's disk delays the copy beyond the wait.
        scenario.cluster.getSite(1).diskStalledUntilNanos = scenario.loop.getNowNanos() + 25 * SECOND;

        IntStream.of(2, 4, 5).forEach(scenario.cluster::start);
        scenario.loop.runFor(5 * SECOND);
        scenario.cluster.start(1);
        scenario.loop.runFor(30 * SECOND);

        scenario.awaitActive(1, 2, 4, 5);
        assertThat(scenario.getStatus(2).stableSeqno()).isGreaterThan(committedSeqno);
    }

    @ParameterizedTest
    @ValueSource(longs = {400, 1500})
    void copiesLaterLogOfPeerWithSlowLinks(long extraDelayMillis) {
        Scenario scenario = stopAllSitesWithLaterLogAtSite1();
        scenario.network.impair(1, extraDelayMillis * MILLISECOND, 1_000_000, 1000 * SECOND);
        scenario.measureWorstLatencyMillis(scenario.cluster::startAll, 15 * SECOND, 2, 3);
    }

    /** Its entries may be commits that another disk has lost, so no timeout gives them up. */
    @Test
    void waitsForLaterLogThatCannotBeCopiedUntilItsSiteStops() {
        Scenario scenario = stopAllSitesWithLaterLogAtSite1();
        IntStream.of(2, 3).forEach(siteId -> scenario.network.cutChannel(1, siteId, Channel.CATCH_UP));
        scenario.cluster.startAll();
        scenario.loop.runFor(60 * SECOND);
        assertThat(scenario.getStatus(2).participation()).isEqualTo(Participation.REJOINING);
        scenario.measureWorstLatencyMillis(() -> scenario.cluster.kill(1), 13 * SECOND, 2, 3);
    }

    @Test
    void copiesLogWhoseResponsesSilenceItsOnlySource() {
        Scenario scenario = new Scenario(1, ClusterOptions.createDefault(3), 10 * MILLISECOND, 4000).startSites();
        scenario.cluster.kill(3);
        scenario.loop.runFor(8 * SECOND);
        scenario.application.stopLoad();
        scenario.cluster.kill(2);
        scenario.network.capUplink(1, 500_000);

        scenario.cluster.start(3);
        scenario.loop.runFor(30 * SECOND);

        scenario.awaitActive(1, 3);
    }

    @Test
    void reportsLostEntriesAlthoughLogsAreTrimmed() {
        Scenario scenario = Scenario.start(1, ClusterOptions.createDefault(3).withRetainedEntryCount(1000));
        scenario.network.isolate(3);
        rollBackSite2(scenario);
        scenario.cluster.start(2);
        scenario.loop.runFor(2 * SECOND);
        scenario.cluster.checker.acceptLossAfter(scenario.getStatus(2).lastSeqno());
        scenario.loop.runFor(40 * SECOND);
        scenario.cluster.start(1);
        scenario.awaitActive(1, 2, 3);
        assertThat(scenario.cluster.checker.lossReporterIds).containsExactly(1);
    }

    @Test
    void reportsShorterLogOfLaterViewAsLater() {
        Scenario scenario = Scenario.start(3);
        scenario.application.stopLoad();
        scenario.loop.runFor(SECOND);
        scenario.network.isolate(1);
        SiteProcess deposed = scenario.cluster.findProcess(1);
        deposed.execute(() -> IntStream.range(0, 100).forEach(_ -> scenario.cluster.submit(deposed, new byte[1])));
        scenario.loop.runFor(3 * SECOND);
        scenario.cluster.kill(3);
        scenario.network.restoreAll();
        scenario.waitUntil(
                "site 2 is connected",
                () -> scenario.getStatus(1).peers().getFirst().isConnected());

        assertThat(scenario.getStatus(1).peers().getFirst())
                .matches(peer -> peer.hasLaterLog()
                        && peer.lastSeqno() < scenario.getStatus(1).lastSeqno());
    }

    /** Leaves sites 1 and 2 down, and the network whole. Site 3 must be isolated. */
    static void rollBackSite2(Scenario scenario) {
        scenario.loop.runFor(SECOND);
        SimulatedDisk image = scenario.cluster.getSite(2).disk.copy();
        scenario.measureWorstLatencyMillis(() -> {}, SECOND, 1, 2);
        scenario.cluster.crash(1, 0);
        scenario.cluster.crash(2, 0);
        scenario.loop.runFor(SECOND);
        scenario.cluster.getSite(2).disk = image;
        scenario.network.restoreAll();
    }

    private static void assertThatSite2Waits(Scenario scenario, int absenceSeconds) {
        scenario.cluster.start(2);
        scenario.loop.runFor(absenceSeconds * SECOND);
        assertThat(scenario.getStatus(2).participation()).isEqualTo(Participation.REJOINING);
        scenario.measureWorstLatencyMillis(() -> scenario.cluster.start(1), 6 * SECOND, 1, 2, 3);
    }

    private static Scenario stopAllSitesWithLaterLogAtSite1() {
        Scenario scenario = Scenario.start(3);
        scenario.network.isolate(1);
        scenario.loop.runFor(100 * MILLISECOND);
        IntStream.of(1, 2, 3).forEach(siteId -> scenario.cluster.crash(siteId, 1));
        scenario.loop.runFor(SECOND);
        scenario.network.restoreAll();
        return scenario;
    }
}
