package dev.ordo.transaction.commit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.storage.BlockingMode;
import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import dev.ordo.transaction.Transaction;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A schema change is ordered between the COMMIT of a transaction that has queried the catalog, and its entry. */
class OvertakenCommitTest {
    private final VirtualCluster cluster = new VirtualCluster(1);
    private final TestClient client = cluster.connect(1);
    private final TestClient otherClient = cluster.connect(1);

    private Transaction abortBehindCreation(String tableName) {
        client.run("CREATE TABLE history (version int)");
        otherClient.execute("CREATE TABLE " + tableName + " (id int)");
        client.execute("SELECT relname FROM pg_class WHERE relname = 'notes'");
        client.execute("INSERT INTO history VALUES (1)");
        Transaction transaction = client.getTransaction();
        var _ = otherClient.startCommit();
        CompletableFuture<Long> commit = client.startCommit();
        assertThat(TestClient.catchError(() -> cluster.await(commit)).code()).isEqualTo("40001");
        return transaction;
    }

    @Test
    void commitsOnceIfItsResultsAreTheSame() {
        Transaction transaction = abortBehindCreation("other");
        assertThat(transaction.tryRepeatAfterAbort()).isTrue();
        cluster.await(transaction.commit(BlockingMode.BLOCKING));
        assertThat(client.run("TABLE history")).containsExactly("1");
    }

    @Test
    void staysAbortedIfAResultDiffers() {
        assertThat(abortBehindCreation("notes").tryRepeatAfterAbort()).isFalse();
        assertThat(client.run("TABLE history")).isEmpty();
    }
}
