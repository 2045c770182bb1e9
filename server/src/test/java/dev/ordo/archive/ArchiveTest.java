package dev.ordo.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.primitives.Bytes;
import dev.ordo.broadcast.entry.Configuration;
import dev.ordo.broadcast.entry.Entry;
import dev.ordo.broadcast.entry.OrderState;
import dev.ordo.broadcast.entry.Payload;
import dev.ordo.broadcast.entry.Rejoin;
import dev.ordo.broadcast.entry.View;
import dev.ordo.engine.Engine;
import dev.ordo.recovery.backup.Backup;
import dev.ordo.replica.AppliedLog;
import dev.ordo.server.TestSites;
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
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes and reads archives of synthetic entries. */
class ArchiveTest {
    private static final UUID CLUSTER_ID = new UUID(1, 2);
    private static final long FORCED_VIEW = 1_000_000_000;

    @TempDir
    Path directory;

    private Archiver lastArchiver;

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void followsTheForcedView(int survivorId) throws IOException {
        writeSegment(2, createEntries(1, 30, 0));
        writeSegment(2, createEntries(31, 40, 0));
        writeSegment(survivorId, createEntries(2, 20, 11));
        assertThat(readViews(20)).isEqualTo(listViews(createEntries(1, 20, 11)));
        assertThatThrownBy(() -> readViews(21)).hasMessageContaining("no intact entry at seqno=21");
    }

    @Test
    void refusesEntriesThatAnUnarchivedForcedViewMayHaveDiscarded() throws IOException {
        writeSegment(1, createEntries(1, 30, 0));
        writeSegment(2, createEntries(15, 20, 11));
        assertThatThrownBy(() -> readViews(12)).hasMessageContaining("lacks the seqno of a recover-majority");
    }

    @Test
    void archivesFillEachOthersDamageAtAnyByte() throws IOException {
        List<Entry> entries = createEntries(1, 6, 0);
        long fileBytes = Files.size(writeSegment(1, entries));
        int entryBytes = ArchiveSegment.encodeEntries(entries.subList(0, 1)).length;
        for (int offset = 0; offset < fileBytes - 2L * entryBytes; offset++) {
            flipBit(writeSegment(1, entries), offset);
            Path otherFile = writeSegment(2, entries);
            // A file with another format version is not read at all.
            if (offset >= Integer.BYTES) {
                flipBit(otherFile, offset + 2 * entryBytes);
            }
            assertThat(readViews(6)).hasSize(6);
        }
    }

    @Test
    void continuesOnAVolumeThatIsMountedAfterTheStart() throws Exception {
        List<Entry> entries = createEntries(1, 30, 0);
        Path volume = directory.resolve("volume");
        AppliedLog log = createLog(entries, 0);
        try (Archiver _ = startArchiver(log, 1)) {
            log.appendEntries(entries.subList(0, 10));
            waitForArchivedSeqno(10);
        }
        Files.move(getArchive(), volume);
        try (Archiver _ = startArchiver(log, 1)) {
            log.appendEntries(entries.subList(10, 20));
            await().atMost(TestSites.TIMEOUT).ignoreExceptions().until(() -> {
                try (ArchiveReader reader = new ArchiveReader(List.of(getArchive()), 20)) {
                    return reader.readEntry(20) != null;
                }
            });
            await().during(Duration.ofMillis(300))
                    .until(() -> lastArchiver.getStatus().archivedSeqno() == 0);

            Files.move(getArchive(), directory.resolve("hidden"));
            Files.move(volume, getArchive());
            log.appendEntries(entries.subList(20, 30));
            waitForArchivedSeqno(30);
        }
        assertThat(readViews(30)).hasSize(30);
    }

    @Test
    void siteThatWasAheadOfAForcedViewArchivesTheReusedSeqnos() throws IOException {
        writeSegment(1, createEntries(1, 17, 0));
        writeSegment(1, createEntries(18, 40, 0));
        List<Entry> entries = createEntries(1, 30, 11);
        writeSegment(2, entries.subList(0, 15));
        AppliedLog log = createLog(entries, 15);
        try (Archiver _ = startArchiver(log, FORCED_VIEW)) {
            log.appendEntries(entries.subList(15, 30));
            waitForArchivedSeqno(30);
        }
        assertThat(readViews(30)).isEqualTo(listViews(entries));
    }

    @ParameterizedTest
    @ValueSource(ints = {8, 15})
    void survivorThatIsBehindItsArchiveArchivesTheForcedView(int startSeqno) throws IOException {
        writeSegment(1, createEntries(1, 17, 0));
        writeSegment(1, createEntries(18, 40, 0));
        List<Entry> entries = createEntries(1, 50, 11);
        AppliedLog log = createLog(entries, startSeqno);
        try (Archiver _ = startArchiver(log, entries.get(startSeqno - 1).view())) {
            log.appendEntries(entries.subList(startSeqno, 30));
            waitForArchivedSeqno(30);
        }
        try (Archiver _ = startArchiver(log, FORCED_VIEW)) {
            log.appendEntries(entries.subList(30, 50));
            waitForArchivedSeqno(50);
        }
        assertThat(readViews(50)).isEqualTo(listViews(entries));
    }

    @Test
    void findsAForcedViewThatStartsASegment() throws IOException {
        writeSegment(1, createEntries(1, 10, 0));
        writeSegment(1, createEntries(11, 20, 11));
        writeSegment(1, createEntries(21, 30, 11));
        assertThat(readViews(30)).isEqualTo(listViews(createEntries(1, 30, 11)));
    }

    @Test
    void refusesTwoForcedViewsOfOneGeneration() throws IOException {
        writeSegment(1, createEntries(1, 30, 21));
        writeSegment(3, createEntries(1, 40, 11));
        assertThat(readViews(10)).hasSize(10);
        assertThatThrownBy(() -> readViews(11)).hasMessageContaining("two histories from seqno=11");
    }

    @Test
    void refusesTwoHistoriesAfterTheirFork() throws IOException {
        writeForkedHistories();
        assertThatThrownBy(() -> readEntry(25)).hasMessageContaining("two histories from seqno=25");
        assertThat(readEntry(31).seqno()).isEqualTo(31);
    }

    @Test
    void followsTheSecondHistoryFromABackupAfterTheFork() throws IOException {
        List<Entry> entries = createForkedEntries(1, 21, 40);
        writeSegment(1, entries);
        writeSegment(3, createForkedEntries(3, 11, 30));
        OrderState state =
                OrderState.createFounding(new Configuration(1, List.of(new Configuration.Site(1, true, ""))), 0);
        entries.subList(0, 24).forEach(state::apply);

        List<Path> directories = ArchiveReader.selectHistory(List.of(getArchive()), null, state);

        try (ArchiveReader reader = new ArchiveReader(directories, 25)) {
            for (Entry entry : entries.subList(24, 40)) {
                assertThat(reader.readEntry(entry.seqno()).encode()).isEqualTo(entry.encode());
            }
        }
    }

    /** Site 2 sends the payloads until the site with survivorId forces a view at forcedSeqno, and sends the others. */
    private static List<Entry> createForkedEntries(int survivorId, long forcedSeqno, long lastSeqno) {
        return LongStream.rangeClosed(1, lastSeqno)
                .mapToObj(seqno -> new Entry(
                        seqno,
                        seqno < forcedSeqno ? 0 : FORCED_VIEW,
                        0,
                        seqno == forcedSeqno
                                ? new View(0, survivorId, List.of(survivorId), View.Reason.FORCED)
                                : seqno < forcedSeqno
                                        ? new Payload(2, 0, seqno, false, new byte[1])
                                        : new Payload(survivorId, 0, seqno - forcedSeqno, false, new byte[1])))
                .toList();
    }

    @Test
    void leavesNoGapAfterATransientReadErrorOfTheLog() throws IOException {
        List<Entry> entries = createEntries(1, 20, 0);
        writeSegment(1, entries.subList(0, 10));
        // The first read precedes the one that continues the archive.
        AtomicInteger readCount = new AtomicInteger();
        AppliedLog log = AppliedLog.createOnDisk(
                20,
                () -> Long.MAX_VALUE,
                (firstSeqno, lastSeqno, _) -> readCount.incrementAndGet() == 2
                        ? List.of()
                        : entries.subList((int) firstSeqno - 1, (int) lastSeqno));
        try (Archiver _ = startArchiver(log, 1)) {
            waitForArchivedSeqno(20);
        }
        assertThat(readCount).hasValueGreaterThan(2);
        assertThat(readViews(20)).hasSize(20);
    }

    /** The data directory cannot be written, as if its disk were full. The log retains no entry. */
    @Test
    void reportsAGapAfterARestartWithoutItsDataDirectory() throws IOException {
        List<Entry> entries = createEntries(1, 30, 0);
        writeSegment(1, entries.subList(0, 10));
        Path dataDirectory = directory.resolve("missing");
        AppliedLog log = AppliedLog.createInMemory(20, 1 << 20);
        lastArchiver = new Archiver(getArchive(), dataDirectory, CLUSTER_ID, 1, log, () -> 0, 1, Thread::new);
        try (Archiver archiver = lastArchiver) {
            await().atMost(TestSites.TIMEOUT).until(() -> archiver.getStatus().lastMissingSeqno() == 20);
            log.appendEntries(entries.subList(20, 25));
            waitForArchivedSeqno(25);
        }

        lastArchiver = new Archiver(getArchive(), dataDirectory, CLUSTER_ID, 1, log, () -> 0, 1, Thread::new);
        try (Archiver archiver = lastArchiver) {
            log.appendEntries(entries.subList(25, 30));
            waitForArchivedSeqno(30);
            assertThat(archiver.getStatus().lastMissingSeqno()).isEqualTo(20);
        }
        assertThatThrownBy(() -> readViews(30)).hasMessageContaining("no intact entry at seqno=11");
    }

    /** Site 3 forces a view at seqno 11 and is abandoned at seqno 30. Site 1 then forces one at seqno 21. */
    private void writeForkedHistories() throws IOException {
        List<Entry> abandonedEntries = createEntries(1, 30, 11).stream()
                .map(entry -> entry.seqno() <= 11
                        ? entry
                        : new Entry(entry.seqno(), entry.view(), 0, new Rejoin(3, entry.seqno())))
                .toList();
        writeSegment(3, abandonedEntries);
        writeSegment(1, createEntries(1, 40, 21));
    }

    private Entry readEntry(long seqno) throws IOException {
        try (ArchiveReader reader = new ArchiveReader(List.of(getArchive()), seqno)) {
            return reader.readEntry(seqno);
        }
    }

    @Test
    void ignoresAGenerationThatALaterForcedViewHasBypassed() throws IOException {
        List<Entry> entries = createEntries(1, 30, 21).stream()
                .map(entry -> new Entry(entry.seqno(), entry.view() == 1 ? 1 : 2 * FORCED_VIEW, 0, entry.body()))
                .toList();
        writeSegment(1, entries);
        writeSegment(3, createEntries(1, 40, 11));
        assertThat(readViews(30)).isEqualTo(listViews(entries));
    }

    /** A link to its parent makes the directory unreadable for root too. */
    @Test
    void ignoresAnUnreadableLostAndFoundDirectory() throws IOException {
        writeSegment(1, createEntries(1, 3, 0));
        Files.createSymbolicLink(getArchive().resolve("lost+found"), getArchive());
        assertThat(readViews(3)).hasSize(3);
    }

    /** After a failed fsync, readable pages may not be on the disk, and only writing them again makes them dirty. */
    @Test
    void writesTheLastSegmentAgainBeforeItContinues() throws IOException {
        List<Entry> entries = createEntries(1, 20, 0);
        Path file = Files.setLastModifiedTime(writeSegment(1, entries.subList(0, 10)), FileTime.fromMillis(0));
        byte[] content = Files.readAllBytes(file);
        try (Archiver _ = startArchiver(createLog(entries, 20), 1)) {
            waitForArchivedSeqno(20);
        }
        assertThat(Files.getLastModifiedTime(file).toMillis()).isPositive();
        assertThat(file).hasBinaryContent(content);
    }

    /** Three sites send leases in turn, one every 50 ms, and the clock of site 1 is an hour ahead. */
    @Test
    void recoveryIgnoresAFastClockAndAnotherCluster() throws IOException {
        Configuration configuration = new Configuration(
                1,
                IntStream.rangeClosed(1, 3)
                        .mapToObj(id -> new Configuration.Site(id, true, ""))
                        .toList());
        Backup base = Backup.create(directory.resolve("base"), 1, path -> {
            try (RocksStore store = RocksStore.open(path, StoreFiles.OFFLINE_OPTIONS)) {
                Engine.createFoundingState(store, configuration, "");
                store.advanceDurableLogSeqno(1);
            }
        });
        MemoryStore store = new MemoryStore();
        Engine.createFoundingState(store, configuration, "");
        StateMachine machine = Engine.createOfflineStateMachine(store, List.of());
        long startMillis = System.currentTimeMillis();
        List<Entry> entries = new ArrayList<>();
        long digest = 0;
        for (int seqno = 2; seqno < 250; seqno++) {
            int siteId = 1 + seqno % 3;
            Message lease = new Message.Lease(
                    startMillis + seqno * 50L + (siteId == 1 ? 3_600_000 : 0), 3, seqno - 1, digest, false, false, 0);
            entries.add(new Entry(
                    seqno,
                    0,
                    seqno - 1,
                    new Payload(
                            siteId,
                            0,
                            seqno,
                            true,
                            MessageCodec.encodeBatch(seqno, MessageCodec.encodeMessage(lease)))));
            DecodedEntry decoded = new DecodedEntry(entries.getLast());
            machine.apply(decoded);
            digest = decoded.getStateDigest();
        }
        writeSegment(1, entries);

        // A restored cluster shares the archive, and its file starts earlier.
        UUID otherId = new UUID(0, 1);
        Files.write(
                ArchiveSegment.resolveIn(Files.createDirectories(getArchive().resolve(otherId + "/site-1")), 1)
                        .file(),
                Bytes.concat(
                        ArchiveSegment.encodeHeader(otherId), ArchiveSegment.encodeEntries(createEntries(1, 300, 0))));

        Backup recovered = PointInTimeRecovery.recoverBackup(
                base,
                List.of(getArchive()),
                new RecoveryTarget.AtTime(Instant.ofEpochMilli(startMillis + 200 * 50)),
                directory.resolve("recovered"));
        assertThat(recovered.getSummary().seqno()).isEqualTo(201);
    }

    private Archiver startArchiver(AppliedLog log, long view) {
        lastArchiver = new Archiver(getArchive(), directory, CLUSTER_ID, 1, log, () -> 1, view, Thread::new);
        return lastArchiver;
    }

    private void waitForArchivedSeqno(long seqno) {
        await().atMost(TestSites.TIMEOUT).until(() -> lastArchiver.getStatus().archivedSeqno() == seqno);
    }

    private static AppliedLog createLog(List<Entry> entries, long appliedSeqno) {
        return AppliedLog.createOnDisk(
                appliedSeqno,
                () -> Long.MAX_VALUE,
                (firstSeqno, lastSeqno, _) -> entries.subList((int) firstSeqno - 1, (int) lastSeqno));
    }

    /** Returns entries in view 1, and in a forced view from forcedSeqno on, unless that is 0. */
    private static List<Entry> createEntries(long firstSeqno, long lastSeqno, long forcedSeqno) {
        return LongStream.rangeClosed(firstSeqno, lastSeqno)
                .mapToObj(seqno -> new Entry(
                        seqno,
                        forcedSeqno != 0 && seqno >= forcedSeqno ? FORCED_VIEW : 1,
                        0,
                        seqno == forcedSeqno ? new View(1, 1, List.of(1), View.Reason.FORCED) : new Rejoin(1, seqno)))
                .toList();
    }

    private static List<Long> listViews(List<Entry> entries) {
        return entries.stream().map(Entry::view).toList();
    }

    private List<Long> readViews(long lastSeqno) throws IOException {
        List<Long> views = new ArrayList<>();
        try (ArchiveReader reader = new ArchiveReader(List.of(getArchive()), 1)) {
            for (long seqno = 1; seqno <= lastSeqno; seqno++) {
                views.add(reader.readEntry(seqno).view());
            }
        }
        return views;
    }

    private Path writeSegment(int siteId, List<Entry> entries) throws IOException {
        Path siteDirectory = Files.createDirectories(getArchive().resolve(CLUSTER_ID + "/site-" + siteId));
        return Files.write(
                ArchiveSegment.resolveIn(siteDirectory, entries.getFirst().seqno())
                        .file(),
                Bytes.concat(ArchiveSegment.encodeHeader(CLUSTER_ID), ArchiveSegment.encodeEntries(entries)));
    }

    private static void flipBit(Path file, int offset) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        bytes[offset] ^= 1;
        Files.write(file, bytes);
    }

    private Path getArchive() {
        return directory.resolve("archive");
    }
}
