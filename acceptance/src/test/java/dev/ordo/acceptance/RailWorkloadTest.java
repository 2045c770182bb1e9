package dev.ordo.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.bench.DataSet;
import dev.ordo.bench.Endpoint;
import dev.ordo.bench.LoadGenerator;
import dev.ordo.bench.Loader;
import dev.ordo.bench.Report;
import dev.ordo.bench.ResultChecker;
import dev.ordo.bench.RunResult;
import dev.ordo.bench.RunSettings;
import dev.ordo.bench.Statistics;
import dev.ordo.bench.Workload;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class RailWorkloadTest {
    private static final PrintStream DISCARDED_OUTPUT = new PrintStream(OutputStream.nullOutputStream());

    @Test
    @Timeout(600)
    void everyVariantPassesChecksThatDetectWrongRows(@TempDir Path directory) throws Exception {
        try (var cluster = TestCluster.startWithDelays(3)) {
            List<Endpoint> endpoints = cluster.getCluster().getEndpoints(false);
            new Loader(endpoints.getFirst(), 4, DISCARDED_OUTPUT).load(DataSet.ofScale(0.012, 1));
            var files = new ArrayList<Path>();
            for (Workload workload : Workload.values()) {
                if (workload.usesShop()) {
                    continue;
                }
                var settings = new RunSettings(
                        endpoints,
                        1,
                        3,
                        workload,
                        100,
                        600,
                        RunSettings.Burst.NONE,
                        0,
                        2,
                        0,
                        0,
                        300,
                        1,
                        false,
                        workload == Workload.PEAK);
                RunResult result = new LoadGenerator(settings, DISCARDED_OUTPUT).run(_ -> {});
                assertThat(new Report(List.of(result)).getUpdates().getCount(Statistics.Counter.COMMIT))
                        .as("commits of %s", workload)
                        .isPositive();
                files.add(directory.resolve("run-site-1-" + files.size() + RunResult.FILE_SUFFIX));
                result.write(files.getLast());
            }
            List<RunResult> results = RunResult.readAll(files);
            assertThat(ResultChecker.check(endpoints, results, false, DISCARDED_OUTPUT))
                    .isEmpty();

            try (var connection = cluster.connect(2);
                    var statement = connection.createStatement()) {
                statement.execute(
                        "DELETE FROM bookings WHERE booking_id = (SELECT max(booking_id) FROM bookings WHERE seat_no IS NOT NULL)");
                statement.execute(
                        "INSERT INTO bookings (booking_id, customer_id, trip_id, price_cents, details) VALUES (999999, 1, 1, 1, '')");
                statement.execute("UPDATE seat_inventory SET sold = sold + 1 WHERE inventory_id = 1");
                statement.execute("UPDATE vehicles SET odometer_km = odometer_km + 1000000 WHERE vehicle_id = 7");
                statement.execute("UPDATE seats SET hold_count = hold_count + 1000 WHERE trip_id = 1 AND seat_no = 1");
            }
            assertThat(String.join("\n", ResultChecker.check(endpoints, results, false, DISCARDED_OUTPUT)))
                    .contains(
                            "acknowledged bookings",
                            "but its booking is null",
                            "booking_id=999999 exists",
                            "sold of inventory_id=1:",
                            "vehicle_id=7 ",
                            "hold_count of trip_id=1 seat_no=1 ");
        }
    }
}
