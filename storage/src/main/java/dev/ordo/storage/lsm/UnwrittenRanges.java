package dev.ordo.storage.lsm;

import dev.ordo.storage.Keys;
import dev.ordo.storage.RangeDeletion;
import dev.ordo.storage.table.RangeTombstones;
import dev.ordo.storage.versionmap.WriteGroup;
import java.util.Arrays;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/**
 * The parts of deleted ranges that no row was written to since. A scan can skip them in every run, also in a file that a compaction has merged with
 * later rows of other ranges. One thread records each write before a snapshot reaches it, and any thread reads.
 */
final class UnwrittenRanges {
    /** From {@code seqno} on, {@code [from, to)} has rows only from {@code firstKey} through {@code lastKey}, and none if those are null. */
    private record Range(byte[] from, byte[] to, long seqno, byte @Nullable [] firstKey, byte @Nullable [] lastKey) {}

    /** They are disjoint. */
    private final ConcurrentSkipListMap<byte[], Range> rangesByStart =
            new ConcurrentSkipListMap<>(Arrays::compareUnsigned);

    /** Precedes the writes of the generation that has {@code deletion} and ends at {@code seqno}. */
    void addDeletion(RangeDeletion deletion, long seqno) {
        if (Keys.isBelow(deletion.from(), deletion.to())) {
            getOverlappingRanges(deletion.from(), deletion.to(), false).clear();
            rangesByStart.put(deletion.from(), new Range(deletion.from(), deletion.to(), seqno, null, null));
        }
    }

    /** Records the writes of {@code group}, which are in key order. */
    void addWrites(WriteGroup group) {
        int count = group.getCount();
        if (count == 0
                || getOverlappingRanges(group.getKey(0), group.getKey(count - 1), true)
                        .isEmpty()) {
            return;
        }
        for (int index = 0; index < count; index++) {
            if (group.getRow(index) != null) {
                addRows(group.getKey(index), group.getKey(index));
            }
        }
    }

    /** Records that rows from {@code firstKey} through {@code lastKey} are written. */
    void addRows(byte[] firstKey, byte[] lastKey) {
        for (Range range : getOverlappingRanges(firstKey, lastKey, true)) {
            byte[] first =
                    range.firstKey() == null || Keys.isBelow(firstKey, range.firstKey()) ? firstKey : range.firstKey();
            byte[] last = range.lastKey() == null || Keys.isBelow(range.lastKey(), lastKey) ? lastKey : range.lastKey();
            if (!Arrays.equals(first, range.firstKey()) || !Arrays.equals(last, range.lastKey())) {
                rangesByStart.put(range.from(), new Range(range.from(), range.to(), range.seqno(), first, last));
            }
        }
    }

    private Collection<Range> getOverlappingRanges(byte[] from, byte[] to, boolean isInclusive) {
        Range first = findRange(from);
        return rangesByStart
                .subMap(first == null ? from : first.from(), true, to, isInclusive)
                .values();
    }

    private @Nullable Range findRange(byte[] key) {
        Map.Entry<byte[], Range> entry = rangesByStart.floorEntry(key);
        return entry != null && Keys.isBelow(key, entry.getValue().to()) ? entry.getValue() : null;
    }

    /** Forgets the ranges whose deleted rows the compactions have dropped. */
    void retainDeletions(RangeTombstones tombstones) {
        rangesByStart.values().removeIf(range -> !tombstones.mayOverlap(range.from(), range.to()));
    }

    /** Returns a bound in the scan's direction up to which the state at {@code seqno} has no row from {@code key} on, or null. */
    byte @Nullable [] findEmptyBound(byte[] key, boolean reverse, long seqno) {
        Range range = findRange(key);
        if (range == null || seqno < range.seqno()) {
            return null;
        }
        byte[] firstKey = range.firstKey();
        byte[] lastKey = range.lastKey();
        if (firstKey == null || lastKey == null) {
            return reverse ? range.from() : range.to();
        } else if (Keys.isBelow(key, firstKey)) {
            return reverse ? range.from() : firstKey;
        } else if (Keys.isBelow(lastKey, key)) {
            return reverse ? Keys.getSuccessor(lastKey) : range.to();
        }
        return null;
    }
}
