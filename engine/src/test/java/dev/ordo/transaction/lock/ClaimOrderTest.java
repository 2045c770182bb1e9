package dev.ordo.transaction.lock;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.sql.ExpectedFailure;
import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The order of the rows of a SKIP LOCKED query that claims them, as each autocommit statement does. */
class ClaimOrderTest {
    @Test
    void resultIsSortedWhileTwoSitesClaimFromOneTable() {
        VirtualCluster cluster = new VirtualCluster(2).disableRowLocks();
        List<TestClient> clients = List.of(cluster.connect(1), cluster.connect(2));
        clients.getFirst().run("CREATE TABLE jobs (id int PRIMARY KEY)");
        clients.getFirst().run("INSERT INTO jobs SELECT generate_series(1, 40)");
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

        List<Integer> ids = clients.getFirst().run("SELECT id FROM jobs ORDER BY id FOR UPDATE SKIP LOCKED").stream()
                .map(Integer::valueOf)
                .toList();

        assertThat(ids).hasSizeGreaterThan(30);
        ExpectedFailure.assertStillFails("is not sorted", () -> assertThat(ids).isSorted());
    }
}
