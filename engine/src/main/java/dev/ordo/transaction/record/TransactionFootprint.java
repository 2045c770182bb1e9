package dev.ordo.transaction.record;

import dev.ordo.memory.MemoryAccount;
import dev.ordo.memory.MemoryOwner;
import dev.ordo.memory.SiteMemory;
import dev.ordo.sql.error.SqlException;
import dev.ordo.statemachine.certification.BufferedTransaction;
import dev.ordo.statemachine.certification.Read;
import dev.ordo.statemachine.certification.Write;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.HeapPadding;
import org.jspecify.annotations.Nullable;

/** Estimates the heap of a transaction's reads and writes, and reserves it in steps. */
public final class TransactionFootprint {
    /** The first step counts toward the session, so small transactions never touch the shared pool. */
    static final int RESERVATION_BYTES = 256 << 10;

    /** An estimate of the heap that a write takes besides its key and value. */
    private static final int WRITE_OVERHEAD_BYTES = 128;

    /** A scan holds its current row as a block, as bytes and as values, and its result may hold an earlier one. */
    private static final int VALUE_COPY_COUNT = 4;

    final SiteMemory memory;
    private final MemoryOwner owner;
    private final BufferedTransaction transaction;
    private @Nullable MemoryAccount account;
    private int largestValueBytes;

    /** The copies of a row that is being written are padded as it is. */
    private int largestPaddingBytes;

    private long readSetBytes;
    private long retainedBytes;
    private long paddingBytes;

    TransactionFootprint(SiteMemory memory, MemoryOwner owner, BufferedTransaction transaction) {
        this.memory = memory;
        this.owner = owner;
        this.transaction = transaction;
    }

    /** Returns the part of the estimate that counts toward the session. */
    public long getUnreservedBytes() {
        return Math.max(0, estimateBytes() - getReservedBytes());
    }

    /** Counts byteCount that is kept until the commit, such as a deferred constraint check, or throws 53200. */
    public void retainBytes(int byteCount) {
        reserveBytes(byteCount);
        retainedBytes += byteCount;
    }

    /** Keeps at most byteCount reserved, for the unsent chunks of the commit. */
    public void shrinkTo(long byteCount) {
        if (account != null) {
            account.shrinkTo(byteCount);
        }
    }

    /** Returns the {@link HeapPadding} of the resident writes at a site with heapBytes. */
    public long estimatePaddingBytes(long heapBytes) {
        return transaction.getResidentWrites().stream()
                .mapToLong(write -> HeapPadding.estimateBytes(write.getByteCount(), heapBytes))
                .sum();
    }

    void reserveValue(int byteCount) {
        if (byteCount > largestValueBytes) {
            reserveBytes(VALUE_COPY_COUNT * (byteCount - largestValueBytes));
            largestValueBytes = byteCount;
        }
    }

    void reserveWrite(Write write) {
        int addedPaddingBytes = HeapPadding.estimateBytes(write.getByteCount());
        if (addedPaddingBytes > largestPaddingBytes) {
            reserveBytes(VALUE_COPY_COUNT * (addedPaddingBytes - largestPaddingBytes));
            largestPaddingBytes = addedPaddingBytes;
        }
        reserveBytes(write.getByteCount() + addedPaddingBytes);
        paddingBytes += addedPaddingBytes;
    }

    /** It never throws, because a rollback records the ranges of the cursors that it closes. */
    boolean tryReserveRead(Read read) {
        try {
            return tryReserveBytes(read.getByteCount());
        } catch (SqlException _) {
            return false; // The wait was interrupted.
        }
    }

    void setReadSetBytes(long byteCount) {
        readSetBytes = byteCount;
    }

    /** Call it when resident writes have been rolled back or spilled. */
    void recountPadding() {
        if (paddingBytes > 0) {
            paddingBytes = estimatePaddingBytes(Runtime.getRuntime().maxMemory());
        }
    }

    private long getReservedBytes() {
        return account == null ? 0 : account.getReservedBytes();
    }

    private long estimateBytes() {
        return retainedBytes
                + paddingBytes
                + VALUE_COPY_COUNT * ((long) largestValueBytes + largestPaddingBytes)
                + readSetBytes
                + transaction.getWriteByteCount()
                + (long) transaction.getResidentWriteCount() * WRITE_OVERHEAD_BYTES;
    }

    private void reserveBytes(int addedBytes) {
        if (!tryReserveBytes(addedBytes)) {
            throw memory.createExhaustedError();
        }
    }

    private boolean tryReserveBytes(int addedBytes) {
        long neededBytes = addedBytes + estimateBytes();
        long missingBytes = neededBytes - RESERVATION_BYTES - getReservedBytes();
        if (missingBytes <= 0) {
            return true;
        }
        if (account == null) {
            account = new MemoryAccount(memory, owner, SiteMemory.Eviction.AT_LIMIT);
        }
        return account.tryGrow(
                missingBytes + RESERVATION_BYTES,
                transaction.getReadMode() == BlockingMode.BLOCKING && neededBytes >= SiteMemory.MIN_LIMITED_BYTES);
    }
}
