package dev.ordo.storage.table;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import dev.ordo.storage.Parity;
import dev.ordo.storage.StorageException;
import dev.ordo.storage.platform.NativeFunctions;
import dev.ordo.storage.platform.NativeMemory;
import java.lang.foreign.MemorySegment;

/** A table file's Bloom filter, in native memory: cache lines that each hold all bits of a key, and a trailer. */
final class TableFilter implements AutoCloseable {
    private static final int LINE_BYTES = 64;
    private static final int BIT_INDEX_BITS = 9;
    private static final int TRAILER_BYTES = 5;
    private static final int PROBE_MULTIPLIER = 0x9E3779B9;
    /** The trailer's first 4 bytes, apart from the probe count, for this kind of filter. */
    private static final int KIND = 0xFF;

    private static final int PROBE_COUNT_MASK = 0x1F0000;

    private final MemorySegment memory;
    private final long lineCount;
    private final int probeCount;

    /** The {@link Parity} of each line. */
    private final byte[] parities;

    TableFilter(MemorySegment content) {
        lineCount = content.byteSize() / LINE_BYTES;
        int trailer = lineCount == 0 ? KIND : content.get(SegmentReader.FIXED_INT, content.byteSize() - TRAILER_BYTES);
        if ((trailer & ~PROBE_COUNT_MASK) != KIND) {
            throw new StorageException(
                    "a table filter has trailer=%x, which this release cannot read".formatted(trailer));
        }
        probeCount = trailer >>> Short.SIZE;
        memory = NativeMemory.allocateCopy(content);
        parities = new byte[Math.toIntExact(lineCount)];
        for (int index = 0; index < parities.length; index++) {
            parities[index] = computeParity((long) index * LINE_BYTES);
        }
    }

    private byte computeParity(long lineOffset) {
        return (byte) Parity.foldWord(Parity.combineWords(memory, lineOffset, LINE_BYTES));
    }

    /** False proves that the file has no entry for the key with this {@link NativeFunctions#computeFilterHash}. */
    boolean mayContain(long hash) {
        long lineOffset = getLineOffset(hash);
        int probe = (int) (hash >>> Integer.SIZE);
        for (int index = 0; index < probeCount; index++, probe *= PROBE_MULTIPLIER) {
            int bitIndex = probe >>> (Integer.SIZE - BIT_INDEX_BITS);
            if ((memory.get(JAVA_BYTE, lineOffset + (bitIndex >>> 3)) & (1 << (bitIndex & 7))) == 0) {
                // A line that has changed in memory proves nothing.
                return parities[(int) (lineOffset / LINE_BYTES)] != computeParity(lineOffset);
            }
        }
        return true;
    }

    int prefetchLine(long hash) {
        return memory.get(JAVA_BYTE, getLineOffset(hash));
    }

    private long getLineOffset(long hash) {
        return (((hash & 0xFFFFFFFFL) * lineCount) >>> Integer.SIZE) * LINE_BYTES;
    }

    long getSizeBytes() {
        return memory.byteSize() + parities.length;
    }

    @Override
    public void close() {
        NativeFunctions.freeMemory(memory);
    }
}
