package dev.ordo.storage.table;

import dev.ordo.storage.Keys;
import java.util.Arrays;

/**
 * A bitmap of where a block's keys lie between its first and its last. It proves most short ranges empty without the block,
 * which a Bloom filter cannot. Keys map to bits in order, by their 8 bytes after the block's common prefix.
 *
 * <p>A map is one array, so that a check loads few cache lines: the prefix's length, the first key's word, the words per bit,
 * the prefix and the bits.
 */
final class BlockKeyMap {
    static final int BIT_COUNT = 2048;

    private static final int PREFIX_LENGTH_INDEX = 0;
    private static final int FIRST_WORD_INDEX = 1;
    private static final int STEP_INDEX = 2;
    private static final int PREFIX_INDEX = 3;

    private BlockKeyMap() {}

    /** Returns the map of the block in {@code cursor}, which it moves. */
    static long[] createMap(BlockCursor cursor) {
        cursor.seekToLast();
        byte[] lastKey = cursor.readKey();
        cursor.seekToFirst();
        byte[] firstKey = cursor.readKey();
        int prefixLength = Math.max(0, Arrays.mismatch(firstKey, lastKey));
        int bitsIndex = PREFIX_INDEX + Math.ceilDiv(prefixLength, Long.BYTES);
        long[] map = new long[bitsIndex + BIT_COUNT / Long.SIZE];
        map[PREFIX_LENGTH_INDEX] = prefixLength;
        map[FIRST_WORD_INDEX] = Keys.readWord(firstKey, prefixLength);
        map[STEP_INDEX] =
                Long.divideUnsigned(Keys.readWord(lastKey, prefixLength) - map[FIRST_WORD_INDEX], BIT_COUNT) + 1;
        for (int offset = 0; offset < prefixLength; offset += Long.BYTES) {
            map[PREFIX_INDEX + offset / Long.BYTES] =
                    Keys.truncateWord(Keys.readWord(firstKey, offset), prefixLength - offset);
        }
        do {
            long word = Keys.truncateWord(
                    Keys.readWord(cursor.getKeyBuffer(), prefixLength), cursor.getKeyLength() - prefixLength);
            int bit = findBit(map, word);
            map[bitsIndex + bit / Long.SIZE] |= 1L << bit;
        } while (cursor.moveToNext());
        return map;
    }

    /** Returns whether the block has no key in {@code [from, to)}, and has one above that range. */
    static boolean provesEmpty(long[] map, byte[] from, byte[] to) {
        int firstBit = Math.max(0, findBit(map, from));
        int bitsIndex = map.length - BIT_COUNT / Long.SIZE;
        long mask = -1L << firstBit;
        for (int index = firstBit / Long.SIZE; index < BIT_COUNT / Long.SIZE; index++, mask = -1) {
            long bits = map[bitsIndex + index] & mask;
            if (bits != 0) {
                return index * Long.SIZE + Long.numberOfTrailingZeros(bits) > findBit(map, to);
            }
        }
        return false;
    }

    /** Returns -1 below the bitmap, and {@link #BIT_COUNT} above it. */
    private static int findBit(long[] map, byte[] key) {
        int prefixLength = (int) map[PREFIX_LENGTH_INDEX];
        for (int offset = 0; offset < prefixLength; offset += Long.BYTES) {
            int order = Long.compareUnsigned(
                    Keys.truncateWord(Keys.readWord(key, offset), prefixLength - offset),
                    map[PREFIX_INDEX + offset / Long.BYTES]);
            if (order != 0) {
                return order < 0 ? -1 : BIT_COUNT;
            }
        }
        return findBit(map, Keys.readWord(key, prefixLength));
    }

    private static int findBit(long[] map, long word) {
        if (Long.compareUnsigned(word, map[FIRST_WORD_INDEX]) < 0) {
            return -1;
        }
        long bit = Long.divideUnsigned(word - map[FIRST_WORD_INDEX], map[STEP_INDEX]);
        return Long.compareUnsigned(bit, BIT_COUNT) < 0 ? (int) bit : BIT_COUNT;
    }
}
