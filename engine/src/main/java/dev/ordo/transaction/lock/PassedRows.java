package dev.ordo.transaction.lock;

import dev.ordo.sql.lock.RowLock;
import java.util.ArrayList;
import java.util.List;

/** The matches that a statement's SKIP LOCKED has found locked, or that the order has passed over. Few statements look one up, so they are indexed lazily. */
final class PassedRows {
    private static final int MAX_ROW_COUNT = 5 * RowLockSet.MAX_ROW_COUNT;

    private final List<RowLock> locks = new ArrayList<>();
    private final RowLockSet indexedLocks = new RowLockSet();
    private int indexedCount;

    int getRowCount() {
        return locks.size();
    }

    void addLock(RowLock lock) {
        if (locks.size() < MAX_ROW_COUNT) {
            locks.add(lock);
        }
    }

    boolean covers(RowLock lock) {
        while (indexedCount < locks.size()) {
            indexedLocks.addLock(locks.get(indexedCount++));
        }
        return indexedLocks.covers(lock);
    }
}
