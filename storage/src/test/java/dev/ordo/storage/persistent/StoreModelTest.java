package dev.ordo.storage.persistent;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.BulkLoad;
import dev.ordo.storage.Cursor;
import dev.ordo.storage.MemoryStore;
import dev.ordo.storage.Snapshot;
import dev.ordo.storage.StagedWrites;
import dev.ordo.storage.Store;
import dev.ordo.storage.StoreOptions;
import dev.ordo.storage.StoreReader;
import dev.ordo.storage.StoreWriter;
import dev.ordo.storage.VersionedValue;
import dev.ordo.storage.WouldBlockException;
import dev.ordo.storage.cache.Page;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Random;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs random operations on a store and on a TreeMap, and compares every answer. */
class StoreModelTest {
    private static final byte[] KEY_BYTES = {0, 1, 2, 0x7F, (byte) 0x80, (byte) 0xFF};
    private static final int[] KEY_PREFIX_LENGTHS = {0, 0, 0, 7, 15, 300};

    private record HeldSnapshot(Snapshot snapshot, NavigableMap<byte[], VersionedValue> expected) {}

    private final NavigableMap<byte[], VersionedValue> model = new TreeMap<>(Arrays::compareUnsigned);
    private final NavigableMap<byte[], Long> lastChangeSeqnos = new TreeMap<>(Arrays::compareUnsigned);
    private final List<HeldSnapshot> heldSnapshots = new ArrayList<>();
    private final NavigableMap<byte[], byte[]> stagedValues = new TreeMap<>(Arrays::compareUnsigned);
    private StagedWrites stagedWrites;
    private Random random;
    private long seqno;
    private int provenUnchangedCount;

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void memoryStoreMatchesModel(long seed) {
        random = new Random(seed);
        MemoryStore store = new MemoryStore();
        for (int round = 0; round < 3; round++) {
            runEntries(store, 300);
            store = store.copyAt(seqno);
        }
        assertThat(provenUnchangedCount).isPositive();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void rocksStoreMatchesModel(long seed, @TempDir Path directory) {
        random = new Random(seed);
        // Small caches force hash collisions; short intervals force many generations and table files.
        StoreOptions options = new StoreOptions(
                1 << 20,
                seed % 4 * 3 * Page.SIZE_BYTES,
                seed % 2 == 0 ? 4096 : 1 << 20,
                64 << 20,
                seed % 2 == 0 ? 64 << 10 : 1 << 20,
                1 << 30,
                Duration.ofMillis(seed % 3 * 2),
                Duration.ofMillis(50));
        for (int round = 0; round < 3; round++) {
            try (RocksStore store = RocksStore.open(directory, options)) {
                assertThat(store.getPublishedSeqno()).isEqualTo(seqno);
                if (round > 0) {
                    store.enableDirectFlush();
                }
                runEntries(store, 600);
                store.advanceDurableLogSeqno(seqno);
            }
        }
        assertThat(provenUnchangedCount).isPositive();
    }

    private void runEntries(Store store, int entryCount) {
        StoreWriter writer = store.getWriter();
        beginStaging(writer);
        for (int entry = 0; entry < entryCount; entry++) {
            seqno += 1 + random.nextInt(2);
            writer.beginEntry(seqno);
            for (int operation = random.nextInt(12); operation > 0; operation--) {
                if (random.nextInt(300) == 0) {
                    ingestLoad(store);
                } else {
                    write(writer);
                }
                store.prefetch(createKey());
                checkReads(writer, model);
                checkChangeDetection(writer);
                if (!heldSnapshots.isEmpty()) {
                    HeldSnapshot held = heldSnapshots.get(random.nextInt(heldSnapshots.size()));
                    checkReads(held.snapshot(), held.expected());
                }
            }
            writer.publish();
            if (random.nextInt(4) == 0) {
                store.advanceDurableLogSeqno(seqno);
            }
            if (random.nextInt(3) == 0) {
                heldSnapshots.add(new HeldSnapshot(store.acquireSnapshot(), new TreeMap<>(model)));
                assertThat(heldSnapshots.getLast().snapshot().getSeqno()).isEqualTo(seqno);
            }
            if (heldSnapshots.size() > 8) {
                heldSnapshots.remove(random.nextInt(8)).snapshot().close();
            }
        }
        heldSnapshots.forEach(held -> held.snapshot().close());
        heldSnapshots.clear();
    }

    private void beginStaging(StoreWriter writer) {
        stagedWrites = writer.createStagedWrites();
        stagedValues.clear();
    }

    private void write(StoreWriter writer) {
        byte[] key = createKey();
        int choice = random.nextInt(100);
        if (choice < 3) {
            stagedWrites.applyWrites();
            stagedValues.forEach((stagedKey, value) -> {
                model.compute(stagedKey, (_, _) -> value == null ? null : new VersionedValue(value, seqno));
                lastChangeSeqnos.put(stagedKey, seqno);
            });
            beginStaging(writer);
        } else if (choice < 15) {
            byte[] value = choice < 6 ? null : createKey();
            stagedWrites.addWrite(key, value);
            stagedValues.put(key, value);
        } else if (choice < 75) {
            byte[] value = new byte[random.nextInt(50) == 0 ? 2000 : random.nextInt(8)];
            random.nextBytes(value);
            writer.put(key, value);
            model.put(key, new VersionedValue(value, seqno));
            lastChangeSeqnos.put(key, seqno);
        } else if (choice < 98) {
            writer.delete(key);
            model.remove(key);
            lastChangeSeqnos.put(key, seqno);
        } else {
            byte[] to = createKey();
            writer.deleteRange(key, to);
            selectRange(model, key, to).keySet().forEach(deleted -> lastChangeSeqnos.put(deleted, seqno));
            selectRange(model, key, to).clear();
        }
    }

    /** Ingests layers of rows with earlier seqnos. Each layer has up to two runs. */
    private void ingestLoad(Store store) {
        NavigableMap<byte[], VersionedValue> loaded = new TreeMap<>(Arrays::compareUnsigned);
        try (BulkLoad load = store.createBulkLoad()) {
            for (int layer = 0; layer < 3; layer += 1 + random.nextInt(2)) {
                NavigableSet<byte[]> keys = new TreeSet<>(Arrays::compareUnsigned);
                for (int count = random.nextInt(40); count > 0; count--) {
                    keys.add(createKey());
                }
                for (List<byte[]> runKeys : Iterables.partition(keys, 20)) {
                    try (BulkLoad.RunWriter run = load.openRun(layer)) {
                        for (byte[] key : runKeys) {
                            long rowSeqno = store instanceof MemoryStore
                                    ? seqno
                                    : random.nextBoolean() ? BulkLoad.ENTRY_SEQNO : random.nextLong(seqno + 1);
                            VersionedValue row =
                                    random.nextInt(5) == 0 ? null : new VersionedValue(createKey(), rowSeqno);
                            run.append(key, row == null ? null : row.value(), rowSeqno);
                            loaded.compute(key, (_, _) -> row);
                            model.compute(
                                    key,
                                    (_, _) -> row != null && rowSeqno == BulkLoad.ENTRY_SEQNO
                                            ? new VersionedValue(row.value(), seqno)
                                            : row);
                            lastChangeSeqnos.put(key, seqno);
                        }
                        run.finish();
                    }
                }
                checkReads(load, loaded);
            }
            store.getWriter().ingest(load);
        }
    }

    private void checkReads(StoreReader reader, NavigableMap<byte[], VersionedValue> expected) {
        byte[] key = createKey();
        assertThat(formatRow(key, readWithFallback(mode -> reader.get(key, mode))))
                .isEqualTo(formatRow(key, expected.get(key)));

        byte[] to = random.nextInt(8) == 0 ? null : createKey();
        boolean reverse = random.nextBoolean();
        int limit = random.nextInt(20);
        NavigableMap<byte[], VersionedValue> range = selectRange(expected, key, to);
        List<String> expectedRows = (reverse ? range.descendingMap() : range)
                .entrySet().stream()
                        .limit(limit)
                        .map(row -> formatRow(row.getKey(), row.getValue()))
                        .toList();
        List<String> actualRows = readWithFallback(mode -> {
            List<String> rows = new ArrayList<>();
            try (Cursor cursor = reader.scan(key, to, reverse, mode)) {
                while (rows.size() < limit && cursor.next()) {
                    rows.add(formatRow(cursor.getKey(), new VersionedValue(cursor.getValue(), cursor.getSeqno())));
                }
            }
            return rows;
        });
        assertThat(actualRows).isEqualTo(expectedRows);
    }

    private void checkChangeDetection(StoreWriter writer) {
        byte[] key = createKey();
        byte[] to = createKey();
        long since = Math.max(0, seqno - random.nextInt(30));
        if (!writer.mayHaveChanged(key, since)) {
            assertThat(lastChangeSeqnos.getOrDefault(key, 0L)).isLessThanOrEqualTo(since);
            provenUnchangedCount++;
        }
        if (!writer.mayHaveChanged(key, to, since)) {
            assertThat(selectRange(lastChangeSeqnos, key, to).values()).allMatch(changed -> changed <= since);
        }
    }

    private <T> T readWithFallback(Function<BlockingMode, T> read) {
        try {
            return read.apply(random.nextBoolean() ? BlockingMode.NON_BLOCKING : BlockingMode.BLOCKING);
        } catch (WouldBlockException e) {
            return read.apply(BlockingMode.BLOCKING);
        }
    }

    private byte[] createKey() {
        int prefixLength = KEY_PREFIX_LENGTHS[random.nextInt(KEY_PREFIX_LENGTHS.length)];
        byte[] key = new byte[prefixLength + random.nextInt(4)];
        Arrays.fill(key, (byte) 2);
        for (int index = prefixLength; index < key.length; index++) {
            key[index] = KEY_BYTES[random.nextInt(KEY_BYTES.length)];
        }
        return key;
    }

    private static <V> NavigableMap<byte[], V> selectRange(NavigableMap<byte[], V> map, byte[] from, byte[] to) {
        return to == null
                ? map.tailMap(from, true)
                : map.subMap(from, true, Arrays.compareUnsigned(from, to) < 0 ? to : from, false);
    }

    private static String formatRow(byte[] key, VersionedValue row) {
        HexFormat hex = HexFormat.of();
        return hex.formatHex(key) + (row == null ? " absent" : "=" + hex.formatHex(row.value()) + "@" + row.seqno());
    }
}
