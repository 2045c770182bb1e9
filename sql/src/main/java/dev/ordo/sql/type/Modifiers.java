package dev.ordo.sql.type;

import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Enforces type modifiers: the length of strings and the precision of numerics and times. */
public final class Modifiers {
    private static final int MAX_UNCHARGED_PADDING = 4096;

    private Modifiers() {}

    /** Fits {@code value} to the modifier of {@code type}. Only an explicit cast truncates a string that is too long. */
    public static Object apply(SqlType type, Object value, boolean isExplicit) {
        if (type.modifier() < 0) {
            return value;
        }
        return switch (type.kind()) {
            case TEXT, PADDED_TEXT -> fitString(type, (String) value, isExplicit);
            case BIT_STRING -> BitStrings.fitLength(type, (byte[]) value, isExplicit);
            case NUMERIC -> fitNumeric(type, (BigDecimal) value);
            case TIME, TIMESTAMP, TIMESTAMPTZ -> DateTimes.roundMicros((Long) value, type.precision());
            case INTERVAL -> {
                Interval interval = (Interval) value;
                yield new Interval(
                        interval.months(), interval.days(), DateTimes.roundMicros(interval.micros(), type.precision()));
            }
            case ARRAY -> {
                List<@Nullable Object> elements = new ArrayList<>();
                for (Object element : Values.asList(value)) {
                    elements.add(element == null ? null : apply(type.elementType(), element, isExplicit));
                }
                yield elements;
            }
            default -> value;
        };
    }

    /** Reserves the result of {@link #apply} if type is an array of {@code char(n)}, which can be far larger than value. */
    static void reservePadding(SqlType type, Object value, ValueContext context) {
        if (isPaddedArray(type)) {
            context.reservePadding(
                    Values.asList(value).stream().filter(Objects::nonNull).count()
                            * type.elementType().precision());
        }
    }

    /** Returns whether type is {@code char(n)} with an n so large that its values must count toward the memory limits. */
    public static boolean hasWidePadding(SqlType type) {
        return type.kind() == TypeKind.PADDED_TEXT && type.modifier() >= 0 && type.precision() > MAX_UNCHARGED_PADDING;
    }

    public static boolean isPaddedArray(SqlType type) {
        return type.isArray() && type.modifier() >= 0 && type.elementType().kind() == TypeKind.PADDED_TEXT;
    }

    private static String fitString(SqlType type, String text, boolean isExplicit) {
        int maxLength = type.precision();
        int length = text.codePointCount(0, text.length());
        if (length <= maxLength) {
            return type.kind() == TypeKind.PADDED_TEXT && length < maxLength
                    ? text + " ".repeat(maxLength - length)
                    : text;
        }
        int end = text.offsetByCodePoints(0, maxLength);
        if (!isExplicit && Values.stripPadding(text).length() > end) {
            throw new SqlException(SqlState.STRING_DATA_RIGHT_TRUNCATION, "value too long for type " + type);
        }
        return text.substring(0, end);
    }

    private static BigDecimal fitNumeric(SqlType type, BigDecimal value) {
        BigDecimal rounded = value.setScale(type.scale(), RoundingMode.HALF_UP);
        if (rounded.precision() > type.precision()) {
            throw new SqlException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "numeric field overflow")
                    .withDetail("A field with precision " + type.precision() + ", scale " + type.scale()
                            + " must round to an absolute value less than 10^" + (type.precision() - type.scale())
                            + ".");
        }
        return Numerics.normalize(rounded);
    }
}
