package dev.ordo.memory;

/** The part of {@link SiteMemory#transactions} that one user holds. One thread at a time changes it. */
public final class MemoryAccount {
    private final SiteMemory memory;
    private final MemoryOwner owner;
    private final SiteMemory.Eviction eviction;
    private long reservedBytes;

    public MemoryAccount(SiteMemory memory, MemoryOwner owner, SiteMemory.Eviction eviction) {
        this.memory = memory;
        this.owner = owner;
        this.eviction = eviction;
    }

    public long getReservedBytes() {
        return reservedBytes;
    }

    /** Returns whether the account has grown by byteCount. With mayWait, it waits for the heap that large commits take. */
    public boolean tryGrow(long byteCount, boolean mayWait) {
        if ((mayWait && !memory.awaitCapacity(byteCount, this, owner)) || !memory.transactions.tryReserve(byteCount)) {
            return false;
        }
        addReservedBytes(byteCount);
        return true;
    }

    /** Sets the size to byteCount without a wait, or throws 53200 if the pool cannot spare that. */
    public void resize(long byteCount) {
        shrinkTo(byteCount);
        if (byteCount > reservedBytes && !tryGrow(byteCount - reservedBytes, false)) {
            throw memory.createExhaustedError();
        }
    }

    /** Keeps at most byteCount. An account that shrinks frees its heap by itself, so it is not evicted. */
    public void shrinkTo(long byteCount) {
        if (byteCount < reservedBytes) {
            if (isEvictable()) {
                memory.removeEvictable(this);
            }
            memory.transactions.release(reservedBytes - byteCount);
            reservedBytes = byteCount;
        }
    }

    public void release() {
        shrinkTo(0);
    }

    /** Moves the whole reservation of this account, which is never evicted, to target. */
    public void transferTo(MemoryAccount target) {
        if (reservedBytes != 0) {
            target.addReservedBytes(reservedBytes);
            reservedBytes = 0;
        }
    }

    private void addReservedBytes(long byteCount) {
        reservedBytes += byteCount;
        if (isEvictable()) {
            memory.putEvictable(this, new SiteMemory.Evictable(owner, eviction, reservedBytes));
        }
    }

    private boolean isEvictable() {
        return eviction != SiteMemory.Eviction.NEVER && reservedBytes >= SiteMemory.MIN_LIMITED_BYTES;
    }
}
