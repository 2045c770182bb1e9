package dev.ordo.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import dev.ordo.broadcast.entry.Entry;
import dev.ordo.broadcast.entry.OrderState;
import dev.ordo.broadcast.entry.Payload;
import dev.ordo.broadcast.entry.Rejoin;
import dev.ordo.broadcast.log.Vote;
import dev.ordo.log.LogReader;
import dev.ordo.log.SegmentedLog;
import dev.ordo.log.StateFile;
import dev.ordo.recovery.backup.Backup;
import dev.ordo.recovery.files.StoreDirectories;
import dev.ordo.recovery.startup.OfflineSite;
import dev.ordo.recovery.startup.StoreWithLog;
import dev.ordo.recovery.startup.TestStarts;
import dev.ordo.recovery.startup.UnreadableStore;
import dev.ordo.server.config.ClusterInitializer;
import dev.ordo.server.config.DataDirectory;
import dev.ordo.server.config.SiteAddress;
import dev.ordo.server.status.SiteState;
import dev.ordo.server.status.SiteStatus;
import dev.ordo.storage.StorageException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** Real sites in this process, with damaged, outdated or failing data directories. */
class SiteFaultTest {
    private interface DiskFault {
        void inject() throws IOException;
    }

    @TempDir
    Path directory;

    private TestSites sites;

    @AfterEach
    void stopSites() throws IOException {
        if (sites != null) {
            sites.close();
        }
    }

    @Test
    void firstSiteOfGrownClusterReplacesStoreWithDamagedMetadata() throws Exception {
        startSites(1);
        addVoters(2, 3);
        Path store = getDataDirectory(1).resolve("store");
        assertThatStoreIsReplaced(1, () -> Files.writeString(store.resolve("CURRENT"), "MANIFEST-999999\n"));
        assertThatStoreIsReplaced(1, () -> Files.writeString(store.resolve("ORIGIN"), "damaged"));
    }

    @Test
    void firstSiteOfGrownClusterDiscardsItsFoundingDirectory() throws Exception {
        sites = new TestSites(directory, 1, Map.of());
        RestoredDiskTest.copyFiles(getDataDirectory(1), directory.resolve("image"));
        sites.startAll();
        execute(1, "CREATE TABLE seats (id int)");
        addVoters(2, 3);
        assertThatStoreIsReplaced(1, () -> restoreImage(1));
        assertThat(getDataDirectory(2).resolve("discarded")).doesNotExist();
    }

    @Test
    void formerOnlyVoterDoesNotVoteAlone() throws Exception {
        sites = new TestSites(directory, 1, Map.of("broadcast.failure_timeout", "200ms"));
        RestoredDiskTest.copyFiles(getDataDirectory(1), directory.resolve("image"));
        sites.startAll();
        sites.addSite(2);
        sites.stopSite(1);
        restoreImage(1);
        sites.startSite(1);
        assertThatSite1KeepsWaiting();
        recoverMajority(1);
    }

    @Test
    void trustsOnlyCopyOfLastCleanStop() throws Exception {
        startSites(1);
        sites.stopSite(1);
        RestoredDiskTest.copyFiles(getDataDirectory(1), directory.resolve("image"));
        restoreImage(1);
        RestoredDiskTest.copyFiles(getDataDirectory(1), directory.resolve("image"));
        sites.startAll();

        sites.stopSite(1);
        restoreImage(1);
        sites.startSite(1);
        assertThat(Vote.decode(StateFile.read(getDataDirectory(1).resolve("vote"))
                                .bytes())
                        .isSuspect())
                .isTrue();
    }

    @Test
    void lastSiteOfShrunkenClusterKeepsItsDamagedStore() throws Exception {
        startSites(2);
        execute(1, "SELECT ordo_remove_site(2)");
        sites.stopSite(2);
        sites.stopSite(1);
        Files.delete(getDataDirectory(1).resolve("store/CURRENT"));
        assertThatThrownBy(() -> sites.startSite(1)).isInstanceOf(StorageException.class);
        assertThat(getDataDirectory(1).resolve("quarantine")).doesNotExist();
        assertThat(getDataDirectory(1).resolve("store")).isDirectoryContaining("glob:**.sst");
    }

    @Test
    void reusedFoundingDirectoryWaitsForAllVoters() throws Exception {
        sites = new TestSites(directory, 3, Map.of("broadcast.failure_timeout", "200ms"));
        RestoredDiskTest.copyFiles(getDataDirectory(1), directory.resolve("image"));
        sites.startSite(1);
        sites.stopSite(1);
        restoreImage(1);
        sites.startSite(1);
        sites.startSite(3);
        assertThatSite1KeepsWaiting();
        sites.startAll();
    }

    @Test
    void absentSiteCopiesFromSitesThatWereAddedMeanwhile() throws Exception {
        startSites(3);
        sites.stopSite(3);
        executeWithRetries(1, "INSERT INTO seats VALUES (1)");
        addVoters(4, 5);
        sites.stopSite(1);
        sites.stopSite(2);
        sites.startSite(3);
        waitUntil(() -> getStatus(3).sites().size() == 5 && getStatus(3).state() != SiteState.STATE_TRANSFER);
    }

    @Test
    void copiesRowsIfLastLogSegmentOfPeerIsUnreadable() throws Exception {
        startSites(3);
        sites.stopSite(3);
        executeWithRetries(1, "INSERT INTO seats VALUES (1)");
        sites.stopSite(2);
        sites.stopSite(1);
        sites.startSite(1);
        for (Path file : MoreFiles.listFiles(getDataDirectory(1).resolve("log"))) {
            if (file.getFileName().toString().startsWith("segment-")) {
                Files.write(file, new byte[0]);
            }
        }
        long seqno = getStatus(1).appliedSeqno();
        sites.startSite(3);
        waitUntil(() -> getStatus(3).appliedSeqno() >= seqno
                && Files.exists(getDataDirectory(3).resolve("store/ORIGIN")));
    }

    @Test
    void keepsEntriesOfEarlierRunThatTheOrderReplaces() throws Exception {
        startSites(3);
        for (int siteId = 3; siteId >= 1; siteId--) {
            sites.stopSite(siteId);
        }
        appendPayloadToLog(1);
        sites.startSite(2);
        sites.startSite(3);
        sites.waitForState(2, SiteState.ACTIVE);
        sites.startAll();
        assertThat(getDataDirectory(1).resolve("dropped-entries")).isDirectoryRecursivelyContaining("glob:**.order");
    }

    @Test
    void quarantinesStoreAtSecondReadError() throws Exception {
        startSites(3);
        sites.getServer(3).handleFailure(createIoError("While pread offset 4096 len 4096"));
        sites.waitForState(3, SiteState.DISK_FAILED);
        sites.waitForState(3, SiteState.ACTIVE);
        assertThat(getDataDirectory(3).resolve("discarded")).doesNotExist();

        sites.getServer(3).handleFailure(createIoError("While pread offset 4096 len 4096"));
        waitUntil(() -> Files.exists(getDataDirectory(3).resolve("discarded")));
        executeWithRetries(3, "INSERT INTO seats VALUES (1)");
    }

    @Test
    void keepsQuarantineWhileSiteConnectsToWorkingMajority() throws Exception {
        startSites(3);
        sites.stopSite(3);
        executeWithRetries(1, "INSERT INTO seats VALUES (1)");
        try (DataDirectory data = DataDirectory.open(sites.getConfiguration(3))) {
            new UnreadableStore(data).beginQuarantine("test");
        }
        sites.startSite(3);
        sites.waitForState(3, SiteState.ACTIVE);
        waitUntil(() -> Files.exists(getDataDirectory(3).resolve("discarded")));
    }

    @Test
    void returnsToReadableStoreIfNoMajorityWorks() throws Exception {
        startSites(1);
        sites.stopSite(1);
        sites.startAll();
        sites.stopSite(1);
        try (SegmentedLog log = SegmentedLog.open(getDataDirectory(1).resolve("log"), 1 << 20)) {
            assertThat(log.trimPrefix(Long.MAX_VALUE - 1, 0)).isTrue();
        }
        try (DataDirectory data = DataDirectory.open(sites.getConfiguration(1))) {
            new UnreadableStore(data).beginQuarantine("test");
        }
        sites.startAll();
        execute(1, "SELECT * FROM seats");
    }

    @Test
    void suspectDiskSupersedesRecordOfLastRun() throws Exception {
        startSites(1);
        sites.stopSite(1);
        MoreFiles.deleteRecursively(getDataDirectory(1));
        sites.startSite(1);
        sites.stopSite(1);
        assertThat(TestStarts.startAndStop(sites.getConfiguration(1))
                        .lastRunVerdict()
                        .provesRollback())
                .isFalse();
    }

    @Test
    void repeatsRestartUntilWritesSucceed() throws Exception {
        startSites(1);
        Path obstacle = failRestart();
        Files.delete(obstacle);
        executeWithRetries(1, "INSERT INTO seats VALUES (1)");
    }

    @Test
    void survivesStoreFailureDuringStart() throws Exception {
        startSites(1);
        Path obstacle = failRestart();
        sites.getServer(1).handleFailure(createIoError("While appending to file"));
        assertThat(sites.getServer(1).getFailure()).isNotDone();
        Files.delete(obstacle);
    }

    @Test
    void servesLaterRestartsAfterFailureThatRacesWithStart() throws Exception {
        startSites(1);
        SiteServer server = sites.getServer(1);
        Node firstRun = server.site;
        AtomicBoolean isRaceArmed = new AtomicBoolean();
        AtomicReference<Node> secondRun = new AtomicReference<>();
        // The handler asks for this message after it has read the start count, and before it requests the restart.
        StorageException failure = new StorageException(
                "test", new RocksDBException("", new Status(Status.Code.IOError, Status.SubCode.None, "")) {
                    @Override
                    public String getMessage() {
                        if (isRaceArmed.getAndSet(false)) {
                            server.handleFailure(createIoError("While appending to file"));
                            secondRun.set(waitForRunAfter(server, firstRun));
                        }
                        return "While appending to file";
                    }
                });
        isRaceArmed.set(true);
        server.handleFailure(failure);
        assertThat(secondRun.get()).isNotNull();

        server.handleFailure(createIoError("While appending to file"));

        waitForRunAfter(server, secondRun.get());
        executeWithRetries(1, "INSERT INTO seats VALUES (1)");
    }

    @Test
    void copiesRowsPastEntryThatExceedsItsHeap() throws Exception {
        startSites(3);
        executeWithRetries(1, "CREATE TABLE IF NOT EXISTS notes (id int PRIMARY KEY, body text)");
        Site firstRun = (Site) sites.getServer(3).site;
        firstRun.pipeline.heapBytes = 100_000;

        executeWithRetries(1, "INSERT INTO notes VALUES (1, repeat('x', 200000)) ON CONFLICT DO NOTHING");

        waitForRunAfter(sites.getServer(3), firstRun);
        assertThat(getDataDirectory(3).resolve("store/ORIGIN")).exists();
        executeWithRetries(3, "SELECT 1 / count(*) FROM notes WHERE length(body) = 200000");
    }

    @Test
    void keptStoreStartsAlthoughCopyHadResetTheLog() throws Exception {
        startSites(1);
        sites.stopSite(1);
        new StoreDirectories(getDataDirectory(1)).quarantineStore("test");
        try (SegmentedLog log = SegmentedLog.open(getDataDirectory(1).resolve("log"), 1 << 20)) {
            log.reset(
                    100_001,
                    OrderState.createFounding(
                                    ClusterInitializer.createMembership(
                                            sites.getConfiguration(1).getSites()),
                                    100_000)
                            .encode());
        }
        OfflineSite.keepStore(sites.getConfiguration(1));
        sites.startSite(1);
        recoverMajority(1);
        execute(1, "INSERT INTO seats VALUES (1)");
    }

    @Test
    void untrimmedLogOfQuarantinedStoreIsSavedBeforeALaterCheckpointResetsIt() throws Exception {
        startSites(3);
        StoreDirectories directories = new StoreDirectories(getDataDirectory(3));
        sites.stopSite(3);
        Backup earlierState = OfflineSite.createBackup(sites.getConfiguration(3), directory.resolve("earlier"), true);
        sites.startAll();
        executeWithRetries(3, "INSERT INTO seats VALUES (1)");
        sites.stopSite(3);
        // As after a crash, the commit is only in the log.
        MoreFiles.deleteRecursively(directories.getStore());
        earlierState.copyStore(directories.getStore(), false);
        directories.quarantineStore("test");
        executeWithRetries(1, "CREATE TABLE IF NOT EXISTS notes (body text)");
        long missedSeqno = getStatus(1).appliedSeqno();
        for (int index = 0; index < 60; index++) {
            byte[] body = new byte[200_000];
            new Random(index).nextBytes(body);
            executeWithRetries(
                    1,
                    "INSERT INTO notes VALUES ('%s')".formatted(HexFormat.of().formatHex(body)));
        }
        sites.stopSite(1);
        sites.stopSite(2);
        sites.startSite(1);
        sites.startSite(2);
        for (int siteId : List.of(1, 2)) {
            waitUntil(() -> LogReader.readFirstSeqno(getDataDirectory(siteId).resolve("log")) > missedSeqno + 1);
        }

        sites.startAll();

        assertThat(directories.getDiscarded().toFile().listFiles())
                .singleElement()
                .satisfies(backup -> assertThat(Backup.openVerified(backup.toPath())
                                .getSummary()
                                .seqno())
                        .isGreaterThan(earlierState.getSummary().seqno()));
    }

    @Test
    void forkIsQuarantinedAlthoughTheMarkerCannotBeCreatedInPlace() throws Exception {
        sites = new TestSites(directory, 1, Map.of());
        RestoredDiskTest.copyFiles(getDataDirectory(1), directory.resolve("image"));
        sites.startAll();
        execute(1, "CREATE TABLE seats (id int)");
        addVoters(2, 3);
        assertThatStoreIsReplaced(1, () -> {
            restoreImage(1);
            Files.createSymbolicLink(getDataDirectory(1).resolve("quarantine"), Path.of("missing/marker"));
        });
    }

    @Test
    void startFinishesAnInterruptedQuarantineOfAFork() throws Exception {
        startSites(3);
        StoreDirectories directories = new StoreDirectories(getDataDirectory(3));
        assertThatStoreIsReplaced(3, () -> {
            Path obstacle = Files.createFile(directories.getDiscarded());
            assertThatThrownBy(() -> new StoreWithLog(directories.dataDirectory())
                            .quarantineFork(directories.dataDirectory().resolve("vote"), "test"))
                    .isInstanceOf(IOException.class);
            Files.delete(obstacle);
        });
        assertThat(directories.getDiscarded()).isDirectoryRecursivelyContaining("glob:**-log/segment-*");
    }

    @Test
    void interruptedInitializationLeavesNoStore() {
        var site = new ClusterInitializer.Site(
                new SiteAddress(1, "first", "127.0.0.1", 1, 2, 3), directory.resolve("site"));
        assertThatThrownBy(() -> ClusterInitializer.initializeCluster(
                        List.of(site), directory.resolve("authority"), Map.of(), (store, _) -> {
                            Files.createDirectory(store);
                            throw new IOException("interrupted");
                        }))
                .hasMessage("interrupted");
        assertThat(directory.resolve("site/data/store")).doesNotExist();
    }

    @Test
    void refusesRemovalWhileRemainingSiteCannotAck() throws Exception {
        startSites(3);
        Files.createDirectories(getDataDirectory(3).resolve("write-probe.new/obstacle"));
        sites.getServer(3).handleFailure(createIoError("While appending to file"));
        waitUntil(() -> getStatus(1).sites().getLast().state() == SiteState.DISK_FAILED);
        assertThatThrownBy(() -> execute(1, "SELECT ordo_remove_site(2)")).hasMessageContaining("no working majority");
    }

    @Test
    void replicaThatIsAheadOfRecoveredSiteCopiesItsRows() throws Exception {
        startSites(3);
        sites.addSite(64);
        sites.startAll();
        sites.stopSite(3);
        executeWithRetries(1, "INSERT INTO seats VALUES (1)");
        executeWithRetries(1, "BEGIN; INSERT INTO seats VALUES (2); COMMIT;".repeat(1000));
        long seqno = getStatus(1).appliedSeqno();
        waitUntil(() -> getStatus(64).appliedSeqno() >= seqno);
        sites.stopSite(1);
        sites.stopSite(2);
        sites.startSite(3);
        recoverMajority(3);
        waitUntil(() -> Files.exists(getDataDirectory(64).resolve("discarded")));
        sites.waitForState(64, SiteState.ACTIVE);
    }

    @Test
    void replicaKeepsItsRowsIfTwoRecoveriesHaveTheSameView() throws Exception {
        startSites(3);
        sites.addSite(64);
        sites.startAll();
        sites.stopSite(2);
        sites.stopSite(1);
        await().atMost(TestSites.TIMEOUT).ignoreExceptions().untilAsserted(() -> recoverMajority(3));
        executeWithRetries(64, "INSERT INTO seats VALUES (1)");
        sites.stopSite(3);
        sites.startSite(2);
        recoverMajority(2);
        long seqno = getStatus(64).appliedSeqno();
        while (getStatus(2).appliedSeqno() <= seqno) {
            executeWithRetries(2, "CREATE TABLE IF NOT EXISTS notes (body text); INSERT INTO notes VALUES ('')");
        }

        waitUntil(() -> Files.exists(getDataDirectory(64).resolve("discarded"))
                || sites.getServer(64).getFailure().isDone());

        sites.waitForState(64, SiteState.ACTIVE);
        executeWithRetries(64, "SELECT 1 / (count(*) = 0)::int FROM seats");
    }

    /** The idle survivor would need a minute to reach the replica's seqno. */
    @Test
    void replicaFollowsASecondRecoveryThatIsBehindIt() throws Exception {
        startSites(2);
        sites.addSite(64);
        sites.startAll();
        sites.stopSite(2);
        await().atMost(TestSites.TIMEOUT).ignoreExceptions().untilAsserted(() -> recoverMajority(1));
        executeWithRetries(64, "INSERT INTO seats VALUES (1)");
        long endSeqno = getStatus(64).appliedSeqno() + 300;
        try (Connection connection = sites.connect(64);
                Statement statement = connection.createStatement()) {
            while (getStatus(64).appliedSeqno() < endSeqno) {
                statement.execute("UPDATE seats SET id = id");
            }
        }
        sites.stopSite(1);
        sites.startSite(2);
        await().atMost(TestSites.TIMEOUT).ignoreExceptions().untilAsserted(() -> recoverMajority(2));

        waitUntil(() -> Files.exists(getDataDirectory(64).resolve("discarded")));

        assertThat(getStatus(2).appliedSeqno()).isLessThan(endSeqno);
        sites.waitForState(64, SiteState.ACTIVE);
        executeWithRetries(64, "SELECT 1 / (count(*) = 0)::int FROM seats");
    }

    @Test
    void replicaKeepsItsRowsIfTheForcedViewIsTrimmed() throws Exception {
        startSites(3);
        sites.addSite(64);
        sites.startAll();
        sites.stopSite(3);
        executeWithRetries(64, "INSERT INTO seats VALUES (1)");
        for (int siteId : List.of(64, 1, 2)) {
            sites.stopSite(siteId);
        }
        sites.startSite(3);
        recoverMajority(3);
        executeWithRetries(3, "CREATE TABLE IF NOT EXISTS notes (body text)");
        for (int index = 0; index < 60; index++) {
            byte[] body = new byte[200_000];
            new Random(index).nextBytes(body);
            executeWithRetries(
                    3,
                    "INSERT INTO notes VALUES ('%s')".formatted(HexFormat.of().formatHex(body)));
        }
        sites.stopSite(3);
        sites.startSite(3);
        sites.waitForState(3, SiteState.ACTIVE);

        sites.startSite(64);
        sites.waitForState(64, SiteState.ACTIVE);

        assertThat(getDataDirectory(64).resolve("discarded")).isNotEmptyDirectory();
    }

    /** Makes site 1 restart and fail to write its vote twice. Returns the directory that prevents the write. */
    private Path failRestart() throws IOException {
        Path obstacle = Files.createDirectories(getDataDirectory(1).resolve("vote.new/obstacle"));
        Path checkpoints = Files.createDirectories(getDataDirectory(1).resolve("checkpoints"));
        sites.getServer(1).handleFailure(createIoError("While appending to file"));
        // Each start deletes the checkpoints before it writes the vote.
        waitUntil(() -> !Files.exists(checkpoints));
        Files.createDirectories(checkpoints);
        waitUntil(() -> !Files.exists(checkpoints));
        return obstacle;
    }

    private static Node waitForRunAfter(SiteServer server, Node run) {
        return await().atMost(TestSites.TIMEOUT)
                .until(() -> server.site, current -> current != null && !current.equals(run));
    }

    private void assertThatSite1KeepsWaiting() {
        // The wait for absent voters is otherwise 5 s.
        await().during(Duration.ofSeconds(7))
                .atMost(TestSites.TIMEOUT)
                .until(() -> getStatus(1).view() == 0);
    }

    /** Gives the stopped site a last entry that no other site has. */
    private void appendPayloadToLog(int siteId) throws IOException {
        try (SegmentedLog log = SegmentedLog.open(getDataDirectory(siteId).resolve("log"), 1 << 20)) {
            List<Entry> entries = new ArrayList<>();
            log.recoverRecords(0, record -> entries.add(Entry.decode(record)));
            Entry last = entries.getLast();
            byte[] data = entries.stream()
                    .map(Entry::body)
                    .filter(Payload.class::isInstance)
                    .map(body -> ((Payload) body).data())
                    .findFirst()
                    .orElseThrow();
            for (Entry.Body body : List.of(new Rejoin(siteId, 7), new Payload(siteId, 7, 1, true, data))) {
                log.append(
                        log.getNextSeqno(),
                        new Entry(log.getNextSeqno(), last.view(), last.stableSeqno(), body).encode());
            }
            log.sync();
        }
    }

    private void assertThatStoreIsReplaced(int siteId, DiskFault fault) throws IOException {
        sites.stopSite(siteId);
        fault.inject();
        Path fileInStore = Files.createFile(getDataDirectory(siteId).resolve("store/original"));
        sites.startAll();
        executeWithRetries(siteId, "INSERT INTO seats VALUES (1)");
        assertThat(fileInStore).doesNotExist();
        assertThat(getDataDirectory(siteId).resolve("discarded")).isNotEmptyDirectory();
    }

    private void startSites(int siteCount) throws IOException {
        sites = new TestSites(directory, siteCount, Map.of());
        sites.startAll();
        executeWithRetries(1, "CREATE TABLE IF NOT EXISTS seats (id int)");
    }

    private void addVoters(int... siteIds) throws IOException, SQLException {
        for (int siteId : siteIds) {
            sites.addSite(siteId);
            sites.startSite(siteId);
        }
        for (int siteId : siteIds) {
            sites.waitForState(siteId, SiteState.ACTIVE);
            waitUntil(() -> getStatus(siteId).sites().stream().allMatch(SiteStatus.Member::isVoter));
        }
        executeWithRetries(1, "INSERT INTO seats VALUES (0)");
    }

    private void restoreImage(int siteId) throws IOException {
        MoreFiles.deleteRecursively(getDataDirectory(siteId));
        Files.move(directory.resolve("image"), getDataDirectory(siteId));
    }

    private void recoverMajority(int siteId) throws SQLException {
        execute(siteId, "SET ordo.read_mode = stale", "SELECT ordo_recover_majority(true)");
        sites.waitForState(siteId, SiteState.ACTIVE);
    }

    private static StorageException createIoError(String state) {
        return new StorageException(
                "test", new RocksDBException(state, new Status(Status.Code.IOError, Status.SubCode.None, state)));
    }

    private Path getDataDirectory(int siteId) {
        return sites.getConfiguration(siteId).getDataDirectory();
    }

    private SiteStatus getStatus(int siteId) {
        return sites.getServer(siteId).getStatus();
    }

    private static void waitUntil(Callable<Boolean> condition) {
        await().atMost(TestSites.TIMEOUT).until(condition);
    }

    private void executeWithRetries(int siteId, String sql) {
        await().atMost(TestSites.TIMEOUT).ignoreExceptions().untilAsserted(() -> execute(siteId, sql));
    }

    private void execute(int siteId, String... statements) throws SQLException {
        try (Connection connection = sites.connect(siteId);
                Statement statement = connection.createStatement()) {
            for (String sql : statements) {
                statement.execute(sql);
            }
        }
    }
}
