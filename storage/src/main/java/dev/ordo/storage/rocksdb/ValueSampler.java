package dev.ordo.storage.rocksdb;

import dev.ordo.storage.Keys;
import dev.ordo.storage.compression.StoredModels;
import dev.ordo.storage.table.RowFormat;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Samples the values that are written to each table, and keeps the model that suits its latest sample. Thread-safe.
 */
public final class ValueSampler {
    private static final int SAMPLE_BYTES = 512 << 10;
    // The bytes written to a table between two samples grow fourfold from the first bound to the second.
    private static final long MIN_INTERVAL_BYTES = 2 << 20;
    private static final long MAX_INTERVAL_BYTES = 2L << 30;

    private static final int MAX_TABLE_COUNT = 1024;
    private static final int MAX_OPEN_SAMPLE_COUNT = 8;
    private static final int MAX_PENDING_SAMPLE_COUNT = 8;

    private static final class Table {
        long intervalBytes = MIN_INTERVAL_BYTES;
        /** The bytes until the next sample begins. While it is open, this is minus its size. */
        long remainingBytes = MIN_INTERVAL_BYTES;

        StoredModels.@Nullable Encoder model;

        @Nullable
        CompletableFuture<StoredModels.@Nullable Encoder> selection;
    }

    private final StoredModels models;
    private final Executor trainingExecutor;

    /** Bounds the complete samples that wait for their training. */
    private final Semaphore pendingSamplePermits = new Semaphore(MAX_PENDING_SAMPLE_COUNT);
    /** The least recently written first. */
    private final SequencedMap<Long, Table> tablesByPrefix = new LinkedHashMap<>(16, 0.75f, true);

    private final SequencedMap<Table, List<byte[]>> openSamples = new LinkedHashMap<>();

    public ValueSampler(StoredModels models, Executor trainingExecutor) {
        this.models = models;
        this.trainingExecutor = trainingExecutor;
    }

    /** Records a written row, and returns the model for its value, or null for none. */
    public StoredModels.@Nullable Encoder recordRow(byte[] key, byte[] value) {
        return RowFormat.isCompressible(value) ? recordCompressibleRow(key, value) : null;
    }

    private synchronized StoredModels.@Nullable Encoder recordCompressibleRow(byte[] key, byte[] value) {
        Table table = tablesByPrefix.computeIfAbsent(Keys.readTablePrefix(key), _ -> new Table());
        if (tablesByPrefix.size() > MAX_TABLE_COUNT) {
            tablesByPrefix.pollFirstEntry();
        }
        if (table.selection == null && (table.remainingBytes -= value.length) < 0) {
            addToSample(table, value);
        }
        if (table.selection != null && table.selection.isDone()) {
            table.model = table.selection.join();
            table.selection = null;
        }
        return table.model;
    }

    private void addToSample(Table table, byte[] value) {
        List<byte[]> sample = openSamples.computeIfAbsent(table, _ -> new ArrayList<>());
        sample.add(value);
        if (table.remainingBytes <= -SAMPLE_BYTES) {
            openSamples.remove(table);
            if (!pendingSamplePermits.tryAcquire()) {
                table.remainingBytes = MIN_INTERVAL_BYTES;
                return;
            }
            table.intervalBytes = Math.min(MAX_INTERVAL_BYTES, 4 * table.intervalBytes);
            table.remainingBytes = table.intervalBytes;
            table.selection = CompletableFuture.<StoredModels.@Nullable Encoder>supplyAsync(
                            () -> ModelSelector.selectModel(sample, models), trainingExecutor)
                    .whenComplete((_, _) -> pendingSamplePermits.release());
        } else if (openSamples.size() > MAX_OPEN_SAMPLE_COUNT) {
            openSamples.sequencedKeySet().removeFirst().remainingBytes = MIN_INTERVAL_BYTES;
        }
    }
}
