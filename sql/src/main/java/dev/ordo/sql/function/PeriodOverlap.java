package dev.ordo.sql.function;

import static dev.ordo.sql.type.Types.BOOL;
import static dev.ordo.sql.type.Types.INTERVAL;
import static dev.ordo.sql.type.Types.TIME;
import static dev.ordo.sql.type.Types.TIMESTAMP;
import static dev.ordo.sql.type.Types.TIMESTAMPTZ;

import dev.ordo.sql.function.Definitions.Call;
import dev.ordo.sql.type.DateTimes;
import dev.ordo.sql.type.Interval;
import dev.ordo.sql.type.SqlTimeZone;
import dev.ordo.sql.type.SqlType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** {@code (start, end) OVERLAPS (start, end)}, where an interval may stand for each end. */
final class PeriodOverlap {
    /** A half-open period. end is null if only one of the bounds is known. */
    private record Period(long start, @Nullable Long end) {}

    private PeriodOverlap() {}

    static void register(Definitions all) {
        for (SqlType type : List.of(TIMESTAMP, TIMESTAMPTZ, TIME)) {
            for (SqlType firstEnd : List.of(type, INTERVAL)) {
                for (SqlType secondEnd : List.of(type, INTERVAL)) {
                    boolean usesZone = type.equals(TIMESTAMPTZ) && !(firstEnd.equals(type) && secondEnd.equals(type));
                    all.define("overlaps", BOOL, type, firstEnd, type, secondEnd)
                            .nullable()
                            .volatility(usesZone ? Volatility.STABLE : Volatility.IMMUTABLE)
                            .scalar(call -> computeOverlap(readPeriod(call, 0), readPeriod(call, 2)));
                }
            }
        }
    }

    /** Returns the period of the arguments at index and index + 1, or null if neither bound is known. */
    private static @Nullable Period readPeriod(Call call, int index) {
        Long first = (Long) call.values()[index];
        Object second = call.values()[index + 1];
        if (first == null) {
            return second instanceof Long bound ? new Period(bound, null) : null;
        }
        if (second == null) {
            return new Period(first, null);
        }
        long bound = second instanceof Interval length ? addLength(call, first, length) : (Long) second;
        return new Period(Math.min(first, bound), Math.max(first, bound));
    }

    private static long addLength(Call call, long start, Interval length) {
        SqlType type = call.types().getFirst();
        return type.isSameAs(TIME)
                ? DateTimes.getTime(start + length.spanMicros())
                : DateTimes.addInterval(
                        start,
                        length,
                        type.isSameAs(TIMESTAMPTZ) ? call.context().getTimeZone() : SqlTimeZone.UTC);
    }

    /** Returns null where the answer depends on an unknown bound. */
    private static @Nullable Object computeOverlap(@Nullable Period first, @Nullable Period second) {
        if (first == null || second == null) {
            return null;
        }
        Period earlier = first.start <= second.start ? first : second;
        Period later = first.start <= second.start ? second : first;
        if (earlier.end == null) {
            return null;
        }
        if (earlier.start < later.start && later.start < earlier.end) {
            return true;
        }
        return later.end == null ? null : earlier.start == later.start;
    }
}
