package dev.ordo.transaction.replay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.engine.EngineStatistics;
import dev.ordo.sql.error.SqlException;
import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import dev.ordo.transaction.record.QueryResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs generated routines and statements on a few contended rows at several sites. The replay oracle compares each patched step with its
 * full execution. The committed transactions then run one at a time on a second cluster, which must give the same results and rows.
 * So must a site that applies the whole backlog with parallel replay.
 */
class GeneratedRoutinesTest {
    private static final int SITE_COUNT = 3;
    private static final int TRANSACTION_COUNT = 200;
    private static final int DEFAULT_SEED_COUNT = 12;
    private static final LongAdder PARTIAL_REPLAY_COUNT = new LongAdder();

    private record Submitted(
            List<String> texts, List<QueryResult> results, List<String> notices, CompletableFuture<Long> commit) {}

    private final VirtualCluster cluster = new VirtualCluster(SITE_COUNT + 1).disableRowLocks();
    private final VirtualCluster serialCluster = new VirtualCluster(1).disableRowLocks();
    private final TestClient serialClient = serialCluster.connect(1);

    static IntStream listSeeds() {
        int firstSeed = Integer.getInteger("ordo.firstSeed", 0);
        return IntStream.range(firstSeed, firstSeed + Integer.getInteger("ordo.seedCount", DEFAULT_SEED_COUNT));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void matchesSerialExecution(int seed) {
        Random random = new Random(seed);
        RandomRoutines generator = new RandomRoutines(random);
        cluster.getSite(2).prefetchesWhenDecoded = true;
        TestClient administrator = cluster.connect(1);
        for (String text : generator.drawSchema()) {
            administrator.run(text);
            serialClient.run(text);
        }
        VirtualCluster.VirtualSite laggingSite = cluster.getSite(SITE_COUNT + 1);
        laggingSite.replaysInParallel = true;
        laggingSite.isInboundBlocked = true;
        runClients(generator, random).stream()
                .filter(transaction -> !transaction.commit().isCompletedExceptionally())
                .sorted(Comparator.comparingLong(
                        transaction -> transaction.commit().resultNow()))
                .forEach(this::runSerially);
        laggingSite.isInboundBlocked = false;
        cluster.runFor(Duration.ofSeconds(1));
        for (VirtualCluster.VirtualSite site : cluster.getSites()) {
            assertThat(site.dumpTables()).isEqualTo(serialCluster.getSite(1).dumpTables());
            assertThat(site.divergedSeqno).isZero();
        }
        EngineStatistics statistics = cluster.getSite(1).engine.getStatistics();
        if (seed < DEFAULT_SEED_COUNT) { // Other seeds may draw a trigger that fails every update.
            assertThat(statistics.replayedCount()).isPositive();
        }
        PARTIAL_REPLAY_COUNT.add(statistics.partiallyReplayedCount());
    }

    /** One schema may have none, if its trigger fails every update. */
    @AfterAll
    static void checkThatStepsWerePatched() {
        assertThat(PARTIAL_REPLAY_COUNT.sum()).isPositive();
    }

    /** Each site has one transaction in flight, so that no two commits share a seqno. */
    private List<Submitted> runClients(RandomRoutines generator, Random random) {
        List<TestClient> clients =
                IntStream.rangeClosed(1, SITE_COUNT).mapToObj(cluster::connect).toList();
        List<Submitted> history = new ArrayList<>();
        for (int count = 0; count < TRANSACTION_COUNT; count++) {
            if (history.size() >= SITE_COUNT) {
                cluster.runUntil(history.get(history.size() - SITE_COUNT).commit()::isDone);
            }
            TestClient client = clients.get(history.size() % SITE_COUNT);
            List<String> texts = new ArrayList<>();
            List<QueryResult> results = new ArrayList<>();
            client.notices.clear();
            try {
                do {
                    texts.add(generator.drawStatement());
                    results.add(client.executeHeld(texts.getLast()));
                    if (random.nextInt(5) == 0) {
                        client.getTransaction().markResultsReceived();
                    }
                } while (random.nextInt(3) == 0);
                if (client.getTransaction().hasWrites()) {
                    history.add(new Submitted(texts, results, List.copyOf(client.notices), client.startCommit()));
                }
            } catch (SqlException e) {
                assertThatErrorIsExpected(e, texts);
            }
            client.rollback();
            cluster.runFor(Duration.ofMillis(random.nextInt(5)));
        }
        cluster.runFor(Duration.ofSeconds(1));
        history.stream()
                .filter(transaction -> transaction.commit().isCompletedExceptionally())
                .forEach(failed ->
                        assertThatErrorIsExpected((SqlException) failed.commit().exceptionNow(), failed.texts()));
        return history;
    }

    private static void assertThatErrorIsExpected(SqlException error, List<String> texts) {
        assertThat(error.code()).as("%s in %s", error.getMessage(), texts).matches("2[1237]...|40001|P0001");
    }

    private void runSerially(Submitted transaction) {
        serialClient.notices.clear();
        for (int index = 0; index < transaction.texts().size(); index++) {
            assertThat(describeResult(transaction.results().get(index)))
                    .as("statement %d of %s", index, transaction.texts())
                    .isEqualTo(describeResult(
                            serialClient.executeHeld(transaction.texts().get(index))));
        }
        if (transaction.results().stream().allMatch(result -> result.getReplayedResult() == null)) {
            assertThat(transaction.notices()).isEqualTo(serialClient.notices);
        }
        serialClient.commit();
    }

    private static String describeResult(QueryResult first) {
        QueryResult result = Objects.requireNonNullElse(first.getReplayedResult(), first);
        return TestClient.readRows(result) + " " + result.getCommandTag();
    }
}
