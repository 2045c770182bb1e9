package dev.ordo.changestream.slot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ordo.broadcast.entry.Configuration;
import dev.ordo.changestream.log.SlotTable;
import dev.ordo.changestream.log.StreamLog;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.message.SlotAction;
import dev.ordo.statemachine.version.ClusterVersion;
import dev.ordo.storage.StoreReader;
import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.FutureTask;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

/** The slots of a survivor that lacks commits which their consumers have received. */
class ForcedViewSlotTest {
    private VirtualCluster cluster;
    private TestClient client;

    @Test
    void newCommitsReuseNoPositionOfLostOnes() {
        createSlot(ClusterVersion.SUPPORTED);
        StoreReader state = cluster.getSite(1).store.getWriter();
        long survivorPosition = StreamLog.readEndPosition(state);
        long lostPosition = survivorPosition + 60;
        orderForcedView();
        for (int id = 0; id < 5; id++) {
            client.run("INSERT INTO notes VALUES ($1)", id);
        }
        assertThat(StreamLog.findTransactionStart(state, lostPosition)).isEqualTo(survivorPosition);
        assertThat(StreamLog.isInGap(state, lostPosition)).isTrue();
        assertThat(StreamLog.isInGap(state, survivorPosition)).isFalse();
        assertThat(client.run("SELECT wal_status, safe_wal_size > 4e9 FROM pg_replication_slots"))
                .containsExactly("reserved,true");
    }

    @Test
    void slotsAreDroppedAtAClusterVersionThatReusesPositions() {
        createSlot(3);
        orderForcedView();
        assertThat(client.run("SELECT slot_name FROM pg_replication_slots")).isEmpty();

        cluster.apply(new Message.ChangeSlot(SlotAction.CREATE, "slot", 2, 0));
        cluster.runFor(Duration.ofSeconds(1));
        assertThat(client.run("SELECT slot_name FROM pg_replication_slots")).containsExactly("slot");
    }

    @Test
    void slotThatIsCreatedAgainRefusesAPositionOfTheLostCommits() throws Exception {
        createSlot(3);
        ReplicationSlots slots = cluster.getSite(1).engine.openSlots(client);
        long survivorPosition = slots.readEndPosition();
        long lostPosition = survivorPosition + 60;
        orderForcedView();
        callOnWorker(() -> slots.createSlot("slot", ReplicationSlots.PLUGIN_NAME, false)
                .releaseSlot()
                .join());
        for (int id = 0; id < 5; id++) {
            client.run("INSERT INTO notes VALUES ($1)", id);
        }
        callOnWorker(() -> slots.advanceSlot("slot", survivorPosition));

        assertThatThrownBy(() -> callOnWorker(() -> slots.acquireSlot("slot", lostPosition)))
                .hasMessageContaining("has not sent position=");
        assertThatThrownBy(() -> callOnWorker(() -> slots.advanceSlot("slot", lostPosition)))
                .hasMessageContaining("has not sent position=");
        callOnWorker(
                () -> slots.acquireSlot("slot", survivorPosition).releaseSlot().join());
        long sentPosition = slots.readEndPosition();
        assertThat(callOnWorker(() -> slots.advanceSlot("slot", sentPosition))).isEqualTo(sentPosition);
    }

    @Test
    void finalizationSkipsThePositionsThatAnEarlierForcedViewHasNot() {
        createSlot(3);
        StoreReader state = cluster.getSite(1).store.getWriter();
        long lostPosition = StreamLog.readEndPosition(state) + 60;
        orderForcedView();
        cluster.orderEntry(new Configuration(2, List.of(new Configuration.Site(1, true, "site-1"))));
        cluster.apply(new Message.FinalizeUpgrade(ClusterVersion.SUPPORTED));
        cluster.apply(new Message.ChangeSlot(SlotAction.CREATE, "slot", 2, 0));
        assertThat(SlotTable.read(state).getSlot("slot").confirmedPosition()).isGreaterThan(lostPosition);
    }

    /** Calls action, which waits for ordered messages, while this thread runs the cluster. */
    private <T> T callOnWorker(Callable<T> action) throws Exception {
        FutureTask<T> task = new FutureTask<>(action);
        Thread worker = Thread.ofPlatform().start(task);
        while (!task.isDone()) {
            if (LockSupport.getBlocker(worker) instanceof ForkJoinPool.ManagedBlocker blocker
                    && !blocker.isReleasable()) {
                cluster.runUntil(blocker::isReleasable);
            } else {
                Thread.sleep(1);
            }
        }
        return task.get();
    }

    private void createSlot(int clusterVersion) {
        cluster = new VirtualCluster(1, clusterVersion);
        client = cluster.connect(1);
        client.run("CREATE TABLE notes (id int PRIMARY KEY)");
        client.run("CREATE PUBLICATION everything FOR ALL TABLES");
        cluster.apply(new Message.ChangeSlot(SlotAction.CREATE, "slot", 1, 0));
        client.run("INSERT INTO notes VALUES (-1)");
    }

    private void orderForcedView() {
        cluster.orderForcedView();
        cluster.runFor(Duration.ofSeconds(1));
    }
}
