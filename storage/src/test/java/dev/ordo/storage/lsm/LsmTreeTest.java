package dev.ordo.storage.lsm;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ordo.storage.BlockReads;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Keys;
import dev.ordo.storage.RangeDeletion;
import dev.ordo.storage.StorageException;
import dev.ordo.storage.StoreOptions;
import dev.ordo.storage.VersionedValue;
import dev.ordo.storage.WouldBlockException;
import dev.ordo.storage.cache.RowCache;
import dev.ordo.storage.overlay.Generation;
import dev.ordo.storage.overlay.RecentWrites;
import dev.ordo.storage.rocksdb.RocksDatabase;
import dev.ordo.storage.table.RowFormat;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;

/** Compares the tree's reads with RocksDB's own, on small files in many levels. */
class LsmTreeTest {
    private static final int KEY_COUNT = 60_000;
    private static final StoreOptions OPTIONS =
            new StoreOptions(0, 0, 0, 0, 64 << 10, 1 << 30, Duration.ZERO, Duration.ZERO);

    @TempDir
    Path directory;

    private RocksDatabase database;
    private LsmTree tree;
    private BaseSnapshot.Context context;
    private long seqno;

    @BeforeEach
    void openTree() {
        database = new RocksDatabase(directory, OPTIONS, RocksDatabase.Access.READ_WRITE);
        tree = new LsmTree(database, 0);
        context = new BaseSnapshot.Context(database, tree, new RowCache(0, new RecentWrites(1, 0)));
    }

    @AfterEach
    void closeTree() {
        tree.close();
        database.close();
    }

    @Test
    void matchesRocksDbInOldSnapshotsDuringFlushesAndCompactions() throws Exception {
        var snapshots = new ArrayBlockingQueue<org.rocksdb.Snapshot>(2);
        AtomicBoolean stopped = new AtomicBoolean();
        AtomicLong checkedRowCount = new AtomicLong();
        try (ExecutorService executor = Executors.newCachedThreadPool()) {
            List<Future<?>> readers = new ArrayList<>();
            for (int seed = 0; seed < 2; seed++) {
                Random random = new Random(seed);
                readers.add(executor.submit(() -> {
                    while (!stopped.get() || !snapshots.isEmpty()) {
                        org.rocksdb.Snapshot snapshot = snapshots.poll(10, TimeUnit.MILLISECONDS);
                        if (snapshot != null) {
                            for (int count = random.nextInt(200); count > 0; count--) {
                                checkedRowCount.addAndGet(checkReads(snapshot, random));
                            }
                            database.db.releaseSnapshot(snapshot);
                        }
                    }
                    return null;
                }));
            }
            try {
                Random random = new Random(1);
                for (int count = 1500; count > 0; count--) {
                    writeGeneration(random);
                    tree.maintain();
                    if (snapshots.remainingCapacity() > 0) {
                        snapshots.add(database.db.getSnapshot());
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
        assertThat(database.listTableFiles().stream()
                        .map(LiveFileMetaData::level)
                        .distinct())
                .hasSizeGreaterThan(1);
    }

    @Test
    void continuesAScanWhoseFilesWereCompactedAndTruncated() throws Exception {
        Random random = new Random(1);
        for (int count = 0; count < 20; count++) {
            writeGeneration(random);
        }
        flush();
        database.db.compactRange();
        writeGeneration(random);
        flush();
        org.rocksdb.Snapshot snapshot = database.db.getSnapshot();
        var scan = new TreeCursor.Scan(
                new byte[0], null, false, snapshot.getSequenceNumber(), BlockingMode.BLOCKING, false);
        List<String> rows = new ArrayList<>();
        try (TreeCursor cursor = new TreeCursor(context, List.of(), scan);
                var file = new RandomAccessFile(getFirstFile().toFile(), "rw")) {
            readRows(cursor, 1, rows);
            database.db.compactRange();
            file.setLength(0);
            readRows(cursor, Integer.MAX_VALUE, rows);
        }
        assertThat(rows).isEqualTo(scanRocksDb(snapshot, scan, Integer.MAX_VALUE));
        database.db.releaseSnapshot(snapshot);
    }

    @Test
    void readsFromThePageCacheWithoutBlockingAndReportsATruncatedLiveFile() throws Exception {
        byte[] key = createKey(1);
        Generation generation = new Generation(0, 1);
        generation.put(key, Keys.computeHash(key), 1, new VersionedValue(new byte[] {42}, 1));
        generation.seal(1);
        tree.write(generation, Runnable::run);
        flush();
        long sequenceNumber = database.db.getLatestSequenceNumber();
        boolean supportsNoWait = Set.of("ext4", "xfs", "btrfs")
                .contains(Files.getFileStore(directory).type());
        long byteCount = BlockReads.getByteCount();
        assertThat(tree.get(key, sequenceNumber, supportsNoWait ? BlockingMode.NON_BLOCKING : BlockingMode.BLOCKING)
                        .value())
                .containsExactly(42);
        assertThat(BlockReads.getByteCount()).isGreaterThan(byteCount);

        Files.write(getFirstFile(), new byte[0]);
        assertThatThrownBy(() -> tree.get(key, sequenceNumber, BlockingMode.NON_BLOCKING))
                .isInstanceOf(WouldBlockException.class);
        assertThatThrownBy(() -> tree.get(key, sequenceNumber, BlockingMode.BLOCKING))
                .matches(failure -> ((StorageException) failure).isCorruption());
    }

    private Path getFirstFile() {
        return Path.of(
                directory.toString(), database.listTableFiles().getFirst().fileName());
    }

    private void flush() {
        tree.startFlush();
        database.flush();
        tree.maintain();
    }

    private void writeGeneration(Random random) {
        Generation generation = new Generation(seqno++, 0);
        for (int count = 0; count < 100; count++) {
            int index = random.nextInt(10) == 0 ? random.nextInt(20) * 3000 : random.nextInt(KEY_COUNT);
            byte[] key = createKey(index);
            byte[] value = new byte[random.nextInt(2000) == 0 ? 40_000 : random.nextInt(300)];
            for (int offset = 0; offset < value.length / 2; offset++) {
                value[offset] = (byte) random.nextInt();
            }
            if (random.nextInt(300) == 0) {
                generation.deleteRange(new RangeDeletion(key, createKey(index + 1 + random.nextInt(2000)), seqno));
            } else {
                generation.put(
                        key,
                        Keys.computeHash(key),
                        seqno,
                        random.nextInt(8) == 0 ? null : new VersionedValue(value, seqno));
            }
        }
        generation.seal(seqno);
        if (!tree.hasRoomFor(generation)) {
            tree.startFlush();
        }
        tree.write(generation, Runnable::run);
    }

    /** Returns ascending keys with long common prefixes, of which each odd one is the successor of an even one. */
    private static byte[] createKey(int index) {
        int group = index / 10_000;
        return ByteBuffer.allocate(5 + group * 5 + index % 2)
                .put((byte) group)
                .putInt(1 + group * 5, index / 2)
                .array();
    }

    private int checkReads(org.rocksdb.Snapshot snapshot, Random random) throws RocksDBException {
        int index = random.nextInt(KEY_COUNT);
        try (ReadOptions options = new ReadOptions().setSnapshot(snapshot)) {
            for (byte[] key : List.of(createKey(index), createKey(index / 3000 * 3000))) {
                assertThat(formatRow(key, tree.get(key, snapshot.getSequenceNumber(), BlockingMode.BLOCKING)))
                        .isEqualTo(formatRow(key, decodeRow(database.db.get(options, key))));
            }
        }
        byte[] to = random.nextInt(20) == 0 ? null : createKey(index + random.nextInt(1000));
        var scan = new TreeCursor.Scan(
                createKey(index), to, random.nextBoolean(), snapshot.getSequenceNumber(), BlockingMode.BLOCKING, true);
        List<String> rows = new ArrayList<>();
        try (TreeCursor cursor = new TreeCursor(context, List.of(), scan)) {
            readRows(cursor, 200, rows);
        }
        assertThat(rows).isEqualTo(scanRocksDb(snapshot, scan, 200));
        return rows.size();
    }

    private static void readRows(TreeCursor cursor, int maxCount, List<String> rows) {
        while (rows.size() < maxCount && cursor.next()) {
            rows.add(formatRow(cursor.getKey(), cursor.getRow()));
        }
    }

    private List<String> scanRocksDb(org.rocksdb.Snapshot snapshot, TreeCursor.Scan scan, int maxCount) {
        List<String> rows = new ArrayList<>();
        try (Slice from = new Slice(scan.from());
                Slice to = new Slice(scan.to() == null ? new byte[] {-1} : scan.to());
                ReadOptions options = new ReadOptions()
                        .setSnapshot(snapshot)
                        .setIterateLowerBound(from)
                        .setIterateUpperBound(to);
                RocksIterator iterator = database.db.newIterator(options)) {
            // RocksDB's vector memtable cannot seek backwards.
            for (iterator.seekToFirst();
                    iterator.isValid() && (scan.reverse() || rows.size() < maxCount);
                    iterator.next()) {
                rows.add(formatRow(iterator.key(), decodeRow(iterator.value())));
            }
        }
        return (scan.reverse() ? rows.reversed() : rows)
                .stream().limit(maxCount).toList();
    }

    private VersionedValue decodeRow(byte[] encoded) {
        return encoded == null ? null : RowFormat.decode(encoded, 0, encoded.length, database.models);
    }

    private static String formatRow(byte[] key, VersionedValue row) {
        return HexFormat.of().formatHex(key)
                + (row == null ? " absent" : "=" + Arrays.hashCode(row.value()) + "@" + row.seqno());
    }
}
