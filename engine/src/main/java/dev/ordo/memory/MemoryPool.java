package dev.ordo.memory;

import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import java.util.concurrent.atomic.AtomicLong;

/** Bounds the heap that all open transactions take together: their read and write sets, sorts and hash tables. */
public final class MemoryPool {
    private final long limitBytes;
    private final AtomicLong reservedBytes = new AtomicLong();

    public MemoryPool(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    public boolean tryReserve(long byteCount) {
        if (reservedBytes.addAndGet(byteCount) <= limitBytes) {
            return true;
        }
        release(byteCount);
        return false;
    }

    long getReservedBytes() {
        return reservedBytes.get();
    }

    public boolean isOverHalfReserved() {
        return reservedBytes.get() > limitBytes / 2;
    }

    public void release(long byteCount) {
        if (byteCount != 0) {
            reservedBytes.addAndGet(-byteCount);
        }
    }

    public SqlException createExhaustedError() {
        return new SqlException(
                        SqlState.OUT_OF_MEMORY,
                        "out of memory: the open transactions of this site exceed limitBytes=" + limitBytes
                                + ", or the heap that large commits leave")
                .withHint(
                        "Run fewer large transactions and queries at once, split them, or give the site a larger heap.");
    }
}
