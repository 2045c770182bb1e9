package dev.ordo.storage;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Comparison and hashing of keys. */
final class Keys {
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

    private Keys() {}

    /** Returns the 8 bytes at {@code offset}, big-endian and padded with zeros. */
    static long readWord(byte[] key, int offset) {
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
    static int compareWords(long firstWord, long secondWord, long otherFirstWord, long otherSecondWord) {
        return firstWord != otherFirstWord
                ? Long.compareUnsigned(firstWord, otherFirstWord)
                : Long.compareUnsigned(secondWord, otherSecondWord);
    }

    /** Returns a hash whose 64 bits are all usable. */
    static long computeHash(byte[] key) {
        long hash = key.length;
        for (int offset = 0; offset < key.length; offset += Long.BYTES) {
            hash = mix(hash ^ readWord(key, offset));
        }
        return mix(hash);
    }

    private static long mix(long value) {
        return (value * MULTIPLIER) ^ Math.unsignedMultiplyHigh(value, MULTIPLIER);
    }

    /** Returns the least key above {@code key}. */
    static byte[] getSuccessor(byte[] key) {
        return Arrays.copyOf(key, key.length + 1);
    }

    /** Returns whether {@code key} is below the exclusive bound {@code to}, where null is unbounded. */
    static boolean isBelow(byte[] key, byte @Nullable [] to) {
        return to == null || Arrays.compareUnsigned(key, to) < 0;
    }
}
