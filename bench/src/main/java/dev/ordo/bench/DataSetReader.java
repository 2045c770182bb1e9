package dev.ordo.bench;

import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Reads the size of the data from the first site that answers. */
final class DataSetReader {
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(200);

    private final RunSettings settings;
    private final CompletableFuture<DataSet> result = new CompletableFuture<>();

    private DataSetReader(RunSettings settings) {
        this.settings = settings;
    }

    /** With a start time, it retries while all sites are unavailable, until the returned future is cancelled. */
    static CompletableFuture<DataSet> startReading(RunSettings settings) {
        var reader = new DataSetReader(settings);
        Thread.ofPlatform().daemon().start(reader::readWithRetry);
        return reader.result;
    }

    private void readWithRetry() {
        int endpointCount = settings.endpoints().size();
        try {
            for (int attempt = 1; !result.isDone(); attempt++) {
                try {
                    result.complete(read(settings.endpoints().get((attempt - 1) % endpointCount)));
                } catch (SQLException exception) {
                    if (!isUnavailable(exception) || (attempt == endpointCount && settings.startEpochMillis() == 0)) {
                        throw exception;
                    }
                    Thread.sleep(RETRY_INTERVAL);
                }
            }
        } catch (SQLException | InterruptedException | RuntimeException exception) {
            result.completeExceptionally(exception);
        }
    }

    private DataSet read(Endpoint endpoint) throws SQLException {
        try (var connection = endpoint.connect("bench-setup")) {
            DataSet dataSet = DataSet.read(connection);
            if (settings.workload() == Workload.FIRST_FREE
                    && (settings.train() < 1 || settings.train() > dataSet.trainCount())) {
                throw new SQLException("train=%d does not exist; load the data with `--trains %d`"
                        .formatted(settings.train(), Math.max(1, settings.train())));
            }
            return dataSet;
        }
    }

    /** The SQLSTATE classes of a lost connection, a rollback, insufficient resources and an operator's intervention. */
    private static boolean isUnavailable(SQLException exception) {
        return String.valueOf(exception.getSQLState()).matches("(08|40|53|57)...");
    }
}
