package dev.ordo.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ordo.bench.DataSet;
import dev.ordo.bench.Endpoint;
import dev.ordo.bench.LoadGenerator;
import dev.ordo.bench.Loader;
import dev.ordo.bench.RequestType;
import dev.ordo.bench.ResultChecker;
import dev.ordo.bench.RunResult;
import dev.ordo.bench.RunSettings;
import dev.ordo.bench.RunSettings.CheckoutStyle;
import dev.ordo.bench.ShopDataSet;
import dev.ordo.bench.Statistics;
import dev.ordo.bench.Workload;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class ShopWorkloadTest {
    private static final PrintStream DISCARDED_OUTPUT = new PrintStream(OutputStream.nullOutputStream());

    @TempDir
    Path resultDirectory;

    @Test
    @Timeout(600)
    void checkoutAndOpeningPassChecksThatDetectWrongRows() throws Exception {
        try (var cluster = TestCluster.startWithDelays(3);
                var connection = cluster.connect(2);
                var statement = connection.createStatement()) {
            List<Endpoint> endpoints = cluster.getCluster().getEndpoints(false);
            var loader = new Loader(endpoints.getFirst(), 4, DISCARDED_OUTPUT);
            var shop = new ShopDataSet(2000, 300);
            statement.execute("CREATE TABLE orders (id int PRIMARY KEY)");
            loader.load(DataSet.ofScale(0.012, 0));
            assertThatThrownBy(() -> loader.loadShop(shop)).hasMessageContaining("already exists");
            statement.execute("DROP TABLE orders");
            assertThatThrownBy(() -> runWorkload(endpoints, Workload.CHECKOUT, CheckoutStyle.FUNCTION, 2))
                    .hasMessageContaining("ordo bench load-shop");
            loader.loadShop(shop);

            for (CheckoutStyle style : CheckoutStyle.values()) {
                RunResult checkout = runWorkload(endpoints, Workload.CHECKOUT, style, 2);
                assertThat(List.of(RequestType.CHECKOUT, RequestType.GET_SEAT_MAP, RequestType.LIST_BOOKINGS))
                        .as("answers of %s", style)
                        .allMatch(type -> countCommits(checkout, type) > 0);
                assertThat(checkout.anomalyCounts()).isEmpty();
                assertThat(checkout.errorCounts().keySet())
                        .as("protocol, data and syntax errors")
                        .noneMatch(error -> error.matches("(08|22|42).*"));
            }
            RunResult opening = runWorkload(endpoints, Workload.OPENING, CheckoutStyle.FUNCTION, 20);
            assertThat(List.of(RequestType.HOLD_SEATS, RequestType.PAY_HOLD, RequestType.RELEASE_HOLDS))
                    .allMatch(type -> countCommits(opening, type) > 0);
            List<RunResult> results = RunResult.readAll(List.of(resultDirectory));
            assertThat(ResultChecker.check(endpoints, results, false, DISCARDED_OUTPUT))
                    .isEmpty();

            statement.execute("""
                    DELETE FROM tickets WHERE id = (SELECT min(id) FROM tickets);
                    DELETE FROM audit WHERE id = (SELECT min(id) FROM audit);
                    INSERT INTO payments (order_id, amount) SELECT max(id), 1 FROM orders;
                    INSERT INTO orders (id, customer_id, reference, status) VALUES (1, 1, 'x', 'paid');
                    INSERT INTO hold_payments (hold_id, amount) SELECT max(id), 1 FROM holds WHERE state = 1;
                    INSERT INTO holds SELECT 1, 1, train_id, leg_mask, 0, now() FROM holds WHERE state = 1 ORDER BY id LIMIT 1;
                    INSERT INTO held_seats SELECT 1, train_id, seat_no FROM held_seats
                        WHERE hold_id = (SELECT min(id) FROM holds WHERE state = 1) LIMIT 1;
                    UPDATE holds SET state = 0 WHERE id = (SELECT min(id) FROM holds WHERE state = 1);
                    UPDATE train_seats SET taken_legs = 256 WHERE train_id = 300 AND seat_no = 650;
                    UPDATE trains SET sold = sold + 1 WHERE id = 7""");
            assertThat(String.join("\n", ResultChecker.check(endpoints, results, false, DISCARDED_OUTPUT)))
                    .contains(
                            "tickets of order_id=",
                            "sold of leg_id=",
                            "payments of order_id=",
                            "order_id=1 exists",
                            "audit rows",
                            "points of customer_id=1:",
                            "payments of hold_id=",
                            "hold_id=1 exists",
                            "is sold twice on a leg",
                            "is not paid",
                            "taken_legs of train_id=300 seat_no=650",
                            "sold of train_id=7:");
        }
    }

    private RunResult runWorkload(List<Endpoint> endpoints, Workload workload, CheckoutStyle style, int durationSeconds)
            throws Exception {
        int readPipelineDepth = style == CheckoutStyle.STATEMENTS ? 8 : 0;
        var variation = new RunSettings.Variation(List.of(), 0, 0, readPipelineDepth, 1, OptionalLong.empty(), style);
        var settings = new RunSettings(
                endpoints,
                1,
                3,
                workload,
                100,
                600,
                RunSettings.Burst.NONE,
                0,
                durationSeconds,
                20,
                0,
                300,
                1,
                false,
                false,
                variation);
        RunResult result = new LoadGenerator(settings, DISCARDED_OUTPUT).run(_ -> {});
        result.write(Files.createTempFile(resultDirectory, "run-site-1-", RunResult.FILE_SUFFIX));
        return result;
    }

    private static long countCommits(RunResult result, RequestType type) {
        return result.statisticsBySite().values().stream()
                .mapToLong(types -> types.get(type).getCount(Statistics.Counter.COMMIT))
                .sum();
    }
}
