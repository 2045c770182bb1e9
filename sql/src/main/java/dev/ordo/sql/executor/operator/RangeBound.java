package dev.ordo.sql.executor.operator;

import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.executor.Frame;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.type.Interval;
import dev.ordo.sql.type.TypeKind;
import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The key at which a RANGE frame with an offset starts or ends. Unlike the sum of the key and the offset, it neither wraps nor overflows. */
public final class RangeBound extends Scalar {
    /** A bound beyond every value of an integer type. */
    enum Overflow {
        BELOW,
        ABOVE
    }

    private final boolean isSubtraction;
    private final boolean isUpperLimit;

    /**
     * @param sum key plus or minus offset
     * @param isUpperLimit whether the frame has the keys up to the bound, rather than those from it on
     */
    public RangeBound(Scalar key, Scalar offset, Scalar sum, boolean isSubtraction, boolean isUpperLimit) {
        super(sum.getType(), List.of(isSubtraction, isUpperLimit), false, List.of(key, offset, sum));
        this.isSubtraction = isSubtraction;
        this.isUpperLimit = isUpperLimit;
    }

    /** Returns a key, or an {@link Overflow}. */
    @Override
    public @Nullable Object compute(Frame frame) {
        Object offset = operands[1].evaluate(frame);
        if (offset == null) {
            throw new SqlException(SqlState.NULL_VALUE_NOT_ALLOWED, "frame offset must not be null");
        }
        Object key = operands[0].evaluate(frame);
        if (key == null) {
            return null;
        }
        TypeKind kind = operands[0].getType().kind();
        // As in PostgreSQL, the days and months of an offset do not count for a time of day.
        Object distance = kind == TypeKind.TIME && offset instanceof Interval interval ? interval.micros() : offset;
        if (isInvalid(distance)) {
            throw new SqlException(
                    SqlState.INVALID_PRECEDING_OR_FOLLOWING_SIZE,
                    "invalid preceding or following size in window function");
        }
        if ((kind == TypeKind.TIME || kind == TypeKind.INTEGER)
                && key instanceof Long value
                && distance instanceof Long count) {
            if (isSubtraction) {
                return value < Long.MIN_VALUE + count ? Overflow.BELOW : (Object) (value - count);
            }
            return value > Long.MAX_VALUE - count ? Overflow.ABOVE : (Object) (value + count);
        }
        if (key instanceof Double value && distance instanceof Double size) {
            double bound = isSubtraction ? value - size : value + size;
            // Every number is within an infinite distance of infinity.
            return Double.isNaN(bound) && !value.isNaN()
                    ? (isUpperLimit ? Double.POSITIVE_INFINITY : Double.NEGATIVE_INFINITY)
                    : bound;
        }
        return operands[2].evaluate(frame);
    }

    private static boolean isInvalid(Object distance) {
        return switch (distance) {
            case Long count -> count < 0;
            case Double size -> size.isNaN() || size < 0;
            case BigDecimal size -> size.signum() < 0;
            case Interval interval -> interval.compareTo(Interval.ZERO) < 0;
            default -> false;
        };
    }

    @Override
    public String toString() {
        return operands[2].toString();
    }
}
