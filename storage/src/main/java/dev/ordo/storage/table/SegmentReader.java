package dev.ordo.storage.table;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;

/** Reads the variable-length integers of a table file's metadata. */
final class SegmentReader {
    static final ValueLayout.OfInt FIXED_INT = ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
    static final ValueLayout.OfLong FIXED_LONG = ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

    private final MemorySegment memory;
    private long offset;

    SegmentReader(MemorySegment memory, long offset) {
        this.memory = memory;
        this.offset = offset;
    }

    long getOffset() {
        return offset;
    }

    void skipBytes(long count) {
        offset += count;
    }

    long readVarLong() {
        long value = 0;
        for (int shift = 0; ; shift += 7) {
            byte next = memory.get(JAVA_BYTE, offset++);
            value |= (next & 0x7FL) << shift;
            if (next >= 0) {
                return value;
            }
        }
    }

    BlockFile.Handle readHandle() {
        return new BlockFile.Handle(readVarLong(), readVarLong());
    }
}
