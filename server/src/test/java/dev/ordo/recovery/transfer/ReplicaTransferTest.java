package dev.ordo.recovery.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.broadcast.entry.Configuration;
import dev.ordo.broadcast.entry.Entry;
import dev.ordo.broadcast.entry.OrderState;
import dev.ordo.broadcast.entry.View;
import dev.ordo.recovery.TestNetwork;
import dev.ordo.recovery.TestStores;
import dev.ordo.recovery.files.StoreDirectories;
import dev.ordo.recovery.files.ViewHistory;
import dev.ordo.server.TestSites;
import dev.ordo.server.config.SiteConfiguration;
import dev.ordo.storage.persistent.RocksStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A replica that has stopped in view 1 copies a checkpoint of view 2, which has started at seqno 11. */
class ReplicaTransferTest {
    private static final long CHECKPOINT_SEQNO = 20;

    @ParameterizedTest
    @CsvSource({"10, false", "11, true"})
    void keepsItsStoreIfTheCheckpointLacksItsEntries(long appliedSeqno, boolean keepsStore, @TempDir Path directory)
            throws IOException {
        SiteConfiguration configuration = new TestSites(directory.resolve("sites"), 1, Map.of()).getConfiguration(1);
        OrderState appliedState = createState(createEntries(appliedSeqno, Long.MAX_VALUE));
        TestNetwork network = new TestNetwork();
        network.getTransport(2)
                .setBulkHandler(new Donor(
                        new CheckpointSource(),
                        directory.resolve("checkpoints"),
                        TransferSettings.createDefault(1 << 30)));
        CompletableFuture<String> restart = new CompletableFuture<>();

        try (ReplicaTransfer transfer = new ReplicaTransfer(
                configuration, network.getTransport(1), () -> List.of(2), () -> appliedState, restart::complete)) {
            transfer.start("test");
            assertThat(restart).succeedsWithin(TestSites.TIMEOUT);
        }

        assertThat(new StoreDirectories(configuration.getDataDirectory()).isQuarantined())
                .isEqualTo(keepsStore);
    }

    private static List<Entry> createEntries(long lastSeqno, long secondViewSeqno) {
        return LongStream.rangeClosed(1, lastSeqno)
                .mapToObj(seqno -> new Entry(
                        seqno,
                        seqno < secondViewSeqno ? 1 : 2,
                        0,
                        new View(
                                seqno == 1 ? 0 : seqno <= secondViewSeqno ? 1 : 2, 1, List.of(1), View.Reason.STARTUP)))
                .toList();
    }

    private static OrderState createState(List<Entry> entries) {
        OrderState state =
                OrderState.createFounding(new Configuration(1, List.of(new Configuration.Site(1, true, ""))), 0);
        entries.forEach(state::apply);
        return state;
    }

    private static final class CheckpointSource implements Donor.Source {
        @Override
        public String findRefusalReason(int joinerId, boolean isNewTransfer) {
            return null;
        }

        @Override
        public void startVerification() {
            throw new AssertionError("a joiner requests no verification");
        }

        @Override
        public OrderState createCheckpoint(Path directory) throws IOException {
            try (RocksStore store = TestStores.openStore(directory)) {
                TestStores.writeEntry(store, CHECKPOINT_SEQNO);
            }
            List<Entry> entries = createEntries(CHECKPOINT_SEQNO, 11);
            ViewHistory views = ViewHistory.decode(new byte[0]);
            views.recordApplied(entries);
            views.writeTo(directory);
            return createState(entries);
        }
    }
}
