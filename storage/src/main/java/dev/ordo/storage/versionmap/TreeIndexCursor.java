package dev.ordo.storage.versionmap;

import static dev.ordo.storage.versionmap.OrderedIndex.NO_SLOTS;
import static dev.ordo.storage.versionmap.OrderedIndex.SLOT_LENGTH;
import static dev.ordo.storage.versionmap.TreeIndex.FIRST_SLOT_OFFSET;

import java.util.Arrays;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** Supplies the nodes of a key range in a {@link TreeIndex}. */
final class TreeIndexCursor implements IntSupplier {

    private final TreeIndex index;
    private final boolean reverse;

    /** With {@code to}, the range that remains after the current leaf. */
    private byte[] from;

    private byte @Nullable [] to;
    private boolean hasNextLeaf = true;

    /** The current leaf's slots in the range, sorted. Those in {@code [startOffset, endOffset)} remain. */
    private long[] slots = NO_SLOTS;

    private int startOffset;
    private int endOffset;

    TreeIndexCursor(TreeIndex index, byte[] from, byte @Nullable [] to, boolean reverse) {
        this.index = index;
        this.from = from;
        this.to = to;
        this.reverse = reverse;
    }

    @Override
    public int getAsInt() {
        while (startOffset == endOffset) {
            if (!hasNextLeaf) {
                return EntryLog.NO_ENTRY;
            }
            enterLeaf();
        }
        if (reverse) {
            endOffset -= SLOT_LENGTH;
            return OrderedIndex.getNode(slots, endOffset);
        }
        startOffset += SLOT_LENGTH;
        return OrderedIndex.getNode(slots, startOffset - SLOT_LENGTH);
    }

    private void enterLeaf() {
        byte[] start = reverse ? to : from;
        // The separator between this leaf and the next one in the cursor's direction.
        long[] separators = NO_SLOTS;
        int separatorOffset = 0;
        Object child = index.getRoot();
        while (child instanceof TreeIndex.Branch branch) {
            int childIndex = start == null
                    ? branch.children().length - 1
                    : index.countSlotsBelow(branch.separators(), start, !reverse);
            int offset = (reverse ? childIndex - 1 : childIndex) * SLOT_LENGTH;
            if (offset >= 0 && offset < branch.separators().length) {
                separators = branch.separators();
                separatorOffset = offset;
            }
            child = branch.getChild(childIndex);
        }
        selectSlots((long[]) child);
        hasNextLeaf = separators.length > 0
                && index.findSlotInRange(separators, separatorOffset, separatorOffset + 1, from, to) == separatorOffset;
        if (hasNextLeaf) {
            byte[] separator = index.log.readKey(OrderedIndex.getNode(separators, separatorOffset));
            from = reverse ? from : separator;
            to = reverse ? separator : to;
        }
    }

    private void selectSlots(long[] leaf) {
        startOffset = 0;
        endOffset = 0;
        int leafEnd = TreeIndex.getEndOffset(leaf);
        for (int offset = FIRST_SLOT_OFFSET;
                (offset = index.findSlotInRange(leaf, offset, leafEnd, from, to)) < leafEnd;
                offset += SLOT_LENGTH) {
            if (endOffset == slots.length) {
                slots = Arrays.copyOf(slots, 4 * endOffset + 2 * SLOT_LENGTH);
            }
            OrderedIndex.copySlot(leaf, offset, slots, endOffset);
            endOffset += SLOT_LENGTH;
        }
        index.sortFewSlots(slots, 0, endOffset);
    }
}
