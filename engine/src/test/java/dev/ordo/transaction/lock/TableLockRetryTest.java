package dev.ordo.transaction.lock;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.storage.BlockingMode;
import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import dev.ordo.transaction.Transaction;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TableLockRetryTest {
    private final VirtualCluster cluster = new VirtualCluster(3);
    private final TestClient client = cluster.connect(1);
    private final TestClient remoteClient = cluster.connect(2);

    @ParameterizedTest
    @ValueSource(strings = {"SELECT sell_seat()", "DO 'BEGIN PERFORM sell_seat(); END'"})
    void autocommitStatementWithATableLockIsRetried(String statement) throws Exception {
        client.run("CREATE TABLE seats AS SELECT 0 AS sold");
        client.run(
                "CREATE FUNCTION sell_seat() RETURNS void LANGUAGE plpgsql AS 'BEGIN LOCK seats; UPDATE seats SET sold = sold + 1; END'");
        Transaction aborted = client.getTransaction();
        client.queryOnWorker(statement);
        remoteClient.run("UPDATE seats SET sold = 10");
        CompletableFuture<Long> outcome = client.startCommit();
        cluster.runUntil(outcome::isDone);
        assertThat(outcome).isCompletedExceptionally();

        assertThat(aborted.findRetry()).isNotNull();
        Transaction attempt = client.runOnWorker(() -> aborted.findRetry().startAttempt(aborted));
        cluster.await(attempt.prepareCommit(BlockingMode.BLOCKING));
        cluster.await(attempt.commit(BlockingMode.BLOCKING));
        assertThat(client.run("TABLE seats")).containsExactly("11");
    }
}
