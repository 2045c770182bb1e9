package dev.ordo.sql.function;

import static dev.ordo.sql.type.Types.ANY;
import static dev.ordo.sql.type.Types.ANYARRAY;
import static dev.ordo.sql.type.Types.ANYELEMENT;
import static dev.ordo.sql.type.Types.ANYENUM;
import static dev.ordo.sql.type.Types.BOOL;
import static dev.ordo.sql.type.Types.BPCHAR;
import static dev.ordo.sql.type.Types.DATE;
import static dev.ordo.sql.type.Types.FLOAT4;
import static dev.ordo.sql.type.Types.FLOAT8;
import static dev.ordo.sql.type.Types.INT2;
import static dev.ordo.sql.type.Types.INT4;
import static dev.ordo.sql.type.Types.INT8;
import static dev.ordo.sql.type.Types.INTERVAL;
import static dev.ordo.sql.type.Types.NUMERIC;
import static dev.ordo.sql.type.Types.OID;
import static dev.ordo.sql.type.Types.TEXT;
import static dev.ordo.sql.type.Types.TIME;
import static dev.ordo.sql.type.Types.TIMESTAMP;
import static dev.ordo.sql.type.Types.TIMESTAMPTZ;

import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.sql.function.FunctionBody.Accumulator;
import dev.ordo.sql.type.Interval;
import dev.ordo.sql.type.Numerics;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.Types;
import dev.ordo.sql.type.Values;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/** The aggregates over scalars and arrays; {@code JsonConstructors} has those that build JSON. */
final class AggregateFunctions {
    private AggregateFunctions() {}

    static void register(Definitions all) {
        all.define("count", INT8, ANY).optional(1).aggregate(_ -> new Count());
        for (SqlType type : List.of(
                INT2,
                INT4,
                INT8,
                FLOAT4,
                FLOAT8,
                NUMERIC,
                TEXT,
                BPCHAR,
                DATE,
                TIME,
                TIMESTAMP,
                TIMESTAMPTZ,
                INTERVAL,
                OID,
                Types.TID,
                Types.INET,
                ANYENUM,
                ANYARRAY)) {
            // Of two equal values, PostgreSQL keeps the first for char(n) and the last for other types.
            int tieOrder = type.equals(BPCHAR) ? 1 : 0;
            all.define("min", type, type)
                    .aggregate(types ->
                            new Reduction((a, b) -> Values.compare(types.getFirst(), a, b) < tieOrder ? a : b));
            all.define("max", type, type)
                    .aggregate(types ->
                            new Reduction((a, b) -> Values.compare(types.getFirst(), b, a) < tieOrder ? a : b));
        }
        for (SqlType type : List.of(INT2, INT4, INT8, NUMERIC)) {
            if (type.equals(INT2) || type.equals(INT4)) {
                all.define("sum", INT8, type)
                        .aggregate(_ -> new Reduction((a, b) -> IntegerFunctions.add(INT8, (Long) a, (Long) b)));
            } else {
                all.define("sum", NUMERIC, type)
                        .aggregate(_ -> new Reduction(AggregateFunctions::addExact, (sum, _) -> toNumeric(sum)));
            }
            all.define("avg", NUMERIC, type)
                    .aggregate(_ -> new Reduction(
                            AggregateFunctions::addExact,
                            (sum, count) -> NumericFunctions.divide(toNumeric(sum), BigDecimal.valueOf(count))));
            defineDispersions(all, type, NUMERIC);
        }
        for (SqlType type : List.of(INT2, INT4, INT8)) {
            all.define("bit_and", type, type).aggregate(_ -> new Reduction((a, b) -> (Long) a & (Long) b));
            all.define("bit_or", type, type).aggregate(_ -> new Reduction((a, b) -> (Long) a | (Long) b));
            all.define("bit_xor", type, type).aggregate(_ -> new Reduction((a, b) -> (Long) a ^ (Long) b));
        }
        for (SqlType type : List.of(FLOAT4, FLOAT8)) {
            all.define("sum", type, type)
                    .aggregate(_ -> new Reduction((a, b) -> FloatFunctions.add(type, (Double) a, (Double) b)));
            all.define("avg", FLOAT8, type)
                    .aggregate(_ ->
                            new Reduction(
                                    (a, b) -> FloatFunctions.add(FLOAT8, (Double) a, (Double) b),
                                    (sum, count) -> (Double) sum / count) {
                                @Override
                                public @Nullable Object getResult(FunctionContext context) {
                                    Object mean = super.getResult(context);
                                    // PostgreSQL's sum starts at +0.
                                    return Double.valueOf(-0.0).equals(mean) ? (Object) 0.0 : mean;
                                }
                            });
            defineDispersions(all, type, FLOAT8);
        }
        BinaryOperator<Object> addIntervals = (a, b) -> Intervals.add((Interval) a, (Interval) b);
        all.define("sum", INTERVAL, INTERVAL).aggregate(_ -> new Reduction(addIntervals));
        all.define("avg", INTERVAL, INTERVAL)
                .aggregate(_ -> new Reduction(
                        addIntervals, (sum, count) -> Intervals.divide((Interval) sum, count.doubleValue())));
        all.define("bool_and", BOOL, BOOL).aggregate(_ -> new Reduction((a, b) -> (Boolean) a && (Boolean) b));
        all.define("bool_or", BOOL, BOOL).aggregate(_ -> new Reduction((a, b) -> (Boolean) a || (Boolean) b));
        all.define("string_agg", TEXT, TEXT, TEXT).aggregate(_ -> new Concatenation());
        all.define("string_agg", Types.BYTEA, Types.BYTEA, Types.BYTEA).aggregate(_ -> new ByteConcatenation());
        all.define("array_agg", ANYARRAY, ANYELEMENT).aggregate(_ -> new Collector((values, _) -> values));
        all.addAlias("every", "bool_and");
        all.addAlias("variance", "var_samp");
        all.addAlias("stddev", "stddev_samp");
    }

    private static void defineDispersions(Definitions all, SqlType type, SqlType resultType) {
        for (String name : List.of("var_pop", "var_samp", "stddev_pop", "stddev_samp")) {
            all.define(name, resultType, type)
                    .aggregate(_ -> new Dispersion(
                            name.endsWith("samp"), name.startsWith("stddev"), resultType.equals(FLOAT8)));
        }
    }

    /** Adds two Long or BigDecimal values, and stays with Long until it overflows. */
    private static Object addExact(Object left, Object right) {
        if (left instanceof Long a && right instanceof Long b && ((a ^ (a + b)) & (b ^ (a + b))) >= 0) {
            return a + b;
        }
        return Numerics.normalize(toNumeric(left).add(toNumeric(right)));
    }

    private static BigDecimal toNumeric(Object value) {
        return value instanceof Long integer ? BigDecimal.valueOf(integer) : (BigDecimal) value;
    }

    private static final class Count implements Accumulator {
        private long count;

        @Override
        public void add(FunctionContext context, @Nullable Object[] arguments) {
            if (arguments.length == 0 || arguments[0] != null) {
                count++;
            }
        }

        @Override
        public Object getResult(FunctionContext context) {
            return count;
        }
    }

    /** Combines the non-null values pairwise; the finisher also receives their count. */
    private static class Reduction implements Accumulator {
        private final BinaryOperator<Object> combiner;
        private final BiFunction<Object, Long, Object> finisher;
        private @Nullable Object state;
        private long count;

        Reduction(BinaryOperator<Object> combiner) {
            this(combiner, (result, _) -> result);
        }

        Reduction(BinaryOperator<Object> combiner, BiFunction<Object, Long, Object> finisher) {
            this.combiner = combiner;
            this.finisher = finisher;
        }

        @Override
        public void add(FunctionContext context, @Nullable Object[] arguments) {
            Object value = arguments[0];
            if (value != null) {
                state = state == null ? value : combiner.apply(state, value);
                count++;
            }
        }

        @Override
        public @Nullable Object getResult(FunctionContext context) {
            return state == null ? null : finisher.apply(state, count);
        }

        @Override
        public long estimateNumericBytes() {
            return state instanceof BigDecimal ? Values.estimateSize(state) : 0;
        }
    }

    /** Collects the arguments of all rows, nulls included, into one flat list for the finisher. */
    static final class Collector implements Accumulator {
        private final List<@Nullable Object> values = new ArrayList<>();
        private final BiFunction<List<@Nullable Object>, FunctionContext, @Nullable Object> finisher;

        Collector(BiFunction<List<@Nullable Object>, FunctionContext, @Nullable Object> finisher) {
            this.finisher = finisher;
        }

        @Override
        public void add(FunctionContext context, @Nullable Object[] arguments) {
            for (Object argument : arguments) {
                values.add(argument);
            }
            Values.checkArrayLength(values.size());
        }

        @Override
        public @Nullable Object getResult(FunctionContext context) {
            return values.isEmpty() ? null : finisher.apply(new ArrayList<>(values), context);
        }
    }

    private static final class Concatenation implements Accumulator {
        private @Nullable StringBuilder text;

        @Override
        public void add(FunctionContext context, @Nullable Object[] arguments) {
            if (arguments[0] instanceof String value) {
                text = text == null ? new StringBuilder() : text.append(Objects.requireNonNullElse(arguments[1], ""));
                Values.checkLength(text.append(value).length());
            }
        }

        @Override
        public @Nullable Object getResult(FunctionContext context) {
            return text == null ? null : text.toString();
        }
    }

    private static final class ByteConcatenation implements Accumulator {
        private @Nullable ByteWriter bytes;

        @Override
        public void add(FunctionContext context, @Nullable Object[] arguments) {
            if (arguments[0] instanceof byte[] value) {
                if (bytes == null) {
                    bytes = new ByteWriter();
                } else if (arguments[1] instanceof byte[] delimiter) {
                    bytes.writeBytes(delimiter);
                }
                Values.checkLength(bytes.writeBytes(value).size());
            }
        }

        @Override
        public @Nullable Object getResult(FunctionContext context) {
            return bytes == null ? null : bytes.toByteArray();
        }
    }

    /** Variance and standard deviation: from exact sums, or for floats by the Youngs-Cramer algorithm. */
    private static final class Dispersion implements Accumulator {
        private final boolean isSample;
        private final boolean isRoot;
        private final boolean isFloat;
        private BigDecimal sum = BigDecimal.ZERO;
        private BigDecimal squareSum = BigDecimal.ZERO;
        private long count;
        private double floatSum;
        private double floatSquaredDeviations;

        Dispersion(boolean isSample, boolean isRoot, boolean isFloat) {
            this.isSample = isSample;
            this.isRoot = isRoot;
            this.isFloat = isFloat;
        }

        @Override
        public void add(FunctionContext context, @Nullable Object[] arguments) {
            Object value = arguments[0];
            if (value == null) {
                return;
            }
            count++;
            if (value instanceof Double real) {
                floatSum += real;
                double deviation = real * count - floatSum;
                floatSquaredDeviations += deviation * deviation / Math.max(1, (double) count * (count - 1));
            } else {
                BigDecimal number = toNumeric(value);
                sum = sum.add(number);
                squareSum = squareSum.add(number.multiply(number));
            }
        }

        @Override
        public long estimateNumericBytes() {
            return Values.estimateSize(squareSum) + sum.precision() / 2;
        }

        @Override
        public @Nullable Object getResult(FunctionContext context) {
            if (count <= (isSample ? 1 : 0)) {
                return null;
            }
            BigDecimal numerator = squareSum.multiply(BigDecimal.valueOf(count)).subtract(sum.multiply(sum));
            BigDecimal denominator =
                    BigDecimal.valueOf(count).multiply(BigDecimal.valueOf(isSample ? count - 1 : count));
            if (isFloat) {
                double variance =
                        Numerics.checkFloat(floatSquaredDeviations, false, true) / (isSample ? count - 1 : count);
                return isRoot ? StrictMath.sqrt(variance) : variance;
            }
            BigDecimal variance =
                    numerator.signum() == 0 ? BigDecimal.ZERO : NumericFunctions.divide(numerator, denominator);
            return isRoot ? NumericFunctions.computeSquareRootAtScale(variance, variance.scale()) : variance;
        }
    }
}
