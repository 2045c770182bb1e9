package dev.ordo.storage.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.storage.RowBuffer;
import dev.ordo.storage.compression.StoredModels;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BlockCacheTest {
    private static final int BLOCK_COUNT = 150;
    private static final int VALUE_BYTES = 16_000;

    @Test
    void neverReturnsABlockThatIsBeingOverwritten() throws Exception {
        List<MemorySegment> blocks = IntStream.range(0, BLOCK_COUNT)
                .mapToObj(BlockCacheTest::createBlock)
                .toList();
        StoredModels models = new StoredModels();
        AtomicInteger hitCount = new AtomicInteger();
        try (BlockCache cache = new BlockCache(2 << 20);
                ExecutorService executor = Executors.newCachedThreadPool()) {
            cache.prefaultMemory();
            List<Future<?>> readers = new ArrayList<>();
            for (int seed = 0; seed < 4; seed++) {
                Random random = new Random(seed);
                readers.add(executor.submit(() -> {
                    BlockCursor cursor = new BlockCursor();
                    byte[] expected = new byte[VALUE_BYTES - 1];
                    for (int count = 0; count < 100_000; count++) {
                        int blockId = random.nextInt(BLOCK_COUNT);
                        if (cache.tryLoad(blockId, cursor)) {
                            Arrays.fill(expected, (byte) blockId);
                            assertThat(cursor.seekToFirst() && Arrays.equals(readValue(cursor, models), expected))
                                    .isTrue();
                            hitCount.incrementAndGet();
                        } else {
                            cache.offerBlock(blockId, blocks.get(blockId));
                        }
                    }
                }));
            }
            for (Future<?> reader : readers) {
                reader.get();
            }
        }
        assertThat(hitCount.get()).isBetween(100_000, 390_000);
    }

    /** Returns a block of one row with an empty key, whose value repeats the byte {@code blockId}. */
    private static MemorySegment createBlock(int blockId) {
        byte[] value = new byte[VALUE_BYTES - 1];
        Arrays.fill(value, (byte) blockId);
        return MemorySegment.ofArray(ByteBuffer.allocate(VALUE_BYTES + 20)
                .order(ByteOrder.LITTLE_ENDIAN)
                .put(new byte[] {0, BlockCursor.TAG_BYTES, (byte) (VALUE_BYTES | 0x80), VALUE_BYTES >> 7})
                .putLong(1)
                .put(RowFormat.encode(value, 1, null))
                .putInt(0)
                .putInt(1)
                .array());
    }

    private static byte[] readValue(BlockCursor cursor, StoredModels models) {
        RowBuffer row = new RowBuffer();
        cursor.readValue(models, row);
        return row.getValue();
    }
}
