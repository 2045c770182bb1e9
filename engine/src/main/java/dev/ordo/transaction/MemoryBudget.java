package dev.ordo.transaction;

import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.storage.Store;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/** Bounds the heap that all open transactions take together: their read and write sets, sorts and hash tables. */
final class MemoryBudget {
    /** The total for one transaction. */
    static final long MAX_STORE_WAIT_NANOS = TimeUnit.SECONDS.toNanos(20);

    private static final long STORE_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    private final long limitBytes;
    private final AtomicLong reservedBytes = new AtomicLong();

    MemoryBudget(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    boolean tryReserve(long byteCount) {
        if (reservedBytes.addAndGet(byteCount) <= limitBytes) {
            return true;
        }
        release(byteCount);
        return false;
    }

    /**
     * Waits for up to timeoutNanos while the unwritten rows of store, which a large commit leaves in the heap, leave room for only a
     * quarter of this budget. Returns the remaining time.
     */
    long awaitStore(Store store, long timeoutNanos) {
        long remainingNanos = timeoutNanos;
        while (remainingNanos > 0 && reservedBytes.get() > limitBytes / 4 && store.getWritePressure() >= 1) {
            LockSupport.parkNanos(STORE_POLL_NANOS);
            remainingNanos -= STORE_POLL_NANOS;
        }
        return remainingNanos;
    }

    void release(long byteCount) {
        if (byteCount != 0) {
            reservedBytes.addAndGet(-byteCount);
        }
    }

    SqlException createExhaustedError() {
        return new SqlException(
                        SqlState.OUT_OF_MEMORY,
                        "out of memory: the open transactions of this site exceed limitBytes=" + limitBytes)
                .withHint(
                        "Run fewer large transactions and queries at once, split them, or give the site a larger heap.");
    }
}
