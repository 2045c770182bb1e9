package dev.ordo.transaction.build;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.sql.InMemorySpillSpace;
import dev.ordo.storage.BlockingMode;
import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Two spilled transactions validate their ranges before either of them commits. */
class DisjointSpillsTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            6 | 2 | id <= 11000
            6 | 1 | id <= 11001
            6 | 1 | id = 22000
            6 | 1 | id > 21000
            6 | 1 | speed = 1
            5 | 1 | id <= 11000
            """)
    void bothCommitUnlessOneHasReadTheRangeOfTheOther(int clusterVersion, int commitCount, String readCondition) {
        VirtualCluster cluster = new VirtualCluster(1, clusterVersion, new InMemorySpillSpace(100_000));
        TestClient first = cluster.connect(1);
        TestClient second = cluster.connect(1);
        first.run("CREATE TABLE events (id int PRIMARY KEY, speed int)");
        first.run("INSERT INTO events SELECT generate_series(1, 22000), 0");
        first.execute("UPDATE events SET speed = 1 WHERE id > 11000");
        second.execute("SELECT count(*) FROM events WHERE " + readCondition);
        second.execute("UPDATE events SET speed = 2 WHERE id <= 11000");
        for (TestClient client : List.of(first, second)) {
            while (!client.getTransaction().prepareCommit(BlockingMode.BLOCKING).isDone()) {
                cluster.settle();
            }
        }
        assertThat(cluster.connect(1).run("SELECT work FROM ordo_builds"))
                .containsExactly("large transaction", "large transaction");

        List<CompletableFuture<Long>> commits = List.of(first.startCommit(), second.startCommit());
        cluster.runUntil(() -> commits.stream().allMatch(CompletableFuture::isDone));

        assertThat(commits)
                .filteredOn(commit -> !commit.isCompletedExceptionally())
                .hasSize(commitCount);
        assertThat(first.run("SELECT count(*) FROM events WHERE speed > 0"))
                .containsExactly(Integer.toString(11_000 * commitCount));
    }
}
