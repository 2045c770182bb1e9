package dev.ordo.storage;

import static dev.ordo.storage.SegmentReader.FIXED_INT;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.lang.foreign.MemorySegment;
import java.util.Arrays;

/**
 * A table file's index block, in native memory. For each data block it has a separator, which is at or above the block's
 * keys and at or below the next block's. Every entry is a restart entry without a value length.
 *
 * <p>A dense array of samples narrows a search to a few adjacent cache lines of the index block.
 */
final class TableIndex implements AutoCloseable {
    private static final int SAMPLE_INTERVAL = 8;

    private final MemorySegment memory;
    private final int tagBytes;
    private final int blockCount;
    private final long restartsOffset;
    /** What all separators begin with. */
    private final byte[] prefix;
    /** For the last block of each interval, the separator's 8 bytes after the prefix. */
    private final long[] samples;

    /** Copies {@code content}, whose separators end with {@code tagBytes} that are not part of a key. */
    TableIndex(MemorySegment content, int tagBytes) {
        int restartCount = content.get(FIXED_INT, content.byteSize() - Integer.BYTES);
        this.restartsOffset = content.byteSize() - (restartCount + 1L) * Integer.BYTES;
        this.blockCount = restartsOffset == 0 ? 0 : restartCount;
        this.memory = NativeMemory.allocateCopy(content);
        this.tagBytes = tagBytes;
        this.prefix = blockCount == 0 ? new byte[0] : findPrefix();
        this.samples = new long[blockCount / SAMPLE_INTERVAL];
        Arrays.setAll(samples, index -> Keys.readWord(readSeparator((index + 1) * SAMPLE_INTERVAL - 1), prefix.length));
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
        return memory.byteSize();
    }

    /** Returns the index of the first block whose separator is at or above {@code key}, or the block count. */
    int findBlock(byte[] key) {
        int order = Arrays.compareUnsigned(key, 0, Math.min(key.length, prefix.length), prefix, 0, prefix.length);
        if (order != 0) {
            return order < 0 ? 0 : blockCount;
        }
        long word = Keys.readWord(key, prefix.length);
        int lowSample = countSamplesBelow(word);
        int highSample = lowSample;
        if (lowSample < samples.length && samples[lowSample] == word) {
            highSample = word == -1 ? samples.length : countSamplesBelow(word + 1);
        }
        int low = lowSample * SAMPLE_INTERVAL;
        for (int high = Math.min(blockCount, (highSample + 1) * SAMPLE_INTERVAL - 1); low < high; ) {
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

    private int countSamplesBelow(long word) {
        int low = 0;
        for (int high = samples.length; low < high; ) {
            int middle = (low + high) >>> 1;
            if (Long.compareUnsigned(samples[middle], word) < 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    BlockFile.Handle readHandle(int blockIndex) {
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
    }
}
