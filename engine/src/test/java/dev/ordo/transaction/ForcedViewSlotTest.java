package dev.ordo.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.broadcast.View;
import dev.ordo.statemachine.ClusterRecord;
import dev.ordo.statemachine.Message;
import dev.ordo.statemachine.SlotTable;
import dev.ordo.statemachine.StreamLog;
import dev.ordo.storage.StoreReader;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The slots of a survivor that lacks commits which their consumers have received. */
class ForcedViewSlotTest {
    private VirtualCluster cluster;
    private TestClient client;

    @Test
    void newCommitsReuseNoPositionOfLostOnes() {
        createSlot(ClusterRecord.SUPPORTED_VERSION);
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

        cluster.apply(new Message.ChangeSlot(SlotTable.Action.CREATE, "slot", 2, 0));
        cluster.runFor(Duration.ofSeconds(1));
        assertThat(client.run("SELECT slot_name FROM pg_replication_slots")).containsExactly("slot");
    }

    private void createSlot(int clusterVersion) {
        cluster = new VirtualCluster(1, clusterVersion);
        client = cluster.connect(1);
        client.run("CREATE TABLE notes (id int PRIMARY KEY)");
        client.run("CREATE PUBLICATION everything FOR ALL TABLES");
        cluster.apply(new Message.ChangeSlot(SlotTable.Action.CREATE, "slot", 1, 0));
        client.run("INSERT INTO notes VALUES (-1)");
    }

    private void orderForcedView() {
        cluster.orderEntry(new View(0, 1, List.of(1), View.Reason.FORCED));
        cluster.runFor(Duration.ofSeconds(1));
    }
}
