package dev.ordo.storage.overlay;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.ordo.storage.Keys;
import dev.ordo.storage.VersionedValue;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Finds positions in a generation's sorted list of nodes. It has two levels of sorted arrays that hold the keys' first
 * 16 bytes, so a search loads a third of the cache lines that a skip list would.
 *
 * <p>The one writer shifts the arrays in place, and readers take no lock. A reader may thus see them out of order. It
 * uses what it finds only as a hint: it checks that the node is below its key, and follows the list from there.
 */
final class NodeIndex {
    private static final int LEAF_CAPACITY = 64;

    /** Nodes in key order. In the root, they are the first nodes of the leaves. */
    private static final class Block {
        final long[] words;
        final Generation.@Nullable Node[] nodes;
        /** Empty in a leaf. */
        final @Nullable Block[] leaves;

        int count;
        /** Keeps the compiler from removing the loads of a prefetch. */
        @SuppressWarnings("UnusedVariable")
        int prefetchSum;

        Block(int capacity, boolean isRoot) {
            words = new long[2 * capacity];
            nodes = new Generation.Node[capacity];
            leaves = new Block[isRoot ? capacity : 0];
        }

        /** Returns the index of the last node below {@code key}, or 0. */
        int findLower(byte[] key, long firstWord, long secondWord) {
            int low = 1;
            int high = count - 1;
            while (low <= high) {
                int middle = (low + high) >>> 1;
                int order = Keys.compareWords(words[2 * middle], words[2 * middle + 1], firstWord, secondWord);
                Generation.Node node = order == 0 ? nodes[middle] : null;
                if (node == null ? order < 0 : Keys.isBelow(node.key, key)) {
                    low = middle + 1;
                } else {
                    high = middle - 1;
                }
            }
            return low - 1;
        }

        void insert(int index, Generation.Node node, @Nullable Block leaf) {
            copy(index, this, index + 1);
            words[2 * index] = node.firstWord;
            words[2 * index + 1] = node.secondWord;
            nodes[index] = node;
            if (leaf != null) {
                leaves[index] = leaf;
            }
            count++;
        }

        /** Copies the entries from {@code index} on. */
        void copy(int index, Block target, int targetIndex) {
            System.arraycopy(words, 2 * index, target.words, 2 * targetIndex, 2 * (count - index));
            System.arraycopy(nodes, index, target.nodes, targetIndex, count - index);
            if (leaves.length > 0) {
                System.arraycopy(leaves, index, target.leaves, targetIndex, count - index);
            }
        }
    }

    private final Generation.Node head;
    private volatile Block root = new Block(16, true);

    /** Creates the index of a list that begins with the sentinel {@code head}. */
    NodeIndex(Generation.Node head) {
        this.head = head;
        Block leaf = new Block(LEAF_CAPACITY, false);
        leaf.insert(0, head, null);
        root.insert(0, head, leaf);
    }

    /** Returns the head or a node below {@code key}; the last such node, unless the writer is inserting. */
    Generation.Node findHint(byte[] key, long firstWord, long secondWord) {
        Block currentRoot = root;
        for (int leafIndex = currentRoot.findLower(key, firstWord, secondWord); leafIndex >= 0; leafIndex--) {
            Block leaf = currentRoot.leaves[leafIndex];
            if (leaf == null) {
                continue;
            }
            for (int index = leaf.findLower(key, firstWord, secondWord); index >= 0; index--) {
                Generation.Node node = leaf.nodes[index];
                if (node != null && node.isBelow(key, firstWord, secondWord)) {
                    return node;
                }
            }
        }
        return head;
    }

    /** Returns all nodes in key order, without the head. The writer must have finished. */
    Iterable<Generation.Node> getNodes() {
        List<Block> leaves = Arrays.stream(root.leaves, 0, root.count)
                .map(Objects::requireNonNull)
                .toList();
        return Iterables.skip(Iterables.concat(Lists.transform(leaves, NodeIndex::prefetchNodes)), 1);
    }

    /** Loads a leaf's rows into the CPU caches. These misses overlap, unlike those of a walk along the list. */
    private static List<Generation.Node> prefetchNodes(Block leaf) {
        Generation.Node[] nodes = new Generation.Node[leaf.count];
        int sum = 0;
        for (int index = 0; index < nodes.length; index++) {
            nodes[index] = Objects.requireNonNull(leaf.nodes[index]);
            VersionedValue row = nodes[index].getNewest().row();
            sum += nodes[index].key.length + (row == null ? 0 : row.value().length);
        }
        leaf.prefetchSum = sum;
        return Arrays.asList(nodes);
    }

    /** Links {@code node}, whose key is new, into the list and adds it to the index. */
    void insert(Generation.Node node) {
        Block currentRoot = root;
        int leafIndex = currentRoot.findLower(node.key, node.firstWord, node.secondWord);
        Block leaf = Objects.requireNonNull(currentRoot.leaves[leafIndex]);
        int index = leaf.findLower(node.key, node.firstWord, node.secondWord);
        Objects.requireNonNull(leaf.nodes[index]).link(node);
        // A reader that finds the node in the arrays must see its successor.
        VarHandle.storeStoreFence();
        leaf.insert(index + 1, node, null);
        if (leaf.count == LEAF_CAPACITY) {
            splitLeaf(leafIndex, leaf);
        }
    }

    private void splitLeaf(int leafIndex, Block leaf) {
        Block upper = new Block(LEAF_CAPACITY, false);
        leaf.copy(LEAF_CAPACITY / 2, upper, 0);
        upper.count = LEAF_CAPACITY / 2;
        Block currentRoot = root;
        if (currentRoot.count == currentRoot.nodes.length) {
            Block larger = new Block(4 * currentRoot.count, true);
            currentRoot.copy(0, larger, 0);
            larger.count = currentRoot.count;
            root = currentRoot = larger;
        }
        currentRoot.insert(leafIndex + 1, Objects.requireNonNull(upper.nodes[0]), upper);
        leaf.count = LEAF_CAPACITY / 2;
    }
}
