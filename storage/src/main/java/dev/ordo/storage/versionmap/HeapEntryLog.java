package dev.ordo.storage.versionmap;

import dev.ordo.storage.RowBuffer;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * An entry log in chunks of the heap, so that the garbage collector frees it but traces no single entry. An entry is
 * referred to by its chunk's index and its first 4-byte word. A large value is not copied.
 */
public final class HeapEntryLog extends EntryLog {
    /** Stands for the seqno that {@link #assignStagedSeqno} sets later. */
    public static final long STAGED_SEQNO = -1;

    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());
    private static final int WORD_INDEX_BITS = 14;
    private static final int MIN_CHUNK_BYTES = 1 << 10;
    private static final int MAX_CHUNK_BYTES = Integer.BYTES << WORD_INDEX_BITS;
    private static final int MAX_COPIED_VALUE_BYTES = 320;

    /** Arrays that one thread appends and any thread reads. */
    private static final class ArrayTable {
        volatile byte[][] arrays = new byte[4][];
        int count;

        int add(byte[] array) {
            byte[][] current = arrays;
            if (count == current.length) {
                arrays = current = Arrays.copyOf(current, 2 * count);
            }
            current[count] = array;
            return count++;
        }
    }

    private final ArrayTable chunks = new ArrayTable();

    /** An entry refers to the value at index i by the length {@code DELETION_LENGTH - 1 - i}. */
    private final ArrayTable largeValues = new ArrayTable();

    private byte[] lastChunk = new byte[MIN_CHUNK_BYTES];
    private int usedBytes = Integer.BYTES;
    private long stagedSeqno = STAGED_SEQNO;

    public HeapEntryLog() {
        chunks.add(lastChunk);
    }

    /** Called before any reader has the log. */
    public void assignStagedSeqno(long seqno) {
        stagedSeqno = seqno;
    }

    @Override
    public int appendEntry(byte[] key, long seqno, byte @Nullable [] value, int olderEntry) {
        int valueLength = value == null ? DELETION_LENGTH : value.length;
        if (value != null && valueLength > MAX_COPIED_VALUE_BYTES) {
            valueLength = DELETION_LENGTH - 1 - largeValues.add(value);
        }
        int sizeBytes = (int) computeEntryBytes(key.length, valueLength);
        if (sizeBytes > lastChunk.length - usedBytes) {
            addChunk(sizeBytes);
        }
        byte[] chunk = lastChunk;
        int offset = usedBytes;
        int entry = (chunks.count - 1) << WORD_INDEX_BITS | offset >>> 2;
        usedBytes += sizeBytes;
        INT.set(chunk, offset + NEWEST_OFFSET, entry);
        INT.set(chunk, offset + OLDER_OFFSET, olderEntry);
        INT.set(chunk, offset + KEY_LENGTH_OFFSET, key.length);
        INT.set(chunk, offset + VALUE_LENGTH_OFFSET, valueLength);
        LONG.set(chunk, offset + SEQNO_OFFSET, seqno);
        System.arraycopy(key, 0, chunk, offset + KEY_OFFSET, key.length);
        if (value != null && valueLength > 0) {
            System.arraycopy(value, 0, chunk, offset + KEY_OFFSET + key.length, valueLength);
        }
        return entry;
    }

    private void addChunk(int minBytes) {
        if (chunks.count >>> (Integer.SIZE - WORD_INDEX_BITS) != 0) {
            throw new AssertionError("an entry cannot refer to chunkIndex=" + chunks.count);
        }
        lastChunk = new byte[Math.max(minBytes, 2 * Math.min(lastChunk.length, MAX_CHUNK_BYTES / 2))];
        usedBytes = 0;
        chunks.add(lastChunk);
    }

    @Override
    int readInt(int entry, int offset) {
        return (int) INT.get(getChunk(entry), getOffset(entry) + offset);
    }

    @Override
    void writeInt(int entry, int offset, int value) {
        INT.set(getChunk(entry), getOffset(entry) + offset, value);
    }

    @Override
    void copyBytes(int entry, int offset, byte[] target, int length) {
        System.arraycopy(getChunk(entry), getOffset(entry) + offset, target, 0, length);
    }

    @Override
    public long readSeqno(int entry) {
        long seqno = (long) LONG.get(getChunk(entry), getOffset(entry) + SEQNO_OFFSET);
        return seqno == STAGED_SEQNO ? stagedSeqno : seqno;
    }

    @Override
    public int compareKey(int entry, byte[] key) {
        int startOffset = getOffset(entry) + KEY_OFFSET;
        int endOffset = startOffset + readInt(entry, KEY_LENGTH_OFFSET);
        return Arrays.compareUnsigned(getChunk(entry), startOffset, endOffset, key, 0, key.length);
    }

    @Override
    int compareKeys(int entry, int otherEntry) {
        int offset = getOffset(entry) + KEY_OFFSET;
        int otherOffset = getOffset(otherEntry) + KEY_OFFSET;
        return Arrays.compareUnsigned(
                getChunk(entry),
                offset,
                offset + readInt(entry, KEY_LENGTH_OFFSET),
                getChunk(otherEntry),
                otherOffset,
                otherOffset + readInt(otherEntry, KEY_LENGTH_OFFSET));
    }

    @Override
    int prefetchEntry(int entry) {
        byte[] chunk = getChunk(entry);
        return chunk[getOffset(entry)] + chunk[Math.min(chunk.length - 1, getOffset(entry) + CACHE_LINE_BYTES)];
    }

    @Override
    public byte @Nullable [] readValue(int entry) {
        byte[] value = findLargeValue(entry);
        return value != null ? value : super.readValue(entry);
    }

    @Override
    public boolean readValue(int entry, RowBuffer target) {
        byte[] value = findLargeValue(entry);
        if (value == null) {
            return super.readValue(entry, target);
        }
        target.shareValue(value);
        target.seqno = readSeqno(entry);
        return true;
    }

    private byte @Nullable [] findLargeValue(int entry) {
        int length = readInt(entry, VALUE_LENGTH_OFFSET);
        return length < DELETION_LENGTH ? largeValues.arrays[DELETION_LENGTH - 1 - length] : null;
    }

    private byte[] getChunk(int entry) {
        return chunks.arrays[entry >>> WORD_INDEX_BITS];
    }

    private static int getOffset(int entry) {
        return (entry << 2) & (MAX_CHUNK_BYTES - 1);
    }
}
