package dev.ordo.acceptance;

import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;

/** Clients at every site that repeat an operation, and reconnect after the errors that faults cause. */
final class BackgroundClients implements AutoCloseable {
    private static final Set<String> TRANSIENT_STATES = Set.of("40001", "40003", "53000", "25006", "57P01", "57P03");
    private static final Duration RECONNECT_DELAY = Duration.ofMillis(100);

    /** One transaction. Any error that is not transient fails the test. */
    @FunctionalInterface
    interface Operation {
        void run(Connection connection, Random random) throws SQLException;
    }

    private final List<FutureTask<Void>> tasks = new ArrayList<>();
    private final AtomicLong completedCount = new AtomicLong();
    private volatile boolean isStopping;

    BackgroundClients(TestCluster cluster, int clientsPerSite, Operation operation) {
        for (int site : cluster.getCluster().getSiteIds()) {
            for (int client = 0; client < clientsPerSite; client++) {
                int clientNumber = tasks.size();
                FutureTask<Void> task = new FutureTask<>(() -> {
                    runClient(cluster, site, clientNumber, operation);
                    return null;
                });
                tasks.add(task);
                Thread.ofPlatform().daemon().start(task);
            }
        }
    }

    private void runClient(TestCluster cluster, int site, int clientNumber, Operation operation)
            throws SQLException, IOException, InterruptedException {
        Random random = new Random(clientNumber);
        while (!isStopping) {
            try (Connection connection = cluster.connect(site, "client-" + clientNumber)) {
                while (!isStopping) {
                    runOnce(connection, random, operation);
                }
            } catch (SQLException e) {
                if (!e.getSQLState().startsWith("08") && !TRANSIENT_STATES.contains(e.getSQLState())) {
                    throw e;
                }
                Thread.sleep(RECONNECT_DELAY);
            }
        }
    }

    private void runOnce(Connection connection, Random random, Operation operation) throws SQLException {
        try {
            operation.run(connection, random);
            completedCount.incrementAndGet();
        } catch (SQLException e) {
            if (!"40001".equals(e.getSQLState())) {
                throw e;
            }
        }
    }

    /** Waits until {@code count} more operations have completed, or a client has failed. */
    void waitForOperations(int count) {
        long target = completedCount.get() + count;
        await().atMost(Duration.ofMinutes(2))
                .until(() -> completedCount.get() >= target || tasks.stream().anyMatch(FutureTask::isDone));
    }

    /** Stops the clients, and throws the first unexpected error. */
    @Override
    public void close() throws ExecutionException {
        isStopping = true;
        try {
            for (FutureTask<Void> task : tasks) {
                task.get();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException(e);
        }
    }
}
