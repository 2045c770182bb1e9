package dev.ordo.changestream.slot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.ordo.changestream.log.SlotTable;
import dev.ordo.changestream.log.StreamLog;
import dev.ordo.session.ClientSessionFactory;
import dev.ordo.session.tracking.OutcomeListener;
import dev.ordo.sql.error.SqlException;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.message.SlotAction;
import dev.ordo.storage.Snapshot;
import dev.ordo.testkit.LocalEngine;
import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import dev.ordo.transaction.client.SystemClient;
import java.time.Duration;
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
    void confirmationIsStoredWithinARoundTrip() {
        long position = confirmNewTransaction();
        cluster.settle();
        assertThat(readConfirmedPosition()).isEqualTo(position);
    }

    @Test
    void confirmationSurvivesAFailureOfItsSiteAfterFiveMilliseconds() {
        long position = confirmNewTransaction();
        cluster.runFor(Duration.ofMillis(5));
        site.setCutOff(true);
        cluster.settle();
        site.endEpoch();
        site.restartAt(site.store.getPublishedSeqno());
        site.setCutOff(false);
        cluster.settle();
        assertThat(readConfirmedPosition()).isEqualTo(position);
    }

    /** The limit of at-least-once delivery: the protocol does not acknowledge a confirmation. */
    @Test
    void confirmationThatNeverLeftItsSiteIsLost() {
        long position = confirmNewTransaction();
        site.setCutOff(true);
        cluster.settle();
        site.endEpoch();
        site.restartAt(site.store.getPublishedSeqno());
        assertThat(readConfirmedPosition()).isLessThan(position);
    }

    private long confirmNewTransaction() {
        TestClient client = cluster.connect(1);
        client.run("CREATE PUBLICATION everything FOR ALL TABLES");
        SlotLease lease = new SlotLease(site.engine.getSlotServices(), "slot", false, 1);
        cluster.apply(lease.createMessage(SlotAction.CREATE));
        client.run("CREATE TABLE notes AS SELECT 1 AS id");
        long position = StreamLog.readEndPosition(site.store.getWriter());
        lease.confirmPosition(position);
        return position;
    }

    private long readConfirmedPosition() {
        return SlotTable.read(site.store.getWriter()).getSlot("slot").confirmedPosition();
    }

    @Test
    @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void abandonedSlotIsFreedWhileTheOrderedTimeStandsStill() {
        try (LocalEngine local = LocalEngine.start("password")) {
            await().until(local.getEngine()::isCurrent);
            local.applyMessage(new Message.ChangeSlot(SlotAction.CREATE, "slot", 1, 0));
            local.wallClockOffsetMicros = -TimeUnit.HOURS.toMicros(1);

            ReplicationSlots slots = local.getEngine().openSlots(new SystemClient("consumer"));
            SlotLease lease = slots.acquireSlot("slot", 0);
            try (Snapshot snapshot = slots.acquireSnapshot()) {
                assertThat(lease.readSlot(snapshot).ownerToken()).isNotEqualTo(1);
            }
        }
    }

    @Test
    @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void consumerThatStartsAsItsSiteIsCutOffGetsAConnectionError() {
        try (LocalEngine local = LocalEngine.start("password")) {
            await().until(local.getEngine()::isCurrent);
            local.applyMessage(new Message.ChangeSlot(SlotAction.CREATE, "slot", 1, 0));
            ReplicationSlots slots = local.getEngine().openSlots(new SystemClient("consumer"));
            local.dropsPayloads = true;

            assertThat(TestClient.catchError(() -> slots.acquireSlot("slot", 0)).code())
                    .isEqualTo("57P03");
        }
    }
}
