package dev.ordo.transaction.request;

import static dev.ordo.testkit.TestClient.catchError;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.statemachine.message.Message;
import dev.ordo.testkit.VirtualCluster;
import dev.ordo.testkit.VirtualSession;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An id that is set for the session keeps working until cluster version 5. */
class RequestIdUpgradeTest {
    private static final String SET_ID = "SET ordo.request_id = 'order-1'";
    private static final String SALE = "INSERT INTO sales VALUES (1)";

    private final VirtualCluster cluster = new VirtualCluster(2, 4);
    private final VirtualSession session = new VirtualSession(cluster, 1, "shop");

    @BeforeEach
    void setRequestId() {
        session.queryRows("CREATE TABLE sales (id int)");
        session.queryRows(SET_ID);
    }

    @Test
    void idLastsUntilTheNextUpdate() {
        session.queryRows("TABLE sales");
        session.queryRows(SALE);
        session.queryRows(SALE);
        session.queryRows(SET_ID);
        assertThat(catchError(() -> session.queryRows(SALE)).code()).isEqualTo("OD001");
    }

    @Test
    void idThatWasAcceptedBeforeTheFinalizationIsUsed() {
        cluster.finalizeUpgrade();
        session.queryRows(SALE);
        session.queryRows(SALE);
        assertThat(catchError(() -> session.queryRows(SET_ID + "; " + SALE)).code())
                .isEqualTo("OD001");
        assertThat(catchError(() -> session.queryRows(SET_ID)).code()).isEqualTo("25P01");
    }

    @Test
    void expiredIdFromBeforeTheFinalizationIsUnknown() {
        session.queryRows(SALE);
        cluster.finalizeUpgrade();
        cluster.apply(new Message.SetRequestRetention(10));
        cluster.runFor(Duration.ofSeconds(25));
        assertThat(catchError(() -> session.queryRowsOnWorker("SELECT ordo_resolve_request('order-1')"))
                        .code())
                .isEqualTo("OD003");
    }
}
