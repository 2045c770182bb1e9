package dev.ordo.sql.function;

import dev.ordo.sql.type.Numerics;
import dev.ordo.sql.type.Types;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The aggregates over pairs of a dependent and an independent variable, {@code (y, x)}. */
final class RegressionAggregates {
    private RegressionAggregates() {}

    static void register(Definitions all) {
        all.define("regr_count", Types.INT8, Types.FLOAT8, Types.FLOAT8).aggregate(_ -> new Moments(m -> m.count));
        defineStatistic(all, "regr_avgx", m -> m.x.sum / m.count);
        defineStatistic(all, "regr_avgy", m -> m.y.sum / m.count);
        defineStatistic(all, "regr_sxx", m -> m.x.squares);
        defineStatistic(all, "regr_syy", m -> m.y.squares);
        defineStatistic(all, "regr_sxy", m -> m.products);
        defineStatistic(all, "covar_pop", m -> m.products / m.count);
        defineStatistic(all, "covar_samp", m -> m.count < 2 ? null : m.products / (m.count - 1));
        defineStatistic(
                all,
                "corr",
                m -> m.x.squares == 0 || m.y.squares == 0
                        ? null
                        : m.products / StrictMath.sqrt(m.x.squares * m.y.squares));
        defineStatistic(
                all,
                "regr_r2",
                m -> m.x.squares == 0
                        ? null
                        : (Object) (m.y.squares == 0 ? 1.0 : m.products * m.products / (m.x.squares * m.y.squares)));
        defineStatistic(all, "regr_slope", m -> m.x.squares == 0 ? null : m.products / m.x.squares);
        defineStatistic(
                all,
                "regr_intercept",
                m -> m.x.squares == 0 ? null : (m.y.sum - m.x.sum * m.products / m.x.squares) / m.count);
    }

    private static void defineStatistic(Definitions all, String name, Function<Moments, @Nullable Object> formula) {
        all.define(name, Types.FLOAT8, Types.FLOAT8, Types.FLOAT8)
                .aggregate(_ -> new Moments(m -> m.count == 0 ? null : formula.apply(m)));
    }

    /** The sum of one variable, and the sum of its squared deviations from the mean. */
    private static final class Variable {
        double sum;
        double squares;

        /** Adds the value of row number count, and returns count times its deviation from the new mean. */
        double addValue(double value, long count) {
            boolean isFinite = Double.isFinite(sum) && Double.isFinite(value);
            sum = Numerics.checkFloat(sum + value, !isFinite, true);
            double deviation = value * count - sum;
            squares = isFinite
                    ? Numerics.checkFloat(squares + deviation * deviation * getScale(count), false, true)
                    : Double.NaN;
            return deviation;
        }
    }

    private static double getScale(long count) {
        return count == 1 ? 0 : 1 / ((double) count * (count - 1));
    }

    /** Follows the Youngs-Cramer algorithm. It skips a row in which either value is null. */
    private static final class Moments implements FunctionBody.Accumulator {
        final Variable x = new Variable();
        final Variable y = new Variable();
        long count;
        double products;
        private final Function<Moments, @Nullable Object> formula;

        Moments(Function<Moments, @Nullable Object> formula) {
            this.formula = formula;
        }

        @Override
        public void add(FunctionContext context, @Nullable Object[] arguments) {
            if (arguments[0] instanceof Double yValue && arguments[1] instanceof Double xValue) {
                count++;
                products += x.addValue(xValue, count) * y.addValue(yValue, count) * getScale(count);
            }
        }

        @Override
        public @Nullable Object getResult(FunctionContext context) {
            return formula.apply(this);
        }
    }
}
