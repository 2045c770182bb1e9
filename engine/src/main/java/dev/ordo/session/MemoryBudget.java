package dev.ordo.session;

import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import java.util.concurrent.atomic.AtomicLong;

/** Bounds the heap that the read and write sets of all open transactions take together. */
final class MemoryBudget {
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

    void release(long byteCount) {
        reservedBytes.addAndGet(-byteCount);
    }

    SqlException createExhaustedError() {
        return new SqlException(
                        SqlState.OUT_OF_MEMORY,
                        "transaction aborted: the open transactions of this site exceed limitBytes=" + limitBytes)
                .withHint("Split the transaction, run fewer large ones at once, or give the site a larger heap.");
    }
}
