package dev.ordo.storage.persistent;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Cursor;
import dev.ordo.storage.Snapshot;
import dev.ordo.storage.StorageException;
import dev.ordo.storage.StoreOptions;
import dev.ordo.storage.VersionedValue;
import dev.ordo.storage.cache.Page;
import dev.ordo.storage.table.TableFile;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.reflect.Field;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Flips bits in each structure that holds or finds rows. The store has the even keys. */
class MemoryErrorTest {
    private static final int FIRST_KEY = 2 << 24;
    private static final int END_KEY = FIRST_KEY + 60;

    @TempDir
    Path directory;

    private final NavigableMap<Integer, String> expectedRows = new TreeMap<>();
    private RocksStore store;

    @AfterEach
    void closeStore() {
        store.close();
    }

    @Test
    void readsPassOverEachFlippedBitOfAPage() throws Exception {
        openStore(0, 100, 0);
        MemorySegment frame = loadPage();
        for (int bit = 0; bit < Page.SIZE_BYTES * Byte.SIZE; bit++) {
            int offset = bit / Byte.SIZE;
            // The slots and the records. A changed offset or length is detected only in 127 of 128 cases.
            if ((offset < 400 && offset % Long.BYTES >= 2) || isInRecordBody(frame, offset)) {
                flipBit(frame, bit);
                checkRows();
                flipBit(frame, bit);
            }
        }
    }

    @Test
    void splitOfADamagedPageDoesNotKeepTheWrongRow() throws Exception {
        openStore(0, 100, 0);
        MemorySegment frame = loadPage();
        flipBit(frame, findValue(frame) * Byte.SIZE);

        writeRows(END_KEY, END_KEY + 1000);

        checkRows();
    }

    @Test
    void readsPassOverAChangedCachedRow() {
        openStore(0, 0, 1 << 20);
        store.prefetch(Ints.toByteArray(FIRST_KEY));
        try (Snapshot snapshot = store.acquireSnapshot()) {
            snapshot.get(Ints.toByteArray(FIRST_KEY), BlockingMode.BLOCKING).value()[0] ^= 1;
        }

        checkRows();
    }

    @Test
    void readsPassOverAChangedCachedBlock() throws Exception {
        openStore(2 << 20, 0, 0);
        reopenStore(2 << 20);
        MemorySegment ring = (MemorySegment) readField(store.context.tree(), "cache", "memory");
        await().until(() -> {
            checkRows();
            return store.context.tree().getMemoryBytes() >= ring.byteSize() && findValue(ring) >= 0;
        });

        flipBit(ring, findValue(ring) * Byte.SIZE);

        checkRows();
    }

    @Test
    void readsPassOverEachFlippedBitOfABloomFilter() throws Exception {
        openStore(0, 0, 0);
        reopenStore(0);
        await().until(() -> {
            checkRows();
            return readField(getTableFile(), "filter") != null;
        });
        MemorySegment filter = (MemorySegment) readField(getTableFile(), "filter", "memory");
        for (int bit = 0; bit < filter.byteSize() * Byte.SIZE; bit++) {
            flipBit(filter, bit);
            checkRows();
            flipBit(filter, bit);
        }
    }

    @Test
    void verifierFindsAFlippedBitOfATableIndex() throws Exception {
        openStore(0, 0, 0);
        reopenStore(0);
        assertThat(store.createCacheVerifier().findWrongKey(Long.MAX_VALUE)).isNull();

        flipBit((MemorySegment) readField(getTableFile(), "index", "tree"), 0);

        assertThat(store.createCacheVerifier().findWrongKey(Long.MAX_VALUE)).isNotNull();
    }

    @Test
    void changedRowOfAMemtableIsNeitherReadNorFlushed() throws Exception {
        openStore(0, 0, 0);
        Object memtable = ((Deque<?>) readField(store.context.tree(), "memtables")).getFirst();
        MemorySegment memory = (MemorySegment) readField(memtable, "memory");

        flipBit(memory, findValue(memory) * Byte.SIZE);

        assertThatThrownBy(this::checkRows).hasMessageContaining("faulty memory");
        assertThatThrownBy(() -> store.createCheckpoint(directory.resolve("checkpoint")))
                .isInstanceOfSatisfying(
                        StorageException.class,
                        failure -> assertThat(failure.isCorruption()).isFalse());
        reopenStore(0);
        assertThat(store.getPublishedSeqno()).isZero();
    }

    private void openStore(long blockCacheBytes, long pageCount, long rowCacheBytes) {
        store = RocksStore.open(directory.resolve("store"), createOptions(blockCacheBytes, pageCount, rowCacheBytes));
        store.advanceDurableLogSeqno(Long.MAX_VALUE);
        writeRows(FIRST_KEY, END_KEY);
    }

    private void reopenStore(long blockCacheBytes) {
        store.close();
        store = RocksStore.open(directory.resolve("store"), createOptions(blockCacheBytes, 0, 0));
    }

    private static StoreOptions createOptions(long blockCacheBytes, long pageCount, long rowCacheBytes) {
        return new StoreOptions(
                blockCacheBytes,
                pageCount * Page.SIZE_BYTES,
                rowCacheBytes,
                256 << 20,
                64 << 20,
                1 << 30,
                Duration.ZERO,
                Duration.ofHours(1));
    }

    /** Returns once the rows have left the overlay. */
    private void writeRows(int firstKey, int endKey) {
        store.getWriter().beginEntry(store.getPublishedSeqno() + 1);
        for (int key = firstKey; key < endKey; key += 2) {
            String value = "row " + (key - FIRST_KEY) + ";";
            expectedRows.put(key, value);
            store.getWriter().put(Ints.toByteArray(key), value.getBytes(StandardCharsets.UTF_8));
        }
        store.getWriter().publish();
        while (store.getCheckpointSeqno() < store.getPublishedSeqno()) {
            LockSupport.parkNanos(20_000);
        }
        store.getWriter().publish();
    }

    private MemorySegment loadPage() throws ReflectiveOperationException {
        Page page = await().until(
                        () -> {
                            store.getWriter().publish();
                            return store.context.rangeCache().findPage(Ints.toByteArray(FIRST_KEY), false);
                        },
                        found -> found != null);
        return ((MemorySegment) readField(page, "memory"))
                .asSlice((long) page.frame * Page.SIZE_BYTES, Page.SIZE_BYTES);
    }

    /** Returns whether offset is in the seqno, the key or the value of a record. */
    private static boolean isInRecordBody(MemorySegment frame, int offset) {
        for (int index = 0; index < (END_KEY - FIRST_KEY) / 2; index++) {
            int recordOffset = frame.getAtIndex(ValueLayout.JAVA_SHORT, 4L * index);
            int length = 1 + Integer.BYTES + ("row " + 2 * index + ";").length();
            if (offset >= recordOffset + Integer.BYTES && offset < recordOffset + Integer.BYTES + length) {
                return true;
            }
        }
        return false;
    }

    private TableFile getTableFile() throws ReflectiveOperationException {
        Map<?, ?> filesByName = (Map<?, ?>) readField(store.context.tree(), "filesByName");
        assertThat(filesByName).hasSize(1);
        return (TableFile) filesByName.values().iterator().next();
    }

    private void checkRows() {
        try (Snapshot snapshot = store.acquireSnapshot()) {
            for (int key = FIRST_KEY; key < END_KEY; key++) {
                VersionedValue row = snapshot.get(Ints.toByteArray(key), BlockingMode.BLOCKING);
                assertThat(row == null ? null : new String(row.value(), StandardCharsets.UTF_8))
                        .isEqualTo(expectedRows.get(key));
            }
            for (int from = FIRST_KEY; from < END_KEY; from += 19) {
                checkScan(snapshot, from, false);
                checkScan(snapshot, from, true);
            }
        }
    }

    private void checkScan(Snapshot snapshot, int from, boolean reverse) {
        int to = from + 25;
        List<Map.Entry<Integer, String>> rows = new ArrayList<>();
        try (Cursor cursor =
                snapshot.scan(Ints.toByteArray(from), Ints.toByteArray(to), reverse, BlockingMode.BLOCKING)) {
            while (cursor.next()) {
                rows.add(Map.entry(
                        Ints.fromByteArray(cursor.getKey()), new String(cursor.getValue(), StandardCharsets.UTF_8)));
            }
        }
        assertThat(reverse ? rows.reversed() : rows)
                .isEqualTo(List.copyOf(expectedRows.subMap(from, to).entrySet()));
    }

    private static int findValue(MemorySegment memory) {
        return Bytes.indexOf(
                memory.asSlice(0, Page.SIZE_BYTES).toArray(JAVA_BYTE), "row 20;".getBytes(StandardCharsets.UTF_8));
    }

    private static void flipBit(MemorySegment memory, int bit) {
        int offset = bit / Byte.SIZE;
        memory.set(JAVA_BYTE, offset, (byte) (memory.get(JAVA_BYTE, offset) ^ 1 << bit % Byte.SIZE));
    }

    private static Object readField(Object object, String... names) throws ReflectiveOperationException {
        Object value = object;
        for (String name : names) {
            Field field = value.getClass().getDeclaredField(name);
            field.setAccessible(true);
            value = field.get(value);
        }
        return value;
    }
}
