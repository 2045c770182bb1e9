package dev.ordo.storage;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Comparison and hashing of keys. */
public final class Keys {
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final ValueLayout.OfLong STORED_WORD =
            ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.BIG_ENDIAN);
    private static final int MAX_TABLE_PREFIX_BYTES = 6;
    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

    private Keys() {}

    /** Returns the 8 bytes at {@code offset}, big-endian and padded with zeros. */
    public static long readWord(byte[] key, int offset) {
        int remaining = key.length - offset;
        if (remaining >= Long.BYTES) {
            return (long) LONG.get(key, offset);
        }
        if (remaining > 0 && key.length >= Long.BYTES) {
            return (long) LONG.get(key, key.length - Long.BYTES) << (Byte.SIZE * (Long.BYTES - remaining));
        }
        long word = 0;
        for (int index = 0; index < remaining; index++) {
            word |= (key[offset + index] & 0xFFL) << (56 - 8 * index);
        }
        return word;
    }

    /** Compares two keys by their first two words. A result of 0 leaves the order open. */
    public static int compareWords(long firstWord, long secondWord, long otherFirstWord, long otherSecondWord) {
        return firstWord != otherFirstWord
                ? Long.compareUnsigned(firstWord, otherFirstWord)
                : Long.compareUnsigned(secondWord, otherSecondWord);
    }

    /** Compares the key at {@code offset} in {@code memory}, which extends 7 bytes beyond it, with {@code key}. */
    public static int compareStored(MemorySegment memory, long offset, int length, byte[] key, int equalLength) {
        for (int index = equalLength; index < length; index += Long.BYTES) {
            int order = Long.compareUnsigned(readWord(memory, offset + index, length - index), readWord(key, index));
            if (order != 0) {
                return order;
            }
        }
        return length - key.length;
    }

    /** As {@link #readWord(byte[], int)}, for a stored key of which {@code length} bytes remain at {@code offset}. */
    static long readWord(MemorySegment memory, long offset, int length) {
        return truncateWord(memory.get(STORED_WORD, offset), length);
    }

    /** Clears all but the first {@code length} bytes of {@code word}. */
    public static long truncateWord(long word, int length) {
        return length >= Long.BYTES ? word : word & ~(-1L >>> (length * Byte.SIZE));
    }

    /** Returns a hash whose 64 bits are all usable. */
    public static long computeHash(byte[] key) {
        long hash = key.length;
        for (int offset = 0; offset < key.length; offset += Long.BYTES) {
            hash = mix(hash ^ readWord(key, offset));
        }
        return mix(hash);
    }

    public static long mix(long value) {
        return (value * MULTIPLIER) ^ Math.unsignedMultiplyHigh(value, MULTIPLIER);
    }

    /** Returns what the keys of one table or index share: the first byte, and the LEB128 number after it. */
    public static long readTablePrefix(byte[] key) {
        int length = 2;
        while (length < Math.min(key.length, MAX_TABLE_PREFIX_BYTES) && key[length - 1] < 0) {
            length++;
        }
        return readWord(key, 0) >>> (Long.SIZE - length * Byte.SIZE);
    }

    /** Returns the least key above {@code key}. */
    public static byte[] getSuccessor(byte[] key) {
        return Arrays.copyOf(key, key.length + 1);
    }

    /** Returns whether {@code key} is below the exclusive bound {@code to}, where null is unbounded. */
    public static boolean isBelow(byte[] key, byte @Nullable [] to) {
        return to == null || Arrays.compareUnsigned(key, to) < 0;
    }
}
