package dev.ordo.transaction.lock;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ordo.storage.BlockingMode;
import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import dev.ordo.transaction.Transaction;
import dev.ordo.transaction.client.RowLockPolicy;
import dev.ordo.transaction.retry.StatementSuspension;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BatchPermitsTest {
    private final VirtualCluster cluster = new VirtualCluster(1);

    @ParameterizedTest
    @CsvSource({"2, 2", "0, 30", "40, 40"})
    void queuedBatchFailsAtItsLockTimeout(int settingSeconds, int expectedSeconds) {
        TestClient holder = cluster.connect(1);
        TestClient waiter = cluster.connect(1);
        holder.rowLockPolicy = RowLockPolicy.FAIL;
        waiter.rowLockPolicy = RowLockPolicy.FAIL;
        waiter.lockTimeoutNanos = Duration.ofSeconds(settingSeconds).toNanos();
        holder.run("CREATE TABLE jobs (id int PRIMARY KEY)");
        holder.run("INSERT INTO jobs SELECT generate_series(1, 4000)");
        assertSuspended(holder);
        assertSuspended(waiter);

        cluster.runFor(Duration.ofSeconds(expectedSeconds).minusMillis(100));
        assertSuspended(waiter);
        cluster.runFor(Duration.ofMillis(200));
        assertThat(TestClient.catchError(() -> continueBatch(waiter)).code()).isEqualTo("55P03");
    }

    private void assertSuspended(TestClient client) {
        assertThatThrownBy(() -> continueBatch(client)).isInstanceOf(StatementSuspension.class);
    }

    private void continueBatch(TestClient client) {
        Transaction transaction = client.getTransaction();
        cluster.await(transaction.awaitReady());
        transaction.executeOrSuspend(
                transaction.prepare(
                        "SELECT id FROM jobs LIMIT 1500 FOR UPDATE SKIP LOCKED", List.of(), BlockingMode.BLOCKING),
                new Object[0],
                false,
                BlockingMode.BLOCKING);
    }
}
