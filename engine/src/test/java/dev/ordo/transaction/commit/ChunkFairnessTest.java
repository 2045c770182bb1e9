package dev.ordo.transaction.commit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Chunks share their send queue with the commits that are just too small for chunks. */
class ChunkFairnessTest {
    private final VirtualCluster cluster = new VirtualCluster(1);
    private final TestClient client = cluster.connect(1);

    private void keepInserting(TestClient uploader) {
        uploader.execute("INSERT INTO documents VALUES (repeat('x', 400000))");
        var _ = uploader.startCommit().whenComplete((_, _) -> cluster.schedule(0, () -> keepInserting(uploader)));
    }

    @Test
    void largeTransactionCommitsBesideAFullQueue() {
        client.run("CREATE TABLE documents (body text)");
        client.run("CREATE TABLE events (body text)");
        for (int index = 0; index < 10; index++) {
            TestClient uploader = cluster.connect(1);
            uploader.run("SELECT 1");
            keepInserting(uploader);
        }
        cluster.runFor(Duration.ofSeconds(1));

        client.run("INSERT INTO events SELECT repeat('x', 1000) FROM generate_series(1, 600)");
        assertThat(client.run("SELECT count(*) FROM events")).containsExactly("600");
    }
}
