package dev.ordo.sql.function;

import static dev.ordo.sql.type.Types.INT4;
import static dev.ordo.sql.type.Types.NUMERIC;

import ch.obermuhlner.math.big.BigDecimalMath;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.type.Numerics;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** Operators and functions of numeric, with PostgreSQL's result scales. */
final class NumericFunctions {
    private static final int MIN_SIGNIFICANT_DIGITS = 16;
    private static final int MAX_RESULT_SCALE = 1000;
    /** The most significant digits that exp, ln, log and power compute, which bounds their time. */
    private static final int MAX_TRANSCENDENTAL_DIGITS = 1100;

    /** The work that they charge for each digit of their result. */
    private static final int TRANSCENDENTAL_WORK_PER_DIGIT = 512;

    private NumericFunctions() {}

    static void register(Definitions all) {
        all.define("+", NUMERIC, NUMERIC, NUMERIC).binary((BigDecimal a, BigDecimal b) -> Numerics.normalize(a.add(b)));
        all.define("-", NUMERIC, NUMERIC, NUMERIC)
                .binary((BigDecimal a, BigDecimal b) -> Numerics.normalize(a.subtract(b)));
        all.define("*", NUMERIC, NUMERIC, NUMERIC)
                .binary((BigDecimal a, BigDecimal b) ->
                        round(a.multiply(b), a.scale() + b.scale(), RoundingMode.HALF_UP));
        all.define("/", NUMERIC, NUMERIC, NUMERIC).binary(NumericFunctions::divide);
        all.define("%", NUMERIC, NUMERIC, NUMERIC)
                .binary((BigDecimal a, BigDecimal b) ->
                        a.subtract(divideToInteger(a, b).multiply(b)));
        all.define("div", NUMERIC, NUMERIC, NUMERIC).binary(NumericFunctions::divideToInteger);
        all.define("-", NUMERIC, NUMERIC).unary((BigDecimal a) -> a.negate());
        all.define("+", NUMERIC, NUMERIC).unary((BigDecimal a) -> a);
        all.define("abs", NUMERIC, NUMERIC).unary((BigDecimal a) -> a.abs());
        all.define("sign", NUMERIC, NUMERIC).unary((BigDecimal a) -> BigDecimal.valueOf(a.signum()));
        all.define("ceil", NUMERIC, NUMERIC).unary((BigDecimal a) -> round(a, 0, RoundingMode.CEILING));
        all.define("floor", NUMERIC, NUMERIC).unary((BigDecimal a) -> round(a, 0, RoundingMode.FLOOR));
        all.define("round", NUMERIC, NUMERIC, INT4)
                .optional(1)
                .scalar(call -> round((BigDecimal) call.get(0), call.getLong(1, 0), RoundingMode.HALF_UP));
        all.define("trunc", NUMERIC, NUMERIC, INT4)
                .optional(1)
                .scalar(call -> round((BigDecimal) call.get(0), call.getLong(1, 0), RoundingMode.DOWN));
        all.define("scale", INT4, NUMERIC).unary((BigDecimal a) -> (long) a.scale());
        all.define("trim_scale", NUMERIC, NUMERIC).unary((BigDecimal a) -> Numerics.normalize(a.stripTrailingZeros()));
        all.define("sqrt", NUMERIC, NUMERIC).unary(NumericFunctions::computeSquareRoot);
        defineApproximation(
                all,
                "exp",
                a -> approximate(
                        a.doubleValue() / StrictMath.log(10),
                        a.scale(),
                        precision -> BigDecimalMath.exp(a, precision)));
        defineApproximation(
                all,
                "ln",
                a -> approximate(estimateLogDigits(a), a.scale(), precision -> BigDecimalMath.log(a, precision)));
        defineApproximation(all, "log", a -> computeLogarithm(BigDecimal.TEN, a));
        defineApproximation(all, "log10", a -> computeLogarithm(BigDecimal.TEN, a));
        defineApproximation(all, "log", NumericFunctions::computeLogarithm);
        defineApproximation(all, "^", NumericFunctions::computePower);
    }

    private static void defineApproximation(Definitions all, String name, UnaryOperator<BigDecimal> function) {
        all.define(name, NUMERIC, NUMERIC)
                .scalar(call -> chargeDigits(call.context(), function.apply((BigDecimal) call.get(0))));
    }

    private static void defineApproximation(Definitions all, String name, BinaryOperator<BigDecimal> function) {
        all.define(name, NUMERIC, NUMERIC, NUMERIC)
                .scalar(call -> chargeDigits(
                        call.context(), function.apply((BigDecimal) call.get(0), (BigDecimal) call.get(1))));
    }

    private static BigDecimal chargeDigits(FunctionContext context, BigDecimal result) {
        context.chargeWork((long) Math.max(result.precision(), result.scale()) * TRANSCENDENTAL_WORK_PER_DIGIT);
        return result;
    }

    /** Divides with at least 16 significant digits and at least the scale of each operand. */
    static BigDecimal divide(BigDecimal dividend, BigDecimal divisor) {
        return Numerics.normalize(
                dividend.divide(checkDivisor(divisor), selectDivisionScale(dividend, divisor), RoundingMode.HALF_UP));
    }

    /** Returns the square root of a non-negative value, rounded to {@code scale}. */
    static BigDecimal computeSquareRootAtScale(BigDecimal value, int scale) {
        BigInteger root = value.movePointRight(2 * scale + 2).toBigInteger().sqrt();
        return new BigDecimal(root, scale + 1).setScale(scale, RoundingMode.HALF_UP);
    }

    private static int selectDivisionScale(BigDecimal dividend, BigDecimal divisor) {
        int quotientWeight = getWeight(dividend)
                - getWeight(divisor)
                - (getLeadingGroup(dividend) <= getLeadingGroup(divisor) ? 1 : 0);
        return selectScale(quotientWeight * 4, Math.max(dividend.scale(), divisor.scale()));
    }

    private static int selectScale(int integerDigits, int operandScale) {
        return Math.min(MAX_RESULT_SCALE, Math.max(MIN_SIGNIFICANT_DIGITS - integerDigits, operandScale));
    }

    /** Returns the exponent of the leading digit in base 10000, on which PostgreSQL's result scales depend. */
    private static int getWeight(BigDecimal value) {
        return value.signum() == 0 ? 0 : Math.floorDiv(value.precision() - value.scale() - 1, 4);
    }

    private static int getLeadingGroup(BigDecimal value) {
        return value.abs().scaleByPowerOfTen(-4 * getWeight(value)).intValue();
    }

    private static BigDecimal divideToInteger(BigDecimal dividend, BigDecimal divisor) {
        return Numerics.normalize(dividend.divide(checkDivisor(divisor), 0, RoundingMode.DOWN));
    }

    private static BigDecimal checkDivisor(BigDecimal divisor) {
        if (divisor.signum() == 0) {
            throw Definitions.createDivisionByZero();
        }
        return divisor;
    }

    private static BigDecimal round(BigDecimal value, long scale, RoundingMode mode) {
        BigDecimal rounded =
                value.setScale(Math.clamp(scale, -1 - Numerics.MAX_INTEGER_DIGITS, Numerics.MAX_SCALE), mode);
        return rounded.signum() == 0 && scale < 0 ? BigDecimal.ZERO : Numerics.normalize(rounded);
    }

    private static BigDecimal computeSquareRoot(BigDecimal value) {
        FloatFunctions.checkSquareRootArgument(value.signum());
        return computeSquareRootAtScale(value, selectScale(getWeight(value) * 2 + 1, value.scale()));
    }

    private static BigDecimal computeLogarithm(BigDecimal base, BigDecimal value) {
        int digits = (int) estimateLogDigits(value) - (int) estimateLogDigits(base);
        checkDivisor(base.subtract(BigDecimal.ONE));
        return approximate(
                digits,
                Math.max(base.scale(), value.scale()),
                precision ->
                        BigDecimalMath.log(value, precision).divide(BigDecimalMath.log(base, precision), precision));
    }

    /** Estimates the decimal exponent of {@code ln(value)}. */
    private static double estimateLogDigits(BigDecimal value) {
        FloatFunctions.checkLogarithmArgument(value.signum());
        BigDecimal offset = value.subtract(BigDecimal.ONE).abs();
        if (offset.compareTo(new BigDecimal("0.1")) <= 0) {
            return offset.signum() == 0 ? 0 : offset.precision() - offset.scale() - 1;
        }
        return StrictMath.log10(Math.abs(estimateLog10(value) * StrictMath.log(10)));
    }

    private static double estimateLog10(BigDecimal value) {
        int exponent = value.precision() - value.scale();
        return exponent
                + StrictMath.log10(value.abs().scaleByPowerOfTen(-exponent).doubleValue());
    }

    private static BigDecimal computePower(BigDecimal base, BigDecimal exponent) {
        boolean isInteger = exponent.stripTrailingZeros().scale() <= 0;
        FloatFunctions.checkPowerArguments(base.signum(), exponent.signum(), isInteger);
        if (base.signum() == 0) {
            return BigDecimal.valueOf(exponent.signum() == 0 ? 1 : 0)
                    .setScale(MIN_SIGNIFICANT_DIGITS, RoundingMode.UNNECESSARY);
        }
        if (exponent.abs().compareTo(BigDecimal.valueOf(Integer.MAX_VALUE)) > 0) {
            throw SqlException.unsupported("a numeric exponent beyond the range of integer");
        }
        double digits = estimateLog10(base) * exponent.doubleValue();
        if (isInteger) {
            int scale = selectScale(0, base.scale());
            return approximate(digits, scale, precision -> BigDecimalMath.pow(base, exponent.longValue(), precision))
                    .setScale(scale, RoundingMode.HALF_UP);
        }
        return approximate(
                digits,
                Math.max(base.scale(), exponent.scale()),
                precision -> BigDecimalMath.pow(base, exponent, precision));
    }

    /** Evaluates a function whose result has about {@code integerDigits} digits before the decimal point. */
    private static BigDecimal approximate(
            double integerDigits, int operandScale, Function<MathContext, BigDecimal> function) {
        if (integerDigits < -MAX_RESULT_SCALE - 1) {
            return BigDecimal.valueOf(0, MAX_RESULT_SCALE);
        }
        int scale = selectScale((int) integerDigits, operandScale);
        if (integerDigits + scale > MAX_TRANSCENDENTAL_DIGITS) {
            throw Numerics.createNumericOverflow();
        }
        return round(function.apply(new MathContext((int) integerDigits + scale + 20)), scale, RoundingMode.HALF_UP);
    }
}
