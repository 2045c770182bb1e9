package dev.ordo.recovery.startup;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import com.google.common.io.MoreFiles;
import dev.ordo.broadcast.entry.Entry;
import dev.ordo.broadcast.log.RunRecord;
import dev.ordo.log.LogReader;
import dev.ordo.recovery.backup.Backup;
import dev.ordo.recovery.evidence.VolatileWatermark;
import dev.ordo.recovery.files.Lineage;
import dev.ordo.recovery.files.StoreDirectories;
import dev.ordo.server.TestSites;
import dev.ordo.server.config.DataDirectory;
import dev.ordo.server.config.SiteConfiguration;
import dev.ordo.statemachine.message.DecodedEntry;
import dev.ordo.statemachine.message.Message;
import dev.ordo.storage.persistent.StoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Crashes each change of a data directory after each of its file operations, with and without a power loss, and starts the site again. */
class StartupCrashTest {
    private interface SiteAction {
        void run(SiteConfiguration site) throws IOException;
    }

    @TempDir
    static Path directory;

    /** A site whose last commit is only in its log. */
    private static SiteConfiguration crashedSite;

    private static Backup foundingState;
    private static long commitSeqno;

    @BeforeAll
    static void createCrashedSite() throws Exception {
        try (TestSites sites = new TestSites(directory, 1, Map.of())) {
            crashedSite = sites.getConfiguration(1);
            foundingState = OfflineSite.createBackup(crashedSite, directory.resolve("founding"));
            sites.startAll();
            sites.execute(1, "CREATE TABLE seats (id int)");
            sites.stopSite(1);
        }
        LogReader.readRecords(getDirectories(crashedSite).getLog(), 2, record -> {
            Entry entry = Entry.decode(record);
            if (new DecodedEntry(entry).getMessages().stream().anyMatch(Message.Commit.class::isInstance)) {
                commitSeqno = entry.seqno();
            }
        });
        assertThat(commitSeqno).isGreaterThan(foundingState.getSummary().seqno());
        Files.deleteIfExists(VolatileWatermark.resolveFile(crashedSite));
        StoreDirectories.deleteRecursively(getDirectories(crashedSite).getStore());
        foundingState.copyStore(getDirectories(crashedSite).getStore(), false);
    }

    @Test
    void intactDiskStaysTrusted() throws IOException {
        crashAfterEachOperation(_ -> {}, TestStarts::startAndStop, site -> {
            StartupPlan plan = TestStarts.startAndStop(site);
            assertThat(plan.vote().isSuspect()).isFalse();
            assertThat(plan.getRunRecord()).isEqualTo(RunRecord.MATCHING);
            checkCommitIsKept(site);
        });
    }

    @Test
    void shortenedLogStaysSuspect() throws IOException {
        crashAfterEachOperation(
                site -> {
                    Path mark = MoreFiles.listFiles(site.getDataDirectory().resolve("watermark"))
                            .getFirst();
                    Files.move(mark, mark.resolveSibling("v1-durable-9-9999-applied-0-0"));
                },
                TestStarts::startAndStop,
                site -> assertThat(TestStarts.startAndStop(site).vote().isSuspect())
                        .isTrue());
    }

    @Test
    void proofOfLaterRunStays() throws IOException {
        crashAfterEachOperation(
                site -> Files.delete(site.getDataDirectory().resolve("incarnations")),
                TestStarts::startAndStop,
                site -> assertThat(TestStarts.startAndStop(site).getRunRecord()).isEqualTo(RunRecord.LATER_RUN));
    }

    @Test
    void forkIsQuarantinedWithItsLogOrNotAtAll() throws IOException {
        crashAfterEachOperation(_ -> {}, StartupCrashTest::quarantineFork, site -> {
            try (Closer closer = Closer.create()) {
                SiteDisk disk = TestStarts.startSite(site, closer);
                if (getDirectories(site).isQuarantined()) {
                    assertThat(disk.plan.vote().isSuspect()).isTrue();
                    assertThat(disk.log.getFirstSeqno()).isZero();
                    assertThat(getDirectories(site).getQuarantineMarker()).hasContent("fork");
                }
            }
            checkCommitIsKept(site);
        });
    }

    @Test
    void copyReplacesQuarantinedStoreAfterItsBackup() throws IOException {
        crashAfterEachOperation(
                site -> {
                    quarantineFork(site);
                    receiveCopy(site);
                },
                StartupCrashTest::prepareStore,
                site -> {
                    checkCopyIsInstalled(site);
                    checkBackupHasCommit(site);
                });
    }

    @Test
    void copyReplacesOutdatedStore() throws IOException {
        crashAfterEachOperation(
                StartupCrashTest::receiveCopy, StartupCrashTest::prepareStore, StartupCrashTest::checkCopyIsInstalled);
    }

    @Test
    void partlyDeletedStoreIsNeverOpened() throws IOException {
        crashAfterEachOperation(
                site -> getDirectories(site).markStoreForDeletion(),
                StartupCrashTest::prepareStore,
                site -> assertThat(prepareStore(site)).doesNotExist());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void interruptedKeepStoreLosesNoCommit(boolean isRepeated) throws IOException {
        crashAfterEachOperation(StartupCrashTest::quarantineFork, OfflineSite::keepStore, site -> {
            if (isRepeated) {
                OfflineSite.keepStore(site);
                assertThat(getDirectories(site).isQuarantined()).isFalse();
            }
            checkCommitIsKept(site);
        });
    }

    @Test
    void quarantineOfUnreadableStoreCanAlwaysEnd() throws IOException {
        crashAfterEachOperation(
                _ -> {},
                site -> {
                    try (DataDirectory data = DataDirectory.open(site)) {
                        new UnreadableStore(data).beginQuarantine("read error");
                    }
                    prepareStore(site);
                    endQuarantine(site);
                },
                site -> {
                    endQuarantine(site);
                    assertThat(getDirectories(site).isQuarantined()).isFalse();
                    assertThat(TestStarts.startAndStop(site).vote().isSuspect()).isFalse();
                    checkCommitIsKept(site);
                });
    }

    private static void crashAfterEachOperation(SiteAction preparation, SiteAction operation, SiteAction check)
            throws IOException {
        SiteConfiguration template = cloneSite(crashedSite);
        preparation.run(template);
        boolean isComplete = false;
        for (int operationCount = 0; !isComplete; operationCount++) {
            CrashingDisk disk = new CrashingDisk(operationCount);
            SiteConfiguration site = cloneSite(template);
            try {
                operation.run(SiteConfiguration.load(disk.wrapPath(site.getFile())));
                assertThat(operationCount).isGreaterThan(3);
                isComplete = true;
            } catch (CrashingDisk.Crash _) {
                // The files stay as they were at that operation.
            }
            checkSite(cloneSite(site), check, "a crash after operationCount=" + operationCount);
            if (disk.loseUnsyncedFiles(site.getFile().getParent())) {
                checkSite(site, check, "a power loss after operationCount=" + operationCount);
            }
            StoreDirectories.deleteRecursively(site.getFile().getParent());
        }
    }

    private static void checkSite(SiteConfiguration site, SiteAction check, String fault) throws IOException {
        try {
            check.run(site);
        } catch (IOException | RuntimeException | AssertionError failure) {
            throw new AssertionError(fault + ": " + failure, failure);
        }
        StoreDirectories.deleteRecursively(site.getFile().getParent());
    }

    /** Links the files that are only replaced, so that they keep their birth times and are not taken for restored copies. */
    private static SiteConfiguration cloneSite(SiteConfiguration site) throws IOException {
        Path source = site.getFile().getParent();
        Path target = Files.createTempDirectory(directory, "clone");
        for (Path path : MoreFiles.fileTraverser().depthFirstPreOrder(source)) {
            Path copy = target.resolve(source.relativize(path));
            if (Files.isDirectory(path)) {
                Files.createDirectories(copy);
            } else if (path.getFileName().toString().startsWith("segment-")
                    || Files.exists(path.resolveSibling("CURRENT"))) {
                Files.copy(path, copy);
            } else {
                Files.createLink(copy, path);
            }
        }
        return SiteConfiguration.load(target.resolve(SiteConfiguration.FILE_NAME));
    }

    /** The site either runs on the commit, or keeps it in a backup once a copy arrives. */
    private static void checkCommitIsKept(SiteConfiguration site) throws IOException {
        if (prepareStore(site).equals(getDirectories(site).getStore())) {
            try (Closer closer = Closer.create()) {
                assertThat(TestStarts.startSite(site, closer).recoveredLog.getLastSeqno())
                        .isGreaterThanOrEqualTo(commitSeqno);
            }
        } else {
            receiveCopy(site);
            checkCopyIsInstalled(site);
            checkBackupHasCommit(site);
        }
    }

    private static void checkBackupHasCommit(SiteConfiguration site) throws IOException {
        assertThat(MoreFiles.listFiles(getDirectories(site).getDiscarded()))
                .filteredOn(path -> !path.toString().endsWith("-log"))
                .singleElement()
                .satisfies(path -> assertThat(
                                Backup.openVerified(path).getSummary().seqno())
                        .isGreaterThanOrEqualTo(commitSeqno));
    }

    private static void receiveCopy(SiteConfiguration site) throws IOException {
        foundingState.copyStore(getDirectories(site).getReceived(), false);
        Lineage.writeOrigin(getDirectories(site).getReceived(), 2);
    }

    private static void checkCopyIsInstalled(SiteConfiguration site) throws IOException {
        Path store = prepareStore(site);
        assertThat(Lineage.readOrigin(store, 1)).isEqualTo(2);
        assertThat(StoreFiles.readSeqno(store))
                .isEqualTo(foundingState.getSummary().seqno());
    }

    private static Path prepareStore(SiteConfiguration site) throws IOException {
        return new StoreWithLog(site.getDataDirectory()).prepareStore();
    }

    private static void quarantineFork(SiteConfiguration site) throws IOException {
        new StoreWithLog(site.getDataDirectory())
                .quarantineFork(site.getDataDirectory().resolve("vote"), "fork");
    }

    private static void endQuarantine(SiteConfiguration site) throws IOException {
        try (DataDirectory data = DataDirectory.open(site)) {
            UnreadableStore store = new UnreadableStore(data);
            if (store.canEndQuarantine()) {
                store.endQuarantine();
            }
        }
    }

    private static StoreDirectories getDirectories(SiteConfiguration site) {
        return new StoreDirectories(site.getDataDirectory());
    }
}
