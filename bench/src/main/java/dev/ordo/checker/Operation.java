package dev.ordo.checker;

import com.fasterxml.jackson.annotation.JsonFormat;

/**
 * An append to a list, or a read of one. A read is stored in constant space.
 *
 * @param element the appended element, or the last element that was read, or 0 for an absent row
 * @param length the number of elements that were read
 * @param hash of all elements that were read
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
record Operation(boolean isAppend, long key, long element, int length, long hash) {
    static Operation createAppend(long key, long element) {
        return new Operation(true, key, element, 0, 0);
    }

    static Operation createRead(long key, long... elements) {
        long hash = 0;
        for (long element : elements) {
            hash = extendHash(hash, element);
        }
        return new Operation(
                false, key, elements.length == 0 ? 0 : elements[elements.length - 1], elements.length, hash);
    }

    /** Returns the hash of a list that ends in {@code element}, given the hash of the elements before it. */
    static long extendHash(long hash, long element) {
        return Long.rotateLeft((hash + element) * 0x9E3779B97F4A7C15L, 29);
    }

    @Override
    public String toString() {
        return isAppend
                ? "append(key=%d, %d)".formatted(key, element)
                : "read(key=%d, length=%d, last=%d)".formatted(key, length, element);
    }
}
