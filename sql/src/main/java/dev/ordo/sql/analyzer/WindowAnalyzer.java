package dev.ordo.sql.analyzer;

import static java.util.Objects.requireNonNull;

import dev.ordo.sql.ast.Expression;
import dev.ordo.sql.ast.Query;
import dev.ordo.sql.ast.WindowSpecification;
import dev.ordo.sql.ast.WindowSpecification.FrameMode;
import dev.ordo.sql.bound.BoundExpression;
import dev.ordo.sql.bound.BoundQuery;
import dev.ordo.sql.bound.BoundWindow;
import dev.ordo.sql.bound.FunctionId;
import dev.ordo.sql.codec.KeyCodec;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.type.CastContext;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.Types;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Analyzes the window function calls of one SELECT. */
final class WindowAnalyzer {
    /** The allowed argument counts of each window function. */
    private static final Map<String, Set<Integer>> ARGUMENT_COUNTS = Map.ofEntries(
            Map.entry("row_number", Set.of(0)),
            Map.entry("rank", Set.of(0)),
            Map.entry("dense_rank", Set.of(0)),
            Map.entry("percent_rank", Set.of(0)),
            Map.entry("cume_dist", Set.of(0)),
            Map.entry("ntile", Set.of(1)),
            Map.entry("lag", Set.of(1, 2, 3)),
            Map.entry("lead", Set.of(1, 2, 3)),
            Map.entry("first_value", Set.of(1)),
            Map.entry("last_value", Set.of(1)),
            Map.entry("nth_value", Set.of(2)));

    private final Map<String, WindowSpecification> namedWindows = new HashMap<>();

    WindowAnalyzer(List<Query.NamedWindow> windows) {
        for (Query.NamedWindow window : windows) {
            if (namedWindows.put(window.name(), resolveBase(window.specification())) != null) {
                throw SqlException.format(SqlState.WINDOWING_ERROR, "window \"%s\" is already defined", window.name());
            }
        }
    }

    static boolean isWindowFunction(String name) {
        return ARGUMENT_COUNTS.containsKey(name);
    }

    private WindowSpecification resolveBase(WindowSpecification window) {
        if (window.baseName() == null) {
            return window;
        }
        WindowSpecification base = namedWindows.get(window.baseName());
        if (base == null) {
            throw SqlException.format(SqlState.UNDEFINED_OBJECT, "window \"%s\" does not exist", window.baseName());
        }
        if (!window.partitionBy().isEmpty()
                || (!window.orderBy().isEmpty() && !base.orderBy().isEmpty())) {
            throw SqlException.format(
                    SqlState.WINDOWING_ERROR, "cannot override a clause of window \"%s\"", window.baseName());
        }
        return new WindowSpecification(
                null,
                base.partitionBy(),
                window.orderBy().isEmpty() ? base.orderBy() : window.orderBy(),
                window.frame() == null ? base.frame() : window.frame());
    }

    BoundExpression analyzeCall(ExpressionAnalyzer expressions, Expression.FunctionCall call) {
        if (call.isDistinct() || !call.orderBy().isEmpty()) {
            throw SqlException.unsupported("DISTINCT or ORDER BY in the arguments of a window function");
        }
        WindowSpecification window = resolveBase(requireNonNull(call.window()));
        List<BoundExpression> partition =
                window.partitionBy().stream().map(expressions::analyzeTyped).toList();
        partition.forEach(key -> ExpressionAnalyzer.checkComparable(key.type()));
        List<BoundQuery.SortKey> order =
                window.orderBy().stream().map(expressions::analyzeSortKey).toList();
        return new BoundExpression.WindowCall(
                isWindowFunction(call.name().name())
                        ? analyzeFunction(expressions, call)
                        : new CallResolver(expressions, call).resolveAggregate(),
                call.filter() == null ? null : expressions.analyzeCondition(call.filter(), "FILTER"),
                new BoundWindow(
                        partition,
                        order,
                        window.frame() == null ? null : analyzeFrame(expressions, window.frame(), order)));
    }

    private static BoundExpression.Call analyzeFunction(ExpressionAnalyzer expressions, Expression.FunctionCall call) {
        TypeCoercions coercions = expressions.analyzer.coercions;
        String name = call.name().name();
        List<BoundExpression> arguments = new ArrayList<>(expressions.analyzeAll(call.arguments()));
        if (!requireNonNull(ARGUMENT_COUNTS.get(name)).contains(arguments.size())) {
            throw SqlException.format(
                    SqlState.UNDEFINED_FUNCTION,
                    "function %s with %d arguments does not exist",
                    name,
                    arguments.size());
        }
        if (call.filter() != null) {
            throw SqlException.unsupported("FILTER on a window function that is not an aggregate");
        }
        if (arguments.size() == 3) {
            // The third argument of lag and lead is the default for the first.
            SqlType type = TypeCoercions.findCommonType(
                    List.of(arguments.get(0).type(), arguments.get(2).type()), name);
            arguments.set(0, coercions.coerce(arguments.get(0), type, CastContext.IMPLICIT));
            arguments.set(2, coercions.coerce(arguments.get(2), type, CastContext.IMPLICIT));
        }
        int countIndex = name.equals("ntile") ? 0 : 1;
        if (countIndex < arguments.size()) {
            arguments.set(countIndex, coercions.toArgument(arguments.get(countIndex), Types.INT4, name));
        }
        arguments.replaceAll(coercions::resolveUnknown);
        SqlType resultType = switch (name) {
            case "row_number", "rank", "dense_rank" -> Types.INT8;
            case "percent_rank", "cume_dist" -> Types.FLOAT8;
            default -> arguments.getFirst().type().withoutModifier();
        };
        return new BoundExpression.Call(new FunctionId(name, List.of()), List.copyOf(arguments), resultType);
    }

    private static BoundWindow.Frame analyzeFrame(
            ExpressionAnalyzer expressions, WindowSpecification.Frame frame, List<BoundQuery.SortKey> order) {
        if (frame.mode() == FrameMode.GROUPS && order.isEmpty()) {
            throw new SqlException(SqlState.WINDOWING_ERROR, "GROUPS mode requires an ORDER BY clause");
        }
        return new BoundWindow.Frame(
                frame.mode(),
                new BoundWindow.FrameBound(
                        frame.start().kind(), analyzeOffset(expressions, frame.mode(), frame.start(), order)),
                new BoundWindow.FrameBound(
                        frame.end().kind(), analyzeOffset(expressions, frame.mode(), frame.end(), order)));
    }

    private static @Nullable BoundExpression analyzeOffset(
            ExpressionAnalyzer expressions,
            FrameMode mode,
            WindowSpecification.FrameBound bound,
            List<BoundQuery.SortKey> order) {
        if (bound.offset() == null) {
            return null;
        }
        TypeCoercions coercions = expressions.analyzer.coercions;
        BoundExpression offset = expressions.analyze(bound.offset());
        if (mode != FrameMode.RANGE) {
            return coercions.toArgument(offset, Types.INT8, mode.name());
        }
        if (order.size() != 1) {
            throw new SqlException(
                    SqlState.WINDOWING_ERROR,
                    "RANGE with offset PRECEDING/FOLLOWING requires exactly one ORDER BY column");
        }
        SqlType keyType = BoundWindow.getRangeKeyType(order.getFirst().value().type());
        if (offset.type().isUnknown() && keyType.category() == 'D') {
            offset = coercions.coerce(offset, Types.INTERVAL, CastContext.IMPLICIT);
        }
        BoundExpression.Call limit = coercions.createOperator(
                BoundWindow.getRangeOperator(bound.kind(), order.getFirst().isDescending()),
                new BoundExpression.Constant(keyType, null),
                offset);
        if (!KeyCodec.isCompatible(limit.type(), keyType)) {
            throw SqlException.unsupported(
                    "RANGE with an offset of type " + offset.type() + " on a column of type " + keyType);
        }
        return limit.arguments().getLast();
    }
}
