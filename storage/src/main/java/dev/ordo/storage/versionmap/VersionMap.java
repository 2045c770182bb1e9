package dev.ordo.storage.versionmap;

import static dev.ordo.storage.versionmap.EntryLog.NO_ENTRY;

import com.google.common.collect.AbstractIterator;
import com.google.common.primitives.Bytes;
import dev.ordo.storage.RowWrite;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The versions of keys: an {@link EntryLog}, a hash index for single keys and an ordered index for ranges. One thread
 * writes, at seqnos that never decrease for a key; readers take no lock.
 */
public final class VersionMap {
    /** About what both indexes take of the heap for each key. */
    public static final int INDEX_BYTES_PER_KEY = 56;

    private static final int MIN_HASH_CAPACITY = 64;

    private final EntryLog log;
    private final OrderedIndex orderedIndex;
    private volatile HashIndex hashIndex;
    private int keyCount;

    public VersionMap(OrderedIndex orderedIndex, int expectedKeyCount) {
        this.log = orderedIndex.log;
        this.orderedIndex = orderedIndex;
        this.hashIndex = new HashIndex(Math.max(MIN_HASH_CAPACITY, expectedKeyCount + expectedKeyCount / 2), null);
    }

    /** For the writer, and for others after its last write. */
    public int getKeyCount() {
        return keyCount;
    }

    /** Adds a version for each write of {@code group}, in order. */
    public void putAll(WriteGroup group) {
        HashIndex table = hashIndex;
        int sum = 0;
        for (int index = 0; index < group.count; index++) {
            sum += table.prefetchSlot(group.hashes[index]);
        }
        group.consumePrefetched(sum);
        for (int index = 0; index < group.count; index++) {
            byte[] key = group.keys[index];
            int node = table.findNode(log, key, group.hashes[index]);
            if (node != NO_ENTRY) {
                log.appendVersion(node, key, group.seqnos[index], group.values[index]);
                group.newNodes[index] = NO_ENTRY;
                continue;
            }
            group.newNodes[index] = log.appendEntry(key, group.seqnos[index], group.values[index], NO_ENTRY);
            if (table.isFull()) {
                hashIndex = table = table.createSuccessor();
            }
            table.addNode(group.newNodes[index], group.hashes[index]);
            keyCount++;
        }
        orderedIndex.addNodes(group);
    }

    /** Loads the slot of {@code hash} into the CPU caches. The caller uses the result, so that the loads are not removed. */
    public int prefetchSlot(long hash) {
        return hashIndex.prefetchSlot(hash);
    }

    /** Returns the newest entry of {@code key} at or before {@code seqno}, or {@link EntryLog#NO_ENTRY}. */
    public int findVersion(byte[] key, long hash, long seqno) {
        int node = hashIndex.findNode(log, key, hash);
        return node == NO_ENTRY ? NO_ENTRY : log.findVersion(node, seqno);
    }

    /** Supplies the nodes in {@code [from, to)}, where null is above all keys, and then {@link EntryLog#NO_ENTRY}. */
    public IntSupplier openCursor(byte[] from, byte @Nullable [] to, boolean reverse) {
        return orderedIndex.openCursor(from, to, reverse);
    }

    /** Returns each key's last write after {@code previousSeqno} and up to {@code seqno}, in key order. */
    public Iterable<RowWrite> iterateWrites(long previousSeqno, long seqno) {
        return () -> new AbstractIterator<>() {
            private final IntSupplier cursor = openCursor(new byte[0], null, false);
            private final int[] nodes = new int[WriteGroup.CAPACITY];
            private int nodeCount;
            private int index;

            @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the loads of the prefetch.
            private int prefetchSum;

            @Override
            protected @Nullable RowWrite computeNext() {
                while (index < nodeCount || readNodes()) {
                    int entry = log.findVersion(nodes[index++], seqno);
                    if (entry != NO_ENTRY && log.readSeqno(entry) > previousSeqno) {
                        return log.isFragment(entry)
                                ? new RowWrite(
                                        log.readKey(entry),
                                        log.readSeqno(entry),
                                        Bytes.concat(log.readFragments(entry, previousSeqno)
                                                .toArray(byte[][]::new)),
                                        true)
                                : log.readWrite(entry);
                    }
                }
                return endOfData();
            }

            private boolean readNodes() {
                index = 0;
                nodeCount = 0;
                while (nodeCount < nodes.length && (nodes[nodeCount] = cursor.getAsInt()) != NO_ENTRY) {
                    nodeCount++;
                }
                int sum = 0;
                for (int nodeIndex = 0; nodeIndex < nodeCount; nodeIndex++) {
                    sum += log.prefetchEntry(nodes[nodeIndex]);
                }
                prefetchSum = sum;
                return nodeCount > 0;
            }
        };
    }
}
