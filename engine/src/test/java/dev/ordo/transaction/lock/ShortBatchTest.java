package dev.ordo.transaction.lock;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import dev.ordo.sql.ExpectedFailure;
import dev.ordo.statemachine.message.Message;
import dev.ordo.testkit.TestClient;
import dev.ordo.transaction.client.RowLockPolicy;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Commits that would add a match to the short batch of a worker, which holds the seats 1 and 2. */
class ShortBatchTest extends ClusterLockFixture {
    private static final String LOCK_BATCH =
            "SELECT id FROM seats WHERE trip = $1 AND sold = 0 ORDER BY id LIMIT 5 FOR UPDATE SKIP LOCKED";
    private static final String FREE_SEAT = "UPDATE seats SET sold = 0 WHERE id = 3";

    private TestClient startWorker(String index) {
        TestClient worker = connect(1, RowLockPolicy.FAIL);
        worker.run("ALTER TABLE seats ADD trip int DEFAULT 1");
        worker.run("UPDATE seats SET sold = 1 WHERE id > 2");
        worker.run("CREATE INDEX ON seats " + index);
        cluster.settle();

        assertThat(TestClient.readRows(worker.execute(LOCK_BATCH, 1))).containsExactly("1", "2");
        worker.execute("UPDATE seats SET sold = 1 WHERE id IN (1, 2)");
        return worker;
    }

    private CompletableFuture<Long> startProducer(RowLockPolicy policy, String statements) {
        TestClient producer = connect(2, policy);
        Splitter.on(';')
                .split(statements
                        .replace("CLAIM", "SELECT FROM seats WHERE id = 3 FOR UPDATE SKIP LOCKED")
                        .replace("FREE", FREE_SEAT))
                .forEach(producer::execute);
        CompletableFuture<Long> commit = producer.startCommit();
        cluster.runFor(Duration.ofMillis(500));
        return commit;
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            WAIT | (id) WHERE sold = 9       | FREE
            WAIT | (id) WHERE sold = 9       | INSERT INTO seats VALUES (61, 0, 1)
            WAIT | (trip, id) WHERE sold = 0 | INSERT INTO seats VALUES (61, 0, 1)
            FAIL | (trip, id) WHERE sold = 0 | CLAIM; FREE
            FAIL | (trip, id)                | CLAIM; FREE
            FAIL | (trip, sold, id)          | CLAIM; FREE
            FAIL | (trip, id)                | FREE
            FAIL | (trip, id)                | CLAIM; INSERT INTO seats VALUES (61, 0, 1)
            FAIL | (id) WHERE sold = 9       | INSERT INTO seats VALUES (61, 0, 1)
            FAIL | (trip, id)                | INSERT INTO seats SELECT generate_series(61, 6000), 1, 2; FREE
            """)
    void yieldingCommitFollowsTheWorker(RowLockPolicy policy, String index, String statements) {
        TestClient worker = startWorker(index);
        CompletableFuture<Long> commit = startProducer(policy, statements);

        assertThat(worker.commit()).isLessThan(cluster.await(commit));
        cluster.settle();
        assertThat(worker.run(LOCK_BATCH, 1)).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            WAIT | true  | UPDATE seats SET sold = 2 WHERE id = 3
            WAIT | true  | INSERT INTO seats VALUES (61, 0, 2), (62, 1, 1)
            FAIL | true  | INSERT INTO seats VALUES (61, 0, 2), (62, 1, 1)
            OFF  | false | CLAIM; FREE
            """)
    void otherCommitsAreNotDelayed(RowLockPolicy policy, boolean workerCommits, String statements) {
        TestClient worker = startWorker("(trip, id)");

        assertThat(startProducer(policy, statements)).isCompleted();

        CompletableFuture<Long> commit = worker.startCommit();
        cluster.settle();
        assertThat(commit.state()).isEqualTo(workerCommits ? Future.State.SUCCESS : Future.State.FAILED);
    }

    @Test
    void commitStopsYieldingBeforeItsDeadlineAndThenAbortsTheWorker() {
        TestClient worker = startWorker("(trip, id)");

        assertThat(cluster.await(startProducer(RowLockPolicy.WAIT, "FREE"))).isPositive();
        assertThat(TestClient.catchError(worker::commit).code()).isEqualTo("40001");
    }

    @Test
    void yieldingCommitIsNotSubmittedAgainWhileTheBatchLasts() {
        startWorker("(trip, id)");
        long commitCount = countMessages(Message.Commit.class);

        assertThat(cluster.await(startProducer(RowLockPolicy.FAIL, "FREE"))).isPositive();

        assertThat(countMessages(Message.Commit.class) - commitCount).isEqualTo(2);
    }

    @Test
    void nextBatchFollowsTheCommitsThatHaveYielded() {
        TestClient worker = startWorker("(trip, id)");
        worker.execute("UPDATE seats SET sold = 0 WHERE id = 2");
        cluster.getSite(2).submitDelayNanos = Duration.ofMillis(50).toNanos();
        CompletableFuture<Long> commit = startProducer(RowLockPolicy.FAIL, "FREE");
        worker.commit();

        assertThat(TestClient.readRows(worker.execute(LOCK_BATCH, 1))).containsExactly("2", "3");
        assertThat(commit).isCompleted();
    }

    private static final String SELL_FOURTH_SEAT = "UPDATE seats SET sold = sold + 1 WHERE id = 4";

    /** Returns the worker. The sale holds seat 4 while it yields. */
    private TestClient startYieldingSale() {
        TestClient worker = startWorker("(trip, id)");
        assertThat(startProducer(
                        RowLockPolicy.FAIL, "SELECT FROM seats WHERE id = 4 FOR UPDATE;" + SELL_FOURTH_SEAT + "; FREE"))
                .isNotDone();
        return worker;
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                SELL_FOURTH_SEAT,
                "SELECT FROM seats WHERE id = 5 FOR UPDATE;" + SELL_FOURTH_SEAT,
                "SELECT sold FROM seats WHERE id = 4 FOR UPDATE;" + SELL_FOURTH_SEAT
            })
    void competitorOfAYieldingSaleFollowsIt(String statements) {
        TestClient worker = startYieldingSale();
        cluster.getSite(3).restartAt(cluster.getSite(3).store.getPublishedSeqno());
        AtomicReference<CompletableFuture<Long>> batch = new AtomicReference<>();
        cluster.schedule(Duration.ofMillis(400).toNanos(), () -> batch.set(worker.startCommit()));

        assertThat(cluster.await(startProducer(RowLockPolicy.FAIL, statements))).isPositive();

        assertThat(batch.get()).isCompleted();
        assertThat(cluster.connect(2).run("SELECT sold FROM seats WHERE id = 4"))
                .containsExactly("3");
        cluster.settle();
        cluster.agreement.assertSitesAgree();
    }

    @Test
    void competitorWithNowaitOrWithoutRowLocksIsNotDelayed() {
        startYieldingSale();

        assertThat(TestClient.catchError(() -> connect(2, RowLockPolicy.FAIL)
                                .execute("SELECT FROM seats WHERE id = 4 FOR UPDATE NOWAIT"))
                        .code())
                .isEqualTo("55P03");
        assertThat(startProducer(RowLockPolicy.OFF, SELL_FOURTH_SEAT)).isCompletedExceptionally();
    }

    @Test
    void yieldingSaleFailsIfARowThatItHasReadChanges() {
        TestClient worker = startWorker("(trip, id)");
        CompletableFuture<Long> sale = startProducer(RowLockPolicy.FAIL, "SELECT sold FROM seats WHERE id = 4; FREE");
        cluster.connect(2).run(SELL_FOURTH_SEAT);
        worker.commit();
        cluster.runUntil(sale::isDone);

        ExpectedFailure.assertStillFails(
                "the sale", () -> assertThat(sale.state()).as("the sale").isEqualTo(Future.State.SUCCESS));
    }

    /** Each sale reads what the other writes, so no order of their commits is serializable once the second has read seat 3 without the first. */
    @ParameterizedTest
    @CsvSource({"OFF, 2, false", "FAIL, 1, true"})
    void eitherTheWorkerOrOneOfTwoDependentSalesFails(
            RowLockPolicy firstSalePolicy, int expectedSaleCount, boolean workerCommits) {
        TestClient worker = startWorker("(trip, id)");
        CompletableFuture<Long> first = startProducer(firstSalePolicy, "SELECT sold FROM seats WHERE id = 4; FREE");
        CompletableFuture<Long> second =
                startProducer(RowLockPolicy.FAIL, "SELECT sold FROM seats WHERE id = 3;" + SELL_FOURTH_SEAT);
        CompletableFuture<Long> batch = worker.startCommit();
        cluster.runUntil(() -> first.isDone() && second.isDone() && batch.isDone());

        assertThat(List.of(first, second))
                .filteredOn(sale -> sale.state() == Future.State.SUCCESS)
                .hasSize(expectedSaleCount);
        assertThat(batch.state()).isEqualTo(workerCommits ? Future.State.SUCCESS : Future.State.FAILED);
    }

    @Test
    void commitWithABuildDoesNotYield() {
        TestClient migration = connect(2, RowLockPolicy.FAIL);
        migration.run("CREATE TABLE orders AS SELECT generate_series(1, 1100) AS id");
        startWorker("(trip, id)");
        migration.execute("CREATE INDEX ON orders (id)");
        migration.execute(FREE_SEAT);

        assertThat(migration.commit()).isPositive();
    }

    @Test
    void workerWithoutRowLocksDelaysNobody() {
        TestClient worker = startWorker("(trip, id)");
        worker.rollback();
        cluster.settle();
        worker.rowLockPolicy = RowLockPolicy.OFF;
        assertThat(TestClient.readRows(worker.execute(LOCK_BATCH, 1))).containsExactly("1", "2");

        assertThat(startProducer(RowLockPolicy.FAIL, "FREE")).isCompleted();
    }

    @Test
    void restartedSiteKnowsTheBatch() {
        TestClient worker = startWorker("(trip, id)");
        cluster.runFor(Duration.ofMillis(100));
        cluster.getSite(3).restartAt(cluster.getSite(3).store.getPublishedSeqno());
        CompletableFuture<Long> commit = startProducer(RowLockPolicy.WAIT, "FREE");

        worker.commit();
        long seqno = cluster.await(commit);
        cluster.settle();
        assertThat(cluster.getSite(3).dumpRows(seqno))
                .isEqualTo(cluster.getSite(1).dumpRows(seqno));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            true  | UPDATE seats SET sold = 1 WHERE id > 2
            false | UPDATE seats SET id = 5000 WHERE id = 7
            """)
    void batchBesideManyLockedRowsHasASmallCommit(boolean workerCommits, String change) {
        TestClient holder = connect(1, RowLockPolicy.FAIL);
        TestClient worker = connect(1, RowLockPolicy.FAIL);
        holder.run("CREATE INDEX ON seats (sold) WHERE sold = 0");
        holder.run("INSERT INTO seats SELECT generate_series(61, 3000), 0");
        holder.execute("SELECT count(*) FROM (SELECT FROM seats WHERE id > 2 FOR UPDATE) s");
        worker.execute("SELECT id FROM seats WHERE sold = 0 LIMIT 5 FOR UPDATE SKIP LOCKED");
        worker.execute("UPDATE seats SET sold = 1 WHERE id IN (1, 2)");
        holder.execute(change);
        holder.commit();

        long startByteCount = cluster.getOrderedByteCount();
        CompletableFuture<Long> commit = worker.startCommit();
        cluster.settle();

        assertThat(commit.state()).isEqualTo(workerCommits ? Future.State.SUCCESS : Future.State.FAILED);
        assertThat(cluster.getOrderedByteCount() - startByteCount).isLessThan(12_000);
    }
}
