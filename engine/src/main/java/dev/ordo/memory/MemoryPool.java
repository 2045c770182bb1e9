package dev.ordo.memory;

import java.util.concurrent.atomic.AtomicLong;

/** A share of the heap with a limit, which is the sum of its {@link MemoryAccount}s. Thread-safe. */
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

    /** Counts byteCount that is in use already, even beyond the limit. The caller then evicts an owner. */
    public void forceReserve(long byteCount) {
        reservedBytes.addAndGet(byteCount);
    }

    public void release(long byteCount) {
        reservedBytes.addAndGet(-byteCount);
    }

    public long getReservedBytes() {
        return reservedBytes.get();
    }

    public long getLimitBytes() {
        return limitBytes;
    }

    public boolean isOverHalfReserved() {
        return reservedBytes.get() > limitBytes / 2;
    }
}
