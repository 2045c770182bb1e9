package dev.ordo.transaction.request;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.sql.error.SqlState;
import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import dev.ordo.testkit.VirtualSession;
import dev.ordo.transaction.client.ReadConsistency;
import dev.ordo.transaction.client.TransactionOptions;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A client that is told that its request has committed sees that commit at all of its sites. */
class DuplicateVisibilityTest {
    private final VirtualCluster cluster = new VirtualCluster(3);

    /** Runs text in a new session of the client "app" at the site, and returns the errors. */
    private List<SqlState> runQuery(int siteId, String text) {
        try (VirtualSession session = new VirtualSession(cluster, siteId, "app")) {
            return cluster.await(session.startQuery(text));
        }
    }

    @Test
    void delaysRefusalOfFirstStatementUntilLaggingSiteCannotAnswer() {
        TestClient writer = cluster.connect(1, "app");
        TestClient reader = cluster.connect(3, "app");
        writer.run("CREATE TABLE orders (id int PRIMARY KEY)");
        reader.run("SELECT 1");
        writer.options = new TransactionOptions(ReadConsistency.SESSION, 0, "order-1", false);
        writer.execute("INSERT INTO orders VALUES (1)");
        cluster.getSite(3).isInboundBlocked = true;
        var _ = writer.startCommit(); // The client never gets this answer.
        cluster.settle();

        assertThat(runQuery(2, "SET ordo.request_id = 'order-1'; INSERT INTO orders VALUES (1)"))
                .containsExactly(SqlState.DUPLICATE_REQUEST);

        assertThat(cluster.getSite(3).engine.isCurrent()).isFalse();
        cluster.getSite(3).isInboundBlocked = false;
        assertThat(reader.run("SELECT id FROM orders")).containsExactly("1");
    }
}
