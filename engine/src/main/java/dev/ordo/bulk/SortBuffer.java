package dev.ordo.bulk;

import com.google.common.primitives.Shorts;
import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.ByteWriter;
import java.util.Arrays;
import java.util.function.Consumer;

/** Collects entries in one array, and sorts them by a radix sort on five bytes of the key at a time. Used by one thread. */
final class SortBuffer {
    private static final int INDEX_BITS = 20;
    private static final int LENGTH_BITS = 3;
    private static final int DIGIT_BYTES = 5;
    private static final int INDEX_MASK = (1 << INDEX_BITS) - 1;
    private static final int ENTRY_OVERHEAD_BYTES = Integer.BYTES + Long.BYTES;

    private final ByteWriter data = new ByteWriter();
    private int[] offsets = new int[64];
    private int entryCount;

    void addEntry(BuildEntry entry) {
        if (entryCount == offsets.length) {
            offsets = Arrays.copyOf(offsets, 2 * entryCount);
        }
        offsets[entryCount++] = data.size();
        data.writeShort(Shorts.checkedCast(entry.key().length))
                .writeBytes(entry.key())
                .writeSizedBytes(entry.value())
                .writeVarLong(entry.seqno());
    }

    boolean isFull(int maxBytes) {
        return entryCount > INDEX_MASK || data.size() + entryCount * ENTRY_OVERHEAD_BYTES >= maxBytes;
    }

    /** Passes all entries to output in key order, and empties the buffer. */
    void drainSorted(Consumer<BuildEntry> output) {
        long[] order = new long[entryCount];
        Arrays.setAll(order, index -> index);
        sortRange(order, 0, entryCount, 0);
        for (long element : order) {
            int offset = offsets[(int) element & INDEX_MASK];
            ByteReader in = new ByteReader(data.array(), offset, data.size() - offset);
            output.accept(new BuildEntry(in.readBytes(in.readShort()), in.readSizedBytes(), in.readVarLong()));
        }
        data.truncate(0);
        entryCount = 0;
    }

    /** Sorts the elements in [from, to), whose keys agree in depth bytes. An element is a digit, its length and an entry's index. */
    private void sortRange(long[] order, int from, int to, int depth) {
        for (int i = from; i < to; i++) {
            int index = (int) order[i] & INDEX_MASK;
            order[i] = readDigit(offsets[index], depth) << INDEX_BITS | index;
        }
        Arrays.sort(order, from, to);
        for (int start = from, end; start < to; start = end) {
            long digit = order[start] >>> INDEX_BITS;
            end = start + 1;
            while (end < to && order[end] >>> INDEX_BITS == digit) {
                end++;
            }
            if (end - start > 1 && digit % (1 << LENGTH_BITS) > DIGIT_BYTES) {
                sortRange(order, start, end, depth + DIGIT_BYTES);
            }
        }
    }

    private long readDigit(int offset, int depth) {
        byte[] bytes = data.array();
        int remainingCount = Shorts.fromBytes(bytes[offset], bytes[offset + 1]) - depth;
        long digit = 0;
        for (int i = 0; i < DIGIT_BYTES; i++) {
            digit = digit << Byte.SIZE | (i < remainingCount ? bytes[offset + Short.BYTES + depth + i] & 0xFF : 0);
        }
        return digit << LENGTH_BITS | Math.min(remainingCount, DIGIT_BYTES + 1);
    }
}
