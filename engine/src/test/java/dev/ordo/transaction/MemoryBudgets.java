package dev.ordo.transaction;

/** Prepares a site's memory budget for a test. */
final class MemoryBudgets {
    private MemoryBudgets() {}

    /** Reserves every byte that is free. */
    static void reserveAll(MemoryBudget memory) {
        for (long byteCount = 1L << 50; byteCount > 0; byteCount /= 2) {
            memory.tryReserve(byteCount);
        }
    }
}
