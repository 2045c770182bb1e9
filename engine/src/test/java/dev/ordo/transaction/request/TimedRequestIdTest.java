package dev.ordo.transaction.request;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.statemachine.keyspace.SystemKeys;
import dev.ordo.statemachine.version.ClusterVersion;
import dev.ordo.testkit.VirtualCluster;
import dev.ordo.testkit.VirtualSession;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** A UUIDv7 has an exact outcome for a short time. Afterwards its outcome is unknown, and it cannot commit. */
class TimedRequestIdTest {
    private VirtualCluster cluster;
    private VirtualSession session;

    private void startCluster(int clusterVersion) {
        cluster = new VirtualCluster(3, clusterVersion);
        session = new VirtualSession(cluster, 1, "shop");
        session.queryRows("CREATE TABLE sales (id int)");
    }

    private String createId(Duration age, int suffix) {
        long millis = cluster.getSite(1).getWallClockMicros() / 1000 - age.toMillis();
        return new UUID(millis << 16 | 0x7000, Long.MIN_VALUE | suffix).toString();
    }

    private List<SqlState> sellTicket(String requestId) {
        return cluster.await(
                session.startQuery("SET LOCAL ordo.request_id = '" + requestId + "'; INSERT INTO sales VALUES (1)"));
    }

    private String resolveRequest(String requestId) throws Exception {
        try {
            return session.queryRowsOnWorker("SELECT ordo_resolve_request('" + requestId + "')")
                    .getFirst();
        } catch (SqlException e) {
            return e.code();
        }
    }

    private void advanceClocks(Duration duration) {
        cluster.getSites().forEach(site -> site.wallClockOffsetMicros += TimeUnit.MICROSECONDS.convert(duration));
        cluster.runFor(Duration.ofSeconds(1));
    }

    @Test
    void outcomeIsExactUntilTheIdExpires() throws Exception {
        startCluster(ClusterVersion.SUPPORTED);
        String soldId = createId(Duration.ZERO, 1);
        String barredId = createId(Duration.ZERO, 2);
        String futureId = createId(Duration.ofHours(-1), 3);
        assertThat(sellTicket(soldId)).isEmpty();
        assertThat(sellTicket(futureId)).isEmpty();

        advanceClocks(Duration.ofMinutes(29));
        assertThat(sellTicket(soldId)).containsExactly(SqlState.DUPLICATE_REQUEST);
        assertThat(resolveRequest(soldId)).isEqualTo("committed");
        assertThat(resolveRequest(barredId)).isEqualTo("aborted");
        assertThat(sellTicket(barredId)).containsExactly(SqlState.REQUEST_ABORTED);

        advanceClocks(Duration.ofMinutes(7));
        for (String expiredId : List.of(soldId, barredId)) {
            assertThat(sellTicket(expiredId)).containsExactly(SqlState.REQUEST_EXPIRED);
            assertThat(resolveRequest(expiredId)).isEqualTo("OD003");
        }
        assertThat(sellTicket(futureId)).containsExactly(SqlState.DUPLICATE_REQUEST);
        assertThat(cluster.getSite(1).countSystemRows(SystemKeys.TIMED_REQUEST))
                .as("the horizon and futureId")
                .isEqualTo(2);
        assertThat(cluster.getSite(1).countSystemRows(SystemKeys.REQUEST)
                        + cluster.getSite(1).countSystemRows(SystemKeys.REQUEST_FILTER))
                .isZero();
    }

    @Test
    void idThatExpiresDuringItsTransactionDoesNotCommit() {
        startCluster(ClusterVersion.SUPPORTED);
        session.queryRows("BEGIN; SET LOCAL ordo.request_id = '" + createId(Duration.ZERO, 1)
                + "'; INSERT INTO sales VALUES (1)");
        advanceClocks(Duration.ofMinutes(36));
        assertThat(cluster.await(session.startQuery("COMMIT"))).containsExactly(SqlState.REQUEST_EXPIRED);
    }

    @Test
    void prefixOrImplausibleTimeMakesAnIdOpaque() {
        startCluster(ClusterVersion.SUPPORTED);
        for (String requestId :
                List.of("order-" + createId(Duration.ofDays(9), 1), createId(Duration.ofDays(9000), 1))) {
            assertThat(sellTicket(requestId)).isEmpty();
            assertThat(sellTicket(requestId)).containsExactly(SqlState.DUPLICATE_REQUEST);
        }
    }

    @Test
    void commitFromBeforeTheFinalizationKeepsItsOutcome() throws Exception {
        startCluster(4);
        List<String> requestIds = List.of(
                createId(Duration.ZERO, 1), createId(Duration.ofHours(3), 2), createId(Duration.ofHours(-3), 3));
        requestIds.forEach(requestId -> assertThat(sellTicket(requestId)).isEmpty());
        cluster.finalizeUpgrade();
        advanceClocks(Duration.ofMinutes(1));

        for (String requestId : requestIds) {
            assertThat(sellTicket(requestId)).containsExactly(SqlState.DUPLICATE_REQUEST);
            assertThat(resolveRequest(requestId)).isEqualTo("committed");
        }
    }
}
