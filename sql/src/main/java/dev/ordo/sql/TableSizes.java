package dev.ordo.sql;

import java.util.List;

/** A site's estimates of the space that the rows of its tables take. They differ between sites. */
public interface TableSizes {
    /** The keys in {@code [start, end)}, which take about storedBytes. */
    @SuppressWarnings("ArrayRecordComponent")
    record Range(byte[] start, byte[] end, long storedBytes) {}

    /** Returns 0 if the size is unknown. */
    long estimateStoredBytes(int storageId);

    /** Returns disjoint ranges that are spread over the rows with storageId, and are small enough to be read whole. It may block. */
    List<Range> listSampleRanges(int storageId);
}
