package dev.ordo.sql.type;

import com.google.common.collect.Comparators;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The elements between two bounds. The natural order is that of SQL, in which {@link #EMPTY} is first. */
public record Range(Bound lower, Bound upper) implements Comparable<Range> {
    public static final Range EMPTY = new Range(Bound.BELOW_ALL, Bound.BELOW_ALL);

    /**
     * The position just below or just above an element, so an inclusive lower bound equals an exclusive upper one.
     *
     * @param value a Long or a BigDecimal, or null for the position below or above all elements
     */
    public record Bound(@Nullable Object value, boolean isAbove) implements Comparable<Bound> {
        public static final Bound BELOW_ALL = new Bound(null, false);
        public static final Bound ABOVE_ALL = new Bound(null, true);

        @Override
        public int compareTo(Bound other) {
            if (value == null || other.value == null) {
                return getInfinitySign() - other.getInfinitySign();
            }
            int order = value instanceof Long number
                    ? number.compareTo((Long) other.value)
                    : ((BigDecimal) value).compareTo((BigDecimal) other.value);
            return order != 0 ? order : Boolean.compare(isAbove, other.isAbove);
        }

        public boolean precedes(Bound other) {
            return compareTo(other) < 0;
        }

        private int getInfinitySign() {
            return value != null ? 0 : isAbove ? 1 : -1;
        }
    }

    /** Returns the value of rangeType with these bounds, in the form {@code [a,b)} if it is discrete. Null means unbounded. */
    public static Range create(
            SqlType rangeType,
            @Nullable Object lower,
            boolean includesLower,
            @Nullable Object upper,
            boolean includesUpper) {
        if (lower != null && upper != null && new Bound(upper, false).precedes(new Bound(lower, false))) {
            throw new SqlException(
                    SqlState.DATA_EXCEPTION, "range lower bound must be less than or equal to range upper bound");
        }
        Range range = between(
                new Bound(lower, lower != null && !includesLower), new Bound(upper, upper == null || includesUpper));
        SqlType subtype = Types.getSubtype(rangeType);
        return between(canonicalize(subtype, range.lower), canonicalize(subtype, range.upper));
    }

    private static Bound canonicalize(SqlType subtype, Bound bound) {
        if (bound.isAbove && bound.value instanceof Long value) {
            if (subtype.kind() == TypeKind.DATE && DateTimes.isFinite(value)) {
                return new Bound(DateTimes.checkDate(value + 1), false);
            }
            if (subtype.kind() == TypeKind.INTEGER) {
                if (value == (subtype.isSameAs(Types.INT4) ? Integer.MAX_VALUE : Long.MAX_VALUE)) {
                    throw new SqlException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, subtype + " out of range");
                }
                return new Bound(value + 1, false);
            }
        }
        return bound;
    }

    /** Returns {@link #EMPTY} unless lower precedes upper. */
    public static Range between(Bound lower, Bound upper) {
        return lower.precedes(upper) ? new Range(lower, upper) : EMPTY;
    }

    public boolean isEmpty() {
        return upper.value == null && !upper.isAbove;
    }

    public boolean includesLower() {
        return lower.value != null && !lower.isAbove;
    }

    public boolean includesUpper() {
        return upper.value != null && upper.isAbove;
    }

    /** Returns the values of the lower and the upper bound. */
    public List<@Nullable Object> listValues() {
        return Arrays.asList(lower.value, upper.value);
    }

    public boolean contains(Object element) {
        Bound below = new Bound(element, false);
        return !below.precedes(lower) && below.precedes(upper);
    }

    public boolean overlaps(Range other) {
        return lower.precedes(other.upper) && other.lower.precedes(upper);
    }

    public Range intersect(Range other) {
        return between(Comparators.max(lower, other.lower), Comparators.min(upper, other.upper));
    }

    /** Returns the smallest range that contains both. */
    public Range merge(Range other) {
        return isEmpty()
                ? other
                : other.isEmpty()
                        ? this
                        : new Range(Comparators.min(other.lower, lower), Comparators.max(other.upper, upper));
    }

    @Override
    public int compareTo(Range other) {
        int order = lower.compareTo(other.lower);
        return order != 0 ? order : upper.compareTo(other.upper);
    }
}
