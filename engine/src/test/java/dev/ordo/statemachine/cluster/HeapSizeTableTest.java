package dev.ordo.statemachine.cluster;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.message.MessageCodec;
import dev.ordo.storage.Snapshot;
import dev.ordo.testkit.VirtualCluster;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeapSizeTableTest {
    @ParameterizedTest
    @CsvSource({"400, 400", "200 400, 200", "200 200 400, 200", "400 200 400, 400", "400 200 400 200 300, 300"})
    void donorHeapExistsInEveryQuorum(String declaredMegabytes, long expectedMegabytes) {
        String[] sizes = declaredMegabytes.split(" ", -1);
        VirtualCluster cluster = new VirtualCluster(sizes.length);
        cluster.settle();
        for (int index = 0; index < sizes.length; index++) {
            Message declaration = new Message.DeclareHeap(Long.parseLong(sizes[index]) << 20);
            cluster.getSite(index + 1).submit(MessageCodec.encodeBatch(0, MessageCodec.encodeMessage(declaration)));
        }
        cluster.settle();

        try (Snapshot state = cluster.getSite(1).store.acquireSnapshot()) {
            assertThat(HeapSizeTable.getQuorumHeapBytes(
                            state,
                            requireNonNull(ClusterRecord.readOrderState(state)).getConfiguration()))
                    .isEqualTo(expectedMegabytes << 20);
        }
    }
}
