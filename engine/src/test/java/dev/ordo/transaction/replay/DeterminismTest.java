package dev.ordo.transaction.replay;

import static dev.ordo.testkit.TestClient.readRows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.engine.EngineStatistics;
import dev.ordo.sql.error.SqlException;
import dev.ordo.statemachine.message.Message;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Cursor;
import dev.ordo.storage.MemoryStore;
import dev.ordo.storage.Snapshot;
import dev.ordo.storage.StoreWriter;
import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import dev.ordo.transaction.record.QueryResult;
import dev.ordo.transaction.statement.TransactionSavepoint;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs generated transactions concurrently, and compares them with their serial execution in commit order. */
class DeterminismTest {
    private static final List<String> SCHEMA = List.of(
            "CREATE TABLE parents (id int PRIMARY KEY, amount int CHECK (amount < 60), tag int UNIQUE)",
            "CREATE INDEX ON parents (amount) WHERE amount > 3",
            "CREATE TABLE children (id int PRIMARY KEY, parent int REFERENCES parents ON DELETE CASCADE, amount int)",
            "CREATE INDEX ON children (parent)",
            "INSERT INTO parents SELECT i, 0, i FROM generate_series(0, 11) i");

    /** Each # becomes a random number. */
    private static final List<String> STATEMENTS = List.of(
            "UPDATE parents SET amount = amount + 1 WHERE id = #",
            "UPDATE parents SET amount = amount + # WHERE id = # AND amount < 9",
            "UPDATE parents SET amount = amount / 2 WHERE id BETWEEN # AND #",
            "UPDATE parents SET tag = tag + 20 WHERE id = # RETURNING amount",
            "UPDATE parents SET amount = (SELECT count(*) FROM children WHERE parent = #) WHERE id = #",
            "INSERT INTO parents VALUES (#, 0, NULL) ON CONFLICT (id) DO UPDATE SET amount = parents.amount + 2",
            "INSERT INTO children SELECT #, id, amount FROM parents WHERE id = # ON CONFLICT DO NOTHING",
            "INSERT INTO children VALUES (# + 20, #, 1)",
            "UPDATE children SET amount = amount + 1 WHERE parent = #",
            "DELETE FROM children WHERE id = (SELECT max(id) FROM children WHERE id < # * 2)",
            "DELETE FROM parents WHERE id = # AND amount > 6",
            "SELECT amount > 4 FROM parents WHERE id = #",
            "SELECT id FROM parents WHERE amount > 3 ORDER BY amount DESC, id LIMIT 1",
            "SELECT count(*) FROM children c JOIN parents p ON p.id = c.parent WHERE p.id = #");

    private static final String ALL_ROWS =
            "SELECT id, amount, tag FROM parents UNION ALL SELECT id + 100, parent, amount FROM children ORDER BY 1";

    /** A transaction as its client saw it. It omits the statements that were rolled back. */
    private record History(List<String> statements, List<QueryResult> results, CompletableFuture<Long> commit) {}

    private static String describe(QueryResult result) {
        QueryResult answer = result.getReplayedResult() != null ? result.getReplayedResult() : result;
        return readRows(answer) + answer.getCommandTag();
    }

    @ParameterizedTest
    @CsvSource({"1,true", "2,true", "3,true", "4,true", "5,false"})
    void matchesSerialExecutionAtEverySite(int seed, boolean isReplayEnabled) {
        SplittableRandom random = new SplittableRandom(seed);
        VirtualCluster cluster = new VirtualCluster(4);
        cluster.apply(new Message.SetReplay(isReplayEnabled));
        List<TestClient> clients =
                IntStream.rangeClosed(1, 3).mapToObj(cluster::connect).toList();
        SCHEMA.forEach(clients.getFirst()::run);
        clients.forEach(client -> client.run("SELECT 1"));
        List<History> histories = new ArrayList<>();
        for (int index = 0; index < 1200; index++) {
            runTransaction(clients.get(random.nextInt(3)), random, histories);
            // Commits at least 2 ms apart get a seqno each, which orders them.
            cluster.runFor(Duration.ofMillis(random.nextInt(2, 30)));
            if (index % 200 == 199) {
                cluster.getSite(4).restartAt(cluster.getSite(4).engine.getAppliedSeqno() - random.nextInt(100));
            }
        }
        cluster.settle();

        TestClient serial = new VirtualCluster(1).connect(1);
        SCHEMA.forEach(serial::run);
        histories.removeIf(history -> history.commit().isCompletedExceptionally());
        histories.sort(Comparator.comparing(history -> history.commit().resultNow()));
        for (History history : histories) {
            for (int index = 0; index < history.statements().size(); index++) {
                String sql = history.statements().get(index);
                assertThat(describe(history.results().get(index))).as(sql).isEqualTo(describe(serial.execute(sql)));
            }
            serial.commit();
        }
        assertThat(clients.getFirst().run(ALL_ROWS)).isEqualTo(serial.run(ALL_ROWS));
        long seqno = cluster.getSite(4).engine.getAppliedSeqno();
        cluster.settle();
        for (VirtualCluster.VirtualSite site : cluster.getSites()) {
            assertThat(site.dumpRows(seqno)).isEqualTo(cluster.getSite(1).dumpRows(seqno));
            assertThat(site.divergedSeqno).isZero();
        }
        EngineStatistics statistics = cluster.getSite(1).engine.getStatistics();
        assertThat(statistics.abortedCount()).isPositive();
        assertThat(statistics.replayedCount() > 100).isEqualTo(isReplayEnabled);
    }

    private static void runTransaction(TestClient client, SplittableRandom random, List<History> histories) {
        List<String> statements = new ArrayList<>();
        List<QueryResult> results = new ArrayList<>();
        int statementCount = random.nextInt(1, 5);
        int receivedCount = random.nextInt(statementCount + 1);
        for (int index = 0; index < statementCount; index++) {
            String sql = STATEMENTS.get(random.nextInt(STATEMENTS.size()));
            while (sql.contains("#")) {
                sql = sql.replaceFirst("#", Integer.toString(random.nextInt(14)));
            }
            TransactionSavepoint savepoint = client.getTransaction().createSavepoint();
            try {
                QueryResult result = index < receivedCount ? client.execute(sql) : client.executeHeld(sql);
                if (random.nextInt(20) > 0) {
                    statements.add(sql);
                    results.add(result);
                    continue;
                }
            } catch (SqlException e) {
                assertThat(e.code()).startsWith("23");
            }
            client.getTransaction().rollbackToSavepoint(savepoint);
        }
        if (client.getTransaction().hasWrites()) {
            histories.add(new History(statements, results, client.startCommit()));
        } else {
            client.rollback();
        }
    }

    @Test
    void stopsASiteWhoseStateDiffers() {
        VirtualCluster cluster = new VirtualCluster(3);

        TestClient first = cluster.connect(1);
        TestClient second = cluster.connect(2);
        first.run("CREATE TABLE counters (id int PRIMARY KEY, value int)");
        first.run("INSERT INTO counters VALUES (1, 0)");
        second.execute("UPDATE counters SET value = value + 1");
        first.run("UPDATE counters SET value = value + 1");
        cluster.settle();
        restartWithoutLastRow(cluster.getSite(3));
        second.commit();
        cluster.runFor(Duration.ofSeconds(1));

        assertThat(cluster.getSites())
                .extracting(site -> site.divergedSeqno > 0)
                .containsExactly(false, false, true);
        assertThat(cluster.getSites())
                .extracting(site -> site.engine.isCurrent())
                .containsExactly(true, true, false);
    }

    private static void restartWithoutLastRow(VirtualCluster.VirtualSite site) {
        MemoryStore damaged = new MemoryStore();
        StoreWriter writer = damaged.getWriter();
        try (Snapshot snapshot = site.store.acquireSnapshot();
                Cursor rows = snapshot.scan(new byte[0], null, true, BlockingMode.BLOCKING)) {
            writer.beginEntry(snapshot.getSeqno());
            rows.next();
            while (rows.next()) {
                writer.put(rows.getKey(), rows.getValue());
            }
        }
        writer.publish();
        site.store = damaged;
        site.restartAt(damaged.getPublishedSeqno());
    }
}
