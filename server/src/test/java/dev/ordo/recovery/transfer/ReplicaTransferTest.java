package dev.ordo.recovery.transfer;

import static dev.ordo.sql.ExpectedFailure.assertStillFails;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.broadcast.entry.Configuration;
import dev.ordo.broadcast.entry.Entry;
import dev.ordo.broadcast.entry.LogPosition;
import dev.ordo.broadcast.entry.OrderState;
import dev.ordo.broadcast.entry.Payload;
import dev.ordo.broadcast.entry.Rejoin;
import dev.ordo.broadcast.entry.View;
import dev.ordo.recovery.TestNetwork;
import dev.ordo.recovery.TestStores;
import dev.ordo.recovery.files.PendingMarker;
import dev.ordo.recovery.files.StoreDirectories;
import dev.ordo.recovery.files.ViewHistory;
import dev.ordo.server.TestSites;
import dev.ordo.server.config.SiteConfiguration;
import dev.ordo.storage.persistent.RocksStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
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
        assertThat(isQuarantinedByCopy(
                        appliedSeqno, new CheckpointSource(createEntries(CHECKPOINT_SEQNO, 11), true), directory))
                .isEqualTo(keepsStore);
    }

    /** Release 0.4.0 sends no history of views. The checkpoint has all of the replica's entries, and ends with a site's restart. */
    @Test
    void replacesItsStoreWithACheckpointOfThePreviousRelease(@TempDir Path directory) throws IOException {
        List<Entry> entries = new ArrayList<>(createEntries(CHECKPOINT_SEQNO - 1, 11));
        entries.add(new Entry(CHECKPOINT_SEQNO, 2, 0, new Rejoin(1, 7)));

        assertThat(isQuarantinedByCopy(10, new CheckpointSource(entries, true), directory.resolve("current")))
                .isFalse();
        boolean isQuarantined =
                isQuarantinedByCopy(10, new CheckpointSource(entries, false), directory.resolve("previous"));

        assertStillFails(
                "isQuarantined",
                () -> assertThat(isQuarantined).as("isQuarantined").isFalse());
    }

    /** Each survivor is the only site of its generation 1, so the two histories have the same view. */
    @ParameterizedTest
    @CsvSource({"1, false", "2, true"})
    void keepsItsStoreIfTheCheckpointIsOfAnotherForcedRecovery(
            int survivorId, boolean keepsStore, @TempDir Path directory) throws IOException {
        CheckpointSource source = new CheckpointSource(createForcedEntries(survivorId, CHECKPOINT_SEQNO), true);

        assertThat(isQuarantinedByCopy(createState(createForcedEntries(1, 10)), source, directory))
                .isEqualTo(keepsStore);
    }

    /** After a reverted disk, the sites can use a view's number again. */
    @Test
    void keepsItsStoreIfALaterCheckpointOfItsViewLacksItsPayload(@TempDir Path directory) throws IOException {
        List<Entry> entries = new ArrayList<>(createEntries(9, Long.MAX_VALUE));
        entries.add(new Entry(10, 1, 0, new Payload(1, 0, 1, false, new byte[1])));
        CheckpointSource source = new CheckpointSource(createEntries(CHECKPOINT_SEQNO, Long.MAX_VALUE), true);

        assertThat(isQuarantinedByCopy(createState(entries), source, directory)).isTrue();
    }

    private static List<Entry> createForcedEntries(int survivorId, long lastSeqno) {
        return LongStream.rangeClosed(1, lastSeqno)
                .mapToObj(seqno -> new Entry(
                        seqno,
                        LogPosition.VIEWS_PER_GENERATION,
                        0,
                        seqno == 1
                                ? new View(0, survivorId, List.of(survivorId), View.Reason.FORCED)
                                : seqno == 2
                                        ? new Configuration(2, List.of(new Configuration.Site(survivorId, true, "")))
                                        : new Rejoin(survivorId, 7)))
                .toList();
    }

    private static boolean isQuarantinedByCopy(long appliedSeqno, CheckpointSource source, Path directory)
            throws IOException {
        return isQuarantinedByCopy(createState(createEntries(appliedSeqno, Long.MAX_VALUE)), source, directory);
    }

    private static boolean isQuarantinedByCopy(OrderState appliedState, CheckpointSource source, Path directory)
            throws IOException {
        SiteConfiguration configuration = new TestSites(directory.resolve("sites"), 1, Map.of()).getConfiguration(1);
        TestNetwork network = new TestNetwork();
        network.getTransport(2)
                .setBulkHandler(
                        new Donor(source, directory.resolve("checkpoints"), TransferSettings.createDefault(1 << 30)));
        CompletableFuture<String> restart = new CompletableFuture<>();

        try (ReplicaTransfer transfer = new ReplicaTransfer(
                configuration,
                network.getTransport(1),
                () -> List.of(2),
                () -> appliedState,
                new PendingMarker(),
                restart::complete)) {
            transfer.start("test");
            assertThat(restart).succeedsWithin(TestSites.TIMEOUT);
        }

        return new StoreDirectories(configuration.getDataDirectory()).isQuarantined();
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

    private record CheckpointSource(List<Entry> entries, boolean hasViewHistory) implements Donor.Source {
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
            if (hasViewHistory) {
                ViewHistory views = ViewHistory.decode(new byte[0]);
                views.recordApplied(entries);
                views.writeTo(directory);
            }
            return createState(entries);
        }
    }
}
