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
    static final String APPLICATION_NAME = "bench-check";
    private static final Duration CATCH_UP_TIMEOUT = Duration.ofMinutes(2);
    private static final int MAX_MARKER_ATTEMPT_COUNT = 30;

    private interface SiteTask<T> {
        T run(SiteScan scan) throws SQLException, InterruptedException;
    }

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
        List<SiteCheck.Result> siteResults =
                scanSites(endpoints, skipsPreloadedBookings, scan -> checkSite(scan, acknowledged, unknown));
        for (int index = 0; index < endpoints.size(); index++) {
            Endpoint endpoint = endpoints.get(index);
            SiteCheck.Result result = siteResults.get(index);
            output.printf("%s: %s%n", endpoint, result.digest());
            result.violations().forEach(violation -> violations.add(endpoint + ": " + violation));
            if (!result.digest().equals(siteResults.getFirst().digest())) {
                violations.add("%s: rows differ from those at %s".formatted(endpoint, endpoints.getFirst()));
            }
        }
        violations.forEach(violation -> output.println("VIOLATION " + violation));
        output.printf(
                "checks %s: %,d acknowledged bookings, %d sites%n",
                violations.isEmpty() ? "passed" : "FAILED",
                acknowledged.bookingIds.size() + acknowledged.orderIds.size() + acknowledged.paidHoldIds.size(),
                endpoints.size());
        return violations;
    }

    /**
     * Prints each site's digest, as {@link #check} does. A site whose digest equals that of a checked site passes the
     * same checks.
     */
    public static void printDigests(List<Endpoint> endpoints, boolean skipsPreloadedBookings, PrintStream output)
            throws SQLException, InterruptedException {
        List<TableScan.Digest> digests = scanSites(endpoints, skipsPreloadedBookings, SiteScan::computeDigest);
        for (int index = 0; index < endpoints.size(); index++) {
            output.printf("%s: %s%n", endpoints.get(index), digests.get(index));
        }
    }

    private static SiteCheck.Result checkSite(SiteScan scan, Ledger acknowledged, Ledger unknown)
            throws SQLException, InterruptedException {
        SiteCheck.Result result = new SiteCheck(scan, acknowledged, unknown).run();
        if (scan.dataSet().shop() != null) {
            return result.add(new CheckoutCheck(scan, acknowledged, unknown).run())
                    .add(new OpeningCheck(scan, acknowledged, unknown).run());
        }
        boolean hasShopCommits = acknowledged.orderIds.size() + acknowledged.holdIds.size() > 0;
        return hasShopCommits
                ? result.add(new SiteCheck.Result(TableScan.Digest.EMPTY, List.of("the shop's tables are missing")))
                : result;
    }

    private static <T> List<T> scanSites(List<Endpoint> endpoints, boolean skipsPreloadedBookings, SiteTask<T> siteTask)
            throws SQLException, InterruptedException {
        long marker = writeMarker(endpoints.getFirst());
        int connectionCount = Math.clamp(Runtime.getRuntime().availableProcessors() / endpoints.size(), 2, 8);
        var tasks = new ArrayList<Callable<T>>();
        for (Endpoint endpoint : endpoints) {
            tasks.add(() -> {
                DataSet dataSet;
                try (var connection = endpoint.connect(APPLICATION_NAME)) {
                    waitForMarker(connection, endpoint, marker);
                    dataSet = DataSet.read(connection);
                }
                return siteTask.run(new SiteScan(endpoint, dataSet, connectionCount, skipsPreloadedBookings));
            });
        }
        return Parallel.callAll(tasks.size(), tasks);
    }

    /** A site that shows the returned marker, or a higher one, has applied all earlier commits. */
    private static long writeMarker(Endpoint endpoint) throws SQLException, InterruptedException {
        try (var connection = endpoint.connect(APPLICATION_NAME);
                var statement = connection.createStatement()) {
            for (int attempt = 1; ; attempt++) {
                try {
                    statement.executeUpdate("UPDATE bench_data_set SET marker = marker + 1");
                    return readMarker(connection);
                } catch (SQLException exception) {
                    // The checks of other sites may update the marker at the same time.
                    if (!"40001".equals(exception.getSQLState()) || attempt == MAX_MARKER_ATTEMPT_COUNT) {
                        throw exception;
                    }
                    Thread.sleep(ThreadLocalRandom.current().nextInt(1000));
                }
            }
        }
    }

    private static long readMarker(Connection connection) throws SQLException {
        try (var statement = connection.createStatement();
                var row = statement.executeQuery("SELECT marker FROM bench_data_set")) {
            return row.next() ? row.getLong(1) : Long.MIN_VALUE;
        }
    }

    private static void waitForMarker(Connection connection, Endpoint endpoint, long marker)
            throws SQLException, InterruptedException {
        long deadlineNanos = System.nanoTime() + CATCH_UP_TIMEOUT.toNanos();
        while (readMarker(connection) < marker) {
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new SQLException(
                        "%s did not catch up within %d s".formatted(endpoint, CATCH_UP_TIMEOUT.toSeconds()));
            }
            Thread.sleep(Duration.ofMillis(100));
        }
    }
}
