package dev.ordo.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.io.ByteSource;
import dev.ordo.broadcast.entry.Entry;
import dev.ordo.log.SegmentedLog;
import dev.ordo.recovery.backup.Backup;
import dev.ordo.recovery.bulkimport.BulkImport;
import dev.ordo.recovery.files.CheckpointFile;
import dev.ordo.recovery.files.Lineage;
import dev.ordo.recovery.files.StoreDirectories;
import dev.ordo.recovery.startup.OfflineSite;
import dev.ordo.recovery.transfer.TransferChannel;
import dev.ordo.recovery.transfer.TransferMessage;
import dev.ordo.recovery.verification.VerificationReport;
import dev.ordo.recovery.verification.VerificationReport.SiteResult;
import dev.ordo.recovery.verification.VerificationReport.Verdict;
import dev.ordo.server.SiteServer;
import dev.ordo.server.TestSites;
import dev.ordo.server.config.CertificateRotation;
import dev.ordo.server.config.ClusterInitializer;
import dev.ordo.server.config.SiteAddress;
import dev.ordo.server.config.SiteConfiguration;
import dev.ordo.server.status.SiteState;
import dev.ordo.sql.ExpectedFailure;
import dev.ordo.sql.auth.ScramVerifier;
import dev.ordo.statemachine.message.DecodedEntry;
import dev.ordo.statemachine.message.Message;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Cursor;
import dev.ordo.storage.StorageException;
import dev.ordo.storage.persistent.BulkLoader;
import dev.ordo.storage.persistent.StoreFiles;
import dev.ordo.transport.Transport;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the administrative functions on real sites in this process. */
class AdministrationTest {
    private static final Map<String, String> SETTINGS = Map.of("memory.budget", "512MB", "cpu.count", "2");

    @TempDir
    Path directory;

    private TestSites sites;
    private final List<SiteServer> extraServers = new ArrayList<>();

    @AfterEach
    void stopSites() throws IOException {
        for (SiteServer server : extraServers) {
            server.close();
            assertThat(server.getFailure()).isNotDone();
        }
        if (sites != null) {
            sites.close();
        }
    }

    @Test
    void verifyFindsASiteThatDiffersAndTheSiteRepairsItself() throws Exception {
        startSites(3);
        assertThat(verifySites()).containsExactly(Verdict.MATCH, Verdict.MATCH, Verdict.MATCH);
        sites.stopSite(3);
        ingestRow(3, new byte[] {9}, new byte[] {9});
        sites.startAll();
        assertThat(verifySites()).containsExactly(Verdict.MATCH, Verdict.MATCH, Verdict.DIFFERS);
        await().atMost(TestSites.TIMEOUT)
                .pollInSameThread()
                .untilAsserted(
                        () -> assertThat(verifySites()).containsExactly(Verdict.MATCH, Verdict.MATCH, Verdict.MATCH));
        Path discarded =
                CheckpointFile.listDirectory(getDirectories(3).getDiscarded()).getFirst();
        assertThat(listSeats(restoreCluster(Backup.openVerified(discarded)))).isEqualTo("1");
    }

    @Test
    void discardedStoreHasTheLastCommitOfACrashedSite() throws Exception {
        startSites(3);
        SiteConfiguration crashedSite = sites.getConfiguration(1);
        execute(sites.getConfiguration(3), "SELECT ordo_verify()");
        sites.stopSite(3);
        executeWithRetries(crashedSite, "INSERT INTO seats VALUES (2) ON CONFLICT DO NOTHING");
        Backup.Summary flushedState = new ObjectMapper()
                .readValue(execute(crashedSite, "SELECT ordo_backup('flushed')"), Backup.Summary.class);
        executeWithRetries(crashedSite, "INSERT INTO seats VALUES (3) ON CONFLICT DO NOTHING");
        sites.stopSite(1);
        sites.stopSite(2);
        StoreDirectories directories = getDirectories(1);
        StoreDirectories.deleteRecursively(directories.getStore());
        Backup.openVerified(Path.of(flushedState.directory())).copyStore(directories.getStore(), false);
        StoreDirectories.deleteRecursively(directories.dataDirectory().resolve("watermark"));
        truncateAfterLastCommit(directories.getLog());

        sites.startSite(3);
        execute(sites.getConfiguration(3), "SET ordo.read_mode = stale", "SELECT ordo_recover_majority(true)");
        sites.waitForState(3, SiteState.ACTIVE);
        execute(
                sites.getConfiguration(3),
                "SELECT ordo_add_site(1, '%s')"
                        .formatted(crashedSite.getLocalSite().format()));
        sites.startSite(1);
        sites.waitForState(1, SiteState.ACTIVE);

        assertThat(listSeats(crashedSite)).isEqualTo("1");
        Path discarded = CheckpointFile.listDirectory(directories.getDiscarded()).stream()
                .filter(path -> Files.exists(path.resolve("backup.json")))
                .findFirst()
                .orElseThrow();
        assertThat(listSeats(restoreCluster(Backup.openVerified(discarded)))).isEqualTo("1,2,3");
    }

    /** Removes the entries that prove the last commit to be stable. */
    private static void truncateAfterLastCommit(Path logDirectory) throws IOException {
        try (SegmentedLog log = SegmentedLog.open(logDirectory, 1 << 20)) {
            List<Entry> commits = new ArrayList<>();
            log.recoverRecords(0, record -> {
                Entry entry = Entry.decode(record);
                if (new DecodedEntry(entry).getMessages().stream().anyMatch(Message.Commit.class::isInstance)) {
                    commits.add(entry);
                }
            });
            log.append(commits.getLast().seqno(), commits.getLast().encode());
            log.sync();
        }
    }

    private static void executeWithRetries(SiteConfiguration site, String sql) {
        await().atMost(TestSites.TIMEOUT).ignoreExceptions().untilAsserted(() -> execute(site, sql));
    }

    @Test
    void backupReportsAFailedCheckpointAsAnIoError() throws Exception {
        startSites(1);
        for (Path file : CheckpointFile.listDirectory(getDirectories(1).getStore())) {
            if (file.getFileName().toString().startsWith("OPTIONS-")) {
                Files.delete(file);
            }
        }
        assertThatThrownBy(() -> execute(sites.getConfiguration(1), "SELECT ordo_backup('failed')"))
                .isInstanceOfSatisfying(
                        SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo("58030"))
                .hasMessageContaining("checkpoint");
        assertThat(sites.getConfiguration(1).getFile().resolveSibling("backups"))
                .isEmptyDirectory();
    }

    @Test
    void verifyFindsTheSameWrongRowAtMajority() throws Exception {
        startSites(3);
        loseUpdateAt(2, 3);
        List<Verdict> verdicts = verifySitesAt(2); // An outvoted site closes its connections at once.
        ExpectedFailure.assertStillFails(
                "DIFFERS", () -> assertThat(verdicts.getFirst()).isEqualTo(Verdict.MATCH));
    }

    @Test
    void outvotedSiteStopsServingWhileItCannotRecordItsQuarantine() throws Exception {
        startSites(3);
        loseUpdateAt(3);
        Path obstacle = Files.createDirectory(getDirectories(3).dataDirectory().resolve("quarantine.new"));

        assertThat(verifySitesAt(1)).containsExactly(Verdict.MATCH, Verdict.MATCH, Verdict.DIFFERS);

        SiteConfiguration site = sites.getConfiguration(3);
        await().atMost(TestSites.TIMEOUT)
                .untilAsserted(() -> assertThatThrownBy(
                                () -> execute(site, "SET ordo.read_mode = stale", "SELECT passenger FROM bookings"))
                        .isInstanceOf(SQLException.class));
        Files.delete(obstacle);
        await().atMost(TestSites.TIMEOUT)
                .ignoreExceptions()
                .until(() -> execute(site, "SELECT passenger FROM bookings"), "current"::equals);
    }

    /** A replica that exited instead would serve the row again after its restart. */
    @Test
    void outvotedReplicaStopsServingWhileItCannotMarkItsStore() throws Exception {
        int replicaId = 64;
        startSites(1);
        sites.addSite(replicaId);
        sites.startAll();
        loseUpdateAt(replicaId);
        Path obstacle = Files.createDirectory(getDirectories(replicaId).getDeletionMarker());

        assertThat(verifySitesAt(1)).containsExactly(Verdict.MATCH, Verdict.DIFFERS);

        SiteConfiguration replica = sites.getConfiguration(replicaId);
        await().atMost(TestSites.TIMEOUT)
                .untilAsserted(() -> assertThatThrownBy(
                                () -> execute(replica, "SET ordo.read_mode = stale", "SELECT passenger FROM bookings"))
                        .isInstanceOf(SQLException.class));
        Files.delete(obstacle);
        await().atMost(TestSites.TIMEOUT)
                .ignoreExceptions()
                .until(() -> execute(replica, "SELECT passenger FROM bookings"), "current"::equals);
    }

    @Test
    void outvotedReplicaRestartsOnlyOnceItHasMarkedItsStore() throws Exception {
        int replicaId = 64;
        startSites(1);
        sites.addSite(replicaId);
        sites.startAll();
        loseUpdateAt(replicaId);
        // Unlike a directory, a dangling link does not count as the marker.
        Path obstacle =
                Files.createSymbolicLink(getDirectories(replicaId).getDeletionMarker(), Path.of("missing/marker"));
        assertThat(verifySitesAt(1)).containsExactly(Verdict.MATCH, Verdict.DIFFERS);

        assertRestartWaitsForMarker(replicaId, obstacle);
    }

    @Test
    void outvotedSiteRestartsOnlyOnceItHasRecordedItsQuarantine() throws Exception {
        startSites(3);
        loseUpdateAt(3);
        Path obstacle = Files.createDirectory(getDirectories(3).dataDirectory().resolve("quarantine.new"));
        assertThat(verifySitesAt(1)).containsExactly(Verdict.MATCH, Verdict.MATCH, Verdict.DIFFERS);

        assertRestartWaitsForMarker(3, obstacle);
    }

    /** Fails the store of the outvoted siteId, and removes obstacle once the site has stopped. */
    private void assertRestartWaitsForMarker(int siteId, Path obstacle) throws Exception {
        SiteConfiguration site = sites.getConfiguration(siteId);
        await().atMost(TestSites.TIMEOUT)
                .untilAsserted(() -> assertThatThrownBy(
                                () -> execute(site, "SET ordo.read_mode = stale", "SELECT passenger FROM bookings"))
                        .isInstanceOf(SQLException.class));
        SiteServer server = sites.getServer(siteId);
        server.handleFailure(new StorageException("injected failure"));

        await().atMost(TestSites.TIMEOUT)
                .during(Duration.ofSeconds(1))
                .until(() -> server.getStatus().state() == SiteState.STARTING);
        Files.delete(obstacle);
        assertThat(await().atMost(TestSites.TIMEOUT)
                        .ignoreExceptions()
                        .until(() -> execute(site, "SELECT passenger FROM bookings"), _ -> true))
                .isEqualTo("current");
    }

    @Test
    void servesNoRowThatChangedBeforeItsChecksum() throws Exception {
        startSites(1);
        loseUpdateAt(1);
        String passenger = execute(sites.getConfiguration(1), "SELECT passenger FROM bookings");
        ExpectedFailure.assertStillFails("outdated", () -> assertThat(passenger).isEqualTo("current"));
    }

    /** Gives the sites' stores an outdated row with a valid checksum. */
    private void loseUpdateAt(int... siteIds) throws IOException, SQLException {
        execute(
                sites.getConfiguration(1),
                "CREATE TABLE bookings (id int PRIMARY KEY, passenger text)",
                "INSERT INTO bookings VALUES (1, 'out' || 'dated')");
        sites.stopSite(1);
        BulkLoader.Row row = StoreFiles.readStore(getDirectories(1).getStore(), store -> {
            try (Cursor rows = store.scan(new byte[] {1}, null, false, BlockingMode.BLOCKING)) {
                while (rows.next()) {
                    if (new String(rows.getValue(), StandardCharsets.ISO_8859_1).contains("outdated")) {
                        return new BulkLoader.Row(rows.getKey(), rows.getValue());
                    }
                }
                throw new AssertionError("the store lacks the inserted row");
            }
        });
        sites.startAll();
        await().atMost(TestSites.TIMEOUT)
                .ignoreExceptions()
                .untilAsserted(() -> execute(sites.getConfiguration(1), "UPDATE bookings SET passenger = 'current'"));
        for (int siteId : siteIds) {
            await().atMost(TestSites.TIMEOUT)
                    .ignoreExceptions()
                    .until(
                            () -> execute(sites.getConfiguration(siteId), "SELECT passenger FROM bookings"),
                            "current"::equals);
            sites.stopSite(siteId);
            ingestRow(siteId, row.key(), row.value());
            sites.startAll();
        }
    }

    @Test
    void copyOfDivergedDonorDoesNotOutvoteTheCorrectSite() throws Exception {
        startSites(3);
        assertThat(verifySites()).containsOnly(Verdict.MATCH);
        for (int siteId = 1; siteId <= 3; siteId++) {
            sites.stopSite(siteId);
        }
        byte[] wrongKey = {9};
        ingestRow(2, wrongKey, new byte[] {9});
        StoreDirectories.deleteRecursively(sites.getConfiguration(3).getDataDirectory());

        // Site 2 is the only possible donor.
        sites.startSite(2);
        sites.startSite(3);
        await().atMost(TestSites.TIMEOUT)
                .until(() -> Lineage.readOrigin(getDirectories(3).getStore(), 3) == 2);
        sites.startAll();

        assertThat(verifySites()).containsOnly(Verdict.NO_MAJORITY);
        List<Integer> wrongSiteIds = new ArrayList<>();
        for (int siteId = 1; siteId <= 3; siteId++) {
            sites.stopSite(siteId);
            assertThat(getDirectories(siteId).isQuarantined()).isFalse();
            if (StoreFiles.readStore(
                    getDirectories(siteId).getStore(), store -> store.get(wrongKey, BlockingMode.BLOCKING) != null)) {
                wrongSiteIds.add(siteId);
            }
        }
        assertThat(wrongSiteIds).containsExactly(2, 3);
    }

    @Test
    void siteWithAnotherDigestIsReplacedOnlyIfTheOthersAgree() throws Exception {
        startSites(3);
        changeDigest(3);
        sites.startSite(3);
        await().atMost(TestSites.TIMEOUT)
                .until(() -> Files.exists(getDirectories(3).getDiscarded()));
        sites.waitForState(3, SiteState.ACTIVE);

        changeDigest(1);
        changeDigest(2);
        sites.startSite(1);
        sites.startSite(2);

        await().atMost(TestSites.TIMEOUT)
                .until(() -> IntStream.of(1, 2, 3)
                        .anyMatch(siteId -> sites.getServer(siteId)
                                .getStatus()
                                .toString()
                                .contains("differs from that of most sites")));
        for (int siteId = 1; siteId <= 3; siteId++) {
            sites.stopSite(siteId);
            assertThat(getDirectories(siteId).isQuarantined()).isFalse();
        }
        assertThat(listSeats(restoreCluster(
                        OfflineSite.createBackup(sites.getConfiguration(3), directory.resolve("backup")))))
                .isEqualTo("1");
    }

    @Test
    void onlySiteKeepsItsDamagedStore() throws Exception {
        startSites(1);
        sites.stopSite(1);
        byte[] value = new byte[1 << 20];
        new Random(1).nextBytes(value);
        try (BulkLoader loader = new BulkLoader(directory, getDirectories(1).getStore(), 1)) {
            // Scans of the seats end at the first row, and never read the second.
            loader.addRun(new ArrayList<>(
                    List.of(new BulkLoader.Row(new byte[] {8}, value), new BulkLoader.Row(new byte[] {9}, value))));
            loader.ingest();
        }
        Path largestFile = Collections.max(
                CheckpointFile.listDirectory(getDirectories(1).getStore()),
                Comparator.comparingLong(file -> file.toFile().length()));
        try (RandomAccessFile file = new RandomAccessFile(largestFile.toFile(), "rw")) {
            file.seek(3 << 19);
            file.writeLong(0);
        }
        sites.startAll();

        assertThat(verifySites()).containsExactly(Verdict.DAMAGED);

        sites.stopSite(1);
        sites.startAll();
        assertThat(listSeats(sites.getConfiguration(1))).isEqualTo("1");
    }

    @Test
    void operatorKeepsStoreThatIsInQuarantine() throws Exception {
        startSites(1);
        sites.stopSite(1);
        getDirectories(1).quarantineStore("test");
        sites.startSite(1);
        sites.waitForState(1, SiteState.STATE_TRANSFER);
        sites.stopSite(1);

        OfflineSite.keepStore(sites.getConfiguration(1));

        sites.startAll();
        assertThat(listSeats(sites.getConfiguration(1))).isEqualTo("1");
    }

    @Test
    void staleBackupHasTheLastCommitWithoutAMajority() throws Exception {
        startSites(2);
        sites.stopSite(2);

        execute(sites.getConfiguration(1), "SET ordo.read_mode = stale", "SELECT ordo_backup_stale('last')");

        assertThat(listSeats(restoreCluster(Backup.openVerified(directory.resolve("site-1/backups/last")))))
                .isEqualTo("1");
    }

    /** Site 1 cannot tell whether the others have committed more, so it could only return a backup that may lack commits. */
    @Test
    void backupNeedsNoOptionWithoutAMajority() throws Exception {
        startSites(2);
        sites.stopSite(2);
        sites.waitForState(1, SiteState.CUT_OFF);

        ExpectedFailure.assertStillFails(
                "majority",
                () -> execute(sites.getConfiguration(1), "SET ordo.read_mode = stale", "SELECT ordo_backup('last')"));
    }

    @Test
    void resetsAPasswordAtAllSitesAfterTheCertificatesAreRotated() throws Exception {
        startSites(2);
        execute(sites.getConfiguration(1), "CREATE USER \"night shift\" PASSWORD 'lost'");
        CertificateRotation.writeSteps(
                sites.getConfiguration(1).getClusterId(),
                sites.getConfiguration(1).getSites(),
                directory.resolve("authority"),
                directory.resolve("rotation"));
        for (int step = 1; step <= 3; step++) {
            for (int siteId = 1; siteId <= 2; siteId++) {
                sites.stopSite(siteId);
                for (Path file :
                        CheckpointFile.listDirectory(directory.resolve("rotation/step-" + step + "/site-" + siteId))) {
                    Files.copy(
                            file,
                            sites.getConfiguration(siteId)
                                    .getSecurityFiles()
                                    .directory()
                                    .resolve(file.getFileName()),
                            StandardCopyOption.REPLACE_EXISTING);
                }
                sites.startAll();
            }
        }

        PasswordReset.writeRequest(sites.getConfiguration(1), "night shift", "new");

        String url = "jdbc:postgresql://127.0.0.1:%d/ordo?sslmode=verify-full&sslrootcert=%s"
                .formatted(
                        sites.getConfiguration(2).getLocalSite().clientPort(),
                        directory.resolve("rotation/authority/ca.crt"));
        await().atMost(TestSites.TIMEOUT)
                .ignoreExceptions()
                .untilAsserted(() ->
                        DriverManager.getConnection(url, "night shift", "new").close());
    }

    @Test
    void aBackupHasTheLastCommitAndStartsANewCluster() throws Exception {
        startSites(3);
        execute(sites.getConfiguration(1), "INSERT INTO seats VALUES (2)");
        Backup.Summary summary = new ObjectMapper()
                .readValue(execute(sites.getConfiguration(2), "SELECT ordo_backup('first')"), Backup.Summary.class);
        execute(sites.getConfiguration(1), "INSERT INTO seats VALUES (3)");
        assertRefused(sites.getConfiguration(2), "SELECT ordo_backup('first')", "already exists");
        assertRefused(sites.getConfiguration(2), "SELECT ordo_backup('../first')", "a backup's name is");

        SiteConfiguration restored = restoreCluster(Backup.openVerified(Path.of(summary.directory())));
        assertThat(restored.getClusterId())
                .isNotEqualTo(sites.getConfiguration(1).getClusterId());
        execute(restored, "INSERT INTO seats VALUES (4)");
        assertThat(listSeats(restored)).isEqualTo("1,2,4");
    }

    @Test
    void addsRemovesAndReplacesSites() throws Exception {
        startSites(3);
        SiteConfiguration first = sites.getConfiguration(1);
        assertRefused(
                first,
                "SELECT ordo_add_site(2, '%s')".formatted(createAddress(9).format()),
                "already exists");
        assertRefused(
                first,
                "SELECT ordo_replace_site(2, '%s')".formatted(createAddress(9).format()),
                "is running");
        assertRefused(first, "SELECT ordo_add_site(4, 'nonsense')", "expected 'name, host");
        assertRefused(first, "SELECT ordo_recover_majority(true)", "has a working majority");

        SiteConfiguration added = joinSite("ordo_add_site", 4);
        sites.stopSite(2);
        execute(first, "SELECT ordo_remove_site(2)");
        sites.stopSite(3);
        // Sites 1 and 4 are now the majority of 1, 3 and 4.
        await().atMost(TestSites.TIMEOUT)
                .ignoreExceptions()
                .untilAsserted(() -> execute(added, "INSERT INTO seats VALUES (2) ON CONFLICT DO NOTHING"));
        await().atMost(TestSites.TIMEOUT)
                .until(() -> execute(first, "SELECT state FROM ordo_sites WHERE site_id = 3"), "unreachable"::equals);
        assertRefused(first, "SELECT ordo_remove_site(4)", "no working majority");

        assertThat(listSeats(joinSite("ordo_replace_site", 3))).isEqualTo("1,2");
        assertThat(verifySites()).containsExactly(Verdict.MATCH, Verdict.MATCH, Verdict.MATCH);
    }

    @Test
    void refusesACheckpointToARemovedSiteAfterTheDonorRestarts() throws Exception {
        startSites(3);
        sites.stopSite(3);
        assertThat(requestCheckpoint(3, 1).files()).isNotEmpty();
        execute(sites.getConfiguration(1), "SELECT ordo_remove_site(3)");
        // A clean stop flushes the store, so the restarted site has never had the removed one as a peer.
        sites.stopSite(1);
        sites.startSite(1);
        sites.waitForState(1, SiteState.ACTIVE);
        assertThatThrownBy(() -> requestCheckpoint(3, 1)).hasMessageContaining("site 3 is not in its configuration");
    }

    @Test
    void refusesACheckpointThatPrecedesASkippedEntry() throws Exception {
        startSites(3);
        sites.stopSite(3);
        Path dataDirectory = sites.getConfiguration(1).getDataDirectory();
        Files.createFile(dataDirectory.resolve("skipped-2-1"));
        // View 0 stands for a history that a forced view has replaced.
        Files.createFile(dataDirectory.resolve("skipped-1000000-0"));
        await().atMost(TestSites.TIMEOUT).ignoreExceptions().until(() -> requestCheckpoint(3, 1) != null);

        Files.createFile(dataDirectory.resolve("skipped-1000001-1000"));

        await().atMost(TestSites.TIMEOUT)
                .untilAsserted(() -> assertThatThrownBy(() -> requestCheckpoint(3, 1))
                        .hasMessageContaining("precedes a skipped entry"));
    }

    @Test
    void aRemovedSiteServesNoCheckpointAfterItsRestart() throws Exception {
        startSites(2);
        execute(sites.getConfiguration(1), "SELECT ordo_remove_site(2)");
        sites.waitForState(2, SiteState.REMOVED);
        await().atMost(TestSites.TIMEOUT)
                .until(
                        () -> sites.getServer(2).getStatus(),
                        status -> status.sites().size() == 1 && status.appliedSeqno() == status.durableSeqno());
        sites.stopSite(2);
        sites.stopSite(1);
        sites.startSite(2);
        sites.waitForState(2, SiteState.REMOVED);
        assertThatThrownBy(() -> requestCheckpoint(1, 2)).hasMessageContaining("it is removed from the cluster");
    }

    @Test
    void aSiteWithoutRowsDoesNotReportAWrongPassword() throws Exception {
        sites = new TestSites(directory, 3, Map.of());
        StoreDirectories.deleteRecursively(sites.getConfiguration(3).getDataDirectory());
        sites.startSite(3);
        assertThatThrownBy(() -> sites.connect(3))
                .isInstanceOfSatisfying(
                        SQLException.class,
                        error -> assertThat(error.getSQLState()).isEqualTo("57P03"));
    }

    @Test
    void recoversFromALostMajorityOnlyWhenTheLossIsAccepted() throws Exception {
        startSites(3);
        SiteConfiguration survivor = sites.getConfiguration(1);
        sites.stopSite(2);
        sites.stopSite(3);
        // The survivor restarts too, as after a power loss.
        sites.stopSite(1);
        sites.startSite(1);
        sites.waitForState(1, SiteState.CUT_OFF);
        assertThat(execute(survivor, "SET ordo.read_mode = stale", "SELECT ordo_recover_majority(false)"))
                .contains("Nothing was changed", "sites [2, 3] are removed", "are lost");
        assertRefused(survivor, "INSERT INTO seats VALUES (2)", "majority");

        execute(survivor, "SET ordo.read_mode = stale", "SELECT ordo_recover_majority(true)");
        sites.waitForState(1, SiteState.ACTIVE);
        execute(survivor, "INSERT INTO seats VALUES (3)");
        assertThat(listSeats(joinSite("ordo_add_site", 4))).isEqualTo("1,3");
    }

    @Test
    void importedRowsBehaveLikeInsertedOnes() throws Exception {
        Backup backup = BulkImport.createBackup(
                directory.resolve("backup"),
                ScramVerifier.create(TestSites.PASSWORD),
                """
                CREATE TABLE trips (id serial PRIMARY KEY, name text NOT NULL UNIQUE);
                CREATE TABLE notes (trip_id integer REFERENCES trips, note text DEFAULT 'none');
                CREATE INDEX ON notes (trip_id);
                """,
                List.of(
                        createSource("trips (name)", "\uFEFFname\r\nnorth\r\n\"south,\nwest\"\r\n"),
                        createSource("notes (trip_id)", "trip_id\n2\n2"),
                        createSource("notes", "trip_id,note\n1,late\n")),
                _ -> {});
        SiteConfiguration site = restoreCluster(backup);
        assertThat(execute(site, "INSERT INTO trips (name) VALUES ('east') RETURNING id"))
                .isEqualTo("3");
        assertThat(execute(site, "SELECT id FROM trips WHERE name = E'south,\\nwest'"))
                .isEqualTo("2");
        assertRefused(site, "INSERT INTO trips (name) VALUES ('north')", "duplicate key");
        execute(site, "INSERT INTO notes VALUES (2, 'new')");
        assertThat(execute(site, "SELECT string_agg(note, ',' ORDER BY note) FROM notes WHERE trip_id = 2"))
                .isEqualTo("new,none,none");
        assertThat(execute(site, "SELECT count(*) FROM notes")).isEqualTo("4");
    }

    private StoreDirectories getDirectories(int siteId) {
        return new StoreDirectories(sites.getConfiguration(siteId).getDataDirectory());
    }

    private void ingestRow(int siteId, byte[] key, byte[] value) throws IOException {
        try (BulkLoader loader =
                new BulkLoader(directory, getDirectories(siteId).getStore(), 1)) {
            loader.addRun(new ArrayList<>(List.of(new BulkLoader.Row(key, value))));
            loader.ingest();
        }
    }

    /** Stops the site, and gives it a digest of its own. */
    private void changeDigest(int siteId) throws IOException {
        sites.stopSite(siteId);
        byte[] key = {0, 'V'};
        byte[] clusterRecord = StoreFiles.readStore(
                getDirectories(siteId).getStore(),
                store -> store.get(key, BlockingMode.BLOCKING).value());
        clusterRecord[2] ^= (byte) siteId;
        ingestRow(siteId, key, clusterRecord);
    }

    private static BulkImport.Source createSource(String target, String csv) {
        return new BulkImport.Source(
                target, "FORMAT csv, HEADER", ByteSource.wrap(csv.getBytes(StandardCharsets.UTF_8)));
    }

    private void startSites(int siteCount) throws IOException, SQLException {
        sites = new TestSites(directory, siteCount, Map.of());
        sites.startAll();
        execute(
                sites.getConfiguration(1),
                "CREATE TABLE seats (id integer PRIMARY KEY)",
                "INSERT INTO seats VALUES (1)");
    }

    /** Asks site {@code donorId} for a checkpoint, with the certificate of site {@code joinerId}. */
    private TransferMessage.Manifest requestCheckpoint(int joinerId, int donorId) throws IOException {
        EventLoopGroup eventLoops = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
        try (Transport transport = new Transport(
                joinerId,
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                sites.getConfiguration(joinerId).loadPeerSecurity(),
                eventLoops.next(),
                (_, _, _) -> {})) {
            transport.putPeer(donorId, List.of(sites.getConfiguration(donorId).getPeerListenAddress()));
            try (TransferChannel channel =
                    new TransferChannel(transport.openChannel(donorId, TestSites.TIMEOUT), TestSites.TIMEOUT)) {
                channel.send(new TransferMessage.OpenCheckpoint());
                return channel.receive(TransferMessage.Manifest.class);
            }
        } finally {
            eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
        }
    }

    private SiteConfiguration joinSite(String function, int siteId) throws IOException, SQLException {
        SiteAddress address = createAddress(siteId);
        execute(sites.getConfiguration(1), "SELECT %s(%d, '%s')".formatted(function, siteId, address.format()));
        return startExtraSite(ClusterInitializer.initializeJoiningSite(
                new ClusterInitializer.Site(address, Files.createTempDirectory(directory, "joiner")),
                sites.getConfiguration(1),
                directory.resolve("authority"),
                SETTINGS));
    }

    private SiteConfiguration restoreCluster(Backup backup) throws IOException {
        return startExtraSite(ClusterInitializer.initializeCluster(
                        List.of(new ClusterInitializer.Site(createAddress(1), directory.resolve("restored"))),
                        directory.resolve("restored-authority"),
                        SETTINGS,
                        backup.createFounder(false))
                .getFirst());
    }

    private SiteConfiguration startExtraSite(SiteConfiguration configuration) throws IOException {
        SiteServer server = SiteServer.start(configuration);
        extraServers.add(server);
        await().atMost(TestSites.TIMEOUT).until(() -> server.getStatus().state(), SiteState.ACTIVE::equals);
        return configuration;
    }

    private static SiteAddress createAddress(int siteId) {
        return new SiteAddress(
                siteId,
                "new" + siteId,
                "127.0.0.1",
                TestSites.findFreePort(),
                TestSites.findFreePort(),
                TestSites.findFreePort());
    }

    private List<Verdict> verifySites() throws IOException, SQLException {
        return verifySitesAt(1);
    }

    private List<Verdict> verifySitesAt(int siteId) throws IOException, SQLException {
        String report = execute(sites.getConfiguration(siteId), "SELECT ordo_verify()");
        return new ObjectMapper()
                .readValue(report, VerificationReport.class).sites().stream()
                        .map(SiteResult::verdict)
                        .toList();
    }

    private static String listSeats(SiteConfiguration site) throws SQLException {
        return execute(site, "SELECT string_agg(id::text, ',' ORDER BY id) FROM seats");
    }

    private static void assertRefused(SiteConfiguration site, String sql, String expectedMessage) {
        assertThatThrownBy(() -> execute(site, sql))
                .isInstanceOf(SQLException.class)
                .hasMessageContaining(expectedMessage);
    }

    /** Returns the first value of the last statement's result, or null. */
    private static String execute(SiteConfiguration site, String... statements) throws SQLException {
        String url = "jdbc:postgresql://127.0.0.1:%d/ordo"
                .formatted(site.getLocalSite().clientPort());
        try (Connection connection = DriverManager.getConnection(url, "ordo", TestSites.PASSWORD);
                Statement statement = connection.createStatement()) {
            for (String sql : statements) {
                statement.execute(sql);
            }
            ResultSet result = statement.getResultSet();
            return result != null && result.next() ? result.getString(1) : null;
        }
    }
}
