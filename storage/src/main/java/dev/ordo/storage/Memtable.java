package dev.ordo.storage;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * The readable copy of the generations that RocksDB has not yet flushed: a skip list and a Bloom filter in native
 * memory. One thread appends; readers take no lock.
 *
 * <p>Nodes and versions are referred to by the index of a 4-byte word, and 0 is none. A node is its newest version, the
 * key's length and the key; its successors precede it, from the highest level down. A version is the next older one,
 * the value's length (-1 for a deletion), the sequence number, the writer's seqno and the value.
 */
final class Memtable implements SortedRun, AutoCloseable {
    private static final VarHandle WORD = JAVA_INT.varHandle();
    private static final int MAX_HEIGHT = 12;
    private static final int HEAD = MAX_HEIGHT;
    private static final int KEY_OFFSET = 8;
    private static final int SEQUENCE_NUMBER_OFFSET = 8;
    private static final int SEQNO_OFFSET = 16;
    private static final int VALUE_OFFSET = 24;
    private static final int BYTES_PER_FILTER_WORD = 512;

    private final MemorySegment memory;
    private final long capacity;
    private final MemorySegment filter;
    private final long filterWordCount;

    // The remaining fields belong to the writer.
    private final List<RangeTombstones.Tombstone> tombstones = new ArrayList<>();
    private final SplittableRandom random = new SplittableRandom();
    private int wordCount = HEAD;
    private volatile long residentBytes;
    private long lastSeqno;

    Memtable(long minBytes) {
        filterWordCount = Math.ceilDiv(minBytes + getOffset(HEAD), BYTES_PER_FILTER_WORD);
        capacity = filterWordCount * BYTES_PER_FILTER_WORD;
        memory = NativeMemory.allocateHugePages(capacity + filterWordCount * Long.BYTES);
        filter = memory.asSlice(capacity, filterWordCount * Long.BYTES);
        NativeFunctions.clearMemory(filter);
        prefaultMemory(0);
    }

    /** Creates a read-only memtable over {@code copy}, which holds the {@link #getContent()} of {@code original}. */
    Memtable(Memtable original, MemorySegment copy) {
        filterWordCount = original.filterWordCount;
        capacity = 0;
        filter = copy.asSlice(0, original.filter.byteSize());
        memory = copy.asSlice(filter.byteSize());
    }

    List<MemorySegment> getContent() {
        return List.of(filter, memory.asSlice(0, getOffset(wordCount)));
    }

    /** A generation takes less memory here than on the heap. */
    boolean hasRoomFor(Generation generation) {
        return getOffset(wordCount) + generation.getSizeBytes() <= capacity;
    }

    long getResidentBytes() {
        return residentBytes + filter.byteSize();
    }

    long getLastSeqno() {
        return lastSeqno;
    }

    List<RangeTombstones.Tombstone> getTombstones() {
        return tombstones;
    }

    /** Adds {@code generation} at a {@code sequenceNumber} that only snapshots after its RocksDB write reach. */
    void addGeneration(Generation generation, long sequenceNumber) {
        prefaultMemory(generation.getSizeBytes());
        lastSeqno = generation.getLastSeqno();
        for (RangeDeletion deletion : generation.getRangeDeletions()) {
            tombstones.add(new RangeTombstones.Tombstone(deletion.from(), deletion.to(), sequenceNumber));
        }
        int[] predecessors = createPredecessors();
        for (Generation.Node source = generation.getFirst(); source != null; source = source.getNext()) {
            addEntry(
                    predecessors, source.key, sequenceNumber, source.getNewest().row());
        }
    }

    /** Adds every version of the rows of {@code generation}, with its seqno in place of a sequence number. */
    void addAllVersions(Generation generation) {
        prefaultMemory(generation.getSizeBytes());
        int[] predecessors = createPredecessors();
        Deque<Generation.Version> versions = new ArrayDeque<>();
        for (Generation.Node source = generation.getFirst(); source != null; source = source.getNext()) {
            for (Generation.Version version = source.getNewest(); version != null; version = version.older()) {
                versions.push(version);
            }
            while (!versions.isEmpty()) {
                Generation.Version oldest = versions.pop();
                addEntry(predecessors, source.key, oldest.seqno(), oldest.row());
            }
        }
    }

    private static int[] createPredecessors() {
        int[] predecessors = new int[MAX_HEIGHT];
        Arrays.fill(predecessors, HEAD);
        return predecessors;
    }

    private void addEntry(int[] predecessors, byte[] key, long sequenceNumber, @Nullable VersionedValue row) {
        advancePredecessors(predecessors, key);
        int node = getNext(predecessors[0], 0);
        if (node != 0 && compareKey(node, key) == 0) {
            WORD.setRelease(memory, getOffset(node), addVersion(readWord(node), sequenceNumber, row));
        } else {
            insertNode(predecessors, key, sequenceNumber, row);
        }
    }

    private void prefaultMemory(long sizeBytes) {
        long startOffset = residentBytes;
        long endOffset = getOffset(wordCount) + sizeBytes;
        if (startOffset < endOffset) {
            NativeFunctions.clearMemory(memory.asSlice(startOffset, endOffset - startOffset));
            residentBytes = endOffset;
        }
    }

    /** Moves each level's predecessor from a lower key up to {@code key}. The cost grows with the distance alone. */
    private void advancePredecessors(int[] predecessors, byte[] key) {
        int height = 0;
        while (height < MAX_HEIGHT && isBelow(getNext(predecessors[height], height), key)) {
            height++;
        }
        for (int level = height - 1; level >= 0; level--) {
            predecessors[level] = skipBelow(predecessors[Math.min(level + 1, height - 1)], level, key);
        }
    }

    private void insertNode(int[] predecessors, byte[] key, long sequenceNumber, @Nullable VersionedValue row) {
        int height = Math.min(MAX_HEIGHT, 1 + Integer.numberOfTrailingZeros(random.nextInt()) / 2);
        wordCount += height;
        int node = allocate(KEY_OFFSET + key.length);
        memory.setAtIndex(JAVA_INT, node, addVersion(0, sequenceNumber, row));
        memory.setAtIndex(JAVA_INT, node + 1L, key.length);
        MemorySegment.copy(key, 0, memory, JAVA_BYTE, getOffset(node) + KEY_OFFSET, key.length);
        long hash = NativeFunctions.computeFilterHash(key);
        long filterIndex = Math.unsignedMultiplyHigh(hash, filterWordCount);
        filter.setAtIndex(JAVA_LONG, filterIndex, filter.getAtIndex(JAVA_LONG, filterIndex) | getFilterBits(hash));
        for (int level = 0; level < height; level++) {
            memory.setAtIndex(JAVA_INT, node - 1L - level, getNext(predecessors[level], level));
            WORD.setRelease(memory, getOffset(predecessors[level] - 1 - level), node);
        }
    }

    private int addVersion(int older, long sequenceNumber, @Nullable VersionedValue row) {
        int version = allocate(VALUE_OFFSET + (row == null ? 0 : row.value().length));
        long offset = getOffset(version);
        memory.setAtIndex(JAVA_INT, version, older);
        memory.setAtIndex(JAVA_INT, version + 1L, row == null ? -1 : row.value().length);
        memory.set(JAVA_LONG_UNALIGNED, offset + SEQUENCE_NUMBER_OFFSET, sequenceNumber);
        if (row != null) {
            memory.set(JAVA_LONG_UNALIGNED, offset + SEQNO_OFFSET, row.seqno());
            MemorySegment.copy(row.value(), 0, memory, JAVA_BYTE, offset + VALUE_OFFSET, row.value().length);
        }
        return version;
    }

    private int allocate(int sizeBytes) {
        int index = wordCount;
        wordCount = Math.addExact(wordCount, Math.ceilDiv(sizeBytes, Integer.BYTES));
        return index;
    }

    private static long getFilterBits(long hash) {
        return 1L << hash | 1L << (hash >>> 6) | 1L << (hash >>> 12);
    }

    @Override
    public @Nullable Entry findEntry(byte[] key, long filterHash, long sequenceNumber, ReadMode mode) {
        long bits = getFilterBits(filterHash);
        if ((filter.getAtIndex(JAVA_LONG, Math.unsignedMultiplyHigh(filterHash, filterWordCount)) & bits) != bits) {
            return null;
        }
        int node = findCeiling(key);
        int version = node != 0 && compareKey(node, key) == 0 ? findVersion(node, sequenceNumber) : 0;
        return version == 0 ? null : new Entry(getSequenceNumber(version), getRow(version));
    }

    /** Returns the last node below {@code key}, where null is above all, or the head. */
    private int findLower(byte @Nullable [] key) {
        int node = HEAD;
        for (int level = MAX_HEIGHT - 1; level >= 0; level--) {
            node = skipBelow(node, level, key);
        }
        return node;
    }

    private int findCeiling(byte[] key) {
        int node = getNext(findLower(key), 0);
        // The writer may have inserted lower keys meanwhile.
        while (isBelow(node, key)) {
            node = getNext(node, 0);
        }
        return node;
    }

    private int skipBelow(int firstNode, int level, byte @Nullable [] key) {
        int node = firstNode;
        for (int next = getNext(node, level); isBelow(next, key); next = getNext(node, level)) {
            node = next;
        }
        return node;
    }

    private boolean isBelow(int node, byte @Nullable [] key) {
        return node != 0 && (key == null || compareKey(node, key) < 0);
    }

    private int compareKey(int node, byte[] key) {
        return Keys.compareStored(memory, getOffset(node) + KEY_OFFSET, readWord(node + 1), key, 0);
    }

    private int findVersion(int node, long sequenceNumber) {
        int version = (int) WORD.getAcquire(memory, getOffset(node));
        while (version != 0 && getSequenceNumber(version) > sequenceNumber) {
            version = readWord(version);
        }
        return version;
    }

    private int getNext(int node, int level) {
        return (int) WORD.getAcquire(memory, getOffset(node - 1 - level));
    }

    private long getSequenceNumber(int version) {
        return memory.get(JAVA_LONG_UNALIGNED, getOffset(version) + SEQUENCE_NUMBER_OFFSET);
    }

    private @Nullable VersionedValue getRow(int version) {
        int length = readWord(version + 1);
        long offset = getOffset(version);
        return length < 0
                ? null
                : new VersionedValue(
                        readBytes(offset + VALUE_OFFSET, length),
                        memory.get(JAVA_LONG_UNALIGNED, offset + SEQNO_OFFSET));
    }

    private byte[] readBytes(long offset, int length) {
        byte[] bytes = new byte[length];
        MemorySegment.copy(memory, JAVA_BYTE, offset, bytes, 0, length);
        return bytes;
    }

    private int readWord(int index) {
        return memory.get(JAVA_INT, getOffset(index));
    }

    private static long getOffset(int index) {
        return (long) index * Integer.BYTES;
    }

    @Override
    public EntryCursor openCursor(TreeCursor.Scan scan) {
        return new NodeCursor(scan);
    }

    /** No reader may use the memtable any longer. */
    @Override
    public void close() {
        NativeFunctions.freeMemory(memory);
    }

    /** Returns one entry for each key: the newest that the reader may see, or else one that is too new. */
    private final class NodeCursor implements EntryCursor {
        private final TreeCursor.Scan scan;
        private byte @Nullable [] key;
        private int node = HEAD;
        private int version;

        NodeCursor(TreeCursor.Scan scan) {
            this.scan = scan;
            this.key = scan.to();
        }

        @Override
        public byte @Nullable [] readNextKey() {
            if (scan.reverse()) {
                node = findLower(key);
            } else {
                node = node == HEAD ? findCeiling(scan.from()) : getNext(node, 0);
            }
            if (node == 0 || node == HEAD) {
                return null;
            }
            version = findVersion(node, scan.sequenceNumber());
            key = readBytes(getOffset(node) + KEY_OFFSET, readWord(node + 1));
            return key;
        }

        @Override
        public long readSequenceNumber() {
            return version == 0 ? Long.MAX_VALUE : getSequenceNumber(version);
        }

        @Override
        public @Nullable VersionedValue readRow() {
            return getRow(version);
        }
    }
}
