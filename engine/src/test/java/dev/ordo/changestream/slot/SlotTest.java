package dev.ordo.changestream.slot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ordo.changestream.log.SlotTable;
import dev.ordo.changestream.log.StreamLog;
import dev.ordo.engine.Engine;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.message.SlotAction;
import dev.ordo.storage.Cursor;
import dev.ordo.storage.MemoryStore;
import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SlotTest {
    private final VirtualCluster cluster = new VirtualCluster(1);
    private final MemoryStore store = cluster.getSite(1).store;
    private final TestClient client = cluster.connect(1);

    @BeforeEach
    void createSlot() {
        client.run("CREATE TABLE notes (body text)");
        client.run("CREATE PUBLICATION everything FOR ALL TABLES");
        cluster.apply(new Message.ChangeSlot(SlotAction.CREATE, "slot", 1, 0));
        client.run("INSERT INTO notes VALUES (repeat('x', 400000))");
    }

    @Test
    void passesToAnotherConsumerOnlyAfterItsLeaseAndThenIgnoresTheFirst() {
        SlotTable.Slot initial = readSlots().getFirst();
        cluster.apply(new Message.ChangeSlot(SlotAction.ACQUIRE, "slot", 2, 0));
        cluster.apply(new Message.ChangeSlot(SlotAction.DROP, "slot", 2, 0));
        assertThat(readSlots()).containsExactly(initial);

        cluster.runFor(Duration.ofMillis(SlotTable.LEASE_MILLIS));
        cluster.apply(new Message.ChangeSlot(SlotAction.ACQUIRE, "slot", 2, 0));
        cluster.apply(new Message.ChangeSlot(SlotAction.RENEW, "slot", 1, Long.MAX_VALUE));
        assertThat(readSlots().getFirst().ownerToken()).isEqualTo(2);
        assertThat(readSlots().getFirst().confirmedPosition()).isEqualTo(initial.confirmedPosition());
    }

    @Test
    void storesOnlyWhatSomeSlotRetains() {
        cluster.apply(new Message.SetStreamRetention(1 << 20));
        cluster.apply(new Message.ChangeSlot(SlotAction.CREATE_TEMPORARY, "abandoned", 2, 0));
        client.run("INSERT INTO notes VALUES ('second')");
        assertThat(countParts()).isEqualTo(2);
        cluster.apply(new Message.ChangeSlot(SlotAction.DROP, "slot", 1, 0));
        assertThat(countParts()).isEqualTo(1);

        cluster.runFor(Duration.ofSeconds(65));
        client.run("INSERT INTO notes VALUES ('third')");
        assertThat(readSlots()).isEmpty();
        assertThat(countParts()).isZero();
    }

    @Test
    void countsOldRowsTowardTheHeapLimit() {
        client.run("INSERT INTO notes VALUES (repeat('x', 900000))");
        cluster.apply(new Message.DeclareHeap(3_000_000));
        assertThatThrownBy(() -> client.run("DELETE FROM notes")).hasMessageContaining("maxWriteSetBytes=1000000");
    }

    @Test
    void restoredStateHasNoSlotAndRepeatsNoPosition() {
        MemoryStore restored = store.copyAt(store.getPublishedSeqno());
        client.run("DELETE FROM notes");
        Engine.refoundState(
                restored, Engine.readOrderState(restored.getWriter()).getConfiguration());
        assertThat(SlotTable.read(restored.getWriter()).getSlots()).isEmpty();
        assertThat(StreamLog.readEndPosition(restored.getWriter()))
                .isGreaterThan(StreamLog.readEndPosition(store.getWriter()));
    }

    private List<SlotTable.Slot> readSlots() {
        return SlotTable.read(store.getWriter()).getSlots();
    }

    private int countParts() {
        int count = 0;
        try (Cursor parts = StreamLog.scanParts(store.getWriter(), 0)) {
            while (parts.next()) {
                count++;
            }
        }
        return count;
    }
}
