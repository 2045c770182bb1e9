package dev.ordo.testkit;

import dev.ordo.memory.MemoryPool;

/** Prepares a site's memory budget for a test. */
public final class MemoryBudgets {
    private MemoryBudgets() {}

    /** Reserves every byte that is free. */
    public static void reserveAll(MemoryPool memory) {
        for (long byteCount = 1L << 50; byteCount > 0; byteCount /= 2) {
            memory.tryReserve(byteCount);
        }
    }
}
