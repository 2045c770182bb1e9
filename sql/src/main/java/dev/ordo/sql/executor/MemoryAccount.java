package dev.ordo.sql.executor;

import dev.ordo.sql.type.Values;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The estimated size of one in-memory structure. In a replay or a build, it depends on the values alone. */
public final class MemoryAccount {
    private static final int ROW_OVERHEAD_BYTES = 48;

    /** No smaller array is padded. */
    private static final int MIN_PADDED_BYTES = 128 << 10;

    private final Execution execution;
    private long byteCount;

    /** The part of byteCount that is the padding of rows. */
    private long rowPaddingBytes;

    public MemoryAccount(Execution execution) {
        this.execution = execution;
    }

    /** Charges row and returns it. */
    public @Nullable Object[] addRow(@Nullable Object[] row) {
        long rowBytes = Values.estimateSizes(row);
        long paddingBytes = rowBytes < MIN_PADDED_BYTES ? 0 : sumPaddingBytes(row);
        rowPaddingBytes += paddingBytes;
        addBytes(ROW_OVERHEAD_BYTES + rowBytes + paddingBytes);
        return row;
    }

    public void addValue(@Nullable Object value) {
        addBytes(execution.estimateArrayBytes(Values.estimateSize(value)));
    }

    /** Charges the growth of copyCount arrays from oldBytes to newBytes each. */
    public void growArrays(long copyCount, long oldBytes, long newBytes) {
        addBytes(copyCount * (execution.estimateArrayBytes(newBytes) - execution.estimateArrayBytes(oldBytes)));
    }

    private long sumPaddingBytes(@Nullable Object[] row) {
        return Arrays.stream(row)
                .mapToLong(Values::estimateSize)
                .map(valueBytes -> execution.estimateArrayBytes(valueBytes) - valueBytes)
                .sum();
    }

    /** Returns whether the structure should move to a temporary file. Padding does not count, since shorter runs take more heap to merge. */
    public boolean shouldSpill() {
        return execution.shouldSpill(byteCount - rowPaddingBytes);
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
        rowPaddingBytes = 0;
        addBytes(-byteCount);
    }

    /** Raises 54000 if an array or row of values could not be held, however often it shares its members. */
    public static void checkValueSize(@Nullable Object[] values) {
        Values.checkMemory(Values.estimateSizes(values));
    }
}
