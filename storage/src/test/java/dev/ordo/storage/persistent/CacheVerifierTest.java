package dev.ordo.storage.persistent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.primitives.Ints;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Snapshot;
import dev.ordo.storage.StoreOptions;
import dev.ordo.storage.StoreWriter;
import dev.ordo.storage.cache.Page;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.reflect.Field;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Random;
import java.util.concurrent.FutureTask;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CacheVerifierTest {
    private static final int ROW_COUNT = 3000;

    @TempDir
    Path directory;

    /** Offset 0 is in the slot of the page's first row, 7 is in the key bytes of that slot, and -10 is in a value. */
    @ParameterizedTest
    @ValueSource(ints = {0, 7, -10})
    void findsFlippedBitInPage(int offset) throws Exception {
        try (RocksStore store = openStore(1000, 0)) {
            writeRows(store, new Random(1), ROW_COUNT);
            await().until(() -> {
                store.getWriter().publish();
                return findPage(store) != null;
            });
            store.getWriter().publish();
            CacheVerifier verifier = store.createCacheVerifier();
            assertThat(verifier.findWrongKey(Long.MAX_VALUE)).isNull();

            Page page = findPage(store);
            Field field = Page.class.getDeclaredField("memory");
            field.setAccessible(true);
            MemorySegment memory = (MemorySegment) field.get(page);
            int position = page.frame * Page.SIZE_BYTES + Math.floorMod(offset, Page.SIZE_BYTES);
            memory.set(ValueLayout.JAVA_BYTE, position, (byte) (memory.get(ValueLayout.JAVA_BYTE, position) ^ 64));
            assertThat(verifier.findWrongKey(Long.MAX_VALUE)).isEqualTo(page.from);
        }
    }

    @Test
    void findsFlippedBitInCachedRow() {
        try (RocksStore store = openStore(0, 1 << 20)) {
            byte[] key = Ints.toByteArray(ROW_COUNT);
            store.getWriter().beginEntry(1);
            store.getWriter().put(key, new byte[10]);
            publishToBase(store);
            store.prefetch(key);
            CacheVerifier verifier = store.createCacheVerifier();
            assertThat(verifier.findWrongKey(Long.MAX_VALUE)).isNull();
            try (Snapshot snapshot = store.acquireSnapshot()) {
                snapshot.get(key, BlockingMode.BLOCKING).value()[0] = 1;
            }
            assertThat(verifier.findWrongKey(Long.MAX_VALUE)).isEqualTo(key);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {8, 1000})
    void findsNoDifferenceBesideWritesAndEvictions(int pageCount) throws Exception {
        try (RocksStore store = openStore(pageCount, 1 << 18)) {
            FutureTask<Void> writes = new FutureTask<>(
                    () -> {
                        Random random = new Random(2);
                        for (int round = 0; round < 1000; round++) {
                            writeRows(store, random, 50);
                            random.ints(50, 0, ROW_COUNT).forEach(key -> store.prefetch(Ints.toByteArray(key)));
                        }
                    },
                    null);
            Thread.ofPlatform().start(writes);
            CacheVerifier verifier = store.createCacheVerifier();
            try {
                do {
                    assertThat(verifier.findWrongKey(1 << 16)).isNull();
                } while (!writes.isDone() || !verifier.isPassComplete());
            } finally {
                writes.get();
            }
        }
    }

    private RocksStore openStore(long pageCount, long rowCacheBytes) {
        RocksStore store = RocksStore.open(
                directory,
                new StoreOptions(
                        8 << 20,
                        pageCount * Page.SIZE_BYTES,
                        rowCacheBytes,
                        256 << 20,
                        64 << 20,
                        1 << 30,
                        Duration.ZERO,
                        Duration.ofHours(1)));
        store.advanceDurableLogSeqno(Long.MAX_VALUE);
        return store;
    }

    private static void writeRows(RocksStore store, Random random, int writeCount) {
        StoreWriter writer = store.getWriter();
        writer.beginEntry(store.getPublishedSeqno() + 1);
        for (int key : random.ints(writeCount, 0, ROW_COUNT).toArray()) {
            if (random.nextInt(200) == 0) {
                writer.deleteRange(Ints.toByteArray(key), Ints.toByteArray(key + 20));
            } else if (random.nextInt(5) == 0) {
                writer.delete(Ints.toByteArray(key));
            } else {
                writer.put(Ints.toByteArray(key), new byte[50 + random.nextInt(100)]);
            }
        }
        publishToBase(store);
    }

    /** Publishes the entry, and waits until its rows have left the overlay. */
    private static void publishToBase(RocksStore store) {
        store.getWriter().publish();
        while (store.getCheckpointSeqno() < store.getPublishedSeqno()) {
            LockSupport.parkNanos(20_000);
        }
        store.getWriter().publish();
    }

    private static Page findPage(RocksStore store) {
        try (LayeredSnapshot snapshot = (LayeredSnapshot) store.acquireSnapshot()) {
            return snapshot.layers().base.getRangeCache().findPage(Ints.toByteArray(ROW_COUNT / 2), false);
        }
    }
}
