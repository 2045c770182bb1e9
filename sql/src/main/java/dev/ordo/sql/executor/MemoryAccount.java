package dev.ordo.sql.executor;

import dev.ordo.sql.type.Jsonb;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The estimated size of one in-memory structure. The estimate depends on the values alone, so it is deterministic. */
public final class MemoryAccount {
    private static final int ROW_OVERHEAD_BYTES = 48;

    private final Execution execution;
    private long byteCount;

    public MemoryAccount(Execution execution) {
        this.execution = execution;
    }

    /** Charges row and returns it. */
    public @Nullable Object[] addRow(@Nullable Object[] row) {
        addBytes(ROW_OVERHEAD_BYTES + estimateSizes(row));
        return row;
    }

    public void addValue(@Nullable Object value) {
        addBytes(estimateSize(value));
    }

    void addBytes(long bytes) {
        byteCount += bytes;
        execution.chargeMemory(bytes);
    }

    /** Returns all charged bytes to the statement's budget. */
    public void release() {
        addBytes(-byteCount);
    }

    /** Raises 54000 if an array or row of values could not be held, however often it shares its members. */
    static void checkValueSize(@Nullable Object[] values) {
        Execution.checkMemory(estimateSizes(values));
    }

    private static long estimateSizes(@Nullable Object[] values) {
        long size = 0;
        for (Object value : values) {
            size += estimateSize(value);
        }
        return size;
    }

    /** Returns the approximate number of bytes that value occupies. */
    public static long estimateSize(@Nullable Object value) {
        return switch (value) {
            case null -> 4;
            case Long _ -> 24;
            case String text -> 48 + text.length();
            case byte[] bytes -> 24 + bytes.length;
            case BigDecimal number -> 64 + number.precision() / 2;
            case Jsonb json -> estimateSize(json.root());
            case List<?> list -> 40 + estimateSizes(list.toArray());
            case Map<?, ?> map ->
                64
                        + estimateSizes(map.keySet().toArray())
                        + estimateSizes(map.values().toArray());
            default -> 40;
        };
    }
}
