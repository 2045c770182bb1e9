package dev.ordo.transaction;

/** A part of the site's memory budget for transactions, whose size its one owner changes. */
public final class MemoryReservation {
    private final MemoryBudget budget;
    private long reservedBytes;

    MemoryReservation(MemoryBudget budget) {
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
