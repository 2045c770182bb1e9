package dev.ordo.sql.type;

import com.google.common.math.LongMath;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;

/** Arithmetic on the values of the date, time and timestamp types. */
public final class DateTimes {
    public static final long MICROS_PER_SECOND = 1_000_000;
    public static final long MICROS_PER_MINUTE = 60 * MICROS_PER_SECOND;
    public static final long MICROS_PER_HOUR = 60 * MICROS_PER_MINUTE;
    public static final long MICROS_PER_DAY = 24 * MICROS_PER_HOUR;
    /** The Unix time of 2000-01-01 00:00 UTC, from which values count. */
    public static final long EPOCH_UNIX_SECONDS = 946_684_800;

    private static final long EPOCH_UNIX_DAYS = 10_957;
    private static final long MIN_DAYS = -2_451_545;
    private static final long END_DATE_DAYS = 2_145_031_949;
    private static final long END_TIMESTAMP_DAYS = 106_751_983;

    /** The Julian day number of the date 0. */
    public static final long EPOCH_JULIAN_DAY = 2_451_545;

    private DateTimes() {}

    /** Converts to a timestamptz value. */
    public static long fromInstant(Instant instant) {
        return fromUnixMicros(instant.getEpochSecond() * MICROS_PER_SECOND + instant.getNano() / 1000);
    }

    /** Converts microseconds since 1970 to a timestamptz value. */
    public static long fromUnixMicros(long unixMicros) {
        return unixMicros - EPOCH_UNIX_SECONDS * MICROS_PER_SECOND;
    }

    public static boolean isFinite(long value) {
        return value != Long.MAX_VALUE && value != Long.MIN_VALUE;
    }

    public static LocalDate toLocalDate(long date) {
        return LocalDate.ofEpochDay(date + EPOCH_UNIX_DAYS);
    }

    public static long fromLocalDate(LocalDate date) {
        return date.toEpochDay() - EPOCH_UNIX_DAYS;
    }

    /** Returns the date of a timestamp. */
    public static long getDate(long timestamp) {
        return isFinite(timestamp) ? Math.floorDiv(timestamp, MICROS_PER_DAY) : timestamp;
    }

    /** Returns the time of day of a finite timestamp. */
    public static long getTime(long timestamp) {
        return Math.floorMod(timestamp, MICROS_PER_DAY);
    }

    /** Combines a date and a time of day. */
    public static long toTimestamp(long date, long time) {
        if (!isFinite(date)) {
            return date;
        }
        if (date < MIN_DAYS || date >= END_TIMESTAMP_DAYS) {
            throw createOverflow("timestamp");
        }
        return checkTimestamp(date * MICROS_PER_DAY + time);
    }

    /** Returns the date of a proleptic year (1 BC is 0), month and day, or raises 22008. */
    public static long createDate(long year, long month, long day) {
        try {
            return checkDate(
                    fromLocalDate(LocalDate.of(Math.toIntExact(year), Math.toIntExact(month), Math.toIntExact(day))));
        } catch (DateTimeException | ArithmeticException e) {
            throw new SqlException(
                    SqlState.DATETIME_FIELD_OVERFLOW,
                    "date/time field value out of range: \"" + year + "-" + month + "-" + day + "\"",
                    e);
        }
    }

    /** Returns the time of day, at most 24:00:00, or raises 22008. */
    public static long createTime(long hour, long minute, long micros) {
        long time = hour * MICROS_PER_HOUR + minute * MICROS_PER_MINUTE + micros;
        if (hour < 0
                || hour > 24
                || minute < 0
                || minute > 59
                || micros < 0
                || micros > MICROS_PER_MINUTE
                || time > MICROS_PER_DAY) {
            throw createOverflow("time field value");
        }
        return time;
    }

    /** Returns {@code date} if it is finite and in range, or raises 22008. */
    public static long checkDate(long date) {
        if (date < MIN_DAYS || date >= END_DATE_DAYS) {
            throw createOverflow("date");
        }
        return date;
    }

    /** Returns {@code timestamp} if it is finite and in range, or raises 22008. */
    public static long checkTimestamp(long timestamp) {
        if (timestamp < MIN_DAYS * MICROS_PER_DAY || timestamp >= END_TIMESTAMP_DAYS * MICROS_PER_DAY) {
            throw createOverflow("timestamp");
        }
        return timestamp;
    }

    /** Adds months and days on the calendar of {@code zone}, then microseconds. A timestamp without time zone uses UTC. */
    public static long addInterval(long timestamp, Interval interval, SqlTimeZone zone) {
        if (!isFinite(timestamp)) {
            return timestamp;
        }
        long result = timestamp;
        if (interval.months() != 0) {
            long local = zone.toLocal(result);
            result = zone.toUtc(toTimestamp(
                    fromLocalDate(toLocalDate(getDate(local)).plusMonths(interval.months())), getTime(local)));
        }
        if (interval.days() != 0) {
            long local = zone.toLocal(result);
            result = zone.toUtc(toTimestamp(getDate(local) + interval.days(), getTime(local)));
        }
        return checkTimestamp(LongMath.saturatedAdd(result, interval.micros()));
    }

    /** Rounds microseconds, half away from zero, to {@code precision} fractional digits of a second. */
    static long roundMicros(long micros, int precision) {
        if (precision < 0 || !isFinite(micros)) {
            return micros;
        }
        long unit = LongMath.pow(10, 6 - precision);
        long remainder = micros % unit;
        return micros - remainder + (Math.abs(remainder) * 2 >= unit ? Long.signum(micros) * unit : 0);
    }

    /** Creates the 22008 error "{@code subject} out of range". */
    public static SqlException createOverflow(String subject) {
        return new SqlException(SqlState.DATETIME_FIELD_OVERFLOW, subject + " out of range");
    }
}
