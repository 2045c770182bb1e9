package dev.ordo.storage.lsm;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.RangeDeletion;
import dev.ordo.storage.overlay.Generation;
import dev.ordo.storage.platform.NativeFunctions;
import dev.ordo.storage.platform.NativeMemory;
import dev.ordo.storage.table.RangeTombstones;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The readable copy of the generations that RocksDB has not yet flushed: their entries and a Bloom filter in native
 * memory, and an index on the heap. One thread appends; readers take no lock.
 */
final class Memtable implements SortedRun, AutoCloseable {
    private static final int BYTES_PER_FILTER_WORD = 512;
    /** The index of so many entries takes up to a 32nd of the heap. */
    private static final long MAX_ENTRY_COUNT =
            Runtime.getRuntime().maxMemory() / 32 / (MemtableIndex.SLOT_LENGTH * Long.BYTES);

    private final MemorySegment memory;
    private final long capacity;
    private final MemorySegment filter;
    private final long filterWordCount;
    private final EntryLog log;
    private volatile MemtableIndex index;
    private volatile long residentBytes;

    // The remaining fields belong to the writer.
    private final List<RangeTombstones.Tombstone> tombstones = new ArrayList<>();
    private long entryCount;
    private long lastSeqno;

    Memtable(long minBytes) {
        filterWordCount = Math.ceilDiv(minBytes, BYTES_PER_FILTER_WORD) + 1;
        capacity = filterWordCount * BYTES_PER_FILTER_WORD;
        memory = NativeMemory.allocateHugePages(capacity + filterWordCount * Long.BYTES);
        filter = memory.asSlice(capacity, filterWordCount * Long.BYTES);
        NativeFunctions.clearMemory(filter);
        log = new EntryLog(memory);
        index = new MemtableIndex(log);
    }

    boolean hasRoomFor(Generation generation) {
        return log.getSizeBytes() + generation.getSizeBytes() <= capacity && entryCount < MAX_ENTRY_COUNT;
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
        entryCount += generation.getNodeCount();
        for (RangeDeletion deletion : generation.getRangeDeletions()) {
            tombstones.add(new RangeTombstones.Tombstone(deletion.from(), deletion.to(), sequenceNumber));
        }
        long[] slots = new long[generation.getNodeCount() * MemtableIndex.SLOT_LENGTH];
        long[] hashes = new long[generation.getNodeCount()];
        int count = 0;
        for (Generation.Node node : generation.getSealedNodes()) {
            int entry =
                    log.appendEntry(node.key, sequenceNumber, node.getNewest().row());
            MemtableIndex.writeSlot(slots, count * MemtableIndex.SLOT_LENGTH, node, entry);
            hashes[count++] = NativeFunctions.computeFilterHash(node.key);
        }
        // In a loop of their own, the filter's cache misses overlap.
        for (long hash : hashes) {
            long filterIndex = Math.unsignedMultiplyHigh(hash, filterWordCount);
            filter.setAtIndex(JAVA_LONG, filterIndex, filter.getAtIndex(JAVA_LONG, filterIndex) | getFilterBits(hash));
        }
        MemtableIndex previous = index;
        index = previous.addSlots(slots);
    }

    private void prefaultMemory(long sizeBytes) {
        long startOffset = residentBytes;
        long endOffset = log.getSizeBytes() + sizeBytes;
        if (startOffset < endOffset) {
            NativeFunctions.clearMemory(memory.asSlice(startOffset, endOffset - startOffset));
            residentBytes = endOffset;
        }
    }

    private static long getFilterBits(long hash) {
        return 1L << hash | 1L << (hash >>> 6) | 1L << (hash >>> 12);
    }

    @Override
    public @Nullable Entry findEntry(byte[] key, long filterHash, long sequenceNumber, BlockingMode mode) {
        long bits = getFilterBits(filterHash);
        if ((filter.getAtIndex(JAVA_LONG, Math.unsignedMultiplyHigh(filterHash, filterWordCount)) & bits) != bits) {
            return null;
        }
        return log.readVersion(index.iterateEntries(key, false).getAsInt(), key, sequenceNumber);
    }

    @Override
    public EntryCursor openCursor(TreeCursor.Scan scan) {
        return log.openCursor(
                index.iterateEntries(scan.reverse() ? scan.to() : scan.from(), scan.reverse()), scan.sequenceNumber());
    }

    /** No reader may use the memtable any longer. */
    @Override
    public void close() {
        NativeFunctions.freeMemory(memory);
    }
}
