package dev.ordo.transaction;

import static dev.ordo.statemachine.ClusterRecord.SUPPORTED_VERSION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.statemachine.Message;
import dev.ordo.statemachine.MessageCodec;
import org.junit.jupiter.api.Test;

/** The site applies what a later release has written, as it does after a rollback. */
class UpgradeTest {
    private static final Message LATER_LEASE = new Message.Lease(0, SUPPORTED_VERSION + 1, 0, 0, false, false, 0);
    private static final Message FINALIZATION = new Message.FinalizeUpgrade(SUPPORTED_VERSION + 1);

    private final VirtualCluster cluster = new VirtualCluster(1);

    private int applyMessages(Message... messages) {
        ByteWriter batch = new ByteWriter();
        for (Message message : messages) {
            batch.writeBytes(MessageCodec.encodeMessage(message).toByteArray());
        }
        cluster.getSite(1).submit(MessageCodec.encodeBatch(0, batch));
        cluster.settle();
        return cluster.getSite(1).engine.getClusterVersion();
    }

    @Test
    void keepsTheVersionUntilTheUpgradeIsFinalized() {
        assertThat(applyMessages(LATER_LEASE)).isEqualTo(SUPPORTED_VERSION);
    }

    @Test
    void refusesAVersionThatASiteDoesNotSupport() {
        assertThat(applyMessages(FINALIZATION)).isEqualTo(SUPPORTED_VERSION);
    }

    @Test
    void stopsAtTheFinalizationOfALaterVersion() {
        assertThatThrownBy(() -> applyMessages(LATER_LEASE, FINALIZATION))
                .hasMessageContainingAll("clusterVersion=" + (SUPPORTED_VERSION + 1), "upgrade this site");
    }
}
