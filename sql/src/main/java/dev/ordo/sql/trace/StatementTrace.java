package dev.ordo.sql.trace;

import dev.ordo.sql.codec.RowCodec;
import dev.ordo.sql.keyspace.KeyValueCursor;
import dev.ordo.sql.keyspace.KeyValueTransaction;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.Values;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The dataflow of a statement's first execution, through all the routines, triggers and constraints that it runs.
 *
 * <p>The transaction reports every access of a key. A row counts as traced only if each read of its value went through {@link #readRow} or
 * {@link #traceScan}, so
 * code that knows nothing of traces makes the statement depend on the whole row.
 */
@SuppressWarnings("ReferenceEquality") // It recognizes arrays and values by their identity.
public final class StatementTrace {
    private static final int FIRST_TABLE_PREFIX = 2;

    /** An estimate of the heap that one recorded object takes besides its values. */
    private static final int OBJECT_BYTES = 100;

    /** The rows of a longer scan would enlarge the message by more than their replay costs. */
    private static final int MAX_SCANNED_ROW_COUNT = 32;

    /** A scanned range. isTraced says whether all of its rows went through {@link #traceScan}. */
    @SuppressWarnings("ArrayRecordComponent")
    record Range(byte[] start, byte[] end, boolean isTraced) {
        boolean containsKey(byte[] key) {
            return Arrays.compareUnsigned(start, key) <= 0 && Arrays.compareUnsigned(key, end) < 0;
        }
    }

    final Map<ByteBuffer, TracedKey> keys = new LinkedHashMap<>();
    final List<Range> ranges = new ArrayList<>(0);

    /** The resolved columns and the operations. Each follows its operands. */
    final List<TracedValue> nodes = new ArrayList<>();

    final List<@Nullable Object[]> resultRows = new ArrayList<>(1);

    private final UpdatedColumns updatedColumns;
    private final long maxByteCount;
    private @Nullable IdentityHashMap<byte[], List<Splice>> splicesByArray;

    /** The last result of {@link #encodeRow} that has a traced column. */
    private byte @Nullable [] encodedValue;

    private TracedKey.@Nullable WrittenRow encodedRow;

    /** The key that {@link #readRow} is reading. */
    private byte @Nullable [] currentReadKey;

    private long byteCount;
    private boolean hasRows;
    private boolean isInTracedScan;
    private boolean hasRolledBack;
    private boolean isStopped;

    /** Creates a trace that is given up once it takes more heap than maxByteCount. */
    public StatementTrace(UpdatedColumns updatedColumns, long maxByteCount) {
        this.updatedColumns = updatedColumns;
        this.maxByteCount = maxByteCount;
    }

    /** Ends the recording, and returns whether the trace is complete and has a row. */
    public boolean finishRecording() {
        boolean isUsable = hasRows && !isStopped;
        isStopped = true;
        return isUsable;
    }

    /** Frees what it has recorded, after which it has no row to encode. */
    public void discardContents() {
        keys.clear();
        ranges.clear();
        nodes.clear();
        resultRows.clear();
        splicesByArray = null;
        encodedRow = null;
    }

    /** Returns an estimate of the heap that it takes. */
    public long getByteCount() {
        return byteCount;
    }

    private boolean tryReserve(long additionalBytes) {
        byteCount += OBJECT_BYTES + additionalBytes;
        isStopped |= byteCount > maxByteCount;
        return !isStopped;
    }

    private @Nullable TracedKey recordAccess(byte[] key) {
        if (isStopped || Byte.toUnsignedInt(key[0]) < FIRST_TABLE_PREFIX) {
            return null;
        }
        List<Splice> splices = getSplices(key);
        int keyCount = keys.size();
        TracedKey known = keys.computeIfAbsent(ByteBuffer.wrap(key), _ -> new TracedKey(key, splices));
        if (keys.size() > keyCount) {
            var _ = tryReserve(key.length);
        } else if (!Splice.areEquivalent(known.splices, splices)) {
            // Two derivations have met at one key, and must keep doing so.
            Splice.addGuards(known.splices);
            Splice.addGuards(splices);
        }
        return known;
    }

    /** Reports that the transaction has looked up the value of key. */
    public void recordValueRead(byte[] key) {
        TracedKey accessed = recordAccess(key);
        if (accessed != null) {
            Splice.addGuards(accessed.splices);
            accessed.hasUntracedRead |= key != currentReadKey && !isInTracedScan;
        }
    }

    /** Reports that the transaction has tested whether key exists. isOwnWrite says whether its own write gave the answer. */
    public void recordExistenceRead(byte[] key, boolean exists, boolean isOwnWrite) {
        TracedKey accessed = recordAccess(key);
        if (accessed == null) {
            return;
        }
        if (!isOwnWrite || !accessed.isWritten) {
            accessed.didExist = exists;
        } else if (hasRolledBack) {
            Splice.addGuards(accessed.splices); // The write may be that of an earlier statement.
        }
    }

    /** Reports that some writes have been undone. */
    public void recordRollback() {
        hasRolledBack = true;
    }

    /** Reports that the transaction may read all of {@code [start, end)}. */
    public void recordRangeRead(byte[] start, byte[] end) {
        if (tryReserve((long) start.length + end.length)) {
            ranges.add(new Range(start, end, isInTracedScan));
        }
    }

    /** Reports a put or, if value is null, a deletion. */
    public void recordWrite(byte[] key, byte @Nullable [] value) {
        TracedKey accessed = recordAccess(key);
        if (accessed == null) {
            return;
        }
        accessed.isWritten = true;
        if (value != null && tryReserve(value.length)) {
            accessed.lastVersion = new TracedKey.Version(
                    value, value == encodedValue ? encodedRow : null, getSplices(value), accessed.lastVersion);
        }
    }

    /** Reads the row at key. The caller may use the result only to decode columns that it then passes to {@link #traceColumns}. */
    public byte @Nullable [] readRow(KeyValueTransaction reader, byte[] key) {
        currentReadKey = key;
        try {
            return reader.get(key);
        } finally {
            currentReadKey = null;
        }
    }

    /** Returns rows, a scan of a table, as a cursor whose values the caller must treat like those of {@link #readRow}. */
    public KeyValueCursor traceScan(KeyValueCursor rows) {
        return isStopped ? rows : new TracedScan(rows);
    }

    /**
     * Returns the keys of the rows in a range that the statement has found there, without its own insertions. Returns none unless it has a
     * traced scan of just that range.
     */
    public List<byte[]> listScannedKeys(byte[] start, byte[] end) {
        return ranges.stream()
                .filter(range -> range.isTraced && Arrays.equals(range.start, start) && Arrays.equals(range.end, end))
                .limit(1)
                .flatMap(range ->
                        keys.values().stream().filter(key -> key.initialValue != null && range.containsKey(key.key)))
                .map(key -> key.key)
                .toList();
    }

    /** Replaces the columns that codec has decoded from value into target by traced values. codec is null if there are none. */
    public void traceColumns(byte[] key, byte[] value, @Nullable RowCodec codec, @Nullable Object[] target) {
        TracedKey row = isStopped ? null : keys.get(ByteBuffer.wrap(key));
        if (row == null || row.hasUntracedRead) {
            return;
        }
        List<RowCodec.Column> columns = codec == null ? List.of() : codec.getColumns();
        TracedKey.Version version = row.findVersion(value);
        if (version != null) {
            if (version.row() != null) {
                copyColumns(version.row(), columns, target);
            }
        } else if (row.initialValue != null && !Arrays.equals(row.initialValue, value)) {
            row.hasUntracedRead = true; // The caller has read another state than the transaction's.
        } else if (tryReserve(2L * value.length + (long) OBJECT_BYTES * columns.size())) {
            hasRows = true;
            row.initialValue = value;
            for (int i = 0; i < columns.size(); i++) {
                RowCodec.Column column = columns.get(i);
                target[column.rowIndex()] = row.getColumn(this, column, target[column.rowIndex()]);
            }
        }
    }

    private static void copyColumns(
            TracedKey.WrittenRow source, List<RowCodec.Column> columns, @Nullable Object[] target) {
        int index = 0;
        for (RowCodec.Column column : columns) {
            while (index < source.values().length && source.columns().get(index).id() < column.id()) {
                index++;
            }
            if (index < source.values().length
                    && source.columns().get(index).id() == column.id()
                    && source.values()[index] instanceof TracedValue traced) {
                target[column.rowIndex()] = traced;
            }
        }
    }

    /** Encodes row for the transaction's next write, under key. oldRow is the row that it replaces there, or null. */
    public byte[] encodeRow(byte[] key, RowCodec codec, @Nullable Object @Nullable [] oldRow, @Nullable Object[] row) {
        List<RowCodec.Column> columns = codec.getColumns();
        if (oldRow != null) {
            recordAssignments(TracedKey.getStorageId(key), columns, oldRow, row);
        }
        if (TracedValue.findTrace(row) == null) {
            return codec.encode(row);
        }
        @Nullable Object[] values = new Object[columns.size()];
        for (int i = 0; i < values.length; i++) {
            Object value = row[columns.get(i).rowIndex()];
            values[i] = isKept(columns.get(i), oldRow, row)
                    ? value
                    : TracedValue.toNode(value, columns.get(i).type());
        }
        encodedRow = new TracedKey.WrittenRow(columns, values);
        encodedValue = codec.encode(TracedValue.unwrapAll(row));
        return encodedValue;
    }

    private static boolean isKept(
            RowCodec.Column column, @Nullable Object @Nullable [] oldRow, @Nullable Object[] row) {
        return oldRow != null && oldRow[column.rowIndex()] == row[column.rowIndex()];
    }

    private void recordAssignments(
            int storageId, List<RowCodec.Column> columns, @Nullable Object[] oldRow, @Nullable Object[] row) {
        if (isStopped) {
            return; // One large update must not outweigh the site's usual ones.
        }
        updatedColumns.recordUpdate(storageId);
        for (int i = 0; i < columns.size(); i++) {
            if (!isKept(columns.get(i), oldRow, row)) {
                updatedColumns.recordAssignment(storageId, columns.get(i).id());
            }
        }
    }

    @Nullable
    Object resolveColumn(TracedValue.Column column) {
        if (!column.isResolved) {
            column.isResolved = true;
            if (!isStopped
                    && column.value != null
                    && updatedColumns.isUpdated(TracedKey.getStorageId(column.row.key), column.column.id())
                    && TypeCodec.isSupported(column.column.type())) {
                nodes.add(column);
            } else {
                column.addGuard();
            }
        }
        return column.isGuarded ? column.value : column;
    }

    /**
     * Records that operator has turned the plain values of operands into result, and returns result, traced if it can change. It takes
     * over operands. If operator is null, it guards them instead.
     */
    @Nullable
    Object addOperation(@Nullable TracedOperator operator, @Nullable Object[] operands, @Nullable Object result) {
        if (operator == null || result == null || isStopped) {
            var _ = TracedValue.guardAll(operands);
            return result;
        }
        for (int i = 0; i < operands.length; i++) {
            operands[i] = TracedValue.toNode(operands[i], operator.operandTypes.get(i));
        }
        if (TracedValue.findTrace(operands) == null
                || !tryReserve(Values.estimateSizes(operands) + Values.estimateSize(result))) {
            return result;
        }
        nodes.add(new TracedValue.Operation(this, result, operator, operands));
        return nodes.getLast();
    }

    /** Records a row of the statement's result, and returns its plain values. */
    public @Nullable Object[] addResultRow(@Nullable Object[] row, List<SqlType> types) {
        @Nullable Object[] values = row.clone();
        for (int i = 0; i < values.length; i++) {
            values[i] = TracedValue.toNode(row[i], types.get(i));
        }
        if (tryReserve(0)) {
            resultRows.add(values);
        }
        return TracedValue.unwrapAll(row);
    }

    /** Records that the statement depends on the bytes of key, a result of {@link KeyWriter}. */
    public void guardKey(byte[] key) {
        Splice.addGuards(getSplices(key));
    }

    void addSplices(byte[] bytes, List<Splice> splices) {
        if (tryReserve(bytes.length)) {
            splicesByArray = splicesByArray != null ? splicesByArray : new IdentityHashMap<>();
            splicesByArray.put(bytes, splices);
        }
    }

    List<Splice> getSplices(byte[] bytes) {
        return splicesByArray == null ? List.of() : splicesByArray.getOrDefault(bytes, List.of());
    }

    /** Claims what the transaction reports while it advances or closes rows, until it has returned too many. */
    private final class TracedScan implements KeyValueCursor {
        private final KeyValueCursor rows;
        private int rowCount;

        TracedScan(KeyValueCursor rows) {
            this.rows = rows;
        }

        @Override
        public boolean next() {
            if (rowCount > MAX_SCANNED_ROW_COUNT) {
                return rows.next();
            }
            boolean hasRow;
            isInTracedScan = true;
            try {
                hasRow = rows.next();
            } finally {
                isInTracedScan = false;
            }
            if (hasRow && ++rowCount <= MAX_SCANNED_ROW_COUNT) {
                var _ = recordAccess(rows.getKey());
            } else if (hasRow) {
                // A cursor that reads ahead may have reported its range already.
                byte[] key = rows.getKey();
                ranges.replaceAll(range -> range.containsKey(key) ? new Range(range.start, range.end, false) : range);
            }
            return hasRow;
        }

        @Override
        public byte[] getKey() {
            return rows.getKey();
        }

        @Override
        public byte[] getValue() {
            return rows.getValue();
        }

        @Override
        public void markMatch() {
            rows.markMatch();
        }

        @Override
        public void close() {
            isInTracedScan = rowCount <= MAX_SCANNED_ROW_COUNT;
            try {
                rows.close();
            } finally {
                isInTracedScan = false;
            }
        }
    }
}
