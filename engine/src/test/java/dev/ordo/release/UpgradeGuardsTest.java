package dev.ordo.release;

import static dev.ordo.testkit.TestClient.catchError;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.broadcast.entry.Payload;
import dev.ordo.broadcast.entry.Rejoin;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.message.MessageCodec;
import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import dev.ordo.transaction.client.ReadConsistency;
import dev.ordo.transaction.client.TransactionOptions;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Request ids of cluster version 2 hold after the upgrade. */
class UpgradeGuardsTest {
    private final VirtualCluster cluster = new VirtualCluster(2, 2);
    private final TestClient client = cluster.connect(1);

    /** Orders a lease of the last site that lacked support for cluster version 3. */
    private void upgradeLastSite() {
        byte[] batch =
                MessageCodec.encodeBatch(0, MessageCodec.encodeMessage(new Message.Lease(0, 3, 0, 0, false, false, 0)));
        cluster.orderEntry(new Rejoin(3, 1));
        cluster.orderEntry(new Payload(3, 1, 1, false, batch));
        cluster.settle();
        assertThat(cluster.getSite(1).engine.getClusterVersion()).isEqualTo(3);
    }

    @Test
    void advisoryLocksNeedTheUpgradeOfAllSites() throws Exception {
        String query = "SELECT pg_try_advisory_xact_lock(7)";
        assertThat(catchError(() -> client.execute(query)).code()).isEqualTo("0A000");
        upgradeLastSite();
        assertThat(cluster.connect(2).queryOnWorker(query)).containsExactly("true");
    }

    @Test
    void expiredIdDoesNotResolveAsAborted() {
        for (int index = 0; index < 300; index++) {
            client.options = new TransactionOptions(ReadConsistency.SESSION, 0, "sale-" + index, false);
            client.run(index == 0 ? "CREATE TABLE sales (id int)" : "INSERT INTO sales VALUES (1)");
        }
        upgradeLastSite();
        cluster.apply(new Message.SetRequestRetention(10));
        cluster.runFor(Duration.ofSeconds(25));

        for (int index = 0; index < 300; index++) {
            String requestId = "sale-" + index;
            assertThat(catchError(() -> client.resolveRequest(requestId)).code())
                    .isEqualTo("OD003");
        }
        assertThat(client.resolveRequest("unused")).isFalse();
    }
}
