package dev.ordo.sql.type;

import com.fasterxml.jackson.core.io.NumberInput;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parsing, output and range checks of integers, floats and numerics. */
public final class Numerics {
    /** The most digits after the decimal point of a numeric. */
    public static final int MAX_SCALE = 16_383;
    /** The most digits before the decimal point of a numeric. */
    public static final int MAX_INTEGER_DIGITS = 131_072;

    private static final int MAX_REPLAYED_DIGITS = 1000;
    static final int MAX_TEXT_LENGTH = MAX_INTEGER_DIGITS + MAX_SCALE + 16;

    private static final Pattern DECIMAL = Pattern.compile("[+-]?(?:\\d++\\.?\\d*+|\\.\\d++)(?:[eE][+-]?\\d++)?");
    private static final Pattern NONZERO_MANTISSA = Pattern.compile("^[+\\-0.]*[1-9]");

    private Numerics() {}

    /** Returns {@code value} if the integer type holds it, or raises 22003. */
    public static long checkInteger(SqlType type, long value) {
        if (!isInRange(type, value)) {
            throw createIntegerOverflow(type);
        }
        return value;
    }

    public static SqlException createIntegerOverflow(SqlType type) {
        return new SqlException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, type.displayName() + " out of range");
    }

    /** Returns {@code value} with a scale of at least 0, or raises 22003 if it is beyond the limits of numeric. */
    public static BigDecimal normalize(BigDecimal value) {
        if (value.scale() > MAX_SCALE || (long) value.precision() - value.scale() > MAX_INTEGER_DIGITS) {
            throw createNumericOverflow();
        }
        return value.scale() < 0 ? value.setScale(0, RoundingMode.UNNECESSARY) : value;
    }

    public static SqlException createNumericOverflow() {
        return new SqlException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "value overflows numeric format");
    }

    /** Creates the 0A000 error for the special values of numeric. */
    public static SqlException createNonFiniteError() {
        return SqlException.unsupported("NaN or infinity of type numeric");
    }

    /** Parses a numeric literal, or raises 22P02. */
    public static BigDecimal parseNumeric(String text) {
        String trimmed = text.trim();
        if (!DECIMAL.matcher(trimmed).matches()) {
            throw parseNonFinite(trimmed) != null
                    ? createNonFiniteError()
                    : TextFormat.createSyntaxError(Types.NUMERIC, text);
        }
        if (trimmed.length() > MAX_TEXT_LENGTH) {
            throw createNumericOverflow();
        }
        try {
            // The JDK's parser takes quadratic time.
            return normalize(NumberInput.parseBigDecimal(trimmed, trimmed.length() > MAX_REPLAYED_DIGITS));
        } catch (NumberFormatException _) {
            throw createNumericOverflow();
        }
    }

    /** As {@link #parseNumeric}, within the limits of context. */
    static BigDecimal parseInput(String text, ValueContext context) {
        if (text.length() > MAX_REPLAYED_DIGITS) {
            context.denyReplay("a numeric input of over " + MAX_REPLAYED_DIGITS + " characters");
        }
        return checkExpansion(parseNumeric(text), text.length(), context);
    }

    /** Returns value, or raises 54000 if it is far larger than the inputLength bytes that it was decoded from. */
    public static BigDecimal checkExpansion(BigDecimal value, int inputLength, ValueContext context) {
        if (Math.max(value.precision(), value.scale()) > MAX_REPLAYED_DIGITS) {
            context.denyReplay("a numeric input of over " + MAX_REPLAYED_DIGITS + " digits");
        }
        if (value.precision() - inputLength > context.getMaxImpliedDigits()) {
            throw new SqlException(
                            SqlState.PROGRAM_LIMIT_EXCEEDED,
                            "the exponent of a numeric input exceeds maxImpliedDigits=" + context.getMaxImpliedDigits())
                    .withHint("Write out its digits, in text format.");
        }
        return value;
    }

    /** Returns {@code result}, or raises 22003 if it is infinite or zero where the operands do not allow that. */
    public static double checkFloat(double result, boolean mayBeInfinite, boolean mayBeZero) {
        if ((Double.isInfinite(result) && !mayBeInfinite) || (result == 0 && !mayBeZero)) {
            throw new SqlException(
                    SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
                    "value out of range: " + (result == 0 ? "underflow" : "overflow"));
        }
        return result;
    }

    /** Converts a float to numeric with the 15 (for real, 6) significant digits that it guarantees. */
    public static BigDecimal convertFloat(SqlType type, double value) {
        if (!Double.isFinite(value)) {
            throw createNonFiniteError();
        }
        return normalize(new BigDecimal(value)
                .round(new MathContext(type.length() == 4 ? 6 : 15, RoundingMode.HALF_EVEN))
                .stripTrailingZeros());
    }

    static long parseInteger(SqlType type, String text) {
        String trimmed = text.trim();
        int start = trimmed.startsWith("-") || trimmed.startsWith("+") ? 1 : 0;
        boolean isValid = start < trimmed.length();
        for (int i = start; i < trimmed.length(); i++) {
            isValid &= trimmed.charAt(i) >= '0' && trimmed.charAt(i) <= '9';
        }
        if (!isValid) {
            throw TextFormat.createSyntaxError(type, text);
        }
        try {
            long value = Long.parseLong(trimmed);
            if (type.kind() == TypeKind.OBJECT_ID
                    ? value >= Integer.MIN_VALUE && value <= 0xFFFFFFFFL
                    : isInRange(type, value)) {
                return value;
            }
            throw createInputOverflow(type, text);
        } catch (NumberFormatException _) {
            throw createInputOverflow(type, text);
        }
    }

    static double parseFloat(SqlType type, String text) {
        String trimmed = text.trim();
        if (!DECIMAL.matcher(trimmed).matches()) {
            Double nonFinite = parseNonFinite(trimmed);
            if (nonFinite == null) {
                throw TextFormat.createSyntaxError(type, text);
            }
            return nonFinite;
        }
        double value = type.length() == 4 ? Float.parseFloat(trimmed) : Double.parseDouble(trimmed);
        if (Double.isInfinite(value)
                || (value == 0 && NONZERO_MANTISSA.matcher(trimmed).find())) {
            throw createInputOverflow(type, text);
        }
        return value;
    }

    /** Returns the shortest text that parses to {@code value}. */
    static String formatFloat(SqlType type, double value, int extraDigitCount) {
        if (!Double.isFinite(value)) {
            return Double.toString(value);
        }
        if (value == 0) {
            return 1 / value < 0 ? "-0" : "0";
        }
        boolean isReal = type.length() == 4;
        int digitCount = getFloatDigitCount(type);
        if (extraDigitCount <= 0) {
            int precision = Math.max(1, digitCount + extraDigitCount);
            return formatDecimal(new BigDecimal(value, new MathContext(precision, RoundingMode.HALF_EVEN)), precision);
        }
        String shortest = isReal ? Float.toString((float) value) : Double.toString(value);
        if (Math.abs(value) < (isReal ? 999_999 : 1e7) && shortest.indexOf('E') < 0) {
            return shortest.endsWith(".0") ? shortest.substring(0, shortest.length() - 2) : shortest;
        }
        return formatDecimal(new BigDecimal(shortest), digitCount);
    }

    /** Returns the number of decimal digits that every value of the float type preserves. */
    private static int getFloatDigitCount(SqlType type) {
        return type.length() == 4 ? 6 : 15;
    }

    /** Formats value, in scientific notation if it has more than maxIntegerDigits. */
    private static String formatDecimal(BigDecimal value, int maxIntegerDigits) {
        BigDecimal decimal = value.stripTrailingZeros();
        int exponent = decimal.precision() - decimal.scale() - 1;
        if (exponent >= -4 && exponent < maxIntegerDigits) {
            return decimal.toPlainString();
        }
        StringBuilder out =
                new StringBuilder(decimal.scaleByPowerOfTen(-exponent).toPlainString());
        DateTimeFormat.appendPadded(out.append(exponent < 0 ? "e-" : "e+"), Math.abs(exponent), 2);
        return out.toString();
    }

    private static boolean isInRange(SqlType type, long value) {
        return type.length() == 8 || (type.length() == 4 ? (int) value == value : (short) value == value);
    }

    private static @Nullable Double parseNonFinite(String text) {
        return switch (text.toLowerCase(Locale.ROOT)) {
            case "nan" -> Double.NaN;
            case "inf", "+inf", "infinity", "+infinity" -> Double.POSITIVE_INFINITY;
            case "-inf", "-infinity" -> Double.NEGATIVE_INFINITY;
            default -> null;
        };
    }

    private static SqlException createInputOverflow(SqlType type, String text) {
        return new SqlException(
                SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
                "value \"" + text + "\" is out of range for type " + type.displayName());
    }
}
