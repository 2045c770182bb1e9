package dev.ordo.transaction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.ordo.session.ClientSessionFactory;
import dev.ordo.session.OutcomeListener;
import dev.ordo.sql.error.SqlException;
import dev.ordo.statemachine.Message;
import dev.ordo.statemachine.SlotTable;
import dev.ordo.storage.Snapshot;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A consumer moves to another site. */
class SlotFailoverTest {
    private final VirtualCluster cluster = new VirtualCluster(1);
    private final VirtualCluster.VirtualSite site = cluster.getSite(1);

    @Test
    void cutOffSiteRefusesAReplicationConnection() {
        site.setCutOff(true);
        cluster.runUntil(() -> !site.engine.isCurrent());
        ClientSessionFactory factory = new ClientSessionFactory(site.engine, new OutcomeListener() {});
        factory.checkReplicationAvailable(Map.of());
        SqlException error =
                TestClient.catchError(() -> factory.checkReplicationAvailable(Map.of("replication", "database")));
        assertThat(error.code()).isEqualTo("57P03");
    }

    @Test
    @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void abandonedSlotIsFreedWhileTheOrderedTimeStandsStill() {
        try (LocalEngine local = LocalEngine.start("password")) {
            await().until(local.getEngine()::isCurrent);
            local.applyMessage(new Message.ChangeSlot(SlotTable.Action.CREATE, "slot", 1, 0));
            local.wallClockOffsetMicros = -TimeUnit.HOURS.toMicros(1);

            ReplicationSlots slots = local.getEngine().openSlots(new SystemClient("consumer"));
            SlotLease lease = slots.acquireSlot("slot");
            try (Snapshot snapshot = slots.acquireSnapshot()) {
                assertThat(lease.readSlot(snapshot).ownerToken()).isNotEqualTo(1);
            }
        }
    }
}
