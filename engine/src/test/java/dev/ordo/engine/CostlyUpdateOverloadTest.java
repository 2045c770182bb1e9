package dev.ordo.engine;

import static dev.ordo.sql.ExpectedFailure.assertStillFails;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Throwables;
import dev.ordo.sql.error.SqlException;
import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The fault test's overload scenario in simulated time, with an update that is costly in its first execution too. */
class CostlyUpdateOverloadTest {
    private static final int CLIENTS_PER_SITE = 160;
    private static final long UPDATE_CPU_NANOS = 1_000_000;
    private static final long MAX_PAUSE_NANOS = 200_000_000;

    private final VirtualCluster cluster = new VirtualCluster(3);
    private final List<TestClient> clients =
            IntStream.rangeClosed(1, 3).mapToObj(cluster::connect).toList();
    private final SplittableRandom random = new SplittableRandom(1);
    private final Set<Integer> throttledSiteIds = new TreeSet<>();
    private final long[] workerQueueEndNanos = new long[4];
    private boolean isLoadStopped;

    @Test
    void refusesAtEverySiteWhenWorkersHaveACoreOfTheirOwn() {
        runScenario(UPDATE_CPU_NANOS);
    }

    /** Replay takes three quarters of the cores, so clients wait for workers: about 1 s, which is below that queue's timeout. */
    @Test
    void refusesAtEverySiteWhenAllSitesShareTwoCores() {
        assertStillFails("throttledSiteIds", () -> runScenario(6 * UPDATE_CPU_NANOS));
    }

    private void runScenario(long executionNanos) {
        clients.getFirst().run("CREATE TABLE overload (id int PRIMARY KEY, total bigint)");
        clients.getFirst().run("INSERT INTO overload VALUES (1, 0)");
        cluster.settle();
        clients.forEach(client -> client.run("SELECT 1"));
        cluster.getSites().forEach(site -> site.applyNanosPerMessage = UPDATE_CPU_NANOS);
        IntStream.range(0, 3 * CLIENTS_PER_SITE).forEach(index -> scheduleUpdates(1 + index % 3, executionNanos));
        for (int second = 0; second < (throttledSiteIds.size() == 3 ? 5 : 30); second++) {
            cluster.runFor(Duration.ofSeconds(1));
        }
        assertThat(throttledSiteIds).as("throttledSiteIds").containsExactly(1, 2, 3);

        isLoadStopped = true;
        cluster.runFor(Duration.ofSeconds(2));
        cluster.getSites().forEach(site -> site.applyNanosPerMessage = 0);
        List<String> sqlStates = new ArrayList<>();
        IntStream.range(0, 3 * CLIENTS_PER_SITE).forEach(index -> startUpdate(1 + index % 3, sqlStates::add));
        cluster.runFor(Duration.ofSeconds(3));
        assertThat(sqlStates).hasSize(3 * CLIENTS_PER_SITE).containsOnly("");
    }

    /** Runs one client, which pauses, queues for its site's worker, and commits. */
    private void scheduleUpdates(int siteId, long executionNanos) {
        cluster.schedule(random.nextLong(MAX_PAUSE_NANOS), () -> {
            if (isLoadStopped) {
                return;
            }
            workerQueueEndNanos[siteId] = Math.max(workerQueueEndNanos[siteId], cluster.getNanoTime()) + executionNanos;
            cluster.schedule(
                    workerQueueEndNanos[siteId] - cluster.getNanoTime(),
                    () -> startUpdate(siteId, sqlState -> {
                        if (sqlState.equals("53000")) {
                            throttledSiteIds.add(siteId);
                        }
                        scheduleUpdates(siteId, executionNanos);
                    }));
        });
    }

    /** Passes the update's SQLSTATE to listener, or an empty string if it commits. */
    private void startUpdate(int siteId, Consumer<String> listener) {
        TestClient client = clients.get(siteId - 1);
        try {
            client.execute("UPDATE overload SET total = total + 1 WHERE id = 1");
            var _ = client.startCommit()
                    .whenComplete((_, failure) -> listener.accept(
                            failure == null ? "" : ((SqlException) Throwables.getRootCause(failure)).code()));
        } catch (SqlException exception) {
            client.rollback();
            listener.accept(exception.code());
        }
    }
}
