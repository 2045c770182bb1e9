package dev.ordo.transaction.commit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import dev.ordo.transaction.participant.CommitResult;
import org.junit.jupiter.api.Test;

/** A schema change is ordered between the COMMIT of a transaction that has queried the catalog, and its entry. */
class OvertakenCommitTest {
    private final VirtualCluster cluster = new VirtualCluster(1);
    private final TestClient client = cluster.connect(1);
    private final TestClient otherClient = cluster.connect(1);

    private CommitResult commitBehindCreation(String tableName) throws Exception {
        client.run("CREATE TABLE history (version int)");
        otherClient.execute("CREATE TABLE " + tableName + " (id int)");
        client.execute("SELECT relname FROM pg_class WHERE relname = 'notes'");
        client.execute("INSERT INTO history VALUES (1)");

        var _ = otherClient.startCommit();
        CommitResult result = client.commitWithRetries(false);
        assertThat(cluster.getSite(1).engine.getStatistics().abortedCount()).isEqualTo(1);
        return result;
    }

    @Test
    void commitsOnceIfItsResultsAreTheSame() throws Exception {
        assertThat(commitBehindCreation("other")).isInstanceOf(CommitResult.Certified.class);
        assertThat(client.run("TABLE history")).containsExactly("1");
    }

    @Test
    void staysAbortedIfAResultDiffers() throws Exception {
        assertThat(commitBehindCreation("notes").isConflict()).isTrue();
        assertThat(client.run("TABLE history")).isEmpty();
    }
}
