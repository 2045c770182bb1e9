package dev.ordo.storage.table;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.ordo.storage.Keys;
import dev.ordo.storage.platform.NativeFunctions;
import dev.ordo.storage.platform.NativeMemory;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Uncompressed blocks, in a ring of native memory in which the newest overwrite the oldest. Nothing is allocated or
 * freed for a block, and no thread ever waits: a reader copies a block and then checks that the ring has not overtaken
 * it, and a writer gives up if another one is active. Thread-safe.
 *
 * <p>A position counts the bytes ever written. A record is the block's id, its length, its checksum and its content.
 */
public final class BlockCache implements AutoCloseable {
    private static final int HEADER_BYTES = 16;
    private static final int LENGTH_OFFSET = 8;
    private static final int CHECKSUM_OFFSET = 12;
    private static final int ALIGNMENT_BITS = 6;
    private static final int BYTES_PER_SLOT = 2048;
    private static final int SLOTS_PER_BUCKET = 4;
    /** A slot holds a record's position, whose low bits are free for a part of the hash. */
    private static final long TAG_MASK = (1 << ALIGNMENT_BITS) - 1;

    private static final long PREFAULT_BYTES = 16 << 20;

    private final MemorySegment memory;
    private final long capacity;
    private final AtomicLongArray slots;
    /** A tag of the block that last missed in each bucket. Races only change what is admitted. */
    private final byte[] missTags;

    private final AtomicLong nextBlockId = new AtomicLong();
    private final AtomicBoolean isWriting = new AtomicBoolean();
    /** The end of the newest record. It starts two revolutions ahead, so that empty slots count as overwritten. */
    private volatile long endPosition;
    /** Records go only into this part of the ring, because a page fault would stall an event loop for milliseconds. */
    private volatile long residentBytes;

    public BlockCache(long sizeBytes) {
        memory = NativeMemory.allocateHugePages(sizeBytes);
        capacity = memory.byteSize();
        missTags = new byte[Math.clamp(capacity / BYTES_PER_SLOT / SLOTS_PER_BUCKET, 1, 1 << 26)];
        slots = new AtomicLongArray(missTags.length * SLOTS_PER_BUCKET);
        endPosition = 2 * capacity;
    }

    /** Returns the first of {@code count} consecutive ids that no other block has. */
    long reserveBlockIds(int count) {
        return nextBlockId.getAndAdd(count);
    }

    /** Makes the memory resident that the next records need. Called periodically, by one thread. */
    public void prefaultMemory() {
        long startOffset = residentBytes;
        long endOffset = Math.min(capacity, endPosition - 2 * capacity + PREFAULT_BYTES);
        if (startOffset < endOffset) {
            NativeFunctions.clearMemory(memory.asSlice(startOffset, endOffset - startOffset));
            residentBytes = endOffset;
        }
    }

    public long getResidentBytes() {
        return residentBytes;
    }

    /** Loads the block into {@code cursor}, or returns false and leaves the cursor's content undefined. */
    boolean tryLoad(long blockId, BlockCursor cursor) {
        long hash = Keys.mix(blockId);
        int firstSlot = getBucket(hash) * SLOTS_PER_BUCKET;
        for (int slot = firstSlot; slot < firstSlot + SLOTS_PER_BUCKET; slot++) {
            long entry = slots.getAcquire(slot);
            if (((entry ^ hash) & TAG_MASK) == 0 && tryLoadRecord(entry & ~TAG_MASK, blockId, cursor)) {
                return true;
            }
        }
        return false;
    }

    private boolean tryLoadRecord(long position, long blockId, BlockCursor cursor) {
        if (!isIntact(position)) {
            return false;
        }
        long offset = position % capacity;
        int length = memory.get(JAVA_INT, offset + LENGTH_OFFSET);
        if (memory.get(JAVA_LONG, offset) != blockId
                || length < 0
                || length > Math.min(ReadBuffers.BUFFER_BYTES, capacity - offset - HEADER_BYTES)
                || memory.get(JAVA_INT, offset + CHECKSUM_OFFSET) != computeChecksum(offset, length, blockId)
                || !isIntact(position)) {
            return false;
        }
        cursor.load(memory.asSlice(offset + HEADER_BYTES, length));
        return isIntact(position);
    }

    private int computeChecksum(long offset, long length, long blockId) {
        return (int) (NativeFunctions.computeXxh3(memory.address() + offset + HEADER_BYTES, length) ^ blockId);
    }

    /** Returns whether all that was read so far from the record at {@code position} is valid. */
    private boolean isIntact(long position) {
        VarHandle.acquireFence();
        return endPosition - position <= capacity;
    }

    /** Admits a block on its second miss within a short time, so that blocks which are read once evict nothing. */
    void offerBlock(long blockId, MemorySegment content) {
        long hash = Keys.mix(blockId);
        int bucket = getBucket(hash);
        byte tag = (byte) (hash >>> ALIGNMENT_BITS | 1);
        if (missTags[bucket] != tag) {
            missTags[bucket] = tag;
        } else if (content.byteSize() <= ReadBuffers.BUFFER_BYTES && isWriting.compareAndSet(false, true)) {
            try {
                appendRecord(blockId, hash, content);
            } finally {
                isWriting.set(false);
            }
        }
    }

    private void appendRecord(long blockId, long hash, MemorySegment content) {
        long sizeBytes = (HEADER_BYTES + content.byteSize() + TAG_MASK) & ~TAG_MASK;
        long position = endPosition;
        long offset = position % capacity;
        if (offset + sizeBytes > capacity) {
            position += capacity - offset;
            offset = 0;
        }
        if (offset + sizeBytes > residentBytes) {
            return;
        }
        endPosition = position + sizeBytes;
        VarHandle.storeStoreFence();
        memory.set(JAVA_LONG, offset, blockId);
        memory.set(JAVA_INT, offset + LENGTH_OFFSET, (int) content.byteSize());
        MemorySegment.copy(content, 0, memory, offset + HEADER_BYTES, content.byteSize());
        memory.set(JAVA_INT, offset + CHECKSUM_OFFSET, computeChecksum(offset, content.byteSize(), blockId));
        int firstSlot = getBucket(hash) * SLOTS_PER_BUCKET;
        int oldestSlot = firstSlot;
        for (int slot = firstSlot + 1; slot < firstSlot + SLOTS_PER_BUCKET; slot++) {
            oldestSlot = slots.getPlain(slot) < slots.getPlain(oldestSlot) ? slot : oldestSlot;
        }
        slots.setRelease(oldestSlot, position | (hash & TAG_MASK));
    }

    private int getBucket(long hash) {
        return (int) Math.unsignedMultiplyHigh(hash, missTags.length);
    }

    /** No reader may use the cache any longer. */
    @Override
    public void close() {
        NativeFunctions.freeMemory(memory);
    }
}
