package dev.ordo.sql.codec;

import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.type.Interval;
import dev.ordo.sql.type.Jsonb;
import dev.ordo.sql.type.Range;
import dev.ordo.sql.type.WrappedValue;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Detects an oversized row before it is encoded. Its columns can share one value, so the encoding can be far larger than the row's heap. */
public final class RowSizes {
    /** The limit of a stored row's key and value together. */
    public static final int MAX_ROW_BYTES = 4 << 20;

    private RowSizes() {}

    /** Returns true only if the encoding of row takes more than maxBytes. */
    public static boolean exceeds(@Nullable Object[] row, long maxBytes) {
        return subtractSizes(Arrays.asList(row), maxBytes) < 0;
    }

    public static SqlException createLimitError() {
        return new SqlException(
                SqlState.PROGRAM_LIMIT_EXCEEDED, "row is too large: it exceeds maxRowBytes=" + MAX_ROW_BYTES);
    }

    /** Subtracts a lower bound of the encoded size of each of values from byteCount, until that is negative. */
    private static long subtractSizes(Iterable<?> values, long byteCount) {
        long remainingBytes = byteCount;
        for (Object value : values) {
            remainingBytes = subtractSize(value, remainingBytes);
            if (remainingBytes < 0) {
                break;
            }
        }
        return remainingBytes;
    }

    private static long subtractSize(@Nullable Object value, long byteCount) {
        return switch (value) {
            case null -> byteCount;
            case Long number -> byteCount - 1 - (Long.SIZE - Long.numberOfLeadingZeros(Math.abs(number))) / Byte.SIZE;
            case String text -> byteCount - 1 - text.length();
            case byte[] bytes -> byteCount - 1 - bytes.length;
            case BigDecimal number -> byteCount - 1 - number.precision() / 3;
            case UUID _, Interval _ -> byteCount - 2 * Long.BYTES;
            case Jsonb json -> subtractSize(json.root(), byteCount);
            case Range range -> subtractSizes(range.listValues(), byteCount);
            case List<?> list -> subtractSizes(list, byteCount - list.size());
            case Map<?, ?> map -> subtractSizes(map.values(), subtractSizes(map.keySet(), byteCount));
            case WrappedValue wrapped -> subtractSize(wrapped.getValue(), byteCount);
            default -> byteCount - 1;
        };
    }
}
