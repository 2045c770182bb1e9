package dev.ordo.storage;

import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * A check of data in memory that is cheap enough for every read, and fits into spare bits. It detects every single flipped bit, and 127 of 128
 * random changes. The results of {@code combineWords} are combined with other fields by XOR, and then passed to {@link #foldWord}.
 */
public final class Parity {
    public static final int BIT_COUNT = 7;
    public static final int MASK = (1 << BIT_COUNT) - 1;

    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

    private Parity() {}

    /** Returns the XOR of the words of {@code length} bytes at {@code offset}. {@code memory} extends 7 bytes beyond them. */
    public static long combineWords(MemorySegment memory, long offset, int length) {
        long result = 0;
        int wordCount = length / Long.BYTES;
        for (int index = 0; index < wordCount; index++) {
            result ^= memory.get(JAVA_LONG_UNALIGNED, offset + (long) index * Long.BYTES);
        }
        int restLength = length % Long.BYTES;
        return restLength == 0 ? result : result ^ Keys.readWord(memory, offset + length - restLength, restLength);
    }

    /** The same for the first {@code length} of {@code bytes}. The folded result does not depend on the words' alignment or byte order. */
    public static long combineWords(byte[] bytes, int length) {
        long result = 0;
        int offset = 0;
        for (; offset + Long.BYTES <= length; offset += Long.BYTES) {
            result ^= (long) WORD.get(bytes, offset);
        }
        return result ^ Keys.truncateWord(Keys.readWord(bytes, offset), length - offset);
    }

    /** Returns {@link #BIT_COUNT} bits, exactly one of which changes with each bit of {@code word}. */
    public static int foldWord(long word) {
        int bits = (int) (word ^ word >>> Integer.SIZE);
        bits ^= bits >>> Short.SIZE;
        bits = (bits ^ bits >>> Byte.SIZE) & 0xFF;
        return (bits ^ bits >>> BIT_COUNT) & MASK;
    }
}
