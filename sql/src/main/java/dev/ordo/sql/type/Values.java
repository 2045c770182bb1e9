package dev.ordo.sql.type;

import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Comparison, hashing and size limits of non-null values. */
public final class Values {
    /** The most characters in a string, or bytes in a bytea, that a function may produce. */
    public static final int MAX_VALUE_LENGTH = 64 << 20;
    /** The most elements in an array. */
    public static final int MAX_ARRAY_LENGTH = 4 << 20;

    /** The most memory that the sorts, hash tables and held results of a statement may use, by estimate. */
    public static final long MAX_MEMORY_BYTES = 256L << 20;

    /** The estimated size of an element of an array or a JSON value, without its characters or digits. */
    public static final int ELEMENT_OVERHEAD_BYTES = 48;

    private Values() {}

    /** Raises 54000 if {@code byteCount} exceeds {@link #MAX_MEMORY_BYTES}. */
    public static void checkMemory(long byteCount) {
        if (byteCount > MAX_MEMORY_BYTES) {
            throw new SqlException(
                            SqlState.PROGRAM_LIMIT_EXCEEDED,
                            "statement needs more memory than maxMemoryBytes=" + MAX_MEMORY_BYTES)
                    .withHint("Add an index for the join or the order, or process fewer rows in one statement.");
        }
    }

    /** Raises 54000 if {@code length} exceeds {@link #MAX_VALUE_LENGTH}. */
    public static void checkLength(long length) {
        if (length > MAX_VALUE_LENGTH) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "value length " + length + " exceeds the maximum " + MAX_VALUE_LENGTH);
        }
    }

    /** Raises 54000 if {@code elementCount} exceeds {@link #MAX_ARRAY_LENGTH}. */
    public static void checkArrayLength(long elementCount) {
        if (elementCount > MAX_ARRAY_LENGTH) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "array size " + elementCount + " exceeds the maximum " + MAX_ARRAY_LENGTH);
        }
    }

    /** Returns the sum of {@link #estimateSize} over values. */
    public static long estimateSizes(@Nullable Object[] values) {
        long size = 0;
        for (Object value : values) {
            size += estimateSize(value);
        }
        return size;
    }

    /** Returns the approximate number of bytes that value occupies. */
    public static long estimateSize(@Nullable Object value) {
        return switch (value) {
            case null -> 4;
            case Long _ -> 24;
            case String text -> 48 + text.length();
            case byte[] bytes -> 24 + bytes.length;
            case BigDecimal number -> 64 + number.precision() / 2;
            case Jsonb json -> estimateSize(json.root());
            case Range range ->
                72
                        + estimateSize(range.lower().value())
                        + estimateSize(range.upper().value());
            case GrowingArray array -> array.getByteCount();
            case List<?> list -> 40 + estimateSizes(list.toArray());
            case Map<?, ?> map ->
                64
                        + estimateSizes(map.keySet().toArray())
                        + estimateSizes(map.values().toArray());
            case WrappedValue wrapped -> estimateSize(wrapped.getValue());
            default -> 40;
        };
    }

    /** Returns the first of the greatest of values that is not null, or null. */
    public static @Nullable Object findGreatest(@Nullable Object[] values, Comparator<Object> order) {
        Object best = null;
        for (Object value : values) {
            if (value != null && (best == null || order.compare(value, best) > 0)) {
                best = value;
            }
        }
        return best;
    }

    /** Returns the elements of an array value or the fields of a record value. */
    @SuppressWarnings("unchecked")
    public static List<@Nullable Object> asList(Object value) {
        return (List<@Nullable Object>) value;
    }

    /** Returns whether the type has equality and an order; json has neither. */
    public static boolean isComparable(SqlType type) {
        return type.isArray()
                ? isComparable(type.elementType())
                : type.kind() != TypeKind.JSON && type.kind() != TypeKind.PSEUDO;
    }

    /** Returns the order of the non-null values of {@code type}, or raises 42883 if it has none. */
    public static Comparator<Object> getComparator(SqlType type) {
        if (!isComparable(type)) {
            throw createNotComparable(type);
        }
        return switch (type.kind()) {
            case INTEGER, OBJECT_ID, DATE, TIME, TIMESTAMP, TIMESTAMPTZ, ENUM ->
                (left, right) -> Long.compare((Long) left, (Long) right);
            case TEXT -> (left, right) -> compareText((String) left, (String) right);
            default -> (left, right) -> compare(type, left, right);
        };
    }

    /** Compares two non-null values of {@code type}. */
    public static int compare(SqlType type, Object left, Object right) {
        return switch (type.kind()) {
            case INTEGER, OBJECT_ID, DATE, TIME, TIMESTAMP, TIMESTAMPTZ, ENUM ->
                Long.compare((Long) left, (Long) right);
            case TEXT -> compareText((String) left, (String) right);
            case PADDED_TEXT -> compareText(stripPadding((String) left), stripPadding((String) right));
            case BOOLEAN -> Boolean.compare((Boolean) left, (Boolean) right);
            case FLOAT -> Double.compare((Double) left + 0.0, (Double) right + 0.0);
            case NUMERIC -> ((BigDecimal) left).compareTo((BigDecimal) right);
            case BYTEA, BIT_STRING, NETWORK, ROW_KEY -> Arrays.compareUnsigned((byte[]) left, (byte[]) right);
            case INTERVAL -> ((Interval) left).compareTo((Interval) right);
            case UUID -> compareUuids((UUID) left, (UUID) right);
            case JSONB -> Json.compare((Jsonb) left, (Jsonb) right);
            case RANGE -> ((Range) left).compareTo((Range) right);
            case ARRAY, RECORD, MULTIRANGE -> compareLists(type, asList(left), asList(right));
            case JSON, PSEUDO -> throw createNotComparable(type);
        };
    }

    /**
     * Returns an object whose {@code equals} and {@code hashCode} agree with SQL equality, for hash joins, GROUP BY and
     * DISTINCT. It is the value itself for most types. Null gives null.
     */
    public static @Nullable Object toHashKey(SqlType type, @Nullable Object value) {
        if (value == null) {
            return null;
        }
        return switch (type.kind()) {
            case PADDED_TEXT -> stripPadding((String) value);
            case FLOAT -> (Double) value + 0.0;
            case NUMERIC -> ((BigDecimal) value).stripTrailingZeros();
            case BYTEA, BIT_STRING, NETWORK, ROW_KEY -> ByteBuffer.wrap((byte[]) value);
            case INTERVAL -> CompositeKey.of(((Interval) value).spanDays(), ((Interval) value).spanMicros());
            case JSONB -> Json.toHashKey(((Jsonb) value).root());
            case RANGE ->
                CompositeKey.of(toBoundKey(type, ((Range) value).lower()), toBoundKey(type, ((Range) value).upper()));
            case ARRAY, RECORD, MULTIRANGE -> {
                List<@Nullable Object> keys = new ArrayList<>();
                for (Object member : asList(value)) {
                    keys.add(toHashKey(getMemberType(type, keys.size()), member));
                }
                yield new CompositeKey(keys);
            }
            case JSON -> throw createNotComparable(type);
            default -> value;
        };
    }

    private static Object toBoundKey(SqlType rangeType, Range.Bound bound) {
        return new CompositeKey(Arrays.asList(toHashKey(Types.getSubtype(rangeType), bound.value()), bound.isAbove()));
    }

    /** Returns the type of the element or field at {@code index} of an array, multirange or record type. */
    public static SqlType getMemberType(SqlType type, int index) {
        if (type.isArray()) {
            return type.elementType();
        }
        if (type.kind() == TypeKind.MULTIRANGE) {
            return Types.getSubtype(type);
        }
        if (index >= type.fields().size()) {
            throw SqlException.unsupported("a record of unknown shape");
        }
        return type.fields().get(index).type();
    }

    /** Compares by code point, which is the order of UTF-8 bytes and of the C collation. */
    public static int compareText(String left, String right) {
        int commonLength = Math.min(left.length(), right.length());
        for (int i = 0; i < commonLength; i++) {
            if (left.charAt(i) != right.charAt(i)) {
                return left.codePointAt(i) - right.codePointAt(i);
            }
        }
        return left.length() - right.length();
    }

    /** Removes the trailing spaces of a char(n) value. */
    public static String stripPadding(String text) {
        int end = text.length();
        while (end > 0 && text.charAt(end - 1) == ' ') {
            end--;
        }
        return text.substring(0, end);
    }

    private static int compareUuids(UUID left, UUID right) {
        int order = Long.compareUnsigned(left.getMostSignificantBits(), right.getMostSignificantBits());
        return order != 0
                ? order
                : Long.compareUnsigned(left.getLeastSignificantBits(), right.getLeastSignificantBits());
    }

    private static int compareLists(SqlType type, List<@Nullable Object> left, List<@Nullable Object> right) {
        for (int i = 0; i < Math.min(left.size(), right.size()); i++) {
            Object leftMember = left.get(i);
            Object rightMember = right.get(i);
            int order = leftMember == null || rightMember == null
                    ? Boolean.compare(leftMember == null, rightMember == null)
                    : compare(getMemberType(type, i), leftMember, rightMember);
            if (order != 0) {
                return order;
            }
        }
        return left.size() - right.size();
    }

    private static SqlException createNotComparable(SqlType type) {
        return new SqlException(
                SqlState.UNDEFINED_FUNCTION, "could not identify an equality operator for type " + type.displayName());
    }
}
