package dev.ordo.storage.table;

import com.google.common.primitives.Longs;
import dev.ordo.storage.Keys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** All range deletions in a {@link dev.ordo.storage.lsm.TreeVersion}, cut into disjoint fragments. Immutable. */
public final class RangeTombstones {
    /** Hides the entries of {@code [from, to)} with a lower sequence number. */
    public record Tombstone(byte[] from, byte[] to, long sequenceNumber) {}

    /** Fragment i is {@code [startKeys[i], startKeys[i + 1])}. */
    private final byte[][] startKeys;
    /** Those of the tombstones that cover each fragment. */
    private final long[][] sequenceNumbers;

    public RangeTombstones(List<Tombstone> tombstones) {
        NavigableMap<byte[], List<Long>> fragments = new TreeMap<>(Arrays::compareUnsigned);
        fragments.put(new byte[0], new ArrayList<>());
        for (Tombstone tombstone : tombstones) {
            fragments.put(tombstone.from(), new ArrayList<>());
            fragments.put(tombstone.to(), new ArrayList<>());
        }
        for (Tombstone tombstone : tombstones) {
            if (Keys.isBelow(tombstone.from(), tombstone.to())) {
                fragments
                        .subMap(tombstone.from(), tombstone.to())
                        .values()
                        .forEach(numbers -> numbers.add(tombstone.sequenceNumber()));
            }
        }
        startKeys = fragments.keySet().toArray(byte[][]::new);
        sequenceNumbers = fragments.values().stream().map(Longs::toArray).toArray(long[][]::new);
    }

    /** Returns whether the entry of {@code key} at {@code entrySequenceNumber} is deleted for a reader. */
    public boolean hidesEntry(byte[] key, long entrySequenceNumber, Visibility visibility) {
        for (long sequenceNumber : sequenceNumbers[findFragment(key)]) {
            if (entrySequenceNumber < sequenceNumber && visibility.includes(sequenceNumber)) {
                return true;
            }
        }
        return false;
    }

    /** Returns the fragment around {@code key} of the newest tombstone that the reader sees there, or null. */
    public @Nullable Tombstone findNewestFragment(byte[] key, Visibility visibility) {
        int index = findFragment(key);
        OptionalLong newest = Arrays.stream(sequenceNumbers[index])
                .filter(visibility::includes)
                .max();
        return newest.isEmpty() ? null : new Tombstone(startKeys[index], startKeys[index + 1], newest.getAsLong());
    }

    /** False proves that no tombstone overlaps {@code [from, to)}. */
    public boolean mayOverlap(byte[] from, byte @Nullable [] to) {
        int index = findFragment(from);
        return sequenceNumbers[index].length > 0
                || (index + 1 < startKeys.length && Keys.isBelow(startKeys[index + 1], to));
    }

    private int findFragment(byte[] key) {
        int index = Arrays.binarySearch(startKeys, key, Arrays::compareUnsigned);
        return index < 0 ? -index - 2 : index;
    }
}
