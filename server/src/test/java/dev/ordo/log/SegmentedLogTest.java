package dev.ordo.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class SegmentedLogTest {
    private static final int SEGMENT_BYTES = 256 << 10;
    private static final int RECORD_BYTES = 100;

    @TempDir
    Path directory;

    private final List<byte[]> recovered = new ArrayList<>();

    static IntStream getSeeds() {
        return IntStream.range(0, 25);
    }

    @ParameterizedTest
    @MethodSource("getSeeds")
    void matchesModelUnderRandomOperations(int seed) throws IOException {
        Random random = new Random(seed);
        TreeMap<Long, byte[]> model = new TreeMap<>();
        SegmentedLog log = createLog();
        long nextSeqno = 1;
        for (int step = 0; step < 60; step++) {
            switch (random.nextInt(12)) {
                case 0 -> {
                    log.close();
                    log = reopenLog();
                    assertThat(log.getDamage()).isEmpty();
                    assertThat(recovered).containsExactlyElementsOf(model.values());
                }
                case 1 -> {
                    long lastRemovableSeqno = random.nextLong(nextSeqno);
                    long oldFirstSeqno = log.getFirstSeqno();
                    log.trimPrefix(lastRemovableSeqno, random.nextInt(3) * (long) SEGMENT_BYTES);
                    assertThat(log.getFirstSeqno())
                            .isLessThanOrEqualTo(Math.max(oldFirstSeqno, lastRemovableSeqno + 1));
                    model.headMap(log.getFirstSeqno()).clear();
                }
                case 2 -> {
                    if (random.nextInt(4) == 0) {
                        nextSeqno = 1 + random.nextLong(500);
                        log.reset(nextSeqno, new byte[] {(byte) step});
                        model.clear();
                    }
                }
                default -> {
                    if (!model.isEmpty() && random.nextInt(5) == 0) {
                        nextSeqno = random.nextLong(model.firstKey(), nextSeqno);
                        model.tailMap(nextSeqno).clear();
                    }
                    for (int count = 1 + random.nextInt(20); count > 0; count--) {
                        byte[] record = new byte[1 + random.nextInt(random.nextInt(40) == 0 ? 400_000 : 6_000)];
                        random.nextBytes(record);
                        log.append(nextSeqno, record);
                        model.put(nextSeqno++, record);
                    }
                    log.sync();
                    long firstSeqno = random.nextLong(model.firstKey(), nextSeqno);
                    long lastSeqno = random.nextLong(firstSeqno, nextSeqno);
                    assertThat(log.readRecords(firstSeqno, lastSeqno, Long.MAX_VALUE))
                            .containsExactlyElementsOf(
                                    model.subMap(firstSeqno, lastSeqno + 1).values());
                }
            }
        }
        log.close();
    }

    /** Whatever happens to one file, the log returns only a prefix of its records, and says so if it is shorter. */
    @ParameterizedTest
    @MethodSource("getSeeds")
    void neverLosesOrChangesSyncedRecordSilently(int seed) throws IOException {
        Random random = new Random(seed);
        List<byte[]> records;
        try (SegmentedLog log = createLog()) {
            records = appendRecords(log, 1, 6_000);
        }
        List<Path> files = listFiles();
        for (int trial = 0; trial < 12; trial++) {
            Path file = files.get(random.nextInt(files.size()));
            byte[] original = Files.readAllBytes(file);
            int offset = random.nextInt(random.nextInt(4) == 0 ? Segment.SYNC_MARK_BYTES : original.length);
            switch (random.nextInt(4)) {
                case 0 -> overwriteBytes(file, offset, new byte[] {(byte) (original[offset] ^ 1 << random.nextInt(8))});
                case 1 -> overwriteBytes(file, offset, new byte[original.length - offset]);
                case 2 -> Files.write(file, new byte[0]);
                default -> {
                    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
                        channel.truncate(offset);
                    }
                }
            }
            try (SegmentedLog log = reopenLog()) {
                assertThat(recovered).containsExactlyElementsOf(records.subList(0, recovered.size()));
                assertThat(log.getDamage().isPresent()).isEqualTo(recovered.size() < records.size());
            }
            Files.write(file, original);
        }
    }

    @Test
    void tornTailIsNotDamageAndItsRemainderNeverReappears() throws IOException {
        Path file = directory.resolve("segment-1");
        byte[] syncMark;
        try (SegmentedLog log = createLog()) {
            appendRecords(log, 1, 10);
            syncMark = Arrays.copyOf(Files.readAllBytes(file), Segment.SYNC_MARK_BYTES);
            appendRecords(log, 11, 10);
        }
        // A power loss during the second fsync: the old sync mark remains, and record 13 did not reach the disk.
        overwriteBytes(file, 0, syncMark);
        overwriteBytes(file, getRecordOffset(13), new byte[RECORD_BYTES]);
        try (SegmentedLog log = reopenLog()) {
            assertThat(log.getDamage()).isEmpty();
            assertThat(recovered).hasSize(12);
            appendRecords(log, 13, 1);
        }
        reopenLog().close();
        assertThat(recovered).hasSize(13);
    }

    @Test
    void damagedLastRecordIsNotMistakenForTornTail() throws IOException {
        try (SegmentedLog log = createLog()) {
            appendRecords(log, 1, 10);
        }
        overwriteBytes(directory.resolve("segment-1"), getRecordOffset(10) + 20, new byte[8]);
        try (SegmentedLog log = reopenLog()) {
            assertThat(log.getDamage()).get().asString().contains("seqno=10");
        }
    }

    @Test
    void missingSegmentIsDamage() throws IOException {
        try (SegmentedLog log = createLog()) {
            appendRecords(log, 1, 3_000);
        }
        Files.delete(directory.resolve("segment-2"));
        try (SegmentedLog log = reopenLog()) {
            assertThat(log.getDamage()).get().asString().contains("segment-2 is missing");
        }
    }

    @Test
    void readReportsDamageAndStopsAtLimits() throws IOException {
        try (SegmentedLog log = createLog()) {
            appendRecords(log, 1, 3_000);
            assertThat(log.readRecords(5, 3_000, 3 * RECORD_BYTES)).hasSize(3);
            overwriteBytes(directory.resolve("segment-1"), getRecordOffset(7) + 20, new byte[8]);
            assertThatThrownBy(() -> log.readRecords(5, 9, Long.MAX_VALUE)).isInstanceOf(CorruptionException.class);
            assertThat(log.trimPrefix(3_000, 0)).isTrue();
            assertThat(log.readRecords(5, 9, Long.MAX_VALUE)).isEmpty();
        }
    }

    @Test
    void recyclesSegmentsWithinRetention() throws IOException {
        try (SegmentedLog log = createLog()) {
            for (long seqno = 1; seqno < 60_000; seqno += 1_000) {
                appendRecords(log, seqno, 1_000);
                log.trimPrefix(seqno, 3L * SEGMENT_BYTES);
                log.adjustSpareFiles(false);
            }
        }
        assertThat(listFiles()).hasSizeLessThanOrEqualTo(8).noneMatch(file -> file.endsWith("segment-9"));
    }

    @Test
    void repeatsAppendAfterFailedWrite() throws IOException {
        try (SegmentedLog log = createLog()) {
            List<byte[]> records = appendRecords(log, 1, 10);
            Path obstacle = Files.createDirectories(directory.resolve("manifest.new/obstacle"));
            assertThatThrownBy(() -> appendRecords(log, 11, 3_000)).isInstanceOf(IOException.class);
            Files.delete(obstacle);
            records.addAll(appendRecords(log, 11, 3_000));
            reopenLog().close();
            assertThat(recovered).containsExactlyElementsOf(records);
        }
    }

    @Test
    void abandonsDeviceWhoseSyncFails() throws IOException {
        // This device accepts each write, keeps none, and fails each fdatasync.
        Files.createSymbolicLink(directory.resolve("segment-1"), Path.of("/dev/null"));
        try (SegmentedLog log = createLog()) {
            assertThatThrownBy(() -> appendRecords(log, 1, 10)).isInstanceOf(IOException.class);
            List<byte[]> records = appendRecords(log, 1, 10);
            reopenLog().close();
            assertThat(recovered).containsExactlyElementsOf(records);
        }
    }

    @Test
    void detectsRestoredCopyButAcceptsCopiedFoundingLog() throws IOException {
        createLog().close();
        Path manifest = directory.resolve(Manifest.FILE_NAME);
        replaceByCopy(manifest);
        try (SegmentedLog log = reopenLog()) {
            assertThat(log.getDamage()).isEmpty();
            appendRecords(log, 1, 1);
        }
        assumeTrue(hasBirthTimes());
        replaceByCopy(manifest);
        try (SegmentedLog log = reopenLog()) {
            assertThat(log.getDamage()).get().asString().contains("restored copy");
            assertThat(recovered).hasSize(1);
        }
    }

    @Test
    void recoveredTailIsDurableIfItWasOnlyInPageCache() throws IOException {
        Path file = directory.resolve("segment-1");
        List<byte[]> records = new ArrayList<>();
        byte[] syncMark;
        try (SegmentedLog log = createLog()) {
            records.addAll(appendRecords(log, 1, 10));
            syncMark = Arrays.copyOf(Files.readAllBytes(file), Segment.SYNC_MARK_BYTES);
            records.addAll(appendRecords(log, 11, 10));
        }
        // The second fsync failed, so the old sync mark remains. Each of its records is evicted once it has been read.
        overwriteBytes(file, 0, syncMark);
        try (SegmentedLog log = SegmentedLog.open(directory, SEGMENT_BYTES)) {
            log.recoverRecords(11, _ -> {
                try {
                    overwriteBytes(
                            file,
                            getRecordOffset(log.getNextSeqno()),
                            new byte[Segment.RECORD_HEADER_BYTES + RECORD_BYTES]);
                } catch (IOException exception) {
                    throw new UncheckedIOException(exception);
                }
            });
            assertThat(log.getNextSeqno()).isEqualTo(21);
        }
        try (SegmentedLog log = reopenLog()) {
            assertThat(log.getDamage()).isEmpty();
            assertThat(recovered).containsExactlyElementsOf(records);
        }
    }

    @Test
    void refusesUnknownFormatVersion() throws IOException {
        createLog().close();
        Path manifest = directory.resolve(Manifest.FILE_NAME);
        ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(manifest)).putInt(4, 2);
        CRC32C checksum = new CRC32C();
        checksum.update(bytes.array(), 0, bytes.limit() - 4);
        Files.write(
                manifest,
                bytes.putInt(bytes.limit() - 4, (int) checksum.getValue()).array());
        assertThatThrownBy(this::reopenLog).hasMessageContaining("format version 2");
    }

    private boolean hasBirthTimes() throws IOException {
        Path probe = Files.createFile(directory.resolve("probe"));
        Files.setLastModifiedTime(probe, FileTime.fromMillis(0));
        return getBirthMillis(probe) != 0;
    }

    private static long getBirthMillis(Path file) throws IOException {
        return Files.readAttributes(file, BasicFileAttributes.class)
                .creationTime()
                .toMillis();
    }

    private static void replaceByCopy(Path file) throws IOException {
        long birthMillis = getBirthMillis(file);
        Awaitility.await().until(() -> System.currentTimeMillis() > birthMillis + 20);
        Files.move(Files.copy(file, file.resolveSibling("copy")), file, StandardCopyOption.REPLACE_EXISTING);
    }

    private SegmentedLog createLog() throws IOException {
        SegmentedLog.createPortable(directory, new byte[] {1});
        return reopenLog();
    }

    private SegmentedLog reopenLog() throws IOException {
        SegmentedLog log = SegmentedLog.open(directory, SEGMENT_BYTES);
        recovered.clear();
        log.recoverRecords(1, recovered::add);
        return log;
    }

    private static List<byte[]> appendRecords(SegmentedLog log, long firstSeqno, int count) throws IOException {
        Random random = new Random(firstSeqno);
        List<byte[]> records = new ArrayList<>();
        for (int index = 0; index < count; index++) {
            byte[] record = new byte[RECORD_BYTES];
            random.nextBytes(record);
            log.append(firstSeqno + index, record);
            records.add(record);
        }
        log.sync();
        return records;
    }

    private static long getRecordOffset(long seqno) {
        return Segment.FIRST_RECORD_OFFSET + (seqno - 1) * (Segment.RECORD_HEADER_BYTES + RECORD_BYTES);
    }

    private static void overwriteBytes(Path file, long offset, byte[] bytes) throws IOException {
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
            StateFile.writeFully(channel, ByteBuffer.wrap(bytes), offset);
        }
    }

    private List<Path> listFiles() throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return files.sorted().toList();
        }
    }
}
