package dev.ordo.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.primitives.Bytes;
import dev.ordo.broadcast.Entry;
import dev.ordo.broadcast.Rejoin;
import dev.ordo.broadcast.View;
import dev.ordo.replica.AppliedLog;
import dev.ordo.server.TestSites;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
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

    private final AtomicLong archivedSeqno = new AtomicLong();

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
            await().during(Duration.ofMillis(300)).until(() -> archivedSeqno.get() == 0);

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

    private Archiver startArchiver(AppliedLog log, long view) {
        return new Archiver(getArchive(), directory, CLUSTER_ID, 1, log, view, archivedSeqno::set, Thread::new);
    }

    private void waitForArchivedSeqno(long seqno) {
        await().atMost(TestSites.TIMEOUT).until(() -> archivedSeqno.get() == seqno);
    }

    private static AppliedLog createLog(List<Entry> entries, long appliedSeqno) {
        return AppliedLog.createOnDisk(
                appliedSeqno, (firstSeqno, lastSeqno, _) -> entries.subList((int) firstSeqno - 1, (int) lastSeqno));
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
