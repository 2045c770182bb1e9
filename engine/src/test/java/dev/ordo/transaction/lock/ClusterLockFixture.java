package dev.ordo.transaction.lock;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ordo.broadcast.entry.View;
import dev.ordo.sql.PreparedSql;
import dev.ordo.statemachine.message.DecodedEntry;
import dev.ordo.statemachine.message.Message;
import dev.ordo.storage.BlockingMode;
import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import dev.ordo.transaction.Transaction;
import dev.ordo.transaction.client.RowLockPolicy;
import dev.ordo.transaction.retry.StatementSuspension;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;

/** Three sites in virtual time, with 60 free seats. */
abstract class ClusterLockFixture {
    static final String LOCK_FIRST_SEAT = "SELECT sold FROM seats WHERE id = 1 FOR UPDATE";
    static final String LOCK_FREE_SEAT =
            "SELECT id FROM seats WHERE sold = 0 ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED";

    final VirtualCluster cluster = new VirtualCluster(3);

    @BeforeEach
    void createSeats() {
        TestClient client = cluster.connect(1);
        client.execute("CREATE TABLE seats (id int PRIMARY KEY, sold int)");
        client.execute("INSERT INTO seats SELECT generate_series(1, 60), 0");
        client.commit();
        cluster.settle();
    }

    TestClient connect(int siteId, RowLockPolicy policy) {
        TestClient client = cluster.connect(siteId, "site-" + siteId);
        client.rowLockPolicy = policy;
        cluster.await(client.getTransaction().awaitReady());
        return client;
    }

    /** Ends the row locks of site 1, because it is cut off or else because their holders idle beyond a timeout of 5 s. */
    void loseLocks(boolean isCutOff) {
        if (isCutOff) {
            cluster.getSite(1).setCutOff(true);
            cluster.orderEntry(new View(0, 2, List.of(2, 3), View.Reason.MEMBERS_CHANGED));
        }
        cluster.runFor(Duration.ofSeconds(7));
    }

    /** Sends the lock request of query. Executing query then awaits its answer. */
    static void startLocking(TestClient client, String query) {
        Transaction transaction = client.getTransaction();
        PreparedSql statement = transaction.prepare(query, List.of(), BlockingMode.BLOCKING);
        assertThatThrownBy(() -> transaction.executeOrSuspend(statement, new Object[0], false, BlockingMode.BLOCKING))
                .isInstanceOf(StatementSuspension.class);
    }

    /** Returns the number of ordered messages of type. */
    long countMessages(Class<? extends Message> type) {
        return cluster.listEntries().stream()
                .flatMap(entry -> new DecodedEntry(entry).getMessages().stream())
                .filter(type::isInstance)
                .count();
    }
}
