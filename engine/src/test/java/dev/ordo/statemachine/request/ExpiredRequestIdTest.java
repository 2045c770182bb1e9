package dev.ordo.statemachine.request;

import static dev.ordo.testkit.TestClient.catchError;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.ordo.sql.ExpectedFailure;
import dev.ordo.sql.error.SqlState;
import dev.ordo.statemachine.message.Message;
import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import dev.ordo.transaction.client.TransactionOptions;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A text request id whose row has expired. */
class ExpiredRequestIdTest {
    /** The numbers of ids that share a block of the filter. */
    private static final int[] COLLIDING_NUMBERS = {
        962156, 3329808, 6717984, 9272862, 9353904, 14596739, 16812084, 17060940, 17944744, 18136812, 19570900,
        19984653, 20146071, 20246834, 21421403, 22750839, 23186435, 23593575, 24641109, 25910772, 30114665, 31849646,
        33018146, 33080221, 34147749, 35706305, 38866143, 40474937, 42040796, 42655650, 43221765, 43960244, 45347241
    };

    private static void sell(TestClient client, String requestId) {
        TransactionOptions defaults = TransactionOptions.DEFAULT;
        client.options = new TransactionOptions(defaults.consistency(), defaults.minSeqno(), requestId, false);
        try {
            client.run("INSERT INTO sales VALUES ($1)", requestId);
        } finally {
            client.options = defaults;
        }
    }

    private static TestClient sellAndExpire(VirtualCluster cluster, List<String> requestIds) {
        TestClient client = cluster.connect(1);
        client.run("CREATE TABLE sales (request_id text)");
        cluster.apply(new Message.SetRequestRetention(2));
        requestIds.forEach(requestId -> sell(client, requestId));
        cluster.runFor(Duration.ofSeconds(6));
        return client;
    }

    private static List<String> listCollidingIds(int idCount) {
        return Arrays.stream(COLLIDING_NUMBERS)
                .limit(idCount)
                .mapToObj(number -> "sale-" + number)
                .toList();
    }

    @Test
    void commitsOnceAmongTheLatestIdsOfItsBlock() {
        List<String> requestIds = listCollidingIds(RequestFilter.MAX_FINGERPRINT_COUNT);
        TestClient client = sellAndExpire(new VirtualCluster(3), requestIds);

        assertThat(requestIds)
                .allSatisfy(requestId -> assertThat(
                                catchError(() -> sell(client, requestId)).state())
                        .isEqualTo(SqlState.REQUEST_EXPIRED));
        sell(client, listCollidingIds(RequestFilter.MAX_FINGERPRINT_COUNT + 1).getLast());
        assertThat(client.run("SELECT count(*) FROM sales")).containsExactly("33");
    }

    @Test
    void commitsAgainOnceLaterIdsHaveFilledItsBlock() {
        List<String> requestIds = listCollidingIds(RequestFilter.MAX_FINGERPRINT_COUNT + 1);
        TestClient client = sellAndExpire(new VirtualCluster(3), requestIds);

        ExpectedFailure.assertStillFails(
                "the second commit",
                () -> assertThat(catchThrowable(() -> sell(client, requestIds.getFirst())))
                        .as("the error of the second commit")
                        .isNotNull());
    }

    @Test
    void previousClusterVersionKeepsItsOutcome() {
        TestClient client = sellAndExpire(new VirtualCluster(3, 5), List.of("sale"));
        sell(client, "sale");

        assertThat(client.run("SELECT count(*) FROM sales")).containsExactly("2");
    }
}
