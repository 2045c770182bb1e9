package dev.ordo.recovery.startup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import dev.ordo.broadcast.log.RunRecord;
import dev.ordo.broadcast.log.Vote;
import dev.ordo.recovery.evidence.LogWatermark.Position;
import dev.ordo.recovery.evidence.VolatileWatermark;
import dev.ordo.server.RestoredDiskTest;
import dev.ordo.server.TestSites;
import dev.ordo.server.status.SiteState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Restarts within one boot of the machine. */
class VolatileWatermarkTest {
    private static final long INCARNATION = 7;
    private static final Vote VOTE = new Vote(3, 2, false);
    private static final Position POSITION = new Position(3, 50);

    @TempDir
    Path directory;

    private Path file;

    @BeforeEach
    void recordEarlierRun() throws IOException {
        file = Files.createTempFile(Path.of("/dev/shm"), "ordo-test", "");
        try (VolatileWatermark watermark =
                new VolatileWatermark(file, Vote.FOUNDING, Position.NONE, RunRecord.UNAVAILABLE)) {
            watermark.recordStart(INCARNATION);
            watermark.startRecording();
            watermark.recordVote(VOTE);
            watermark.recordPosition(POSITION);
        }
    }

    @AfterEach
    void deleteFile() throws IOException {
        Files.deleteIfExists(file);
    }

    @ParameterizedTest
    @CsvSource({
        "3, 2, 50, 7, COMPLETE",
        "3, 2, 51, 7, COMPLETE",
        "4, 0, 40, 7, COMPLETE",
        "3, 2, 50, 9, UNAVAILABLE",
        "3, 2, 49, 7, LATER_WRITE",
        "3, 0, 50, 7, LATER_WRITE",
        "2, 2, 50, 7, LATER_WRITE"
    })
    void comparesDiskAtEachStart(long view, int candidateId, long seqno, long lastIncarnation, RunRecord expected)
            throws IOException {
        Vote vote = new Vote(view, candidateId, false);
        assertThat(startRun(vote, new Position(3, seqno), lastIncarnation)).isEqualTo(expected);
        assertThat(startRun(vote, new Position(3, seqno), lastIncarnation + 2)).isEqualTo(expected);
    }

    @Test
    void keepsEvidenceAfterSiteHasSeenLaterView() throws IOException {
        Position revertedPosition = new Position(3, 40);
        assertThat(startRun(VOTE, revertedPosition, INCARNATION)).isEqualTo(RunRecord.LATER_WRITE);
        assertThat(startRun(new Vote(4, 0, false), revertedPosition, INCARNATION + 2))
                .isEqualTo(RunRecord.LATER_WRITE);
    }

    @Test
    void distrustsOldFile() throws IOException {
        Files.setLastModifiedTime(file, FileTime.from(Instant.now().minus(Duration.ofHours(1))));
        assertThat(startRun(VOTE, POSITION, INCARNATION)).isEqualTo(RunRecord.UNAVAILABLE);
    }

    @Test
    void discardsEvidenceAgainstSuspectDisk() throws IOException {
        assertThat(startRun(Vote.LOST, Position.NONE, INCARNATION)).isEqualTo(RunRecord.UNAVAILABLE);
        assertThat(file).doesNotExist();
    }

    @Test
    void restartedSiteDoesNotWaitForAbsentVoter() throws Exception {
        // The wait for absent voters is then 75 s, which exceeds the test's timeout.
        try (TestSites sites = new TestSites(directory, 3, Map.of("broadcast.failure_timeout", "3s"))) {
            sites.startAll();
            sites.stopSite(3);
            sites.stopSite(2);
            sites.startSite(2);
            sites.waitForState(2, SiteState.ACTIVE);
            assertThat(sites.getServer(1).getStatus().sequencerId()).isNotZero();
        }
    }

    @Test
    void siteOnRevertedVolumeWaitsForAbsentHolder() throws Exception {
        try (TestSites sites = new TestSites(directory, 3, Map.of("broadcast.failure_timeout", "200ms"))) {
            sites.startAll();
            sites.stopSite(3);
            waitForCommits(sites);
            Path data = sites.getConfiguration(2).getDataDirectory();
            RestoredDiskTest.copyFiles(data.resolve("store"), directory.resolve("store"));
            RestoredDiskTest.copyFiles(data.resolve("log"), directory.resolve("log"));
            long committedSeqno = waitForCommits(sites);
            sites.stopSite(2);
            sites.stopSite(1);
            // As after a block-level revert, nothing in the directory shows that it is old.
            MoreFiles.deleteRecursively(data.resolve("watermark"));
            MoreFiles.deleteRecursively(data.resolve("store"));
            Files.move(directory.resolve("store"), data.resolve("store"));
            RestoredDiskTest.copyFiles(directory.resolve("log"), data.resolve("log"));

            sites.startSite(2);
            sites.startSite(3);

            // The wait for absent voters is otherwise 5 s.
            await().during(Duration.ofSeconds(7))
                    .atMost(Duration.ofSeconds(20))
                    .until(() -> sites.getServer(3).getStatus().sequencerId() == 0);
            sites.startAll();
            assertThat(sites.getServer(2).getStatus().appliedSeqno()).isGreaterThan(committedSeqno);
            assertThat(sites.getConfiguration(1).getDataDirectory().resolve("discarded"))
                    .doesNotExist();
        }
    }

    /** A memory snapshot of the stopped site's machine restores the volatile file together with the disk. */
    @Test
    void siteOnRestoredMemorySnapshotWaitsForAbsentHolder() throws Exception {
        // The wait for absent voters is then 75 s.
        try (TestSites sites = new TestSites(directory, 3, Map.of("broadcast.failure_timeout", "3s"))) {
            sites.startAll();
            sites.stopSite(3);
            sites.stopSite(2);
            Path volatileFile = VolatileWatermark.resolveFile(sites.getConfiguration(2));
            byte[] memory = Files.readAllBytes(volatileFile);
            createDiskImage(directory.resolve("site-2"), directory.resolve("image"));
            sites.startSite(2);
            sites.waitForState(2, SiteState.ACTIVE);
            long committedSeqno = waitForCommits(sites);
            sites.stopSite(2);
            sites.stopSite(1);
            MoreFiles.deleteRecursively(directory.resolve("site-2"));
            Files.move(directory.resolve("image"), directory.resolve("site-2"));
            Files.write(volatileFile, memory);

            sites.startSite(2);
            sites.startSite(3);

            // Without the wait, the two sites elect a sequencer within three failure timeouts.
            await().during(Duration.ofSeconds(12))
                    .atMost(Duration.ofSeconds(30))
                    .failFast(
                            "a sequencer without the holder",
                            () -> sites.getServer(3).getStatus().sequencerId() != 0)
                    .until(() -> true);
            sites.startAll();
            assertThat(sites.getServer(2).getStatus().appliedSeqno()).isGreaterThan(committedSeqno);
            assertThat(sites.getConfiguration(1).getDataDirectory().resolve("discarded"))
                    .doesNotExist();
        }
    }

    /** Links the files that are only ever replaced, so that they keep their birth times as in a block-level image. */
    private static void createDiskImage(Path source, Path image) throws IOException {
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path : paths.toList()) {
                Path target = image.resolve(source.relativize(path));
                String name = path.getFileName().toString();
                if (Files.isDirectory(path) || name.startsWith("segment-") || name.startsWith("spare")) {
                    Files.copy(path, target);
                } else {
                    Files.createLink(target, path);
                }
            }
        }
    }

    private static long waitForCommits(TestSites sites) {
        long seqno = sites.getServer(2).getStatus().durableSeqno() + 10;
        await().atMost(TestSites.TIMEOUT)
                .until(() -> sites.getServer(2).getStatus().appliedSeqno() >= seqno);
        return seqno;
    }

    private RunRecord startRun(Vote vote, Position position, long lastIncarnation) throws IOException {
        var log = new DiskEvidence.Log(DiskEvidence.Continuity.CONTINUES_STORE, position, 0, null);
        RunRecord runRecord = StartupPlanner.planStart(new DiskEvidence(
                        vote,
                        null,
                        log,
                        List.of(),
                        List.of(lastIncarnation),
                        null,
                        VolatileWatermark.readLastWrite(file, directory)))
                .getRunRecord();
        try (VolatileWatermark watermark = new VolatileWatermark(file, vote, position, runRecord)) {
            watermark.recordStart(lastIncarnation + 2);
            return runRecord;
        }
    }
}
