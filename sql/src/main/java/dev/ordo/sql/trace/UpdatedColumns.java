package dev.ordo.sql.trace;

/**
 * Remembers which columns a site's recent updates have assigned. A trace follows the values of those, and requires the others to be
 * unchanged. Thread-safe: a race or a hash collision only makes a trace longer, or a partial replay less likely.
 */
public final class UpdatedColumns {
    private static final int TABLE_SLOT_COUNT = 1 << 10;
    private static final int COLUMN_SLOT_COUNT = 1 << 14;

    /** A column is forgotten after this many updates of its table that do not assign it. */
    private static final int RETENTION_UPDATE_COUNT = 1024;

    private final long[] updateCounts = new long[TABLE_SLOT_COUNT];
    private final long[] expiryUpdateCounts = new long[COLUMN_SLOT_COUNT];

    void recordUpdate(int storageId) {
        updateCounts[storageId & (TABLE_SLOT_COUNT - 1)]++;
    }

    void recordAssignment(int storageId, int columnId) {
        expiryUpdateCounts[getSlot(storageId, columnId)] =
                updateCounts[storageId & (TABLE_SLOT_COUNT - 1)] + RETENTION_UPDATE_COUNT;
    }

    boolean isUpdated(int storageId, int columnId) {
        return expiryUpdateCounts[getSlot(storageId, columnId)] > updateCounts[storageId & (TABLE_SLOT_COUNT - 1)];
    }

    private static int getSlot(int storageId, int columnId) {
        return (storageId * 61 + columnId) & (COLUMN_SLOT_COUNT - 1);
    }
}
