package dev.ordo.transaction.retry;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.sql.ExpectedFailure;
import dev.ordo.sql.error.SqlState;
import dev.ordo.testkit.VirtualCluster;
import dev.ordo.testkit.VirtualSession;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Sessions that change the schema without a pause. Site 1 is the nearest to the sequencer, and so wins every race. */
class SchemaChangeFairnessTest {
    private static final String COMMENT = "COMMENT ON TABLE seats IS '%d'";
    private static final String COMMENT_SCRIPT =
            "COMMENT ON TABLE seats IS '%1$d'; COMMENT ON COLUMN seats.id IS '%1$d'";

    private static final String SETVAL = "SELECT setval('tickets', 1000 + %d)";

    private final VirtualCluster cluster = new VirtualCluster(3);
    private final List<SqlState> errors = new ArrayList<>();
    private int queryCount;
    private boolean isStopped;
    private int runningSessionCount;
    private long maxLatencyNanos;

    @BeforeEach
    void createTable() {
        cluster.connect(1).run("CREATE TABLE seats (id int PRIMARY KEY)");
        cluster.connect(1).run("CREATE SEQUENCE tickets");
        cluster.getSite(2).submitDelayNanos = Duration.ofMillis(20).toNanos();
        cluster.getSite(3).submitDelayNanos = Duration.ofMillis(40).toNanos();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                COMMENT,
                COMMENT_SCRIPT,
                SETVAL,
                "CREATE TABLE a%d (id int PRIMARY KEY)",
                "CREATE TABLE a%1$d (id serial PRIMARY KEY); CREATE TABLE b%1$d (id int UNIQUE REFERENCES a%1$d)"
            })
    void everySiteCommitsWithinTheAnswerTimeout(String query) {
        for (int index = 0; index < 6; index++) {
            startQueryLoop(1 + index % 3, query);
        }
        assertAllCommitWithinThreeSeconds();
    }

    /** Its wait exceeds the timeout of a minute, which each commit of an older ticket restarts. */
    @Test
    void longQueueCommits() {
        cluster.getSite(1).submitDelayNanos = Duration.ofMillis(300).toNanos();
        isStopped = true;
        for (int index = 0; index < 170; index++) {
            startQueryLoop(1, COMMENT_SCRIPT);
        }
        cluster.runFor(Duration.ofSeconds(90));

        assertThat(runningSessionCount).isZero();
        assertThat(errors).isEmpty();
        assertThat(Duration.ofNanos(maxLatencyNanos)).isGreaterThan(Duration.ofMinutes(1));
    }

    @ParameterizedTest
    @ValueSource(strings = {COMMENT, COMMENT_SCRIPT})
    void retriesBesideTransactionBlocksLastOneMinute(String query) {
        CompletableFuture<List<SqlState>> result = startStarvedQuery(query);
        cluster.runFor(Duration.ofSeconds(55));
        assertThat(result).isNotDone();
        cluster.runFor(Duration.ofSeconds(10));

        assertThat(result).isCompletedWithValue(List.of(SqlState.SERIALIZATION_FAILURE));
    }

    @ParameterizedTest
    @ValueSource(strings = {COMMENT, COMMENT_SCRIPT, SETVAL})
    void commitsBesideTransactionBlocksWithinTheAnswerTimeout(String query) {
        CompletableFuture<List<SqlState>> result = startQueryBesideBlocks(query, "");
        cluster.runFor(Duration.ofSeconds(3));

        assertThat(result).isCompletedWithValue(List.of());
    }

    @ParameterizedTest
    @ValueSource(strings = {COMMENT, COMMENT_SCRIPT, SETVAL})
    void commitsBesideBlocksWithLocksWithinTheAnswerTimeout(String query) {
        CompletableFuture<List<SqlState>> result = startQueryBesideBlocks(query, "LOCK seats IN SHARE MODE; ");
        cluster.runFor(Duration.ofSeconds(3));

        assertThat(result).isCompletedWithValue(List.of());
    }

    @ParameterizedTest
    @ValueSource(ints = {200, 300, 400})
    void turnOutlastsTwoAttemptsOfADistantSite(int delayMillis) {
        CompletableFuture<List<SqlState>> result = startQueryBesideBlocks(SETVAL, "");
        cluster.getSite(3).submitDelayNanos = Duration.ofMillis(delayMillis).toNanos();
        cluster.runFor(Duration.ofSeconds(3));

        assertThat(result).isCompletedWithValue(List.of());
    }

    @Test
    void setvalBesideBlocksThatDoNotYieldAnswersLate() {
        CompletableFuture<List<SqlState>> result = startStarvedQuery(SETVAL);
        cluster.runFor(Duration.ofSeconds(3));

        ExpectedFailure.assertStillFails(
                "the answer after 3 s",
                () -> assertThat(result).as("the answer after 3 s").isDone());
    }

    /** Its client also uses site 2, for which the answer must have time to wait. */
    @ParameterizedTest
    @ValueSource(strings = {COMMENT, COMMENT_SCRIPT, SETVAL})
    void commitsAfterManyLostRounds(String query) {
        CompletableFuture<List<SqlState>> result = startStarvedQuery(query);
        cluster.runFor(Duration.ofSeconds(10));
        assertThat(result).isNotDone();

        isStopped = true;

        assertThat(cluster.await(result)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {COMMENT, COMMENT_SCRIPT, SETVAL})
    void cancelEndsTheWaitInTheQueue(String query) {
        var _ = startStarvedQuery(COMMENT);
        cluster.runFor(Duration.ofSeconds(1));
        VirtualSession session = new VirtualSession(cluster, 3, "waiter");
        CompletableFuture<List<SqlState>> result = session.startQuery(query.formatted(-2));
        cluster.runFor(Duration.ofSeconds(1));

        session.cancelQuery();
        cluster.runFor(Duration.ofMillis(200));

        assertThat(result).isCompletedWithValue(List.of(SqlState.QUERY_CANCELED));
    }

    /** Each such statement would otherwise reserve a turn that no commit ends, and make the next one wait. */
    @Test
    void statementsWithoutEffectStopWaitingAfterTheConflictsEnd() {
        for (int siteId = 1; siteId <= 3; siteId++) {
            startQueryLoop(siteId, "CREATE TABLE IF NOT EXISTS shared (id int)");
        }
        cluster.runFor(Duration.ofSeconds(5));
        int earlierQueryCount = queryCount;
        cluster.runFor(Duration.ofSeconds(1));

        assertThat(errors).isEmpty();
        assertThat(queryCount - earlierQueryCount).isGreaterThan(1000);
    }

    /** Each loser requests a turn, and its retry writes nothing. At cluster version 5, no site can release a turn, so a shorter timeout ends it. */
    @ParameterizedTest
    @CsvSource({"6, IF NOT EXISTS, 0, 1000", "6, '', 8, 1000", "5, IF NOT EXISTS, 0, 4000"})
    void unusedTurnsDelayNoLaterStatement(int clusterVersion, String condition, int errorCount, int pauseMillis) {
        VirtualCluster nineSites = new VirtualCluster(9, clusterVersion);
        List<CompletableFuture<List<SqlState>>> results = new ArrayList<>();
        for (int siteId = 1; siteId <= 9; siteId++) {
            nineSites.getSite(siteId).submitDelayNanos =
                    Duration.ofMillis(15L * siteId).toNanos();
            results.add(new VirtualSession(nineSites, siteId, "job-" + siteId)
                    .startQuery("CREATE TABLE " + condition + " sessions (id int PRIMARY KEY)"));
        }
        nineSites.runFor(Duration.ofMillis(pauseMillis));
        assertThat(results).allMatch(CompletableFuture::isDone);
        assertThat(results.stream().flatMap(result -> result.resultNow().stream()))
                .hasSize(errorCount);

        CompletableFuture<List<SqlState>> next =
                new VirtualSession(nineSites, 1, "next").startQuery("CREATE TABLE other (id int)");
        nineSites.runFor(Duration.ofMillis(300));
        assertThat(next).isCompletedWithValue(List.of());
    }

    /** These transaction blocks neither queue nor yield, so they win against every attempt of query. */
    private CompletableFuture<List<SqlState>> startStarvedQuery(String query) {
        return startQueryBesideBlocks(query, "SET LOCAL ordo.row_locks = off; ");
    }

    private CompletableFuture<List<SqlState>> startQueryBesideBlocks(String query, String settings) {
        cluster.getSite(3).submitDelayNanos = Duration.ofMillis(100).toNanos();
        startQueryLoop(1, "BEGIN; " + settings + COMMENT + "; SELECT setval('tickets', 1); COMMIT");
        cluster.connect(2, "starved").run("SELECT 1");
        return new VirtualSession(cluster, 3, "starved").startQuery(query.formatted(-1));
    }

    private void assertAllCommitWithinThreeSeconds() {
        cluster.runFor(Duration.ofSeconds(6));
        isStopped = true;
        cluster.runUntil(() -> runningSessionCount == 0);

        assertThat(errors).isEmpty();
        assertThat(Duration.ofNanos(maxLatencyNanos)).isLessThan(Duration.ofSeconds(3));
    }

    private void startQueryLoop(int siteId, String query) {
        repeatQuery(new VirtualSession(cluster, siteId, "job-" + ++runningSessionCount), query);
    }

    private void repeatQuery(VirtualSession session, String query) {
        long startNanos = cluster.getNanoTime();
        var _ = session.startQuery(query.formatted(++queryCount)).thenAccept(queryErrors -> {
            errors.addAll(queryErrors);
            maxLatencyNanos = Math.max(maxLatencyNanos, cluster.getNanoTime() - startNanos);
            if (isStopped) {
                runningSessionCount--;
            } else {
                cluster.schedule(Duration.ofMillis(1).toNanos(), () -> repeatQuery(session, query));
            }
        });
    }
}
