package dev.ordo.transaction.escrow;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import dev.ordo.sql.ResultColumn;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.sql.codec.ValueCodec;
import dev.ordo.sql.executor.table.IndexLayout;
import dev.ordo.sql.executor.table.TableLayout;
import dev.ordo.statemachine.certification.Read;
import dev.ordo.statemachine.certification.TableWatches;
import dev.ordo.statemachine.certification.Write;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Cursor;
import dev.ordo.storage.WouldBlockException;
import dev.ordo.transaction.readset.RangeValidation;
import dev.ordo.transaction.record.CapturedStatement;
import dev.ordo.transaction.record.RecordedStep;
import dev.ordo.transaction.record.RecordingTransaction;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Tells which rows of a table a completed statement has returned, by comparing its result with the rows that it has read. */
final class ReturnedRows {
    enum Status {
        RETURNED,
        NOT_RETURNED,
        /** The result's columns do not distinguish the row from one that was not returned. */
        UNKNOWN
    }

    private final RecordingTransaction transaction;
    private final Table table;
    private final int stepIndex;
    private final CapturedStatement captured;
    private final int resultIndex;
    private @Nullable Set<byte[]> readRowKeys;
    private @Nullable Comparison comparison;
    private int comparedRowCount;

    /** Describes the rows from which the result column at resultIndex of the step at stepIndex stems. */
    ReturnedRows(
            RecordingTransaction transaction, Table table, int stepIndex, CapturedStatement captured, int resultIndex) {
        this.transaction = transaction;
        this.table = table;
        this.stepIndex = stepIndex;
        this.captured = captured;
        this.resultIndex = resultIndex;
    }

    Status getStatus(byte[] rowKey) {
        List<@Nullable Object[]> rows = stepIndex < transaction.getReceivedStepCount()
                ? captured.result().getFetchedRows()
                : captured.result().getBuffered().rows();
        if (rows.isEmpty()) {
            return Status.NOT_RETURNED;
        }
        readRowKeys = readRowKeys != null ? readRowKeys : collectReadRowKeys();
        boolean wasRead = readRowKeys.contains(rowKey);
        // An outer join may have returned null in its place.
        if (readRowKeys.size() == 1
                && wasRead
                && getWriteCount(stepIndex) == 0
                && rows.getFirst()[resultIndex] != null) {
            return Status.RETURNED;
        }
        if (comparison == null || comparedRowCount != rows.size()) {
            comparedRowCount = rows.size();
            comparison = new Comparison(
                    rows, readRowKeys, new ResultShape(captured.statement().getStatement()));
        }
        return comparison.getStatus(rowKey, wasRead);
    }

    private int getWriteCount(int lastStepIndex) {
        return lastStepIndex < 0 ? 0 : transaction.getSteps().get(lastStepIndex).writeEnd();
    }

    private Set<byte[]> collectReadRowKeys() {
        Set<byte[]> keys = new TreeSet<>(Arrays::compareUnsigned);
        List<RecordedStep> steps = transaction.getSteps();
        NavigableMap<byte[], byte[]> ownEntries = new TreeMap<>(Arrays::compareUnsigned);
        for (Write write : transaction.getWrites(0, getWriteCount(stepIndex))) {
            if (write.value() != null) {
                ownEntries.put(write.key(), write.value());
            }
        }
        int readStart = stepIndex == 0 ? 0 : steps.get(stepIndex - 1).readEnd();
        for (Read read :
                transaction.getReads().subList(readStart, steps.get(stepIndex).readEnd())) {
            int storageId = TableWatches.getStorageId(read.key());
            boolean isOfTable = storageId == table.storageId();
            if (read.kind() == Read.Kind.ABSENT) {
                continue;
            }
            if (isOfTable && read.end() == null) {
                keys.add(read.key());
            } else if (isOfTable && read.candidateKeys() != null) {
                keys.addAll(read.candidateKeys());
            } else if (isOfTable || table.indexes().stream().anyMatch(index -> index.storageId() == storageId)) {
                addScannedRowKeys(read, isOfTable, ownEntries, keys);
            }
        }
        return keys;
    }

    private void addScannedRowKeys(
            Read read, boolean isOfTable, NavigableMap<byte[], byte[]> ownEntries, Set<byte[]> keys) {
        byte[] prefix = TableLayout.encodePrefix(table.storageId());
        byte[] end = read.end() != null ? read.end() : Arrays.copyOf(read.key(), read.key().length + 1);
        if (read.rowCount() > RangeValidation.MAX_SCANNED_ROW_COUNT
                && transaction.getReadMode() == BlockingMode.NON_BLOCKING) {
            throw WouldBlockException.INSTANCE;
        }
        try (Cursor entries = transaction.getSnapshot().scan(read.key(), end, false, transaction.getReadMode())) {
            while (entries.next()) {
                keys.add(
                        isOfTable
                                ? entries.getKey()
                                : IndexLayout.decodeRowKey(prefix, entries.getKey(), entries.getValue()));
            }
        }
        ownEntries
                .subMap(read.key(), Arrays.compareUnsigned(read.key(), end) < 0 ? end : read.key())
                .forEach((key, value) -> keys.add(isOfTable ? key : IndexLayout.decodeRowKey(prefix, key, value)));
    }

    /** Counts the equal projections, to the result's columns from one scan of the table, of the returned rows and of the rows that were read. */
    private final class Comparison {
        private final TableLayout layout = new TableLayout(table);
        private final List<ResultColumn> columns = captured.statement().getColumns();
        private final int[] resultIndexes;
        private final boolean mayRepeatRows;
        private final boolean hasUnknownOrigin;

        /** By row key, the versions that the statement has written. It may have returned any of them. */
        private final SetMultimap<ByteBuffer, ByteBuffer> writtenProjections = HashMultimap.create();

        private final Set<byte[]> writtenKeys = new TreeSet<>(Arrays::compareUnsigned);
        private final Multiset<ByteBuffer> returnedProjections = HashMultiset.create();
        private final Multiset<ByteBuffer> readProjections = HashMultiset.create();

        Comparison(List<@Nullable Object[]> rows, Set<byte[]> rowKeys, ResultShape shape) {
            mayRepeatRows = shape.mayRepeatRows();
            resultIndexes = IntStream.range(0, columns.size())
                    .filter(index -> columns.get(index).tableOid() == table.oid()
                            && columns.get(index).scanId()
                                    == columns.get(resultIndex).scanId())
                    .filter(index -> columns.get(index).type().oid()
                            == table.getColumn(columns.get(index).columnId())
                                    .type()
                                    .oid())
                    .toArray();
            rows.forEach(row -> returnedProjections.add(encodeProjection(row, index -> index)));
            for (Write write : transaction.getWrites(getWriteCount(stepIndex - 1), getWriteCount(stepIndex))) {
                byte[] value = write.value();
                if (TableWatches.getStorageId(write.key()) == table.storageId()) {
                    writtenKeys.add(write.key());
                    if (value != null) {
                        writtenProjections.put(ByteBuffer.wrap(write.key()), projectRow(write.key(), value));
                    }
                }
            }
            for (byte[] key : Sets.union(rowKeys, writtenKeys)) {
                readProjections.addAll(listReturnedProjections(key));
            }
            hasUnknownOrigin = rows.stream()
                    .anyMatch(row -> row[resultIndex] != null
                            && !readProjections.contains(encodeProjection(row, index -> index)));
        }

        Status getStatus(byte[] rowKey, boolean wasRead) {
            boolean wasWritten = writtenKeys.contains(rowKey);
            Status status = wasWritten || hasUnknownOrigin ? Status.UNKNOWN : Status.NOT_RETURNED;
            for (ByteBuffer projection : listReturnedProjections(rowKey)) {
                int returnedCount = returnedProjections.count(projection);
                int readCount = readProjections.count(projection);
                if ((wasRead || wasWritten) && (readCount == 1 || (!mayRepeatRows && returnedCount >= readCount))) {
                    return Status.RETURNED;
                }
                if (wasRead || returnedCount > readCount) {
                    status = Status.UNKNOWN;
                }
            }
            return status;
        }

        /** Returns the projections that the row had before or during the statement, as far as the result has them. */
        private Set<ByteBuffer> listReturnedProjections(byte[] rowKey) {
            Set<ByteBuffer> projections = new HashSet<>(writtenProjections.get(ByteBuffer.wrap(rowKey)));
            transaction.setVisibleWriteCount(getWriteCount(stepIndex - 1));
            try {
                byte[] value = transaction.getUnrecorded(rowKey);
                if (value != null) {
                    projections.add(projectRow(rowKey, value));
                }
            } finally {
                transaction.setVisibleWriteCount(Integer.MAX_VALUE);
            }
            projections.retainAll(returnedProjections);
            return projections;
        }

        private ByteBuffer projectRow(byte[] rowKey, byte[] value) {
            return encodeProjection(
                    layout.decodeRow(rowKey, value),
                    index -> table.getColumnIndex(columns.get(index).columnId()));
        }

        private ByteBuffer encodeProjection(@Nullable Object[] values, IntUnaryOperator valueIndexes) {
            ByteWriter out = new ByteWriter();
            for (int index : resultIndexes) {
                ValueCodec.encode(out, columns.get(index).type(), values[valueIndexes.applyAsInt(index)]);
            }
            return ByteBuffer.wrap(out.toByteArray());
        }
    }
}
