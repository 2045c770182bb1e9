package dev.ordo.transaction;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.ordo.sql.ResultColumn;
import dev.ordo.sql.ast.DmlStatement;
import dev.ordo.sql.ast.FromItem;
import dev.ordo.sql.ast.Query;
import dev.ordo.sql.ast.Statement;
import dev.ordo.sql.ast.SyntaxTrees;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.sql.codec.ValueCodec;
import dev.ordo.sql.executor.IndexLayout;
import dev.ordo.sql.executor.TableLayout;
import dev.ordo.statemachine.Read;
import dev.ordo.statemachine.TableWatches;
import dev.ordo.statemachine.Write;
import dev.ordo.storage.Cursor;
import dev.ordo.storage.ReadMode;
import dev.ordo.storage.WouldBlockException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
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
    private @Nullable Comparison valueComparison;
    private @Nullable Comparison rowComparison;
    private int comparedRowCount;
    private boolean hasJoin;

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
        if (rowComparison == null || comparedRowCount != rows.size()) {
            comparedRowCount = rows.size();
            rowComparison = new Comparison(rows, readRowKeys, false);
            valueComparison = mayJoinItself() ? new Comparison(rows, readRowKeys, true) : null;
            hasJoin = valueComparison != null && containsJoin();
        }
        Status status = rowComparison.getStatus(rowKey, wasRead);
        return valueComparison == null || (status == Status.RETURNED && !hasJoin)
                ? status
                : valueComparison.getStatus(rowKey, wasRead);
    }

    /** Returns whether the table's columns in one result row may stem from several of its rows. */
    private boolean mayJoinItself() {
        Statement statement = captured.statement().getStatement();
        List<String> names = SyntaxTrees.findAll(statement, FromItem.Relation.class).stream()
                .map(relation -> relation.name().name())
                .toList();
        long targetCount = SyntaxTrees.findAll(statement, DmlStatement.class).stream()
                .filter(dml -> !(dml instanceof Query))
                .count();
        return Set.copyOf(names).size() < names.size() || targetCount + (names.contains(table.name()) ? 1 : 0) > 1;
    }

    /** In a self-join, the key beside a value can be another row's. A subquery in a condition cannot cause that. */
    private boolean containsJoin() {
        Statement statement = captured.statement().getStatement();
        return !SyntaxTrees.findAll(statement, FromItem.Join.class).isEmpty()
                || SyntaxTrees.findAll(statement, Query.Select.class).stream()
                        .anyMatch(select -> select.from().size() > 1);
    }

    private int getWriteCount(int lastStepIndex) {
        return lastStepIndex < 0 ? 0 : transaction.getSteps().get(lastStepIndex).writeEnd();
    }

    private Set<byte[]> collectReadRowKeys() {
        Set<byte[]> keys = new TreeSet<>(Arrays::compareUnsigned);
        List<RecordingTransaction.StepEnd> steps = transaction.getSteps();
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
                && transaction.getReadMode() == ReadMode.NON_BLOCKING) {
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

    /** Counts the equal projections, to the table's columns in the result, of the returned rows and of the rows that were read. */
    private final class Comparison {
        private final TableLayout layout = new TableLayout(table);
        private final List<ResultColumn> columns = captured.statement().getColumns();
        private final int[] resultIndexes;
        private final Multiset<ByteBuffer> returnedProjections = HashMultiset.create();
        private final Multiset<ByteBuffer> readProjections = HashMultiset.create();

        Comparison(List<@Nullable Object[]> rows, Set<byte[]> rowKeys, boolean isValueOnly) {
            resultIndexes = IntStream.range(0, columns.size())
                    .filter(index -> isValueOnly
                            ? index == resultIndex
                            : columns.get(index).tableOid() == table.oid())
                    .filter(index -> columns.get(index).type().oid()
                            == table.getColumn(columns.get(index).columnId())
                                    .type()
                                    .oid())
                    .toArray();
            rows.forEach(row -> returnedProjections.add(encodeProjection(row, index -> index)));
            for (byte[] key : rowKeys) {
                ByteBuffer projection = readProjection(key, stepIndex);
                if (projection != null && returnedProjections.contains(projection)) {
                    readProjections.add(projection);
                }
            }
        }

        Status getStatus(byte[] rowKey, boolean wasRead) {
            ByteBuffer before = readProjection(rowKey, stepIndex - 1);
            ByteBuffer after = readProjection(rowKey, stepIndex);
            int returnedCount = returnedProjections.count(after);
            if (!Objects.equals(before, after)) {
                // The statement may have returned it before, between or after its writes.
                return returnedCount + returnedProjections.count(before) > 0 ? Status.RETURNED : Status.UNKNOWN;
            }
            if (returnedCount == 0 || (!wasRead && returnedCount <= readProjections.count(after))) {
                return Status.NOT_RETURNED;
            }
            return wasRead && returnedCount >= readProjections.count(after) ? Status.RETURNED : Status.UNKNOWN;
        }

        /** Returns null if the row did not exist after the step at lastStepIndex. */
        private @Nullable ByteBuffer readProjection(byte[] rowKey, int lastStepIndex) {
            transaction.setVisibleWriteCount(getWriteCount(lastStepIndex));
            try {
                byte[] value = transaction.getUnrecorded(rowKey);
                return value == null
                        ? null
                        : encodeProjection(
                                layout.decodeRow(rowKey, value),
                                index -> table.getColumnIndex(columns.get(index).columnId()));
            } finally {
                transaction.setVisibleWriteCount(Integer.MAX_VALUE);
            }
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
