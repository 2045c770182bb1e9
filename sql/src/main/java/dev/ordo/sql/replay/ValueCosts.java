package dev.ordo.sql.replay;

import com.google.common.math.LongMath;
import dev.ordo.sql.type.Jsonb;
import dev.ordo.sql.type.Range;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TypeKind;
import dev.ordo.sql.type.Types;
import dev.ordo.sql.type.ValueContext;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The costs of processing and of casting values. */
public final class ValueCosts {
    private static final long VALUE_COST = 40;
    private static final long CHARACTER_COST = 3;

    /** How much slower than a comparison parsing or formatting may process a value. */
    private static final long TEXT_CONVERSION_FACTOR = 48;

    private static final long SLOW_CONVERSION_FACTOR = 600;

    private static final long NAME_LOOKUP_WEIGHT = 8;
    private static final int LARGE_ROW_BYTES = 16 << 10;

    private ValueCosts() {}

    /** Returns the cost of one comparison, hash, encoding or arithmetic operation of value. */
    public static long estimateCost(@Nullable Object value) {
        return VALUE_COST
                + switch (value) {
                    case Long _, Boolean _ -> 0;
                    case String text -> CHARACTER_COST * text.length();
                    case byte[] bytes -> CHARACTER_COST * bytes.length;
                    case BigDecimal number -> {
                        long digitCount = Math.max(number.precision(), number.scale());
                        yield digitCount * (8 + digitCount);
                    }
                    case Jsonb json -> 2 * estimateCost(json.root());
                    case Range range -> sumCosts(range.listValues());
                    case List<?> list -> sumCosts(list);
                    case Map<?, ?> map -> sumCosts(map.keySet()) + sumCosts(map.values());
                    case null, default -> 0;
                };
    }

    /** Returns the cost of parsing the jsonb columns of a stored row, beyond that of reading it. */
    public static long estimateJsonRowCost(int byteCount) {
        return byteCount > LARGE_ROW_BYTES ? TEXT_CONVERSION_FACTOR * byteCount : 0;
    }

    private static long sumCosts(Iterable<?> values) {
        long cost = 0;
        for (Object value : values) {
            cost += estimateCost(value);
        }
        return cost;
    }

    /** Returns the factor by which the lookup of labels or names makes the text form of type more costly. */
    public static long getTypeWeight(SqlType type) {
        return switch (type.kind()) {
            case ARRAY -> getTypeWeight(type.elementType());
            case RECORD ->
                type.fields().stream()
                        .mapToLong(field -> getTypeWeight(field.type()))
                        .max()
                        .orElse(1);
            case ENUM -> 1 + type.labels().size() / 64;
            // The lookup of any name but a relation's may search the catalog, so no budget covers it.
            case OBJECT_ID ->
                type.isSameAs(Types.REGCLASS) || !type.name().startsWith("reg")
                        ? NAME_LOOKUP_WEIGHT
                        : Integer.MAX_VALUE;
            default -> 1;
        };
    }

    /** Charges the cast of value from source to target, if context is a replay. */
    public static void chargeCast(Object value, SqlType source, SqlType target, ValueContext context) {
        if (!context.isReplay()) {
            return;
        }
        SqlType sourceElement = source.scalarType();
        SqlType targetElement = target.scalarType();
        long cost = estimateCost(value);
        if (sourceElement.kind() != targetElement.kind()
                || source.kind() != target.kind()
                || source.kind() == TypeKind.RECORD) {
            cost = LongMath.saturatedMultiply(
                    (isSlowToConvert(sourceElement, targetElement) || isSlowToConvert(targetElement, sourceElement)
                                    ? SLOW_CONVERSION_FACTOR
                                    : TEXT_CONVERSION_FACTOR)
                            * cost,
                    Math.max(getTypeWeight(source), getTypeWeight(target)));
        }
        context.chargeCost(cost);
        // An array has at most one element for each character of its text.
        long maxElementCount = target.isArray() ? estimateCost(value) / CHARACTER_COST : 1;
        context.chargeCost(LongMath.saturatedMultiply(maxElementCount, estimatePaddingCost(targetElement)));
    }

    private static boolean isSlowToConvert(SqlType type, SqlType other) {
        return type.kind() == TypeKind.INTERVAL || (type.kind() == TypeKind.FLOAT && other.kind() != TypeKind.INTEGER);
    }

    /** Returns the cost of the spaces or zeros that the modifier of type may add to a value. */
    private static long estimatePaddingCost(SqlType type) {
        if (type.modifier() < 0) {
            return 0;
        }
        return switch (type.kind()) {
            case PADDED_TEXT -> CHARACTER_COST * type.modifier();
            case NUMERIC -> 16L * (type.modifier() >> Short.SIZE);
            default -> 0;
        };
    }
}
