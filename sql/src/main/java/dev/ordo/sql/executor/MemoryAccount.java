package dev.ordo.sql.executor;

import dev.ordo.sql.type.Values;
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
        addBytes(ROW_OVERHEAD_BYTES + Values.estimateSizes(row));
        return row;
    }

    public void addValue(@Nullable Object value) {
        addBytes(Values.estimateSize(value));
    }

    /** Returns whether the structure should move to a temporary file. */
    public boolean shouldSpill() {
        return execution.shouldSpill(byteCount);
    }

    public long getByteCount() {
        return byteCount;
    }

    public void addBytes(long bytes) {
        byteCount += bytes;
        execution.chargeMemory(bytes);
    }

    /** Returns all charged bytes to the statement's budget. */
    public void release() {
        addBytes(-byteCount);
    }

    /** Raises 54000 if an array or row of values could not be held, however often it shares its members. */
    public static void checkValueSize(@Nullable Object[] values) {
        Values.checkMemory(Values.estimateSizes(values));
    }
}
