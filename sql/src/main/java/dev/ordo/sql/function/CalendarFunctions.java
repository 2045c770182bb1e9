package dev.ordo.sql.function;

import static dev.ordo.sql.type.DateTimes.MICROS_PER_HOUR;
import static dev.ordo.sql.type.DateTimes.MICROS_PER_MINUTE;
import static dev.ordo.sql.type.Types.DATE;
import static dev.ordo.sql.type.Types.FLOAT8;
import static dev.ordo.sql.type.Types.INTERVAL;
import static dev.ordo.sql.type.Types.NUMERIC;
import static dev.ordo.sql.type.Types.TEXT;
import static dev.ordo.sql.type.Types.TIME;
import static dev.ordo.sql.type.Types.TIMESTAMP;
import static dev.ordo.sql.type.Types.TIMESTAMPTZ;

import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.function.Definitions.Call;
import dev.ordo.sql.type.DateTimes;
import dev.ordo.sql.type.Interval;
import dev.ordo.sql.type.Numerics;
import dev.ordo.sql.type.SqlTimeZone;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TimeField;
import dev.ordo.sql.type.TypeKind;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.temporal.IsoFields;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** {@code extract}, {@code date_part} and {@code date_trunc}. */
final class CalendarFunctions {
    private CalendarFunctions() {}

    static void register(Definitions all) {
        for (SqlType type : List.of(DATE, TIME, TIMESTAMP, TIMESTAMPTZ, INTERVAL)) {
            all.define("extract", NUMERIC, TEXT, type)
                    .volatility(DateTimeFunctions.getVolatility(type))
                    .scalar(CalendarFunctions::extractField);
            all.define("date_part", FLOAT8, TEXT, type)
                    .volatility(DateTimeFunctions.getVolatility(type))
                    .scalar(call -> {
                        BigDecimal value = extractField(call);
                        return value == null ? null : value.doubleValue();
                    });
        }
        all.define("date_trunc", TIMESTAMP, TEXT, TIMESTAMP).scalar(call -> truncateTimestamp(call, SqlTimeZone.UTC));
        all.define("date_trunc", TIMESTAMPTZ, TEXT, TIMESTAMPTZ)
                .stable()
                .scalar(call -> truncateTimestamp(call, call.context().getTimeZone()));
        all.define("date_trunc", TIMESTAMPTZ, TEXT, TIMESTAMPTZ, TEXT)
                .scalar(call -> truncateTimestamp(call, DateTimeFunctions.parseZone(call, 2)));
        all.define("date_trunc", INTERVAL, TEXT, INTERVAL).scalar(CalendarFunctions::truncateInterval);
    }

    private static TimeField parseField(Call call) {
        TimeField field = TimeField.find(call.getText(0));
        if (field == null) {
            throw SqlException.invalidParameter("unit \"" + call.getText(0) + "\" not recognized for type "
                    + call.types().get(1));
        }
        return field;
    }

    private static SqlException createUnsupportedField(Call call) {
        return SqlException.unsupported(
                "unit \"" + call.getText(0) + "\" of type " + call.types().get(1));
    }

    private static @Nullable BigDecimal extractField(Call call) {
        TimeField field = parseField(call);
        if (call.get(1) instanceof Interval interval) {
            return extractFromInterval(call, field, interval);
        }
        long value = call.getLong(1);
        TypeKind kind = call.types().get(1).kind();
        if (!DateTimes.isFinite(value)) {
            if (field.getMonths() >= 12
                    || field == TimeField.EPOCH
                    || field == TimeField.ISOYEAR
                    || field == TimeField.JULIAN) {
                throw Numerics.createNonFiniteError();
            }
            return null;
        }
        if (field == TimeField.EPOCH) {
            BigDecimal seconds =
                    kind == TypeKind.DATE ? BigDecimal.valueOf(value * 86_400) : BigDecimal.valueOf(value, 6);
            return kind == TypeKind.TIME ? seconds : seconds.add(BigDecimal.valueOf(DateTimes.EPOCH_UNIX_SECONDS));
        }
        if (kind == (field.getMicros() > 0 ? TypeKind.DATE : TypeKind.TIME)) {
            throw createUnsupportedField(call);
        }
        if (field.getMicros() > 0) {
            return extractFromTime(
                    field, kind == TypeKind.TIME ? value : DateTimes.getTime(DateTimeFunctions.getLocal(call, 1)));
        }
        if (kind == TypeKind.TIMESTAMPTZ && field.compareTo(TimeField.TIMEZONE) >= 0) {
            int offset = call.context().getTimeZone().getOffsetSeconds(value);
            return BigDecimal.valueOf(
                    field == TimeField.TIMEZONE
                            ? offset
                            : field == TimeField.TIMEZONE_HOUR ? offset / 3600 : offset / 60 % 60);
        }
        if (field == TimeField.JULIAN) {
            long local = kind == TypeKind.DATE ? 0 : DateTimeFunctions.getLocal(call, 1);
            return kind == TypeKind.DATE
                    ? BigDecimal.valueOf(value + DateTimes.EPOCH_JULIAN_DAY)
                    : BigDecimal.valueOf(DateTimes.getDate(local) + DateTimes.EPOCH_JULIAN_DAY)
                            .add(NumericFunctions.divide(
                                    BigDecimal.valueOf(DateTimes.getTime(local)),
                                    BigDecimal.valueOf(DateTimes.MICROS_PER_DAY)));
        }
        LocalDate date = DateTimes.toLocalDate(
                kind == TypeKind.DATE ? value : DateTimes.getDate(DateTimeFunctions.getLocal(call, 1)));
        return BigDecimal.valueOf(extractFromDate(call, field, date));
    }

    private static int extractFromDate(Call call, TimeField field, LocalDate date) {
        return switch (field) {
            case DAY -> date.getDayOfMonth();
            case WEEK -> date.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR);
            case MONTH -> date.getMonthValue();
            case QUARTER -> date.get(IsoFields.QUARTER_OF_YEAR);
            case YEAR, CENTURY, MILLENNIUM -> skipZero(Math.ceilDiv(date.getYear(), field.getMonths() / 12));
            case DECADE -> Math.floorDiv(date.getYear(), 10);
            case DOW -> date.getDayOfWeek().getValue() % 7;
            case ISODOW -> date.getDayOfWeek().getValue();
            case DOY -> date.getDayOfYear();
            case ISOYEAR -> skipZero(date.get(IsoFields.WEEK_BASED_YEAR));
            default -> throw createUnsupportedField(call);
        };
    }

    /** Converts a proleptic year, century or millennium to the numbering that has no 0. */
    private static int skipZero(int number) {
        return number > 0 ? number : number - 1;
    }

    private static BigDecimal extractFromTime(TimeField field, long micros) {
        return switch (field) {
            case HOUR -> BigDecimal.valueOf(micros / MICROS_PER_HOUR);
            case MINUTE -> BigDecimal.valueOf(micros / MICROS_PER_MINUTE % 60);
            default ->
                BigDecimal.valueOf(
                        micros % MICROS_PER_MINUTE,
                        field == TimeField.SECOND ? 6 : field == TimeField.MILLISECOND ? 3 : 0);
        };
    }

    private static BigDecimal extractFromInterval(Call call, TimeField field, Interval interval) {
        int months = interval.months();
        return switch (field) {
            case MICROSECOND, MILLISECOND, SECOND, MINUTE, HOUR -> extractFromTime(field, interval.micros());
            case DAY -> BigDecimal.valueOf(interval.days());
            case MONTH -> BigDecimal.valueOf(months % 12);
            case QUARTER -> BigDecimal.valueOf(months % 12 / 3 + 1L);
            case YEAR, DECADE, CENTURY, MILLENNIUM -> BigDecimal.valueOf(months / field.getMonths());
            // A year counts 365.25 days.
            case EPOCH ->
                BigDecimal.valueOf(interval.micros(), 6)
                        .add(BigDecimal.valueOf(
                                months / 12 * 31_557_600L + (months % 12 * 30L + interval.days()) * 86_400));
            default -> throw createUnsupportedField(call);
        };
    }

    private static long truncateTimestamp(Call call, SqlTimeZone zone) {
        TimeField field = parseField(call);
        long value = call.getLong(1);
        if (!DateTimes.isFinite(value)) {
            return value;
        }
        long local = zone.toLocal(value);
        if (field.getMicros() > 0) {
            return value - Math.floorMod(local, field.getMicros());
        }
        LocalDate date = DateTimes.toLocalDate(DateTimes.getDate(local));
        LocalDate start = switch (field) {
            case DAY -> date;
            case WEEK -> date.minusDays(date.getDayOfWeek().getValue() - 1L);
            case MONTH, QUARTER, YEAR ->
                date.withDayOfMonth(1).minusMonths((date.getMonthValue() - 1) % field.getMonths());
            case DECADE -> date.withDayOfYear(1).minusYears(Math.floorMod(date.getYear(), 10));
            case CENTURY, MILLENNIUM ->
                date.withDayOfYear(1).minusYears(Math.floorMod(date.getYear() - 1, field.getMonths() / 12));
            default -> throw createUnsupportedField(call);
        };
        return zone.toUtc(DateTimes.toTimestamp(DateTimes.fromLocalDate(start), 0));
    }

    private static Interval truncateInterval(Call call) {
        TimeField field = parseField(call);
        Interval value = (Interval) call.get(1);
        if (field.getMonths() > 0) {
            return new Interval(value.months() - value.months() % field.getMonths(), 0, 0);
        }
        if (field.getMicros() == 0 && field != TimeField.DAY) {
            throw createUnsupportedField(call);
        }
        return new Interval(
                value.months(),
                value.days(),
                field == TimeField.DAY ? 0 : value.micros() - value.micros() % field.getMicros());
    }
}
