package dev.ordo.storage.lsm;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import dev.ordo.storage.Keys;
import dev.ordo.storage.VersionedValue;
import java.lang.foreign.MemorySegment;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Versions of rows, appended to native memory by one thread. An entry is referred to by the index of its first 4-byte
 * word. It holds the key's next older entry, the key's length, the value's length (-1 for a deletion), the sequence
 * number, the writer's seqno, the key and the value.
 */
final class EntryLog {
    static final int NO_ENTRY = 0;

    private static final int KEY_LENGTH_OFFSET = 4;
    private static final int VALUE_LENGTH_OFFSET = 8;
    private static final int SEQUENCE_NUMBER_OFFSET = 12;
    private static final int SEQNO_OFFSET = 20;
    private static final int KEY_OFFSET = 28;

    private final MemorySegment memory;
    private int wordCount = 1;

    EntryLog(MemorySegment memory) {
        this.memory = memory;
    }

    /** Returns the memory in use, with the padding that {@link Keys#compareStored} needs. */
    long getSizeBytes() {
        return getOffset(wordCount) + Long.BYTES;
    }

    /** Returns the new entry. It takes less memory than a version does in a {@link dev.ordo.storage.overlay.Generation}, apart from its key. */
    int appendEntry(byte[] key, long sequenceNumber, @Nullable VersionedValue row) {
        int entry = wordCount;
        long offset = getOffset(entry);
        int valueLength = row == null ? -1 : row.value().length;
        wordCount = Math.addExact(
                wordCount, Math.ceilDiv(KEY_OFFSET + key.length + Math.max(0, valueLength), Integer.BYTES));
        linkOlderEntry(entry, NO_ENTRY);
        memory.set(JAVA_INT, offset + KEY_LENGTH_OFFSET, key.length);
        memory.set(JAVA_INT, offset + VALUE_LENGTH_OFFSET, valueLength);
        memory.set(JAVA_LONG_UNALIGNED, offset + SEQUENCE_NUMBER_OFFSET, sequenceNumber);
        MemorySegment.copy(key, 0, memory, JAVA_BYTE, offset + KEY_OFFSET, key.length);
        if (row != null) {
            memory.set(JAVA_LONG_UNALIGNED, offset + SEQNO_OFFSET, row.seqno());
            MemorySegment.copy(row.value(), 0, memory, JAVA_BYTE, offset + KEY_OFFSET + key.length, valueLength);
        }
        return entry;
    }

    /** Called before any reader can reach {@code entry}. */
    void linkOlderEntry(int entry, int olderEntry) {
        memory.set(JAVA_INT, getOffset(entry), olderEntry);
    }

    int compareKey(int entry, byte[] key) {
        return Keys.compareStored(memory, getOffset(entry) + KEY_OFFSET, getKeyLength(entry), key, 0);
    }

    byte[] readKey(int entry) {
        return readBytes(getOffset(entry) + KEY_OFFSET, getKeyLength(entry));
    }

    /** Returns the version of {@code key} at {@code sequenceNumber}, given the first entry at or above that key. */
    SortedRun.@Nullable Entry readVersion(int ceilingEntry, byte[] key, long sequenceNumber) {
        if (ceilingEntry == NO_ENTRY || compareKey(ceilingEntry, key) != 0) {
            return null;
        }
        int entry = findVersion(ceilingEntry, sequenceNumber);
        return entry == NO_ENTRY ? null : new SortedRun.Entry(getSequenceNumber(entry), getRow(entry));
    }

    /**
     * Returns a cursor with one entry for each key: the newest up to {@code sequenceNumber}, or else one that is too new.
     *
     * @param newestEntries the newest entry of each key, and then {@link #NO_ENTRY}
     */
    SortedRun.EntryCursor openCursor(IntSupplier newestEntries, long sequenceNumber) {
        return new SortedRun.EntryCursor() {
            private int entry;

            @Override
            public byte @Nullable [] readNextKey() {
                int newest = newestEntries.getAsInt();
                entry = findVersion(newest, sequenceNumber);
                return newest == NO_ENTRY ? null : readKey(newest);
            }

            @Override
            public long readSequenceNumber() {
                return entry == NO_ENTRY ? Long.MAX_VALUE : getSequenceNumber(entry);
            }

            @Override
            public @Nullable VersionedValue readRow() {
                return getRow(entry);
            }
        };
    }

    private int findVersion(int newestEntry, long sequenceNumber) {
        int entry = newestEntry;
        while (entry != NO_ENTRY && getSequenceNumber(entry) > sequenceNumber) {
            entry = memory.get(JAVA_INT, getOffset(entry));
        }
        return entry;
    }

    private long getSequenceNumber(int entry) {
        return memory.get(JAVA_LONG_UNALIGNED, getOffset(entry) + SEQUENCE_NUMBER_OFFSET);
    }

    private int getKeyLength(int entry) {
        return memory.get(JAVA_INT, getOffset(entry) + KEY_LENGTH_OFFSET);
    }

    private @Nullable VersionedValue getRow(int entry) {
        long offset = getOffset(entry);
        int length = memory.get(JAVA_INT, offset + VALUE_LENGTH_OFFSET);
        return length < 0
                ? null
                : new VersionedValue(
                        readBytes(offset + KEY_OFFSET + getKeyLength(entry), length),
                        memory.get(JAVA_LONG_UNALIGNED, offset + SEQNO_OFFSET));
    }

    private byte[] readBytes(long offset, int length) {
        byte[] bytes = new byte[length];
        MemorySegment.copy(memory, JAVA_BYTE, offset, bytes, 0, length);
        return bytes;
    }

    private static long getOffset(int index) {
        return (long) index * Integer.BYTES;
    }
}
