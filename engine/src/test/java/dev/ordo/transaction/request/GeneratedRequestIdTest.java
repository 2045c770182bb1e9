package dev.ordo.transaction.request;

import static dev.ordo.testkit.TestClient.catchError;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.sql.error.SqlException;
import dev.ordo.statemachine.keyspace.SystemKeys;
import dev.ordo.statemachine.message.Message;
import dev.ordo.testkit.VirtualCluster;
import dev.ordo.testkit.VirtualSession;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each 40003 names a request id, whose resolution at any site is true and final. */
class GeneratedRequestIdTest {
    private static final String SALE = "INSERT INTO sales VALUES (1)";
    private static final String LARGE_SALE = "INSERT INTO sales SELECT generate_series(1, 12000)";

    private final VirtualCluster cluster = new VirtualCluster(3);
    private final VirtualSession seller = new VirtualSession(cluster, 1, "seller");
    private VirtualSession auditor = new VirtualSession(cluster, 2, "auditor");

    @BeforeEach
    void createTable() {
        seller.queryRows("CREATE TABLE sales (id int PRIMARY KEY)");
        auditor.queryRows("TABLE sales");
    }

    private static String catchRequestId(ThrowingCallable action) {
        SqlException error = catchError(action);
        assertThat(error.code()).isEqualTo("40003");
        assertThat(error.detail()).startsWith("request_id=");
        return error.detail().substring("request_id=".length());
    }

    /** Runs statement so that it is ordered, but site 1 does not learn its outcome in time. */
    private String runWithoutAnswer(String statement) {
        cluster.getSite(1).isInboundBlocked = true;
        String requestId = catchRequestId(() -> seller.queryRowsOnWorker(statement));
        cluster.getSite(1).isInboundBlocked = false;
        return requestId;
    }

    private String resolveRequest(String requestId) throws Exception {
        return auditor.queryRowsOnWorker("SELECT ordo_resolve_request('" + requestId + "')")
                .getFirst();
    }

    @ParameterizedTest
    @ValueSource(strings = {SALE, "SET LOCAL ordo.request_id = 'order 1'; " + SALE, "SELECT ordo_add_replica(64)"})
    void requestThatResolvesAsAbortedDoesNotCommitLate(String statement) throws Exception {
        cluster.getSite(1).submitDelayNanos = Duration.ofSeconds(8).toNanos();
        String requestId = catchRequestId(() -> seller.queryRowsOnWorker(statement));

        assertThat(resolveRequest(requestId)).isEqualTo("aborted");
        cluster.runFor(Duration.ofSeconds(8));
        assertThat(auditor.queryRows("TABLE sales; TABLE ordo_replicas")).isEmpty();
        assertThat(resolveRequest(requestId)).isEqualTo("aborted");
    }

    @Test
    void lateCommitResolvesAsCommitted() throws Exception {
        cluster.getSite(1).submitDelayNanos = Duration.ofSeconds(8).toNanos();
        String requestId = catchRequestId(() -> seller.queryRows(SALE));
        assertThat(auditor.queryRows("TABLE sales")).isEmpty();
        cluster.runFor(Duration.ofSeconds(8));

        assertThat(resolveRequest(requestId)).isEqualTo("committed");
        assertThat(auditor.queryRows("TABLE sales")).containsExactly("1");
    }

    @ParameterizedTest
    @ValueSource(strings = {SALE, "SELECT ordo_add_replica(64)", "CREATE INDEX ON sales (id)"})
    void outcomeSurvivesRestarts(String statement) throws Exception {
        String requestId = runWithoutAnswer(statement);
        cluster.runFor(Duration.ofSeconds(1));
        cluster.getSites().forEach(site -> site.restartAt(site.store.getPublishedSeqno()));
        cluster.runFor(Duration.ofSeconds(1));
        auditor = new VirtualSession(cluster, 3, "auditor");
        assertThat(resolveRequest(requestId)).isEqualTo("committed");
    }

    @Test
    void commitsOfOneBatchHaveTheirOwnOutcomes() throws Exception {
        VirtualSession rival = new VirtualSession(cluster, 1, "seller");
        cluster.getSite(1).isInboundBlocked = true;
        cluster.await(CompletableFuture.allOf(seller.startQuery(SALE), rival.startQuery(SALE)));

        assertThat(resolveRequest(catchRequestId(seller::getRows))).isEqualTo("committed");
        assertThat(resolveRequest(catchRequestId(rival::getRows))).isEqualTo("aborted");
    }

    @Test
    void saleThatReplayFindsSoldOutIsAborted() throws Exception {
        String sale = SALE + " ON CONFLICT DO NOTHING";
        VirtualSession rival = new VirtualSession(cluster, 1, "seller");
        cluster.getSite(1).isInboundBlocked = true;
        cluster.await(CompletableFuture.allOf(seller.startQuery(sale), rival.startQuery(sale)));

        assertThat(resolveRequest(catchRequestId(seller::getRows))).isEqualTo("committed");
        assertThat(resolveRequest(catchRequestId(rival::getRows))).isEqualTo("aborted");
    }

    @Test
    void lostBatchBetweenAppliedOnesIsAborted() throws Exception {
        cluster.getSite(1).setCutOff(true);
        String requestId = catchRequestId(() -> seller.queryRows(SALE));
        cluster.getSite(1).setCutOff(false);
        cluster.runUntil(cluster.getSite(1).engine::isCurrent);
        seller.queryRows("INSERT INTO sales VALUES (2)");

        assertThat(resolveRequest(requestId)).isEqualTo("aborted");
    }

    @Test
    void commitOfAReplicaResolves() throws Exception {
        cluster.apply(new Message.SetReplicaMembership(64, true));
        cluster.runUntil(cluster.startReplica(64).engine::isCurrent);
        VirtualSession session = new VirtualSession(cluster, 64, "kiosk");
        session.queryRows("SELECT 1");
        cluster.getSite(64).isInboundBlocked = true;

        assertThat(resolveRequest(catchRequestId(() -> session.queryRows(SALE))))
                .isEqualTo("committed");
    }

    @Test
    void statementIsAbortedIfOnlyItsFirstStepHasCommitted() throws Exception {
        seller.queryRows(LARGE_SALE);
        assertThat(resolveRequest(runWithoutAnswer("ALTER TABLE sales ADD CONSTRAINT negated EXCLUDE ((-id) WITH =)")))
                .isEqualTo("aborted");
        assertThat(auditor.queryRows("SELECT FROM pg_indexes WHERE indexname = 'negated'"))
                .isEmpty();
    }

    @Test
    void buildWhoseStartIsUnansweredFailsWithoutAnEffect() throws Exception {
        seller.queryRows(LARGE_SALE);
        cluster.getSite(1).isInboundBlocked = true;
        assertThat(catchError(() -> seller.queryRowsOnWorker("CREATE INDEX CONCURRENTLY negated ON sales ((-id))"))
                        .code())
                .isEqualTo("57P03");
        cluster.getSite(1).isInboundBlocked = false;
        cluster.settle();
        assertThat(auditor.queryRows("SELECT FROM pg_indexes WHERE indexname = 'negated'"))
                .isEmpty();
    }

    @Test
    void alteredOrReusedIdIsRefused() {
        String requestId = runWithoutAnswer(SALE);
        for (String altered :
                List.of(requestId.substring(0, requestId.length() - 1), requestId.replace("-1-", "-2-"), "ordo-tx:")) {
            assertThat(catchError(() -> resolveRequest(altered)).code()).isEqualTo("22023");
        }
        assertThat(catchError(() -> auditor.queryRows("SET LOCAL ordo.request_id = '" + requestId + "'; " + SALE))
                        .code())
                .isEqualTo("22023");
    }

    @Test
    void expiredIdIsUnknownAndCannotCommit() throws Exception {
        String committedId = runWithoutAnswer("INSERT INTO sales VALUES (2)");
        cluster.runFor(Duration.ofSeconds(1));
        cluster.getSite(1).submitDelayNanos = Duration.ofSeconds(15).toNanos();
        String delayedId = catchRequestId(() -> seller.queryRows(SALE));

        advanceClocksByADay();
        assertThat(resolveRequest(committedId)).isEqualTo("committed");
        advanceClocksByADay();
        assertThat(catchError(() -> resolveRequest(committedId)).code()).isEqualTo("OD003");
        assertThat(catchError(() -> resolveRequest(delayedId)).code()).isEqualTo("OD003");
        cluster.runFor(Duration.ofSeconds(15));
        assertThat(auditor.queryRows("TABLE sales")).containsExactly("2");
    }

    private void advanceClocksByADay() {
        cluster.getSites().forEach(site -> site.wallClockOffsetMicros += TimeUnit.DAYS.toMicros(1));
        cluster.runFor(Duration.ofSeconds(1));
    }

    @Test
    void commitsStoreNothingForTheirIds() {
        seller.queryRows(SALE);
        for (int index = 0; index < 20; index++) {
            seller.queryRows("UPDATE sales SET id = id + 1");
        }
        assertThat(cluster.getSite(1).countSystemRows(SystemKeys.GENERATED_REQUEST))
                .isOne();
    }
}
