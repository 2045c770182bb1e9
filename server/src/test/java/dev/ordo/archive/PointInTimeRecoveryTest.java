package dev.ordo.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import dev.ordo.broadcast.entry.Configuration;
import dev.ordo.broadcast.entry.Entry;
import dev.ordo.broadcast.entry.OrderState;
import dev.ordo.broadcast.entry.Payload;
import dev.ordo.engine.Engine;
import dev.ordo.recovery.backup.Backup;
import dev.ordo.recovery.files.StoreDirectories;
import dev.ordo.statemachine.StateMachine;
import dev.ordo.statemachine.message.DecodedEntry;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.message.MessageCodec;
import dev.ordo.storage.MemoryStore;
import dev.ordo.storage.persistent.RocksStore;
import dev.ordo.storage.persistent.StoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The first sites of three send leases in turn, one every 50 ms. The target is the true time of seqno 100. */
class PointInTimeRecoveryTest {
    private static final UUID CLUSTER_ID = new UUID(1, 1);

    private Configuration membership = new Configuration(
            1,
            IntStream.rangeClosed(1, 3)
                    .mapToObj(id -> new Configuration.Site(id, true, ""))
                    .toList());

    @TempDir
    Path directory;

    private Backup base;
    private long startMillis;

    /** The last seqno that the log of site 3 holds durably. */
    private long stalledSeqno = Long.MAX_VALUE;

    @BeforeEach
    void createBackup() throws IOException {
        base = Backup.create(directory.resolve("base"), 1, path -> {
            try (RocksStore store = RocksStore.open(path, StoreFiles.OFFLINE_OPTIONS)) {
                Engine.createFoundingState(store, membership, "");
                store.advanceDurableLogSeqno(1);
            }
        });
        startMillis = System.currentTimeMillis();
    }

    @ParameterizedTest
    @CsvSource({"10000, at seqno=300", "3600000, past the archive's end"})
    void refusesTimeOnWhichTwoRunningSitesDisagree(long lagMillis, String laterChoice) throws IOException {
        writeArchive(2, lagMillis);

        assertThatThrownBy(this::recoverBackup)
                .hasMessageContainingAll("clocks", "seqno=101 by the faster", laterChoice, "--to-seqno");
    }

    /** Site 3 is down until seqno 200. The clock of site 2 is first slow, with the target at seqno 100, and then fast, with it at seqno 300. */
    @Test
    void returningSiteSettlesADisputeOnlyAgainstAFastClock() throws IOException {
        IntUnaryOperator siteIdBySeqno = seqno -> 1 + seqno % (seqno < 200 ? 2 : 3);
        writeSegment(1, createEntries(siteIdBySeqno, 10_000));
        assertThatThrownBy(this::recoverBackup).hasMessageContaining("by the faster half");

        startMillis -= 10_000;
        writeSegment(1, createEntries(siteIdBySeqno, -60_000));
        startMillis += 10_000;

        assertThat(recoverBackup().getSummary().seqno()).isEqualTo(301);
    }

    @Test
    void outvotesOneSlowClockOfThree() throws IOException {
        writeArchive(3, 10_000);

        Backup recovered = recoverBackup();

        assertThat(recovered.getSummary().seqno()).isEqualTo(100);
        assertThat(new HistoryCheck(listArchives(), CLUSTER_ID, recovered.readOrderState()).listUnconfirmedSites())
                .isEmpty();
    }

    /** The clocks of sites 2 and 3 are wrong. Beside site 1 alone, they look the same as two right clocks beside a wrong one. */
    @ParameterizedTest
    @CsvSource({"10000, seqno=101 by the faster", "-4000, seqno=101 by the slower"})
    void refusesTimeOnWhichNoMajorityOfAllSitesAgrees(long lagMillis, String rightChoice) throws IOException {
        createBackupOfFiveSites();
        writeSegment(1, createEntries(seqno -> 1 + seqno % 3, Set.of(2, 3), lagMillis));

        assertThatThrownBy(this::recoverBackup).hasMessageContainingAll(rightChoice, "--to-seqno");
    }

    @ParameterizedTest
    @ValueSource(longs = {10_000, 2000, -2000, -10_000})
    void outvotesTwoWrongClocksOfFive(long lagMillis) throws IOException {
        createBackupOfFiveSites();
        writeSegment(1, createEntries(seqno -> 1 + seqno % 5, Set.of(2, 3), lagMillis));

        assertThat(recoverBackup().getSummary().seqno()).isBetween(100L, 102L);
    }

    private void createBackupOfFiveSites() throws IOException {
        membership = new Configuration(
                1,
                IntStream.rangeClosed(1, 5)
                        .mapToObj(id -> new Configuration.Site(id, true, ""))
                        .toList());
        StoreDirectories.deleteRecursively(directory.resolve("base"));
        createBackup();
    }

    /** The later backup is stamped with the present, an hour behind the sites' clocks. */
    @ParameterizedTest
    @ValueSource(ints = {3, 1})
    void refusesBackupThatASlowClockHasStampedBeforeTheTarget(int runningSiteCount) throws IOException {
        startMillis += 3_600_000;
        writeArchive(runningSiteCount, 0);
        base = PointInTimeRecovery.recoverBackup(
                base, listArchives(), new RecoveryTarget.AtSeqno(300), true, directory.resolve("later"));

        assertThatThrownBy(this::recoverBackup).hasMessageContainingAll("clock was slow", "use an earlier backup");
    }

    /** Site 3 does not vote, and breaks the tie between site 1 and the slow site 2. */
    @Test
    void refusesBackupThatASlowVoterHasStampedBesideASiteWithoutAVote() throws IOException {
        membership = new Configuration(
                1,
                membership.sites().stream()
                        .map(site -> new Configuration.Site(site.id(), site.id() != 3, ""))
                        .toList());
        StoreDirectories.deleteRecursively(directory.resolve("base"));
        createBackup();
        startMillis += 3_600_000;
        writeArchive(3, 3_600_000);
        base = PointInTimeRecovery.recoverBackup(
                base, listArchives(), new RecoveryTarget.AtSeqno(300), directory.resolve("later"));

        assertThatThrownBy(this::recoverBackup).hasMessageContaining("clock was slow");
    }

    /** These are the archives that sites 1 and 2 leave if site 3 then forces a recovery. */
    @Test
    void refusesHistoryThatAForcedRecoveryMayHaveDiscardedUnlessAllowed() throws IOException {
        writeArchive(2, 0);

        assertThatThrownBy(this::recoverBackup).hasMessageContainingAll("sites [3]", "--allow-unconfirmed");
        assertThat(directory.resolve("recovered")).doesNotExist();
        assertThat(PointInTimeRecovery.recoverBackup(
                                base,
                                listArchives(),
                                new RecoveryTarget.AtSeqno(100),
                                true,
                                directory.resolve("recovered"))
                        .getSummary()
                        .seqno())
                .isEqualTo(100);
    }

    @Test
    void refusesHistoryThatASiteWithAStalledDiskHasOnlyApplied() throws IOException {
        stalledSeqno = 99;
        writeArchive(3, 0);
        assertThatThrownBy(this::recoverBackup).hasMessageContaining("sites [3]");

        stalledSeqno = 100;
        writeArchive(3, 0);
        assertThat(recoverBackup().getSummary().seqno()).isEqualTo(100);
    }

    @Test
    void acceptsASiteThatWasDownIfItHasArchivedUntilItStopped() throws IOException {
        List<Entry> entries = createEntries(seqno -> 1 + seqno % (seqno < 80 ? 3 : 2), 0);
        writeSegment(1, entries);

        writeSegment(3, entries.subList(0, 2));
        assertThatThrownBy(this::recoverBackup).hasMessageContaining("sites [3]");

        writeSegment(3, entries.subList(0, 70));
        assertThat(recoverBackup().getSummary().seqno()).isEqualTo(100);
    }

    @Test
    void acceptsASiteThatReturnsAfterAGapInTheArchive() throws IOException {
        List<Entry> entries = createEntries(seqno -> 1 + seqno % (seqno < 300 ? 2 : 3), 0);
        writeSegment(1, entries.subList(0, 200));
        writeSegment(1, entries.subList(250, entries.size()));

        assertThat(recoverBackup().getSummary().seqno()).isEqualTo(100);
    }

    @Test
    void acceptsASiteThatIsDownWhileTheOthersExtendTheArchive() throws IOException {
        List<Entry> entries = createEntries(seqno -> 1 + seqno % 2, 0);
        writeSegment(1, entries.subList(0, 200));
        OrderState state = base.readOrderState();
        HistoryCheck check = new HistoryCheck(listArchives(), CLUSTER_ID, state);
        assertThat(check.listUnconfirmedSites()).containsExactly(3);

        writeSegment(1, entries);

        assertThat(check.isGrowing()).isTrue();
    }

    private Backup recoverBackup() throws IOException {
        return PointInTimeRecovery.recoverBackup(
                base,
                listArchives(),
                new RecoveryTarget.AtTime(Instant.ofEpochMilli(startMillis + 100 * 50)),
                directory.resolve("recovered"));
    }

    private List<Path> listArchives() {
        return List.of(directory.resolve("archive"));
    }

    /** The clock of site 2 is behind by lagMillis. */
    private void writeArchive(int runningSiteCount, long lagMillis) throws IOException {
        writeSegment(1, createEntries(seqno -> 1 + seqno % runningSiteCount, lagMillis));
    }

    private List<Entry> createEntries(IntUnaryOperator siteIdBySeqno, long lagMillis) {
        return createEntries(siteIdBySeqno, Set.of(2), lagMillis);
    }

    private List<Entry> createEntries(IntUnaryOperator siteIdBySeqno, Set<Integer> laggingSiteIds, long lagMillis) {
        MemoryStore store = new MemoryStore();
        Engine.createFoundingState(store, membership, "");
        StateMachine machine = Engine.createOfflineStateMachine(store, List.of());
        List<Entry> entries = new ArrayList<>();
        long digest = 0;
        for (int seqno = 2; seqno < 400; seqno++) {
            int siteId = siteIdBySeqno.applyAsInt(seqno);
            Message lease = new Message.Lease(
                    startMillis + seqno * 50L - (laggingSiteIds.contains(siteId) ? lagMillis : 0),
                    3,
                    seqno - 1,
                    digest,
                    false,
                    false,
                    0,
                    siteId == 3 ? Math.max(0, seqno - 1 - stalledSeqno) : 0);
            byte[] data = MessageCodec.encodeBatch(seqno, MessageCodec.encodeMessage(lease));
            DecodedEntry entry =
                    new DecodedEntry(new Entry(seqno, 0, seqno - 1, new Payload(siteId, 0, seqno, true, data)));
            machine.apply(entry);
            digest = entry.getStateDigest();
            entries.add(entry.getEntry());
        }
        return entries;
    }

    private void writeSegment(int siteId, List<Entry> entries) throws IOException {
        Path siteDirectory = Files.createDirectories(listArchives().getFirst().resolve(CLUSTER_ID + "/site-" + siteId));
        Files.write(
                ArchiveSegment.resolveIn(siteDirectory, entries.getFirst().seqno())
                        .file(),
                Bytes.concat(ArchiveSegment.encodeHeader(CLUSTER_ID), ArchiveSegment.encodeEntries(entries)));
    }
}
