package dev.ordo.storage.lsm;

import dev.ordo.storage.Keys;
import dev.ordo.storage.overlay.Generation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The newest entry of each key in an {@link EntryLog}, in key order. Immutable: a sorted batch is merged into copies of
 * the leaves that it touches, which reads memory in sequence where a search for each key would miss the CPU caches.
 *
 * <p>A leaf is an array of slots. A slot is three longs: the key's first 16 bytes, and the entry.
 */
final class MemtableIndex {
    static final int SLOT_LENGTH = 3;

    private static final int MAX_LEAF_SLOT_COUNT = 48;

    private final EntryLog log;
    private final long[][] leaves;
    /** The first slot of each leaf. That of the first leaf, which may be empty, is never read. */
    private final long[] firstSlots;

    MemtableIndex(EntryLog log) {
        this(log, new long[1][0], new long[SLOT_LENGTH]);
    }

    private MemtableIndex(EntryLog log, long[][] leaves, long[] firstSlots) {
        this.log = log;
        this.leaves = leaves;
        this.firstSlots = firstSlots;
    }

    static void writeSlot(long[] slots, int offset, Generation.Node node, int entry) {
        slots[offset] = node.firstWord;
        slots[offset + 1] = node.secondWord;
        slots[offset + 2] = entry;
    }

    private static int getEntry(long[] slots, int offset) {
        return (int) slots[offset + 2];
    }

    /** Returns an index that also has the sorted slots {@code added}, whose entries it links to those they replace. */
    MemtableIndex addSlots(long[] added) {
        List<long[]> newLeaves = new ArrayList<>(leaves.length);
        long[] newFirstSlots = new long[leaves.length * SLOT_LENGTH + added.length];
        for (int index = 0, start = 0, end = 0; index < leaves.length; index++, start = end) {
            while (end < added.length
                    && (index + 1 == leaves.length
                            || compareSlots(firstSlots, (index + 1) * SLOT_LENGTH, added, end) > 0)) {
                end += SLOT_LENGTH;
            }
            System.arraycopy(
                    firstSlots, index * SLOT_LENGTH, newFirstSlots, newLeaves.size() * SLOT_LENGTH, SLOT_LENGTH);
            if (start == end) {
                newLeaves.add(leaves[index]);
                continue;
            }
            long[] merged = new long[leaves[index].length + end - start];
            int length = mergeSlots(leaves[index], added, start, end, merged);
            int leafCount = Math.ceilDiv(length, MAX_LEAF_SLOT_COUNT * SLOT_LENGTH);
            int leafLength = Math.ceilDiv(length / SLOT_LENGTH, leafCount) * SLOT_LENGTH;
            for (int offset = 0; offset < length; offset += leafLength) {
                System.arraycopy(merged, offset, newFirstSlots, newLeaves.size() * SLOT_LENGTH, SLOT_LENGTH);
                newLeaves.add(
                        leafLength == merged.length
                                ? merged
                                : Arrays.copyOfRange(merged, offset, Math.min(length, offset + leafLength)));
            }
        }
        return new MemtableIndex(log, newLeaves.toArray(long[][]::new), newFirstSlots);
    }

    /** Merges {@code leaf} and the range {@code [start, end)} of {@code added}, and returns the result's length. */
    private int mergeSlots(long[] leaf, long[] added, int start, int end, long[] merged) {
        int length = 0;
        int leafOffset = 0;
        for (int offset = start; offset < end; offset += SLOT_LENGTH) {
            int lowerEnd = leafOffset;
            while (lowerEnd < leaf.length && compareWords(leaf, lowerEnd, added, offset) < 0) {
                lowerEnd += SLOT_LENGTH;
            }
            boolean replacesEntry = false;
            if (lowerEnd < leaf.length && compareWords(leaf, lowerEnd, added, offset) == 0) {
                byte[] key = log.readKey(getEntry(added, offset));
                lowerEnd = findCeiling(leaf, lowerEnd / SLOT_LENGTH, leaf.length / SLOT_LENGTH, key) * SLOT_LENGTH;
                replacesEntry = lowerEnd < leaf.length && log.compareKey(getEntry(leaf, lowerEnd), key) == 0;
            }
            System.arraycopy(leaf, leafOffset, merged, length, lowerEnd - leafOffset);
            length += lowerEnd - leafOffset;
            leafOffset = lowerEnd;
            if (replacesEntry) {
                log.linkOlderEntry(getEntry(added, offset), getEntry(leaf, leafOffset));
                leafOffset += SLOT_LENGTH;
            }
            System.arraycopy(added, offset, merged, length, SLOT_LENGTH);
            length += SLOT_LENGTH;
        }
        System.arraycopy(leaf, leafOffset, merged, length, leaf.length - leafOffset);
        return length + leaf.length - leafOffset;
    }

    private static int compareWords(long[] slots, int offset, long[] otherSlots, int otherOffset) {
        return Keys.compareWords(
                slots[offset], slots[offset + 1], otherSlots[otherOffset], otherSlots[otherOffset + 1]);
    }

    private int compareSlots(long[] slots, int offset, long[] otherSlots, int otherOffset) {
        int order = compareWords(slots, offset, otherSlots, otherOffset);
        return order != 0
                ? order
                : log.compareKey(getEntry(slots, offset), log.readKey(getEntry(otherSlots, otherOffset)));
    }

    /** Returns the index of the first of the slots {@code [startIndex, endIndex)} that is not below {@code key}. */
    private int findCeiling(long[] slots, int startIndex, int endIndex, byte @Nullable [] key) {
        if (key == null) {
            return endIndex;
        }
        long firstWord = Keys.readWord(key, 0);
        long secondWord = Keys.readWord(key, Long.BYTES);
        int low = startIndex;
        for (int high = endIndex; low < high; ) {
            int middle = (low + high) >>> 1;
            int offset = middle * SLOT_LENGTH;
            int order = Keys.compareWords(slots[offset], slots[offset + 1], firstWord, secondWord);
            if ((order != 0 ? order : log.compareKey(getEntry(slots, offset), key)) < 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** Supplies the entries from {@code key} on or, in reverse, those below it, where null is above all keys. */
    IntSupplier iterateEntries(byte @Nullable [] key, boolean reverse) {
        return new IntSupplier() {
            private int leafIndex = findCeiling(firstSlots, 1, leaves.length, key) - 1;
            private long[] leaf = leaves[leafIndex];
            private int offset = findCeiling(leaf, 0, leaf.length / SLOT_LENGTH, key) * SLOT_LENGTH;

            @Override
            public int getAsInt() {
                if (offset == (reverse ? 0 : leaf.length)) {
                    if (leafIndex == (reverse ? 0 : leaves.length - 1)) {
                        return EntryLog.NO_ENTRY;
                    }
                    leaf = leaves[reverse ? --leafIndex : ++leafIndex];
                    offset = reverse ? leaf.length : 0;
                }
                offset += reverse ? -SLOT_LENGTH : SLOT_LENGTH;
                return getEntry(leaf, reverse ? offset : offset - SLOT_LENGTH);
            }
        };
    }
}
