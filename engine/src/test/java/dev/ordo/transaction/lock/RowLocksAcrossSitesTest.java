package dev.ordo.transaction.lock;

import static dev.ordo.testkit.TestClient.catchError;
import static dev.ordo.testkit.TestClient.readRows;
import static org.assertj.core.api.Assertions.assertThat;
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
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowLocksAcrossSitesTest {
    private static final String LOCK_FIRST_SEAT = "SELECT sold FROM seats WHERE id = 1 FOR UPDATE";
    private static final String LOCK_FREE_SEAT =
            "SELECT id FROM seats WHERE sold = 0 ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED";

    private final VirtualCluster cluster = new VirtualCluster(3);

    @BeforeEach
    void createSeats() {
        TestClient client = cluster.connect(1);
        client.execute("CREATE TABLE seats (id int PRIMARY KEY, sold int)");
        client.execute("INSERT INTO seats SELECT generate_series(1, 60), 0");
        client.commit();
        cluster.settle();
    }

    private TestClient connect(int siteId, RowLockPolicy policy) {
        TestClient client = cluster.connect(siteId, "site-" + siteId);
        client.rowLockPolicy = policy;
        cluster.await(client.getTransaction().awaitReady());
        return client;
    }

    /** Sends the lock request of query. Executing query then awaits its answer. */
    private static void startLocking(TestClient client, String query) {
        Transaction transaction = client.getTransaction();
        PreparedSql statement = transaction.prepare(query, List.of(), BlockingMode.BLOCKING);
        assertThatThrownBy(() -> transaction.executeOrSuspend(statement, new Object[0], false, BlockingMode.BLOCKING))
                .isInstanceOf(StatementSuspension.class);
    }

    @Test
    void simultaneousScansGetDifferentRowsUntilNoneIsLeft() {
        List<TestClient> clients = IntStream.range(0, 63)
                .mapToObj(index -> connect(index % 3 + 1, RowLockPolicy.FAIL))
                .toList();
        clients.forEach(client -> startLocking(client, LOCK_FREE_SEAT));
        assertThat(clients.stream()
                        .flatMap(client -> readRows(client.execute(LOCK_FREE_SEAT)).stream())
                        .toList())
                .hasSize(60)
                .doesNotHaveDuplicates();
    }

    @Test
    void simultaneousLargeScansSendFewCandidatesInVain() {
        cluster.connect(1).run("INSERT INTO seats SELECT generate_series(61, 9000), 0");
        String query = "SELECT count(*) FROM (SELECT FROM seats ORDER BY id LIMIT 1100 FOR UPDATE SKIP LOCKED) s";
        List<TestClient> clients = IntStream.range(0, 8)
                .mapToObj(_ -> connect(1, RowLockPolicy.FAIL))
                .toList();
        clients.forEach(client -> startLocking(client, query));
        cluster.settle();
        assertThat(cluster.listEntries().stream().flatMap(entry -> new DecodedEntry(entry).getMessages().stream()))
                .filteredOn(Message.AcquireRowLocks.class::isInstance)
                .hasSize(1);
    }

    @Test
    void laggingSiteReturnsTheRowOfThePreviousHolder() {
        TestClient first = connect(1, RowLockPolicy.FAIL);
        TestClient second = connect(2, RowLockPolicy.FAIL);
        cluster.getSite(2).isInboundBlocked = true;
        first.execute(LOCK_FIRST_SEAT);
        first.execute("UPDATE seats SET sold = 7 WHERE id = 1");
        first.commit();
        startLocking(second, LOCK_FIRST_SEAT);
        cluster.getSite(2).setCutOff(false);
        assertThat(readRows(second.execute(LOCK_FIRST_SEAT))).containsExactly("7");
    }

    @Test
    void commitPassesTheRowToItsWaiterAtItsOwnSeqno() {
        TestClient holder = connect(1, RowLockPolicy.WAIT);
        TestClient waiter = connect(2, RowLockPolicy.WAIT);
        holder.execute("UPDATE seats SET sold = 7 WHERE id = 1");
        startLocking(waiter, LOCK_FIRST_SEAT);
        cluster.settle();
        long startNanos = cluster.getNanoTime();
        holder.commit();
        long commitNanos = cluster.getNanoTime() - startNanos;
        assertThat(readRows(waiter.execute(LOCK_FIRST_SEAT))).containsExactly("7");
        assertThat(cluster.getNanoTime() - startNanos)
                .isLessThanOrEqualTo(commitNanos + VirtualCluster.LINK_DELAY_NANOS);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void siteOutsideTheViewKeepsItsRowLocksForThreeSeconds(boolean returnsInTime) {
        TestClient holder = connect(3, RowLockPolicy.FAIL);
        TestClient competitor = connect(1, RowLockPolicy.FAIL);
        holder.execute(LOCK_FIRST_SEAT);
        holder.execute("UPDATE seats SET sold = 7 WHERE id = 1");
        cluster.orderEntry(new View(0, 1, List.of(1, 2), View.Reason.MEMBERS_CHANGED));
        cluster.runFor(Duration.ofSeconds(2));
        assertThat(catchError(() -> competitor.execute(LOCK_FIRST_SEAT)).code()).isEqualTo("40001");
        competitor.rollback();
        if (returnsInTime) {
            cluster.orderEntry(new View(0, 1, List.of(1, 2, 3), View.Reason.MEMBERS_CHANGED));
        }
        cluster.runFor(Duration.ofSeconds(2));
        assertThat(readRows(competitor.execute(LOCK_FREE_SEAT))).containsExactly(returnsInTime ? "2" : "1");
        if (returnsInTime) {
            assertThat(holder.commit()).isPositive();
        } else {
            assertThat(catchError(holder::commit)).hasMessageContaining("lost its row locks");
        }
    }
}
