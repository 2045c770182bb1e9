package dev.ordo.statemachine.certification;

import dev.ordo.sql.keyspace.KeyValueCursor;
import dev.ordo.sql.keyspace.KeyValueTransaction;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Cursor;
import dev.ordo.storage.Snapshot;
import dev.ordo.storage.Store;
import dev.ordo.storage.StoreReader;
import dev.ordo.storage.VersionedValue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A write buffer over a stored state. First execution and replay both use it, so they see the same rows in the same
 * order. Only the origin's subclass records the reads.
 */
public class BufferedTransaction implements KeyValueTransaction {
    /** Scanning this many bytes of a large row counts as scanning another row. */
    protected static final int BYTES_PER_SCANNED_ROW = 2048;

    private StoreReader state;
    private final WriteBuffer buffer = new WriteBuffer();
    private final ArrayList<MergeCursor> openCursors = new ArrayList<>();
    private BlockingMode readMode;

    public BufferedTransaction(StoreReader state, BlockingMode readMode) {
        this.state = state;
        this.readMode = readMode;
    }

    /** Called for each point read. */
    protected void recordRead(Read.Kind kind, byte[] key) {}

    /** Called for a point read of a stored value of byteCount bytes. */
    protected void recordValueRead(byte[] key, int byteCount) {
        recordRead(Read.Kind.VALUE, key);
    }

    /** Called when a recorded cursor is closed, with the range that it consumed. */
    protected void recordRange(byte[] start, byte[] end, long rowCount) {}

    /** The same for a whole range in which deletions are no conflict. */
    protected void recordRangeIgnoringDeletions(byte[] start, byte[] end, long rowCount) {
        recordRange(start, end, rowCount);
    }

    /** Called with the size of each stored row that a recorded cursor returns. */
    protected void recordScannedRow(byte[] key, int byteCount) {}

    /**
     * Called with the size of each stored value that is read. It may throw. Unrecorded reads are left out, because those
     * of the catalog depend on the site's cache.
     */
    protected void checkValueRead(int byteCount) {}

    /** Called before each write. It may throw to refuse it. */
    protected void checkWrite(Write write) {}

    /** Called when the writes after the first writeCount are undone. */
    protected void handleRollback(int writeCount) {}

    /** Returns the stored state if it is a snapshot, and otherwise null. */
    public final @Nullable Snapshot findStoredSnapshot() {
        return state instanceof Snapshot snapshot ? snapshot : null;
    }

    /** Replaces the stored state under the writes. Open cursors keep theirs. */
    protected final void setState(StoreReader state) {
        this.state = state;
    }

    /** Sets the mode of later reads. Open cursors keep theirs. */
    public final void setReadMode(BlockingMode readMode) {
        this.readMode = readMode;
    }

    /** Makes reads see only the first writeCount writes. {@link Integer#MAX_VALUE} shows all of them again. */
    public final void setVisibleWriteCount(int writeCount) {
        buffer.setVisibleWriteCount(writeCount);
    }

    public final BlockingMode getReadMode() {
        return readMode;
    }

    @Override
    public final byte @Nullable [] get(byte[] key) {
        Write ownWrite = buffer.find(key);
        if (ownWrite != null) {
            recordRead(Read.Kind.OWN_WRITE, key);
            return ownWrite.value();
        }
        VersionedValue row = state.get(key, readMode);
        if (row == null) {
            recordRead(Read.Kind.ABSENT, key);
            return null;
        }
        recordValueRead(key, row.value().length);
        checkValueRead(row.value().length);
        return row.value();
    }

    @Override
    public final boolean exists(byte[] key) {
        Write ownWrite = buffer.find(key);
        if (ownWrite != null) {
            recordRead(ownWrite.value() == null ? Read.Kind.OWN_WRITE : Read.Kind.OWN_PRESENT, key);
            return ownWrite.value() != null;
        }
        boolean isPresent = state.get(key, readMode) != null;
        recordRead(isPresent ? Read.Kind.PRESENT : Read.Kind.ABSENT, key);
        return isPresent;
    }

    @Override
    public byte @Nullable [] getUnrecorded(byte[] key) {
        Write ownWrite = buffer.find(key);
        if (ownWrite != null) {
            return ownWrite.value();
        }
        VersionedValue row = state.get(key, readMode);
        return row == null ? null : row.value();
    }

    @Override
    public final KeyValueCursor scan(byte[] start, byte[] end, boolean reverse) {
        return openCursor(start, end, reverse, true);
    }

    @Override
    public KeyValueCursor scanUnrecorded(byte[] start, byte[] end, boolean reverse) {
        return openCursor(start, end, reverse, false);
    }

    /** Returns the cursor of {@link #rescanMatches} without a filter. */
    @SuppressWarnings("ReferenceEquality")
    protected final KeyValueCursor openMatches(KeyValueCursor firstScan, byte[] start, byte[] end, boolean reverse) {
        if (firstScan instanceof MergeCursor first
                && first.matches != null
                && first.isExhausted
                && first.scannedState == state
                && Arrays.equals(first.start, start)
                && Arrays.equals(first.end, end)) {
            ScanMatches matches = first.matches;
            first.matches = null;
            matches.setRowCount(first.passedStoredRowCount);
            return matches;
        }
        return scan(start, end, reverse);
    }

    private KeyValueCursor openCursor(byte[] start, byte[] end, boolean reverse, boolean isRecorded) {
        byte[] orderedEnd = Arrays.compareUnsigned(start, end) < 0 ? end : start;
        MergeCursor cursor = new MergeCursor(start, orderedEnd, reverse, isRecorded);
        openCursors.add(cursor);
        return cursor;
    }

    @Override
    public final void put(byte[] key, byte[] value) {
        append(new Write(key, value, null));
    }

    @Override
    public final void delete(byte[] key) {
        append(new Write(key, null, null));
    }

    @Override
    public final void deleteRange(byte[] start, byte[] end) {
        append(new Write(start, null, end));
    }

    public final void append(Write write) {
        checkWrite(write);
        buffer.append(write);
    }

    /** Returns the number of writes so far. */
    @Override
    public final int createSavepoint() {
        return buffer.getWriteCount();
    }

    @Override
    public final void rollbackToSavepoint(int savepoint) {
        buffer.truncate(savepoint);
        handleRollback(savepoint);
    }

    @Override
    public final <T extends @Nullable Object> T readAtSavepoint(int savepoint, Supplier<T> read) {
        int outerCount = buffer.getVisibleWriteCount();
        buffer.setVisibleWriteCount(Math.min(outerCount, savepoint));
        try {
            return read.get();
        } finally {
            buffer.setVisibleWriteCount(outerCount);
        }
    }

    @Override
    public void markRowMove() {
        buffer.markMove();
    }

    /** Returns the last earlier write of the same key as the write with writeIndex, or null. It ignores range deletions. */
    public final @Nullable Write findPreviousWrite(int writeIndex) {
        return buffer.findPrevious(writeIndex);
    }

    /** Returns whether the transaction has written or deleted key. */
    public final boolean isWritten(byte[] key) {
        return buffer.find(key) != null;
    }

    public final int getWriteCount() {
        return buffer.getWriteCount();
    }

    /** Moves the writes so far to a file of store, in each table or index whose id satisfies isSpilled. */
    public final void spillWrites(Store store, IntPredicate isSpilled) {
        buffer.spill(store, isSpilled);
    }

    /** Returns null unless it has spilled. Its owner closes the result. */
    public final @Nullable SpilledWrites findSpilledWrites() {
        return buffer.spilled;
    }

    /** Returns the number of writes that are not spilled. */
    public final int getResidentWriteCount() {
        return buffer.getResidentCount();
    }

    /** Returns the total size of the keys and values of those writes. */
    public final long getWriteByteCount() {
        return buffer.getByteCount();
    }

    /** Returns the writes with an index in {@code [fromIndex, toIndex)}, in the order they were made. Throws if one of them is spilled. */
    public final List<Write> getWrites(int fromIndex, int toIndex) {
        buffer.checkResident(fromIndex, toIndex);
        return buffer.getWrites(fromIndex, toIndex);
    }

    /** Returns the range deletions, then the last write of each key in key order. Throws if any write is spilled. */
    public final List<Write> getNetWrites() {
        buffer.checkResident(0, getWriteCount());
        return buffer.getNetWrites();
    }

    /**
     * Passes every write from fromIndex on to visitor, which must not write. The spilled ones come first, and reading them blocks.
     * The writes of each single key are in the order they were made.
     */
    public final void visitWrites(int fromIndex, Consumer<Write> visitor) {
        if (buffer.spilled != null) {
            buffer.spilled.visitWrites(fromIndex, visitor);
        }
        buffer.getWrites(fromIndex, getWriteCount()).forEach(visitor);
    }

    /** Returns the writes that are not spilled, in the order they were made. An index into the result is no write index. */
    public final List<Write> getResidentWrites() {
        return buffer.getWrites(0, getWriteCount());
    }

    /** Passes each of {@link #getResidentWrites} to visitor, with its write index. It omits the writes that visitor adds. */
    public final void visitResidentWrites(ObjIntConsumer<Write> visitor) {
        buffer.visitResidentWrites(visitor);
    }

    /** As {@link #getNetWrites}, for the writes that are not spilled. */
    public final List<Write> getResidentNetWrites() {
        return buffer.getNetWrites();
    }

    public final int getOpenCursorCount() {
        return openCursors.size();
    }

    /** Closes the most recently opened cursors, until keptCount remain. */
    public final void closeCursors(int keptCount) {
        while (openCursors.size() > keptCount) {
            openCursors.getLast().close();
        }
    }

    /** Merges the stored rows with the write buffer, and counts the stored rows that it has passed. */
    private final class MergeCursor implements KeyValueCursor {
        private byte[] start;
        private final byte[] end;
        private final boolean reverse;
        private final boolean isRecorded;
        private final StoreReader scannedState = state;
        private final Cursor storedRows;

        /** Null unless they can replace a second scan. That must see the transaction's own writes, and is charged for large rows. */
        private @Nullable ScanMatches matches;

        /** The key that storedRows is at, if the merge has not passed it yet. */
        private byte @Nullable [] pendingStoredKey;

        /** The last key passed, or null before the first. */
        private byte @Nullable [] position;

        private byte[] value = {};
        private long passedStoredRowCount;
        private boolean areStoredRowsExhausted;
        private boolean isExhausted;
        private boolean isClosed;
        private boolean ignoresDeletions;

        MergeCursor(byte[] start, byte[] end, boolean reverse, boolean isRecorded) {
            this.start = start;
            this.end = end;
            this.reverse = reverse;
            this.isRecorded = isRecorded;
            this.storedRows = state.scan(start, end, reverse, readMode);
            this.matches = isRecorded || reverse ? null : new ScanMatches(BufferedTransaction.this, start, end);
        }

        @Override
        public boolean next() {
            if (isClosed) {
                throw new IllegalStateException("the cursor is closed");
            }
            while (!isExhausted) {
                if (pendingStoredKey == null && !areStoredRowsExhausted) {
                    areStoredRowsExhausted = !storedRows.next();
                    pendingStoredKey = areStoredRowsExhausted ? null : storedRows.getKey();
                }
                byte[] key = findNextWrittenKey();
                boolean isStored = false;
                if (pendingStoredKey != null && (key == null || !precedes(key, pendingStoredKey))) {
                    isStored = true;
                    key = pendingStoredKey;
                    pendingStoredKey = null;
                    passedStoredRowCount++;
                }
                if (key == null) {
                    isExhausted = true;
                    break;
                }
                position = key;
                Write ownWrite = buffer.find(key);
                byte[] visibleValue = ownWrite != null ? ownWrite.value() : isStored ? storedRows.getValue() : null;
                if (ownWrite != null || (visibleValue != null && visibleValue.length >= BYTES_PER_SCANNED_ROW)) {
                    matches = null;
                }
                if (visibleValue != null) {
                    if (isRecorded) {
                        checkValueRead(visibleValue.length);
                        if (isStored) {
                            recordScannedRow(
                                    key, ownWrite == null ? visibleValue.length : storedRows.getValue().length);
                        }
                    }
                    value = visibleValue;
                    return true;
                }
            }
            return false;
        }

        private byte @Nullable [] findNextWrittenKey() {
            if (buffer.getWriteCount() == 0) {
                return null;
            }
            byte[] key = position != null
                    ? buffer.findNextKey(start, position, false, reverse)
                    : buffer.findNextKey(start, reverse ? end : start, !reverse, reverse);
            boolean isInRange =
                    key != null && Arrays.compareUnsigned(key, start) >= 0 && Arrays.compareUnsigned(key, end) < 0;
            return isInRange ? key : null;
        }

        private boolean precedes(byte[] left, byte[] right) {
            int order = Arrays.compareUnsigned(left, right);
            return reverse ? order > 0 : order < 0;
        }

        @Override
        public byte[] getKey() {
            if (position == null) {
                throw new IllegalStateException("the cursor is before its first entry");
            }
            return position;
        }

        @Override
        public byte[] getValue() {
            return value;
        }

        @Override
        public void markMatch() {
            if (matches != null && !matches.tryAddMatch(getKey(), value, passedStoredRowCount - 1)) {
                matches = null;
            }
        }

        @Override
        public void ignoreDeletions() {
            ignoresDeletions = true;
        }

        @Override
        public void excludeEntry(byte[] key) {
            if (isRecorded && !reverse && Arrays.equals(key, position) && buffer.find(key) == null) {
                recordRange(start, key, passedStoredRowCount - 1);
                start = Arrays.copyOf(key, key.length + 1);
                passedStoredRowCount = 0;
            }
        }

        @Override
        public void close() {
            if (isClosed) {
                return;
            }
            isClosed = true;
            storedRows.close();
            openCursors.remove(openCursors.lastIndexOf(this));
            if (!isRecorded) {
                return;
            }
            if (isExhausted && ignoresDeletions) {
                recordRangeIgnoringDeletions(start, end, passedStoredRowCount);
            } else if (isExhausted) {
                recordRange(start, end, passedStoredRowCount);
            } else if (position != null && reverse) {
                recordRange(position, end, passedStoredRowCount);
            } else if (position != null) {
                recordRange(start, Arrays.copyOf(position, position.length + 1), passedStoredRowCount);
            }
        }
    }
}
