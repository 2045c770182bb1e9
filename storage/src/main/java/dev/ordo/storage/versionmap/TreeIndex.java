package dev.ordo.storage.versionmap;

import dev.ordo.storage.Keys;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A B+ tree, for a writer whose groups are sorted.
 *
 * <p>A leaf is an array of its
 * end offset and unsorted slots. An insertion only appends to it, and a reader sorts the few slots that it needs. A full
 * leaf is replaced by two new ones, and its parent by a copy. A reader of a replaced part thus still finds every node that
 * was inserted before it began.
 */
public final class TreeIndex extends OrderedIndex {
    static final int FIRST_SLOT_OFFSET = 1;

    private static final VarHandle LONGS = MethodHandles.arrayElementVarHandle(long[].class);
    private static final VarHandle CHILDREN = MethodHandles.arrayElementVarHandle(Object[].class);

    private static final int LEAF_SLOT_COUNT = 32;

    private static final int LEAF_LENGTH = FIRST_SLOT_OFFSET + LEAF_SLOT_COUNT * SLOT_LENGTH;
    private static final int MAX_CHILD_COUNT = 64;

    /** The children are leaves at {@code height} 1, and otherwise branches. The separator at index i is the least key of the child at index i + 1. */
    record Branch(int height, long[] separators, Object[] children) {
        Object getChild(int index) {
            return CHILDREN.getAcquire(children, index);
        }
    }

    /** Untyped, because a cast would load each leaf before the prefetch. */
    private final Object[] groupLeaves = new Object[WriteGroup.CAPACITY];

    private final long[] splitBuffer = new long[LEAF_SLOT_COUNT * SLOT_LENGTH];
    private volatile Branch root = new Branch(1, NO_SLOTS, new Object[] {createLeaf(NO_SLOTS, 0, 0)});

    public TreeIndex(EntryLog log) {
        super(log);
    }

    Branch getRoot() {
        return root;
    }

    /** Returns the offset after the last slot of {@code leaf}. */
    static int getEndOffset(long[] leaf) {
        return (int) (long) LONGS.getAcquire(leaf, 0);
    }

    /** Adds the nodes in three passes, so that the cache misses of their leaves overlap. */
    @Override
    void addNodes(WriteGroup group) {
        findLeaves(group);
        int sum = 0;
        for (int index = 0; index < group.count; index++) {
            long[] leaf = (long[]) groupLeaves[index];
            sum += leaf.length == 0 ? 0 : (int) leaf[Math.min(LEAF_LENGTH - 1, (int) leaf[0] + 2)];
        }
        group.consumePrefetched(sum);
        for (int index = 0; index < group.count; index++) {
            long[] leaf = (long[]) groupLeaves[index];
            if (leaf.length > 0) {
                // A leaf that was split meanwhile has stayed full.
                addNode(
                        leaf[0] == LEAF_LENGTH ? findLeaf(group.keys[index]) : leaf,
                        group.keys[index],
                        group.newNodes[index]);
            }
        }
    }

    private void findLeaves(WriteGroup group) {
        Object leaf = NO_SLOTS;
        // The separator above that leaf, if it has one.
        long[] separators = NO_SLOTS;
        int separatorOffset = 0;
        for (int index = 0; index < group.count; index++) {
            byte[] key = group.keys[index];
            boolean isNew = group.newNodes[index] != EntryLog.NO_ENTRY;
            if (isNew
                    && (separators.length == 0
                            || compareSlot(
                                            separators,
                                            separatorOffset,
                                            key,
                                            Keys.readWord(key, 0),
                                            Keys.readWord(key, Long.BYTES))
                                    <= 0)) {
                separators = NO_SLOTS;
                leaf = root;
                for (int height = root.height(); height > 0; height--) {
                    Branch branch = (Branch) leaf;
                    int childIndex = countSlotsBelow(branch.separators(), key, true);
                    if (childIndex * SLOT_LENGTH < branch.separators().length) {
                        separators = branch.separators();
                        separatorOffset = childIndex * SLOT_LENGTH;
                    }
                    leaf = branch.children()[childIndex];
                }
            }
            groupLeaves[index] = isNew ? leaf : NO_SLOTS;
        }
    }

    private long[] findLeaf(byte[] key) {
        Object child = root;
        while (child instanceof Branch branch) {
            child = branch.children()[countSlotsBelow(branch.separators(), key, true)];
        }
        return (long[]) child;
    }

    private void addNode(long[] leaf, byte[] key, int node) {
        int offset = (int) leaf[0];
        writeSlot(leaf, offset, key, node);
        LONGS.setRelease(leaf, 0, (long) offset + SLOT_LENGTH);
        if (offset + SLOT_LENGTH == LEAF_LENGTH) {
            Branch replacement = splitLeafBelow(root, key);
            if (replacement != null) {
                root = replacement.children().length > MAX_CHILD_COUNT ? splitBranch(replacement) : replacement;
            }
        }
    }

    @Override
    IntSupplier openCursor(byte[] from, byte @Nullable [] to, boolean reverse) {
        return new TreeIndexCursor(this, from, to, reverse);
    }

    /** Splits the full leaf of {@code key}. Returns the copy that must replace {@code branch}, or null if it stays. */
    private @Nullable Branch splitLeafBelow(Branch branch, byte[] key) {
        int index = countSlotsBelow(branch.separators(), key, true);
        if (!(branch.children()[index] instanceof Branch child)) {
            return replaceChild(branch, index, splitLeaf((long[]) branch.children()[index]));
        }
        Branch replacement = splitLeafBelow(child, key);
        if (replacement != null && replacement.children().length > MAX_CHILD_COUNT) {
            return replaceChild(branch, index, splitBranch(replacement));
        }
        if (replacement != null) {
            CHILDREN.setRelease(branch.children(), index, replacement);
        }
        return null;
    }

    /** Returns a branch of two leaves. After an ascending insertion the lower one is nearly full. */
    private Branch splitLeaf(long[] leaf) {
        long[] slots = splitBuffer;
        System.arraycopy(leaf, FIRST_SLOT_OFFSET, slots, 0, slots.length);
        sortFewSlots(slots, 0, slots.length);
        boolean isAscending = slots[slots.length - 1] == leaf[LEAF_LENGTH - 1];
        int offset = (isAscending ? LEAF_SLOT_COUNT * 7 / 8 : LEAF_SLOT_COUNT / 2) * SLOT_LENGTH;
        return new Branch(1, Arrays.copyOfRange(slots, offset, offset + SLOT_LENGTH), new Object[] {
            createLeaf(slots, 0, offset), createLeaf(slots, offset, slots.length)
        });
    }

    private static long[] createLeaf(long[] slots, int startOffset, int endOffset) {
        long[] leaf = new long[LEAF_LENGTH];
        leaf[0] = FIRST_SLOT_OFFSET + (long) endOffset - startOffset;
        System.arraycopy(slots, startOffset, leaf, FIRST_SLOT_OFFSET, endOffset - startOffset);
        return leaf;
    }

    /** Returns a branch of the two halves of {@code branch}. */
    private static Branch splitBranch(Branch branch) {
        long[] separators = branch.separators();
        Object[] children = branch.children();
        int middle = children.length / 2;
        int offset = (middle - 1) * SLOT_LENGTH;
        Branch lower = new Branch(branch.height(), Arrays.copyOf(separators, offset), Arrays.copyOf(children, middle));
        Branch upper = new Branch(
                branch.height(),
                Arrays.copyOfRange(separators, offset + SLOT_LENGTH, separators.length),
                Arrays.copyOfRange(children, middle, children.length));
        return new Branch(
                branch.height() + 1,
                Arrays.copyOfRange(separators, offset, offset + SLOT_LENGTH),
                new Object[] {lower, upper});
    }

    /** Returns a copy of {@code branch} in which the two children of {@code halves} replace the one at {@code index}. */
    private static Branch replaceChild(Branch branch, int index, Branch halves) {
        int offset = index * SLOT_LENGTH;
        long[] separators = Arrays.copyOf(branch.separators(), branch.separators().length + SLOT_LENGTH);
        System.arraycopy(
                branch.separators(), offset, separators, offset + SLOT_LENGTH, branch.separators().length - offset);
        System.arraycopy(halves.separators(), 0, separators, offset, SLOT_LENGTH);
        Object[] children = new Object[branch.children().length + 1];
        System.arraycopy(branch.children(), 0, children, 0, index);
        System.arraycopy(halves.children(), 0, children, index, 2);
        System.arraycopy(branch.children(), index + 1, children, index + 2, children.length - index - 2);
        return new Branch(branch.height(), separators, children);
    }
}
