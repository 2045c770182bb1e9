package dev.ordo.storage.lsm;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import dev.ordo.storage.BlockReads;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Keys;
import dev.ordo.storage.RangeDeletion;
import dev.ordo.storage.StoreOptions;
import dev.ordo.storage.VersionedValue;
import dev.ordo.storage.cache.RowCache;
import dev.ordo.storage.overlay.Generation;
import dev.ordo.storage.overlay.RecentWrites;
import dev.ordo.storage.rocksdb.RocksDatabase;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Random;
import java.util.TreeSet;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Scans over many deleted entries. The tree has no block cache, so the bytes that a scan reads measure its work. */
class DeletedEntryScanTest {
    private static final int KEY_COUNT = 20_000;
    private static final StoreOptions OPTIONS =
            new StoreOptions(0, 0, 0, 0, 256 << 10, 1 << 30, Duration.ZERO, Duration.ZERO);

    @TempDir
    Path directory;

    private final NavigableSet<Integer> liveKeys = new TreeSet<>();
    private final Map<BaseSnapshot, NavigableSet<Integer>> keysBySnapshot = new LinkedHashMap<>();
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
        keysBySnapshot.keySet().forEach(BaseSnapshot::release);
        tree.close();
        database.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void seeksPastRangeTombstone(boolean reverse) {
        writeKeys(0, KEY_COUNT, true);
        long fullScanBytes = checkScan(takeSnapshot(), 0, KEY_COUNT, reverse);
        deleteRange(1, KEY_COUNT - 1);
        assertThat(checkScan(takeSnapshot(), 0, KEY_COUNT, reverse)).isLessThan(fullScanBytes / 4);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void readsDeletionMarkersOncePerSnapshot(boolean reverse) {
        writeKeys(0, KEY_COUNT, true);
        takeSnapshot(); // It keeps compactions from dropping the markers.
        writeKeys(1, KEY_COUNT - 1, false);
        BaseSnapshot snapshot = takeSnapshot();
        long firstScanBytes = checkScan(snapshot, 0, KEY_COUNT, reverse);
        assertThat(checkScan(snapshot, 0, KEY_COUNT, reverse)).isLessThan(firstScanBytes / 10);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void matchesModelUnderRandomDeletions(int seed) {
        Random random = new Random(seed);
        for (int step = 0; step < 40; step++) {
            int firstKey = random.nextInt(KEY_COUNT);
            int endKey = firstKey + 1 + random.nextInt(random.nextInt(4) == 0 ? 3 : KEY_COUNT / 4);
            switch (random.nextInt(4)) {
                case 0 -> deleteRange(firstKey, endKey);
                case 1 -> writeKeys(firstKey, endKey, false);
                default -> writeKeys(firstKey, endKey, true);
            }
            if (step % 5 == 0) {
                takeSnapshot();
            }
            for (BaseSnapshot snapshot : keysBySnapshot.keySet()) {
                int from = random.nextInt(KEY_COUNT);
                checkScan(snapshot, from, from + 1 + random.nextInt(KEY_COUNT), random.nextBoolean());
            }
        }
    }

    /** Compares the keys in {@code [from, to)} with the model, and returns the bytes that the scan has read. */
    private long checkScan(BaseSnapshot snapshot, int from, int to, boolean reverse) {
        long startBytes = BlockReads.getByteCount();
        List<Integer> keys = new ArrayList<>();
        try (TreeCursor cursor = snapshot.scanTree(
                Ints.toByteArray(from), Ints.toByteArray(to), reverse, BlockingMode.BLOCKING, false)) {
            while (cursor.next()) {
                keys.add(Ints.fromByteArray(cursor.getKey()));
            }
        }
        assertThat(reverse ? keys.reversed() : keys)
                .isEqualTo(List.copyOf(keysBySnapshot.get(snapshot).subSet(from, to)));
        return BlockReads.getByteCount() - startBytes;
    }

    private BaseSnapshot takeSnapshot() {
        tree.startFlush();
        database.flush();
        tree.maintain();
        BaseSnapshot snapshot = new BaseSnapshot(context, seqno);
        keysBySnapshot.put(snapshot, new TreeSet<>(liveKeys));
        return snapshot;
    }

    private void writeKeys(int firstKey, int endKey, boolean isLive) {
        Generation generation = new Generation(seqno++, 0);
        for (int index = firstKey; index < endKey; index++) {
            byte[] key = Ints.toByteArray(index);
            generation.put(key, Keys.computeHash(key), seqno, isLive ? new VersionedValue(new byte[50], seqno) : null);
            if (isLive) {
                liveKeys.add(index);
            } else {
                liveKeys.remove(index);
            }
        }
        writeGeneration(generation);
    }

    private void deleteRange(int firstKey, int endKey) {
        Generation generation = new Generation(seqno++, 0);
        generation.deleteRange(new RangeDeletion(Ints.toByteArray(firstKey), Ints.toByteArray(endKey), seqno));
        liveKeys.subSet(firstKey, endKey).clear();
        writeGeneration(generation);
    }

    private void writeGeneration(Generation generation) {
        generation.seal(seqno);
        if (!tree.hasRoomFor(generation)) {
            tree.startFlush();
        }
        tree.write(generation, Runnable::run);
        tree.maintain();
    }
}
