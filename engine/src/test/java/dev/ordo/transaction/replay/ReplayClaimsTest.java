package dev.ordo.transaction.replay;

import static dev.ordo.testkit.TestClient.catchError;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import dev.ordo.transaction.record.QueryResult;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplayClaimsTest {
    private static final String CLAIM =
            "SELECT id FROM jobs WHERE NOT is_done ORDER BY id LIMIT %d FOR UPDATE SKIP LOCKED";

    private final VirtualCluster cluster = new VirtualCluster(3).disableRowLocks();
    private final TestClient client = cluster.connect(1);
    private final TestClient otherClient = cluster.connect(1);

    @BeforeEach
    void claimFirstJob() {
        client.run("CREATE TABLE jobs (id int PRIMARY KEY, is_done boolean)");
        client.run("CREATE TABLE totals AS SELECT 0 AS done_count");
        client.run("INSERT INTO jobs SELECT generate_series(1, 3), false");
        otherClient.run("SELECT 1");
        cluster.connect(1).execute(CLAIM.formatted(1));
    }

    private QueryResult completeJob() {
        return client.executeHeld(
                "WITH total AS (UPDATE totals SET done_count = done_count + 1) UPDATE jobs SET is_done = true WHERE id = ("
                        + CLAIM.formatted(1) + ") RETURNING id");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 5})
    void survivesUnrelatedDdl(int limit) {
        client.execute(CLAIM.formatted(limit));
        client.execute("UPDATE jobs SET is_done = true WHERE id = 2");
        otherClient.run("CREATE TABLE notes (id int)");
        client.commit();

        assertThat(client.run("SELECT id FROM jobs WHERE is_done")).containsExactly("2");
    }

    @Test
    void replayKeepsTheClaimedRow() {
        QueryResult result = completeJob();
        otherClient.run("UPDATE totals SET done_count = 10");
        client.commit();

        assertThat(TestClient.readRows(result.getReplayedResult())).containsExactly("2");
    }

    @Test
    void replayTakesNoOtherRowForALostOne() {
        completeJob();
        otherClient.run("DELETE FROM jobs WHERE id = 2");

        assertThat(catchError(client::commit).code()).isEqualTo("40001");
    }
}
