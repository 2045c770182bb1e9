package dev.ordo.bench;

import java.io.PrintStream;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;

/** Checks every site's rows against what the clients were told in all runs since the load. No run may be active. */
public final class ResultChecker {
    private static final String APPLICATION_NAME = "bench-check";
    private static final Duration CATCH_UP_TIMEOUT = Duration.ofMinutes(2);

    private ResultChecker() {}

    /** Prints each site's result, and returns the violations. */
    public static List<String> check(
            List<Endpoint> endpoints, List<RunResult> results, boolean skipsPreloadedBookings, PrintStream output)
            throws SQLException, InterruptedException {
        var acknowledged = new Ledger();
        var unknown = new Ledger();
        var violations = new ArrayList<String>();
        for (RunResult result : results) {
            acknowledged.add(result.acknowledged());
            unknown.add(result.unknown());
            result.anomalyCounts().forEach((description, count) -> violations.add(count + " x " + description));
        }
        long marker = writeMarker(endpoints.getFirst());
        var tasks = new ArrayList<Callable<SiteCheck.Result>>();
        for (Endpoint endpoint : endpoints) {
            tasks.add(() -> {
                try (var connection = endpoint.connect(APPLICATION_NAME)) {
                    waitForMarker(connection, endpoint, marker);
                    return new SiteCheck(connection, acknowledged, unknown).run(skipsPreloadedBookings);
                }
            });
        }
        List<SiteCheck.Result> siteResults = Parallel.callAll(tasks.size(), tasks);
        for (int index = 0; index < endpoints.size(); index++) {
            Endpoint endpoint = endpoints.get(index);
            SiteCheck.Result result = siteResults.get(index);
            output.printf("%s: %,d rows, digest %s%n", endpoint, result.rowCount(), result.digest());
            result.violations().forEach(violation -> violations.add(endpoint + ": " + violation));
            if (!result.digest().equals(siteResults.getFirst().digest())) {
                violations.add("%s: rows differ from those at %s".formatted(endpoint, endpoints.getFirst()));
            }
        }
        violations.forEach(violation -> output.println("VIOLATION " + violation));
        output.printf(
                "checks %s: %,d acknowledged bookings, %d sites%n",
                violations.isEmpty() ? "passed" : "FAILED", acknowledged.countBookings(), endpoints.size());
        return violations;
    }

    /** A site that shows the returned marker has applied all earlier commits. */
    private static long writeMarker(Endpoint endpoint) throws SQLException {
        long marker = ThreadLocalRandom.current().nextLong();
        try (var connection = endpoint.connect(APPLICATION_NAME);
                var update = connection.prepareStatement("UPDATE bench_data_set SET marker = ?")) {
            update.setLong(1, marker);
            update.executeUpdate();
        }
        return marker;
    }

    private static void waitForMarker(Connection connection, Endpoint endpoint, long marker)
            throws SQLException, InterruptedException {
        long deadlineNanos = System.nanoTime() + CATCH_UP_TIMEOUT.toNanos();
        try (var query = connection.prepareStatement("SELECT marker FROM bench_data_set")) {
            while (System.nanoTime() - deadlineNanos < 0) {
                try (var row = query.executeQuery()) {
                    if (row.next() && row.getLong(1) == marker) {
                        return;
                    }
                }
                Thread.sleep(Duration.ofMillis(100));
            }
        }
        throw new SQLException("%s did not catch up within %d s".formatted(endpoint, CATCH_UP_TIMEOUT.toSeconds()));
    }
}
