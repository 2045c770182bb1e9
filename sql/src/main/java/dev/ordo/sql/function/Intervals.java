package dev.ordo.sql.function;

import static dev.ordo.sql.type.DateTimes.MICROS_PER_DAY;
import static dev.ordo.sql.type.DateTimes.MICROS_PER_SECOND;

import com.google.common.math.LongMath;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.type.DateTimes;
import dev.ordo.sql.type.Interval;
import java.time.LocalDate;
import java.util.function.DoubleUnaryOperator;

/** Interval arithmetic. Overflow raises 22008. */
final class Intervals {
    private Intervals() {}

    static Interval create(long months, long days, long micros) {
        if (months != (int) months || days != (int) days || !DateTimes.isFinite(micros)) {
            throw DateTimes.createOverflow("interval");
        }
        return new Interval((int) months, (int) days, micros);
    }

    static Interval add(Interval left, Interval right) {
        return create(
                (long) left.months() + right.months(),
                (long) left.days() + right.days(),
                LongMath.saturatedAdd(left.micros(), right.micros()));
    }

    static Interval negate(Interval value) {
        return create(-(long) value.months(), -(long) value.days(), -value.micros());
    }

    static Interval divide(Interval value, double divisor) {
        if (divisor == 0) {
            throw Definitions.createDivisionByZero();
        }
        return scale(value, field -> field / divisor);
    }

    /** Scales each field. The fraction of a month carries into days, and that of a day into microseconds. */
    static Interval scale(Interval value, DoubleUnaryOperator operator) {
        double months = operator.applyAsDouble(value.months());
        double days = operator.applyAsDouble(value.days());
        if (!Double.isFinite(months + days)) {
            throw DateTimes.createOverflow("interval");
        }
        double carriedDays = roundToMillionths(months % 1 * 30);
        double carriedSeconds = roundToMillionths((days % 1 + carriedDays % 1) * 86_400);
        double micros = operator.applyAsDouble((double) value.micros()) + carriedSeconds % 86_400 * MICROS_PER_SECOND;
        return create((long) months, (long) days + (long) carriedDays + (long) (carriedSeconds / 86_400), (long)
                Math.rint(micros));
    }

    /** Converts whole multiples of 24 hours to days. */
    static Interval justifyHours(Interval value) {
        long days = value.days() + value.micros() / MICROS_PER_DAY;
        long micros = value.micros() % MICROS_PER_DAY;
        int borrow = getBorrow(days, micros);
        return create(value.months(), days - borrow, micros + borrow * MICROS_PER_DAY);
    }

    /** Converts whole multiples of 30 days to months. */
    static Interval justifyDays(Interval value) {
        long months = (long) value.months() + value.days() / 30;
        long days = value.days() % 30;
        int borrow = getBorrow(months, days);
        return create(months - borrow, days + borrow * 30L, value.micros());
    }

    /** Normalizes all fields and gives them one sign. */
    static Interval justify(Interval value) {
        int borrow = getBorrow(value.spanDays(), value.spanMicros());
        long days = value.spanDays() - borrow;
        return create(days / 30, days % 30, value.spanMicros() + borrow * MICROS_PER_DAY);
    }

    /** Returns {@code later - earlier} in days and microseconds. */
    static Interval subtractTimestamps(long later, long earlier) {
        if (!DateTimes.isFinite(later) || !DateTimes.isFinite(earlier)) {
            throw new SqlException(SqlState.DATETIME_FIELD_OVERFLOW, "cannot subtract infinite timestamps");
        }
        return justifyHours(create(0, 0, LongMath.saturatedSubtract(later, earlier)));
    }

    /** Returns {@code later - earlier} in calendar months, days and microseconds. */
    static Interval computeAge(long later, long earlier) {
        if (later < earlier) {
            return negate(computeAge(/* later= */ earlier, /* earlier= */ later));
        }
        LocalDate end = DateTimes.toLocalDate(DateTimes.getDate(DateTimes.checkTimestamp(later)));
        LocalDate start = DateTimes.toLocalDate(DateTimes.getDate(DateTimes.checkTimestamp(earlier)));
        long micros = DateTimes.getTime(later) - DateTimes.getTime(earlier);
        long days = (long) end.getDayOfMonth() - start.getDayOfMonth() - (micros < 0 ? 1 : 0);
        long months = (end.getYear() - start.getYear()) * 12L
                + end.getMonthValue()
                - start.getMonthValue()
                - (days < 0 ? 1 : 0);
        return create(months, days < 0 ? days + start.lengthOfMonth() : days, Math.floorMod(micros, MICROS_PER_DAY));
    }

    /** Returns the units to move from the larger field to the smaller so that their signs agree. */
    private static int getBorrow(long larger, long smaller) {
        return Long.signum(larger) * Long.signum(smaller) < 0 ? Long.signum(larger) : 0;
    }

    private static double roundToMillionths(double value) {
        return Math.rint(value * 1e6) / 1e6;
    }
}
