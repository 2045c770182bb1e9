package dev.ordo.simulation;

import static dev.ordo.simulation.EventLoop.MILLISECOND;
import static dev.ordo.simulation.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;

/** The whole database on sites with the rail delays, whose links can be capped. */
final class SlowLinkScenario {
    enum Bottleneck {
        /** All that a site sends passes one FIFO queue. */
        UPLINK,
        /** Each direction of each link is a {@link CappedLink}. */
        LINK
    }

    private static final long POLL_INTERVAL_NANOS = 10 * MILLISECOND;

    final EventLoop loop;
    final SimulatedCluster cluster;
    final OpenLoopApplication application;

    /** For how long some site was without a lease in {@link #runFor}. */
    long leaseLapseNanos;

    private final Bottleneck bottleneck;

    SlowLinkScenario(long seed, int siteCount, Bottleneck bottleneck) {
        this.bottleneck = bottleneck;
        loop = new EventLoop(seed);
        cluster = new SimulatedCluster(loop, ClusterOptions.createDefault(siteCount), OpenLoopApplication::new);
        application = (OpenLoopApplication) cluster.application;
        Scenario.setRailDelays(cluster.network);
        cluster.startAll();
        loop.runFor(15 * SECOND); // The sequencer reaches its best site.
    }

    /** Limits what siteId sends to each peer. 0 removes the cap. */
    void capSite(int siteId, double megabitsPerSecond) {
        long bytesPerSecond = (long) (megabitsPerSecond * 125_000);
        if (bottleneck == Bottleneck.UPLINK) {
            cluster.network.capUplink(
                    siteId, bytesPerSecond * (cluster.getSites().size() - 1));
            return;
        }
        for (SimulatedSite peer : cluster.getSites()) {
            cluster.network.capLink(siteId, peer.id, bytesPerSecond);
            cluster.network.capLink(peer.id, siteId, bytesPerSecond);
        }
    }

    /** Caps all sites as by {@link #capSite}, and runs for durationSeconds. */
    void runWithCap(double megabitsPerSecond, int durationSeconds) {
        cluster.getSites().forEach(site -> capSite(site.id, megabitsPerSecond));
        runFor(durationSeconds * SECOND);
    }

    void runFor(long durationNanos) {
        for (long elapsedNanos = 0; elapsedNanos < durationNanos; elapsedNanos += POLL_INTERVAL_NANOS) {
            loop.runFor(POLL_INTERVAL_NANOS);
            if (!cluster.getProcesses().stream()
                    .allMatch(process -> ((EngineReplica) process.replica).engine.isCurrent())) {
                leaseLapseNanos += POLL_INTERVAL_NANOS;
            }
        }
    }

    /** Returns the refused reads, the updates with another error than 53000, and the answers after more than 3 s. */
    List<Answer> findViolations() {
        return Stream.concat(
                        application.readAnswers.stream(),
                        application.updateAnswers.stream()
                                .filter(answer ->
                                        !answer.sqlState().equals("53000") || answer.getWaitNanos() > 3 * SECOND))
                .filter(answer -> !answer.sqlState().isEmpty() || answer.getWaitNanos() > 3 * SECOND)
                .toList();
    }

    void assertOnlyOverloadErrors() {
        assertThat(findViolations().stream().limit(5)).isEmpty();
    }
}
