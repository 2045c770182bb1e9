package dev.ordo.recovery.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.ordo.broadcast.entry.Configuration;
import dev.ordo.broadcast.entry.OrderState;
import dev.ordo.broadcast.site.BroadcastStatus;
import dev.ordo.broadcast.site.BroadcastStatus.Participation;
import dev.ordo.broadcast.site.BroadcastStatus.PeerStatus;
import dev.ordo.recovery.TestNetwork;
import dev.ordo.recovery.TestStores;
import dev.ordo.recovery.api.RecoveryHost;
import dev.ordo.recovery.files.CheckpointFile;
import dev.ordo.recovery.files.FileFaults;
import dev.ordo.recovery.files.PendingMarker;
import dev.ordo.recovery.files.StoreDirectories;
import dev.ordo.recovery.startup.StoreWithLog;
import dev.ordo.recovery.verification.StateChecksum;
import dev.ordo.recovery.verification.StoreRepair;
import dev.ordo.storage.persistent.RocksStore;
import dev.ordo.transport.BulkTransport;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Copies real checkpoints between a joiner and three donors, with faults. Site 1 is the nearest and the sequencer. */
class StateTransferTest {
    private static final List<Integer> DONOR_IDS = List.of(1, 2, 3);
    private static final Duration TEST_TIMEOUT = Duration.ofSeconds(60);
    private static final TransferSettings SETTINGS =
            new TransferSettings(1L << 30, 1, Duration.ofSeconds(3), Duration.ofMillis(50));
    private static final Configuration CONFIGURATION =
            new Configuration(1, List.of(new Configuration.Site(1, true, "")));

    @TempDir
    Path directory;

    private final TestNetwork network = new TestNetwork();
    private final List<RocksStore> donorStores = new ArrayList<>();
    private final List<TestJoiner> joiners = new ArrayList<>();
    private final List<Integer> servingSiteIds = new CopyOnWriteArrayList<>();
    private final Map<Integer, String> refusalReasons = new ConcurrentHashMap<>();
    private final AtomicInteger chunkCount = new AtomicInteger();
    private volatile int extraFileBytes;
    private StateChecksum expectedChecksum;

    @BeforeEach
    void startDonors() {
        for (int siteId : DONOR_IDS) {
            StoreDirectories directories = getDirectories(siteId);
            RocksStore store = TestStores.createStore(directories.getStore());
            donorStores.add(store);
            Donor.Source source = new Donor.Source() {
                @Override
                public String findRefusalReason(int joinerId, boolean isNewTransfer) {
                    return refusalReasons.get(siteId);
                }

                @Override
                public void startVerification() {
                    throw new AssertionError("a joiner requests no verification");
                }

                @Override
                public OrderState createCheckpoint(Path checkpointDirectory) throws IOException {
                    servingSiteIds.add(siteId);
                    long seqno = store.createCheckpoint(checkpointDirectory);
                    if (extraFileBytes > 0) {
                        Files.write(checkpointDirectory.resolve("extra"), new byte[extraFileBytes]);
                    }
                    return OrderState.createFounding(CONFIGURATION, seqno);
                }
            };
            network.getTransport(siteId).setBulkHandler(new Donor(source, directories.getCheckpoints(), SETTINGS));
        }
        expectedChecksum = TestStores.computeChecksum(donorStores.getFirst());
    }

    @AfterEach
    void checkDonorsReleaseCheckpoints() {
        joiners.forEach(joiner -> joiner.joiner.close());
        awaitCheckpointsReleased();
        donorStores.forEach(RocksStore::close);
    }

    @Test
    void copiesFromTheNearestSiteThatIsNotTheSequencer() throws IOException {
        startJoiner(4).checkInstalled();
        assertThat(servingSiteIds).containsExactly(2);
    }

    @Test
    void installsCopyWhoseRenameWasNotSynced() throws IOException {
        TestJoiner joiner = createJoiner(4);
        donorStores.getFirst().createCheckpoint(getDirectories(4).getReceived());

        joiner.joiner.requireTransfer("test");

        joiner.checkInstalled();
        assertThat(servingSiteIds).isEmpty();
    }

    @Test
    void oneFailedSyncEndsTheDownload() throws IOException {
        extraFileBytes = 5 << 20;
        BulkTransport transport = network.getTransport(4);
        try (TransferChannel control = new TransferChannel(transport.openChannel(2, TEST_TIMEOUT), TEST_TIMEOUT)) {
            control.send(new TransferMessage.OpenCheckpoint());
            try (CheckpointDownload download = new CheckpointDownload(
                    transport,
                    2,
                    control.receive(TransferMessage.Manifest.class),
                    getDirectories(4).getIncoming(),
                    SETTINGS)) {
                AtomicBoolean hasFailed = new AtomicBoolean();
                download.chunkSyncer = _ -> {
                    if (!hasFailed.getAndSet(true)) {
                        throw new IOException("Input/output error");
                    }
                };
                download.start();
                assertThatThrownBy(() -> {
                            while (!download.awaitCompletion(Duration.ofMillis(100))) {
                                control.send(new TransferMessage.KeepAlive());
                                control.receive(TransferMessage.KeepAlive.class);
                            }
                        })
                        .hasMessageContaining("Input/output error");
            }
        }
    }

    @Test
    void resumesAfterEachFailedSyncOrRename() throws Exception {
        assertThat(FileFaults.failEachOperation(
                        Transfer.class, FileFaults.ENOSPC, Files.createDirectory(directory.resolve("faults"))))
                .contains("fsync /incoming/partial-.sst", "fsync /incoming", "rename /received", "fsync ");
    }

    @Test
    void replacesWrongStoreAfterEachFailedSyncOrRename() throws Exception {
        assertThat(FileFaults.failEachOperation(
                        Quarantine.class, FileFaults.ENOSPC, Files.createDirectory(directory.resolve("faults"))))
                .contains("fsync /quarantine.new", "rename /quarantine", "fsync ");
    }

    /** All runs share the donors. */
    public static final class Transfer implements FileFaults.Scenario {
        private final StateTransferTest test = new StateTransferTest();

        @Override
        public void run(Path directory, FileFaults faults) throws Exception {
            if (test.directory == null) {
                test.directory = directory.resolveSibling("sites");
                test.startDonors();
            }
            Path dataDirectory = test.getDirectories(4).dataDirectory();
            TestJoiner joiner = test.createJoiner(4);
            faults.runWithFault(dataDirectory, () -> {
                joiner.joiner.requireTransfer("test");
                joiner.waitForRestartRequest();
            });
            joiner.checkInstalled();
            joiner.joiner.close();
            StoreDirectories.deleteRecursively(dataDirectory);
        }
    }

    public static final class Quarantine implements FileFaults.Scenario {
        @Override
        public void run(Path directory, FileFaults faults) throws Exception {
            StateTransferTest test = new StateTransferTest();
            test.directory = directory;
            StoreDirectories directories = test.getDirectories(4);
            TestJoiner host = test.createJoiner(4);
            try (StoreRepair repair = new StoreRepair(
                    4,
                    host,
                    directories,
                    new PendingMarker(),
                    test.network.getTransport(4),
                    SETTINGS,
                    _ -> new CompletableFuture<>(),
                    () -> {})) {
                faults.runWithFault(directories.dataDirectory(), () -> {
                    repair.replaceStore("its rows differ");
                    host.waitForRestartRequest();
                });
            }
            assertThat(directories.getQuarantineMarker()).hasContent("its rows differ");
        }
    }

    @Test
    void resumesAfterCorruptChunks() throws IOException {
        interceptChunks((_, chunk) -> {
            chunk[100] ^= (byte) (chunkCount.get() % 6 == 0 ? 1 : 0);
            return chunk;
        });
        startJoiner(4).checkInstalled();
        assertThat(chunkCount).hasValueGreaterThan(12);
        assertThat(servingSiteIds).containsExactly(2);
    }

    @Test
    void switchesDonorWhenItDies() throws IOException {
        network.interceptor = (siteId, message) -> {
            if (siteId == 2 && chunkCount.incrementAndGet() > 12) {
                throw new IOException("connection reset");
            }
            return message;
        };
        startJoiner(4).checkInstalled();
        assertThat(servingSiteIds).containsExactly(2, 3);
    }

    @Test
    void switchesDonorWhenItIsCutOff() throws IOException {
        network.interceptor = (siteId, message) -> siteId == 2 && chunkCount.incrementAndGet() > 5 ? null : message;
        startJoiner(4).checkInstalled();
        assertThat(servingSiteIds).containsExactly(2, 3);
    }

    @Test
    void discardsTheCopyOfADonorThatFindsItsStateWrong() throws IOException {
        interceptChunks((_, chunk) -> {
            refusalReasons.put(2, "its state differs");
            return chunk;
        });
        startJoiner(4).checkInstalled();
        assertThat(servingSiteIds).containsExactly(2, 3);
    }

    @Test
    void rejectsAFileThatIsDamagedOnTheDonorsDisk() throws IOException {
        Path largestFile = CheckpointFile.listDirectory(getDirectories(2).getStore()).stream()
                .max(Comparator.comparingLong(file -> file.toFile().length()))
                .orElseThrow();
        try (RandomAccessFile file = new RandomAccessFile(largestFile.toFile(), "rw")) {
            file.seek(100_000);
            file.writeLong(0);
        }
        startJoiner(4).checkInstalled();
        assertThat(servingSiteIds).containsExactly(2, 3);
    }

    @Test
    void keepsCompletedFilesWhenTheJoinerRestarts() throws IOException {
        interceptChunks((_, chunk) -> chunkCount.get() > 12 ? null : chunk);
        TestJoiner first = startJoiner(4);
        await().atMost(TEST_TIMEOUT).until(() -> chunkCount.get() > 12);
        first.joiner.close();
        assertThat(getDirectories(4).getReceived()).doesNotExist();
        awaitCheckpointsReleased();

        AtomicLong copiedBytes = new AtomicLong();
        interceptChunks((_, chunk) -> {
            copiedBytes.addAndGet(chunk.length);
            return chunk;
        });
        startJoiner(4).checkInstalled();
        assertThat(copiedBytes).hasValueLessThan(TestStores.ENTRY_BYTES * 3L / 2);
    }

    @Test
    void takesANewerCheckpointWhenTheLogsMovePastTheCopy() throws IOException {
        TestJoiner joiner = createJoiner(4);
        interceptChunks((_, chunk) -> {
            if (chunkCount.get() == 3) {
                joiner.joiner.requireTransfer("the logs have moved on");
            }
            return chunk;
        });
        joiner.joiner.requireTransfer("test");
        joiner.checkInstalled();
        assertThat(joiner.beginCount).hasValue(2);
    }

    @Test
    void servesTwoJoinersAtOnce() throws IOException {
        TestJoiner first = startJoiner(4);
        TestJoiner second = startJoiner(5);
        first.checkInstalled();
        second.checkInstalled();
    }

    @Test
    void reportsATooSmallDiskBeforeCopying() throws IOException {
        interceptChunks((_, chunk) -> chunk);
        TestJoiner joiner = createJoiner(4);
        joiner.usableBytes = 1 << 20;
        joiner.joiner.requireTransfer("test");
        await().atMost(TEST_TIMEOUT)
                .untilAsserted(() -> assertThat(joiner.joiner.getProgress().lastError())
                        .contains("too small", "usableBytes=1048576"));
        assertThat(chunkCount).hasValue(0);
        assertThat(joiner.beginCount).hasValue(0);
        joiner.usableBytes = Long.MAX_VALUE / 2;
        joiner.checkInstalled();
    }

    @Test
    void deletesOutdatedRowsOnlyIfThatMakesRoom() throws IOException {
        Path store = getDirectories(4).getStore();
        TestStores.createStore(store).close();
        Path backup = Files.createDirectory(directory.resolve("backup"));
        for (Path file : CheckpointFile.listDirectory(store)) {
            Files.createLink(backup.resolve(file.getFileName()), file);
        }
        TestJoiner joiner = new TestJoiner(4);
        joiners.add(joiner);
        joiner.usableBytes = (256L << 20) + TestStores.ENTRY_BYTES;
        joiner.joiner.requireTransfer("test");
        await().atMost(TEST_TIMEOUT)
                .until(() -> joiner.joiner.getProgress().lastError().contains("too small"));
        assertThat(joiner.isRestartRequested).isFalse();

        StoreDirectories.deleteRecursively(backup);

        await().atMost(TEST_TIMEOUT).until(() -> joiner.isRestartRequested);
        assertThat(new StoreWithLog(getDirectories(4).dataDirectory()).prepareStore())
                .doesNotExist();
    }

    @Test
    void finishesAnInstallationThatWasInterruptedWhileDeletingTheOldStore() throws IOException {
        TestJoiner joiner = startJoiner(4);
        await().atMost(TEST_TIMEOUT).until(() -> joiner.isRestartRequested);
        Files.delete(getDirectories(4).getStore().resolve("CURRENT"));
        joiner.checkInstalled();
    }

    private void awaitCheckpointsReleased() {
        for (int siteId : DONOR_IDS) {
            Path checkpoints = getDirectories(siteId).getCheckpoints();
            await().atMost(TEST_TIMEOUT)
                    .until(() -> !Files.exists(checkpoints)
                            || CheckpointFile.listDirectory(checkpoints).isEmpty());
        }
    }

    private void interceptChunks(TestNetwork.Interceptor interceptor) {
        network.interceptor = (siteId, message) -> {
            if (message.length < 50_000) {
                return message;
            }
            chunkCount.incrementAndGet();
            return interceptor.interceptMessage(siteId, message);
        };
    }

    private StoreDirectories getDirectories(int siteId) {
        return new StoreDirectories(directory.resolve("site-" + siteId));
    }

    private TestJoiner createJoiner(int siteId) throws IOException {
        TestStores.openStore(new StoreWithLog(getDirectories(siteId).dataDirectory()).prepareStore())
                .close();
        joiners.add(new TestJoiner(siteId));
        return joiners.getLast();
    }

    private TestJoiner startJoiner(int siteId) throws IOException {
        TestJoiner joiner = createJoiner(siteId);
        joiner.joiner.requireTransfer("test");
        return joiner;
    }

    private final class TestJoiner implements RecoveryHost {
        final int siteId;
        final Joiner joiner;
        final AtomicInteger beginCount = new AtomicInteger();
        volatile long usableBytes = Long.MAX_VALUE / 2;
        volatile boolean isRestartRequested;

        TestJoiner(int siteId) {
            this.siteId = siteId;
            this.joiner =
                    new Joiner(this, network.getTransport(siteId), getDirectories(siteId), SETTINGS, _ -> usableBytes);
        }

        void waitForRestartRequest() {
            await().atMost(TEST_TIMEOUT).pollInterval(Duration.ofMillis(10)).until(() -> isRestartRequested);
        }

        void checkInstalled() throws IOException {
            waitForRestartRequest();
            try (RocksStore store =
                    TestStores.openStore(new StoreWithLog(getDirectories(siteId).dataDirectory()).prepareStore())) {
                assertThat(store.getPublishedSeqno()).isEqualTo(TestStores.ENTRY_COUNT);
                assertThat(TestStores.computeChecksum(store)).isEqualTo(expectedChecksum);
            }
        }

        @Override
        public BroadcastStatus getBroadcastStatus() {
            List<PeerStatus> peers = DONOR_IDS.stream()
                    .map(id -> new PeerStatus(
                            id, true, 0, id * 1000L, Participation.ACTIVE, false, false, 1, 2, 2, false, false))
                    .toList();
            return new BroadcastStatus(
                    siteId,
                    Participation.STATE_TRANSFER,
                    1,
                    1,
                    true,
                    true,
                    false,
                    false,
                    false,
                    false,
                    CONFIGURATION,
                    0,
                    0,
                    0,
                    0,
                    2,
                    0,
                    peers,
                    List.of(),
                    null);
        }

        @Override
        public long takeCommitLatencyNanos() {
            return 0;
        }

        @Override
        public CompletableFuture<Void> protectStableEntries(
                long checkpointSeqno, Predicate<OrderState> mayLackEntries) {
            return CompletableFuture.completedFuture(null);
        }

        @Override
        public void beginStateTransfer(OrderState checkpoint) {
            assertThat(checkpoint.getSeqno()).isEqualTo(TestStores.ENTRY_COUNT);
            beginCount.incrementAndGet();
        }

        @Override
        public void proposeConfiguration(Configuration configuration) {
            throw new AssertionError("a joiner does not change the configuration");
        }

        @Override
        public void forceConfiguration(Set<Integer> survivorSiteIds) {
            throw new AssertionError("a joiner does not change the configuration");
        }

        @Override
        public void requestRestart(String reason) {
            isRestartRequested = true;
        }
    }
}
