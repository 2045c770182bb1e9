package dev.ordo.transaction.lock;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.testkit.TestClient;
import dev.ordo.transaction.client.RowLockPolicy;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The round trips that waiters take. */
class LockQueueTest extends ClusterLockFixture {
    private long measureNanos(TestClient client, String query) {
        long startNanos = cluster.getNanoTime();
        startLocking(client, query);
        client.execute(query);
        return cluster.getNanoTime() - startNanos;
    }

    @Test
    void advisoryLocksOfOneStatementTakeOneCommitLatency() {
        TestClient client = connect(2, RowLockPolicy.FAIL);
        long oneLockNanos = measureNanos(client, "SELECT pg_advisory_xact_lock(1)");

        assertThat(
                        measureNanos(
                                client,
                                "SELECT pg_advisory_xact_lock_shared(0), pg_advisory_xact_lock(key) FROM generate_series(1, 5) key"))
                .isLessThan(oneLockNanos * 3 / 2);

        TestClient competitor = connect(1, RowLockPolicy.FAIL);
        competitor.lockTimeoutNanos = oneLockNanos;
        assertThat(TestClient.catchError(() -> competitor.execute("SELECT pg_advisory_xact_lock(5)"))
                        .code())
                .isEqualTo("55P03");
    }

    @Test
    void statementHoldsNoAdvisoryLockBeyondTheOneForWhichItWaits() {
        String query = "SELECT pg_advisory_xact_lock(key) FROM generate_series(1, 3) key";
        TestClient holder = connect(1, RowLockPolicy.FAIL);
        TestClient waiter = connect(2, RowLockPolicy.FAIL);
        holder.execute("SELECT pg_advisory_xact_lock(2)");
        startLocking(waiter, query);
        cluster.settle();

        holder.execute("SELECT pg_advisory_xact_lock(3)");
        holder.rollback();
        assertThat(TestClient.readRows(waiter.execute(query))).hasSize(3);

        holder.lockTimeoutNanos = 1;
        assertThat(TestClient.catchError(() -> holder.execute("SELECT pg_advisory_xact_lock(3)"))
                        .code())
                .isEqualTo("55P03");
    }

    @ParameterizedTest
    @ValueSource(strings = {"SELECT pg_advisory_xact_lock(1)", LOCK_FIRST_SEAT})
    void onlyAWaiterWhoseResultHasChangedFailsBeforeItsTurn(String lockQuery) {
        TestClient holder = connect(1, RowLockPolicy.WAIT);
        TestClient next = connect(2, RowLockPolicy.WAIT);
        TestClient outdated = connect(2, RowLockPolicy.WAIT);
        TestClient unaffected = connect(2, RowLockPolicy.WAIT);
        holder.execute(lockQuery);
        outdated.execute("SELECT sum(sold) FROM seats");
        unaffected.execute("SELECT count(sold) FROM seats");
        List.of(next, outdated, unaffected).forEach(client -> startLocking(client, lockQuery));
        cluster.settle();

        holder.execute("UPDATE seats SET sold = 7 WHERE id = 1");
        holder.commit();
        next.execute(lockQuery);
        assertThat(TestClient.catchError(() -> outdated.execute(lockQuery)).code())
                .isEqualTo("40001");

        cluster.schedule(Duration.ofSeconds(1).toNanos(), next::rollback);
        unaffected.execute(lockQuery);
        assertThat(TestClient.readRows(
                        unaffected.execute("UPDATE seats SET sold = sold + 1 WHERE id = 1 RETURNING sold")))
                .containsExactly("8");
        assertThat(unaffected.commit()).isPositive();
    }
}
