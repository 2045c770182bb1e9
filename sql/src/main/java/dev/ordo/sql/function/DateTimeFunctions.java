package dev.ordo.sql.function;

import static dev.ordo.sql.type.DateTimes.MICROS_PER_DAY;
import static dev.ordo.sql.type.DateTimes.MICROS_PER_HOUR;
import static dev.ordo.sql.type.DateTimes.MICROS_PER_MINUTE;
import static dev.ordo.sql.type.DateTimes.MICROS_PER_SECOND;
import static dev.ordo.sql.type.Types.BOOL;
import static dev.ordo.sql.type.Types.DATE;
import static dev.ordo.sql.type.Types.FLOAT8;
import static dev.ordo.sql.type.Types.INT4;
import static dev.ordo.sql.type.Types.INTERVAL;
import static dev.ordo.sql.type.Types.TEXT;
import static dev.ordo.sql.type.Types.TIME;
import static dev.ordo.sql.type.Types.TIMESTAMP;
import static dev.ordo.sql.type.Types.TIMESTAMPTZ;

import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.function.Definitions.Call;
import dev.ordo.sql.type.DateTimeFormat;
import dev.ordo.sql.type.DateTimes;
import dev.ordo.sql.type.Interval;
import dev.ordo.sql.type.SqlTimeZone;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TextFormat;
import java.util.List;

/** Operators, constructors and clock functions of the date and time types. */
final class DateTimeFunctions {

    private DateTimeFunctions() {}

    static void register(Definitions all) {
        registerClocks(all);
        registerDateOperators(all);
        registerTimestampOperators(all);
        registerIntervalOperators(all);
        registerConstructors(all);
    }

    private static void registerClocks(Definitions all) {
        all.define("now", TIMESTAMPTZ).stable().scalar(call -> call.context().getTransactionTimestamp());
        all.addAlias("transaction_timestamp", "now");
        all.addAlias("current_timestamp", "now");
        all.define("statement_timestamp", TIMESTAMPTZ)
                .stable()
                .scalar(call -> call.context().getStatementTimestamp());
        all.define("clock_timestamp", TIMESTAMPTZ)
                .volatility(Volatility.VOLATILE)
                .scalar(call -> call.context().getClockTimestamp());
        all.define("localtimestamp", TIMESTAMP).stable().scalar(DateTimeFunctions::getLocalNow);
        all.define("current_date", DATE).stable().scalar(call -> DateTimes.getDate(getLocalNow(call)));
        all.define("localtime", TIME).stable().scalar(call -> DateTimes.getTime(getLocalNow(call)));
    }

    private static void registerDateOperators(Definitions all) {
        defineAddition(all, DATE, DATE, INT4, DateTimeFunctions::addDays);
        all.define("-", DATE, DATE, INT4).binary((Long date, Long days) -> addDays(date, -days));
        all.define("-", INT4, DATE, DATE).binary((Long a, Long b) -> DateTimes.checkDate(a) - DateTimes.checkDate(b));
        defineAddition(all, TIMESTAMP, DATE, TIME, (Long date, Long time) -> DateTimes.toTimestamp(date, time));
        defineAddition(
                all,
                TIMESTAMP,
                DATE,
                INTERVAL,
                (Long date, Interval interval) ->
                        DateTimes.addInterval(DateTimes.toTimestamp(date, 0), interval, SqlTimeZone.UTC));
        all.define("-", TIMESTAMP, DATE, INTERVAL)
                .binary((Long date, Interval interval) -> DateTimes.addInterval(
                        DateTimes.toTimestamp(date, 0), Intervals.negate(interval), SqlTimeZone.UTC));
        defineAddition(
                all,
                TIME,
                TIME,
                INTERVAL,
                (Long time, Interval interval) -> DateTimes.getTime(time + interval.spanMicros()));
        all.define("-", TIME, TIME, INTERVAL)
                .binary((Long time, Interval interval) -> DateTimes.getTime(time - interval.spanMicros()));
        all.define("-", INTERVAL, TIME, TIME).binary((Long a, Long b) -> new Interval(0, 0, a - b));
        all.define("isfinite", BOOL, DATE).unary((Long value) -> DateTimes.isFinite(value));
        all.define("date", DATE, TIMESTAMP).unary((Long value) -> DateTimes.getDate(value));
        all.define("date", DATE, TIMESTAMPTZ).stable().scalar(call -> DateTimes.getDate(getLocal(call, 0)));
    }

    private static void registerTimestampOperators(Definitions all) {
        for (SqlType type : List.of(TIMESTAMP, TIMESTAMPTZ)) {
            Volatility volatility = getVolatility(type);
            all.define("+", type, type, INTERVAL)
                    .volatility(volatility)
                    .scalar(call -> DateTimes.addInterval(call.getLong(0), (Interval) call.get(1), getZone(call, 0)));
            all.define("+", type, INTERVAL, type)
                    .volatility(volatility)
                    .scalar(call -> DateTimes.addInterval(call.getLong(1), (Interval) call.get(0), getZone(call, 1)));
            all.define("-", type, type, INTERVAL)
                    .volatility(volatility)
                    .scalar(call -> DateTimes.addInterval(
                            call.getLong(0), Intervals.negate((Interval) call.get(1)), getZone(call, 0)));
            all.define("-", INTERVAL, type, type).binary(Intervals::subtractTimestamps);
            all.define("age", INTERVAL, type, type)
                    .optional(1)
                    .stable()
                    .scalar(call -> call.count() == 2
                            ? Intervals.computeAge(getLocal(call, 0), getLocal(call, 1))
                            : Intervals.computeAge(
                                    DateTimes.toTimestamp(DateTimes.getDate(getLocalNow(call)), 0), getLocal(call, 0)));
            all.define("isfinite", BOOL, type).unary((Long value) -> DateTimes.isFinite(value));
            all.define("date_bin", type, INTERVAL, type, type)
                    .scalar(call -> computeBin((Interval) call.get(0), call.getLong(1), call.getLong(2)));
        }
        PeriodOverlap.register(all);
        all.define("timezone", TIMESTAMP, TEXT, TIMESTAMPTZ)
                .scalar(call -> parseZone(call, 0).toLocal(call.getLong(1)));
        all.define("timezone", TIMESTAMPTZ, TEXT, TIMESTAMP)
                .scalar(call -> parseZone(call, 0).toUtc(call.getLong(1)));
        all.define("timezone", TIMESTAMP, INTERVAL, TIMESTAMPTZ)
                .binary((Interval offset, Long value) -> toZone(offset).toLocal(value));
        all.define("timezone", TIMESTAMPTZ, INTERVAL, TIMESTAMP)
                .binary((Interval offset, Long value) -> toZone(offset).toUtc(value));
    }

    static SqlTimeZone parseZone(Definitions.Call call, int argumentIndex) {

        return SqlTimeZone.parseWithAbbreviations(call.getText(argumentIndex));
    }

    private static void registerIntervalOperators(Definitions all) {
        all.define("+", INTERVAL, INTERVAL, INTERVAL).binary(Intervals::add);
        all.define("-", INTERVAL, INTERVAL, INTERVAL)
                .binary((Interval a, Interval b) -> Intervals.add(a, Intervals.negate(b)));
        all.define("-", INTERVAL, INTERVAL).unary(Intervals::negate);
        all.define("*", INTERVAL, INTERVAL, FLOAT8)
                .binary((Interval value, Double factor) -> Intervals.scale(value, field -> field * factor));
        all.define("*", INTERVAL, FLOAT8, INTERVAL)
                .binary((Double factor, Interval value) -> Intervals.scale(value, field -> field * factor));
        all.define("/", INTERVAL, INTERVAL, FLOAT8).binary(Intervals::divide);
        all.define("justify_hours", INTERVAL, INTERVAL).unary(Intervals::justifyHours);
        all.define("justify_days", INTERVAL, INTERVAL).unary(Intervals::justifyDays);
        all.define("justify_interval", INTERVAL, INTERVAL).unary(Intervals::justify);
    }

    private static void registerConstructors(Definitions all) {
        all.define("make_date", DATE, INT4, INT4, INT4).scalar(DateTimeFunctions::createDate);
        all.define("make_time", TIME, INT4, INT4, FLOAT8).scalar(call -> createTime(call, 0));
        all.define("make_timestamp", TIMESTAMP, INT4, INT4, INT4, INT4, INT4, FLOAT8)
                .scalar(call -> DateTimes.toTimestamp(createDate(call), createTime(call, 3)));
        all.define("make_timestamptz", TIMESTAMPTZ, INT4, INT4, INT4, INT4, INT4, FLOAT8, TEXT)
                .optional(1)
                .stable()
                .scalar(call -> {
                    long local = DateTimes.toTimestamp(createDate(call), createTime(call, 3));
                    if (call.count() == 6) {
                        return call.context().getTimeZone().toUtc(local);
                    }
                    // The zone has the syntax of a literal's zone, in which a positive offset is east of UTC.
                    return TextFormat.parse(
                            TIMESTAMPTZ,
                            DateTimeFormat.formatTimestamp(local, null, false) + " " + call.getText(6),
                            call.context());
                });
        all.define("make_interval", INTERVAL, INT4, INT4, INT4, INT4, INT4, INT4, FLOAT8)
                .optional(7)
                .scalar(call -> Intervals.add(
                        Intervals.create(
                                call.getLong(0, 0) * 12 + call.getLong(1, 0),
                                call.getLong(2, 0) * 7 + call.getLong(3, 0),
                                call.getLong(4, 0) * MICROS_PER_HOUR + call.getLong(5, 0) * MICROS_PER_MINUTE),
                        Intervals.create(0, 0, call.count() == 7 ? toMicros((Double) call.get(6)) : 0)));
        all.define("to_timestamp", TIMESTAMPTZ, FLOAT8)
                .unary((Double seconds) -> seconds.isInfinite()
                        ? toMicros(seconds)
                        : DateTimes.checkTimestamp(toMicros(seconds - DateTimes.EPOCH_UNIX_SECONDS)));
    }

    /** Returns the volatility of a calendar function: that of timestamptz depends on the session's time zone. */
    static Volatility getVolatility(SqlType type) {
        return type.isSameAs(TIMESTAMPTZ) ? Volatility.STABLE : Volatility.IMMUTABLE;
    }

    /** Returns the zone in which the calendar fields of an argument are defined. */
    static SqlTimeZone getZone(Call call, int index) {
        return call.types().get(index).isSameAs(TIMESTAMPTZ) ? call.context().getTimeZone() : SqlTimeZone.UTC;
    }

    /** Returns a timestamp or timestamptz argument as a local timestamp. */
    static long getLocal(Call call, int index) {
        return getZone(call, index).toLocal(call.getLong(index));
    }

    private static <A, B> void defineAddition(
            Definitions all, SqlType result, SqlType left, SqlType right, Definitions.Pure2<A, B> body) {
        all.define("+", result, left, right).binary(body);
        all.define("+", result, right, left).binary((B second, A first) -> body.compute(first, second));
    }

    private static long getLocalNow(Call call) {
        return call.context().getTimeZone().toLocal(call.context().getTransactionTimestamp());
    }

    private static long addDays(long date, long days) {
        return DateTimes.isFinite(date) ? DateTimes.checkDate(date + days) : date;
    }

    private static long createDate(Call call) {
        long year = call.getLong(0);
        if (year == 0) {
            throw DateTimes.createOverflow("date field value");
        }
        return DateTimes.createDate(year < 0 ? year + 1 : year, call.getLong(1), call.getLong(2));
    }

    private static long createTime(Call call, int index) {
        return DateTimes.createTime(
                call.getLong(index), call.getLong(index + 1), toMicros((Double) call.get(index + 2)));
    }

    private static long toMicros(double seconds) {
        if (Double.isNaN(seconds)) {
            throw DateTimes.createOverflow("seconds value");
        }
        return (long) Math.rint(seconds * MICROS_PER_SECOND);
    }

    private static SqlTimeZone toZone(Interval offset) {
        if (offset.months() != 0 || offset.days() != 0 || offset.micros() / MICROS_PER_DAY / 7 != 0) {
            throw SqlException.invalidParameter("interval time zone must be under 168 hours, without months or days");
        }
        return SqlTimeZone.ofOffset((int) (offset.micros() / MICROS_PER_SECOND));
    }

    private static long computeBin(Interval stride, long value, long origin) {
        if (stride.months() != 0) {
            throw SqlException.unsupported("date_bin with a stride of months or years");
        }
        if (stride.compareTo(Interval.ZERO) <= 0) {
            throw new SqlException(SqlState.DATETIME_FIELD_OVERFLOW, "stride must be greater than zero");
        }
        long strideMicros = DateTimes.toTimestamp(stride.spanDays(), stride.spanMicros());
        long phase = Math.floorMod(DateTimes.checkTimestamp(origin), strideMicros);
        return DateTimes.isFinite(value)
                ? DateTimes.checkTimestamp(
                        value - Math.floorMod(Math.floorMod(value, strideMicros) - phase, strideMicros))
                : value;
    }
}
