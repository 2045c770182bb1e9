package dev.ordo.simulation;

import static dev.ordo.simulation.EventLoop.MILLISECOND;
import static dev.ordo.simulation.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.broadcast.message.Channel;
import dev.ordo.broadcast.site.BroadcastStatus.Participation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Sites fetch what they have missed over slow or long links. */
class RepairScenarioTest {
    @ParameterizedTest
    @CsvSource({"20, 6", "5, 25"})
    void rejoinsBehindEntriesThatOutlastTheRepairTimeout(long megabitsPerSecond, long maxSeconds) {
        Scenario scenario = Scenario.start(3);
        scenario.cluster.kill(3);
        SiteProcess origin = scenario.cluster.findProcess(1);
        for (int index = 0; index < 2; index++) {
            origin.execute(() -> scenario.cluster.submit(origin, new byte[3_000_000]));
            scenario.loop.runFor(SECOND);
        }
        scenario.network.dataBytesPerSecond = megabitsPerSecond * 125_000;

        scenario.cluster.start(3);
        scenario.loop.runFor(maxSeconds * SECOND);

        assertThat(scenario.getStatus(3).participation()).isEqualTo(Participation.ACTIVE);
    }

    @Test
    void fetchesAllPayloadsOfAnOriginFromADistantPeer() {
        Scenario scenario = new Scenario(1, ClusterOptions.createDefault(3), 5 * MILLISECOND, 4000);
        for (int siteId = 1; siteId <= 3; siteId++) {
            scenario.network.setDelay(siteId, siteId % 3 + 1, 80 * MILLISECOND);
        }
        scenario.startSites();
        int originId = scenario.cluster.findSequencerId() % 3 + 1;
        int followerId = originId % 3 + 1;
        Runnable fault = () -> scenario.network.cutChannel(originId, followerId, Channel.PAYLOAD);

        assertThat(scenario.measureWorstLatencyMillis(fault, 8 * SECOND, followerId))
                .isLessThan(1000);
    }
}
