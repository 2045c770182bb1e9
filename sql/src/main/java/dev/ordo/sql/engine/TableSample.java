package dev.ordo.sql.engine;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.ordo.sql.TableSizes;
import dev.ordo.sql.catalog.Column;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.codec.KeyCodec;
import dev.ordo.sql.executor.Execution;
import dev.ordo.sql.executor.table.TableLayout;
import dev.ordo.sql.keyspace.KeyValueCursor;
import dev.ordo.sql.planner.optimizer.TableStatistics;
import dev.ordo.sql.planner.optimizer.TableStatistics.ColumnStatistics;
import dev.ordo.sql.type.TypeKind;
import dev.ordo.sql.type.Values;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A random sample of the rows in a few key ranges of a table. Its time and memory do not grow with the table. */
final class TableSample {
    private static final int MAX_ROW_COUNT = 16_000;
    private static final int MAX_BYTES = 4 << 20;

    /** Bounds the scan of a range whose size the store has underestimated. */
    private static final int MAX_SCANNED_ROW_COUNT = 500_000;

    private static final int MAX_SORTED_VALUE_COUNT = 1000;
    private static final int QUANTILE_COUNT = 65;

    @SuppressWarnings("ArrayRecordComponent")
    private record StoredRow(double rank, int rangeIndex, byte[] key, byte[] value) {}

    private final TableLayout layout;
    private final Execution execution;
    private final SplittableRandom random = new SplittableRandom(0);

    /** The scanned rows whose random ranks are below maxRank, in key order. */
    private final List<StoredRow> rows = new ArrayList<>();

    private final double scannedFraction;
    private double maxRank = 1;
    private long byteCount;
    private long scannedRowCount;

    /** Reads the sample outside the read set of execution. */
    TableSample(Table table, TableSizes sizes, Execution execution) {
        this.layout = new TableLayout(table);
        this.execution = execution;
        List<TableSizes.Range> ranges = sizes.listSampleRanges(table.storageId());
        long scannedBytes = 0;
        for (int index = 0; index < ranges.size(); index++) {
            TableSizes.Range range = ranges.get(index);
            scannedBytes += range.storedBytes();
            try (KeyValueCursor cursor = execution.getTransaction().scanUnrecorded(range.start(), range.end(), false)) {
                while (scannedRowCount < MAX_SCANNED_ROW_COUNT && cursor.next()) {
                    execution.chargeRows(1);
                    offerRow(index, cursor);
                }
            }
        }
        this.scannedFraction = Math.min(1, (scannedBytes + 1.0) / (sizes.estimateStoredBytes(table.storageId()) + 1));
    }

    private void offerRow(int rangeIndex, KeyValueCursor cursor) {
        scannedRowCount++;
        double rank = random.nextDouble();
        if (rank < maxRank) {
            rows.add(new StoredRow(rank, rangeIndex, cursor.getKey(), cursor.getValue()));
            byteCount += rows.getLast().value.length;
        }
        while (rows.size() > MAX_ROW_COUNT || byteCount > MAX_BYTES) {
            maxRank *= 0.75;
            rows.removeIf(row -> row.rank >= maxRank);
            byteCount = rows.stream().mapToLong(row -> row.value.length).sum();
        }
    }

    TableStatistics computeStatistics() {
        long rowCount = Math.max(1, Math.round(scannedRowCount / scannedFraction));
        Map<Integer, ColumnStatistics> columnsById = new HashMap<>();
        List<Column> columns = layout.getTable().columns();
        for (int index = 0; index < columns.size() && !rows.isEmpty(); index++) {
            Column column = columns.get(index);
            if (KeyCodec.isSupported(column.type())
                    && !column.type().isArray()
                    && column.type().kind() != TypeKind.JSONB) {
                columnsById.put(column.id(), summarizeColumn(column, index, rowCount));
            }
        }
        return new TableStatistics(rowCount, columnsById);
    }

    private ColumnStatistics summarizeColumn(Column column, int columnIndex, long rowCount) {
        TableLayout.Decoder decoder = layout.createDecoder(0, index -> index == columnIndex);
        @Nullable Object[] slots = new Object[layout.getTable().columns().size()];
        List<Object> values = new ArrayList<>();
        Multiset<Object> rowCountsByValue = HashMultiset.create();
        Multiset<Object> rangeCountsByValue = HashMultiset.create();
        Set<Object> rangeValues = new HashSet<>();
        int rangeIndex = 0;
        for (StoredRow row : rows) {
            if (row.rangeIndex != rangeIndex) {
                rangeIndex = row.rangeIndex;
                rangeValues = new HashSet<>();
            }
            decoder.decode(row.key, row.value, slots, execution);
            Object value = slots[columnIndex];
            if (value != null) {
                Object key = Objects.requireNonNull(Values.toHashKey(column.type(), value));
                values.add(value);
                rowCountsByValue.add(key);
                rangeCountsByValue.add(key, rangeValues.add(key) ? 1 : 0);
            }
        }
        if (values.isEmpty()) {
            return new ColumnStatistics(1, 1, List.of());
        }
        // Equal values that are stored together look frequent by their rows, but not by their ranges.
        double distinctCount = Math.max(
                estimateDistinctCount(rowCountsByValue, Math.min(1, (double) rows.size() / rowCount)),
                estimateDistinctCount(rangeCountsByValue, scannedFraction));
        int sortedCount = Math.min(values.size(), MAX_SORTED_VALUE_COUNT);
        List<String> keys = IntStream.range(0, sortedCount)
                .mapToObj(index ->
                        ColumnStatistics.encodeQuantile(column.type(), values.get(index * values.size() / sortedCount)))
                .sorted()
                .toList();
        return new ColumnStatistics(
                1 - (double) values.size() / rows.size(),
                distinctCount,
                IntStream.range(0, QUANTILE_COUNT)
                        .mapToObj(index -> keys.get(index * (keys.size() - 1) / (QUANTILE_COUNT - 1)))
                        .toList());
    }

    /** The estimator of Haas and Stokes, for a sample that is sampledFraction of its population. */
    private static double estimateDistinctCount(Multiset<Object> sample, double sampledFraction) {
        long singletonCount = sample.entrySet().stream()
                .filter(entry -> entry.getCount() == 1)
                .count();
        return (double) sample.size()
                * sample.elementSet().size()
                / (sample.size() - singletonCount * (1 - sampledFraction));
    }
}
