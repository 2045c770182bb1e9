package dev.ordo.transaction.statement;

import dev.ordo.coordinator.Scheduler;
import dev.ordo.coordinator.admission.CpuPacer;
import dev.ordo.memory.MemoryAccount;
import dev.ordo.memory.SiteMemory;
import dev.ordo.storage.BlockReads;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.WouldBlockException;
import dev.ordo.transaction.client.ClientContext;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The rows, time and memory that one attempt has used. It moves a long attempt to a worker, and ends an interrupted one. */
final class ExecutionBudget {
    /** The budget of a statement on an event loop: about a millisecond. */
    private static final int MAX_NON_BLOCKING_ROW_COUNT = 2000;

    /** The same budget for rows that each need a block of a table file to be decompressed. */
    private static final int MAX_NON_BLOCKING_BLOCK_BYTES = 192 << 10;

    /** The budget for statements whose rows are expensive. It is far above the usual time, which a pause must not exceed. */
    private static final long MAX_NON_BLOCKING_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final int TIME_CHECK_ROW_COUNT = 4;
    private static final int BLOCK_CHECK_ROW_COUNT = 16;
    private static final int INTERRUPT_CHECK_ROW_COUNT = 256;
    private static final int WORKING_MEMORY_STEP_BYTES = 256 << 10;

    private final Scheduler scheduler;
    private final SiteMemory memory;
    private final ClientContext client;

    private final long startNanos;
    private BlockingMode mode;
    private long rowCount;
    private long firstBlockByteCount;
    private long workingByteCount;
    private @Nullable MemoryAccount account;

    ExecutionBudget(Scheduler scheduler, SiteMemory memory, ClientContext client, BlockingMode mode) {
        this.scheduler = scheduler;
        this.memory = memory;
        this.client = client;
        this.mode = mode;
        this.startNanos = scheduler.getNanoTime();
    }

    /** Notes that the attempt continues on a worker. */
    void allowBlocking() {
        mode = BlockingMode.BLOCKING;
    }

    private void requireWorker() {
        if (mode == BlockingMode.NON_BLOCKING) {
            throw WouldBlockException.INSTANCE;
        }
    }

    long getRowCount() {
        return rowCount;
    }

    long getElapsedNanos() {
        return scheduler.getNanoTime() - startNanos;
    }

    /** Returns whether the attempt has read more rows than it may on an event loop. */
    boolean isLong() {
        return rowCount > MAX_NON_BLOCKING_ROW_COUNT;
    }

    void chargeRows(int addedCount) {
        long previousCount = rowCount;
        rowCount += addedCount;
        if (rowCount / TIME_CHECK_ROW_COUNT != previousCount / TIME_CHECK_ROW_COUNT && !isLong()) {
            checkElapsedTime();
        }
        if (rowCount / BLOCK_CHECK_ROW_COUNT != previousCount / BLOCK_CHECK_ROW_COUNT
                && mode == BlockingMode.NON_BLOCKING) {
            if (previousCount < BLOCK_CHECK_ROW_COUNT) {
                firstBlockByteCount = BlockReads.getByteCount();
            } else if (BlockReads.getByteCount() - firstBlockByteCount > MAX_NON_BLOCKING_BLOCK_BYTES) {
                requireWorker();
            }
        }
        if (rowCount / INTERRUPT_CHECK_ROW_COUNT != previousCount / INTERRUPT_CHECK_ROW_COUNT) {
            if (isLong()) {
                requireWorker();
            }
            client.checkInterrupted();
            CpuPacer.paceCurrentTask();
        }
    }

    /** Ends, or moves to a worker, a statement that takes long for the few rows that it has read. */
    private void checkElapsedTime() {
        if (getElapsedNanos() > MAX_NON_BLOCKING_NANOS) {
            requireWorker();
            client.checkInterrupted();
        }
    }

    void reserveWorkingMemory(long byteCount) {
        checkElapsedTime();
        if (byteCount > workingByteCount + WORKING_MEMORY_STEP_BYTES) {
            reserveMemory(byteCount - workingByteCount);
            workingByteCount = byteCount;
        }
    }

    void reserveMemory(long byteCount) {
        account = account != null ? account : new MemoryAccount(memory, client, SiteMemory.Eviction.NEVER);
        boolean mayWait =
                mode == BlockingMode.BLOCKING && account.getReservedBytes() + byteCount >= SiteMemory.MIN_LIMITED_BYTES;
        if (!account.tryGrow(byteCount, mayWait)) {
            throw memory.createExhaustedError();
        }
    }

    /** Moves the memory that is reserved so far to target, which outlasts the attempt. */
    void transferMemory(MemoryAccount target) {
        if (account != null) {
            account.transferTo(target);
        }
    }

    void releaseMemory() {
        if (account != null) {
            account.release();
        }
    }
}
