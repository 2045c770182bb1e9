package dev.ordo.sql.function;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.type.Interval;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.Types;
import dev.ordo.sql.type.Values;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The percentiles and the mode. */
final class OrderedSetAggregates {

    /** Computes the value that lies the fraction proportion of the way from low to high. */
    private interface Interpolation {
        Object interpolate(Object low, Object high, double proportion);
    }

    private OrderedSetAggregates() {}

    static void register(Definitions all) {
        definePercentile(all, "percentile_disc", Types.ANYELEMENT, Types.ANYARRAY, null);
        definePercentile(
                all,
                "percentile_cont",
                Types.FLOAT8,
                Types.FLOAT8.arrayType(),
                (low, high, proportion) -> (Double) low + proportion * ((Double) high - (Double) low));
        definePercentile(
                all,
                "percentile_cont",
                Types.INTERVAL,
                Types.INTERVAL.arrayType(),
                (low, high, proportion) -> Intervals.add(
                        (Interval) low,
                        Intervals.scale(
                                Intervals.add((Interval) high, Intervals.negate((Interval) low)),
                                field -> field * proportion)));
        all.define("mode", Types.ANYELEMENT, Types.ANYELEMENT).nullable().bind(types ->
                (FunctionBody.OrderedSet) (_, values, _) -> findMode(types.getFirst(), values));
    }

    /** @param interpolation null for a discrete percentile */
    private static void definePercentile(
            Definitions all, String name, SqlType type, SqlType arrayType, @Nullable Interpolation interpolation) {
        all.define(name, type, Types.FLOAT8, type)
                .nullable()
                .bind(_ -> (FunctionBody.OrderedSet) (arguments, values, valueCount) -> computePercentiles(
                                Arrays.asList(arguments), values, valueCount, interpolation)
                        .getFirst());
        all.define(name, arrayType, Types.FLOAT8.arrayType(), type)
                .nullable()
                .bind(_ -> (FunctionBody.OrderedSet)
                        (arguments, values, valueCount) -> arguments[0] == null || valueCount == 0
                                ? null
                                : computePercentiles(Values.asList(arguments[0]), values, valueCount, interpolation));
    }

    private static List<@Nullable Object> computePercentiles(
            List<@Nullable Object> fractions,
            Iterator<Object> values,
            long valueCount,
            @Nullable Interpolation interpolation) {
        List<Integer> indexes = new ArrayList<>();
        for (int i = 0; i < fractions.size(); i++) {
            if (fractions.get(i) instanceof Double fraction) {
                if (!(fraction >= 0 && fraction <= 1)) {
                    throw SqlException.format(
                            SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
                            "percentile value %s is not between 0 and 1",
                            fraction);
                }
                indexes.add(i);
            }
        }
        indexes.sort(Comparator.comparingDouble(index -> (Double) requireNonNull(fractions.get(index))));
        List<@Nullable Object> results = Arrays.asList(new @Nullable Object[fractions.size()]);
        if (valueCount == 0) {
            return results;
        }
        PeekingIterator<Object> remaining = Iterators.peekingIterator(values);
        Object current = remaining.next();
        long currentRank = 0;
        for (int index : indexes) {
            double fraction = (Double) requireNonNull(fractions.get(index));
            double rank = interpolation == null
                    ? Math.max(0, Math.ceil(fraction * valueCount) - 1)
                    : fraction * (valueCount - 1);
            for (; currentRank < (long) rank; currentRank++) {
                current = remaining.next();
            }
            results.set(
                    index,
                    interpolation == null || rank <= currentRank
                            ? current
                            : interpolation.interpolate(current, remaining.peek(), rank - currentRank));
        }
        return results;
    }

    /** Returns the first of the most frequent values. */
    private static @Nullable Object findMode(SqlType type, Iterator<Object> values) {
        PeekingIterator<Object> remaining = Iterators.peekingIterator(values);
        Object mode = null;
        long modeCount = 0;
        while (remaining.hasNext()) {
            Object value = remaining.next();
            long count = 1;
            for (; remaining.hasNext() && Values.compare(type, value, remaining.peek()) == 0; count++) {
                remaining.next();
            }
            if (count > modeCount) {
                mode = value;
                modeCount = count;
            }
        }
        return mode;
    }
}
