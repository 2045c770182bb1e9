package dev.ordo.recovery.startup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.ordo.broadcast.log.Vote;
import dev.ordo.changestream.log.StreamLog;
import dev.ordo.log.LogReader;
import dev.ordo.log.SegmentedLog;
import dev.ordo.log.StateFile;
import dev.ordo.recovery.PasswordReset;
import dev.ordo.recovery.backup.Backup;
import dev.ordo.recovery.evidence.IncarnationFile;
import dev.ordo.recovery.files.CheckpointFile;
import dev.ordo.recovery.files.StoreDirectories;
import dev.ordo.recovery.files.StoredOrderState;
import dev.ordo.server.TestSites;
import dev.ordo.server.config.ClusterInitializer;
import dev.ordo.server.config.DataDirectory;
import dev.ordo.server.config.SiteAddress;
import dev.ordo.server.config.SiteConfiguration;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.CatalogStore;
import dev.ordo.statemachine.certification.BufferedTransaction;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.persistent.RocksStore;
import dev.ordo.storage.persistent.StoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The commands that work on the files of a stopped site. */
class OfflineSiteTest {
    @TempDir
    Path directory;

    private TestSites sites;
    private SiteConfiguration configuration;
    private Path store;

    /** Leaves a site as after a crash before its first flush: its commits are only in the log. */
    @BeforeEach
    void crashSite() throws Exception {
        sites = new TestSites(directory, 1, Map.of());
        configuration = sites.getConfiguration(1);
        store = new StoreDirectories(configuration.getDataDirectory()).getStore();
        Backup foundingState = OfflineSite.createBackup(configuration, directory.resolve("founding"));
        sites.startAll();
        try (Connection connection = sites.connect(1);
                Statement statement = connection.createStatement()) {
            statement.execute("CREATE USER ann PASSWORD 'old'");
            statement.execute("CREATE USER bob PASSWORD 'old'");
        }
        sites.stopSite(1);
        StoreDirectories.deleteRecursively(store);
        foundingState.copyStore(store, false);
    }

    @AfterEach
    void stopSites() throws IOException {
        sites.close();
    }

    @Test
    void refusesABackupOfAStoreWithoutRows(@TempDir Path parent) {
        assertThatThrownBy(() -> Backup.create(
                        parent.resolve("backup"),
                        1,
                        store -> RocksStore.open(store, StoreFiles.OFFLINE_OPTIONS)
                                .close()))
                .hasMessageContaining("has no rows");
        assertThat(parent).isEmptyDirectory();
    }

    @Test
    void backupHasTheCommitsOfTheLogOrFails() throws IOException {
        OfflineSite.createBackup(configuration, directory.resolve("complete"));
        assertThat(readCatalog(directory.resolve("complete")).findRole("bob")).isNotNull();

        StoreDirectories.deleteRecursively(configuration.getDataDirectory().resolve("log"));
        assertThatThrownBy(() -> OfflineSite.createBackup(configuration, directory.resolve("stale")))
                .hasMessageContaining("--stale");
        assertThat(OfflineSite.createBackup(configuration, directory.resolve("stale"), true)
                        .getSummary()
                        .seqno())
                .isEqualTo(1);
    }

    @Test
    void discardedStoreHasTheUnflushedCommitsAfterACrashDuringTheCopy() throws IOException {
        StoreDirectories directories = interruptCopy();
        new QuarantinedLog(directories).saveEntries();
        Files.createDirectory(directories.getReceived());

        new StoreWithLog(directories.dataDirectory()).prepareStore();

        assertThat(CheckpointFile.listDirectory(directories.getDiscarded()))
                .singleElement()
                .satisfies(backup -> {
                    Backup.openVerified(backup);
                    assertThat(readCatalog(backup).findRole("bob")).isNotNull();
                });
    }

    @Test
    void keepsTheSavedEntriesThatCannotBeApplied() throws IOException {
        StoreDirectories directories = interruptCopy();
        Files.delete(store.resolve("CURRENT"));
        Files.createDirectory(directories.getReceived());

        assertThat(new StoreWithLog(directories.dataDirectory()).prepareStore()).isEqualTo(store);

        assertThat(directories.getDiscarded()).isDirectoryRecursivelyContaining("glob:**-log/segment-*");
    }

    @Test
    void backupHasTheSavedEntriesAfterACrashDuringTheCopy() throws IOException {
        interruptCopy();

        OfflineSite.createBackup(configuration, directory.resolve("backup"));

        assertThat(readCatalog(directory.resolve("backup")).findRole("bob")).isNotNull();
    }

    @Test
    void keptStoreHasTheSavedEntriesAfterACrashDuringTheCopy() throws IOException {
        StoreDirectories directories = interruptCopy();

        OfflineSite.keepStore(configuration);

        assertThat(new StoreWithLog(directories.dataDirectory()).prepareStore()).isEqualTo(store);
        assertThat(readCatalog(directories.dataDirectory()).findRole("bob")).isNotNull();
    }

    @Test
    void keptStoreIsBackedUpBeforeItsNextStart() throws IOException {
        interruptCopy();
        OfflineSite.keepStore(configuration);

        OfflineSite.createBackup(configuration, directory.resolve("backup"));
        assertThat(readCatalog(directory.resolve("backup")).findRole("bob")).isNotNull();

        // After a further run, the missing log may have had commits.
        IncarnationFile.addIncarnation(
                configuration.getDataDirectory().resolve(DataDirectory.INCARNATION_FILE_NAME), 7);
        assertThatThrownBy(() -> OfflineSite.createBackup(configuration, directory.resolve("later")))
                .hasMessageContaining("manifest is missing");
    }

    @Test
    void keptStoreHasTheSavedEntriesAfterAnUnfinishedAttemptToApplyThem() throws IOException {
        StoreDirectories directories = interruptCopy();
        failToApplyEntries(directories, 1);

        OfflineSite.keepStore(configuration);

        assertThat(readCatalog(directories.dataDirectory()).findRole("bob")).isNotNull();
    }

    @ParameterizedTest
    @CsvSource({"2, 1", "3, 2"})
    void startRepeatsALimitedNumberOfAttemptsToApplyTheSavedEntries(int attemptCount, int discardedCount)
            throws IOException {
        StoreDirectories directories = interruptCopy();
        failToApplyEntries(directories, attemptCount);
        Files.createDirectory(directories.getReceived());

        new StoreWithLog(directories.dataDirectory()).prepareStore();

        assertThat(CheckpointFile.listDirectory(directories.getDiscarded()))
                .hasSize(discardedCount)
                .filteredOn(path -> !path.toString().endsWith("-log"))
                .singleElement()
                .satisfies(backup ->
                        assertThat(readCatalog(backup).findRole("bob") != null).isEqualTo(discardedCount == 1));
    }

    /** Leaves the site as after attemptCount starts that were killed while they applied the saved entries. */
    private void failToApplyEntries(StoreDirectories directories, int attemptCount) throws IOException {
        try (RocksStore _ = RocksStore.open(store, StoreFiles.OFFLINE_OPTIONS)) {
            for (int attempt = 0; attempt < attemptCount; attempt++) {
                new QuarantinedLog(directories).applyEntries();
            }
        }
    }

    @Test
    void repairedStoreHasTheCommitsOfATrimmedLogThatACopyHasReset() throws IOException {
        StoreDirectories directories = new StoreDirectories(configuration.getDataDirectory());
        List<byte[]> records = new ArrayList<>();
        LogReader.readRecords(directories.getLog(), 2, records::add);
        // Like a trimmed log, one without a base is readable only with the store.
        try (SegmentedLog log = SegmentedLog.open(directories.getLog(), 1 << 20)) {
            log.reset(2, new byte[0]);
            for (byte[] record : records) {
                log.append(log.getNextSeqno(), record);
            }
            log.sync();
        }
        Path removedFile = Files.move(store.resolve("CURRENT"), directory.resolve("CURRENT"));
        directories.quarantineStore("test");
        new StoreWithLog(directories.dataDirectory()).prepareStore();
        StoreDirectories.deleteRecursively(directories.getLog());
        Files.move(removedFile, store.resolve("CURRENT"));

        OfflineSite.keepStore(configuration);

        assertThat(readCatalog(directories.dataDirectory()).findRole("bob")).isNotNull();
    }

    @Test
    void readableStoreHasTheSavedEntriesOfALogThatACopyHasReset() throws IOException {
        StoreDirectories directories = new StoreDirectories(configuration.getDataDirectory());
        UnreadableStore unreadableStore = beginCopyOfUnreadableStore(Vote.LOST);

        assertThat(unreadableStore.canEndQuarantine()).isTrue();
        unreadableStore.endQuarantine();

        assertThat(new StoreWithLog(directories.dataDirectory()).prepareStore()).isEqualTo(store);
        assertThat(readCatalog(directories.dataDirectory()).findRole("bob")).isNotNull();
    }

    @Test
    void readmittedSiteKeepsItsLogAndTheSavedEntries() throws IOException {
        StoreDirectories directories = new StoreDirectories(configuration.getDataDirectory());
        UnreadableStore unreadableStore = beginCopyOfUnreadableStore(new Vote(2, 0, false));

        assertThat(unreadableStore.canEndQuarantine()).isFalse();
        unreadableStore.endQuarantine();

        assertThat(new StoreWithLog(directories.dataDirectory()).prepareStore()).isNotEqualTo(store);
        assertThat(directories.getDiscarded()).doesNotExist();
    }

    @Test
    void readableStoreIsBackedUpIfTheCopyCompletesFirst() throws IOException {
        StoreDirectories directories = new StoreDirectories(configuration.getDataDirectory());
        UnreadableStore unreadableStore = beginCopyOfUnreadableStore(Vote.LOST);
        Files.createDirectory(directories.getReceived());

        unreadableStore.endQuarantine();
        new StoreWithLog(directories.dataDirectory()).prepareStore();

        assertThat(CheckpointFile.listDirectory(directories.getDiscarded()))
                .singleElement()
                .satisfies(backup ->
                        assertThat(readCatalog(backup).findRole("bob")).isNotNull());
    }

    @Test
    void readableStoreStaysInQuarantineIfTheSavedEntriesAreDamaged() throws IOException {
        StoreDirectories directories = new StoreDirectories(configuration.getDataDirectory());
        UnreadableStore unreadableStore = beginCopyOfUnreadableStore(Vote.LOST);
        Files.writeString(
                SegmentedLog.getManifestFile(directories.dataDirectory().resolve("quarantined-log")), "damaged");

        assertThatThrownBy(unreadableStore::endQuarantine).hasMessageContaining("keep-store");

        assertThat(directories.isQuarantined()).isTrue();
        assertThat(unreadableStore.canEndQuarantine()).isFalse();
    }

    /** Leaves the site with vote, in quarantine after read errors, and with a log that a state transfer has reset. */
    private UnreadableStore beginCopyOfUnreadableStore(Vote vote) throws IOException {
        try (DataDirectory data = DataDirectory.open(configuration)) {
            new QuarantinedLog(new StoreDirectories(data.getPath())).saveEntries();
            UnreadableStore unreadableStore = new UnreadableStore(data);
            unreadableStore.beginQuarantine("test");
            StateFile.write(data.getVoteFile(), vote.encode());
            try (SegmentedLog log = SegmentedLog.open(data.getLogDirectory(), 1 << 20)) {
                log.reset(2, StoredOrderState.readState(store).encode());
            }
            return unreadableStore;
        }
    }

    @Test
    void keptStoreHasTheCommitsOfAnUntrimmedLogThatACopyHasReset() throws IOException {
        StoreDirectories directories = new StoreDirectories(configuration.getDataDirectory());
        directories.quarantineStore("test");
        new StoreWithLog(directories.dataDirectory()).prepareStore();
        new QuarantinedLog(directories).saveLogBeforeReset();
        StoreDirectories.deleteRecursively(directories.getLog());

        OfflineSite.keepStore(configuration);

        assertThat(readCatalog(directories.dataDirectory()).findRole("bob")).isNotNull();
    }

    @Test
    void discardedStoreHasTheSavedEntriesAfterACrashBeforeItsQuarantine() throws IOException {
        StoreDirectories directories = interruptQuarantine();

        new StoreWithLog(directories.dataDirectory()).finishPendingQuarantine();
        Files.createDirectory(directories.getReceived());
        new StoreWithLog(directories.dataDirectory()).prepareStore();

        assertThat(CheckpointFile.listDirectory(directories.getDiscarded()))
                .singleElement()
                .satisfies(backup ->
                        assertThat(readCatalog(backup).findRole("bob")).isNotNull());
    }

    @Test
    void keepStoreEndsAnInterruptedQuarantine() throws IOException {
        StoreDirectories directories = interruptQuarantine();

        OfflineSite.keepStore(configuration);
        new StoreWithLog(directories.dataDirectory()).finishPendingQuarantine();

        assertThat(new StoreWithLog(directories.dataDirectory()).prepareStore()).isEqualTo(store);
        assertThat(readCatalog(directories.dataDirectory()).findRole("bob")).isNotNull();
    }

    /** Leaves the site as after a crash between the move of a fork's log and the quarantine of its store. */
    private StoreDirectories interruptQuarantine() throws IOException {
        StoreDirectories directories = new StoreDirectories(configuration.getDataDirectory());
        new QuarantinedLog(directories).saveEntries();
        Path obstacle = Files.createFile(directories.getDiscarded());
        assertThatThrownBy(() -> new StoreWithLog(directories.dataDirectory())
                        .quarantineFork(directories.dataDirectory().resolve("vote"), "test"))
                .isInstanceOf(IOException.class);
        Files.delete(obstacle);
        StoreDirectories.deleteRecursively(directories.getLog());
        return directories;
    }

    @Test
    void keepStoreLeavesAnIntactLogToTheSite() throws IOException {
        StoreDirectories directories = new StoreDirectories(configuration.getDataDirectory());
        new QuarantinedLog(directories).saveEntries();
        directories.quarantineStore("test");

        OfflineSite.keepStore(configuration);

        assertThat(directories.getLog()).exists();
        assertThat(StoreFiles.readSeqno(store)).isEqualTo(1);
    }

    @Test
    void keepStoreFailsUntilDamagedSavedEntriesAreRemoved() throws IOException {
        StoreDirectories directories = interruptCopy();
        Path savedLog = directories.dataDirectory().resolve("quarantined-log");
        Files.writeString(SegmentedLog.getManifestFile(savedLog), "damaged");

        assertThatThrownBy(() -> OfflineSite.keepStore(configuration))
                .hasMessageContaining("Move directory=" + savedLog);
        assertThat(directories.isQuarantined()).isTrue();

        StoreDirectories.deleteRecursively(savedLog);
        OfflineSite.keepStore(configuration);
        assertThat(directories.isQuarantined()).isFalse();
    }

    /** Leaves the site as after a crash during the state transfer that replaces its lost commits. */
    private StoreDirectories interruptCopy() throws IOException {
        StoreDirectories directories = new StoreDirectories(configuration.getDataDirectory());
        new QuarantinedLog(directories).saveEntries();
        directories.quarantineStore("test");
        StoreDirectories.deleteRecursively(directories.getLog());
        assertThat(new StoreWithLog(directories.dataDirectory()).prepareStore()).isNotEqualTo(store);
        return directories;
    }

    private static Catalog readCatalog(Path backupDirectory) {
        return StoreFiles.readStore(
                backupDirectory.resolve("store"),
                state -> new CatalogStore(List.of()).load(new BufferedTransaction(state, BlockingMode.BLOCKING)));
    }

    @Test
    void restoredClustersRepeatNoStreamPosition() throws IOException {
        Backup backup = OfflineSite.createBackup(configuration, directory.resolve("backup"));
        long usedPosition = StoreFiles.readStore(store, StreamLog::readEndPosition);
        for (String name : List.of("first", "second")) {
            Path siteDirectory = directory.resolve(name);
            SiteConfiguration restored = ClusterInitializer.initializeCluster(
                            List.of(new ClusterInitializer.Site(
                                    configuration.getLocalSite(), siteDirectory.resolve("site"))),
                            siteDirectory.resolve("authority"),
                            Map.of(),
                            backup.createFounder(true))
                    .getFirst();
            long position = StoreFiles.readStore(
                    new StoreDirectories(restored.getDataDirectory()).getStore(), StreamLog::readEndPosition);
            assertThat(position).isGreaterThanOrEqualTo(usedPosition + (1 << 20));
            usedPosition = position;
        }
    }

    @Test
    void joiningSiteMayHaveTheNameOfAnOutdatedMember() throws IOException {
        SiteAddress address = new SiteAddress(2, configuration.getLocalSite().name(), "127.0.0.2", 5432, 5433, 5434);
        SiteConfiguration joining = ClusterInitializer.initializeJoiningSite(
                new ClusterInitializer.Site(address, directory.resolve("site-2")),
                configuration,
                directory.resolve("authority"),
                Map.of());
        assertThat(joining.getSites()).containsExactly(address);
    }

    @Test
    void backupOmitsAnUnfinishedTableFile() throws IOException {
        Files.write(store.resolve("000099.sst"), new byte[100]);
        for (boolean isStale : List.of(false, true)) {
            Path output = directory.resolve("backup-" + isStale);
            OfflineSite.createBackup(configuration, output, isStale);
            assertThat(output.resolve("store/000099.sst")).doesNotExist();
        }
    }

    @Test
    void resetsThePasswordsOfSeveralUsers() throws IOException {
        PasswordReset.writeRequest(configuration, "ann", "replaced");
        PasswordReset.writeRequest(configuration, "ann", "new");
        PasswordReset.writeRequest(configuration, "bob", "new");
        assertThat(configuration.getDataDirectory().resolve("password-reset"))
                .as("the file that earlier releases read")
                .exists();
        sites.startAll();
        String url = "jdbc:postgresql://127.0.0.1:%d/ordo"
                .formatted(configuration.getLocalSite().clientPort());
        for (String userName : List.of("ann", "bob")) {
            await().atMost(TestSites.TIMEOUT)
                    .ignoreExceptions()
                    .untilAsserted(() ->
                            DriverManager.getConnection(url, userName, "new").close());
        }
    }
}
