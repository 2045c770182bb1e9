package dev.ordo.storage.cache;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import dev.ordo.storage.Keys;
import dev.ordo.storage.Parity;
import dev.ordo.storage.RowBuffer;
import dev.ordo.storage.VersionedValue;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All rows of the key range {@code [from, to)}, sorted, in one frame of native memory.
 *
 * <p>One thread changes a page in place, under a sequence lock. A reader calls {@link #beginRead()}, reads, and trusts
 * what it read only if {@link #isUnchanged} then holds. Until then the methods may return anything, but never fail.
 *
 * <p>Slots grow from the frame's start, and records from its end. A slot holds the six key bytes that follow the
 * range's common prefix, and the record's offset. A record holds the key's length (11 bits), the value's length (11
 * bits), the seqno's length less one (3 bits) and the {@link Parity} of the record and the slot's key bytes; then the seqno, the key and the value.
 */
public final class Page implements PageDirectory.Entry {
    public static final int SIZE_BYTES = 8192;
    /** The largest sum of a key's and a value's length. */
    public static final int MAX_ROW_BYTES = 2047;

    /** The result of {@link #beginRead()} while the page is being changed, and after it was retired. */
    public static final long LOCKED = -1;

    private static final ValueLayout.OfInt HEADER = ValueLayout.JAVA_INT_UNALIGNED;
    private static final ValueLayout.OfLong SEQNO = JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
    private static final int SLOT_BYTES = Long.BYTES;
    private static final int HEADER_BYTES = Integer.BYTES;
    private static final int OFFSET_BITS = 16;
    private static final int LENGTH_BITS = 11;
    private static final int PARITY_SHIFT = Integer.SIZE - Parity.BIT_COUNT;
    private static final int SLOTS_PER_CACHE_LINE = 8;
    private static final int FIRST_SEARCH_STRIDE = 32;

    public record Row(byte[] key, VersionedValue value) {
        /** Returns whether a page can hold this row. */
        public boolean isCacheable() {
            return key.length + value.value().length <= MAX_ROW_BYTES;
        }

        /** Returns the bytes that this row takes in a page. */
        public int getSizeBytes() {
            return SLOT_BYTES + HEADER_BYTES + getSeqnoLength(value.seqno()) + key.length + value.value().length;
        }
    }

    public final byte[] from;
    public final byte @Nullable [] to;
    public final int frame;
    /** Set by readers and cleared by the eviction. Races only change what is evicted. */
    public boolean isReferenced;

    /** The generations that have changed this range since a scan or a get of a row read it. Races only change what is evicted. */
    int unreadChangeCount;

    private final MemorySegment memory;
    private final int prefixLength;
    /** The first 16 bytes of {@code to}, which decide most comparisons without loading it. */
    private final long toFirstWord;

    private final long toSecondWord;

    /** Odd during a change, and after {@link #retire()}. */
    private volatile long version;

    private long changeSeqno;
    private int rowCount;
    private int recordsOffset = SIZE_BYTES;
    private int liveBytes;
    private int lastInsertIndex = -1;

    Page(byte[] from, byte @Nullable [] to, long changeSeqno, int frame, MemorySegment memory) {
        this.from = from;
        this.to = to;
        this.changeSeqno = changeSeqno;
        this.frame = frame;
        this.memory = memory;
        this.prefixLength = to == null ? 0 : Arrays.mismatch(from, to);
        this.toFirstWord = to == null ? -1 : Keys.readWord(to, 0);
        this.toSecondWord = to == null ? -1 : Keys.readWord(to, Long.BYTES);
    }

    @Override
    public Page getFirstPage() {
        return this;
    }

    /** Returns whether {@code key} is below {@code to}. */
    public boolean endsAbove(byte[] key) {
        int order = Keys.compareWords(Keys.readWord(key, 0), Keys.readWord(key, Long.BYTES), toFirstWord, toSecondWord);
        return order == 0 ? Keys.isBelow(key, to) : order < 0;
    }

    /** Returns the version to pass to {@link #isUnchanged}, or {@link #LOCKED}. */
    public long beginRead() {
        if (!isReferenced) {
            isReferenced = true;
        }
        long current = version;
        return (current & 1) == 0 ? current : LOCKED;
    }

    public void recordRead() {
        if (unreadChangeCount != 0) {
            unreadChangeCount = 0;
        }
    }

    /** Returns whether everything read since {@link #beginRead()} returned {@code readVersion} is consistent. */
    public boolean isUnchanged(long readVersion) {
        VarHandle.acquireFence();
        return version == readVersion;
    }

    /** Returns an upper bound on the seqnos of the writes and deletions that this page reflects. */
    public long getChangeSeqno() {
        return changeSeqno;
    }

    boolean isRetired() {
        return (version & 1) != 0;
    }

    /** Loads the slots, and the space for a new record, into the CPU caches. The caller uses the result, so that the loads are not removed. */
    int prefetchSlots() {
        int sum = memory.get(JAVA_BYTE, getFrameAddress() + Math.max(0, recordsOffset - HEADER_BYTES));
        for (int index = 0; index < rowCount; index += SLOTS_PER_CACHE_LINE) {
            sum += (int) readSlot(index);
        }
        return sum;
    }

    int getRowCount() {
        return rowCount;
    }

    /** Returns the sum of the rows' {@link Row#getSizeBytes()}. */
    int getLiveBytes() {
        return liveBytes;
    }

    /** Returns whether a row inserted at {@code index} would directly follow the one that was last inserted. */
    boolean isSequentialInsert(int index) {
        return index == lastInsertIndex + 1;
    }

    /** Returns the index of {@code key}, which is in the page's range, or else {@code -insertionIndex - 1}. */
    int search(byte[] key) {
        long head = getHead(key);
        int low = 0;
        int high = rowCount - 1;
        // Linear probes load their cache lines in parallel, whereas a binary search waits for each in turn.
        for (int stride = FIRST_SEARCH_STRIDE; stride > 1; stride /= SLOTS_PER_CACHE_LINE) {
            for (int probe = low + stride - 1; probe <= high; probe += stride) {
                long probedHead = readSlot(probe) >>> OFFSET_BITS;
                if (probedHead >= head) {
                    high = probedHead > head ? probe - 1 : high;
                    break;
                }
                low = probe + 1;
            }
        }
        while (low <= high) {
            int middle = (low + high) >>> 1;
            long slot = readSlot(middle);
            int order = Long.compare(slot >>> OFFSET_BITS, head);
            if (order == 0) {
                order = compareKey(getRecordAddress(slot), key);
            }
            if (order == 0) {
                return middle;
            } else if (order < 0) {
                low = middle + 1;
            } else {
                high = middle - 1;
            }
        }
        return -low - 1;
    }

    /** Returns the number of rows below {@code key}, which is not below {@code from}. */
    public int countRowsBelow(byte[] key) {
        int index = endsAbove(key) ? search(key) : rowCount;
        return index < 0 ? -index - 1 : index;
    }

    /** Returns false if the row at {@code index} has changed in memory. */
    private boolean isIntact(int index) {
        long slot = readSlot(index);
        long address = getRecordAddress(slot);
        int header = memory.get(HEADER, address);
        return header >>> PARITY_SHIFT == computeParity(address, header, slot >>> OFFSET_BITS);
    }

    /** Returns whether the rows before and at {@code index} are intact. A search that a damaged row has misled ends beside that row. */
    public boolean isBoundaryIntact(int index) {
        return (index == 0 || isIntact(index - 1)) && (index >= rowCount || isIntact(index));
    }

    boolean isSearchIntact(int searchResult) {
        return searchResult >= 0 ? isIntact(searchResult) : isBoundaryIntact(-searchResult - 1);
    }

    public boolean hasOnlyIntactRows() {
        for (int index = 0; index < rowCount; index++) {
            if (!isIntact(index)) {
                return false;
            }
        }
        return true;
    }

    private int computeParity(long address, int header, long head) {
        long startAddress = address + HEADER_BYTES;
        int length =
                (int) (getKeyAddress(address, header) - startAddress) + getKeyLength(header) + getValueLength(header);
        return foldParity(Parity.combineWords(memory, startAddress, length), header, head);
    }

    private static int foldParity(long words, int header, long head) {
        return Parity.foldWord(words ^ head ^ (header & ((1 << PARITY_SHIFT) - 1)));
    }

    private byte[] readKey(int index) {
        long address = getRecordAddress(readSlot(index));
        int header = memory.get(HEADER, address);
        return readBytes(getKeyAddress(address, header), getKeyLength(header));
    }

    public VersionedValue readValue(int index) {
        long address = getRecordAddress(readSlot(index));
        int header = memory.get(HEADER, address);
        long keyAddress = getKeyAddress(address, header);
        return new VersionedValue(
                readBytes(keyAddress + getKeyLength(header), getValueLength(header)), readSeqno(address, keyAddress));
    }

    /** Returns false if the row has changed in memory. */
    public boolean readRow(int index, RowBuffer target) {
        long slot = readSlot(index);
        long address = getRecordAddress(slot);
        int header = memory.get(HEADER, address);
        long keyAddress = getKeyAddress(address, header);
        int keyLength = getKeyLength(header);
        int valueLength = getValueLength(header);
        MemorySegment.copy(memory, JAVA_BYTE, keyAddress, target.resizeKey(keyLength), 0, keyLength);
        MemorySegment.copy(memory, JAVA_BYTE, keyAddress + keyLength, target.resizeValue(valueLength), 0, valueLength);
        target.seqno = readSeqno(address, keyAddress);
        long words = target.seqno
                ^ Parity.combineWords(target.getKeyBuffer(), keyLength)
                ^ Parity.combineWords(target.getValueBuffer(), valueLength);
        return header >>> PARITY_SHIFT == foldParity(words, header, slot >>> OFFSET_BITS);
    }

    private long readSeqno(long address, long keyAddress) {
        int seqnoBits = (int) (keyAddress - address - HEADER_BYTES) * Byte.SIZE;
        return memory.get(SEQNO, address + HEADER_BYTES) & (-1L >>> (Long.SIZE - seqnoBits));
    }

    List<Row> readRows() {
        List<Row> rows = new ArrayList<>(rowCount + 1);
        for (int index = 0; index < rowCount; index++) {
            rows.add(new Row(readKey(index), readValue(index)));
        }
        return rows;
    }

    /** Adds {@code row} after all others, to a page that has room for it and that no reader can reach yet. */
    void append(Row row) {
        writeSlot(rowCount, row.key(), allocateRecord(row));
        lastInsertIndex = rowCount++;
        liveBytes += row.getSizeBytes();
    }

    /** Stores the cacheable {@code row}, given its {@link #search} result, or returns false if there is no room. */
    boolean tryPut(int searchResult, Row row) {
        int sizeBytes = row.getSizeBytes();
        int oldSizeBytes = searchResult < 0 ? 0 : getRowSizeBytes(searchResult);
        if (sizeBytes > oldSizeBytes && sizeBytes > recordsOffset - rowCount * SLOT_BYTES) {
            return false;
        }
        beginChange(row.value().seqno());
        if (sizeBytes <= oldSizeBytes) {
            writeRecord(getRecordAddress(readSlot(searchResult)), row);
        } else if (searchResult >= 0) {
            writeSlot(searchResult, row.key(), allocateRecord(row));
        } else {
            lastInsertIndex = -searchResult - 1;
            moveSlots(lastInsertIndex, lastInsertIndex + 1);
            writeSlot(lastInsertIndex, row.key(), allocateRecord(row));
            rowCount++;
        }
        liveBytes += sizeBytes - oldSizeBytes;
        endChange();
        return true;
    }

    /** Removes the row at {@code index}, which the entry at {@code seqno} deleted. */
    void remove(int index, long seqno) {
        beginChange(seqno);
        liveBytes -= getRowSizeBytes(index);
        moveSlots(index + 1, index);
        rowCount--;
        endChange();
    }

    /** Fails all present and future reads, so that the frame can be reused. */
    void retire() {
        beginChange(changeSeqno);
    }

    private void beginChange(long seqno) {
        long current = version;
        version = current + 1;
        VarHandle.storeStoreFence();
        changeSeqno = Math.max(changeSeqno, seqno);
    }

    private void endChange() {
        long current = version;
        version = current + 1;
    }

    private int allocateRecord(Row row) {
        recordsOffset -= row.getSizeBytes() - SLOT_BYTES;
        writeRecord(getFrameAddress() + recordsOffset, row);
        return recordsOffset;
    }

    private void writeRecord(long address, Row row) {
        byte[] key = row.key();
        byte[] value = row.value().value();
        long seqno = row.value().seqno();
        int seqnoLength = getSeqnoLength(seqno);
        int header = key.length | value.length << LENGTH_BITS | (seqnoLength - 1) << (2 * LENGTH_BITS);
        for (int index = 0; index < seqnoLength; index++) {
            memory.set(JAVA_BYTE, address + HEADER_BYTES + index, (byte) (seqno >>> (Byte.SIZE * index)));
        }
        long keyAddress = address + HEADER_BYTES + seqnoLength;
        MemorySegment.copy(key, 0, memory, JAVA_BYTE, keyAddress, key.length);
        MemorySegment.copy(value, 0, memory, JAVA_BYTE, keyAddress + key.length, value.length);
        memory.set(HEADER, address, header | computeParity(address, header, getHead(key)) << PARITY_SHIFT);
    }

    private int compareKey(long address, byte[] key) {
        int header = memory.get(HEADER, address);
        return Keys.compareStored(memory, getKeyAddress(address, header), getKeyLength(header), key, prefixLength);
    }

    private byte[] readBytes(long address, int length) {
        byte[] bytes = new byte[length];
        MemorySegment.copy(memory, JAVA_BYTE, address, bytes, 0, length);
        return bytes;
    }

    private int getRowSizeBytes(int index) {
        long address = getRecordAddress(readSlot(index));
        int header = memory.get(HEADER, address);
        return SLOT_BYTES
                + (int) (getKeyAddress(address, header) - address)
                + getKeyLength(header)
                + getValueLength(header);
    }

    private long getHead(byte[] key) {
        return Keys.readWord(key, prefixLength) >>> OFFSET_BITS;
    }

    private long readSlot(int index) {
        return memory.get(JAVA_LONG_UNALIGNED, getSlotAddress(index));
    }

    private void writeSlot(int index, byte[] key, int recordOffset) {
        memory.set(JAVA_LONG_UNALIGNED, getSlotAddress(index), getHead(key) << OFFSET_BITS | recordOffset);
    }

    /** Moves the slots from {@code index} on to {@code newIndex}. */
    private void moveSlots(int index, int newIndex) {
        MemorySegment.copy(
                memory,
                getSlotAddress(index),
                memory,
                getSlotAddress(newIndex),
                (long) (rowCount - index) * SLOT_BYTES);
    }

    private long getFrameAddress() {
        return (long) frame * SIZE_BYTES;
    }

    private long getSlotAddress(int index) {
        return getFrameAddress() + (long) index * SLOT_BYTES;
    }

    private long getRecordAddress(long slot) {
        return getFrameAddress() + (slot & (SIZE_BYTES - 1));
    }

    private static long getKeyAddress(long address, int header) {
        return address + HEADER_BYTES + 1 + (header >>> (2 * LENGTH_BITS) & (Long.BYTES - 1));
    }

    private static int getKeyLength(int header) {
        return header & MAX_ROW_BYTES;
    }

    private static int getValueLength(int header) {
        return header >>> LENGTH_BITS & MAX_ROW_BYTES;
    }

    private static int getSeqnoLength(long seqno) {
        return Long.BYTES - Long.numberOfLeadingZeros(seqno | 1) / Byte.SIZE;
    }
}
