package dev.ordo.storage.lsm;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Ints;
import dev.ordo.storage.BlockReads;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.RangeDeletion;
import dev.ordo.storage.WouldBlockException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Random;
import java.util.TreeSet;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.RocksDBException;

/** Scans over many deleted entries. The tree has no block cache, so the bytes that a scan reads measure its work. */
class DeletedEntryScanTest {
    private static final int KEY_COUNT = 20_000;

    @TempDir
    Path directory;

    private final NavigableSet<Integer> liveKeys = new TreeSet<>();
    private final Map<BaseSnapshot, NavigableSet<Integer>> keysBySnapshot = new LinkedHashMap<>();
    private TestTree tree;

    @BeforeEach
    void openTree() {
        tree = new TestTree(directory, 256 << 10, true);
    }

    @AfterEach
    void closeTree() {
        keysBySnapshot.keySet().forEach(BaseSnapshot::release);
        tree.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void seeksPastRangeTombstone(boolean reverse) throws RocksDBException {
        disableCompactions();
        writeKeys(0, KEY_COUNT, true);
        long fullScanBytes = checkScan(takeSnapshot(), 0, KEY_COUNT, reverse);
        deleteRange(1, KEY_COUNT - 1);
        assertThat(checkScan(takeSnapshot(), 0, KEY_COUNT, reverse)).isLessThan(fullScanBytes / 4);
    }

    /** The first snapshot retains the deleted rows. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void seeksPastRangeTombstoneAfterACompaction(boolean reverse) throws RocksDBException {
        writeKeys(0, KEY_COUNT, true);
        long fullScanBytes = checkScan(takeSnapshot(), 0, KEY_COUNT, reverse);
        deleteRange(1, KEY_COUNT - 1);
        tree.flush();
        tree.database.db.compactRange();
        assertThat(checkScan(takeSnapshot(), 0, KEY_COUNT, reverse)).isLessThan(fullScanBytes / 4);

        writeKeys(KEY_COUNT / 2, KEY_COUNT / 2 + 100, true);
        tree.flush();
        tree.database.db.compactRange();
        assertThat(checkScan(takeSnapshot(), 0, KEY_COUNT, reverse)).isLessThan(fullScanBytes / 4);
        keysBySnapshot.keySet().forEach(snapshot -> checkScan(snapshot, 0, KEY_COUNT, reverse));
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

    @Test
    void rangeDeletionStartsNoCompaction() throws RocksDBException {
        writeKeys(0, 100, true);
        tree.flush();
        disableCompactions();
        try (var options = new CompactRangeOptions()
                .setBottommostLevelCompaction(CompactRangeOptions.BottommostLevelCompaction.kForce)) {
            // A file of the last level with sequence numbers would be pending too.
            tree.database.db.compactRange(null, null, null, options);
        }
        deleteRange(1, 50);
        tree.flush();
        assertThat(tree.database.readProperty("rocksdb.compaction-pending")).isZero();
    }

    @Test
    void refusesANonBlockingScanOverManyLaterKeys() {
        BaseSnapshot snapshot = takeSnapshot();
        writeKeys(0, KEY_COUNT, true);
        try (TreeCursor cursor = snapshot.scanTree(new byte[0], null, false, BlockingMode.NON_BLOCKING, false)) {
            assertThatThrownBy(cursor::next).isInstanceOf(WouldBlockException.class);
        }
        checkScan(snapshot, 0, KEY_COUNT, false);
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

    private void disableCompactions() throws RocksDBException {
        tree.database.db.setOptions(MutableColumnFamilyOptions.builder()
                .setDisableAutoCompactions(true)
                .build());
    }

    private BaseSnapshot takeSnapshot() {
        tree.flush();
        BaseSnapshot snapshot = tree.takeSnapshot();
        keysBySnapshot.put(snapshot, new TreeSet<>(liveKeys));
        return snapshot;
    }

    private void writeKeys(int firstKey, int endKey, boolean isLive) {
        tree.writeEntry((generation, seqno) -> {
            for (int index = firstKey; index < endKey; index++) {
                generation.put(Ints.toByteArray(index), seqno, isLive ? new byte[50] : null);
                if (isLive) {
                    liveKeys.add(index);
                } else {
                    liveKeys.remove(index);
                }
            }
        });
    }

    private void deleteRange(int firstKey, int endKey) {
        tree.writeEntry((generation, seqno) ->
                generation.deleteRange(new RangeDeletion(Ints.toByteArray(firstKey), Ints.toByteArray(endKey), seqno)));
        liveKeys.subSet(firstKey, endKey).clear();
    }
}
