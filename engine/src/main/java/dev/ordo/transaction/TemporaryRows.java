package dev.ordo.transaction;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import dev.ordo.sql.catalog.Column;
import dev.ordo.sql.catalog.Index;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.type.TypeKind;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds the intermediate version of a row through which a subscriber can swap unique values by updates alone. */
final class TemporaryRows {
    /** Tells whether a row can have its value in the unique key with keyIndex while the others change. */
    interface KeyTest {
        boolean isAvailable(int keyIndex, @Nullable Object[] row);
    }

    private static final long MAX_OFFSET = 1L << 32;
    private static final String ALPHABET = "0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ";

    private final SubscriberConstraints constraints;
    private final Table table;
    private final List<Integer> primaryKeyIds;

    TemporaryRows(SubscriberConstraints constraints) {
        this.constraints = constraints;
        this.table = constraints.getTable();
        Index primaryKey = table.findPrimaryKey();
        this.primaryKeyIds = primaryKey == null ? List.of() : primaryKey.getColumnIds();
    }

    /**
     * Returns finalRow with other values where keyTest rejects it, or null if no valid ones are found.
     *
     * @param writtenRows the versions of the row that the transaction has written, whose values are preferred
     */
    @Nullable
    Object @Nullable [] findRow(@Nullable Object[] finalRow, List<@Nullable Object[]> writtenRows, KeyTest keyTest) {
        @Nullable Object[] row = finalRow;
        for (int keyIndex = 0; row != null && keyIndex < constraints.getKeyCount(); keyIndex++) {
            if (!keyTest.isAvailable(keyIndex, row)) {
                row = changeKey(keyIndex, row, writtenRows, keyTest);
            }
        }
        return row;
    }

    private @Nullable Object @Nullable [] changeKey(
            int keyIndex, @Nullable Object[] row, List<@Nullable Object[]> writtenRows, KeyTest keyTest) {
        // In a composite key, the column that the transaction has changed comes first.
        List<Column> columns = constraints.listInputColumns(keyIndex).reversed().stream()
                .sorted(Comparator.comparing(
                        column -> listWrittenValues(column, row, writtenRows).isEmpty()))
                .toList();
        for (Column column : columns) {
            List<@Nullable Object> values = listWrittenValues(column, row, writtenRows);
            values.add(null);
            Object finalValue = row[table.getColumnIndex(column.id())];
            if (finalValue != null) {
                values.addAll(listNearbyValues(column.type().kind(), finalValue));
            }
            for (Object value : values) {
                @Nullable Object[] candidate = constraints.tryChangeRow(row, column, value);
                if (candidate != null
                        && hashPrimaryKey(candidate) == hashPrimaryKey(row)
                        && IntStream.rangeClosed(0, keyIndex)
                                .allMatch(index -> keyTest.isAvailable(index, candidate))) {
                    return candidate;
                }
            }
        }
        return null;
    }

    private long hashPrimaryKey(@Nullable Object[] row) {
        return SubscriberConstraints.hashColumns(table, primaryKeyIds, row);
    }

    private List<@Nullable Object> listWrittenValues(
            Column column, @Nullable Object[] row, List<@Nullable Object[]> writtenRows) {
        int columnIndex = table.getColumnIndex(column.id());
        List<@Nullable Object> values = new ArrayList<>();
        for (@Nullable Object[] writtenRow : writtenRows) {
            if (!Objects.deepEquals(writtenRow[columnIndex], row[columnIndex])) {
                values.add(writtenRow[columnIndex]);
            }
        }
        return values;
    }

    /** The offsets double, so that few attempts leave a dense range of used values. */
    private static List<Object> listNearbyValues(TypeKind kind, Object value) {
        if (value instanceof Boolean flag) {
            return List.of(!flag);
        }
        List<Object> values = new ArrayList<>();
        if (kind == TypeKind.TEXT || kind == TypeKind.PADDED_TEXT) {
            String text = (String) value;
            String tail = text.isEmpty() ? text : text.substring(text.offsetByCodePoints(0, 1));
            ALPHABET.chars()
                    .mapToObj(Character::toString)
                    .forEach(head -> values.addAll(List.of(head + text, head + tail)));
            return values;
        }
        for (long distance = 1; distance <= MAX_OFFSET; distance *= 2) {
            for (long offset : new long[] {distance, -distance}) {
                switch (kind) {
                    case INTEGER, DATE -> values.add((Long) value + offset);
                    case BYTEA -> values.add(Bytes.concat((byte[]) value, Longs.toByteArray(offset)));
                    case TIME ->
                        values.add(Math.floorMod(
                                (Long) value + TimeUnit.SECONDS.toMicros(offset), TimeUnit.DAYS.toMicros(1)));
                    case TIMESTAMP, TIMESTAMPTZ -> values.add((Long) value + TimeUnit.SECONDS.toMicros(offset));
                    case NUMERIC -> values.add(((BigDecimal) value).add(BigDecimal.valueOf(offset)));
                    case FLOAT -> values.add((double) (float) ((Double) value + (double) offset));
                    case UUID ->
                        values.add(new UUID(
                                ((UUID) value).getMostSignificantBits(),
                                ((UUID) value).getLeastSignificantBits() + offset));
                    default -> {}
                }
            }
        }
        return values;
    }
}
