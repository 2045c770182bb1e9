package dev.ordo.statemachine.build;

import dev.ordo.sql.codec.RowSizes;
import org.jspecify.annotations.Nullable;

/**
 * What a build may spend on one row.
 *
 * @param maxWork in the units of {@link dev.ordo.sql.type.WorkBudget}
 * @param maxMemoryBytes the limit of its reservations and its entries
 * @param maxWorkingBytes the limit for decoding it, or for planning a statement of a routine
 * @param maxEntryBytes the limit of the key and value of an entry
 * @param maxRowBytes the limit that is checked before a row is encoded
 * @param maxLocalRowBytes above this size, only a site with a larger heap can encode a row
 * @param donorHeapBytes the heap of a site that is sure to run, and from which this one could copy a row that exceeds its own
 */
record RowLimits(
        long maxWork,
        long maxMemoryBytes,
        long maxWorkingBytes,
        long maxEntryBytes,
        long maxRowBytes,
        long maxLocalRowBytes,
        long donorHeapBytes) {
    /** Stops the site. It must not abort what another site may have committed, and could not read that row from a copy either. */
    static final class HeapShortageException extends IllegalStateException {
        HeapShortageException(String message) {
            super(message);
        }
    }

    static final RowLimits STANDARD = ofVersion6(Long.MAX_VALUE);

    /** The rest is for temporary copies of the reserved values, and for the site's other work. */
    private static final int HEAP_BYTES_PER_RESERVED_BYTE = 4;

    /** A row is in the heap at least this many times on its way to a file. */
    private static final int MIN_COPY_COUNT = 3;

    static RowLimits ofVersion6(long donorHeapBytes) {
        return new RowLimits(
                1L << 28,
                64L << 20,
                96L << 20,
                RowSizes.MAX_ROW_BYTES,
                RowSizes.MAX_ROW_BYTES,
                Long.MAX_VALUE,
                donorHeapBytes);
    }

    /** Returns the limits of a commit at cluster version 5, which has none. It refuses only a row that has exhausted the heap of every site. */
    static RowLimits ofVersion5(long largestHeapBytes, long localHeapBytes, long donorHeapBytes) {
        return new RowLimits(
                Long.MAX_VALUE,
                Long.MAX_VALUE,
                Long.MAX_VALUE,
                Long.MAX_VALUE,
                largestHeapBytes / MIN_COPY_COUNT,
                localHeapBytes / MIN_COPY_COUNT,
                donorHeapBytes);
    }

    /** Throws unless heapBytes suffice for reservedBytes. If no donor has enough, there may be nothing to copy, and each site has to try. */
    void checkHeap(long reservedBytes, long heapBytes) {
        long neededBytes = HEAP_BYTES_PER_RESERVED_BYTE * reservedBytes;
        if (neededBytes > heapBytes && neededBytes <= donorHeapBytes) {
            throw new BuildMemoryException(neededBytes, heapBytes);
        }
    }

    void checkRowSize(@Nullable Object[] row) {
        if (RowSizes.exceeds(row, maxRowBytes)) {
            throw RowSizes.createLimitError();
        }
        if (maxLocalRowBytes < maxRowBytes && RowSizes.exceeds(row, maxLocalRowBytes)) {
            throw new HeapShortageException(
                    "a row of a build exceeds maxRowBytes=%d of this heap, and a site with a larger heap may have committed it; raise memory.budget to that of the largest site"
                            .formatted(maxLocalRowBytes));
        }
    }
}
