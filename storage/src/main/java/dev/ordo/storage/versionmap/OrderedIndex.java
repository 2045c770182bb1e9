package dev.ordo.storage.versionmap;

import dev.ordo.storage.Keys;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The nodes of an {@link EntryLog} in key order. One thread adds nodes; readers take no lock.
 *
 * <p>An index consists of slots. A slot is three longs: a key's first 16 bytes, which decide most comparisons, and its node.
 */
public abstract sealed class OrderedIndex permits RunIndex, TreeIndex {
    static final int SLOT_LENGTH = 3;
    static final long[] NO_SLOTS = {};

    final EntryLog log;

    OrderedIndex(EntryLog log) {
        this.log = log;
    }

    /** Adds those of the group's nodes that are new. */
    abstract void addNodes(WriteGroup group);

    /**
     * Supplies the nodes in {@code [from, to)}, where null is above all keys, and then {@link EntryLog#NO_ENTRY}. It has all
     * nodes that were added before this call, and may have later ones.
     */
    abstract IntSupplier openCursor(byte[] from, byte @Nullable [] to, boolean reverse);

    static int getNode(long[] slots, int offset) {
        return (int) slots[offset + 2];
    }

    static void writeSlot(long[] slots, int offset, byte[] key, int node) {
        slots[offset] = Keys.readWord(key, 0);
        slots[offset + 1] = Keys.readWord(key, Long.BYTES);
        slots[offset + 2] = node;
    }

    static void copySlot(long[] source, int sourceOffset, long[] target, int targetOffset) {
        target[targetOffset] = source[sourceOffset];
        target[targetOffset + 1] = source[sourceOffset + 1];
        target[targetOffset + 2] = source[sourceOffset + 2];
    }

    final int compareSlot(long[] slots, int offset, byte[] key, long firstWord, long secondWord) {
        int order = Keys.compareWords(slots[offset], slots[offset + 1], firstWord, secondWord);
        return order != 0 ? order : log.compareKey(getNode(slots, offset), key);
    }

    /** Returns whether the slot at {@code offset} is below another one with a different key. */
    final boolean isSlotBelow(long[] slots, int offset, long firstWord, long secondWord, long node) {
        if (slots[offset] != firstWord) {
            return Long.compareUnsigned(slots[offset], firstWord) < 0;
        }
        return slots[offset + 1] != secondWord
                ? Long.compareUnsigned(slots[offset + 1], secondWord) < 0
                : log.compareKeys(getNode(slots, offset), (int) node) < 0;
    }

    /** Returns the number of the sorted {@code slots} that are below {@code key}, or at it if {@code inclusive}. */
    final int countSlotsBelow(long[] slots, byte[] key, boolean inclusive) {
        long firstWord = Keys.readWord(key, 0);
        long secondWord = Keys.readWord(key, Long.BYTES);
        int low = 0;
        for (int high = slots.length / SLOT_LENGTH; low < high; ) {
            int middle = (low + high) >>> 1;
            if (compareSlot(slots, middle * SLOT_LENGTH, key, firstWord, secondWord) < (inclusive ? 1 : 0)) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** Returns the offset of the first slot in {@code [startOffset, endOffset)} whose key is in {@code [from, to)}, or {@code endOffset}. */
    final int findSlotInRange(long[] slots, int startOffset, int endOffset, byte[] from, byte @Nullable [] to) {
        long fromWord = Keys.readWord(from, 0);
        long toWord = to == null ? -1 : Keys.readWord(to, 0);
        for (int offset = startOffset; offset < endOffset; offset += SLOT_LENGTH) {
            // One predictable branch rejects the slots on both sides of a narrow range.
            if (Long.compareUnsigned(slots[offset] - fromWord, toWord - fromWord) <= 0
                    && compareSlot(slots, offset, from, fromWord, Keys.readWord(from, Long.BYTES)) >= 0
                    && (to == null || compareSlot(slots, offset, to, toWord, Keys.readWord(to, Long.BYTES)) < 0)) {
                return offset;
            }
        }
        return endOffset;
    }

    /** An insertion sort, for few or nearly sorted slots. */
    final void sortFewSlots(long[] slots, int startOffset, int endOffset) {
        for (int offset = startOffset + SLOT_LENGTH; offset < endOffset; offset += SLOT_LENGTH) {
            long firstWord = slots[offset];
            long secondWord = slots[offset + 1];
            long node = slots[offset + 2];
            int target = offset;
            for (;
                    target > startOffset && !isSlotBelow(slots, target - SLOT_LENGTH, firstWord, secondWord, node);
                    target -= SLOT_LENGTH) {
                copySlot(slots, target - SLOT_LENGTH, slots, target);
            }
            slots[target] = firstWord;
            slots[target + 1] = secondWord;
            slots[target + 2] = node;
        }
    }
}
