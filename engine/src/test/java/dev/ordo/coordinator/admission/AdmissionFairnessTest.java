package dev.ordo.coordinator.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.sql.error.SqlException;
import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import java.time.Duration;
import java.util.Arrays;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Sites of unequal speed share an overload in virtual time, while the last site lags. */
class AdmissionFairnessTest {
    private static final int LOADED_SITE_COUNT = 4;

    private final VirtualCluster cluster = new VirtualCluster(LOADED_SITE_COUNT + 1);
    private final List<TestClient> clients = IntStream.rangeClosed(1, LOADED_SITE_COUNT)
            .mapToObj(cluster::connect)
            .toList();
    private int nextId;

    /** Sites 1 and 2 have no apply queue, so only the other sites see the overload at first. */
    @Test
    void givesSlowerSitesTheirShareWhileAPeerLags() {
        int capacityPerSecond = 1500;
        clients.getFirst().run("CREATE TABLE sales (id int PRIMARY KEY)");
        cluster.settle();
        clients.forEach(client -> client.run("SELECT 1"));
        cluster.getSite(3).applyNanosPerMessage = 1_000_000_000 / capacityPerSecond;
        cluster.getSite(4).applyNanosPerMessage = 1_000_000_000 / capacityPerSecond;
        cluster.getSite(5).applyNanosPerMessage = 1_000_000;
        offerInserts(Duration.ofSeconds(6));

        int[] commitCounts = offerInserts(Duration.ofSeconds(6));

        IntSummaryStatistics statistics = IntStream.of(commitCounts).summaryStatistics();
        assertThat(statistics.getMin()).as(Arrays.toString(commitCounts)).isGreaterThan(statistics.getMax() * 3 / 4);
        assertThat(statistics.getSum()).isGreaterThan(capacityPerSecond * 6 * 3 / 4);
    }

    /** Offers 500 inserts a second at each loaded site, and returns the commits by site. */
    private int[] offerInserts(Duration duration) {
        int[] commitCounts = new int[LOADED_SITE_COUNT];
        for (long elapsedMillis = 0; elapsedMillis < duration.toMillis(); elapsedMillis += 2) {
            IntStream.range(0, LOADED_SITE_COUNT)
                    .forEach(index -> startInsert(clients.get(index), () -> commitCounts[index]++));
            cluster.runFor(Duration.ofMillis(2));
        }
        return commitCounts;
    }

    private void startInsert(TestClient client, Runnable commitListener) {
        try {
            client.execute("INSERT INTO sales VALUES ($1)", nextId++);
            var _ = client.startCommit().thenRun(commitListener);
        } catch (SqlException e) {
            assertThat(e.code()).isIn("53000", "25006", "57P03");
            client.rollback();
        }
    }
}
