package dev.ordo.transaction.replay;

import static dev.ordo.testkit.TestClient.catchError;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.sql.error.SqlException;
import dev.ordo.statemachine.evaluation.Replayer;
import dev.ordo.statemachine.version.ClusterVersion;
import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

/** Updatable views, whose column expressions are substituted into each other. */
class ReplayDepthTest {
    private static final long SESSION_STACK_BYTES = 2 << 20;

    private TestClient client;
    private TestClient other;

    private void createViews(int clusterVersion, int viewCount) {
        VirtualCluster cluster = new VirtualCluster(1, clusterVersion).disableRowLocks();
        client = cluster.connect(1);
        other = cluster.connect(1);
        client.execute("CREATE TABLE items (id int PRIMARY KEY, depth int, total int)");
        client.execute("INSERT INTO items VALUES (1, 0, 0)");
        client.execute("""
                CREATE FUNCTION compute_total(depth int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN
                IF depth > 0 THEN DELETE FROM view_%d WHERE computed < 0; END IF; RETURN 0; END $$""".formatted(viewCount));
        client.execute("CREATE VIEW view_0 AS SELECT compute_total(depth) AS computed, total FROM items");
        String expression = "abs(".repeat(15) + "computed" + ")".repeat(15);
        for (int level = 1; level <= viewCount; level++) {
            client.execute("CREATE VIEW view_%d AS SELECT %s AS computed, total FROM view_%d"
                    .formatted(level, expression, level - 1));
        }
        client.commit();
    }

    private static <T> T callWithStack(long stackBytes, Callable<T> action) throws Exception {
        FutureTask<T> task = new FutureTask<>(action);
        Thread.ofPlatform().stackSize(stackBytes).start(task);
        return task.get();
    }

    private SqlException failRecursiveReplay(int clusterVersion) {
        createViews(clusterVersion, 100);
        client.execute("UPDATE items SET total = compute_total(depth)");
        other.run("UPDATE items SET depth = 1");
        return catchError(client::commit);
    }

    @Test
    void replayCountsTheDepthOfSubstitutedExpressions() throws Exception {
        SqlException error = callWithStack(SESSION_STACK_BYTES, () -> failRecursiveReplay(ClusterVersion.SUPPORTED));

        assertThat(error.code()).isEqualTo("40001");
    }

    @Test
    void deepestReplayOfVersion5FitsTheStackOfAnApplyThread() throws Exception {
        SqlException error = callWithStack(Replayer.STACK_BYTES, () -> failRecursiveReplay(5));

        assertThat(error.code()).isEqualTo("40001");
    }

    @Test
    void deepReplayWithoutRecursionCommitsAtVersion5() throws Exception {
        assertThat(callWithStack(Replayer.STACK_BYTES, () -> {
                    createViews(5, 100);
                    client.execute("UPDATE view_100 SET total = total + 1 WHERE computed = 0");
                    other.run("UPDATE items SET total = 10");
                    client.commit();
                    return client.run("SELECT total FROM items");
                }))
                .containsExactly("11");
    }

    @Test
    void originRefusesSubstitutedExpressionsAboveTheLimit() throws Exception {
        SqlException error = callWithStack(SESSION_STACK_BYTES, () -> {
            createViews(ClusterVersion.SUPPORTED, 10);
            String expression = "abs(".repeat(90) + "computed" + ")".repeat(90);
            for (int level = 11; level <= 40; level++) {
                client.execute("CREATE VIEW view_%d AS SELECT %s AS computed FROM view_%d"
                        .formatted(level, expression, level - 1));
            }
            return catchError(() -> client.execute("DELETE FROM view_40 WHERE computed < 0"));
        });

        assertThat(error).hasMessageContaining("exceeds maxDepth=2000");
    }
}
