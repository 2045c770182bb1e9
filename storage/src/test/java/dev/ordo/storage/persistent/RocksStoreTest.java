package dev.ordo.storage.persistent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.primitives.Longs;
import dev.ordo.storage.BlockReads;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Cursor;
import dev.ordo.storage.Snapshot;
import dev.ordo.storage.SnapshotExpiredException;
import dev.ordo.storage.StagedWrites;
import dev.ordo.storage.StorageException;
import dev.ordo.storage.Store;
import dev.ordo.storage.StoreOptions;
import dev.ordo.storage.StoreReader;
import dev.ordo.storage.StoreWriter;
import dev.ordo.storage.VersionedValue;
import dev.ordo.storage.WouldBlockException;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RocksStoreTest {
    private static final int ACCOUNT_COUNT = 200;

    @TempDir
    Path directory;

    private boolean flushesDirectly = true;

    private RocksStore openStore(String name, Duration generationInterval) {
        return openStore(name, generationInterval, Duration.ofMillis(20), 1 << 20);
    }

    private RocksStore openStore(
            String name, Duration generationInterval, Duration flushInterval, long rangeCacheBytes) {
        RocksStore store = RocksStore.open(
                directory.resolve(name),
                new StoreOptions(
                        8 << 20,
                        rangeCacheBytes,
                        16 << 10,
                        1 << 20,
                        16 << 20,
                        1 << 30,
                        generationInterval,
                        flushInterval));
        if (flushesDirectly) {
            store.enableDirectFlush();
        }
        return store;
    }

    private static void writeEntry(Store store, long seqno, byte[] value) {
        store.getWriter().beginEntry(seqno);
        store.getWriter().put(Longs.toByteArray(seqno), value);
        store.getWriter().publish();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void neverStoresEntriesPastTheDurableLog(boolean flushesDirectly) {
        this.flushesDirectly = flushesDirectly;
        try (RocksStore store = openStore("store", Duration.ZERO)) {
            for (long seqno = 1; seqno <= 10; seqno++) {
                writeEntry(store, seqno, new byte[1]);
            }
            store.advanceDurableLogSeqno(6);
            await().until(() -> store.getFlushedSeqno() == 6);
            assertThat(store.createCheckpoint(directory.resolve("checkpoint"))).isEqualTo(6);
        }
        try (RocksStore store = openStore("store", Duration.ZERO)) {
            assertThat(store.getPublishedSeqno()).isEqualTo(6);
            assertThat(store.getWriter().get(Longs.toByteArray(6), BlockingMode.BLOCKING))
                    .isNotNull();
            assertThat(store.getWriter().get(Longs.toByteArray(7), BlockingMode.BLOCKING))
                    .isNull();
        }
    }

    @Test
    void refusesNonBlockingReadsOfLargeBlocksButNotOfPrefetchedRows() {
        byte[] key = Longs.toByteArray(1);
        try (RocksStore store = openStore("store", Duration.ZERO, Duration.ofHours(1), 0)) {
            writeEntry(store, 1, new byte[] {42});
            writeEntry(store, 2, new byte[300 << 10]);
            store.advanceDurableLogSeqno(2);
        }
        try (RocksStore store = openStore("store", Duration.ZERO, Duration.ofHours(1), 0);
                Snapshot snapshot = store.acquireSnapshot()) {
            assertThatThrownBy(() -> snapshot.get(key, BlockingMode.NON_BLOCKING))
                    .isInstanceOf(WouldBlockException.class);
            try (Cursor cursor = snapshot.scan(key, null, false, BlockingMode.NON_BLOCKING)) {
                assertThatThrownBy(cursor::next).isInstanceOf(WouldBlockException.class);
            }
            store.prefetch(key);
            long getCount = store.getStatistics().rocksGetCount();
            assertThat(store.getWriter().get(key, BlockingMode.NON_BLOCKING).value())
                    .containsExactly(42);
            assertThat(store.getStatistics().rocksGetCount()).isEqualTo(getCount);
        }
    }

    @Test
    void prefetchesOnlyTheFirstBlocksOfARange() {
        try (RocksStore store = openStore("store", Duration.ofHours(1))) {
            for (long seqno = 1; seqno <= 5000; seqno++) {
                writeEntry(store, seqno, new byte[100]);
            }
            store.advanceDurableLogSeqno(5000);
        }
        try (RocksStore store = openStore("store", Duration.ZERO, Duration.ofHours(1), 0)) {
            long startBytes = BlockReads.getByteCount();
            store.prefetchRange(Longs.toByteArray(1), Longs.toByteArray(5000));
            assertThat(BlockReads.getByteCount() - startBytes).isBetween(20_000L, 50_000L);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reportsADamagedOrMissingFileAsCorruption(boolean flushesDirectly) throws IOException {
        this.flushesDirectly = flushesDirectly;
        try (RocksStore store = openStore("store", Duration.ZERO)) {
            byte[] value = new byte[100_000];
            new Random(1).nextBytes(value);
            writeEntry(store, 1, value);
            store.advanceDurableLogSeqno(1);
        }
        File tableFile = directory
                .resolve("store")
                .toFile()
                .listFiles(file -> file.getName().endsWith(".sst") && file.length() > 100_000)[0];
        try (RandomAccessFile file = new RandomAccessFile(tableFile, "rw")) {
            file.seek(50_000);
            file.writeLong(0);
        }
        try (RocksStore store = openStore("store", Duration.ZERO)) {
            assertCorruption(() -> store.prefetch(Longs.toByteArray(1)));
        }
        Files.delete(tableFile.toPath());
        assertCorruption(() -> openStore("store", Duration.ZERO));
    }

    private static void assertCorruption(ThrowingCallable operation) {
        assertThatThrownBy(operation)
                .isInstanceOfSatisfying(
                        StorageException.class,
                        e -> assertThat(e.isCorruption()).isTrue());
    }

    @Test
    void publishesAnEntryLargerThanTheOverlayBeforeItsLogIsReportedDurable() {
        try (RocksStore store = openStoreWithFullMemtables()) {
            writeEntry(store, 5, new byte[3 << 20]);
            writeEntry(store, 6, new byte[3 << 20]);
            assertThat(store.getPublishedSeqno()).isEqualTo(6);
        }
    }

    @Test
    void refusesANonBlockingScanOverManyDeletedRows() {
        // After a flush, RocksDB may drop the deletion markers, and the scan then has nothing to skip.
        try (RocksStore store = openStore("store", Duration.ZERO, Duration.ofHours(1), 0)) {
            store.advanceDurableLogSeqno(Long.MAX_VALUE);
            StoreWriter writer = store.getWriter();
            writer.beginEntry(1);
            for (long key = 0; key < 3000; key++) {
                writer.delete(Longs.toByteArray(key));
            }
            writer.publish();
            await().until(() -> store.getCheckpointSeqno() == 1);
            writeEntry(store, 3000, new byte[1]);
            try (Cursor cursor =
                    writer.scan(Longs.toByteArray(0), Longs.toByteArray(4000), false, BlockingMode.BLOCKING)) {
                assertThat(cursor.next()).isTrue();
                assertThat(cursor.getKey()).isEqualTo(Longs.toByteArray(3000));
            }
            try (Cursor cursor =
                    writer.scan(Longs.toByteArray(0), Longs.toByteArray(4000), false, BlockingMode.NON_BLOCKING)) {
                assertThatThrownBy(cursor::next).isInstanceOf(WouldBlockException.class);
            }
        }
    }

    @Test
    void writePressureFollowsUnwrittenBytes() {
        try (RocksStore store = openStoreWithFullMemtables()) {
            assertThat(store.getWritePressure()).isZero();
            writeEntry(store, 5, new byte[1 << 20]);
            assertThat(store.getWritePressure()).isEqualTo(1);
            store.advanceDurableLogSeqno(5);
            await().until(() -> store.getWritePressure() == 0);
        }
    }

    /** The log is not durable, so nothing is flushed. */
    private RocksStore openStoreWithFullMemtables() {
        RocksStore store = RocksStore.open(
                directory, new StoreOptions(0, 0, 0, 1 << 20, 64 << 10, 1 << 30, Duration.ZERO, Duration.ofSeconds(1)));
        for (long seqno = 1; seqno <= 4; seqno++) {
            writeEntry(store, seqno, new byte[64 << 10]);
        }
        await().until(() -> store.getStatistics().overlayBytes() == 0);
        assertThat(store.getFlushedSeqno()).isZero();
        return store;
    }

    @Test
    void stalledFlushBlocksNeitherWritesNorReads() {
        try (RocksStore store = openStore("store", Duration.ZERO)) {
            store.advanceDurableLogSeqno(Long.MAX_VALUE);
            // A flush holds this lock while it waits for the disk.
            synchronized (store.context.database().rowWriter) {
                for (long seqno = 1; seqno <= 300; seqno++) {
                    writeEntry(store, seqno, new byte[100 << 10]);
                }
                await().until(() -> store.getWritePressure() == 0);
                assertThat(store.getWriter().get(Longs.toByteArray(1), BlockingMode.NON_BLOCKING))
                        .isNotNull();
                assertThat(store.getFlushedSeqno()).isZero();
            }
            await().atMost(Duration.ofSeconds(60)).until(() -> store.getFlushedSeqno() == 300);
        }
    }

    @Test
    void oneLargeEntryIsNoBacklog() {
        try (RocksStore store = openStoreWithFullMemtables()) {
            writeEntry(store, 5, new byte[1 << 20]);
            assertThat(store.getBacklogPressure()).isZero();
            writeEntry(store, 6, new byte[1 << 20]);
            assertThat(store.getBacklogPressure()).isEqualTo(1);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsSnapshotsThatPinMoreThanTheOverlayLimit(boolean stagesWrites) {
        try (RocksStore store = openStore("store", Duration.ofHours(1))) {
            store.advanceDurableLogSeqno(Long.MAX_VALUE);
            StoreWriter writer = store.getWriter();
            Random random = new Random(1);
            NavigableMap<Long, Long> seqnosByKey = new TreeMap<>();
            Map<Snapshot, NavigableMap<Long, Long>> expectedBySnapshot = new HashMap<>();
            Map<Snapshot, Cursor> openCursors = new HashMap<>();
            for (long seqno = 1; seqno <= 4000; seqno++) {
                long key = random.nextInt(100);
                writer.beginEntry(seqno);
                if (random.nextInt(4) == 0) {
                    writer.delete(Longs.toByteArray(key));
                    seqnosByKey.remove(key);
                } else if (stagesWrites && seqno % 75 == 1) {
                    StagedWrites staged = writer.createStagedWrites();
                    staged.addWrite(Longs.toByteArray(key), new byte[1000]);
                    staged.applyWrites();
                    seqnosByKey.put(key, seqno);
                } else {
                    writer.put(Longs.toByteArray(key), new byte[1000]);
                    seqnosByKey.put(key, seqno);
                }
                writer.publish();
                if (seqno % 25 == 0) {
                    Snapshot snapshot = store.acquireSnapshot();
                    boolean reverse = seqno % 2 == 0;
                    expectedBySnapshot.put(
                            snapshot, new TreeMap<>(reverse ? seqnosByKey.descendingMap() : seqnosByKey));
                    openCursors.put(
                            snapshot, snapshot.scan(new byte[0], new byte[] {1}, reverse, BlockingMode.BLOCKING));
                    openCursors.get(snapshot).next();
                }
            }
            Snapshot oldest = Collections.min(openCursors.keySet(), Comparator.comparingLong(Snapshot::getSeqno));
            await().until(((LayeredSnapshot) oldest).layers()::isSpilled);
            expectedBySnapshot.forEach((snapshot, expected) -> {
                try (snapshot;
                        Cursor oldCursor = openCursors.get(snapshot);
                        Cursor newCursor =
                                snapshot.scan(new byte[0], null, snapshot.getSeqno() % 2 == 0, BlockingMode.BLOCKING)) {
                    for (long key = 0; key < 100; key++) {
                        VersionedValue row = snapshot.get(Longs.toByteArray(key), BlockingMode.BLOCKING);
                        assertThat(row == null ? null : row.seqno()).isEqualTo(expected.get(key));
                    }
                    List<Long> expectedSeqnos = List.copyOf(expected.values());
                    assertThat(readSeqnos(newCursor)).isEqualTo(expectedSeqnos);
                    assertThat(readSeqnos(oldCursor)).isEqualTo(expectedSeqnos.subList(1, expected.size()));
                }
            });
        }
    }

    private static List<Long> readSeqnos(Cursor cursor) {
        List<Long> seqnos = new ArrayList<>();
        while (cursor.next()) {
            seqnos.add(cursor.getSeqno());
        }
        return seqnos;
    }

    @Test
    void expiresSnapshotsBeyondTheSpillLimitExceptTheNewest() {
        try (RocksStore store = openStore("store", Duration.ZERO)) {
            store.advanceDurableLogSeqno(Long.MAX_VALUE);
            List<Snapshot> snapshots = new ArrayList<>();
            for (long seqno = 1; seqno <= 200; seqno++) {
                writeEntry(store, seqno, new byte[100 << 10]);
                snapshots.add(store.acquireSnapshot());
            }
            byte[] key = Longs.toByteArray(1);
            await().untilAsserted(() -> assertThatThrownBy(
                            () -> snapshots.forEach(snapshot -> snapshot.get(key, BlockingMode.BLOCKING)))
                    .isInstanceOf(SnapshotExpiredException.class));
            assertThat(snapshots.get(198).get(key, BlockingMode.BLOCKING)).isNotNull();
            snapshots.forEach(Snapshot::close);
        }
    }

    @Test
    void concurrentSnapshotsAndCheckpointsSeeWholeEntries() throws Exception {
        AtomicBoolean stopped = new AtomicBoolean();
        try (RocksStore store = openStore("store", Duration.ofMillis(1));
                ExecutorService executor = Executors.newCachedThreadPool()) {
            List<Future<?>> tasks = new ArrayList<>();
            tasks.add(executor.submit(() -> transferUntilStopped(store, stopped)));
            for (int reader = 0; reader < 3; reader++) {
                tasks.add(executor.submit(() -> {
                    while (!stopped.get()) {
                        checkBalancesSumToZero(store);
                    }
                }));
            }
            try {
                for (int index = 1; index <= 8; index++) {
                    long minSeqno = index * 2000L;
                    await().atMost(Duration.ofMinutes(2)).until(() -> store.getFlushedSeqno() > minSeqno);
                    long seqno = store.createCheckpoint(directory.resolve("checkpoint" + index));
                    try (RocksStore copy = openStore("checkpoint" + index, Duration.ZERO)) {
                        assertThat(copy.getPublishedSeqno()).isEqualTo(seqno).isGreaterThan(minSeqno);
                        checkBalancesSumToZero(copy);
                    }
                }
            } finally {
                stopped.set(true);
            }
            for (Future<?> task : tasks) {
                task.get();
            }
        }
    }

    private static void transferUntilStopped(Store store, AtomicBoolean stopped) {
        Random random = new Random(1);
        StoreWriter writer = store.getWriter();
        for (long seqno = 1; !stopped.get(); seqno++) {
            writer.beginEntry(seqno);
            for (int amount : new int[] {1, -1}) {
                byte[] key = Longs.toByteArray(random.nextInt(ACCOUNT_COUNT));
                long balance = readBalance(writer, key) + amount;
                if (balance == 0) {
                    writer.delete(key);
                } else {
                    writer.put(key, Longs.toByteArray(balance));
                }
            }
            writer.publish();
            store.advanceDurableLogSeqno(seqno);
        }
    }

    private static void checkBalancesSumToZero(Store store) {
        try (Snapshot snapshot = store.acquireSnapshot();
                Cursor cursor =
                        snapshot.scan(new byte[0], Longs.toByteArray(ACCOUNT_COUNT), false, BlockingMode.BLOCKING)) {
            long scannedSum = 0;
            while (cursor.next()) {
                scannedSum += Longs.fromByteArray(cursor.getValue());
            }
            long lookedUpSum = 0;
            for (int account = 0; account < ACCOUNT_COUNT; account++) {
                lookedUpSum += readBalance(snapshot, Longs.toByteArray(account));
            }
            assertThat(scannedSum).isZero();
            assertThat(lookedUpSum).isZero();
        } catch (SnapshotExpiredException e) {
            // A descheduled reader may lose its snapshot under this test's small memory budget; it saw no wrong row.
        }
    }

    private static long readBalance(StoreReader reader, byte[] key) {
        VersionedValue row = reader.get(key, BlockingMode.BLOCKING);
        return row == null ? 0 : Longs.fromByteArray(row.value());
    }

    @Test
    void spillsOneLargeEntryThatASnapshotPins() {
        try (RocksStore store = openStore("store", Duration.ZERO)) {
            writeEntry(store, 1, new byte[2 << 20]);
            try (Snapshot snapshot = store.acquireSnapshot()) {
                assertThat(store.getReclaimableBytes()).isGreaterThan(2 << 20);
                awaitReclamation(store);
                assertThat(((LayeredSnapshot) snapshot).layers().isSpilled()).isTrue();
                assertThat(store.getOverlayBytes()).isZero();
                assertThat(snapshot.get(Longs.toByteArray(1), BlockingMode.BLOCKING))
                        .isNotNull();
            }
        }
    }

    /** Each entry is just below the bound on pinned generations. With range deletions, they cannot be spilled. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void boundsTheMediumEntriesThatSnapshotsPin(boolean deletesRanges) {
        try (RocksStore store = openStore("store", Duration.ZERO)) {
            List<Snapshot> snapshots = new ArrayList<>();
            for (long seqno = 2; seqno <= 8; seqno += 2) {
                if (deletesRanges) {
                    store.getWriter().beginEntry(seqno - 1);
                    store.getWriter().deleteRange(Longs.toByteArray(50), Longs.toByteArray(60));
                }
                writeEntry(store, seqno, new byte[900 << 10]);
                snapshots.add(store.acquireSnapshot());
                awaitReclamation(store);
            }
            long pinnedBytes = store.getOverlayBytes();
            for (Snapshot snapshot : deletesRanges ? snapshots.subList(3, 4) : snapshots) {
                assertThat(snapshot.get(Longs.toByteArray(2), BlockingMode.BLOCKING))
                        .isNotNull();
            }
            snapshots.forEach(Snapshot::close);

            assertThat(pinnedBytes).isLessThan(1 << 20);
        }
    }

    @Test
    void countsAPinnedEntryThatCannotBeSpilled() {
        try (RocksStore store = openStore("store", Duration.ZERO)) {
            store.getWriter().beginEntry(1);
            store.getWriter().deleteRange(Longs.toByteArray(5), Longs.toByteArray(6));
            writeEntry(store, 2, new byte[2 << 20]);
            try (Snapshot _ = store.acquireSnapshot()) {
                awaitReclamation(store);
                assertThat(store.getOverlayBytes()).isGreaterThan(2 << 20);
            }
        }
    }

    private static void awaitReclamation(Store store) {
        store.advanceDurableLogSeqno(Long.MAX_VALUE);
        await().atMost(Duration.ofSeconds(60)).pollInSameThread().until(() -> {
            store.getWriter().publish();
            return store.getReclaimableBytes() == 0;
        });
    }

    @Test
    void survivesAFlushWhileEarlierOnesHaveStoppedWrites() {
        StoreOptions options =
                new StoreOptions(8 << 20, 1 << 20, 16 << 10, 1 << 20, 16 << 20, 1 << 20, Duration.ZERO, Duration.ZERO);
        try (RocksStore store = RocksStore.open(directory.resolve("store"), options)) {
            Random random = new Random(1);
            for (long seqno = 1; seqno <= 6; seqno++) {
                byte[] value = new byte[seqno == 1 ? 1 << 20 : 1];
                random.nextBytes(value);
                writeEntry(store, seqno, value);
                awaitReclamation(store);
            }
            await().atMost(Duration.ofSeconds(60)).until(() -> store.getFlushedSeqno() == 6);
        }
    }

    @Test
    void closedSnapshotRetainsNoGeneration() {
        try (RocksStore store = openStore("store", Duration.ZERO)) {
            writeEntry(store, 1, new byte[1]);
            LayeredSnapshot snapshot = (LayeredSnapshot) store.acquireSnapshot();
            snapshot.close();
            awaitReclamation(store);
            assertThat(snapshot.layers().getPinnedGenerations()).isEmpty();
        }
    }
}
