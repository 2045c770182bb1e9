package dev.ordo.transaction;

import com.google.common.collect.FluentIterable;
import com.google.common.collect.Iterables;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import dev.ordo.sql.catalog.Column;
import dev.ordo.sql.catalog.Index;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.type.EnumLabel;
import dev.ordo.sql.type.Interval;
import dev.ordo.sql.type.Jsonb;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TypeKind;
import dev.ordo.sql.type.Types;
import dev.ordo.sql.type.Values;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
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
    private static final int MAX_JSON_MEMBER_COUNT = 16;
    private static final String TEMPORARY_JSON_KEY = "ordo_temporary";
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
            Iterable<Object> derivedValues =
                    finalValue == null ? List.of() : listNearbyValues(column.type(), finalValue);
            for (Object value : Iterables.<@Nullable Object>concat(values, derivedValues)) {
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

    /** Is lazy, because each value is a copy of array. */
    private static Iterable<Object> deriveArrays(SqlType elementType, List<@Nullable Object> array) {
        Object last = array.isEmpty() ? null : array.getLast();
        Iterable<Object> elements = last == null ? List.of() : listNearbyValues(elementType, last);
        return Iterables.concat(
                Iterables.transform(elements, element -> appendElement(array.subList(0, array.size() - 1), element)),
                Iterables.transform(elements, element -> appendElement(array, element)),
                List.of(appendElement(array, null)));
    }

    private static Object appendElement(List<?> array, @Nullable Object element) {
        List<@Nullable Object> elements = new ArrayList<>(array);
        elements.add(element);
        return elements;
    }

    /** Prefers to change one scalar, which keeps the document's shape. */
    private static Iterable<Object> deriveJsonNodes(Object node) {
        Iterable<Object> numbers = listNearbyValues(Types.NUMERIC, BigDecimal.ZERO);
        if (node instanceof List<?> array) {
            return Iterables.transform(numbers, number -> appendElement(array, number));
        }
        if (!(node instanceof Map<?, ?> object)) {
            return Iterables.concat(deriveJsonScalars(node), numbers);
        }
        return FluentIterable.from(object.entrySet())
                .limit(MAX_JSON_MEMBER_COUNT)
                .transformAndConcat(member -> Iterables.transform(
                        deriveJsonScalars(member.getValue()),
                        value -> putMember(object, (String) member.getKey(), value)))
                .append(Iterables.transform(numbers, number -> putMember(object, TEMPORARY_JSON_KEY, number)));
    }

    private static Iterable<Object> deriveJsonScalars(Object node) {
        return switch (node) {
            case String _ -> listNearbyValues(Types.TEXT, node);
            case BigDecimal _ -> listNearbyValues(Types.NUMERIC, node);
            default -> List.of();
        };
    }

    private static Object putMember(Map<?, ?> object, String key, Object value) {
        Map<String, Object> members = new TreeMap<>(Jsonb.KEY_ORDER);
        object.forEach((oldKey, oldValue) -> members.put((String) oldKey, oldValue));
        members.put(key, value);
        return members;
    }

    /** The offsets double, so that few attempts leave a dense range of used values. */
    private static Iterable<Object> listNearbyValues(SqlType type, Object value) {
        TypeKind kind = type.kind();
        if (value instanceof Boolean flag) {
            return List.of(!flag);
        }
        if (value instanceof Jsonb document) {
            return Iterables.transform(deriveJsonNodes(document.root()), Jsonb::new);
        }
        if (kind == TypeKind.ARRAY) {
            return deriveArrays(type.elementType(), Values.asList(value));
        }
        if (kind == TypeKind.ENUM) {
            return Iterables.transform(type.labels(), EnumLabel::sortKey);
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
                    case INTERVAL -> {
                        Interval interval = (Interval) value;
                        values.add(new Interval(
                                interval.months(),
                                interval.days(),
                                interval.micros() + TimeUnit.SECONDS.toMicros(offset)));
                    }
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
