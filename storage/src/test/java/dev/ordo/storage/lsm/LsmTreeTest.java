package dev.ordo.storage.lsm;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Bytes;
import dev.ordo.storage.BlockReads;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Keys;
import dev.ordo.storage.RangeDeletion;
import dev.ordo.storage.RowBuffer;
import dev.ordo.storage.StorageException;
import dev.ordo.storage.VersionedValue;
import dev.ordo.storage.WouldBlockException;
import dev.ordo.storage.table.RowFormat;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.RocksIterator;

/** Compares the tree's reads with a model and with RocksDB's own, on small files in many levels. */
class LsmTreeTest {
    private static final int KEY_COUNT = 60_000;

    private record HeldSnapshot(BaseSnapshot base, NavigableMap<byte[], VersionedValue> expected) {}

    @TempDir
    Path directory;

    private final NavigableMap<byte[], VersionedValue> model = new TreeMap<>(Arrays::compareUnsigned);
    private TestTree tree;

    private void openTree(boolean flushesDirectly) {
        tree = new TestTree(directory, 64 << 10, flushesDirectly);
    }

    @AfterEach
    void closeTree() {
        tree.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void matchesModelInOldSnapshotsDuringFlushesAndCompactions(boolean flushesDirectly) throws Exception {
        openTree(flushesDirectly);
        var snapshots = new ArrayBlockingQueue<HeldSnapshot>(2);
        AtomicBoolean stopped = new AtomicBoolean();
        AtomicLong checkedRowCount = new AtomicLong();
        try (ExecutorService executor = Executors.newCachedThreadPool()) {
            List<Future<?>> readers = new ArrayList<>();
            for (int seed = 0; seed < 2; seed++) {
                Random random = new Random(seed);
                readers.add(executor.submit(() -> {
                    while (!stopped.get() || !snapshots.isEmpty()) {
                        HeldSnapshot snapshot = snapshots.poll(10, TimeUnit.MILLISECONDS);
                        if (snapshot != null) {
                            for (int count = random.nextInt(200); count > 0; count--) {
                                checkedRowCount.addAndGet(checkReads(snapshot, random));
                            }
                            snapshot.base().release();
                        }
                    }
                    return null;
                }));
            }
            try {
                Random random = new Random(1);
                for (int count = 1500; count > 0; count--) {
                    writeGeneration(random);
                    if (snapshots.remainingCapacity() > 0) {
                        snapshots.add(holdSnapshot());
                    }
                }
            } finally {
                stopped.set(true);
            }
            for (Future<?> reader : readers) {
                reader.get();
            }
        }
        assertThat(checkedRowCount.get()).isPositive();
        assertThat(tree.database.listTableFiles().stream()
                        .map(LiveFileMetaData::level)
                        .distinct())
                .hasSizeGreaterThan(1);
        tree.flush();
        assertThat(scanRocksDb()).isEqualTo(formatRows(model, Integer.MAX_VALUE));
    }

    /** Few snapshots split the memtable's file, and many send it through RocksDB's write buffer. */
    @ParameterizedTest
    @ValueSource(ints = {2, 20})
    void keepsSnapshotsWithinAMemtableThroughItsFlush(int snapshotCount) throws Exception {
        tree = new TestTree(directory, 16 << 20, true);
        Random random = new Random(snapshotCount);
        List<HeldSnapshot> snapshots = new ArrayList<>();
        for (int index = 1; index <= 120; index++) {
            writeGeneration(random);
            if (index % (40 / snapshotCount) == 1) {
                snapshots.add(holdSnapshot());
            }
            if (index % 40 == 0) {
                tree.flush();
            }
        }
        tree.database.db.compactRange();
        tree.flush();
        for (HeldSnapshot snapshot : snapshots) {
            try (TreeCursor cursor = snapshot.base().scanTree(new byte[0], null, false, BlockingMode.BLOCKING, false)) {
                assertThat(readRows(cursor, Integer.MAX_VALUE))
                        .isEqualTo(formatRows(snapshot.expected(), Integer.MAX_VALUE));
            }
            snapshot.base().release();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void continuesAScanWhoseFilesWereCompactedAndTruncated(boolean flushesDirectly) throws Exception {
        openTree(flushesDirectly);
        Random random = new Random(1);
        for (int count = 0; count < 20; count++) {
            writeGeneration(random);
        }
        tree.flush();
        tree.database.db.compactRange();
        writeGeneration(random);
        tree.flush();
        BaseSnapshot snapshot = tree.takeSnapshot();
        try (TreeCursor cursor = snapshot.scanTree(new byte[0], null, false, BlockingMode.BLOCKING, false);
                var file = new RandomAccessFile(getFirstFile().toFile(), "rw")) {
            List<String> rows = readRows(cursor, 1);
            tree.database.db.compactRange();
            file.setLength(0);
            rows.addAll(readRows(cursor, Integer.MAX_VALUE));
            assertThat(rows).isEqualTo(formatRows(model, Integer.MAX_VALUE));
        }
        snapshot.release();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void readsFromThePageCacheWithoutBlockingAndReportsATruncatedLiveFile(boolean flushesDirectly) throws Exception {
        openTree(flushesDirectly);
        byte[] key = createKey(1);
        tree.writeEntry((generation, seqno) -> generation.put(key, seqno, new byte[] {42}));
        tree.flush();
        BaseSnapshot snapshot = tree.takeSnapshot();
        boolean supportsNoWait = Set.of("ext4", "xfs", "btrfs")
                .contains(Files.getFileStore(directory).type());
        long byteCount = BlockReads.getByteCount();
        assertThat(getRow(snapshot, key, supportsNoWait ? BlockingMode.NON_BLOCKING : BlockingMode.BLOCKING)
                        .value())
                .containsExactly(42);
        assertThat(BlockReads.getByteCount()).isGreaterThan(byteCount);

        Files.write(getFirstFile(), new byte[0]);
        assertThatThrownBy(() -> getRow(snapshot, key, BlockingMode.NON_BLOCKING))
                .isInstanceOf(WouldBlockException.class);
        assertThatThrownBy(() -> getRow(snapshot, key, BlockingMode.BLOCKING))
                .matches(failure -> ((StorageException) failure).isCorruption());
        snapshot.release();
    }

    @Test
    void storesOnlyTheChangedPartsOfALargeRow() {
        tree = new TestTree(directory, 16 << 20, true);
        byte[] key = createKey(1);
        byte[] document = new byte[200_000];
        new Random(1).nextBytes(document);
        long[] fileBytes = new long[3];
        for (int index = 0; index < fileBytes.length; index++) {
            byte[] value = Bytes.concat(new byte[index], document, new byte[] {(byte) index});
            tree.writeEntry((generation, seqno) -> generation.put(key, seqno, value));
            tree.flush();
            fileBytes[index] = tree.database.readTableFileBytes();
            BaseSnapshot snapshot = tree.takeSnapshot();
            assertThat(getRow(snapshot, key, BlockingMode.BLOCKING).value()).isEqualTo(value);
            snapshot.release();
        }
        assertThat(fileBytes[2] - fileBytes[1]).isBetween(1L, 2000L);
    }

    private Path getFirstFile() {
        return Path.of(
                directory.toString(), tree.database.listTableFiles().getFirst().fileName());
    }

    private HeldSnapshot holdSnapshot() {
        return new HeldSnapshot(tree.takeSnapshot(), new TreeMap<>(model));
    }

    private void writeGeneration(Random random) {
        tree.writeEntry((generation, seqno) -> {
            for (int count = 0; count < 100; count++) {
                int index = random.nextInt(10) == 0 ? random.nextInt(20) * 3000 : random.nextInt(KEY_COUNT);
                byte[] key = createKey(index);
                if (random.nextInt(300) == 0) {
                    byte[] to = createKey(index + 1 + random.nextInt(2000));
                    generation.deleteRange(new RangeDeletion(key, to, seqno));
                    model.subMap(key, to).clear();
                } else {
                    byte[] value = random.nextInt(8) == 0
                            ? null
                            : index % 30_000 == 0 ? changeLargeValue(model.get(key), random) : createValue(random);
                    generation.put(key, seqno, value);
                    model.compute(key, (_, _) -> value == null ? null : new VersionedValue(value, seqno));
                }
            }
        });
    }

    /** Replaces a few short parts with others of any length. The value repeats itself, so an unchanged part matches at wrong offsets too. */
    private static byte[] changeLargeValue(VersionedValue previous, Random random) {
        byte[] value = previous == null
                ? Long.toString(random.nextLong()).repeat(260).getBytes(StandardCharsets.US_ASCII)
                : previous.value();
        for (int count = random.nextInt(4); count > 0; count--) {
            byte[] inserted = new byte[random.nextInt(20)];
            random.nextBytes(inserted);
            int offset = Math.clamp(random.nextInt(2 * value.length) - value.length / 2, 0, value.length - 20);
            value = Bytes.concat(
                    Arrays.copyOf(value, offset),
                    inserted,
                    Arrays.copyOfRange(value, offset + random.nextInt(21), value.length));
        }
        return value;
    }

    private static byte[] createValue(Random random) {
        byte[] value = new byte[random.nextInt(2000) == 0 ? 40_000 : random.nextInt(300)];
        for (int offset = 0; offset < value.length / 2; offset++) {
            value[offset] = (byte) random.nextInt();
        }
        return value;
    }

    /** Returns ascending keys with long common prefixes, of which each odd one is the successor of an even one. */
    private static byte[] createKey(int index) {
        int group = index / 10_000;
        return ByteBuffer.allocate(5 + group * 5 + index % 2)
                .put((byte) group)
                .putInt(1 + group * 5, index / 2)
                .array();
    }

    private static int checkReads(HeldSnapshot snapshot, Random random) {
        int index = random.nextInt(KEY_COUNT);
        for (byte[] key : List.of(createKey(index), createKey(index / 3000 * 3000))) {
            assertThat(formatRow(key, getRow(snapshot.base(), key, BlockingMode.BLOCKING)))
                    .isEqualTo(formatRow(key, snapshot.expected().get(key)));
        }
        byte[] from = createKey(index);
        byte[] to = random.nextInt(20) == 0 ? null : createKey(index + random.nextInt(1000));
        boolean reverse = random.nextBoolean();
        return checkScan(snapshot, from, to, reverse)
                + checkScan(snapshot, from, createKey(index + index / 7 % 10), reverse);
    }

    private static int checkScan(HeldSnapshot snapshot, byte[] from, byte[] to, boolean reverse) {
        var range = to == null
                ? snapshot.expected().tailMap(from, true)
                : snapshot.expected().subMap(from, true, to, false);
        try (TreeCursor cursor = snapshot.base().scanTree(from, to, reverse, BlockingMode.BLOCKING, true)) {
            List<String> rows = readRows(cursor, 200);
            assertThat(rows).isEqualTo(formatRows(reverse ? range.descendingMap() : range, 200));
            return rows.size();
        }
    }

    private static VersionedValue getRow(BaseSnapshot snapshot, byte[] key, BlockingMode mode) {
        return snapshot.get(key, Keys.computeHash(key), snapshot.seqno, mode, false);
    }

    private static List<String> readRows(TreeCursor cursor, int maxCount) {
        List<String> rows = new ArrayList<>();
        while (rows.size() < maxCount && cursor.next()) {
            rows.add(formatRow(cursor.getKey(), cursor.getRow()));
        }
        return rows;
    }

    private List<String> scanRocksDb() {
        List<String> rows = new ArrayList<>();
        try (RocksIterator iterator = tree.database.db.newIterator()) {
            for (iterator.seekToFirst(); iterator.isValid(); iterator.next()) {
                RowBuffer row = new RowBuffer();
                if (RowFormat.decode(iterator.value(), 0, iterator.value().length, tree.database.models, row)) {
                    rows.add(formatRow(iterator.key(), row.toRow()));
                }
            }
        }
        return rows;
    }

    private static List<String> formatRows(Map<byte[], VersionedValue> rows, int maxCount) {
        List<String> formatted = new ArrayList<>();
        Iterables.limit(rows.entrySet(), maxCount)
                .forEach(row -> formatted.add(formatRow(row.getKey(), row.getValue())));
        return formatted;
    }

    private static String formatRow(byte[] key, VersionedValue row) {
        return HexFormat.of().formatHex(key)
                + (row == null ? " absent" : "=" + Arrays.hashCode(row.value()) + "@" + row.seqno());
    }
}
