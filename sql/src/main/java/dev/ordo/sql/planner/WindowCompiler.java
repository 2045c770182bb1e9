package dev.ordo.sql.planner;

import dev.ordo.sql.ast.WindowSpecification.BoundKind;
import dev.ordo.sql.ast.WindowSpecification.FrameMode;
import dev.ordo.sql.bound.BoundExpression;
import dev.ordo.sql.bound.BoundQuery;
import dev.ordo.sql.bound.BoundWindow;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.executor.operator.AggregateCall;
import dev.ordo.sql.executor.operator.RangeBound;
import dev.ordo.sql.executor.operator.Window;
import dev.ordo.sql.executor.sort.Ordering;
import dev.ordo.sql.planner.optimizer.LogicalPlan;
import dev.ordo.sql.type.CastContext;
import dev.ordo.sql.type.Types;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Compiles the window function calls of one SELECT. */
final class WindowCompiler {
    private static final BoundWindow.Frame DEFAULT_FRAME = new BoundWindow.Frame(
            FrameMode.RANGE,
            new BoundWindow.FrameBound(BoundKind.UNBOUNDED_PRECEDING, null),
            new BoundWindow.FrameBound(BoundKind.CURRENT_ROW, null));

    private record WindowKey(List<Ordering> partition, List<Ordering> order) {}

    private final CompilerContext context;
    private final Map<WindowKey, List<Window.WindowCall>> callsByWindow = new LinkedHashMap<>();

    /** Parallel lists. They are no map, because a call that is not compiled yet may be too large to hash. */
    private final List<BoundExpression.WindowCall> calls = new ArrayList<>();

    private final List<Scalar> results = new ArrayList<>();
    private final List<Scalar> inputExpressions = new ArrayList<>();
    private final Map<Scalar, Scalar.Slot> volatileKeySlots = new LinkedHashMap<>();

    /** The slots of the results of the calls with a volatile argument or filter. */
    private final Set<Scalar> volatileResults = new HashSet<>();

    private boolean isInSelectList = true;

    WindowCompiler(CompilerContext context) {
        this.context = context;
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

    /** Lets the keys of ORDER BY and DISTINCT ON refer to the volatile calls of the select list. */
    void endSelectList() {
        isInSelectList = false;
    }

    /** Returns the slot of the result of call, or of an equal earlier one. Each volatile call of the select list has its own. */
    Scalar compileCall(ExpressionCompiler expressions, BoundExpression.WindowCall call) {
        context.budget.chargeSteps(calls.size());
        int index = calls.indexOf(call);
        if (index >= 0 && !(isInSelectList && volatileResults.contains(results.get(index)))) {
            return results.get(index);
        }
        results.add(addCall(expressions, call));
        calls.add(call);
        return results.getLast();
    }

    private Scalar addCall(ExpressionCompiler expressions, BoundExpression.WindowCall call) {
        BoundWindow window = call.window();
        BoundWindow.Frame frame = window.frame() == null ? DEFAULT_FRAME : window.frame();
        WindowKey key = new WindowKey(
                window.partitionBy().stream()
                        .map(value -> compileKey(expressions, new BoundQuery.SortKey(value, false, false)))
                        .toList(),
                window.orderBy().stream()
                        .map(sortKey -> compileOrdering(expressions, sortKey, frame))
                        .toList());
        LogicalPlan.concatenate(key.partition, key.order)
                .forEach(ordering -> inputExpressions.add(ordering.expression()));
        String name = call.call().function().name();
        AggregateCall aggregate = context.functions.isAggregate(name)
                ? new CallCompiler(expressions).compileAggregate(call.call(), false, List.of(), call.filter())
                : null;
        List<Scalar> arguments =
                aggregate == null ? compileArguments(expressions, call.call()) : aggregate.getExpressions();
        inputExpressions.addAll(arguments);
        Scalar.Slot result = context.createSlot(call.type(), name);
        if (arguments.stream().anyMatch(Scalar::isVolatile) && !context.catalog.hasVersion5Semantics()) {
            volatileResults.add(result);
        }
        callsByWindow
                .computeIfAbsent(key, _ -> new ArrayList<>())
                .add(new Window.WindowCall(
                        name,
                        arguments,
                        aggregate,
                        frame,
                        compileOffset(expressions, frame.mode(), frame.start(), key.order, false),
                        compileOffset(expressions, frame.mode(), frame.end(), key.order, true),
                        result.getIndex()));
        return result;
    }

    /** Gives a volatile key a slot, since both the sort and the window evaluate their keys. */
    private Ordering compileKey(ExpressionCompiler expressions, BoundQuery.SortKey sortKey) {
        Ordering key = expressions.compileSortKey(sortKey);
        if (!key.expression().isVolatile()) {
            return key;
        }
        inputExpressions.add(key.expression());
        context.dependsOnLiterals = true;
        return new Ordering(
                volatileKeySlots.computeIfAbsent(key.expression(), value -> context.createSlot(value.getType(), "key")),
                key.isDescending(),
                key.isNullsFirst());
    }

    /** Orders dates as timestamps where an interval is added to them. */
    private Ordering compileOrdering(
            ExpressionCompiler expressions, BoundQuery.SortKey sortKey, BoundWindow.Frame frame) {
        Ordering ordering = compileKey(expressions, sortKey);
        boolean hasRangeOffset = frame.mode() == FrameMode.RANGE
                && (frame.start().offset() != null || frame.end().offset() != null);
        return hasRangeOffset && ordering.expression().getType().isSameAs(Types.DATE)
                ? new Ordering(toRangeKey(ordering.expression()), ordering.isDescending(), ordering.isNullsFirst())
                : ordering;
    }

    private Scalar toRangeKey(Scalar key) {
        return context.scalars.createCast(key, BoundWindow.getRangeKeyType(key.getType()), CastContext.IMPLICIT);
    }

    /** Returns the arguments of call, with the defaults of lag and lead. */
    private static List<Scalar> compileArguments(ExpressionCompiler expressions, BoundExpression.Call call) {
        List<Scalar> arguments = expressions.compileAll(call.arguments());
        if (call.function().name().equals("lag") || call.function().name().equals("lead")) {
            List<Scalar> defaults = List.of(
                    arguments.getFirst(), new Scalar.Constant(Types.INT4, 1L), new Scalar.Constant(call.type(), null));
            arguments.addAll(defaults.subList(arguments.size(), defaults.size()));
        }
        return arguments;
    }

    /** Returns the offset of bound or, in RANGE mode, the key at which the frame ends. */
    private @Nullable Scalar compileOffset(
            ExpressionCompiler expressions,
            FrameMode mode,
            BoundWindow.FrameBound bound,
            List<Ordering> order,
            boolean isEnd) {
        if (bound.offset() == null) {
            return null;
        }
        Scalar offset = expressions.compile(bound.offset());
        inputExpressions.add(offset);
        if (mode != FrameMode.RANGE) {
            return offset;
        }
        boolean isDescending = order.getFirst().isDescending();
        String operator = BoundWindow.getRangeOperator(bound.kind(), isDescending);
        Scalar key = toRangeKey(order.getFirst().expression());
        Scalar sum = context.scalars.createOperator(operator, key, offset);
        return context.catalog.hasVersion5Semantics()
                ? sum
                : new RangeBound(key, offset, sum, operator.equals("-"), isEnd != isDescending);
    }

    /** Returns input with the results of all calls. */
    LogicalPlan computeWindows(LogicalPlan input) {
        LogicalPlan source = volatileKeySlots.isEmpty()
                ? input
                : new LogicalPlan.Projection(
                        input, List.copyOf(volatileKeySlots.values()), List.copyOf(volatileKeySlots.keySet()));
        for (Map.Entry<WindowKey, List<Window.WindowCall>> entry : callsByWindow.entrySet()) {
            WindowKey key = entry.getKey();
            context.reserveDepth(2);
            source = new LogicalPlan.Windowed(
                    source, context.referencedSlots, key.partition, key.order, entry.getValue(), inputExpressions);
        }
        return source;
    }
}
