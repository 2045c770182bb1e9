package dev.ordo.storage.rocksdb;

import com.google.common.primitives.Bytes;
import dev.ordo.storage.compression.ModelTrainer;
import dev.ordo.storage.compression.StoredModels;
import dev.ordo.storage.compression.ValueEncoder;
import dev.ordo.storage.compression.ValueModel;
import dev.ordo.storage.platform.NativeFunctions;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Chooses for a sample between a stored model, a new one and none, by their sizes on values that training did not see. */
final class ModelSelector {
    private static final int MAX_MODEL_COUNT = 1024;
    /** Decoding is slower than LZ4 alone, so a model must shrink the values to this share of LZ4's size. */
    private static final double MAX_SHARE_OF_LZ4 = 0.8;
    /** A new model must shrink them to this share of the best stored model's size. */
    private static final double MAX_SHARE_OF_STORED = 0.93;

    private static final int BUFFER_BYTES = 3 * ValueModel.MAX_VALUE_BYTES;

    private ModelSelector() {}

    /** Returns the model for values like {@code sample}, after adding it to {@code models} if it is new; null for none. */
    static StoredModels.@Nullable Encoder selectModel(List<byte[]> sample, StoredModels models) {
        int trainingCount = sample.size() * 7 / 8;
        List<byte[]> testValues = sample.subList(trainingCount, sample.size());
        double maxBytes = MAX_SHARE_OF_LZ4 * measureLz4Bytes(testValues);
        StoredModels.Encoder best = null;
        for (int id = 0; id < models.getCount(); id++) {
            StoredModels.Encoder stored = models.createEncoder(id);
            int sizeBytes = measureEncodedBytes(testValues, stored.encoder());
            if (sizeBytes < maxBytes) {
                best = stored;
                maxBytes = sizeBytes;
            }
        }
        if (models.getCount() >= MAX_MODEL_COUNT) {
            return best;
        }
        ValueModel trained = ModelTrainer.trainModel(sample.subList(0, trainingCount));
        return measureEncodedBytes(testValues, new ValueEncoder(trained))
                        < maxBytes * (best == null ? 1 : MAX_SHARE_OF_STORED)
                ? models.createEncoder(models.addModel(trained.serialize()))
                : best;
    }

    private static int measureEncodedBytes(List<byte[]> values, ValueEncoder encoder) {
        byte[] buffer = new byte[BUFFER_BYTES];
        return values.stream()
                .mapToInt(value -> encoder.encode(value, buffer, 0))
                .sum();
    }

    /** Returns the size of {@code values} in blocks like those of a table file. */
    private static int measureLz4Bytes(List<byte[]> values) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment input =
                    arena.allocateFrom(ValueLayout.JAVA_BYTE, Bytes.concat(values.toArray(byte[][]::new)));
            MemorySegment output = arena.allocate(BUFFER_BYTES);
            int sizeBytes = 0;
            long startOffset = 0;
            long endOffset = 0;
            for (byte[] value : values) {
                endOffset += value.length;
                if (endOffset - startOffset >= RocksResources.BLOCK_BYTES || endOffset == input.byteSize()) {
                    sizeBytes +=
                            NativeFunctions.compressLz4(input.asSlice(startOffset, endOffset - startOffset), output);
                    startOffset = endOffset;
                }
            }
            return sizeBytes;
        }
    }
}
