package dev.ordo.simulation;

import static dev.ordo.simulation.EventLoop.MILLISECOND;
import static dev.ordo.simulation.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.broadcast.message.Channel;
import dev.ordo.simulation.SlowLinkScenario.Bottleneck;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** On links that are too slow for the load, every request ends within 3 s with a result or 53000. */
class SlowLinkScenarioTest {
    @Test
    void keepsLeasesUnderASuddenCap() {
        SeedRunner.runSeeds(1, seed -> {
            SlowLinkScenario scenario = startLoad(seed, Bottleneck.UPLINK);
            scenario.runWithCap(0.5, 10);
            scenario.assertOnlyOverloadErrors();
        });
    }

    @Test
    void keepsLeasesUnderACapInTwoSteps() {
        SeedRunner.runSeeds(1, seed -> {
            SlowLinkScenario scenario = startLoad(seed, Bottleneck.UPLINK);
            scenario.runWithCap(4, 10);
            scenario.runWithCap(0.35, 10);
            scenario.assertOnlyOverloadErrors();
        });
    }

    @Test
    void keepsLeasesUnderABurstOfLargeRows() {
        SeedRunner.runSeeds(1, seed -> {
            SlowLinkScenario scenario = new SlowLinkScenario(seed, 5, Bottleneck.UPLINK);
            scenario.runWithCap(2, 1);
            scenario.application.startLoad(600, 16_000);
            scenario.runFor(6 * SECOND);
            scenario.assertOnlyOverloadErrors();
            assertThat(scenario.leaseLapseNanos).isZero();
        });
    }

    @Test
    void usesMostOfASlowLinkForLargeRows() {
        SlowLinkScenario scenario = new SlowLinkScenario(1, 5, Bottleneck.LINK);
        scenario.runWithCap(2, 1);
        scenario.application.startLoad(1, 10);
        scenario.application.addPooledLoad(200, 8000, 60);
        scenario.runFor(8 * SECOND);
        scenario.application.updateAnswers.clear();
        scenario.runFor(10 * SECOND);

        int capacityRowCount = 5 * 10 * 250_000 / 8000;
        assertThat(scenario.application.updateAnswers)
                .filteredOn(answer -> answer.sqlState().isEmpty())
                .hasSizeGreaterThan(capacityRowCount * 64 / 100);
    }

    @Test
    void answersInTimeWithDrawnRatesSizesAndCaps() {
        SeedRunner.runSeeds(8, seed -> {
            SlowLinkScenario scenario = new SlowLinkScenario(
                    seed, seed % 4 < 2 ? 3 : 5, seed % 2 == 0 ? Bottleneck.UPLINK : Bottleneck.LINK);
            int valueBytes = 1000 << scenario.loop.random.nextInt(5);
            int loadBytesPerSecond = scenario.loop.random.nextInt(400_000, 1_000_000);
            double megabitsPerSecond = loadBytesPerSecond / 125_000.0 / scenario.loop.random.nextDouble(1.5, 5);
            scenario.application.startLoad(loadBytesPerSecond / valueBytes, valueBytes);
            scenario.runWithCap(0, 3);
            scenario.runWithCap(megabitsPerSecond, 6);
            scenario.assertOnlyOverloadErrors();
        });
    }

    /** Heartbeats wait behind the payloads, so that each link looks failed for moments. */
    @Test
    void sendsFewCopiesOfQueuedPayloads() {
        SeedRunner.runSeeds(2, seed -> {
            SlowLinkScenario scenario = startLoad(seed, Bottleneck.LINK);
            long startBytes = scenario.cluster.network.getSentBytes(Channel.CATCH_UP);
            scenario.runWithCap(0.5, 8);
            long capacityBytes = 20 * 8 * 62_500;
            assertThat(scenario.cluster.network.getSentBytes(Channel.CATCH_UP) - startBytes)
                    .isLessThan(capacityBytes / 16);
        });
    }

    @Test
    void keepsLeasesBesideALargeTransaction() {
        SeedRunner.runSeeds(2, seed -> {
            SlowLinkScenario scenario =
                    new SlowLinkScenario(seed, 3, seed % 2 == 0 ? Bottleneck.UPLINK : Bottleneck.LINK);
            List<Answer> answers = new ArrayList<>();
            scenario.application.startStatement(1, "CREATE TABLE events (id int PRIMARY KEY, body text)", answers::add);
            scenario.runWithCap(0.7, 1);
            scenario.application.startLoad(5, 40);
            scenario.application.startStatement(1 + (int) (seed % 3), """
                    INSERT INTO events SELECT i,
                        (SELECT string_agg(md5((i * 1000 + j)::text), '') FROM generate_series(1, 100) j)
                    FROM generate_series(1, 320) i""", answers::add);
            scenario.runFor(25 * SECOND);
            assertThat(answers).extracting(Answer::sqlState).containsExactly("", "");
            scenario.assertOnlyOverloadErrors();
            assertThat(scenario.leaseLapseNanos).isZero();
        });
    }

    @Test
    void refusesTheExcessOfAConnectionPoolOnSlightlySlowLinks() {
        SeedRunner.runSeeds(2, seed -> {
            SlowLinkScenario scenario = new SlowLinkScenario(seed, 5, Bottleneck.UPLINK);
            scenario.application.startLoad(1, 10);
            scenario.application.addPooledLoad(200, 1900, seed % 2 == 0 ? 32 : 48);
            scenario.runWithCap(0, 3);
            scenario.runWithCap(3, 30);
            scenario.assertOnlyOverloadErrors();
        });
    }

    @Test
    void refusesBeforeTheQueueOfAConnectionPoolExceedsTheBound() {
        SeedRunner.runSeeds(2, seed -> {
            SlowLinkScenario scenario =
                    new SlowLinkScenario(seed, 5, seed % 2 == 0 ? Bottleneck.UPLINK : Bottleneck.LINK);
            scenario.application.startLoad(1, 10);
            scenario.application.addPooledLoad(200, 2600, 48);
            scenario.runFor(3 * SECOND);
            scenario.runWithCap(3, 8);

            scenario.assertOnlyOverloadErrors();
        });
    }

    @Test
    void refusesNothingOfAnExhaustedPoolOnLinksThatHaveOnlyBecomeLonger() {
        SlowLinkScenario scenario = new SlowLinkScenario(1, 3, Bottleneck.UPLINK);
        scenario.application.startLoad(1, 10);
        scenario.application.addPooledLoad(400, 10, 48);
        scenario.runFor(2 * SECOND);
        for (int siteId = 1; siteId <= 3; siteId++) {
            scenario.cluster.network.setDelay(siteId, siteId % 3 + 1, 70 * MILLISECOND);
        }
        scenario.runFor(15 * SECOND);
        assertThat(scenario.application.updateAnswers)
                .extracting(Answer::sqlState)
                .containsOnly("");
    }

    /** The slow site's payloads reach the sequencer in time, and one follower late. Its lost datagrams are retransmitted. */
    @Test
    void waitsForNoSingleSlowOrigin() {
        SeedRunner.runSeeds(2, seed -> {
            SlowLinkScenario scenario = startLoad(seed, Bottleneck.LINK);
            int slowSiteId = scenario.cluster.findSequencerId() % 5 + 1;
            SiteProcess follower = scenario.cluster.findProcess(slowSiteId % 5 + 1);
            scenario.cluster.network.capLink(slowSiteId, follower.site.id, 200_000);
            for (int round = 0; round < 40; round++) {
                follower.execute(() -> follower.broadcast.handleCongestion(slowSiteId));
                scenario.runFor(100 * MILLISECOND);
            }
            assertThat(scenario.application.updateAnswers.stream()
                            .filter(answer -> answer.siteId() != slowSiteId)
                            .filter(answer -> !answer.sqlState().isEmpty() || answer.getWaitNanos() > SECOND)
                            .limit(5))
                    .isEmpty();
        });
    }

    @Test
    void waitsForASlowOriginOnlyUntilItIsDetected() {
        SeedRunner.runSeeds(2, seed -> {
            SlowLinkScenario scenario = startLoad(seed, Bottleneck.LINK);
            int slowSiteId = scenario.cluster.findSequencerId() % 5 + 1;
            scenario.cluster.network.capLink(slowSiteId, slowSiteId % 5 + 1, 200_000);
            scenario.runFor(1500 * MILLISECOND);
            scenario.application.updateAnswers.clear();
            scenario.runFor(6 * SECOND);
            assertThat(scenario.application.updateAnswers)
                    .filteredOn(answer -> answer.siteId() != slowSiteId)
                    .isNotEmpty()
                    .allMatch(answer -> answer.sqlState().isEmpty() && answer.getWaitNanos() < 300 * MILLISECOND);
        });
    }

    /** Returns five sites with 3.3 Mbit/s of load on each link. */
    private static SlowLinkScenario startLoad(long seed, Bottleneck bottleneck) {
        SlowLinkScenario scenario = new SlowLinkScenario(seed, 5, bottleneck);
        scenario.application.startLoad(100, 4000);
        scenario.runWithCap(0, 3);
        return scenario;
    }

    @Test
    void commitsThreeLinksFromTheSequencer() {
        SlowLinkScenario scenario = new SlowLinkScenario(1, 5, Bottleneck.UPLINK);
        scenario.application.startLoad(10, 100);
        int sequencerId = scenario.cluster.findSequencerId();
        List<Integer> chain = Stream.of(4, 0, 1, 2, 3)
                .map(offset -> (sequencerId - 1 + offset) % 5 + 1)
                .toList();
        chain.forEach(scenario.cluster.network::isolate);
        for (int index = 1; index < chain.size(); index++) {
            scenario.cluster.network.restore(chain.get(index - 1), chain.get(index));
        }
        scenario.runFor(8 * SECOND);
        scenario.assertOnlyOverloadErrors();
    }
}
