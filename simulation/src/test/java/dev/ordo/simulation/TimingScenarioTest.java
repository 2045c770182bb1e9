package dev.ordo.simulation;

import static dev.ordo.simulation.EventLoop.MILLISECOND;
import static dev.ordo.simulation.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.broadcast.entry.Entry;
import dev.ordo.broadcast.entry.Payload;
import dev.ordo.broadcast.entry.View;
import dev.ordo.broadcast.site.BroadcastSettings;
import dev.ordo.broadcast.site.Ordering;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Sites whose clocks or timeouts differ from the others', or whose payloads arrive late. */
class TimingScenarioTest {
    @ParameterizedTest
    @CsvSource({"400, 5000", "400, 3000", "400, 20000", "5000, 400"})
    void changesFailureTimeoutByRollingRestart(int oldMillis, int newMillis) {
        Scenario scenario = Scenario.start(1, ClusterOptions.createDefault(3).withSettings(createSettings(oldMillis)));
        for (int siteId = 3; siteId >= 1; siteId--) {
            scenario.cluster.kill(siteId);
            scenario.loop.runFor(3 * SECOND);
            scenario.cluster.getSite(siteId).settings = createSettings(newMillis);
            scenario.cluster.start(siteId);
            scenario.awaitActive(1, 2, 3);
            scenario.loop.runFor(10 * SECOND);
            assertThat(scenario.measureWorstLatencyMillis(() -> {}, 5 * SECOND, 1, 2, 3))
                    .isLessThan(400);
        }
    }

    @Test
    void commitsAfterBackwardClockSteps() {
        Scenario scenario = Scenario.start(3);
        Runnable fault =
                () -> IntStream.of(2, 3).forEach(siteId -> scenario.cluster.getSite(siteId).clockStepNanos = -SECOND);
        assertThat(scenario.measureWorstLatencyMillis(fault, 3 * SECOND, 1, 2, 3))
                .isLessThan(200);
    }

    @Test
    void stampsOnTimeAfterClockHasGained() {
        Scenario scenario = TimestampOrderTest.startScenario();
        for (int count = 0; count < 200; count++) {
            scenario.cluster.getSite(9).clockStepNanos += 4 * MILLISECOND;
            scenario.loop.runFor(50 * MILLISECOND);
        }
        scenario.loop.runFor(2 * SECOND);
        assertThat(scenario.measureWorstLatencyMillis(() -> {}, SECOND, 9)).isLessThan(200);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 8})
    void ordersViewAfterLastPayloadOfNonMember(int stallSeconds) {
        Scenario scenario = Scenario.start(3);
        scenario.cluster.getSite(3).diskStalledUntilNanos = Long.MAX_VALUE / 2;
        scenario.loop.runFor(stallSeconds * SECOND);
        scenario.cluster.kill(3);
        scenario.loop.runFor(2 * SECOND);
        assertThat(scenario.cluster.checker.getOrder())
                .extracting(Entry::body)
                .filteredOn(body ->
                        body instanceof View || (body instanceof Payload payload && payload.originSiteId() == 3))
                .last()
                .isInstanceOfSatisfying(
                        View.class, view -> assertThat(view.memberSiteIds()).containsExactly(1, 2));
    }

    private static BroadcastSettings createSettings(int failureTimeoutMillis) {
        BroadcastSettings defaults = BroadcastSettings.DEFAULT;
        return new BroadcastSettings(
                failureTimeoutMillis * MILLISECOND,
                defaults.diskTimeoutNanos(),
                defaults.coalescingNanos(),
                false,
                defaults.maxInFlightBytes(),
                defaults.maxUnappliedBytes(),
                Ordering.SEQUENCER);
    }
}
