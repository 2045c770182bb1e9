package dev.ordo.transaction.lock;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The order of the rows of a SKIP LOCKED query that claims them, as each autocommit statement does. */
class ClaimOrderTest {
    private static final String QUERY = "SELECT id FROM jobs ORDER BY %s %s FOR UPDATE SKIP LOCKED";

    @Test
    void resultIsSortedWhileTwoSitesClaimFromOneTable() {
        TestClient client = connectAfterCollisions(40);

        assertThat(listIds(client, QUERY.formatted("id", "")))
                .hasSizeGreaterThan(30)
                .isEqualTo(listIds(client, "SELECT id FROM jobs ORDER BY id"));
    }

    @ParameterizedTest
    @CsvSource({
        "40, id, LIMIT 3, 3",
        "40, id, LIMIT 30, 30",
        "40, id + 0, LIMIT 25 OFFSET 5, 25",
        "40, id, LIMIT (SELECT 30), 30",
        "40, id, LIMIT 30 + floor(random())::int, 30",
        "5000, id, LIMIT 3000, 3000"
    })
    void limitedResultIsSortedAndFull(int rowCount, String sortKey, String limit, int expectedRowCount) {
        assertThat(listIds(connectAfterCollisions(rowCount), QUERY.formatted(sortKey, limit)))
                .hasSize(expectedRowCount)
                .doesNotHaveDuplicates()
                .isSorted();
    }

    @Test
    void limitAboveTheRowCountReturnsAllRowsInOrder() {
        TestClient client = connectAfterCollisions(3000);

        assertThat(listIds(client, QUERY.formatted("id DESC", "LIMIT 4000")))
                .isEqualTo(listIds(client, "SELECT id FROM jobs ORDER BY id DESC"));
    }

    @Test
    void limitedQueryStillPrefersTheShareOfItsSite() {
        TestClient client = connectAfterCollisions(200);

        assertThat(listIds(client, QUERY.formatted("id", "LIMIT 30")))
                .isSorted()
                .isNotEqualTo(listIds(client, "SELECT id FROM jobs ORDER BY id LIMIT 30"));
    }

    private static List<Integer> listIds(TestClient client, String query) {
        return client.run(query).stream().map(Integer::valueOf).toList();
    }

    /** Returns a client of one of two sites that have divided the rows of jobs into shares. */
    private static TestClient connectAfterCollisions(int rowCount) {
        VirtualCluster cluster = new VirtualCluster(2).disableRowLocks();
        List<TestClient> clients = List.of(cluster.connect(1), cluster.connect(2));
        clients.getFirst().run("CREATE TABLE jobs (id int PRIMARY KEY)");
        clients.getFirst().run("INSERT INTO jobs SELECT generate_series(1, " + rowCount + ")");
        cluster.settle();
        for (int round = 0; round < 3; round++) {
            for (TestClient client : clients) {
                client.execute(
                        "DELETE FROM jobs WHERE id = (SELECT id FROM jobs ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED)");
            }
            clients.forEach(client -> {
                var _ = client.startCommit();
            });
            cluster.settle();
        }
        return clients.getFirst();
    }
}
