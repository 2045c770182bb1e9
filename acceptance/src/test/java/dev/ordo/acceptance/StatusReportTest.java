package dev.ordo.acceptance;

import static dev.ordo.acceptance.Jdbc.execute;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.ordo.cli.cluster.LocalCluster;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Compares what the sites report with what their clients measure. */
class StatusReportTest {
    private static final double MIN_ROUND_TRIP_MILLIS = 20;

    private record Measurement(int abortCount, DoubleSummaryStatistics commitMillis) {}

    private static TestCluster cluster;

    private volatile boolean isStopped;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = TestCluster.startWithDelays(3);
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void reportsTheLatencyAndTheAbortsOfAClientAtSeveralSites() throws Exception {
        try (Connection connection = cluster.connect(1)) {
            execute(connection, "CREATE TABLE seats (id int PRIMARY KEY, sold int); INSERT INTO seats VALUES (1, 0)");
        }
        List<Future<Measurement>> measurements = new ArrayList<>();
        List<JsonNode> reports = new ArrayList<>();
        try (ExecutorService clients = Executors.newCachedThreadPool()) {
            try {
                List.of(1, 2, 3).forEach(site -> measurements.add(clients.submit(() -> sellSeats(site))));
                for (int site : List.of(1, 2, 3)) {
                    reports.add(await().atMost(Duration.ofMinutes(1))
                            .until(
                                    () -> getMember(site).path("report"),
                                    report -> report.path("client_aborts_per_second")
                                                            .asDouble()
                                                    > 0
                                            && report.path("client_commits_per_second")
                                                            .asDouble()
                                                    > 0));
                }
            } finally {
                isStopped = true;
            }
        }
        for (int site : List.of(1, 2, 3)) {
            Measurement client = measurements.get(site - 1).get();
            LocalCluster sites = cluster.getCluster();
            assertThat(sites.fetchMetric(site, "ordo_client_aborts_total")).isEqualTo(client.abortCount());
            assertThat(sites.fetchMetric(site, "ordo_cpu_steal_seconds_total")).isNotNegative();
            assertThat(sites.fetchMetric(site, "ordo_run_queue_wait_seconds_total"))
                    .isNotNegative();
            double reportedMillis = 1e3 * sites.fetchMetric(site, "ordo_client_commit_duration_seconds_sum");
            long commitCount = client.commitMillis().getCount() - client.abortCount();
            double waitMillis = 1e3 * sites.fetchMetric(site, "ordo_attachment_wait_seconds_total");
            assertThat(reportedMillis).isGreaterThan(waitMillis + commitCount * MIN_ROUND_TRIP_MILLIS);
            if (site != 1) { // Site 1 has committed the schema too.
                assertThat(reportedMillis).isLessThan(client.commitMillis().getSum());
                assertThat(reports.get(site - 1).path("commit_p99_millis").asDouble())
                        .isBetween(
                                MIN_ROUND_TRIP_MILLIS,
                                1.01 * client.commitMillis().getMax());
            }
        }
    }

    @Test
    @SuppressWarnings("try") // The connections only have to be open.
    void includesASiteThatIsReachedThroughARelay() throws Exception {
        cluster.getCluster().getNetwork().blockLinks((source, target) -> source != 2 && target != 2);
        try {
            await().atMost(Duration.ofMinutes(1))
                    .until(() -> getMember(3).path("relay_id").asInt() == 2);
            try (Connection first = cluster.connect(3);
                    Connection second = cluster.connect(3)) {
                await().atMost(Duration.ofMinutes(1))
                        .until(() -> getMember(3).at("/report/connection_count").asInt() == 2);
            }
        } finally {
            cluster.getCluster().getNetwork().heal();
        }
    }

    private static JsonNode getMember(int site) {
        return cluster.getCluster().fetchReport(1).path("sites").path(site - 1);
    }

    private Measurement sellSeats(int site) throws SQLException, IOException {
        DoubleSummaryStatistics commitMillis = new DoubleSummaryStatistics();
        int abortCount = 0;
        try (Connection connection = cluster.connect(site)) {
            connection.setAutoCommit(false);
            while (!isStopped) {
                try {
                    execute(connection, "UPDATE seats SET sold = sold + 1 RETURNING sold");
                    long startNanos = System.nanoTime();
                    try {
                        connection.commit();
                    } finally {
                        commitMillis.accept((System.nanoTime() - startNanos) / 1e6);
                    }
                } catch (SQLException e) {
                    abortCount += e.getSQLState().equals("40001") ? 1 : 0;
                    connection.rollback();
                }
            }
        }
        return new Measurement(abortCount, commitMillis);
    }
}
