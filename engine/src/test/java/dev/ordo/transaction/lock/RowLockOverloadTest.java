package dev.ordo.transaction.lock;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Throwables;
import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import dev.ordo.coordinator.commit.Futures;
import dev.ordo.sql.PreparedSql;
import dev.ordo.sql.error.SqlException;
import dev.ordo.storage.BlockingMode;
import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import dev.ordo.transaction.Transaction;
import dev.ordo.transaction.client.RowLockPolicy;
import dev.ordo.transaction.retry.StatementSuspension;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An open-loop load of payments, each of which locks a row, calls a gateway, updates the row and commits. */
class RowLockOverloadTest {
    private static final int ORDER_COUNT = 15_000;

    /** A payment takes two messages. */
    private static final int CAPACITY_PER_SECOND = 500;

    private final VirtualCluster cluster = new VirtualCluster(3);
    private final Multiset<String> outcomes = TreeMultiset.create();
    private RowLockPolicy rowLockPolicy = RowLockPolicy.FAIL;
    private String lockStatement = "SELECT is_paid FROM orders WHERE id = $1 FOR UPDATE";
    private int paymentCount;

    @BeforeEach
    void createOrders() {
        TestClient client = cluster.connect(1);
        client.run("CREATE TABLE orders (id int PRIMARY KEY, is_paid boolean)");
        for (int firstId = 0; firstId < ORDER_COUNT; firstId += 5000) {
            client.run("INSERT INTO orders SELECT generate_series($1::int, $1::int + 4999), false", firstId);
        }
        cluster.settle();
        cluster.getSites().forEach(site -> site.applyNanosPerMessage = 1_000_000_000 / (2 * CAPACITY_PER_SECOND));
    }

    @ParameterizedTest
    @CsvSource({"FAIL, 750, 300", "WAIT, 750, 300", "FAIL, 1500, 0", "FAIL, 1500, 300", "FAIL, 1500, 2000"})
    void overloadRefusesPaymentsOnlyBeforeTheyHoldALock(
            RowLockPolicy policy, int paymentsPerSecond, int gatewayMillis) {
        rowLockPolicy = policy;
        offerPayments(paymentsPerSecond, gatewayMillis, 10);
        cluster.runUntil(() -> outcomes.size() == paymentCount);
        assertThat(outcomes.elementSet()).containsExactly("SELECT 53000", "paid");
        assertThat(outcomes.count("paid")).isGreaterThan(CAPACITY_PER_SECOND * 10 * 85 / 100);
    }

    @Test
    void overloadRefusesNoHolderOfAnAdvisoryLock() {
        lockStatement = "SELECT pg_advisory_xact_lock($1)";
        offerPayments(1500, 300, 5);
        cluster.runUntil(() -> outcomes.size() == paymentCount);

        assertThat(outcomes.elementSet()).containsExactly("SELECT 53000", "paid");
    }

    private void offerPayments(int paymentsPerSecond, int gatewayMillis, int durationSeconds) {
        for (int index = 0; index < paymentsPerSecond * durationSeconds; index++) {
            startPayment(Duration.ofMillis(gatewayMillis));
            cluster.runFor(Duration.ofSeconds(1).dividedBy(paymentsPerSecond));
        }
    }

    private void startPayment(Duration gatewayTime) {
        int orderId = paymentCount++;
        int siteId = orderId % 3 + 1;
        TestClient client = cluster.connect(siteId, "site-" + siteId);
        client.rowLockPolicy = rowLockPolicy;
        Runnable commit = () -> Futures.whenDone(
                client.startCommit(),
                _ -> outcomes.add("paid"),
                failure -> outcomes.add("COMMIT " + ((SqlException) Throwables.getRootCause(failure)).code()));
        Runnable update =
                () -> startStatement(client, "UPDATE orders SET is_paid = true WHERE id = $1", orderId, commit);
        startStatement(client, lockStatement, orderId, () -> cluster.schedule(gatewayTime.toNanos(), update));
    }

    /** Runs continuation once the statement has succeeded, or else records its error. */
    private void startStatement(TestClient client, String sql, long orderId, Runnable continuation) {
        Transaction transaction = client.getTransaction();
        runAfter(transaction.awaitReady(), () -> {
            try {
                PreparedSql statement = transaction.prepare(sql, List.of(), BlockingMode.BLOCKING);
                TestClient.readRows(
                        transaction.executeOrSuspend(statement, new Object[] {orderId}, false, BlockingMode.BLOCKING));
                transaction.markResultsReceived();
                continuation.run();
            } catch (StatementSuspension suspension) {
                runAfter(suspension.future, () -> startStatement(client, sql, orderId, continuation));
            } catch (SqlException e) {
                outcomes.add(sql.substring(0, sql.indexOf(' ')) + " " + e.code());
                client.rollback();
            }
        });
    }

    private void runAfter(CompletableFuture<?> future, Runnable task) {
        var _ = future.whenComplete((_, _) -> cluster.schedule(0, task));
    }
}
