package dev.ordo.sql.function;

import static dev.ordo.sql.type.Multiranges.getSpan;
import static dev.ordo.sql.type.Types.ANYELEMENT;
import static dev.ordo.sql.type.Types.ANYMULTIRANGE;
import static dev.ordo.sql.type.Types.ANYRANGE;
import static dev.ordo.sql.type.Types.BOOL;

import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.function.Definitions.Call;
import dev.ordo.sql.type.Multiranges;
import dev.ordo.sql.type.Range;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The constructors, operators, functions and aggregates of ranges and multiranges. */
final class RangeFunctions {
    private static final Set<String> BOUND_FLAGS = Set.of("[)", "[]", "(]", "()");

    private RangeFunctions() {}

    static void register(Definitions all) {
        Types.MULTIRANGE_TYPES.forEach(type -> registerConstructors(all, type));
        for (SqlType left : List.of(ANYRANGE, ANYMULTIRANGE)) {
            registerAccessors(all, left);
            registerPredicates(all, left, ANYRANGE);
            registerPredicates(all, left, ANYMULTIRANGE);
            all.define("@>", BOOL, left, ANYELEMENT).binary(RangeFunctions::containsElement);
            all.define("<@", BOOL, ANYELEMENT, left).binary((element, value) -> containsElement(value, element));
            all.define("range_agg", ANYMULTIRANGE, left)
                    .aggregate(_ -> new AggregateFunctions.Collector((values, _) -> uniteAll(values)));
            all.define("range_intersect_agg", left, left).aggregate(_ -> new Intersection());
            all.define("*", left, left, left).binary(RangeFunctions::intersect);
        }
        all.define("+", ANYRANGE, ANYRANGE, ANYRANGE).binary((Range left, Range right) -> {
            toContiguous(unite(left, right), "union");
            return left.merge(right);
        });
        all.define("-", ANYRANGE, ANYRANGE, ANYRANGE)
                .binary((left, right) -> toContiguous(subtract(left, right), "difference"));
        all.define("+", ANYMULTIRANGE, ANYMULTIRANGE, ANYMULTIRANGE).binary(RangeFunctions::unite);
        all.define("-", ANYMULTIRANGE, ANYMULTIRANGE, ANYMULTIRANGE).binary(RangeFunctions::subtract);
        all.define("range_merge", ANYRANGE, ANYRANGE, ANYRANGE).binary(Range::merge);
        all.define("range_merge", ANYRANGE, ANYMULTIRANGE).unary(Multiranges::getSpan);
        all.define("multirange", ANYMULTIRANGE, ANYRANGE).unary(Multiranges::of);
        all.define("unnest", ANYRANGE, ANYMULTIRANGE).rows(call -> call.getList(0));
    }

    private static void registerConstructors(Definitions all, SqlType multirange) {
        SqlType range = Types.getSubtype(multirange);
        SqlType element = Types.getSubtype(range);
        all.define(range.name(), range, element, element).nullable().scalar(call -> createRange(range, call));
        all.define(range.name(), range, element, element, Types.TEXT)
                .nullable()
                .scalar(call -> createRange(range, call));
        all.define(multirange.name(), multirange).scalar(_ -> List.of());
        all.define(multirange.name(), multirange, range).unary(Multiranges::of);
        all.define(multirange.name(), multirange, range, range)
                .variadic()
                .nullable()
                .scalar(RangeFunctions::createMultirange);
    }

    private static void registerAccessors(Definitions all, SqlType type) {
        all.define("lower", ANYELEMENT, type)
                .unary(value -> getSpan(value).lower().value());
        all.define("upper", ANYELEMENT, type)
                .unary(value -> getSpan(value).upper().value());
        all.define("isempty", BOOL, type).unary(value -> getSpan(value).isEmpty());
        all.define("lower_inc", BOOL, type).unary(value -> getSpan(value).includesLower());
        all.define("upper_inc", BOOL, type).unary(value -> getSpan(value).includesUpper());
        all.define("lower_inf", BOOL, type)
                .unary(value ->
                        !getSpan(value).isEmpty() && getSpan(value).lower().value() == null);
        all.define("upper_inf", BOOL, type)
                .unary(value -> getSpan(value).upper().equals(Range.Bound.ABOVE_ALL));
    }

    private static void registerPredicates(Definitions all, SqlType leftType, SqlType rightType) {
        all.define("@>", BOOL, leftType, rightType).binary(RangeFunctions::containsAll);
        all.define("<@", BOOL, leftType, rightType).binary((left, right) -> containsAll(right, left));
        all.define("&&", BOOL, leftType, rightType).binary(Multiranges::overlaps);
        all.define("<<", BOOL, leftType, rightType)
                .binary(testSpans((left, right) -> !right.lower().precedes(left.upper())));
        all.define(">>", BOOL, leftType, rightType)
                .binary(testSpans((left, right) -> !left.lower().precedes(right.upper())));
        all.define("&<", BOOL, leftType, rightType)
                .binary(testSpans((left, right) -> !right.upper().precedes(left.upper())));
        all.define("&>", BOOL, leftType, rightType)
                .binary(testSpans((left, right) -> !left.lower().precedes(right.lower())));
        all.define("-|-", BOOL, leftType, rightType).binary(Multiranges::isAdjacent);
    }

    private static Definitions.Pure2<Object, Object> testSpans(BiPredicate<Range, Range> predicate) {
        return (left, right) ->
                !getSpan(left).isEmpty() && !getSpan(right).isEmpty() && predicate.test(getSpan(left), getSpan(right));
    }

    private static Range createRange(SqlType type, Call call) {
        if (call.count() > 2 && call.isNull(2)) {
            throw new SqlException(SqlState.DATA_EXCEPTION, "range constructor flags argument must not be null");
        }
        String flags = call.getText(2, "[)");
        if (!BOUND_FLAGS.contains(flags)) {
            throw new SqlException(SqlState.SYNTAX_ERROR, "invalid range bound flags")
                    .withHint("Valid values are \"[]\", \"[)\", \"(]\", and \"()\".");
        }
        return Range.create(type, call.values()[0], flags.startsWith("["), call.values()[1], flags.endsWith("]"));
    }

    private static List<Range> createMultirange(Call call) {
        List<Range> ranges = new ArrayList<>();
        for (int index = 0; index < call.count(); index++) {
            if (call.isNull(index)) {
                throw new SqlException(
                        SqlState.NULL_VALUE_NOT_ALLOWED, "multirange values cannot contain null members");
            }
            ranges.add((Range) call.get(index));
        }
        return Multiranges.unite(ranges);
    }

    private static boolean containsElement(Object value, Object element) {
        return value instanceof Range range
                ? range.contains(element)
                : Multiranges.of(value).stream().anyMatch(member -> member.contains(element));
    }

    private static boolean containsAll(Object outer, Object inner) {
        return outer instanceof Range range
                ? range.merge(getSpan(inner)).compareTo(range) == 0
                : subtract(inner, outer).isEmpty();
    }

    private static List<Range> unite(Object left, Object right) {
        return Multiranges.unite(Stream.concat(Multiranges.of(left).stream(), Multiranges.of(right).stream())
                .toList());
    }

    private static List<Range> subtract(Object left, Object right) {
        return Multiranges.subtract(Multiranges.of(left), Multiranges.of(right));
    }

    private static Object intersect(Object left, Object right) {
        return left instanceof Range range
                ? range.intersect((Range) right)
                : Multiranges.intersect(Multiranges.of(left), Multiranges.of(right));
    }

    private static Range toContiguous(List<Range> ranges, String operation) {
        if (ranges.size() > 1) {
            throw new SqlException(
                    SqlState.DATA_EXCEPTION, "result of range " + operation + " would not be contiguous");
        }
        return getSpan(ranges);
    }

    private static @Nullable Object uniteAll(List<@Nullable Object> values) {
        List<List<Range>> inputs =
                values.stream().filter(Objects::nonNull).map(Multiranges::of).toList();
        return inputs.isEmpty()
                ? null
                : Multiranges.unite(inputs.stream().flatMap(List::stream).toList());
    }

    private static final class Intersection implements FunctionBody.Accumulator {
        private @Nullable Object result;

        @Override
        public void add(FunctionContext context, @Nullable Object[] arguments) {
            Object value = arguments[0];
            if (value != null) {
                result = result == null ? value : intersect(result, value);
            }
        }

        @Override
        public @Nullable Object getResult(FunctionContext context) {
            return result;
        }
    }
}
