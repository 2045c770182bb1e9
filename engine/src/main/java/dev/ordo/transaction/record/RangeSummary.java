package dev.ordo.transaction.record;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import dev.ordo.bulk.KeyRange;
import dev.ordo.statemachine.certification.TableWatches;
import dev.ordo.storage.Keys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A bounded number of disjoint ranges that cover any number of added ones, and some of the gaps between those. */
final class RangeSummary {
    private static final int MAX_RANGE_COUNT = 4096;

    private final NavigableMap<byte[], byte[]> endsByStart = new TreeMap<>(Arrays::compareUnsigned);

    /** Adds [start, end), which lies in one table or index. */
    void addRange(byte[] start, byte[] end) {
        Map.Entry<byte[], byte[]> previous = endsByStart.floorEntry(start);
        byte[] mergedStart = previous != null && Keys.isBelow(start, previous.getValue()) ? previous.getKey() : start;
        NavigableMap<byte[], byte[]> overlapping = endsByStart.subMap(mergedStart, true, end, false);
        byte[] mergedEnd = overlapping.isEmpty()
                ? end
                : Comparators.max(end, overlapping.lastEntry().getValue(), Arrays::compareUnsigned);
        overlapping.clear();
        endsByStart.putIfAbsent(mergedStart, mergedEnd);
        if (endsByStart.size() > MAX_RANGE_COUNT) {
            closeSmallestGaps();
        }
    }

    /** Joins the half of the neighbors whose keys share the most bytes. */
    private void closeSmallestGaps() {
        List<byte[]> starts = new ArrayList<>(
                endsByStart.tailMap(endsByStart.firstKey(), false).keySet());
        starts.removeIf(start -> TableWatches.getStorageId(start)
                != TableWatches.getStorageId(requireNonNull(endsByStart.lowerKey(start))));
        IdentityHashMap<byte[], Integer> sharedCounts = new IdentityHashMap<>();
        starts.forEach(start -> sharedCounts.put(start, Arrays.mismatch(start, endsByStart.lowerKey(start))));
        starts.sort(Comparator.comparingInt(start -> -sharedCounts.getOrDefault(start, 0)));
        for (byte[] start : starts.subList(0, (starts.size() + 1) / 2)) {
            endsByStart.put(endsByStart.lowerKey(start), endsByStart.remove(start));
        }
    }

    /** Removes and returns the ranges. */
    List<KeyRange> takeRanges() {
        List<KeyRange> ranges = new ArrayList<>();
        endsByStart.forEach((start, end) -> ranges.add(new KeyRange(start, end)));
        endsByStart.clear();
        return ranges;
    }
}
