package dev.ordo.storage.overlay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.storage.Keys;
import dev.ordo.storage.versionmap.EntryLog;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GenerationTest {
    /** The first {@code keyCount} keys are in {@code generation}. */
    private record Progress(Generation generation, int keyCount) {}

    /** Small generations make the reader meet unsorted slots; large ones make it meet the merges of runs. */
    @ParameterizedTest
    @CsvSource({"150, 3000, 0", "150, 3000, 20", "50000, 5, 0"})
    void findsEveryInsertedKeyWhileTheWriterInserts(int keyCount, int generationCount, int prefixLength)
            throws Exception {
        List<byte[]> keys = new ArrayList<>(IntStream.range(0, keyCount)
                .mapToObj(key -> ByteBuffer.allocate(prefixLength + Integer.BYTES)
                        .putInt(prefixLength, key)
                        .array())
                .toList());
        Collections.shuffle(keys, new Random(1));
        AtomicReference<Progress> progress =
                new AtomicReference<>(new Progress(new Generation(0, 0, ForkJoinPool.commonPool()), 0));
        try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
            Future<?> writer = executor.submit(() -> {
                for (int round = 0; round < generationCount; round++) {
                    Generation generation = new Generation(0, 0, ForkJoinPool.commonPool());
                    for (int index = 0; index < keyCount; index++) {
                        generation.put(keys.get(index), 1, null);
                        generation.applyPendingWrites();
                        progress.setRelease(new Progress(generation, index + 1));
                    }
                }
            });
            Random random = new Random(2);
            while (!writer.isDone()) {
                Progress current = progress.get();
                if (current.keyCount() > 0) {
                    checkFinds(current.generation(), keys.get(random.nextInt(current.keyCount())));
                }
            }
            writer.get();
        }
        Generation last = progress.get().generation();
        keys.forEach(key -> checkFinds(last, key));
        assertThat(readFirstKey(last, new byte[0], null, true))
                .isEqualTo(Collections.max(keys, Arrays::compareUnsigned));
    }

    private static void checkFinds(Generation generation, byte[] key) {
        assertThat(generation.versions.findVersion(key, Keys.computeHash(key), 1))
                .isNotEqualTo(EntryLog.NO_ENTRY);
        assertThat(readFirstKey(generation, key, null, false)).isEqualTo(key);
        assertThat(readFirstKey(generation, new byte[0], Keys.getSuccessor(key), true))
                .isEqualTo(key);
    }

    private static byte[] readFirstKey(Generation generation, byte[] from, byte[] to, boolean reverse) {
        return generation.log.readKey(
                generation.versions.openCursor(from, to, reverse).getAsInt());
    }
}
