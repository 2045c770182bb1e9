package dev.ordo.storage.overlay;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * An open-addressing hash table of a generation's nodes, of fixed capacity. One thread writes; readers take no lock.
 * Most lookups are for absent keys, and load only an array of one byte per slot, which stays in the CPU caches.
 */
final class NodeTable {
    private static final VarHandle TAGS = MethodHandles.arrayElementVarHandle(byte[].class);

    /** Seven bits of each node's hash, and 0 for an empty slot. */
    private final byte[] tags;

    private final Generation.Node[] nodes;

    /** Creates a table with {@code slotCount} slots, a power of two. */
    NodeTable(int slotCount) {
        tags = new byte[slotCount];
        nodes = new Generation.Node[slotCount];
    }

    int getSlotCount() {
        return tags.length;
    }

    Generation.@Nullable Node find(byte[] key, long hash) {
        byte expectedTag = getTag(hash);
        for (int slot = (int) hash & (tags.length - 1); ; slot = (slot + 1) & (tags.length - 1)) {
            byte tag = (byte) TAGS.getAcquire(tags, slot);
            if (tag == 0) {
                return null;
            }
            if (tag == expectedTag && nodes[slot].hash == hash && Arrays.equals(nodes[slot].key, key)) {
                return nodes[slot];
            }
        }
    }

    /** Adds {@code node}, whose key is new. An empty slot must remain. */
    void add(Generation.Node node) {
        int slot = (int) node.hash & (tags.length - 1);
        while (tags[slot] != 0) {
            slot = (slot + 1) & (tags.length - 1);
        }
        nodes[slot] = node;
        TAGS.setRelease(tags, slot, getTag(node.hash));
    }

    NodeTable createLargerCopy() {
        NodeTable larger = new NodeTable(4 * tags.length);
        for (int slot = 0; slot < tags.length; slot++) {
            if (tags[slot] != 0) {
                larger.add(nodes[slot]);
            }
        }
        return larger;
    }

    private static byte getTag(long hash) {
        return (byte) (hash >>> 56 | 1);
    }
}
