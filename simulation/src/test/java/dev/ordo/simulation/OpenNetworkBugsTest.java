package dev.ordo.simulation;

import static dev.ordo.simulation.EventLoop.SECOND;
import static dev.ordo.sql.ExpectedFailure.assertStillFails;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Open bugs of slow links and sparse networks, with the whole database on five simulated sites. */
class OpenNetworkBugsTest {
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

    private void runWithLinksOf(double megabitsPerSecond, int seconds) {
        cluster.getSites()
                .forEach(site ->
                        cluster.network.capUplink(site.id, (long) (megabitsPerSecond * 125_000 * (SITE_COUNT - 1))));
        loop.runFor(seconds * SECOND);
    }

    private void assertOnlyOverloadErrors() {
        assertThat(Stream.concat(application.updateAnswers.stream(), application.readAnswers.stream())
                        .map(Answer::sqlState)
                        .distinct())
                .isSubsetOf("", "53000");
    }

    @Test
    void keepsLeasesUnderASuddenCap() {
        application.startLoad(100, 4000);
        runWithLinksOf(0, 3);
        runWithLinksOf(0.5, 10);
        assertStillFails("57P03", this::assertOnlyOverloadErrors);
    }

    @Test
    void keepsLeasesUnderACapInTwoSteps() {
        application.startLoad(100, 4000);
        runWithLinksOf(0, 3);
        runWithLinksOf(4, 10);
        runWithLinksOf(0.35, 10);
        assertStillFails("57P03", this::assertOnlyOverloadErrors);
    }

    @Test
    void keepsLeasesUnderABurstOfLargeRows() {
        runWithLinksOf(2, 1);
        application.startLoad(600, 16_000);
        loop.runFor(6 * SECOND);
        assertStillFails("57P03", this::assertOnlyOverloadErrors);
    }

    @Test
    void keepsLeasesBesideLargePayloadsOnSlowLinks() {
        runWithLinksOf(0.7, 1);
        application.startLoad(2, 60_000);
        loop.runFor(10 * SECOND);
        assertStillFails("57P03", this::assertOnlyOverloadErrors);
    }

    @Test
    void refusesTheExcessOfAConnectionPoolOnSlightlySlowLinks() {
        application.startLoad(1, 10);
        application.addPooledLoad(200, 1900, 48);
        runWithLinksOf(0, 3);
        runWithLinksOf(3, 30);
        long maxWaitNanos = application.updateAnswers.stream()
                .mapToLong(Answer::getWaitNanos)
                .max()
                .orElseThrow();
        assertStillFails(
                "maxWaitNanos",
                () -> assertThat(maxWaitNanos).as("maxWaitNanos").isLessThan(3 * SECOND));
    }
}
