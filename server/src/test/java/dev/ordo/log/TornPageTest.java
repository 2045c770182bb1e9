package dev.ordo.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A power loss or damage around the sync of the third of three records. */
class TornPageTest {
    private static final int SEGMENT_BYTES = 1 << 20;

    @TempDir
    Path directory;

    private byte[] contentAfterSecondSync;
    private byte[] contentAfterThirdSync;

    @BeforeEach
    void writeRecords() throws IOException {
        SegmentedLog.createPortable(directory, new byte[] {1});
        try (SegmentedLog log = SegmentedLog.open(directory, SEGMENT_BYTES)) {
            for (int seqno = 1; seqno <= 3; seqno++) {
                log.appendPadded(seqno, new byte[] {(byte) seqno});
                log.sync();
                contentAfterSecondSync = contentAfterThirdSync;
                contentAfterThirdSync =
                        Arrays.copyOf(Files.readAllBytes(directory.resolve("segment-1")), SEGMENT_BYTES);
            }
        }
    }

    @Test
    void keepsSyncedRecordsWhenNextWriteIsTorn() throws IOException {
        byte[] content = contentAfterSecondSync.clone();
        for (int offset = Segment.FIRST_RECORD_OFFSET; offset < SEGMENT_BYTES; offset += Segment.PAGE_BYTES) {
            int endOffset = offset + Segment.PAGE_BYTES;
            if (!Arrays.equals(content, offset, endOffset, contentAfterThirdSync, offset, endOffset)) {
                Arrays.fill(content, offset, endOffset, (byte) -1);
            }
        }
        assertRecovery(content, List.of(1, 2), true);
    }

    @Test
    void keepsRecordsWhenHeaderIsTorn() throws IOException {
        Arrays.fill(contentAfterThirdSync, 0, Segment.PAGE_BYTES, (byte) -1);
        assertRecovery(contentAfterThirdSync, List.of(1, 2, 3), false);
    }

    @Test
    void keepsSyncedRecordsWhenHeaderAndUnsyncedGroupAreTorn() throws IOException {
        Arrays.fill(contentAfterThirdSync, 0, Segment.PAGE_BYTES, (byte) -1);
        Arrays.fill(contentAfterThirdSync, 3 * Segment.PAGE_BYTES, 4 * Segment.PAGE_BYTES, (byte) -1);
        assertRecovery(contentAfterThirdSync, List.of(1, 2), true);
        assertRecovery(Files.readAllBytes(directory.resolve("segment-1")), List.of(1, 2), true);
    }

    @ParameterizedTest
    @CsvSource({"1, 2", "2, 3", "1, 3", "1, 5"})
    void reportsDamageToSyncedRecordsBesideTornHeader(int firstPage, int endPage) throws IOException {
        Arrays.fill(contentAfterThirdSync, 0, Segment.PAGE_BYTES, (byte) -1);
        Arrays.fill(contentAfterThirdSync, firstPage * Segment.PAGE_BYTES, endPage * Segment.PAGE_BYTES, (byte) -1);
        Files.write(directory.resolve("segment-1"), contentAfterThirdSync);
        assertThatThrownBy(this::readOffline).isInstanceOf(CorruptionException.class);
        try (SegmentedLog log = SegmentedLog.open(directory, SEGMENT_BYTES)) {
            log.recoverRecords(1, _ -> {});
            assertThat(log.getDamage()).isPresent();
        }
    }

    @Test
    void keepsSyncedRecordsWhenTheirRewriteIsTorn() throws IOException {
        Path file = directory.resolve("segment-1");
        System.arraycopy(contentAfterSecondSync, 0, contentAfterThirdSync, 0, Segment.SYNC_MARK_BYTES);
        Files.write(file, contentAfterThirdSync);
        try (SegmentedLog log = SegmentedLog.open(directory, SEGMENT_BYTES)) {
            // Without the file, this start ends where it would write the third record again.
            assertThatThrownBy(() -> log.recoverRecords(
                            3, _ -> assertThat(file.toFile().delete()).isTrue()))
                    .isInstanceOf(IOException.class);
        }
        Arrays.fill(contentAfterThirdSync, 3 * Segment.PAGE_BYTES, 4 * Segment.PAGE_BYTES, (byte) -1);
        Files.write(file, contentAfterThirdSync);
        assertThatThrownBy(this::readOffline).hasMessageContaining("interrupted start");
        assertRecovery(contentAfterThirdSync, List.of(1, 2, 3), false);
    }

    @Test
    void tellsDamageBeyondSyncMarkFromEndOfLog() throws IOException {
        assertRecovery(contentAfterSecondSync, List.of(1, 2), false);
        System.arraycopy(contentAfterSecondSync, 0, contentAfterThirdSync, 0, Segment.SYNC_MARK_BYTES);
        assertRecovery(contentAfterThirdSync, List.of(1, 2, 3), false);
        Arrays.fill(contentAfterThirdSync, 3 * Segment.PAGE_BYTES, 4 * Segment.PAGE_BYTES, (byte) 0);
        assertRecovery(contentAfterThirdSync, List.of(1, 2), true);
    }

    @Test
    void endsAtEndMarkAfterKillDuringLargeWrite() throws IOException {
        try (SegmentedLog log = SegmentedLog.open(directory, SEGMENT_BYTES)) {
            log.recoverRecords(1, _ -> {});
            log.appendPadded(4, new byte[SEGMENT_BYTES / 2]);
        }
        assertRecovery(contentAfterThirdSync, List.of(1, 2, 3), false);
    }

    private List<Integer> readOffline() throws IOException {
        List<Integer> seqnos = new ArrayList<>();
        LogReader.readRecords(directory, 1, record -> seqnos.add((int) record[0]));
        return seqnos;
    }

    private void assertRecovery(byte[] content, List<Integer> expectedSeqnos, boolean expectsInvalidTail)
            throws IOException {
        Files.write(directory.resolve("segment-1"), content);
        if (Files.notExists(directory.resolve("tail-copy"))) {
            assertThat(readOffline()).isEqualTo(expectedSeqnos);
        }
        try (SegmentedLog log = SegmentedLog.open(directory, SEGMENT_BYTES)) {
            List<Integer> seqnos = new ArrayList<>();
            log.recoverRecords(1, record -> seqnos.add((int) record[0]));
            assertThat(seqnos).isEqualTo(expectedSeqnos);
            assertThat(log.getDamage()).isEmpty();
            assertThat(log.hasInvalidTail()).isEqualTo(expectsInvalidTail);
        }
    }
}
