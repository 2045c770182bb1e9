package dev.ordo.storage.versionmap;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import org.jspecify.annotations.Nullable;

/**
 * An open-addressing hash table of the nodes in an {@link EntryLog}. One thread writes; readers take no lock. Most lookups
 * are for absent keys, and load only an array of one byte per slot. A full table is chained to a larger one, because a
 * rehash would pause the writer.
 */
final class HashIndex {
    private static final VarHandle TAGS = MethodHandles.arrayElementVarHandle(byte[].class);
    private static final int GROWTH_FACTOR = 4;

    /** Seven bits of each node's hash, and 0 for an empty slot. */
    private final byte[] tags;

    private final int[] nodes;
    private final @Nullable HashIndex previous;
    private int nodeCount;

    /** Creates a table for {@code capacity} nodes beyond those of {@code previous}. */
    HashIndex(int capacity, @Nullable HashIndex previous) {
        this.tags = new byte[2 * capacity];
        this.nodes = new int[2 * capacity];
        this.previous = previous;
    }

    /** Returns the node of {@code key}, or {@link EntryLog#NO_ENTRY}. */
    int findNode(EntryLog log, byte[] key, long hash) {
        byte expectedTag = getTag(hash);
        for (HashIndex table = this; table != null; table = table.previous) {
            byte tag;
            for (int slot = table.getFirstSlot(hash);
                    (tag = (byte) TAGS.getAcquire(table.tags, slot)) != 0;
                    slot = table.getNextSlot(slot)) {
                if (tag == expectedTag && log.compareKey(table.nodes[slot], key) == 0) {
                    return table.nodes[slot];
                }
            }
        }
        return EntryLog.NO_ENTRY;
    }

    /** Adds {@code node}, whose key is new. The table must not be full. */
    void addNode(int node, long hash) {
        int slot = getFirstSlot(hash);
        while (tags[slot] != 0) {
            slot = getNextSlot(slot);
        }
        nodes[slot] = node;
        TAGS.setRelease(tags, slot, getTag(hash));
        nodeCount++;
    }

    /** Loads the slot of {@code hash} into the CPU caches. The caller uses the result, so that the loads are not removed. */
    int prefetchSlot(long hash) {
        int slot = getFirstSlot(hash);
        return tags[slot] + nodes[slot];
    }

    boolean isFull() {
        return 2 * nodeCount == tags.length;
    }

    HashIndex createSuccessor() {
        return new HashIndex(GROWTH_FACTOR * nodeCount, this);
    }

    private int getFirstSlot(long hash) {
        return (int) (((hash >>> Integer.SIZE) * tags.length) >>> Integer.SIZE);
    }

    private int getNextSlot(int slot) {
        return slot + 1 == tags.length ? 0 : slot + 1;
    }

    private static byte getTag(long hash) {
        return (byte) (hash | 1);
    }
}
