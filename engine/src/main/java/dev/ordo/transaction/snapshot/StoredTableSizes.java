package dev.ordo.transaction.snapshot;

import dev.ordo.bulk.KeyRange;
import dev.ordo.sql.TableSizes;
import dev.ordo.storage.Snapshot;
import dev.ordo.storage.Store;
import java.util.ArrayList;
import java.util.List;

/** The sizes of the tables in store. */
public record StoredTableSizes(Store store) implements TableSizes {
    private static final int MAX_RANGE_COUNT = 48;
    private static final long MAX_RANGE_BYTES = 128 << 10;

    @Override
    public long estimateStoredBytes(int storageId) {
        return estimateBytes(KeyRange.ofStorage(storageId));
    }

    private long estimateBytes(KeyRange range) {
        return store.estimateStoredBytes(range.start(), range.end());
    }

    @Override
    public List<Range> listSampleRanges(int storageId) {
        List<Range> ranges = new ArrayList<>();
        try (Snapshot snapshot = store.acquireSnapshot()) {
            addRanges(KeyRange.ofStorage(storageId), 0.5, MAX_RANGE_COUNT + 0.5, snapshot, ranges);
        }
        return ranges;
    }

    /** Maps range onto {@code [from, to)} by size, and adds the parts that hold an integer of that interval. */
    private void addRanges(KeyRange range, double from, double to, Snapshot snapshot, List<Range> ranges) {
        if (Math.ceil(from) >= to) {
            return;
        }
        long byteCount = estimateBytes(range);
        byte[] middle = byteCount > MAX_RANGE_BYTES ? range.findMiddle(snapshot) : null;
        if (middle == null) {
            ranges.add(new Range(range.start(), range.end(), byteCount));
            return;
        }
        KeyRange lower = new KeyRange(range.start(), middle);
        double boundary = from + (to - from) * Math.min(1, (double) estimateBytes(lower) / byteCount);
        addRanges(lower, from, boundary, snapshot, ranges);
        addRanges(new KeyRange(middle, range.end()), boundary, to, snapshot, ranges);
    }
}
