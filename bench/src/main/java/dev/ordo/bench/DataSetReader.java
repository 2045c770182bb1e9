package dev.ordo.bench;

import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Reads the size of the data from the first site that answers. */
final class DataSetReader {
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(200);
    /** The SQLSTATE classes of a rollback, insufficient resources, and a site that cannot serve now. */
    private static final String TRANSIENT_STATES = "(40|53|57)...";

    private final RunSettings settings;
    private final CompletableFuture<DataSet> result = new CompletableFuture<>();

    private DataSetReader(RunSettings settings) {
        this.settings = settings;
    }

    /** Retries until the returned future is cancelled. Without a start time, it fails if no site is reachable. */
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
                    String sqlState = String.valueOf(exception.getSQLState());
                    boolean retriesConnecting = attempt < endpointCount || settings.startEpochMillis() != 0;
                    if (sqlState.startsWith("08") ? !retriesConnecting : !sqlState.matches(TRANSIENT_STATES)) {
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
            if (settings.workload().usesShop() && dataSet.shop() == null) {
                throw new SQLException("workload=%s needs the shop's tables; run `ordo bench load-shop`"
                        .formatted(settings.workload()));
            }
            return dataSet;
        }
    }
}
