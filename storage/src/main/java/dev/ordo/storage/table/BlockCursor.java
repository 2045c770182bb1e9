package dev.ordo.storage.table;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import dev.ordo.storage.RowBuffer;
import dev.ordo.storage.StorageException;
import dev.ordo.storage.compression.StoredModels;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * A copy of one block of a table file, and a position in it.
 *
 * <p>An entry is three variable-length integers (the key bytes shared with the previous entry, the other key bytes, the
 * value's length), those key bytes and the value. Restart entries share nothing, and their offsets end the block. Except
 * in metadata blocks, a key ends with a tag of 8 bytes: its sequence number and type.
 */
public final class BlockCursor {
    static final int TAG_BYTES = Long.BYTES;

    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int HASH_INDEX_FLAG = 1 << 31;
    private static final int MAX_RESTART_COUNT = (1 << 28) - 1;
    private static final int DELETION_TYPE = 0;
    private static final int VALUE_TYPE = 1;
    private static final int MERGE_TYPE = 2;

    private byte[] block = new byte[5 << 10];
    private int restartsOffset;
    private int restartCount;

    private byte[] key = new byte[64];
    private int keyLength;
    private int entryOffset;
    private int valueOffset;
    private int nextOffset;

    int getCapacity() {
        return block.length;
    }

    /** Copies a block. It is not interpreted before the next seek. */
    BlockCursor load(MemorySegment content) {
        int length = Math.toIntExact(content.byteSize());
        if (block.length < length) {
            block = new byte[length];
        }
        MemorySegment.copy(content, JAVA_BYTE, 0, block, 0, length);
        restartsOffset = length;
        restartCount = -1;
        return this;
    }

    private void readFooter() {
        if (restartCount >= 0) {
            return;
        }
        restartsOffset -= Integer.BYTES;
        int footer = (int) INT.get(block, restartsOffset);
        if ((footer & HASH_INDEX_FLAG) != 0) {
            int bucketCount = (int) INT.get(block, restartsOffset - Short.BYTES) & 0xFFFF;
            restartsOffset -= Short.BYTES + bucketCount;
        }
        restartCount = footer & ~HASH_INDEX_FLAG;
        if (restartCount > MAX_RESTART_COUNT) {
            throw new StorageException("a table block has footer=%x, which this release cannot read".formatted(footer));
        }
        restartsOffset -= restartCount * Integer.BYTES;
    }

    // The seeks and the steps return whether there is such an entry.

    public boolean seekToFirst() {
        readFooter();
        nextOffset = 0;
        return moveToNext();
    }

    public boolean seekToLast() {
        readFooter();
        entryOffset = restartsOffset;
        return moveToPrevious();
    }

    /** Moves to the first entry at or above {@code target}, or else behind the last one. */
    public boolean seek(byte[] target) {
        readFooter();
        int low = 0;
        for (int high = restartCount - 1; low < high; ) {
            int middle = (low + high + 1) >>> 1;
            nextOffset = getRestartOffset(middle);
            moveToNext();
            if (isKeyBelow(target)) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        nextOffset = getRestartOffset(low);
        while (moveToNext()) {
            if (!isKeyBelow(target)) {
                return true;
            }
        }
        return false;
    }

    public boolean moveToNext() {
        entryOffset = nextOffset;
        if (entryOffset >= restartsOffset) {
            return false;
        }
        int sharedLength = readVarInt();
        int suffixLength = readVarInt();
        int valueLength = readVarInt();
        keyLength = sharedLength + suffixLength;
        if (key.length < keyLength) {
            key = Arrays.copyOf(key, 2 * keyLength);
        }
        System.arraycopy(block, nextOffset, key, sharedLength, suffixLength);
        valueOffset = nextOffset + suffixLength;
        nextOffset = valueOffset + valueLength;
        return true;
    }

    public boolean moveToPrevious() {
        int endOffset = entryOffset;
        if (endOffset == 0) {
            return false;
        }
        int restartIndex = restartCount - 1;
        while (getRestartOffset(restartIndex) >= endOffset) {
            restartIndex--;
        }
        nextOffset = getRestartOffset(restartIndex);
        while (nextOffset < endOffset) {
            moveToNext();
        }
        return true;
    }

    /** Returns an array that begins with the key, until the next step. */
    public byte[] getKeyBuffer() {
        return key;
    }

    /** Returns the key's length without its tag. */
    public int getKeyLength() {
        return keyLength - TAG_BYTES;
    }

    /** Returns the key without its tag. */
    public byte[] readKey() {
        return Arrays.copyOf(key, keyLength - TAG_BYTES);
    }

    /** Returns the key of an entry in a metadata block. */
    String readName() {
        return new String(key, 0, keyLength, StandardCharsets.US_ASCII);
    }

    public long readSequenceNumber() {
        return (long) LONG.get(key, keyLength - TAG_BYTES) >>> Byte.SIZE;
    }

    public byte[] readValue() {
        return Arrays.copyOfRange(block, valueOffset, nextOffset);
    }

    public boolean isPatch() {
        return key[keyLength - TAG_BYTES] == MERGE_TYPE;
    }

    /** Returns whether the entry's value consists of {@link RowFragments}. */
    public boolean hasFragments() {
        return isPatch() || (key[keyLength - TAG_BYTES] == VALUE_TYPE && RowFragments.isBase(block, valueOffset));
    }

    /** Reads the entry's value and seqno, or returns false for a deletion marker. */
    public boolean readValue(StoredModels models, RowBuffer target) {
        int type = key[keyLength - TAG_BYTES];
        return switch (type) {
            case VALUE_TYPE -> RowFormat.decode(block, valueOffset, nextOffset, models, target);
            case DELETION_TYPE -> false;
            default ->
                throw new StorageException("a table entry has type=%d, which this release cannot read".formatted(type));
        };
    }

    private boolean isKeyBelow(byte[] target) {
        return Arrays.compareUnsigned(key, 0, keyLength - TAG_BYTES, target, 0, target.length) < 0;
    }

    private int getRestartOffset(int index) {
        return (int) INT.get(block, restartsOffset + index * Integer.BYTES);
    }

    private int readVarInt() {
        byte next = block[nextOffset++];
        int value = next & 0x7F;
        for (int shift = 7; next < 0; shift += 7) {
            next = block[nextOffset++];
            value |= (next & 0x7F) << shift;
        }
        return value;
    }
}
