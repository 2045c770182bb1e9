package dev.ordo.statemachine.certification;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.sql.keyspace.KeyValueCursor;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.MemoryStore;
import dev.ordo.storage.Snapshot;
import dev.ordo.storage.StoreWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Compares the write buffer and its range reads with a sorted map, on random operations. */
class BufferedTransactionTest {
    private static final int KEY_COUNT = 24;
    private static final int SEED_COUNT = 500;

    private static byte[] toBytes(int value) {
        return new byte[] {(byte) value};
    }

    /** Publishes random rows at seqno 1, and returns them. */
    private static NavigableMap<Integer, Integer> loadRows(MemoryStore store, SplittableRandom random) {
        NavigableMap<Integer, Integer> rows = new TreeMap<>();
        random.ints(KEY_COUNT / 2, 0, KEY_COUNT).forEach(key -> rows.put(key, 0));
        store.getWriter().beginEntry(1);
        rows.forEach((key, value) -> store.getWriter().put(toBytes(key), toBytes(value)));
        store.getWriter().publish();
        return rows;
    }

    private static List<String> scan(BufferedTransaction transaction, int start, int end, boolean reverse, int limit) {
        List<String> entries = new ArrayList<>();
        try (KeyValueCursor cursor = transaction.scan(toBytes(start), toBytes(end), reverse)) {
            while (entries.size() < limit && cursor.next()) {
                entries.add(cursor.getKey()[0] + "=" + cursor.getValue()[0]);
            }
        }
        return entries;
    }

    private static List<String> scan(
            NavigableMap<Integer, Integer> rows, int start, int end, boolean reverse, int limit) {
        NavigableMap<Integer, Integer> range = rows.subMap(start, true, end, false);
        return (reverse ? range.descendingMap() : range)
                .entrySet().stream().limit(limit).map(Object::toString).toList();
    }

    /** Lists the ranges that it records. */
    private static final class RangeRecorder extends BufferedTransaction {
        final List<String> ranges = new ArrayList<>();

        RangeRecorder(MemoryStore store) {
            super(store.getWriter(), BlockingMode.BLOCKING);
        }

        @Override
        protected void recordRange(byte[] start, byte[] end, long rowCount) {
            ranges.add(Arrays.toString(start) + Arrays.toString(end) + rowCount);
        }

        /** Takes the even keys of rows as matches, and excludes the multiples of 4. Returns the matches and the recorded ranges. */
        List<String> recordMatches(KeyValueCursor rows) {
            ranges.clear();
            try (rows) {
                while (rows.next()) {
                    if (rows.getKey()[0] % 2 == 0) {
                        ranges.add(rows.getKey()[0] + "=" + rows.getValue()[0]);
                        rows.markMatch();
                    }
                    if (rows.getKey()[0] % 4 == 0) {
                        rows.excludeEntry(rows.getKey());
                    }
                }
            }
            return List.copyOf(ranges);
        }
    }

    @Test
    void recordsTheMatchesOfAnUnrecordedScanAsASecondScanWould() {
        int reusedScanCount = 0;
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            MemoryStore store = new MemoryStore();
            loadRows(store, random);
            RangeRecorder transaction = new RangeRecorder(store);
            byte[] start = toBytes(random.nextInt(KEY_COUNT / 2));
            byte[] end = toBytes(random.nextInt(KEY_COUNT / 2, KEY_COUNT));
            boolean reverse = random.nextInt(4) == 0;
            transaction.append(
                    new Write(toBytes(random.nextInt(KEY_COUNT)), random.nextBoolean() ? toBytes(1) : null, null));
            KeyValueCursor firstScan = transaction.scanUnrecorded(start, end, reverse);
            transaction.recordMatches(firstScan);

            KeyValueCursor matches = transaction.openMatches(firstScan, start, end, reverse);

            reusedScanCount += matches instanceof ScanMatches ? 1 : 0;
            assertThat(transaction.recordMatches(matches))
                    .as("seed=%d", seed)
                    .isEqualTo(transaction.recordMatches(transaction.scan(start, end, reverse)));
        }
        assertThat(reusedScanCount).isBetween(SEED_COUNT / 4, SEED_COUNT * 3 / 4);
    }

    @Test
    void behavesLikeASortedMapWithSavepoints() {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            MemoryStore store = new MemoryStore();
            NavigableMap<Integer, Integer> expected = loadRows(store, random);
            BufferedTransaction transaction = new BufferedTransaction(store.getWriter(), BlockingMode.BLOCKING);
            List<NavigableMap<Integer, Integer>> expectedBySavepoint = new ArrayList<>();
            for (int value = 1; value < 40; value++) {
                int key = random.nextInt(KEY_COUNT);
                int end = random.nextInt(key, KEY_COUNT + 1);
                expectedBySavepoint.add(new TreeMap<>(expected));
                switch (random.nextInt(8)) {
                    case 0 -> {
                        int savepoint = random.nextInt(expectedBySavepoint.size());
                        transaction.rollbackToSavepoint(savepoint);
                        expected = expectedBySavepoint.get(savepoint);
                        expectedBySavepoint
                                .subList(savepoint, expectedBySavepoint.size())
                                .clear();
                    }
                    case 1 -> {
                        transaction.deleteRange(toBytes(key), toBytes(end + 1));
                        expected.subMap(key, end + 1).clear();
                    }
                    case 2, 3 -> {
                        transaction.delete(toBytes(key));
                        expected.remove(key);
                    }
                    default -> {
                        transaction.put(toBytes(key), toBytes(value));
                        expected.put(key, value);
                    }
                }
                int start = random.nextInt(end + 1);
                boolean reverse = random.nextBoolean();
                int limit = random.nextInt(KEY_COUNT);
                assertThat(scan(transaction, start, end, reverse, limit))
                        .as("seed=%d", seed)
                        .isEqualTo(scan(expected, start, end, reverse, limit));
                assertThat(transaction.exists(toBytes(start))).isEqualTo(expected.containsKey(start));
            }

            store.getWriter().beginEntry(2);
            transaction.getNetWrites().forEach(write -> write.applyTo(store.getWriter()));
            assertThat(scan(new BufferedTransaction(store.getWriter(), BlockingMode.BLOCKING), 0, 99, false, 99))
                    .as("seed=%d", seed)
                    .isEqualTo(scan(expected, 0, 99, false, 99));
        }
    }

    @Test
    void certifiesARangeExactlyIfItsResultIsUnchanged() {
        for (int seed = 0; seed < 10 * SEED_COUNT; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            MemoryStore store = new MemoryStore();
            loadRows(store, random);
            int start = random.nextInt(KEY_COUNT);
            int end = random.nextInt(start, KEY_COUNT + 1);
            boolean reverse = random.nextBoolean();
            int limit = random.nextInt(1, 8);
            List<Read> reads = new ArrayList<>();
            List<String> firstResult;
            try (Snapshot snapshot = store.acquireSnapshot()) {
                BufferedTransaction transaction = new BufferedTransaction(snapshot, BlockingMode.BLOCKING) {
                    @Override
                    protected void recordRange(byte[] rangeStart, byte[] rangeEnd, long rowCount) {
                        reads.add(new Read(Read.Kind.RANGE, rangeStart, rangeEnd, rowCount));
                    }
                };
                firstResult = scan(transaction, start, end, reverse, limit);
            }
            StoreWriter writer = store.getWriter();
            writer.beginEntry(2);
            writer.put(toBytes(random.nextInt(KEY_COUNT)), toBytes(1));
            writer.delete(toBytes(random.nextInt(KEY_COUNT)));

            List<String> secondResult =
                    scan(new BufferedTransaction(writer, BlockingMode.BLOCKING), start, end, reverse, limit);
            assertThat(new Certifier(writer).findChangedRead(reads, 1) == null)
                    .as("seed=%d", seed)
                    .isEqualTo(secondResult.equals(firstResult));
        }
    }
}
