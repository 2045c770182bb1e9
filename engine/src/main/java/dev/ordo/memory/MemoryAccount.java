package dev.ordo.memory;

/** A part of the site's memory budget for transactions, whose size its one owner changes. */
public final class MemoryAccount {
    private final MemoryPool budget;
    private long reservedBytes;

    public MemoryAccount(MemoryPool budget) {
        this.budget = budget;
    }

    /** Sets the size to byteCount, or throws 53200 if the budget cannot spare that. */
    public void resize(long byteCount) {
        if (byteCount <= reservedBytes) {
            budget.release(reservedBytes - byteCount);
        } else if (!budget.tryReserve(byteCount - reservedBytes)) {
            throw budget.createExhaustedError();
        }
        reservedBytes = byteCount;
    }
}
