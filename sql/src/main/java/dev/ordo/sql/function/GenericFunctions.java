package dev.ordo.sql.function;

import static dev.ordo.sql.type.Types.ANY;
import static dev.ordo.sql.type.Types.ANYARRAY;
import static dev.ordo.sql.type.Types.ANYENUM;
import static dev.ordo.sql.type.Types.INT4;
import static dev.ordo.sql.type.Types.INT8;
import static dev.ordo.sql.type.Types.INTERVAL;
import static dev.ordo.sql.type.Types.NUMERIC;
import static dev.ordo.sql.type.Types.TIMESTAMP;
import static dev.ordo.sql.type.Types.TIMESTAMPTZ;

import com.google.common.collect.AbstractIterator;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.function.Definitions.Call;
import dev.ordo.sql.type.DateTimes;
import dev.ordo.sql.type.EnumLabel;
import dev.ordo.sql.type.Interval;
import dev.ordo.sql.type.SqlTimeZone;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.Types;
import dev.ordo.sql.type.Values;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** {@code generate_series}, the enum functions, and the functions that take any type. */
final class GenericFunctions {
    private GenericFunctions() {}

    static void register(Definitions all) {
        for (SqlType type : List.of(INT4, INT8)) {
            all.define("generate_series", type, type, type, type).optional(1).rows(call -> {
                long step = call.getLong(2, 1);
                return generateSeries(call, Long.signum(step), value -> {
                    long next = (Long) value + step;
                    boolean hasWrapped = (next < (Long) value) != (step < 0);
                    return hasWrapped ? null : next;
                });
            });
        }
        all.define("generate_series", NUMERIC, NUMERIC, NUMERIC, NUMERIC)
                .optional(1)
                .rows(call -> {
                    BigDecimal step = call.count() == 3 ? (BigDecimal) call.get(2) : BigDecimal.ONE;
                    return generateSeries(call, step.signum(), value -> ((BigDecimal) value).add(step));
                });
        for (SqlType type : List.of(TIMESTAMP, TIMESTAMPTZ)) {
            all.define("generate_series", type, type, type, INTERVAL)
                    .volatility(DateTimeFunctions.getVolatility(type))
                    .rows(call -> {
                        Interval step = (Interval) call.get(2);
                        SqlTimeZone zone = DateTimeFunctions.getZone(call, 0);
                        return generateSeries(
                                call,
                                step.compareTo(Interval.ZERO),
                                value -> DateTimes.addInterval(DateTimes.checkTimestamp((Long) value), step, zone));
                    });
        }
        all.define("enum_first", ANYENUM, ANYENUM)
                .nullable()
                .stable()
                .scalar(call -> listSortKeys(call).stream().findFirst().orElse(null));
        all.define("enum_last", ANYENUM, ANYENUM)
                .nullable()
                .stable()
                .scalar(call ->
                        listSortKeys(call).reversed().stream().findFirst().orElse(null));
        all.define("enum_range", ANYARRAY, ANYENUM).nullable().stable().scalar(GenericFunctions::listSortKeys);
        all.define("pg_typeof", Types.REGTYPE, ANY).nullable().stable().scalar(call ->
                (long) call.types().getFirst().oid());
        all.define("num_nulls", INT4, ANY)
                .variadic()
                .nullable()
                .scalar(call ->
                        Arrays.stream(call.values()).filter(Objects::isNull).count());
        all.define("num_nonnulls", INT4, ANY)
                .variadic()
                .nullable()
                .scalar(call ->
                        Arrays.stream(call.values()).filter(Objects::nonNull).count());
    }

    /** A step of a series; null ends it. */
    @FunctionalInterface
    private interface Successor {
        @Nullable
        Object getNext(Object value);
    }

    private static Iterable<Object> generateSeries(Call call, int direction, Successor successor) {
        if (direction == 0) {
            throw SqlException.invalidParameter("step size cannot equal zero");
        }
        Comparator<Object> order = Values.getComparator(call.types().getFirst());
        Object start = call.get(0);
        Object end = call.get(1);
        return () -> new AbstractIterator<Object>() {
            private @Nullable Object previous;

            @Override
            protected @Nullable Object computeNext() {
                Object next = previous == null ? start : successor.getNext(previous);
                previous = next;
                return next == null || Integer.signum(order.compare(next, end)) == Integer.signum(direction)
                        ? endOfData()
                        : next;
            }
        };
    }

    private static List<Long> listSortKeys(Call call) {
        return call.types().getFirst().labels().stream().map(EnumLabel::sortKey).toList();
    }
}
