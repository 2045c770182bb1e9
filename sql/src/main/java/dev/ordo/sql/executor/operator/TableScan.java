package dev.ordo.sql.executor.operator;

import static java.util.Objects.requireNonNull;

import dev.ordo.sql.catalog.Column;
import dev.ordo.sql.catalog.Index;
import dev.ordo.sql.codec.RowCodec;
import dev.ordo.sql.executor.Cursor;
import dev.ordo.sql.executor.Frame;
import dev.ordo.sql.executor.Operator;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.executor.expression.Call;
import dev.ordo.sql.executor.expression.Quantified;
import dev.ordo.sql.executor.expression.RoutineBody;
import dev.ordo.sql.executor.expression.SpecialFormExpression;
import dev.ordo.sql.executor.expression.StatefulFunctions;
import dev.ordo.sql.executor.table.IndexLayout;
import dev.ordo.sql.executor.table.KeyRanges;
import dev.ordo.sql.executor.table.TableLayout;
import dev.ordo.sql.keyspace.KeyValueCursor;
import dev.ordo.sql.keyspace.RowFilter;
import dev.ordo.sql.lock.RowLocker;
import dev.ordo.sql.replay.ValueCosts;
import dev.ordo.sql.trace.StatementTrace;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads rows of a table through its clustered or a secondary index. */
public final class TableScan implements Operator {
    /**
     * Where the columns of an entry go.
     *
     * @param rowDecoder null if the entries of a secondary index hold all needed columns, which entryDecoder reads
     * @param matchDecoder if not null, it reads the columns that no condition needs, of the rows that pass the filters
     * @param keySlot receives the row's key, unless it is -1
     * @param valueSlot receives the row's stored value, unless it is -1
     */
    public record Output(
            TableLayout.@Nullable Decoder rowDecoder,
            TableLayout.@Nullable KeyDecoder entryDecoder,
            TableLayout.@Nullable Decoder matchDecoder,
            int keySlot,
            int valueSlot) {
        public Output(
                TableLayout.@Nullable Decoder rowDecoder,
                TableLayout.@Nullable KeyDecoder entryDecoder,
                TableLayout.@Nullable Decoder matchDecoder,
                int keySlot) {
            this(rowDecoder, entryDecoder, matchDecoder, keySlot, -1);
        }
    }

    /**
     * How the index is read.
     *
     * @param isPoint whether the equalities give whole keys of a unique index
     * @param isRecorded false for the candidates of SKIP LOCKED
     * @param isPartition whether the plan serves the partitions of a table
     * @param allowsSettings whether the settings of the session count as inputs of the statement in its {@link Condition}
     */
    public record Mode(
            boolean isPoint, boolean isReverse, boolean isRecorded, boolean isPartition, boolean allowsSettings) {}

    /**
     * What a stored row must satisfy, whatever the other rows are.
     *
     * @param conjuncts the index conditions and the {@link #countLocalFilters local filters}
     * @param columns the id, the type and the missing value of each column that they read
     */
    public record Condition(int storageId, List<Scalar> conjuncts, List<Column> columns) {}

    /** The parts of a larger range would be too costly to certify without their filter. */
    private static final int MAX_SPLIT_ROW_COUNT = 5000;

    private static final int MAX_GAP_COUNT = 2000;

    private final Supplier<String> description;
    private final byte[] tablePrefix;
    private final KeyRanges ranges;
    private final Output output;
    private final Mode mode;
    private final Scalar[] localFilters;
    private final Scalar[] otherFilters;
    private final boolean isSecondary;
    private final boolean isSingleRange;
    private final Condition condition;
    private final boolean hasRowLocalFilter;

    public TableScan(
            Supplier<String> description,
            byte[] tablePrefix,
            KeyRanges ranges,
            Output output,
            Mode mode,
            List<Scalar> filters,
            Condition condition) {
        this.condition = condition;
        this.description = description;
        this.tablePrefix = tablePrefix;
        this.ranges = ranges;
        this.output = output;
        this.mode = mode;
        this.localFilters = filters.subList(0, countLocalFilters(filters, mode.allowsSettings))
                .toArray(new Scalar[0]);
        this.otherFilters = filters.subList(localFilters.length, filters.size()).toArray(new Scalar[0]);
        this.isSecondary = !Arrays.equals(tablePrefix, ranges.prefix());
        this.isSingleRange = ranges.isSingleRange();
        this.hasRowLocalFilter =
                isSingleRange && output.rowDecoder != null && localFilters.length > 0 && isConditionLocal();
    }

    /** Returns true only if the rows that both scans return come in the same order. */
    public boolean hasSameOrder(TableScan other) {
        return isSingleRange
                && other.isSingleRange
                && mode.isReverse == other.mode.isReverse
                && Arrays.equals(ranges.prefix(), other.ranges.prefix());
    }

    /** Returns the number of leading filters that depend on the row and the statement's inputs alone. */
    public static int countLocalFilters(List<Scalar> filters, boolean allowsSettings) {
        return (int) filters.stream()
                .takeWhile(filter -> isRowLocal(filter, allowsSettings))
                .count();
    }

    private boolean isConditionLocal() {
        return countLocalFilters(condition.conjuncts, mode.allowsSettings) == condition.conjuncts.size();
    }

    /** Returns the scan that is the first leaf of root, so that no other row is in its scope, or null. */
    public static @Nullable TableScan findOutermost(Operator root) {
        return root instanceof TableScan scan
                ? scan
                : root.getInputs().isEmpty()
                        ? null
                        : findOutermost(root.getInputs().getFirst());
    }

    /** Returns whether the scan can pass a filter to {@link KeyValueTransaction#scanFiltered}, and is not that of SKIP LOCKED. */
    public boolean hasRecordedFilter() {
        return hasRowLocalFilter && mode.isRecorded && !mode.isPoint;
    }

    /** Returns the filter that the scan would pass to {@link KeyValueTransaction#scanFiltered}, that of a range of SKIP LOCKED, or null. */
    public @Nullable RowFilter bindFilter(Frame frame) {
        boolean isCandidateRange = !mode.isRecorded && !mode.isPoint && isSingleRange && isConditionLocal();
        return hasRowLocalFilter || isCandidateRange ? new RangeCursor(frame, Collections.emptyIterator()) : null;
    }

    /** Returns whether expression depends on its slots and the statement's inputs alone. */
    private static boolean isRowLocal(Scalar expression, boolean allowsSettings) {
        boolean isNodeLocal = switch (expression) {
            case Scalar.Constant _, Scalar.Parameter _, Scalar.Slot _, SpecialFormExpression _, Quantified _ -> true;
            case Call call ->
                !(call.getFunction().body() instanceof RoutineBody)
                        && (allowsSettings || !StatefulFunctions.readsSetting(call.getFunction()));
            default -> false;
        };
        return isNodeLocal
                && !expression.isVolatile()
                && expression.getOperands().stream().allMatch(operand -> isRowLocal(operand, allowsSettings));
    }

    @Override
    public Cursor open(Frame frame) {
        if (!isSingleRange) {
            return new RangeCursor(frame, ranges.iteratePrefixes(frame, mode.isReverse));
        }
        byte[] prefix = ranges.encodeSinglePrefix(frame);
        if (prefix == null) {
            return Cursor.EMPTY;
        }
        if (mode.isPoint) {
            return readPoint(prefix, frame) ? Cursor.ofCurrentRow() : Cursor.EMPTY;
        }
        return new RangeCursor(frame, List.of(prefix).iterator());
    }

    /** Returns a scan of the same index entries that reads no row and applies no filter. */
    public TableScan withEntriesOnly() {
        return new TableScan(
                description,
                tablePrefix,
                ranges,
                new Output(null, new TableLayout.KeyDecoder(0, new Index.Key[0], new int[0]), null, -1),
                mode,
                List.of(),
                condition);
    }

    /** Returns the same scan of another partition, whose prefixes have the same lengths. */
    public TableScan withStorage(int tableStorageId, int indexStorageId) {
        return new TableScan(
                description,
                TableLayout.encodePrefix(tableStorageId),
                new KeyRanges(
                        TableLayout.encodePrefix(indexStorageId),
                        ranges.keys(),
                        ranges.equalities(),
                        ranges.lower(),
                        ranges.upper()),
                output,
                mode,
                listFilters(),
                new Condition(indexStorageId, condition.conjuncts, condition.columns));
    }

    /** Returns the codec of the stored columns that only the scan's consumer reads, or null. */
    @Nullable
    RowCodec findUnfilteredColumns() {
        TableLayout.Decoder decoder = output.matchDecoder != null || localFilters.length + otherFilters.length > 0
                ? output.matchDecoder
                : output.rowDecoder;
        return decoder == null || decoder.numericKeyDecoder() != null ? null : decoder.valueCodec();
    }

    /** Returns a scan that puts each row's stored value in valueSlot, in place of decoding {@link #findUnfilteredColumns}. */
    TableScan withStoredValue(int valueSlot) {
        Output undecoded = output.matchDecoder != null
                ? new Output(output.rowDecoder, null, output.matchDecoder.withKeyOnly(), output.keySlot, valueSlot)
                : new Output(requireNonNull(output.rowDecoder).withKeyOnly(), null, null, output.keySlot, valueSlot);
        return new TableScan(description, tablePrefix, ranges, undecoded, mode, listFilters(), condition);
    }

    private List<Scalar> listFilters() {
        return Stream.concat(Arrays.stream(localFilters), Arrays.stream(otherFilters))
                .toList();
    }

    private boolean readPoint(byte[] key, Frame frame) {
        frame.execution.chargeRows(1);
        byte[] value = isSecondary ? read(key, frame) : readRow(key, frame);
        if (!mode.isRecorded && !frame.execution.isReplay()) {
            frame.getCandidateReads().addRead(output.keySlot, skippedKeys -> recordPoint(key, skippedKeys, frame));
        }
        return value != null && acceptEntry(key, value, null, frame);
    }

    private void recordPoint(byte[] key, Set<ByteBuffer> skippedKeys, Frame frame) {
        byte[] value = frame.reader.getUnrecorded(key);
        byte[] rowKey = value != null && isSecondary ? IndexLayout.decodeRowKey(tablePrefix, key, value) : key;
        if (!skippedKeys.contains(ByteBuffer.wrap(rowKey))) {
            frame.reader.get(key);
            frame.reader.get(rowKey);
        }
    }

    private byte @Nullable [] read(byte[] key, Frame frame) {
        return mode.isRecorded ? frame.reader.get(key) : frame.reader.getUnrecorded(key);
    }

    private byte @Nullable [] readRow(byte[] key, Frame frame) {
        StatementTrace trace = findTrace(frame);
        return trace != null ? trace.readRow(frame.reader, key) : read(key, frame);
    }

    private @Nullable StatementTrace findTrace(Frame frame) {
        return mode.isRecorded && !frame.readsLaterState ? frame.execution.trace : null;
    }

    /** Decodes an entry into the slots, and returns whether it passes the filters. */
    private boolean acceptEntry(byte[] key, byte[] value, @Nullable KeyValueCursor entries, Frame frame) {
        if (output.rowDecoder == null) {
            requireNonNull(output.entryDecoder).decode(key, frame.slots);
            return frame.areAllTrue(localFilters) && frame.areAllTrue(otherFilters);
        }
        byte[] rowKey = isSecondary ? IndexLayout.decodeRowKey(tablePrefix, key, value) : key;
        byte[] rowValue = isSecondary ? readRow(rowKey, frame) : value;
        if (rowValue == null) {
            // The transaction deleted the row after this cursor was opened.
            return false;
        }
        StatementTrace trace = findTrace(frame);
        decodeRow(output.rowDecoder, rowKey, rowValue, frame);
        output.rowDecoder.traceColumns(rowKey, rowValue, frame.slots, trace);
        if (output.keySlot >= 0) {
            frame.slots[output.keySlot] = rowKey;
        }
        if (output.valueSlot >= 0) {
            frame.slots[output.valueSlot] = rowValue;
        }
        if (!frame.areAllTrue(localFilters)) {
            return false;
        }
        if (entries != null) {
            entries.markMatch();
        }
        if (!frame.areAllTrue(otherFilters)) {
            return false;
        }
        if (output.matchDecoder != null) {
            decodeRow(output.matchDecoder, rowKey, rowValue, frame);
            output.matchDecoder.traceColumns(rowKey, rowValue, frame.slots, trace);
        }
        return true;
    }

    private static void decodeRow(TableLayout.Decoder decoder, byte[] rowKey, byte[] rowValue, Frame frame) {
        if (decoder.parsesJson()) {
            frame.execution.chargeCost(ValueCosts.estimateJsonRowCost(rowValue.length));
        }
        decoder.decode(rowKey, rowValue, frame.slots, frame.execution);
    }

    @Override
    public String describe() {
        Object[] filters = listFilters().toArray();
        return description.get() + (filters.length == 0 ? "" : "\nFilter: " + Operators.joinAll(filters, " AND "));
    }

    private final class RangeCursor implements Cursor, RowFilter {
        private final Frame frame;
        private final Iterator<byte[]> prefixes;
        private @Nullable KeyValueCursor entries;
        private long entryCount;

        RangeCursor(Frame frame, Iterator<byte[]> prefixes) {
            this.frame = frame;
            this.prefixes = prefixes;
        }

        @Override
        public boolean next() {
            offerPause();
            while (true) {
                KeyValueCursor current = entries;
                while (current != null && current.next()) {
                    entryCount++;
                    frame.execution.chargeRows(1);
                    if (acceptEntry(current.getKey(), current.getValue(), current, frame)) {
                        return true;
                    }
                    offerPause();
                }
                close();
                if (!prefixes.hasNext()) {
                    return false;
                }
                if (!mode.isPoint) {
                    openRange(prefixes.next());
                } else if (readPoint(prefixes.next(), frame)) {
                    return true;
                }
            }
        }

        private void offerPause() {
            if (frame.pausePoint != null) {
                frame.pausePoint.accept(TableScan.this);
            }
        }

        private void openRange(byte[] prefix) {
            frame.execution.chargeRows(1);
            byte[] start = ranges.encodeBound(prefix, false, frame);
            byte[] end = ranges.encodeBound(prefix, true, frame);
            if (start != null && end != null && Arrays.compareUnsigned(start, end) < 0) {
                if (mode.isRecorded) {
                    entries = scanRecorded(start, end, takeFilteredScan());
                    StatementTrace trace = isSecondary || output.rowDecoder == null ? null : findTrace(frame);
                    entries = trace == null ? entries : trace.traceScan(entries);
                } else if (!frame.execution.isReplay()) {
                    RowLocker.KeyRange bounds =
                            isSecondary ? null : frame.getCandidateReads().findBounds(output.keySlot);
                    RowLocker.KeyRange range = new RowLocker.KeyRange(start, end).intersect(bounds);
                    KeyValueCursor candidates = frame.reader.scanUnrecorded(range.start(), range.end(), mode.isReverse);
                    entries = candidates;
                    frame.getCandidateReads()
                            .addRead(
                                    output.keySlot,
                                    skippedKeys -> recordRangeExcept(candidates, start, end, skippedKeys));
                } else {
                    // If the first execution ran out of rows, it has recorded which ones replay can omit.
                    entries = !isSecondary && takeFilteredScan()
                            ? frame.reader.scanFiltered(start, end, mode.isReverse, this)
                            : frame.reader.scanUnrecorded(start, end, mode.isReverse);
                }
            }
        }

        private boolean takeFilteredScan() {
            return hasRowLocalFilter
                    && (frame.execution.takePartitionScan(TableScan.this)
                            || frame.execution.takeOutermostScan(root -> TableScan.this.equals(findOutermost(root))));
        }

        private KeyValueCursor scanRecorded(byte[] start, byte[] end, boolean isFiltered) {
            return isFiltered
                    ? frame.reader.scanFiltered(start, end, mode.isReverse, this)
                    : frame.reader.scan(start, end, mode.isReverse);
        }

        /** Adds to the read set what a recorded scan of the range would, without the skipped rows unless it is large. It evaluates no filter with side effects. */
        private void recordRangeExcept(
                KeyValueCursor candidates, byte[] start, byte[] end, Set<ByteBuffer> skippedKeys) {
            boolean isFiltered = (skippedKeys.isEmpty() || entryCount > MAX_SPLIT_ROW_COUNT) && takeFilteredScan();

            int gapCount = 0;
            try (KeyValueCursor range = isSecondary
                    ? scanRecorded(start, end, isFiltered)
                    : frame.reader.rescanMatches(candidates, start, end, mode.isReverse, isFiltered ? this : null)) {
                while (range.next()) {
                    byte[] rowKey = decodeRowKey(range.getKey(), range.getValue());
                    if (!isFiltered && skippedKeys.contains(ByteBuffer.wrap(rowKey))) {
                        if (isSecondary) {
                            range.ignoreDeletions(); // The row of every other entry is read by itself.
                        } else if (gapCount++ < MAX_GAP_COUNT) {
                            range.excludeEntry(range.getKey());
                        }
                        continue;
                    }

                    byte[] rowValue = isSecondary ? frame.reader.get(rowKey) : range.getValue();
                    if (isFiltered && rowValue != null && acceptsRow(rowKey, rowValue)) {
                        range.markMatch();
                    }
                }
            }
        }

        @Override
        public Object getDefinition() {
            return condition;
        }

        @Override
        public byte[] getTablePrefix() {
            return tablePrefix;
        }

        @Override
        public byte[] getWritePrefix() {
            return isSecondary && localFilters.length > 0
                    ? tablePrefix
                    : Objects.requireNonNullElse(ranges.encodeSinglePrefix(frame), tablePrefix);
        }

        @Override
        public boolean isRecorded() {
            return mode.isRecorded;
        }

        @Override
        public boolean isPartition() {
            return mode.isPartition;
        }

        @Override
        public boolean readsSetting() {
            return countLocalFilters(condition.conjuncts, false) < condition.conjuncts.size();
        }

        @Override
        public boolean isSecondary() {
            return isSecondary;
        }

        @Override
        public byte[] decodeRowKey(byte[] entryKey, byte[] entryValue) {
            return isSecondary ? IndexLayout.decodeRowKey(tablePrefix, entryKey, entryValue) : entryKey;
        }

        @Override
        public boolean acceptsRow(byte[] rowKey, byte[] rowValue) {
            frame.execution.chargeRows(0); // Releases the values that were computed for the previous row.
            decodeRow(requireNonNull(output.rowDecoder), rowKey, rowValue, frame);
            for (Scalar conjunct : condition.conjuncts) {
                if (!conjunct.isTrue(frame)) {
                    return false;
                }
            }
            return true;
        }

        @Override
        public void close() {
            if (entries != null) {
                entries.close();
                entries = null;
            }
        }
    }
}
