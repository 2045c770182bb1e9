package dev.ordo.statemachine.build;

import dev.ordo.sql.codec.RowSizes;
import dev.ordo.sql.error.ReplayDeniedException;
import java.util.concurrent.Semaphore;

/** Counts the work and the memory of one row through all stages of a build. Used by one thread. */
final class RowMeter {
    /** A row that was written after the {@link BuildSeal} exceeds its allowance. No SQL exception handler catches it. */
    static final class AllowanceException extends RuntimeException {
        AllowanceException() {
            super(null, null, false, false);
        }
    }

    private static final long MIN_LARGE_ROW_BYTES = 8 << 20;
    private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

    /** Of all threads of all builds, only its holder has a row that takes more. */
    private static final Semaphore LARGE_ROW_PERMIT = new Semaphore(1, true);

    private boolean holdsPermit;
    private RowLimits limits = RowLimits.STANDARD;
    private long allowance;
    private long work;
    private long memoryBytes;

    void beginRow(RowLimits rowLimits, long rowAllowance) {
        limits = rowLimits;
        allowance = rowAllowance;
        work = 0;
        memoryBytes = 0;
    }

    /** Call it after each {@link #beginRow}, also if the row has failed. */
    void endRow() {
        if (holdsPermit) {
            holdsPermit = false;
            LARGE_ROW_PERMIT.release();
        }
    }

    RowLimits getLimits() {
        return limits;
    }

    long getWork() {
        return work;
    }

    void chargeWork(long units) {
        work += units;
        if (work > limits.maxWork()) {
            throw ReplayDeniedException.forLimit("maxWorkUnits", limits.maxWork());
        }
        if (work > allowance) {
            throw new AllowanceException();
        }
    }

    void chargeMemory(long byteCount) {
        memoryBytes += byteCount;
        if (memoryBytes > limits.maxMemoryBytes()) {
            throw ReplayDeniedException.forLimit("maxMemoryBytes", limits.maxMemoryBytes());
        }
        limits.checkHeap(memoryBytes, HEAP_BYTES);
        awaitMemory(memoryBytes);
    }

    void reserveWorkingMemory(long byteCount) {
        if (byteCount > limits.maxWorkingBytes()) {
            throw ReplayDeniedException.forLimit("maxWorkingBytes", limits.maxWorkingBytes());
        }
        awaitMemory(byteCount);
    }

    private void awaitMemory(long byteCount) {
        if (byteCount > MIN_LARGE_ROW_BYTES && !holdsPermit) {
            LARGE_ROW_PERMIT.acquireUninterruptibly();
            holdsPermit = true;
        }
    }

    void chargeEntry(byte[] key, byte[] value) {
        long byteCount = (long) key.length + value.length;
        if (byteCount > limits.maxEntryBytes()) {
            throw RowSizes.createLimitError();
        }
        chargeMemory(byteCount);
        chargeWork(byteCount);
    }
}
