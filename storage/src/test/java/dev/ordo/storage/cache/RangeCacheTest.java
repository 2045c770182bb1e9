package dev.ordo.storage.cache;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.primitives.Ints;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Cursor;
import dev.ordo.storage.Snapshot;
import dev.ordo.storage.Store;
import dev.ordo.storage.StoreOptions;
import dev.ordo.storage.VersionedValue;
import dev.ordo.storage.WouldBlockException;
import dev.ordo.storage.persistent.RocksStore;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RangeCacheTest {
    @TempDir
    Path directory;

    /** A key's history, newest first. A negative length is a deletion. */
    private record Write(long seqno, int valueLength, Write older) {}

    private RocksStore openStore(long pageCount) {
        RocksStore store = RocksStore.open(
                directory,
                new StoreOptions(
                        8 << 20,
                        pageCount * Page.SIZE_BYTES,
                        0,
                        256 << 20,
                        64 << 20,
                        1 << 30,
                        Duration.ZERO,
                        Duration.ofHours(1)));
        store.advanceDurableLogSeqno(Long.MAX_VALUE);
        return store;
    }

    /** Publishes one entry, and waits until its rows have left the overlay. */
    private static void writeThrough(RocksStore store, Runnable writes) {
        long seqno = store.getPublishedSeqno() + 1;
        store.getWriter().beginEntry(seqno);
        writes.run();
        store.getWriter().publish();
        while (store.getCheckpointSeqno() < seqno) {
            LockSupport.parkNanos(20_000);
        }
        store.getWriter().publish();
    }

    private static void putRows(RocksStore store, int start, int end, int valueLength) {
        writeThrough(store, () -> {
            for (int key = start; key < end; key++) {
                store.getWriter().put(Ints.toByteArray(key), new byte[valueLength]);
            }
        });
    }

    /** Reads the keys {@code [0, end)}, and returns how many reads went to RocksDB. */
    private static long countRocksGets(RocksStore store, int end) {
        long getCount = store.getStatistics().rocksGetCount();
        try (Snapshot snapshot = store.acquireSnapshot()) {
            for (int key = 0; key < end; key++) {
                snapshot.get(Ints.toByteArray(key), BlockingMode.BLOCKING);
            }
        }
        return store.getStatistics().rocksGetCount() - getCount;
    }

    @Test
    void keepsLoadedRangesCurrentAndFullUnderAscendingInserts() {
        try (RocksStore store = openStore(1000)) {
            putRows(store, 0, 1000, 100);
            await().until(() -> countRocksGets(store, 2000) == 0);
            putRows(store, 1000, 30_000, 100);
            assertThat(countRocksGets(store, 40_000)).isZero();
            assertThat(store.getStatistics().rangeCacheBytes()).isBetween(30_000L * 104, 30_000L * 130);
        }
    }

    @Test
    void evictsAPageThatIsOnlyWrittenAndSearchedForAbsentKeys() {
        try (RocksStore store = openStore(1000)) {
            putRows(store, 0, 10, 100);
            await().until(() -> countRocksGets(store, 10) == 0);
            for (int count = 0; count <= RangeCacheUpdater.MAX_UNREAD_CHANGE_COUNT; count++) {
                putRows(store, 0, 10, 100);
                assertThat(countRocksGets(store, 1)).isZero();
            }
            for (int count = 0; count <= RangeCacheUpdater.MAX_UNREAD_CHANGE_COUNT; count++) {
                putRows(store, 0, 10, 100);
                store.prefetch(Ints.toByteArray(10));
            }
            assertThat(store.getStatistics().rangeCacheBytes()).isZero();
            await().until(() -> countRocksGets(store, 10) == 0);
        }
    }

    @Test
    void preloadsASmallStoreButForItsLargeRows() {
        try (RocksStore store = openStore(1000)) {
            putRows(store, 0, 20_000, 100);
            putRows(store, 5000, 5100, Page.MAX_ROW_BYTES);
        }
        try (RocksStore store = openStore(1000)) {
            await().until(() -> store.getStatistics().rangeCacheBytes() > 19_900L * 117);
            await().until(() -> countRocksGets(store, 20_000) == 100);
        }
    }

    @Test
    void loadsFromALargeStoreOnlyAroundKeysThatAreMissedTwice() {
        try (RocksStore store = openStore(0)) {
            putRows(store, 0, 200_000, 0);
        }
        try (RocksStore store = openStore(20)) {
            assertThat(countRocksGets(store, 500)).isEqualTo(500);
            await().during(Duration.ofMillis(300))
                    .until(() -> store.getStatistics().rangeCacheBytes() == 0);
            await().until(() -> countRocksGets(store, 500) == 0);
        }
    }

    @Test
    void loadsFromALargeStoreAfterOneScanOverManyDeletedRows() {
        try (RocksStore store = openStore(0)) {
            putRows(store, 0, 200_000, 0);
        }
        try (RocksStore store = openStore(20)) {
            writeThrough(store, () -> {
                for (int key = 300_000; key < 305_000; key++) {
                    store.getWriter().delete(Ints.toByteArray(key));
                }
            });
            assertThatThrownBy(() -> hasRows(store, 300_000, 400_000)).isInstanceOf(WouldBlockException.class);
            await().until(() -> store.getStatistics().rangeCacheBytes() > 0);
            assertThat(hasRows(store, 300_000, 400_000)).isFalse();
        }
    }

    private static boolean hasRows(Store store, int start, int end) {
        try (Snapshot snapshot = store.acquireSnapshot();
                Cursor cursor = snapshot.scan(
                        Ints.toByteArray(start), Ints.toByteArray(end), false, BlockingMode.NON_BLOCKING)) {
            return cursor.next();
        }
    }

    @Test
    void staysWithinItsLimitAndKeepsTheRangesThatAreRead() {
        try (RocksStore store = openStore(20)) {
            putRows(store, 0, 200, 100);
            await().until(() -> countRocksGets(store, 100) == 0);
            for (int start = 200; start < 10_000; start += 200) {
                putRows(store, start, start + 200, 100);
                assertThat(countRocksGets(store, 100)).isZero();
                assertThat(store.getStatistics().rangeCacheBytes()).isLessThanOrEqualTo(20L * Page.SIZE_BYTES);
            }
        }
    }

    @Test
    void findsTheHeadOfAQueueWithoutSkippingDeletedRows() {
        try (RocksStore store = openStore(1000)) {
            putRows(store, 0, 20_000, 0);
            await().until(() -> countRocksGets(store, 20_000) == 0);
            writeThrough(store, () -> {
                for (int key = 0; key < 19_990; key++) {
                    store.getWriter().delete(Ints.toByteArray(key));
                }
            });
            try (Snapshot snapshot = store.acquireSnapshot();
                    Cursor cursor = snapshot.scan(
                            Ints.toByteArray(0), Ints.toByteArray(20_000), false, BlockingMode.NON_BLOCKING)) {
                assertThat(cursor.next()).isTrue();
                assertThat(cursor.getKey()).isEqualTo(Ints.toByteArray(19_990));
            }
            assertThat(store.getStatistics().rangeCacheBytes()).isLessThanOrEqualTo(2L * Page.SIZE_BYTES);
        }
    }

    @Test
    void neverReturnsARowThatIsPartlyOverwritten() throws Exception {
        RangeCache cache = new RangeCache();
        byte[] key = {1};
        try (PageArena arena = new PageArena(1);
                ExecutorService executor = Executors.newSingleThreadExecutor()) {
            Page page = arena.allocatePage(key, null, 0);
            page.append(new Page.Row(key, new VersionedValue(History.createValue(0, 1, 2000), 1)));
            cache.publish(PageDirectory.EMPTY.put(page));
            Future<?> reader = executor.submit(() -> {
                for (int hitCount = 0; hitCount < 200_000; ) {
                    VersionedValue row = cache.get(key, Long.MAX_VALUE);
                    if (row.seqno() != RangeCache.MISS.seqno()) {
                        assertThat(Arrays.mismatch(row.value(), History.createValue(0, row.seqno(), 2000)))
                                .isNegative();
                        hitCount++;
                    }
                }
            });
            for (long seqno = 2; !reader.isDone(); seqno++) {
                page.tryPut(0, new Page.Row(key, new VersionedValue(History.createValue(0, seqno, 2000), seqno)));
            }
            reader.get();
        }
    }

    /**
     * Readers of new and old snapshots check every row against the writer's history, while pages are changed, split,
     * merged, loaded and evicted. Few keys make readers meet the page being changed; many make the directory deep.
     */
    @ParameterizedTest
    @CsvSource({"60, 1000, 0", "3000, 12, 0", "3000, 1000, 20", "40000, 2000, 0"})
    void concurrentReadersSeeExactlyTheirSnapshots(int keyCount, int pageCount, int prefixLength) throws Exception {
        History history = new History(keyCount, prefixLength);
        AtomicBoolean stopped = new AtomicBoolean();
        try (RocksStore store = openStore(pageCount);
                ExecutorService executor = Executors.newCachedThreadPool()) {
            List<Future<?>> readers = new ArrayList<>();
            for (int seed = 0; seed < 3; seed++) {
                Random random = new Random(seed);
                readers.add(executor.submit(() -> {
                    while (!stopped.get()) {
                        history.checkSnapshot(store, random);
                    }
                }));
            }
            try {
                Random random = new Random(keyCount);
                long endNanos = System.nanoTime() + Duration.ofSeconds(2).toNanos();
                boolean wasCached = false;
                while (!(wasCached && System.nanoTime() > endNanos)
                        && readers.stream().noneMatch(Future::isDone)) {
                    writeThrough(store, () -> history.writeEntry(store, random));
                    wasCached = wasCached || store.getStatistics().rangeCacheBytes() > 0;
                }
            } finally {
                stopped.set(true);
            }
            for (Future<?> reader : readers) {
                reader.get();
            }
        }
    }

    /** Every write so far. A value follows from its key, seqno and length. */
    private static final class History {
        private final AtomicReferenceArray<Write> writes;
        private final int prefixLength;

        History(int keyCount, int prefixLength) {
            this.writes = new AtomicReferenceArray<>(keyCount);
            this.prefixLength = prefixLength;
        }

        void writeEntry(Store store, Random random) {
            long seqno = store.getPublishedSeqno() + 1;
            int start = random.nextInt(writes.length());
            int end = Math.min(writes.length(), start + 1 + random.nextInt(200));
            int kind = random.nextInt(200);
            if (kind == 0) {
                store.getWriter().deleteRange(createKey(start), createKey(end));
            }
            for (int index = start; index < end; index++) {
                int key = kind < 100 ? index : random.nextInt(writes.length());
                boolean deletes = kind < 40 || random.nextInt(8) == 0;
                int length = deletes ? -1 : random.nextInt(20_000) == 0 ? 3000 : random.nextInt(250);
                writes.set(key, new Write(seqno, length, writes.get(key)));
                if (!deletes) {
                    store.getWriter().put(createKey(key), createValue(key, seqno, length));
                } else if (kind > 0) {
                    store.getWriter().delete(createKey(key));
                }
            }
        }

        void checkSnapshot(Store store, Random random) {
            try (Snapshot snapshot = store.acquireSnapshot()) {
                for (int round = random.nextInt(10) == 0 ? 50 : 1; round > 0; round--) {
                    int start = random.nextInt(writes.length());
                    checkRow(snapshot, start, snapshot.get(createKey(start), BlockingMode.BLOCKING));
                    int end = Math.min(writes.length(), start + random.nextInt(150));
                    checkScan(snapshot, start, end, random.nextBoolean());
                }
            }
        }

        private void checkScan(Snapshot snapshot, int start, int end, boolean reverse) {
            try (Cursor cursor = snapshot.scan(createKey(start), createKey(end), reverse, BlockingMode.BLOCKING)) {
                for (int index = start; index < end; index++) {
                    int key = reverse ? end - 1 - (index - start) : index;
                    if (findWrite(key, snapshot.getSeqno()) != null) {
                        assertThat(cursor.next()).isTrue();
                        assertThat(Arrays.equals(cursor.getKey(), createKey(key)))
                                .isTrue();
                        checkRow(snapshot, key, new VersionedValue(cursor.getValue(), cursor.getSeqno()));
                    }
                }
                assertThat(cursor.next()).isFalse();
            }
        }

        private void checkRow(Snapshot snapshot, int key, VersionedValue row) {
            Write expected = findWrite(key, snapshot.getSeqno());
            boolean matches = (expected == null || row == null)
                    ? expected == null && row == null
                    : row.seqno() == expected.seqno()
                            && Arrays.equals(row.value(), createValue(key, row.seqno(), expected.valueLength()));
            assertThat(matches)
                    .as("key=%d, seqno=%d, row=%s", key, snapshot.getSeqno(), row)
                    .isTrue();
        }

        /** Returns the write that gives {@code key} its row at {@code seqno}, or null if it has none. */
        private Write findWrite(int key, long seqno) {
            Write write = writes.get(key);
            while (write != null && write.seqno() > seqno) {
                write = write.older();
            }
            return write == null || write.valueLength() < 0 ? null : write;
        }

        /** The gap in the middle makes keys agree in a slot's six bytes and in the directory's sixteen. */
        private byte[] createKey(int key) {
            return ByteBuffer.allocate(prefixLength + Integer.BYTES)
                    .putShort((short) (key >> 6))
                    .putShort(prefixLength + Short.BYTES, (short) (key & 63))
                    .array();
        }

        private static byte[] createValue(int key, long seqno, int length) {
            byte[] value = new byte[length];
            Arrays.fill(value, (byte) (key * 31L + seqno));
            return value;
        }
    }
}
