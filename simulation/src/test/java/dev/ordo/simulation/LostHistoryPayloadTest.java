package dev.ordo.simulation;

import static dev.ordo.simulation.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.broadcast.entry.Entry;
import dev.ordo.broadcast.entry.Payload;
import dev.ordo.broadcast.message.Channel;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** After a forced recovery, certification would take the snapshot of a payload of the lost history for one of its own. */
class LostHistoryPayloadTest {
    @Test
    void survivorOrdersNoPayloadThatADroppedSiteHasSent() {
        Scenario scenario = Scenario.start(3);
        for (int sourceId : List.of(1, 2)) {
            scenario.network.cutChannel(sourceId, 3, Channel.CONTROL);
            scenario.network.cutChannel(sourceId, 3, Channel.CATCH_UP);
        }
        scenario.loop.runFor(SECOND / 4);
        IntStream.of(1, 2).forEach(siteId -> scenario.cluster.crash(siteId, 0));
        scenario.loop.runFor(SECOND);

        long lastSeqno = forceRecovery(scenario, 3, Set.of(3));
        scenario.loop.runFor(SECOND);

        assertThat(listPayloadsAfter(scenario, lastSeqno))
                .extracting(Payload::originSiteId)
                .containsOnly(3);
    }

    /** It resumes without knowing that it is deposed, and the recovery keeps what it has appended since. */
    @Test
    void pausedSequencerOrdersNoPayloadThatHasReadALaterView() {
        Scenario scenario = Scenario.start(3);
        long view = scenario.getStatus(1).view();
        assertThat(scenario.getStatus(1).sequencerSiteId()).isEqualTo(1);
        for (int sourceId : List.of(2, 3)) {
            scenario.network.cutChannel(sourceId, 1, Channel.CONTROL);
        }
        scenario.cluster.getSite(1).pausedUntilNanos = scenario.loop.getNowNanos() + 2 * SECOND;
        scenario.waitUntil(
                "a later view is stable",
                () -> scenario.cluster.checker.getOrder().getLast().view() > view);
        long firstLostSeqno = scenario.cluster.checker.getLastSeqno();
        SiteProcess origin = scenario.cluster.findProcess(2);
        scenario.waitUntil("site 2 has applied it", () -> origin.getAppliedSeqno() >= firstLostSeqno);
        byte[] data = new byte[1000];
        origin.execute(() -> scenario.cluster.submit(origin, data));
        scenario.loop.runFor(SECOND / 10);
        IntStream.of(2, 3).forEach(siteId -> scenario.cluster.crash(siteId, 0));
        scenario.loop.runFor(5 * SECOND);

        SiteProcess survivor = scenario.cluster.findProcess(1);
        long stableSeqno = survivor.getStatus().stableSeqno();
        scenario.cluster.checker.acceptLossAfter(scenario.cluster.checker.getOrder().stream()
                .filter(entry -> entry.view() == view)
                .toList()
                .getLast()
                .seqno());
        survivor.execute(() -> survivor.broadcast.forceConfiguration(Set.of(1)));
        scenario.loop.runFor(SECOND);

        assertThat(listPayloadsAfter(scenario, stableSeqno))
                .extracting(payload -> payload.data().length)
                .isNotEmpty()
                .doesNotContain(data.length);
    }

    @Test
    void survivorThatWasAheadSubmitsNothingUntilItHasCopiedTheState() {
        Scenario scenario = Scenario.start(5);
        loseMajorityWithoutSite5(scenario);

        long lastSeqno = forceRecovery(scenario, 5, Set.of(4, 5));
        scenario.loop.runFor(SECOND / 10);

        assertOnlyLaterRunSubmits(scenario, 4, lastSeqno);
    }

    @Test
    void droppedSiteThatIsAddedAgainSubmitsNothingUntilItHasCopiedTheState() {
        Scenario scenario = Scenario.start(5);
        loseMajorityWithoutSite5(scenario);

        long lastSeqno = forceRecovery(scenario, 5, Set.of(5));
        scenario.loop.runFor(SECOND);
        SiteProcess survivor = scenario.cluster.findProcess(5);
        survivor.execute(() -> survivor.broadcast.proposeConfiguration(
                scenario.cluster.checker.getConfiguration().putSite(4, "site-4")));
        scenario.loop.runFor(SECOND);

        assertOnlyLaterRunSubmits(scenario, 4, lastSeqno);
    }

    private static void loseMajorityWithoutSite5(Scenario scenario) {
        scenario.application.epochEndProbability = 0.1;
        scenario.network.isolate(5);
        scenario.loop.runFor(2 * SECOND);
        IntStream.of(1, 2, 3).forEach(siteId -> scenario.cluster.crash(siteId, 0));
        scenario.loop.runFor(SECOND);
    }

    /** Reconnects siteId, which has applied lost entries. */
    private static void assertOnlyLaterRunSubmits(Scenario scenario, int siteId, long lastSeqno) {
        long incarnation = scenario.cluster.findProcess(siteId).broadcast.getIncarnation();
        scenario.network.restoreAll();
        scenario.loop.runFor(10 * SECOND);

        assertThat(listPayloadsAfter(scenario, lastSeqno))
                .filteredOn(payload -> payload.originSiteId() == siteId)
                .extracting(Payload::incarnation)
                .isNotEmpty()
                .doesNotContain(incarnation);
    }

    /** Returns the last seqno that the recovery keeps. */
    private static long forceRecovery(Scenario scenario, int siteId, Set<Integer> survivorIds) {
        SiteProcess survivor = scenario.cluster.findProcess(siteId);
        long lastSeqno = survivor.getStatus().lastSeqno();
        assertThat(scenario.cluster.checker.getLastSeqno()).isGreaterThan(lastSeqno);
        scenario.cluster.checker.acceptLossAfter(lastSeqno);
        survivor.execute(() -> survivor.broadcast.forceConfiguration(survivorIds));
        return lastSeqno;
    }

    private static List<Payload> listPayloadsAfter(Scenario scenario, long seqno) {
        return scenario.cluster.checker.getOrder().stream()
                .filter(entry -> entry.seqno() > seqno)
                .map(Entry::body)
                .filter(Payload.class::isInstance)
                .map(Payload.class::cast)
                .toList();
    }
}
