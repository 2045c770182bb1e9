package dev.ordo.storage.table;

import static dev.ordo.storage.table.SegmentReader.FIXED_INT;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.ordo.storage.Keys;
import dev.ordo.storage.platform.NativeFunctions;
import dev.ordo.storage.platform.NativeMemory;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;

/**
 * A table file's index block, in native memory. For each data block it has a separator, which is at or above the block's
 * keys and at or below the next block's. Every entry is a restart entry without a value length.
 *
 * <p>A search tree holds each separator's word, which is its 8 bytes after the common prefix. Unless words are equal, a search
 * loads one node of each level and nothing else.
 */
final class TableIndex implements AutoCloseable {
    private static final int FAN_OUT_BITS = 4;
    private static final int SIZE_BITS = 24;

    private final MemorySegment memory;
    private final int tagBytes;
    private final int blockCount;
    private final long restartsOffset;
    /** What all separators begin with. */
    private final byte[] prefix;
    /**
     * The levels from the root down. Level {@code n} has the word of every {@code 16^n}th block. Level 0 follows each word
     * with {@code offset << SIZE_BITS | size}, or with 0 for a block that is too large for that.
     */
    private final MemorySegment tree;

    private final int rootLevel;
    private final long leafStartIndex;
    private final long checksum;

    /** Copies {@code content}, whose separators end with {@code tagBytes} that are not part of a key. */
    TableIndex(MemorySegment content, int tagBytes) {
        int restartCount = content.get(FIXED_INT, content.byteSize() - Integer.BYTES);
        this.restartsOffset = content.byteSize() - (restartCount + 1L) * Integer.BYTES;
        this.blockCount = restartsOffset == 0 ? 0 : restartCount;
        this.memory = NativeMemory.allocateCopy(content);
        this.tagBytes = tagBytes;
        this.prefix = blockCount == 0 ? new byte[0] : findPrefix();
        this.rootLevel = (Integer.SIZE - 1 - Integer.numberOfLeadingZeros(blockCount | 1)) / FAN_OUT_BITS;
        this.tree = NativeMemory.allocateCopy(MemorySegment.ofArray(buildTree()));
        this.leafStartIndex = tree.byteSize() / Long.BYTES - 2L * blockCount;
        this.checksum = computeChecksum();
    }

    /** Returns false if the index has changed in memory. */
    boolean isIntact() {
        return checksum == computeChecksum();
    }

    private long computeChecksum() {
        return NativeFunctions.computeXxh3(memory.address(), memory.byteSize())
                ^ NativeFunctions.computeXxh3(tree.address(), tree.byteSize())
                ^ Keys.computeHash(prefix);
    }

    /** A start runs this for millions of blocks before it is optimized, and until then a memory segment is slow to read. */
    private long[] buildTree() {
        byte[] entries = memory.toArray(JAVA_BYTE);
        int leafIndex = 0;
        for (int level = rootLevel; level > 0; level--) {
            leafIndex += blockCount >>> (level * FAN_OUT_BITS);
        }
        long[] elements = new long[leafIndex + 2 * blockCount];
        ArrayReader reader = new ArrayReader(entries);
        for (int index = leafIndex; index < elements.length; index += 2) {
            reader.offset++; // The shared length.
            int length = (int) reader.readVarLong();
            elements[index] = Keys.truncateWord(
                    Keys.readWord(entries, reader.offset + prefix.length), length - tagBytes - prefix.length);
            reader.offset += length;
            long blockOffset = reader.readVarLong();
            long sizeBytes = reader.readVarLong();
            elements[index + 1] = sizeBytes >>> SIZE_BITS == 0 ? blockOffset << SIZE_BITS | sizeBytes : 0;
        }
        for (int level = rootLevel, count = 0; level > 0; level--) {
            int interval = 1 << (level * FAN_OUT_BITS);
            for (int index = interval - 1; index < blockCount; index += interval) {
                elements[count++] = elements[leafIndex + 2 * index];
            }
        }
        return elements;
    }

    private static final class ArrayReader {
        private final byte[] bytes;
        int offset;

        ArrayReader(byte[] bytes) {
            this.bytes = bytes;
        }

        long readVarLong() {
            long value = 0;
            for (int shift = 0; shift == 0 || bytes[offset - 1] < 0; shift += 7) {
                value |= (bytes[offset++] & 0x7FL) << shift;
            }
            return value;
        }
    }

    private byte[] findPrefix() {
        byte[] first = readSeparator(0);
        int length = Arrays.mismatch(first, readSeparator(blockCount - 1));
        return length < 0 ? first : Arrays.copyOf(first, length);
    }

    int getBlockCount() {
        return blockCount;
    }

    long getSizeBytes() {
        return memory.byteSize() + tree.byteSize();
    }

    /** Returns the index of the first block whose separator is at or above {@code key}, or the block count. */
    int findBlock(byte[] key) {
        int order = Arrays.compareUnsigned(key, 0, Math.min(key.length, prefix.length), prefix, 0, prefix.length);
        if (order != 0) {
            return order < 0 ? 0 : blockCount;
        }
        long word = Keys.readWord(key, prefix.length);
        int low = countWordsBelow(word);
        if (low == blockCount || tree.getAtIndex(JAVA_LONG, leafStartIndex + 2L * low) != word) {
            return low;
        }
        for (int high = word == -1 ? blockCount : countWordsBelow(word + 1); low < high; ) {
            int middle = (low + high) >>> 1;
            SegmentReader entry = openEntry(middle);
            int length = (int) entry.readVarLong() - tagBytes;
            if (Keys.compareStored(memory, entry.getOffset(), length, key, prefix.length) < 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private int countWordsBelow(long word) {
        int count = 0;
        long levelStartIndex = 0;
        for (int level = rootLevel; level >= 0; level--) {
            int wordCount = blockCount >>> (level * FAN_OUT_BITS);
            long stride = level == 0 ? 2 : 1;
            count <<= FAN_OUT_BITS;
            // A linear search lets the CPU load a node's cache lines in parallel.
            while (count < wordCount
                    && Long.compareUnsigned(tree.getAtIndex(JAVA_LONG, levelStartIndex + count * stride), word) < 0) {
                count++;
            }
            levelStartIndex += wordCount;
        }
        return count;
    }

    BlockFile.Handle readHandle(int blockIndex) {
        long packed = tree.getAtIndex(JAVA_LONG, leafStartIndex + 2L * blockIndex + 1);
        if (packed != 0) {
            return new BlockFile.Handle(packed >>> SIZE_BITS, packed & ((1 << SIZE_BITS) - 1));
        }
        SegmentReader entry = openEntry(blockIndex);
        entry.skipBytes(entry.readVarLong());
        return entry.readHandle();
    }

    private byte[] readSeparator(int blockIndex) {
        SegmentReader entry = openEntry(blockIndex);
        long length = entry.readVarLong() - tagBytes;
        return memory.asSlice(entry.getOffset(), length).toArray(JAVA_BYTE);
    }

    /** Returns a reader at the separator's length, which follows a shared length of 0. */
    private SegmentReader openEntry(int blockIndex) {
        return new SegmentReader(
                memory, memory.get(FIXED_INT, restartsOffset + (long) blockIndex * Integer.BYTES) + 1L);
    }

    @Override
    public void close() {
        NativeFunctions.freeMemory(memory);
        NativeFunctions.freeMemory(tree);
    }
}
