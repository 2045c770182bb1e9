package dev.ordo.sql.executor.snapshot;

import static java.util.Objects.requireNonNull;

import dev.ordo.sql.ExecutionContext;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.keyspace.KeyValueCursor;
import dev.ordo.sql.keyspace.KeyValueTransaction;
import dev.ordo.sql.keyspace.RowFilter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A view of a transaction as it was when a statement began, for statements that read tables after they have written.
 * Writes go through {@link #getWriter}, which applies them at once and keeps the previous values for this view. Once those are
 * large, it keeps no further ones, and reads the transaction at a savepoint.
 */
public final class StatementSnapshot extends ForwardingTransaction {
    private record Original(byte @Nullable [] value) {}

    @SuppressWarnings("ArrayRecordComponent")
    private record DeletedRange(byte[] start, byte[] end, int savepoint) {}

    private static final int ENTRY_BYTES = 80;
    private static final int REPORT_STEP_BYTES = 8 << 20;

    private final List<DeletedRange> deletedRanges = new ArrayList<>();
    private long originalBytes;
    private long reportedBytes;
    private @Nullable ExecutionContext execution;
    private int savepoint;
    private boolean mayRevisitRows = true;

    /** Whether originals lacks the later writes. A replay never gets there. */
    private boolean readsAtSavepoint;

    private final NavigableMap<byte[], Original> originals = new TreeMap<>(Arrays::compareUnsigned);

    /** The rows that the statement itself has updated or deleted. */
    private final Set<ByteBuffer> changedRowKeys = new HashSet<>();

    public StatementSnapshot(KeyValueTransaction transaction) {
        super(transaction);
    }

    /**
     * Returns the current state of the transaction. Call it before the first write.
     *
     * @param execution reserves the memory of this view
     * @param mayRevisitRows whether the statement may pass one key to {@link #beginRowChange} twice
     */
    public KeyValueTransaction getWriter(ExecutionContext execution, boolean mayRevisitRows) {
        this.execution = execution;
        this.mayRevisitRows = mayRevisitRows;
        this.savepoint = delegate.createSavepoint();
        return new ForwardingTransaction(delegate) {
            @Override
            public byte @Nullable [] getForUndo(byte[] key) {
                return delegate.getForUndo(key);
            }

            @Override
            public void put(byte[] key, byte[] value) {
                keepOriginal(key);
                super.put(key, value);
            }

            @Override
            public void delete(byte[] key) {
                keepOriginal(key);
                super.delete(key);
            }

            @Override
            public void deleteRange(byte[] start, byte[] end) {
                invalidateRange(start, end);
                super.deleteRange(start, end);
            }

            @Override
            public void rollbackToSavepoint(int targetSavepoint) {
                deletedRanges.removeIf(range -> range.savepoint >= targetSavepoint);
                super.rollbackToSavepoint(targetSavepoint);
            }
        };
    }

    /** Returns false if the statement has changed the row at key before. Raises 27000 if a function has. */
    public boolean beginRowChange(byte[] key) {
        if ((mayRevisitRows || !readsAtSavepoint) && !changedRowKeys.add(ByteBuffer.wrap(key))) {
            return false;
        }
        if (mayRevisitRows && readsAtSavepoint) {
            originalBytes += (long) ENTRY_BYTES + key.length;
        }
        if (hasChanged(key)) {
            throw createConcurrentChange();
        }
        return true;
    }

    /** Returns whether the statement, or a function or trigger that it has called, has changed the value of key. */
    public boolean hasChanged(byte[] key) {
        Original original = originals.get(key);
        if (original == null && readsAtSavepoint) {
            byte[] value = this.<byte @Nullable []>readInitialState(() -> delegate.getForUndo(key));
            original = Arrays.equals(value, delegate.getForUndo(key)) ? null : new Original(value);
        }
        return original != null && !Arrays.equals(original.value, delegate.get(key));
    }

    /** Returns whether {@link #hasChanged} can be true, without a read. */
    public boolean hasWritten(byte[] key) {
        return readsAtSavepoint || originals.containsKey(key);
    }

    /** Returns whether the statement itself has updated or deleted the row at key. */
    public boolean hasBegunRowChange(byte[] key) {
        return changedRowKeys.contains(ByteBuffer.wrap(key));
    }

    /** Reverses {@link #beginRowChange} for a row that a trigger has skipped. */
    public void cancelRowChange(byte[] key) {
        changedRowKeys.remove(ByteBuffer.wrap(key));
    }

    public static SqlException createConcurrentChange() {
        return new SqlException(
                SqlState.TRIGGERED_DATA_CHANGE_VIOLATION,
                "tuple to be updated was already modified by an operation triggered by the current command");
    }

    /** Keeps the current value of key for this view, unless it already has one. */
    public void keepOriginal(byte[] key) {
        if (execution != null && originalBytes >= reportedBytes + REPORT_STEP_BYTES) {
            execution.reserveMemory(2 * (originalBytes - reportedBytes));
            reportedBytes = originalBytes;
        }
        if (execution != null && !readsAtSavepoint && originalBytes > execution.getSpillThresholdBytes()) {
            execution.denyReplay("a large statement that reads tables after its writes");
            readsAtSavepoint = true;
        }
        if (readsAtSavepoint) {
            return;
        }
        originals.computeIfAbsent(key, _ -> {
            byte[] value = delegate.getForUndo(key);
            originalBytes += (long) ENTRY_BYTES + key.length + (value == null ? 0 : value.length);
            return new Original(value);
        });
    }

    public long getOriginalBytes() {
        return originalBytes;
    }

    /** Makes reads from start to end fail, because DDL has deleted that range without keeping its values. */
    public void invalidateRange(byte[] start, byte[] end) {
        deletedRanges.add(new DeletedRange(start, end, delegate.createSavepoint()));
    }

    private void checkNotDeleted(byte[] key) {
        for (DeletedRange range : deletedRanges) {
            if (Arrays.compareUnsigned(range.start, key) <= 0 && Arrays.compareUnsigned(key, range.end) < 0) {
                throw new SqlException(
                        SqlState.OBJECT_IN_USE,
                        "a table or index was truncated, rewritten or dropped while an open query reads it");
            }
        }
    }

    /** Runs read, which the originals have to correct afterwards. */
    private <T extends @Nullable Object> T readInitialState(Supplier<T> read) {
        return readsAtSavepoint ? delegate.readAtSavepoint(savepoint, read) : read.get();
    }

    private byte @Nullable [] chooseOriginal(byte[] key, byte @Nullable [] currentValue) {
        checkNotDeleted(key);
        Original original = originals.get(key);
        return original == null ? currentValue : original.value;
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        return chooseOriginal(key, this.<byte @Nullable []>readInitialState(() -> delegate.get(key)));
    }

    @Override
    public byte @Nullable [] getUnrecorded(byte[] key) {
        return chooseOriginal(key, this.<byte @Nullable []>readInitialState(() -> delegate.getUnrecorded(key)));
    }

    @Override
    public KeyValueCursor scan(byte[] start, byte[] end, boolean reverse) {
        return new MergingCursor(super.scan(start, end, reverse), start, end, reverse, true);
    }

    @Override
    public KeyValueCursor scanUnrecorded(byte[] start, byte[] end, boolean reverse) {
        return new MergingCursor(super.scanUnrecorded(start, end, reverse), start, end, reverse, false);
    }

    @Override
    public KeyValueCursor scanFiltered(byte[] start, byte[] end, boolean reverse, RowFilter filter) {
        return new MergingCursor(delegate.scanFiltered(start, end, reverse, filter), start, end, reverse, true);
    }

    private final class MergingCursor implements KeyValueCursor {
        private final KeyValueCursor current;
        private final NavigableMap<byte[], Original> range;
        private final byte[] start;
        private final boolean isRecorded;
        private final Comparator<byte[]> order;
        private boolean hasLookahead;
        private boolean isCurrentExhausted;
        private byte @Nullable [] key;
        private byte @Nullable [] value;

        MergingCursor(KeyValueCursor current, byte[] start, byte[] end, boolean reverse, boolean isRecorded) {
            NavigableMap<byte[], Original> ascending = originals.subMap(start, true, end, false);
            Comparator<byte[]> ascendingOrder = Arrays::compareUnsigned;
            this.current = current;
            this.start = start;
            this.range = reverse ? ascending.descendingMap() : ascending;
            this.order = reverse ? ascendingOrder.reversed() : ascendingOrder;
            this.isRecorded = isRecorded;
        }

        @Override
        public boolean next() {
            checkNotDeleted(start);
            do {
                if (!hasLookahead && !isCurrentExhausted) {
                    hasLookahead = readInitialState(current::next);
                    isCurrentExhausted = !hasLookahead;
                }
                Map.Entry<byte[], Original> original = key == null ? range.firstEntry() : range.higherEntry(key);
                if (original == null && !hasLookahead) {
                    return false;
                }
                int comparison =
                        original == null ? 1 : !hasLookahead ? -1 : order.compare(original.getKey(), current.getKey());
                if (original != null && comparison <= 0) {
                    key = original.getKey();
                    value = original.getValue().value;
                    if (isRecorded) {
                        delegate.get(key);
                    }
                } else {
                    key = current.getKey();
                    value = current.getValue();
                }
                hasLookahead &= comparison < 0;
            } while (value == null);
            return true;
        }

        @Override
        public byte[] getKey() {
            return requireNonNull(key);
        }

        @Override
        public byte[] getValue() {
            return requireNonNull(value);
        }

        @Override
        public void ignoreDeletions() {
            current.ignoreDeletions();
        }

        @Override
        public void excludeEntry(byte[] entryKey) {
            current.excludeEntry(entryKey);
        }

        @Override
        public void markMatch() {
            // A row that only the originals have is one of the statement's writes, which replay reads anyway.
            if (!hasLookahead && !isCurrentExhausted) {
                current.markMatch();
            }
        }

        @Override
        public void close() {
            current.close();
        }
    }
}
