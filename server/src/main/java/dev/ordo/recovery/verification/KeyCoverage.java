package dev.ordo.recovery.verification;

import java.util.Arrays;

/** Recognizes when a series of ranges has covered all keys. An empty key stands for both ends of the keyspace. */
final class KeyCoverage {
    /** All keys below this one are covered. */
    private byte[] endKey = {};

    /** Adds {@code [firstKey, nextKey)}, which counts only if it continues the covered keys. Returns true, and starts again, once all are covered. */
    boolean addRange(byte[] firstKey, byte[] nextKey) {
        if (Arrays.compareUnsigned(firstKey, endKey) > 0) {
            return false;
        }
        if (nextKey.length == 0 || Arrays.compareUnsigned(nextKey, endKey) > 0) {
            endKey = nextKey;
        }
        return nextKey.length == 0;
    }
}
