package dev.ordo.storage.overlay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.storage.Keys;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GenerationTest {
    /** The first {@code keyCount} keys are in {@code generation}. */
    private record Progress(Generation generation, int keyCount) {}

    /** Small generations make the reader meet the arrays being shifted; large ones make the index's root grow. */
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
        AtomicReference<Progress> progress = new AtomicReference<>(new Progress(new Generation(0, 0), 0));
        try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
            Future<?> writer = executor.submit(() -> {
                for (int round = 0; round < generationCount; round++) {
                    Generation generation = new Generation(0, 0);
                    for (int index = 0; index < keyCount; index++) {
                        generation.put(keys.get(index), Keys.computeHash(keys.get(index)), 1, null);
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
        assertThat(last.findLower(null).key).isSameAs(Collections.max(keys, Arrays::compareUnsigned));
    }

    private static void checkFinds(Generation generation, byte[] key) {
        assertThat(generation.findCeiling(key).key).isSameAs(key);
        assertThat(generation.findLower(Arrays.copyOf(key, key.length + 1)).key).isSameAs(key);
    }
}
