package dev.ordo.transaction;

import static dev.ordo.testkit.TestClient.catchError;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.coordinator.admission.CostlyUpdateLimiter;
import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class CostlyUpdateRefusalTest {
    private static final String COSTLY_INSERT =
            "INSERT INTO totals SELECT count(md5(n::text)) FROM generate_series(1, 20000) n";
    private static final int OTHER_STATEMENT_HASH = 1;

    private final VirtualCluster cluster = new VirtualCluster(1);
    private final AtomicBoolean isLoadStopped = new AtomicBoolean();

    @Test
    void refusesACostlyUpdateOnBusyCoresOnlyBeforeTheFirstWrite() throws InterruptedException {
        TestClient client = cluster.connect(1);
        client.run("CREATE TABLE totals (total bigint)");
        client.run(COSTLY_INSERT);
        TestClient writer = cluster.connect(1);
        writer.execute("INSERT INTO totals VALUES (1)");
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            try {
                queueOtherUpdates(client.getTransaction().state.services.admission().costlyUpdates, threads);
                client.getTransaction().countQueueWait(Duration.ofSeconds(2).toNanos());
                writer.getTransaction().countQueueWait(Duration.ofSeconds(2).toNanos());
                writer.execute(COSTLY_INSERT);

                assertThat(catchError(() -> client.execute(COSTLY_INSERT.replace("20000", "20001") + " /* trace */"))
                                .code())
                        .isEqualTo("53000");
                client.rollback();
                writer.commit();
            } finally {
                isLoadStopped.set(true);
            }
        }
        assertThat(client.run("SELECT count(*) FROM totals")).containsExactly("3");
    }

    @Test
    void admitsAnOpenWriterAfterARefusal() throws InterruptedException {
        TestClient client = cluster.connect(1);
        client.run("CREATE TABLE totals (total bigint)");

        assertThat(runBesideOverload(client, COSTLY_INSERT, COSTLY_INSERT)).isEqualTo("53000");

        assertThat(client.run("SELECT count(*) FROM totals")).containsExactly("3");
    }

    @Test
    void refusesACostlyBlockThatVariesInAString() throws InterruptedException {
        String block = "DO $$ BEGIN PERFORM '%s'; " + COSTLY_INSERT + "; END $$";
        TestClient client = cluster.connect(1);
        client.run("CREATE TABLE totals (total bigint)");

        assertThat(runBesideOverload(client, block.formatted("north"), block.formatted("south")))
                .isEqualTo("53000");
    }

    @Test
    void refusesNoBatchJobThatSleepsForSeconds() throws Exception {
        String block = "DO $$ BEGIN " + COSTLY_INSERT + "; PERFORM pg_sleep(2); END $$";
        TestClient client = cluster.connect(1);
        client.run("CREATE TABLE totals (total bigint)");
        TestClient writer = cluster.connect(1);
        writer.execute("INSERT INTO totals VALUES (1)");
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            try {
                queueOtherUpdates(client.getTransaction().state.services.admission().costlyUpdates, threads);
                client.getTransaction().countQueueWait(Duration.ofSeconds(2).toNanos());
                writer.runOnWorker(() -> writer.execute(block));

                client.runOnWorker(() -> client.execute(block));
                client.commit();
            } finally {
                isLoadStopped.set(true);
            }
        }
        assertThat(client.run("SELECT total FROM totals")).containsExactly("20000");
    }

    @Test
    void reportsTheSyntaxErrorOfABlockWithAnUnterminatedString() {
        assertThat(catchError(() -> cluster.connect(1).run("DO $$ BEGIN PERFORM 'north; END $$"))
                        .code())
                .isEqualTo("42601");
    }

    /** Runs firstText in an open writer, secondText at client, and firstText again in that writer. Returns client's SQLSTATE. */
    private String runBesideOverload(TestClient client, String firstText, String secondText)
            throws InterruptedException {
        TestClient writer = cluster.connect(1);
        writer.execute("INSERT INTO totals VALUES (1)");
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            try {
                queueOtherUpdates(client.getTransaction().state.services.admission().costlyUpdates, threads);
                client.getTransaction().countQueueWait(Duration.ofSeconds(2).toNanos());
                writer.execute(firstText);
                String sqlState = catchError(() -> client.execute(secondText)).code();
                client.rollback();
                writer.getTransaction().countQueueWait(Duration.ofSeconds(2).toNanos());
                writer.run(firstText);
                return sqlState;
            } finally {
                isLoadStopped.set(true);
            }
        }
    }

    @Test
    void refusesACostlyUpdateThatAlwaysFails() throws InterruptedException {
        String failingInsert =
                "INSERT INTO totals SELECT 1 / (0 * count(md5(n::text))) FROM generate_series(1, 20000) n";
        TestClient client = cluster.connect(1);
        client.run("CREATE TABLE totals (total bigint)");
        TestClient writer = cluster.connect(1);
        writer.execute("INSERT INTO totals VALUES (1)");
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            try {
                queueOtherUpdates(client.getTransaction().state.services.admission().costlyUpdates, threads);
                client.getTransaction().countQueueWait(Duration.ofSeconds(2).toNanos());
                assertThat(catchError(() -> writer.execute(failingInsert)).code())
                        .isEqualTo("22012");

                assertThat(catchError(() -> client.execute(failingInsert)).code())
                        .isEqualTo("53000");
            } finally {
                isLoadStopped.set(true);
            }
        }
    }

    /** Queues enough updates that the expiry of their permits leaves an overload for 10 s. At 100 ms, cheaper ones would run beside them. */
    private void queueOtherUpdates(CostlyUpdateLimiter limiter, ExecutorService threads) throws InterruptedException {
        limiter.recordCost(OTHER_STATEMENT_HASH, Duration.ofMillis(99).toNanos());
        int updateCount = 32 + 11 * (Runtime.getRuntime().availableProcessors() + 1);
        Semaphore queued = new Semaphore(0);
        for (int index = 0; index < updateCount; index++) {
            threads.execute(() -> {
                AtomicBoolean isCounted = new AtomicBoolean();
                Runnable countOnce = () -> queued.release(isCounted.getAndSet(true) ? 0 : 1);
                try {
                    var _ = limiter.acquirePermit(
                            OTHER_STATEMENT_HASH, Duration.ofMinutes(1).toNanos(), () -> {
                                countOnce.run();
                                if (isLoadStopped.get()) {
                                    throw new CancellationException();
                                }
                            });
                } catch (CancellationException _) {
                    // The test has ended.
                }
                countOnce.run();
            });
        }
        queued.acquire(updateCount);
    }
}
