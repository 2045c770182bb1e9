package dev.ordo.transaction.request;

import static dev.ordo.testkit.TestClient.catchError;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.sql.error.SqlState;
import dev.ordo.testkit.VirtualCluster;
import dev.ordo.testkit.VirtualSession;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A retry runs at another site while its first attempt is in flight. */
class RequestRetryTest {
    private static final String SET_ID = "SET LOCAL ordo.request_id = 'order-1'; ";
    private static final String SALE = "UPDATE trips SET free = free - 1 WHERE free > 0 RETURNING free";

    private final VirtualCluster cluster = new VirtualCluster(3);
    private final VirtualSession first = new VirtualSession(cluster, 1, "first");
    private final VirtualSession retry = new VirtualSession(cluster, 2, "retry");

    @BeforeEach
    void createTables() {
        first.queryRows(
                "CREATE TABLE trips (id int PRIMARY KEY, free int); INSERT INTO trips VALUES (1, 1); CREATE TABLE bookings (id int PRIMARY KEY)");
        retry.queryRows("TABLE trips");
    }

    @ParameterizedTest
    @ValueSource(strings = {SET_ID + SALE, "BEGIN; " + SET_ID + "SELECT FROM trips WHERE free > 0; COMMIT"})
    void firstAttemptCannotSellAfterItsRetryWasSoldOut(String retryQuery) {
        cluster.getSite(1).isOutboundBlocked = true;
        CompletableFuture<List<SqlState>> firstErrors = first.startQuery(SET_ID + SALE);
        retry.queryRows("UPDATE trips SET free = 0");
        assertThat(retry.queryRows(retryQuery)).isEmpty();
        retry.queryRows("UPDATE trips SET free = 1");
        cluster.getSite(1).isOutboundBlocked = false;

        assertThat(cluster.await(firstErrors)).containsExactly(SqlState.SERIALIZATION_FAILURE);
        assertThat(retry.queryRows(SET_ID + SALE)).containsExactly("0");
    }

    @Test
    void retryOnAnOlderSnapshotDoesNotReportSoldOut() {
        retry.queryRows("UPDATE trips SET free = 0");
        assertThat(retry.queryRows("BEGIN; " + SET_ID + "SELECT FROM trips WHERE free > 0"))
                .isEmpty();
        first.queryRows("UPDATE trips SET free = 1");
        first.queryRows(SET_ID + SALE);

        assertThat(cluster.await(retry.startQuery("COMMIT"))).containsExactly(SqlState.DUPLICATE_REQUEST);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 12_000})
    void retryDoesNotViolateTheKeyOfItsFirstAttempt(int rowCount) throws Exception {
        String booking =
                "BEGIN; " + SET_ID + "TABLE trips; INSERT INTO bookings SELECT generate_series(1, " + rowCount + ")";
        retry.queryRows(booking);
        first.queryRows(booking + "; COMMIT");
        cluster.settle();

        assertThat(cluster.await(retry.startQuery("COMMIT"))).containsExactly(SqlState.DUPLICATE_REQUEST);
        assertThat(retry.queryRowsOnWorker("SELECT ordo_resolve_request('order-1'), count(*) FROM bookings"))
                .containsExactly("committed|" + rowCount);
    }

    /** The function writes in both cases, so the use of the id alone does not tell them apart. */
    @ParameterizedTest
    @CsvSource({"1, 'sold,1'", "0, 'sold out,1'"})
    void retryLearnsTheReplayedResultOfItsRequest(int freeCount, String expectedResult) {
        first.queryRows("""
            CREATE TYPE answer AS ENUM ('sold', 'sold out');
            CREATE FUNCTION sell_seat() RETURNS answer LANGUAGE plpgsql AS $$ BEGIN
              INSERT INTO bookings VALUES (1);
              UPDATE trips SET free = free - 1 WHERE free > 0;
              RETURN CASE WHEN FOUND THEN 'sold' ELSE 'sold out' END;
            END $$""");
        String request = SET_ID + "SELECT sell_seat(), 1";
        cluster.getSite(1).isOutboundBlocked = true;
        CompletableFuture<List<SqlState>> firstErrors = first.startQuery(request);
        if (freeCount == 0) {
            retry.queryRows("UPDATE trips SET free = 0");
        }
        cluster.getSite(1).isOutboundBlocked = false;
        assertThat(cluster.await(firstErrors)).isEmpty();

        assertThat(catchError(() -> retry.queryRows(request)).detail()).isEqualTo("result=" + expectedResult);
    }
}
