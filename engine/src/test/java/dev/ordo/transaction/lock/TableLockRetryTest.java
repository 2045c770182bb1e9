package dev.ordo.transaction.lock;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import dev.ordo.transaction.participant.CommitResult;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TableLockRetryTest {
    private final VirtualCluster cluster = new VirtualCluster(3);
    private final TestClient client = cluster.connect(1);
    private final TestClient remoteClient = cluster.connect(2);

    @ParameterizedTest
    @ValueSource(strings = {"SELECT sell_seat()", "DO 'BEGIN PERFORM sell_seat(); END'"})
    void autocommitStatementWithATableLockIsRetried(String statement) throws Exception {
        client.run("CREATE TABLE seats AS SELECT 1 AS sold");
        client.run("CREATE TABLE orders AS SELECT 0 AS seat_count");
        client.run(
                "CREATE FUNCTION sell_seat() RETURNS void LANGUAGE plpgsql AS 'BEGIN LOCK seats; UPDATE seats SET sold = sold + (TABLE orders); END'");

        client.queryOnWorker(statement);
        remoteClient.run("UPDATE orders SET seat_count = 10");
        assertThat(client.commitWithRetries(true)).isInstanceOf(CommitResult.Certified.class);
        assertThat(client.run("TABLE seats")).containsExactly("11");
    }
}
