package dev.ordo.storage.versionmap;

import dev.ordo.storage.RowBuffer;
import dev.ordo.storage.RowWrite;
import dev.ordo.storage.VersionedValue;
import dev.ordo.storage.table.RowFragments;
import java.lang.invoke.VarHandle;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Versions of rows, which one thread appends and any thread reads. An entry is a header, the key and the value, and is
 * referred to by an int. A key's first entry is its node: it stands for the key in the indexes, and refers to the newest
 * entry, from which the older ones are linked.
 */
public abstract sealed class EntryLog permits HeapEntryLog, NativeEntryLog {
    public static final int NO_ENTRY = 0;

    static final int NEWEST_OFFSET = 0;
    static final int OLDER_OFFSET = 4;
    static final int KEY_LENGTH_OFFSET = 8;
    static final int VALUE_LENGTH_OFFSET = 12;
    static final int SEQNO_OFFSET = 16;
    static final int KEY_OFFSET = 24;
    static final int CACHE_LINE_BYTES = 64;

    /** The value's length in a deletion. */
    static final int DELETION_LENGTH = -1;

    /** Appends the version after {@code olderEntry}, or with {@link #NO_ENTRY} a node. A null value is a deletion. */
    public abstract int appendEntry(byte[] key, long seqno, byte @Nullable [] value, int olderEntry);

    abstract int readInt(int entry, int offset);

    /** The int is aligned, so a concurrent reader gets the old or the new value. */
    abstract void writeInt(int entry, int offset, int value);

    abstract void copyBytes(int entry, int offset, byte[] target, int length);

    public abstract long readSeqno(int entry);

    public abstract int compareKey(int entry, byte[] key);

    int compareKeys(int entry, int otherEntry) {
        return compareKey(entry, readKey(otherEntry));
    }

    /** Loads the entry's first two cache lines. The caller uses the result, so that the loads are not removed. */
    abstract int prefetchEntry(int entry);

    /** Appends the newest version of the key of {@code node}. It replaces one with the same seqno. */
    public final void appendVersion(int node, byte[] key, long seqno, byte @Nullable [] value) {
        int newest = readInt(node, NEWEST_OFFSET);
        int entry = appendEntry(key, seqno, value, readSeqno(newest) == seqno ? findOlder(newest) : newest);
        VarHandle.releaseFence();
        writeInt(node, NEWEST_OFFSET, entry);
    }

    public final int findNewest(int node) {
        int entry = readInt(node, NEWEST_OFFSET);
        VarHandle.acquireFence();
        return entry;
    }

    public final int findOlder(int entry) {
        return readInt(entry, OLDER_OFFSET);
    }

    /** Returns the newest entry of {@code node} at or before {@code seqno}, or {@link #NO_ENTRY}. */
    public final int findVersion(int node, long seqno) {
        int entry = findNewest(node);
        while (entry != NO_ENTRY && readSeqno(entry) > seqno) {
            entry = findOlder(entry);
        }
        return entry;
    }

    public final boolean isDeletion(int entry) {
        return readInt(entry, VALUE_LENGTH_OFFSET) == DELETION_LENGTH;
    }

    public final byte[] readKey(int entry) {
        byte[] key = new byte[readInt(entry, KEY_LENGTH_OFFSET)];
        copyBytes(entry, KEY_OFFSET, key, key.length);
        return key;
    }

    public final void readKey(int entry, RowBuffer target) {
        int length = readInt(entry, KEY_LENGTH_OFFSET);
        copyBytes(entry, KEY_OFFSET, target.resizeKey(length), length);
    }

    /** Returns null for a deletion. */
    public byte @Nullable [] readValue(int entry) {
        int length = readInt(entry, VALUE_LENGTH_OFFSET);
        if (length == DELETION_LENGTH) {
            return null;
        }
        byte[] value = new byte[length];
        copyBytes(entry, KEY_OFFSET + readInt(entry, KEY_LENGTH_OFFSET), value, length);
        return value;
    }

    /** Reads the value and the seqno, or returns false for a deletion. */
    public boolean readValue(int entry, RowBuffer target) {
        int length = readInt(entry, VALUE_LENGTH_OFFSET);
        if (length == DELETION_LENGTH) {
            return false;
        }
        copyBytes(entry, KEY_OFFSET + readInt(entry, KEY_LENGTH_OFFSET), target.resizeValue(length), length);
        target.seqno = readSeqno(entry);
        return true;
    }

    /** Returns null for a deletion. */
    public final @Nullable VersionedValue readRow(int entry) {
        byte[] value = readValue(entry);
        return value == null ? null : new VersionedValue(value, readSeqno(entry));
    }

    public final RowWrite readWrite(int entry) {
        return new RowWrite(readKey(entry), readSeqno(entry), readValue(entry), isFragment(entry));
    }

    /** Returns the fragment in {@code entry}, and those after {@code previousSeqno} that it builds on, oldest first. */
    public final List<byte[]> readFragments(int entry, long previousSeqno) {
        List<byte[]> fragments = new ArrayList<>();
        int current = entry;
        do {
            fragments.add(Objects.requireNonNull(readValue(current)));
            current = findOlder(current);
        } while (current != NO_ENTRY
                && readSeqno(current) > previousSeqno
                && RowFragments.isPatch(fragments.getLast(), 0));
        return fragments.reversed();
    }

    /** Returns whether the value was set by {@link WriteGroup#replaceWithFragment}. */
    public boolean isFragment(int entry) {
        return false;
    }

    /** Returns the bytes that an entry takes, with the padding that aligns the next one. */
    static long computeEntryBytes(int keyLength, int valueLength) {
        return (KEY_OFFSET + (long) keyLength + Math.max(0, valueLength) + Integer.BYTES - 1) & -Integer.BYTES;
    }
}
