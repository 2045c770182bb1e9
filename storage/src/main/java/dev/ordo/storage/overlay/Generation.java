package dev.ordo.storage.overlay;

import dev.ordo.storage.HeapPadding;
import dev.ordo.storage.Keys;
import dev.ordo.storage.RangeDeletion;
import dev.ordo.storage.VersionedValue;
import java.lang.invoke.ConstantBootstraps;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The writes of consecutive entries: a sorted, indexed list for ranges and a hash table for single keys, over the same nodes.
 * One thread writes; readers take no lock. A key has at most one version per entry, so a hot row's chain is bounded by
 * the generation's lifetime.
 */
public final class Generation {
    private static final int NODE_OVERHEAD_BYTES = 112;
    private static final int VERSION_OVERHEAD_BYTES = 72;
    // Release stores, unlike volatile ones, do not make the writer wait for its cache misses.
    private static final VarHandle NEXT = findNodeField("next", Node.class);
    private static final VarHandle NEWEST = findNodeField("newest", Version.class);

    /** One version of a row, newest first. A null row is a deletion. */
    public record Version(
            long seqno,
            @Nullable VersionedValue row,
            @Nullable Version older) {}

    /** A key and its versions. */
    public static sealed class Node {
        public final byte[] key;
        public final long hash;
        /** The first 16 bytes of the key, which decide most comparisons without loading it. */
        public final long firstWord;

        public final long secondWord;

        @SuppressWarnings("UnusedVariable") // Read through NEWEST.
        private @Nullable Version newest;

        private @Nullable Node next;

        private Node(byte[] key, long hash, @Nullable Version version) {
            this.key = key;
            this.hash = hash;
            this.firstWord = Keys.readWord(key, 0);
            this.secondWord = Keys.readWord(key, Long.BYTES);
            this.newest = version;
        }

        public Version getNewest() {
            Version version = (Version) NEWEST.getAcquire(this);
            return version != null ? version : ((StagedNode) this).createVersion();
        }

        public @Nullable Node getNext() {
            return (Node) NEXT.getAcquire(this);
        }

        /** Makes the new {@code node} this one's successor. */
        void link(Node node) {
            node.next = next;
            NEXT.setRelease(this, node);
        }

        /** Returns the newest version at or before {@code seqno}. */
        public @Nullable Version findVersion(long seqno) {
            Version version = getNewest();
            while (version != null && version.seqno() > seqno) {
                version = version.older();
            }
            return version;
        }

        boolean isBelow(byte[] otherKey, long otherFirstWord, long otherSecondWord) {
            int order = Keys.compareWords(firstWord, secondWord, otherFirstWord, otherSecondWord);
            return order == 0 ? Keys.isBelow(key, otherKey) : order < 0;
        }
    }

    /** A node whose first version gets its seqno later, together with all others of its generation. */
    private final class StagedNode extends Node {
        private byte @Nullable [] value;

        StagedNode(byte[] key, long hash) {
            super(key, hash, null);
        }

        Version createVersion() {
            return new Version(stagedSeqno, value == null ? null : new VersionedValue(value, stagedSeqno), null);
        }
    }

    private static final AtomicLong NEXT_ID = new AtomicLong();

    public final long id = NEXT_ID.getAndIncrement();
    /** This generation holds the entries after this seqno. It does not change once readers have the generation. */
    public long previousSeqno;

    private long stagedSeqno;
    /** Staged nodes are not in the hash table, because growing it to a million nodes pauses the writer for 100 ms. */
    private int stagedNodeCount;

    private final Node head = new Node(new byte[0], 0, new Version(0, null, null));
    private final NodeIndex nodeIndex = new NodeIndex(head);
    private volatile NodeTable table;
    /** They hide rows of older generations and of RocksDB. This generation's own rows get point deletions. */
    private volatile List<RangeDeletion> rangeDeletions = List.of();

    // The remaining fields belong to the writer until it hands the sealed generation over.
    private int nodeCount;
    private long sizeBytes;
    private long lastSeqno = Long.MAX_VALUE;

    public Generation(long previousSeqno, int expectedNodeCount) {
        this.previousSeqno = previousSeqno;
        this.table = new NodeTable(Integer.highestOneBit(Math.clamp(expectedNodeCount * 3L / 2, 16, 1 << 18)) * 4);
    }

    private static VarHandle findNodeField(String name, Class<?> type) {
        return ConstantBootstraps.fieldVarHandle(MethodHandles.lookup(), name, VarHandle.class, Node.class, type);
    }

    /** Ends the generation with the entry at {@code seqno}. */
    public void seal(long seqno) {
        lastSeqno = seqno;
    }

    /** Returns the last entry's seqno, or {@code Long.MAX_VALUE} before the generation is sealed. */
    public long getLastSeqno() {
        return lastSeqno;
    }

    public int getNodeCount() {
        return nodeCount;
    }

    public long getSizeBytes() {
        return sizeBytes;
    }

    public List<RangeDeletion> getRangeDeletions() {
        return rangeDeletions;
    }

    /** Writes {@code row} at {@code seqno}; null deletes. */
    public void put(byte[] key, long hash, long seqno, @Nullable VersionedValue row) {
        sizeBytes += VERSION_OVERHEAD_BYTES
                + (row == null ? 0 : row.value().length + HeapPadding.estimateBytes(row.value().length));
        Node node = findNode(key, hash);
        if (node == null) {
            insertNode(new Node(key, hash, new Version(seqno, row, null)));
        } else {
            addVersion(node, seqno, row);
        }
    }

    /** Adds a write, where a null value deletes, to a generation that has only staged writes and no readers. */
    public void stageWrite(byte[] key, byte @Nullable [] value) {
        sizeBytes +=
                VERSION_OVERHEAD_BYTES + (value == null ? 0 : value.length + HeapPadding.estimateBytes(value.length));
        long hash = Keys.computeHash(key);
        StagedNode node = (StagedNode) findNode(key, hash);
        if (node == null) {
            node = new StagedNode(key, hash);
            linkNode(node);
            stagedNodeCount++;
        }
        node.value = value;
    }

    /** Gives the staged writes {@code seqno}, and adds the rest of {@code active}, so that this generation can replace it. */
    public void takeOver(Generation active, long seqno) {
        stagedSeqno = seqno;
        previousSeqno = active.previousSeqno;
        rangeDeletions = active.rangeDeletions;
        table = new NodeTable(active.table.getSlotCount());
        long totalBytes = sizeBytes + active.sizeBytes;
        for (Node node : active.getSealedNodes()) {
            if (findNode(node.key, node.hash) == null) {
                insertNode(new Node(node.key, node.hash, node.getNewest()));
            }
        }
        sizeBytes = totalBytes;
    }

    public void deleteRange(RangeDeletion deletion) {
        for (Node node = findCeiling(deletion.from());
                node != null && Keys.isBelow(node.key, deletion.to());
                node = node.getNext()) {
            addVersion(node, deletion.seqno(), null);
        }
        rangeDeletions =
                Stream.concat(rangeDeletions.stream(), Stream.of(deletion)).toList();
        sizeBytes += NODE_OVERHEAD_BYTES + deletion.from().length + deletion.to().length;
    }

    /** Returns whether a range deletion at or before {@code seqno} hides {@code key} in the older layers. */
    public boolean hidesOlderRow(byte[] key, long seqno) {
        List<RangeDeletion> deletions = rangeDeletions;
        for (int index = 0; index < deletions.size(); index++) {
            RangeDeletion deletion = deletions.get(index);
            if (deletion.seqno() <= seqno && deletion.contains(key)) {
                return true;
            }
        }
        return false;
    }

    public @Nullable Node findNode(byte[] key, long hash) {
        Node node = table.find(key, hash);
        if (node != null || stagedNodeCount == 0) {
            return node;
        }
        Node ceiling = findCeiling(key);
        return ceiling != null && Arrays.equals(ceiling.key, key) ? ceiling : null;
    }

    /** Returns the nodes in key order. The generation gets no further writes. */
    public Iterable<Node> getSealedNodes() {
        return nodeIndex.getNodes();
    }

    /** Returns the first node at or above {@code key}. */
    public @Nullable Node findCeiling(byte[] key) {
        long firstWord = Keys.readWord(key, 0);
        long secondWord = Keys.readWord(key, Long.BYTES);
        Node node = nodeIndex.findHint(key, firstWord, secondWord).getNext();
        while (node != null && node.isBelow(key, firstWord, secondWord)) {
            node = node.getNext();
        }
        return node;
    }

    /** Returns the last node below {@code key}, or the last of all if {@code key} is null. */
    @SuppressWarnings("ReferenceEquality")
    public // The head is a sentinel.
    @Nullable Node findLower(byte @Nullable [] key) {
        Node node = key == null ? findLast() : findPredecessor(key);
        return node == head ? null : node;
    }

    private Node findLast() {
        Node node = nodeIndex.findHint(new byte[0], -1, -1);
        for (Node next; (next = node.getNext()) != null; ) {
            node = next;
        }
        return node;
    }

    private Node findPredecessor(byte[] key) {
        long firstWord = Keys.readWord(key, 0);
        long secondWord = Keys.readWord(key, Long.BYTES);
        Node node = nodeIndex.findHint(key, firstWord, secondWord);
        for (Node next; (next = node.getNext()) != null && next.isBelow(key, firstWord, secondWord); ) {
            node = next;
        }
        return node;
    }

    private static void addVersion(Node node, long seqno, @Nullable VersionedValue row) {
        Version newest = node.getNewest();
        NEWEST.setRelease(node, new Version(seqno, row, newest.seqno() == seqno ? newest.older() : newest));
    }

    private void linkNode(Node node) {
        nodeIndex.insert(node);
        sizeBytes += NODE_OVERHEAD_BYTES + node.key.length;
        nodeCount++;
    }

    private void insertNode(Node node) {
        linkNode(node);
        NodeTable current = table;
        if ((nodeCount - stagedNodeCount) * 2 > current.getSlotCount()) {
            table = current = current.createLargerCopy();
        }
        current.add(node);
    }
}
