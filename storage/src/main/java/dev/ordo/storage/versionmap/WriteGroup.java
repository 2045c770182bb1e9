package dev.ordo.storage.versionmap;

import dev.ordo.storage.Keys;
import dev.ordo.storage.VersionedValue;
import org.jspecify.annotations.Nullable;

/**
 * A few writes that pass through each step together. A step first loads the memory of all of them in one loop, where the
 * cache misses overlap.
 */
public final class WriteGroup {
    public static final int CAPACITY = 64;

    final byte[][] keys = new byte[CAPACITY][];
    final byte[] @Nullable [] values = new byte[CAPACITY][];
    final long[] hashes = new long[CAPACITY];
    final long[] seqnos = new long[CAPACITY];

    /** The node of each key that was new to the last {@link VersionMap}, and otherwise {@link EntryLog#NO_ENTRY}. */
    final int[] newNodes = new int[CAPACITY];

    int count;

    @SuppressWarnings("UnusedVariable")
    private int prefetchSum;

    /** Adds a write, where a null value is a deletion. Returns whether the group is full afterwards. */
    public boolean add(byte[] key, long seqno, byte @Nullable [] value) {
        keys[count] = key;
        values[count] = value;
        hashes[count] = Keys.computeHash(key);
        seqnos[count] = seqno;
        return ++count == CAPACITY;
    }

    /** Replaces a value with a fragment of its row. Only a map on a {@link NativeEntryLog} may get the group afterwards. */
    public void replaceWithFragment(int index, byte[] fragment) {
        values[index] = fragment;
        seqnos[index] |= NativeEntryLog.FRAGMENT_FLAG;
    }

    public void clear() {
        count = 0;
    }

    public int getCount() {
        return count;
    }

    public byte[] getKey(int index) {
        return keys[index];
    }

    public long getHash(int index) {
        return hashes[index];
    }

    public long getSeqno(int index) {
        return seqnos[index];
    }

    /** Returns null for a deletion. */
    public @Nullable VersionedValue getRow(int index) {
        byte[] value = values[index];
        return value == null ? null : new VersionedValue(value, seqnos[index]);
    }

    /** Takes the sum of what a prefetch has loaded, so that the compiler cannot remove the loads. */
    public void consumePrefetched(int sum) {
        prefetchSum = sum;
    }
}
