package dev.ordo.simulation;

import static dev.ordo.simulation.EventLoop.MILLISECOND;
import static dev.ordo.simulation.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.broadcast.entry.View;
import dev.ordo.broadcast.site.BroadcastStatus;
import dev.ordo.broadcast.site.BroadcastStatus.Participation;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** A cluster under steady load, for scripted faults. The {@link OrderChecker} runs throughout. */
final class Scenario {
    /** The one-way delays between the rail workload's nine sites. Further sites repeat the first ones, 20 ms away. */
    private static final int[][] RAIL_DELAYS_MILLIS = {
        {20, 31, 37, 33, 34, 22, 25, 48, 48},
        {31, 20, 25, 45, 61, 53, 40, 45, 45},
        {37, 25, 20, 27, 53, 57, 57, 69, 69},
        {33, 45, 27, 20, 29, 45, 58, 79, 79},
        {34, 61, 53, 29, 20, 28, 53, 80, 80},
        {22, 53, 57, 45, 28, 20, 28, 55, 55},
        {25, 40, 57, 58, 53, 28, 20, 27, 27},
        {48, 45, 69, 79, 80, 55, 27, 20, 20},
        {48, 45, 69, 79, 80, 55, 27, 20, 20}
    };

    final EventLoop loop;
    final SimulatedCluster cluster;
    final SimulatedNetwork network;
    final PayloadApplication application;

    /** Creates a cluster that is not started. Each site submits a payload every {@code intervalNanos} on average. */
    Scenario(long seed, ClusterOptions options, long intervalNanos, int maxPayloadBytes) {
        loop = new EventLoop(seed);
        cluster = new SimulatedCluster(
                loop, options, created -> new PayloadApplication(created, intervalNanos, maxPayloadBytes));
        network = cluster.network;
        application = (PayloadApplication) cluster.application;
        setRailDelays(network);
    }

    static void setRailDelays(SimulatedNetwork network) {
        network.jitterNanos = MILLISECOND / 2;
        for (int firstId = 1; firstId <= SimulatedNetwork.MAX_SITE_COUNT; firstId++) {
            for (int secondId = 1; secondId < firstId; secondId++) {
                long delayMillis = RAIL_DELAYS_MILLIS[(firstId - 1) % 9][(secondId - 1) % 9];
                network.setDelay(firstId, secondId, delayMillis * MILLISECOND);
            }
        }
    }

    static Scenario start(int siteCount) {
        return start(1, ClusterOptions.createDefault(siteCount));
    }

    static Scenario start(long seed, ClusterOptions options) {
        return new Scenario(seed, options, 10 * MILLISECOND, 100).startSites();
    }

    Scenario startSites() {
        cluster.startAll();
        awaitActive(getRunningSiteIds());
        loop.runFor(2 * SECOND);
        return this;
    }

    int[] getRunningSiteIds() {
        return cluster.getProcesses().stream()
                .mapToInt(process -> process.site.id)
                .toArray();
    }

    int[] getSiteIdsExcept(int... excludedIds) {
        return Arrays.stream(getRunningSiteIds())
                .filter(siteId -> IntStream.of(excludedIds).noneMatch(excludedId -> excludedId == siteId))
                .toArray();
    }

    BroadcastStatus getStatus(int siteId) {
        return cluster.getStatus(siteId);
    }

    void waitUntil(String goal, BooleanSupplier condition) {
        assertThat(loop.runUntil(condition, 30 * SECOND))
                .as(() -> goal + cluster.describe())
                .isTrue();
    }

    void awaitActive(int... siteIds) {
        waitUntil(
                "sites are active",
                () -> IntStream.of(siteIds).allMatch(id -> getStatus(id).participation() == Participation.ACTIVE));
    }

    /**
     * Runs the fault and then {@code durationNanos} more. Returns the worst latency of the sites' payloads that were in
     * flight meanwhile, and checks that all those sites still commit at the end.
     */
    long measureWorstLatencyMillis(Runnable fault, long durationNanos, int... siteIds) {
        int firstIndex = application.getCommits().size();
        fault.run();
        loop.runFor(durationNanos);
        long worstNanos = 0;
        for (int siteId : siteIds) {
            List<PayloadApplication.Commit> commits = getCommitsFrom(firstIndex).stream()
                    .filter(commit -> commit.siteId() == siteId)
                    .toList();
            assertThat(commits)
                    .as(() -> "recent commits of site " + siteId + cluster.describe())
                    .anyMatch(commit -> commit.submittedNanos() > loop.getNowNanos() - SECOND);
            for (PayloadApplication.Commit commit : commits) {
                worstNanos = Math.max(worstNanos, commit.latencyNanos());
            }
        }
        return worstNanos / MILLISECOND;
    }

    List<PayloadApplication.Commit> getCommitsFrom(int firstIndex) {
        return application
                .getCommits()
                .subList(firstIndex, application.getCommits().size());
    }

    /** Returns the reasons of the view changes in the order, without the changes of members. */
    List<View.Reason> getViewChangeReasons() {
        return cluster.checker.getOrder().stream()
                .filter(entry -> entry.body() instanceof View view && view.previousView() != entry.view())
                .map(entry -> ((View) entry.body()).reason())
                .toList();
    }

    /** Checks that nothing is delivered anywhere for a while. */
    void assertNoProgress() {
        loop.runFor(SECOND);
        long lastSeqno = cluster.checker.getLastSeqno();
        loop.runFor(10 * SECOND);
        assertThat(cluster.checker.getLastSeqno()).isEqualTo(lastSeqno);
    }
}
