package dev.ordo.sql.function;

import static dev.ordo.sql.type.Types.FLOAT4;
import static dev.ordo.sql.type.Types.FLOAT8;

import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.type.Numerics;
import dev.ordo.sql.type.SqlType;
import java.util.List;
import java.util.function.DoubleUnaryOperator;

/** Operators and functions of real and double precision. {@link StrictMath} gives the same bits on every host. */
final class FloatFunctions {
    private FloatFunctions() {}

    static void register(Definitions all) {
        for (SqlType left : List.of(FLOAT4, FLOAT8)) {
            for (SqlType right : List.of(FLOAT4, FLOAT8)) {
                SqlType result = left.equals(right) ? left : FLOAT8;
                all.define("+", result, left, right).binary((Double a, Double b) -> add(result, a, b));
                all.define("-", result, left, right).binary((Double a, Double b) -> add(result, a, -b));
                all.define("*", result, left, right)
                        .binary((Double a, Double b) -> Numerics.checkFloat(
                                narrow(result, a * b), a.isInfinite() || b.isInfinite(), a == 0 || b == 0));
                all.define("/", result, left, right).binary((Double a, Double b) -> {
                    if (b == 0 && !a.isNaN()) {
                        throw Definitions.createDivisionByZero();
                    }
                    return Numerics.checkFloat(narrow(result, a / b), a.isInfinite(), a == 0 || b.isInfinite());
                });
            }
            all.define("-", left, left).unary((Double a) -> -a);
            all.define("+", left, left).unary((Double a) -> a);
            all.define("abs", left, left).unary((Double a) -> Math.abs(a));
        }
        defineUnary(all, "ceil", Math::ceil);
        defineUnary(all, "floor", Math::floor);
        defineUnary(all, "round", Math::rint);
        defineUnary(all, "trunc", a -> a < 0 ? Math.ceil(a) : Math.floor(a));
        defineUnary(all, "sign", a -> a > 0 ? 1 : a < 0 ? -1 : 0);
        defineUnary(all, "sqrt", a -> StrictMath.sqrt(checkSquareRootArgument(a)));
        defineUnary(all, "cbrt", StrictMath::cbrt);
        defineUnary(all, "|/", a -> StrictMath.sqrt(checkSquareRootArgument(a)));
        defineUnary(
                all, "exp", a -> Numerics.checkFloat(a == 1 ? Math.E : StrictMath.exp(a), true, Double.isInfinite(a)));
        defineUnary(all, "ln", a -> StrictMath.log(checkLogarithmArgument(a)));
        defineUnary(all, "log", a -> StrictMath.log10(checkLogarithmArgument(a)));
        defineUnary(all, "log10", a -> StrictMath.log10(checkLogarithmArgument(a)));
        defineUnary(all, "degrees", a -> a / (Math.PI / 180));
        defineUnary(all, "radians", a -> a * (Math.PI / 180));
        defineUnary(all, "sin", StrictMath::sin);
        defineUnary(all, "cos", StrictMath::cos);
        defineUnary(all, "tan", StrictMath::tan);
        defineUnary(all, "asin", StrictMath::asin);
        defineUnary(all, "acos", StrictMath::acos);
        defineUnary(all, "atan", StrictMath::atan);
        all.define("atan2", FLOAT8, FLOAT8, FLOAT8).binary((Double a, Double b) -> StrictMath.atan2(a, b));
        all.define("^", FLOAT8, FLOAT8, FLOAT8).binary((Double a, Double b) -> {
            checkPowerArguments(a, b, b.isNaN() || b - Math.rint(b) == 0 || b.isInfinite());
            boolean isAnyInfinite = a.isInfinite() || b.isInfinite();
            return a == 1 || (a == -1 && b.isInfinite())
                    ? 1.0
                    : Numerics.checkFloat(StrictMath.pow(a, b), isAnyInfinite, isAnyInfinite || a == 0);
        });
        all.define("pi", FLOAT8).scalar(_ -> Math.PI);
        all.define("random", FLOAT8)
                .volatility(Volatility.VOLATILE)
                .scalar(call -> (call.context().nextRandomLong() >>> 12) * 0x1.0p-52);
    }

    static double add(SqlType type, double left, double right) {
        return Numerics.checkFloat(
                narrow(type, left + right), Double.isInfinite(left) || Double.isInfinite(right), true);
    }

    static double checkSquareRootArgument(double value) {
        if (value < 0) {
            throw new SqlException(
                    SqlState.INVALID_ARGUMENT_FOR_POWER_FUNCTION, "cannot take square root of a negative number");
        }
        return value;
    }

    static double checkLogarithmArgument(double value) {
        if (value <= 0) {
            throw new SqlException(
                    SqlState.INVALID_ARGUMENT_FOR_LOGARITHM,
                    "cannot take logarithm of " + (value == 0 ? "zero" : "a negative number"));
        }
        return value;
    }

    static void checkPowerArguments(double base, double exponent, boolean isIntegerExponent) {
        if (base == 0 && exponent < 0) {
            throw new SqlException(
                    SqlState.INVALID_ARGUMENT_FOR_POWER_FUNCTION, "zero raised to a negative power is undefined");
        }
        if (base < 0 && !isIntegerExponent) {
            throw new SqlException(
                    SqlState.INVALID_ARGUMENT_FOR_POWER_FUNCTION,
                    "a negative number raised to a non-integer power yields a complex result");
        }
    }

    private static double narrow(SqlType type, double value) {
        return type.length() == 4 ? (double) (float) value : value;
    }

    private static void defineUnary(Definitions all, String name, DoubleUnaryOperator operator) {
        all.define(name, FLOAT8, FLOAT8).unary((Double argument) -> {
            double result = operator.applyAsDouble(argument);
            if (Double.isNaN(result) && !argument.isNaN()) {
                throw new SqlException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "input is out of range");
            }
            return Numerics.checkFloat(result, argument.isInfinite(), true);
        });
    }
}
