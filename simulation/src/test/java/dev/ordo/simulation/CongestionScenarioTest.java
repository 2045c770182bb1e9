package dev.ordo.simulation;

import static dev.ordo.simulation.EventLoop.MILLISECOND;
import static dev.ordo.simulation.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** The whole database under an open load, on drawn round trips and bandwidths. Control traffic shares the queues. */
class CongestionScenarioTest {
    private static final int LOAD_BYTES_PER_SECOND = 800_000;

    private static final class LoadedCluster {
        final EventLoop loop;
        final SimulatedCluster cluster;
        final OpenLoopApplication application;
        final int siteCount;
        final int valueBytes;

        LoadedCluster(long seed) {
            loop = new EventLoop(seed);
            siteCount = 3 + 2 * loop.random.nextInt(2);
            valueBytes = 2000 << loop.random.nextInt(3);
            cluster = new SimulatedCluster(loop, ClusterOptions.createDefault(siteCount), OpenLoopApplication::new);
            application = (OpenLoopApplication) cluster.application;
            long maxDelayNanos = loop.drawDuration(10 * MILLISECOND, 50 * MILLISECOND);
            for (int firstId = 1; firstId <= siteCount; firstId++) {
                for (int secondId = 1; secondId < firstId; secondId++) {
                    cluster.network.setDelay(firstId, secondId, loop.random.nextLong(maxDelayNanos / 3, maxDelayNanos));
                }
            }
            cluster.startAll();
            loop.runFor(15 * SECOND); // The sequencer reaches its best site.
            application.startLoad(LOAD_BYTES_PER_SECOND / valueBytes, valueBytes);
            loop.runFor(SECOND);
        }

        void capUplink(int siteId, double loadFraction) {
            cluster.network.capUplink(siteId, (long) (loadFraction * LOAD_BYTES_PER_SECOND * (siteCount - 1)));
        }

        List<Answer> collectUpdateAnswers(long durationNanos) {
            application.updateAnswers.clear();
            loop.runFor(durationNanos);
            return List.copyOf(application.updateAnswers);
        }
    }

    @Test
    void keepsCommittingWhenAllLinksAreTooSlow() {
        SeedRunner.runSeeds(6, seed -> {
            LoadedCluster loaded = new LoadedCluster(seed);
            double loadFraction = loaded.loop.random.nextDouble(0.15, 0.6);
            long view = loaded.cluster.getStatus(1).view();
            loaded.cluster.getSites().forEach(site -> loaded.capUplink(site.id, loadFraction));
            loaded.loop.runFor(5 * SECOND);
            List<Answer> capped = loaded.collectUpdateAnswers(10 * SECOND);
            loaded.cluster.getSites().forEach(site -> loaded.capUplink(site.id, 0));
            loaded.loop.runFor(2 * SECOND);

            assertThat(loaded.collectUpdateAnswers(SECOND))
                    .isNotEmpty()
                    .filteredOn(hasAnswer("", 200).negate())
                    .isEmpty();
            assertThat(capped)
                    .filteredOn(hasAnswer("", 1200).or(hasAnswer("53000", 100)).negate())
                    .isEmpty();
            assertThat((double) capped.stream().filter(hasAnswer("", 1200)).count()
                            * loaded.valueBytes
                            / (loadFraction * LOAD_BYTES_PER_SECOND * loaded.siteCount * 10))
                    .isGreaterThan(0.65);
            assertThat(loaded.application.readAnswers)
                    .extracting(Answer::sqlState)
                    .containsOnly("");
            assertThat(loaded.cluster.getStatus(1).view()).isEqualTo(view);
        });
    }

    @Test
    void slowSiteSlowsNoOther() {
        SeedRunner.runSeeds(4, seed -> {
            LoadedCluster loaded = new LoadedCluster(seed);
            int slowSiteId = loaded.cluster.findSequencerId() % loaded.siteCount + 1;
            loaded.capUplink(slowSiteId, loaded.loop.random.nextDouble(0.15, 0.6));
            loaded.loop.runFor(3 * SECOND);

            assertThat(loaded.collectUpdateAnswers(3 * SECOND))
                    .filteredOn(answer -> answer.siteId() != slowSiteId)
                    .isNotEmpty()
                    .filteredOn(hasAnswer("", 300).negate())
                    .isEmpty();
        });
    }

    @Test
    void refusesNothingUnderPausesAndAViewChange() {
        SeedRunner.runSeeds(4, seed -> {
            LoadedCluster loaded = new LoadedCluster(seed);
            EventLoop loop = loaded.loop;
            for (int round = 0; round < 20; round++) {
                loaded.cluster.getSite(1 + loop.random.nextInt(loaded.siteCount)).pausedUntilNanos =
                        loop.getNowNanos() + loop.drawDuration(20 * MILLISECOND, 250 * MILLISECOND);
                if (round == 10) {
                    loaded.cluster.crash(loaded.cluster.findSequencerId(), 0);
                }
                loop.runFor(300 * MILLISECOND);
            }

            assertThat(loaded.application.updateAnswers)
                    .isNotEmpty()
                    .filteredOn(hasAnswer("", 1500).negate())
                    .isEmpty();
        });
    }

    private static Predicate<Answer> hasAnswer(String sqlState, long maxWaitMillis) {
        return answer -> answer.sqlState().equals(sqlState) && answer.getWaitNanos() <= maxWaitMillis * MILLISECOND;
    }
}
