package dev.ordo.simulation;

import static dev.ordo.simulation.EventLoop.MILLISECOND;
import static dev.ordo.simulation.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Site 3 is the only link between the sites 1 and 2 and the sites 4 and 5. It is slow and pauses, as after a restart. */
class BridgeScenarioTest {
    private final Scenario scenario =
            new Scenario(1, ClusterOptions.createDefault(5), 5 * MILLISECOND, 3600).startSites();
    private final SimulatedSite bridge = scenario.cluster.getSite(3);

    @Test
    void losesNoFrameWhenBridgePausesBriefly() {
        formBridge();
        scenario.loop.runFor(3 * SECOND);
        long repairedEntryCount = scenario.getStatus(4).counters().repairedEntryCount();

        assertThat(scenario.measureWorstLatencyMillis(() -> pauseBridge(300), 3 * SECOND, 1, 2, 4, 5))
                .isLessThan(600);
        assertThat(scenario.getStatus(4).counters().repairedEntryCount()).isEqualTo(repairedEntryCount);
    }

    /** The relayed load takes two thirds of the bridge's time. */
    @ParameterizedTest
    @CsvSource({"0, 0, 1000", "200, 300, 3000", "400, 500, 3000", "3000, 800, 3000"})
    void commitsAcrossSlowBridge(long pauseStartMillis, long pauseMillis, long maxLatencyMillis) {
        bridge.receiveNanosPerByte = 150;
        Runnable fault = () -> {
            formBridge();
            scenario.loop.runFor(pauseStartMillis * MILLISECOND);
            pauseBridge(pauseMillis);
        };
        assertThat(scenario.measureWorstLatencyMillis(fault, 6 * SECOND, 1, 2, 4, 5))
                .isLessThan(maxLatencyMillis);
    }

    private void formBridge() {
        for (int siteId = 1; siteId <= 2; siteId++) {
            scenario.network.cut(siteId, 4);
            scenario.network.cut(siteId, 5);
        }
    }

    private void pauseBridge(long durationMillis) {
        bridge.pausedUntilNanos = scenario.loop.getNowNanos() + durationMillis * MILLISECOND;
    }
}
