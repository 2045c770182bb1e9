package dev.ordo.transaction.commit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import java.util.List;
import org.junit.jupiter.api.Test;

class StagedChunksTest {
    @Test
    void givesTheSameRowsAsASiteThatRestartedBetweenTheChunks() {
        VirtualCluster cluster = new VirtualCluster(3);
        TestClient client = cluster.connect(1);
        client.run("CREATE TABLE notes (id int PRIMARY KEY, body text)");
        for (String statement : List.of(
                "INSERT INTO notes SELECT i, md5(i::text) FROM generate_series(1, 24000) i",
                "UPDATE notes SET body = body || id WHERE id % 2 = 0",
                "DELETE FROM notes WHERE id > 2")) {
            client.execute(statement);
            long commitSeqno = client.commit();
            cluster.settle();
            cluster.getSite(3).restartAt(commitSeqno - 1);
            cluster.settle();
            long seqno = cluster.getSite(3).engine.getAppliedSeqno();
            cluster.settle();

            assertThat(seqno).isGreaterThanOrEqualTo(commitSeqno);
            assertThat(cluster.getSite(3).dumpRows(seqno))
                    .as(statement)
                    .isEqualTo(cluster.getSite(2).dumpRows(seqno));
        }
        assertThat(client.run("SELECT length(body) FROM notes ORDER BY id")).containsExactly("32", "33");
    }
}
