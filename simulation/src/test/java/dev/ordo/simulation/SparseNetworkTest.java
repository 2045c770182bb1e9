package dev.ordo.simulation;

import static dev.ordo.simulation.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The whole database on five simulated sites, some of which reach each other only through relays. */
class SparseNetworkTest {
    private static final int SITE_COUNT = 5;

    private final EventLoop loop = new EventLoop(1);
    private final SimulatedCluster cluster =
            new SimulatedCluster(loop, ClusterOptions.createDefault(SITE_COUNT), OpenLoopApplication::new);
    private final OpenLoopApplication application = (OpenLoopApplication) cluster.application;

    @BeforeEach
    void startSites() {
        Scenario.setRailDelays(cluster.network);
        cluster.startAll();
        loop.runFor(15 * SECOND); // The sequencer reaches its best site.
    }

    @Test
    void commitsThreeLinksFromTheSequencer() {
        application.startLoad(10, 100);
        int sequencerId = cluster.findSequencerId();
        List<Integer> chain = Stream.of(4, 0, 1, 2, 3)
                .map(offset -> (sequencerId - 1 + offset) % SITE_COUNT + 1)
                .toList();
        chain.forEach(cluster.network::isolate);
        for (int index = 1; index < SITE_COUNT; index++) {
            cluster.network.restore(chain.get(index - 1), chain.get(index));
        }
        loop.runFor(8 * SECOND);
        assertThat(Stream.concat(application.updateAnswers.stream(), application.readAnswers.stream())
                        .map(Answer::sqlState)
                        .distinct())
                .isSubsetOf("", "53000");
    }
}
