package dev.ordo.storage.versionmap;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import dev.ordo.storage.Keys;
import dev.ordo.storage.Parity;
import dev.ordo.storage.RowBuffer;
import dev.ordo.storage.StorageException;
import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;

/** An entry log in one aligned segment of native memory. An entry is referred to by the index of its first 4-byte word. */
public final class NativeEntryLog extends EntryLog {
    /** Set in the stored seqno of a fragment. */
    static final long FRAGMENT_FLAG = Long.MIN_VALUE;

    /** The bits between a stored seqno and that flag hold the {@link Parity} of the entry, apart from its links. */
    private static final int PARITY_SHIFT = Long.SIZE - 1 - Parity.BIT_COUNT;

    private static final long PARITY_BITS = (long) Parity.MASK << PARITY_SHIFT;

    private final MemorySegment memory;
    private int endEntry = 1;

    public NativeEntryLog(MemorySegment memory) {
        this.memory = memory;
    }

    /** Returns the memory in use, with the padding that {@link Keys#compareStored} needs. */
    public long getSizeBytes() {
        return getOffset(endEntry) + Long.BYTES;
    }

    /** Returns the entry that will be appended next. */
    public int getEndEntry() {
        return endEntry;
    }

    /** Returns the entry that was, or will be, appended after {@code entry}. */
    public int findNextAppended(int entry) {
        return skipEntry(entry, readInt(entry, KEY_LENGTH_OFFSET), readInt(entry, VALUE_LENGTH_OFFSET));
    }

    private static int skipEntry(int entry, int keyLength, int valueLength) {
        return Math.toIntExact(entry + computeEntryBytes(keyLength, valueLength) / Integer.BYTES);
    }

    @Override
    public int appendEntry(byte[] key, long seqno, byte @Nullable [] value, int olderEntry) {
        if ((seqno & PARITY_BITS) != 0) {
            throw new AssertionError("an entry cannot hold seqno=" + seqno);
        }
        int entry = endEntry;
        long offset = getOffset(entry);
        int valueLength = value == null ? DELETION_LENGTH : value.length;
        endEntry = skipEntry(entry, key.length, valueLength);
        writeInt(entry, NEWEST_OFFSET, entry);
        writeInt(entry, OLDER_OFFSET, olderEntry);
        writeInt(entry, KEY_LENGTH_OFFSET, key.length);
        writeInt(entry, VALUE_LENGTH_OFFSET, valueLength);
        MemorySegment.copy(key, 0, memory, JAVA_BYTE, offset + KEY_OFFSET, key.length);
        if (value != null) {
            MemorySegment.copy(value, 0, memory, JAVA_BYTE, offset + KEY_OFFSET + key.length, valueLength);
        }
        memory.set(JAVA_LONG_UNALIGNED, offset + SEQNO_OFFSET, addParity(entry, seqno));
        return entry;
    }

    private long addParity(int entry, long flaggedSeqno) {
        long offset = getOffset(entry) + KEY_OFFSET;
        int keyLength = readInt(entry, KEY_LENGTH_OFFSET);
        int valueLength = readInt(entry, VALUE_LENGTH_OFFSET);
        long length = (long) keyLength + Math.max(0, valueLength);
        if (keyLength < 0 || length > memory.byteSize() - offset) {
            throw createParityFailure();
        }
        long words =
                Parity.combineWords(memory, offset, (int) length) ^ keyLength ^ Integer.toUnsignedLong(valueLength);
        return flaggedSeqno | (long) Parity.foldWord(words ^ flaggedSeqno) << PARITY_SHIFT;
    }

    private void verifyEntry(int entry) {
        long stored = memory.get(JAVA_LONG_UNALIGNED, getOffset(entry) + SEQNO_OFFSET);
        if (stored != addParity(entry, stored & ~PARITY_BITS)) {
            throw createParityFailure();
        }
    }

    /** It is no corruption of the files: a restart applies the entry from the log again. */
    private static StorageException createParityFailure() {
        return new StorageException("an unflushed row has changed, which indicates faulty memory");
    }

    @Override
    public byte @Nullable [] readValue(int entry) {
        verifyEntry(entry);
        return super.readValue(entry);
    }

    @Override
    public boolean readValue(int entry, RowBuffer target) {
        verifyEntry(entry);
        return super.readValue(entry, target);
    }

    @Override
    int readInt(int entry, int offset) {
        return memory.get(JAVA_INT_UNALIGNED, getOffset(entry) + offset);
    }

    @Override
    void writeInt(int entry, int offset, int value) {
        memory.set(JAVA_INT_UNALIGNED, getOffset(entry) + offset, value);
    }

    @Override
    void copyBytes(int entry, int offset, byte[] target, int length) {
        MemorySegment.copy(memory, JAVA_BYTE, getOffset(entry) + offset, target, 0, length);
    }

    @Override
    public long readSeqno(int entry) {
        return memory.get(JAVA_LONG_UNALIGNED, getOffset(entry) + SEQNO_OFFSET) & ~(FRAGMENT_FLAG | PARITY_BITS);
    }

    @Override
    public boolean isFragment(int entry) {
        return (memory.get(JAVA_LONG_UNALIGNED, getOffset(entry) + SEQNO_OFFSET) & FRAGMENT_FLAG) != 0;
    }

    @Override
    public int compareKey(int entry, byte[] key) {
        return Keys.compareStored(memory, getOffset(entry) + KEY_OFFSET, readInt(entry, KEY_LENGTH_OFFSET), key, 0);
    }

    @Override
    int prefetchEntry(int entry) {
        return memory.get(JAVA_BYTE, getOffset(entry))
                + memory.get(JAVA_BYTE, Math.min(memory.byteSize() - 1, getOffset(entry) + CACHE_LINE_BYTES));
    }

    private static long getOffset(int entry) {
        return (long) entry * Integer.BYTES;
    }
}
