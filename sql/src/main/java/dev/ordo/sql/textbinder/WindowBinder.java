package dev.ordo.sql.textbinder;

import static java.util.Objects.requireNonNull;

import dev.ordo.sql.ast.Expression;
import dev.ordo.sql.ast.Query;
import dev.ordo.sql.ast.SortKey;
import dev.ordo.sql.ast.WindowSpecification;
import dev.ordo.sql.ast.WindowSpecification.BoundKind;
import dev.ordo.sql.ast.WindowSpecification.FrameBound;
import dev.ordo.sql.ast.WindowSpecification.FrameMode;
import dev.ordo.sql.bound.BoundWindow;
import dev.ordo.sql.codec.KeyCodec;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.executor.operator.AggregateCall;
import dev.ordo.sql.executor.operator.Window;
import dev.ordo.sql.executor.sort.Ordering;
import dev.ordo.sql.type.CastContext;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TypeKind;
import dev.ordo.sql.type.Types;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Binds the window function calls of one SELECT. */
final class WindowBinder {
    private static final WindowSpecification.Frame DEFAULT_FRAME = new WindowSpecification.Frame(
            FrameMode.RANGE,
            new FrameBound(BoundKind.UNBOUNDED_PRECEDING, null),
            new FrameBound(BoundKind.CURRENT_ROW, null));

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

    private record WindowKey(List<Ordering> partition, List<Ordering> order) {}

    private final Binder binder;
    private final SelectBlock block;
    private final Map<String, WindowSpecification> namedWindows = new HashMap<>();
    private final Map<WindowKey, List<Window.WindowCall>> callsByWindow = new LinkedHashMap<>();
    private final Map<Expression.FunctionCall, Scalar> results = new HashMap<>();
    private final List<Scalar> inputExpressions = new ArrayList<>();
    private final Map<Scalar, Scalar.Slot> volatileKeySlots = new LinkedHashMap<>();

    WindowBinder(Binder binder, SelectBlock block, List<Query.NamedWindow> windows) {
        this.binder = binder;
        this.block = block;
        for (Query.NamedWindow window : windows) {
            if (namedWindows.put(window.name(), resolveBase(window.specification())) != null) {
                throw Binder.createError(SqlState.WINDOWING_ERROR, "window \"%s\" is already defined", window.name());
            }
        }
    }

    static boolean isWindowFunction(String name) {
        return ARGUMENT_COUNTS.containsKey(name);
    }

    /** Returns every expression that the windows evaluate on their input. */
    List<Scalar> getInputExpressions() {
        return inputExpressions;
    }

    /** Returns the slot that holds each volatile key of a window. */
    Map<Scalar, Scalar.Slot> getVolatileKeySlots() {
        return volatileKeySlots;
    }

    boolean isEmpty() {
        return results.isEmpty();
    }

    private WindowSpecification resolveBase(WindowSpecification window) {
        if (window.baseName() == null) {
            return window;
        }
        WindowSpecification base = namedWindows.get(window.baseName());
        if (base == null) {
            throw Binder.createError(SqlState.UNDEFINED_OBJECT, "window \"%s\" does not exist", window.baseName());
        }
        if (!window.partitionBy().isEmpty()
                || (!window.orderBy().isEmpty() && !base.orderBy().isEmpty())) {
            throw Binder.createError(
                    SqlState.WINDOWING_ERROR, "cannot override a clause of window \"%s\"", window.baseName());
        }
        return new WindowSpecification(
                null,
                base.partitionBy(),
                window.orderBy().isEmpty() ? base.orderBy() : window.orderBy(),
                window.frame() == null ? base.frame() : window.frame());
    }

    Scalar bindCall(ExpressionBinder expressions, Expression.FunctionCall call, FunctionBinder function) {
        Scalar result = results.get(call);
        if (result == null) {
            result = block.bindAt(SelectBlock.Position.WINDOW_ARGUMENT, () -> addCall(expressions, call, function));
            results.put(call, result);
        }
        return result;
    }

    private Scalar addCall(ExpressionBinder expressions, Expression.FunctionCall call, FunctionBinder function) {
        if (call.isDistinct() || !call.orderBy().isEmpty()) {
            throw SqlException.unsupported("DISTINCT or ORDER BY in the arguments of a window function");
        }
        WindowSpecification window = resolveBase(requireNonNull(call.window()));
        WindowKey key = new WindowKey(
                window.partitionBy().stream()
                        .map(value -> bindKey(expressions, new SortKey(value, false, false)))
                        .toList(),
                window.orderBy().stream()
                        .map(sortKey -> bindOrdering(expressions, sortKey, window))
                        .toList());
        LogicalPlan.concatenate(key.partition, key.order)
                .forEach(ordering -> inputExpressions.add(ordering.expression()));
        String name = call.name().name();
        AggregateCall aggregate = isWindowFunction(name) ? null : function.createAggregateCall();
        List<Scalar> arguments = aggregate == null ? bindArguments(expressions, call) : aggregate.getExpressions();
        inputExpressions.addAll(arguments);
        Scalar.Slot result = binder.createSlot(
                aggregate != null ? aggregate.function().returnType() : getResultType(name, arguments), name);
        WindowSpecification.Frame frame = window.frame() == null ? DEFAULT_FRAME : window.frame();
        if (frame.mode() == FrameMode.GROUPS && key.order.isEmpty()) {
            throw new SqlException(SqlState.WINDOWING_ERROR, "GROUPS mode requires an ORDER BY clause");
        }
        callsByWindow
                .computeIfAbsent(key, _ -> new ArrayList<>())
                .add(new Window.WindowCall(
                        name,
                        arguments,
                        aggregate,
                        new BoundWindow.Frame(
                                frame.mode(),
                                new BoundWindow.FrameBound(frame.start().kind(), null),
                                new BoundWindow.FrameBound(frame.end().kind(), null)),
                        bindOffset(expressions, frame.mode(), frame.start(), key.order),
                        bindOffset(expressions, frame.mode(), frame.end(), key.order),
                        result.getIndex()));
        return result;
    }

    /** Gives a volatile key a slot, since both the sort and the window evaluate their keys. */
    private Ordering bindKey(ExpressionBinder expressions, SortKey sortKey) {
        Ordering key = expressions.bindSortKey(sortKey);
        if (!key.expression().isVolatile() || binder.usesOldBehavior("a volatile key of a window")) {
            return key;
        }
        inputExpressions.add(key.expression());
        binder.dependsOnLiterals = true;
        return new Ordering(
                volatileKeySlots.computeIfAbsent(key.expression(), value -> binder.createSlot(value.getType(), "key")),
                key.isDescending(),
                key.isNullsFirst());
    }

    /** Orders dates as timestamps where an interval is added to them. */
    private Ordering bindOrdering(ExpressionBinder expressions, SortKey sortKey, WindowSpecification window) {
        Ordering ordering = bindKey(expressions, sortKey);
        WindowSpecification.Frame frame = window.frame();
        boolean hasRangeOffset = frame != null
                && frame.mode() == FrameMode.RANGE
                && (frame.start().offset() != null || frame.end().offset() != null);
        return hasRangeOffset && ordering.expression().getType().isSameAs(Types.DATE)
                ? new Ordering(
                        binder.coercions.coerce(ordering.expression(), Types.TIMESTAMP, CastContext.IMPLICIT),
                        ordering.isDescending(),
                        ordering.isNullsFirst())
                : ordering;
    }

    private List<Scalar> bindArguments(ExpressionBinder expressions, Expression.FunctionCall call) {
        String name = call.name().name();
        List<Scalar> arguments = expressions.bindAll(call.arguments());
        if (!requireNonNull(ARGUMENT_COUNTS.get(name)).contains(arguments.size())) {
            throw Binder.createError(
                    SqlState.UNDEFINED_FUNCTION,
                    "function %s with %d arguments does not exist",
                    name,
                    arguments.size());
        }
        if (call.filter() != null) {
            throw SqlException.unsupported("FILTER on a window function that is not an aggregate");
        }
        if (name.equals("lag") || name.equals("lead")) {
            Scalar distance = arguments.size() > 1 ? arguments.get(1) : new Scalar.Constant(Types.INT4, 1L);
            List<Scalar> values = List.of(
                    arguments.get(0),
                    arguments.size() > 2
                            ? arguments.get(2)
                            : new Scalar.Constant(arguments.get(0).getType(), null));
            values = binder.coercions.coerceAll(values, Coercions.findCommonType(values, name));
            return List.of(values.get(0), binder.coercions.toArgument(distance, Types.INT4, name), values.get(1));
        }
        if (name.equals("ntile") || name.equals("nth_value")) {
            arguments.add(binder.coercions.toArgument(arguments.removeLast(), Types.INT4, name));
        }
        return arguments.stream().map(binder.coercions::resolveUnknown).toList();
    }

    private static SqlType getResultType(String name, List<Scalar> arguments) {
        return switch (name) {
            case "row_number", "rank", "dense_rank" -> Types.INT8;
            case "percent_rank", "cume_dist" -> Types.FLOAT8;
            default -> arguments.getFirst().getType().withoutModifier();
        };
    }

    private @Nullable Scalar bindOffset(
            ExpressionBinder expressions, FrameMode mode, FrameBound bound, List<Ordering> order) {
        if (bound.offset() == null) {
            return null;
        }
        Scalar offset = expressions.bind(bound.offset());
        inputExpressions.add(offset);
        if (mode != FrameMode.RANGE) {
            return binder.coercions.toArgument(offset, Types.INT8, mode.name());
        }
        if (order.size() != 1) {
            throw new SqlException(
                    SqlState.WINDOWING_ERROR,
                    "RANGE with offset PRECEDING/FOLLOWING requires exactly one ORDER BY column");
        }
        Scalar key = order.getFirst().expression();
        if (offset.getType().isUnknown() && key.getType().category() == 'D') {
            offset = binder.coercions.coerce(offset, Types.INTERVAL, CastContext.IMPLICIT);
        }
        String operator =
                (bound.kind() == BoundKind.PRECEDING) == order.getFirst().isDescending() ? "+" : "-";
        if (key.getType().kind() == TypeKind.INTEGER) {
            // The bound of a frame may be outside the range of the key's type.
            key = binder.coercions.coerce(key, Types.INT8, CastContext.IMPLICIT);
        }
        Scalar limit = binder.coercions.createOperator(operator, key, offset);
        if (!KeyCodec.isCompatible(limit.getType(), key.getType())) {
            throw SqlException.unsupported(
                    "RANGE with an offset of type " + offset.getType() + " on a column of type " + key.getType());
        }
        return limit;
    }

    /** Returns input with the results of all calls. */
    LogicalPlan computeWindows(LogicalPlan input) {
        LogicalPlan source = volatileKeySlots.isEmpty()
                ? input
                : new LogicalPlan.Projection(
                        input, List.copyOf(volatileKeySlots.values()), List.copyOf(volatileKeySlots.keySet()));
        for (Map.Entry<WindowKey, List<Window.WindowCall>> entry : callsByWindow.entrySet()) {
            WindowKey key = entry.getKey();
            binder.reserveDepth(2);
            source = new LogicalPlan.Windowed(
                    source, binder.referencedSlots, key.partition, key.order, entry.getValue(), inputExpressions);
        }
        return source;
    }

    /** Returns whether slots contain the result of a call. */
    boolean readsResult(BitSet slots) {
        return LogicalPlan.collectSlots(results.values()).intersects(slots);
    }
}
