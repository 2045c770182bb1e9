package dev.ordo.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.cli.cluster.DelayMatrix;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class MemoryBudgetTest {
    private static final int BUDGET_MEBIBYTES = 1024;
    private static final int WRITER_COUNT = 4;
    private static final int INSERTS_PER_WRITER = 300;

    @Test
    void staysWithinTheBudgetWhileInsertsRunBesideScans() throws Exception {
        Map<String, String> settings = Map.of("memory.budget", BUDGET_MEBIBYTES + "MB", "log.retention", "128MB");
        try (TestCluster cluster = TestCluster.start(DelayMatrix.createWithoutDelay(1), settings);
                ExecutorService threads = Executors.newCachedThreadPool();
                Connection connection = cluster.connect(1);
                Statement statement = connection.createStatement()) {
            statement.execute("CREATE TABLE events (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), body text)");
            List<Future<Integer>> writers = Stream.generate(() -> threads.submit(() -> insertEvents(cluster)))
                    .limit(WRITER_COUNT)
                    .toList();
            long processId = cluster.getCluster().getStatus(1).pid();
            long peakMebibytes = 0;
            do {
                statement.execute("SELECT count(*) FROM events");
                peakMebibytes = Math.max(peakMebibytes, readResidentMebibytes(processId));
            } while (!writers.stream().allMatch(Future::isDone));

            for (Future<Integer> writer : writers) {
                assertThat(writer.get()).isEqualTo(1000 * INSERTS_PER_WRITER);
            }
            assertThat(peakMebibytes).isBetween(BUDGET_MEBIBYTES / 4L, (long) BUDGET_MEBIBYTES);
        }
    }

    private static int insertEvents(TestCluster cluster) throws SQLException, IOException, InterruptedException {
        int rowCount = 0;
        try (Connection connection = cluster.connect(1);
                Statement statement = connection.createStatement()) {
            for (int count = 0; count < INSERTS_PER_WRITER; ) {
                try {
                    rowCount += statement.executeUpdate(
                            "INSERT INTO events (body) SELECT repeat(md5(g::text), 16) FROM generate_series(1, 1000) g");
                    count++;
                } catch (SQLException exception) {
                    assertThat(exception.getSQLState())
                            .as(exception.getMessage())
                            .isEqualTo("53000");
                    Thread.sleep(50);
                }
            }
        }
        return rowCount;
    }

    /** The heap is shared memory. Mapped files are left out, because the kernel can reclaim them. */
    private static long readResidentMebibytes(long processId) throws IOException {
        return Files.readAllLines(Path.of("/proc/%d/status".formatted(processId))).stream()
                        .filter(line -> line.startsWith("RssAnon:") || line.startsWith("RssShmem:"))
                        .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
                        .sum()
                >> 10;
    }
}
