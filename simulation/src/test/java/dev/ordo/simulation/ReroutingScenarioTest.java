package dev.ordo.simulation;

import static dev.ordo.simulation.EventLoop.MILLISECOND;
import static dev.ordo.simulation.EventLoop.SECOND;
import static dev.ordo.sql.ExpectedFailure.assertStillFails;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.simulation.SlowLinkScenario.Bottleneck;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The whole database on five sites under load, while two of them lose their links to all others but a bridge. */
class ReroutingScenarioTest {
    private final SlowLinkScenario scenario = new SlowLinkScenario(1, 5, Bottleneck.UPLINK);

    @ParameterizedTest
    @CsvSource({"3, 4, 5", "5, 2, 3"})
    void keepsTheWindowWhenABridgeForms(int bridgeId, int firstFarId, int secondFarId) {
        startLoad();

        formBridge(bridgeId, List.of(firstFarId, secondFarId));
        scenario.runFor(3 * SECOND);

        assertCommitsWithin(800, bridgeId);
    }

    /** A site that has just restarted on one core handles frames slowly, and waits for that core half of the time. */
    @Test
    void refusesNothingBehindARestartedBridge() {
        startLoad();
        SimulatedSite bridge = scenario.cluster.getSite(3);
        bridge.receiveNanosPerByte = 200;

        formBridge(3, List.of(4, 5));
        for (int round = 0; round < 15; round++) {
            bridge.pausedUntilNanos = scenario.loop.getNowNanos() + scenario.loop.random.nextLong(400 * MILLISECOND);
            scenario.runFor(400 * MILLISECOND);
        }

        assertStillFails("Answer[", () -> assertCommitsWithin(1300, 3));
    }

    /** The relayed frames triple the load on the bridge's links. */
    @Test
    void answersInTimeAcrossABridgeWithoutSpareBandwidth() {
        startLoad();
        scenario.runWithCap(5.5, 1);
        scenario.assertOnlyOverloadErrors();

        formBridge(3, List.of(4, 5));
        scenario.runFor(5 * SECOND);

        assertStillFails("Answer[", scenario::assertOnlyOverloadErrors);
    }

    private void startLoad() {
        scenario.application.startLoad(1, 10);
        scenario.application.addPooledLoad(400, 1100, 200);
        scenario.runFor(SECOND);
    }

    private void formBridge(int bridgeId, List<Integer> farIds) {
        for (SimulatedSite site : scenario.cluster.getSites()) {
            if (site.id != bridgeId && !farIds.contains(site.id)) {
                farIds.forEach(farId -> scenario.cluster.network.cut(site.id, farId));
            }
        }
    }

    private void assertCommitsWithin(long maxWaitMillis, int bridgeId) {
        assertThat(scenario.application.updateAnswers.stream()
                        .filter(answer -> answer.siteId() != bridgeId)
                        .filter(answer ->
                                !answer.sqlState().isEmpty() || answer.getWaitNanos() > maxWaitMillis * MILLISECOND)
                        .limit(5))
                .isEmpty();
    }
}
