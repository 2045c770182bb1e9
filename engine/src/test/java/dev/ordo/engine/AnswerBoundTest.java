package dev.ordo.engine;

import static dev.ordo.testkit.TestClient.catchError;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All waits of one request share the bound of 3 s on its answer. */
class AnswerBoundTest {
    private final VirtualCluster cluster = new VirtualCluster(3);
    private final VirtualCluster.VirtualSite site = cluster.getSite(3);

    @BeforeEach
    void createTable() {
        cluster.connect(1).run("CREATE TABLE events (id int PRIMARY KEY)");
        cluster.connect(1).run("INSERT INTO events VALUES (0)");
        cluster.settle();
    }

    @Test
    void leavesTimeForColdCodeWhenRefusingBeforeFirstLease() {
        site.isWithoutSequencer = true;
        site.restartAt(site.engine.getAppliedSeqno());
        cluster.runFor(Duration.ofSeconds(5));
        TestClient client = cluster.connect(3);
        long startNanos = cluster.getNanoTime();

        assertThat(catchError(() -> client.execute("INSERT INTO events VALUES (1)"))
                        .code())
                .isEqualTo("25006");

        assertThat(getTimeSince(startNanos)).isLessThan(Duration.ofMillis(2100));
    }

    @Test
    void leavesTimeForColdCodeWhenCommittingAfterFirstLease() {
        site.restartAt(site.engine.getAppliedSeqno());
        TestClient client = cluster.connect(3);
        long startNanos = cluster.getNanoTime();
        client.executeHeld("INSERT INTO events VALUES (1)");
        site.applyDelayNanos = Duration.ofSeconds(10).toNanos();

        assertThat(catchError(client::commit).code()).isEqualTo("40003");

        assertThat(getTimeSince(startNanos)).isLessThan(Duration.ofMillis(2300));
    }

    @Test
    void countsWaitForThread() {
        TestClient client = cluster.connect(3);
        client.run("SELECT 1");
        client.getTransaction().countQueueWait(Duration.ofMillis(1400).toNanos());
        long startNanos = cluster.getNanoTime();
        client.executeHeld("INSERT INTO events VALUES (1)");
        site.applyDelayNanos = Duration.ofSeconds(10).toNanos();

        assertThat(catchError(client::commit).code()).isEqualTo("40003");

        assertThat(getTimeSince(startNanos)).isLessThan(Duration.ofMillis(1500));
    }

    @Test
    void commitsAfterSeveralLongWaitsForThreads() {
        TestClient client = cluster.connect(3);
        for (int count = 0; count < 3; count++) {
            client.getTransaction().countQueueWait(Duration.ofSeconds(2).toNanos());
        }

        client.executeHeld("INSERT INTO events VALUES (1)");
        client.commit();

        assertThat(client.run("SELECT count(*) FROM events")).containsExactly("2");
    }

    @ParameterizedTest
    @ValueSource(longs = {1800, 2500})
    void countsDelayOfFirstLockRequest(long delayMillis) {
        TestClient client = cluster.connect(3);
        client.run("SELECT 1");
        site.applyDelayNanos = Duration.ofMillis(delayMillis).toNanos();
        long startNanos = cluster.getNanoTime();

        assertThat(catchError(() -> client.execute("SELECT id FROM events WHERE id = 0 FOR UPDATE"))
                        .code())
                .isIn("57P03", "25006");
        // A session waits for its site again when its statement resumes.
        cluster.await(client.getTransaction().awaitReady());

        assertThat(getTimeSince(startNanos)).isLessThan(Duration.ofMillis(2800));
    }

    @Test
    void shortensFirstLockRequestByEarlierWaits() {
        TestClient client = cluster.connect(3);
        client.run("SELECT 1");
        client.getTransaction().countQueueWait(Duration.ofMillis(1400).toNanos());
        site.applyDelayNanos = Duration.ofSeconds(10).toNanos();
        long startNanos = cluster.getNanoTime();

        assertThat(catchError(() -> client.execute("SELECT id FROM events WHERE id = 0 FOR UPDATE"))
                        .code())
                .isEqualTo("57P03");

        assertThat(getTimeSince(startNanos)).isLessThan(Duration.ofMillis(1400));
    }

    @Test
    void givesEachLockRequestOfALoopItsOwnTimeout() throws Exception {
        cluster.connect(1).run("SELECT pg_advisory_lock(1)");
        TestClient client = cluster.connect(3);
        client.run("SELECT 1");
        site.applyDelayNanos = Duration.ofMillis(700).toNanos();

        assertThat(client.queryOnWorker("SELECT pg_try_advisory_lock(1)::int FROM generate_series(1, 6)"))
                .hasSize(6)
                .containsOnly("0");
    }

    private Duration getTimeSince(long startNanos) {
        return Duration.ofNanos(cluster.getNanoTime() - startNanos);
    }
}
