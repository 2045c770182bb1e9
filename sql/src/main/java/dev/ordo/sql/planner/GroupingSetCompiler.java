package dev.ordo.sql.planner;

import dev.ordo.sql.bound.GroupingPlan;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.executor.Operator;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.executor.expression.SpecialFormExpression;
import dev.ordo.sql.executor.operator.AggregateCall;
import dev.ordo.sql.executor.operator.ExpandSets;
import dev.ordo.sql.executor.sort.Ordering;
import dev.ordo.sql.planner.optimizer.LogicalPlan;
import dev.ordo.sql.planner.optimizer.NamedValue;
import dev.ordo.sql.planner.optimizer.PhysicalPlan;
import dev.ordo.sql.planner.optimizer.PhysicalPlanner;
import dev.ordo.sql.type.Types;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Compiles the grouping sets of one SELECT into one pass over its input. */
final class GroupingSetCompiler {
    private final CompilerContext context;
    private final GroupingPlan plan;

    /** The columns of the range that {@link GroupingPlan} describes. */
    private final List<Scalar.Slot> slots = new ArrayList<>();

    private final List<Scalar.Slot> volatileSlots = new ArrayList<>();
    private final List<Scalar> volatileValues = new ArrayList<>();

    GroupingSetCompiler(CompilerContext context, GroupingPlan plan) {
        this.context = context;
        this.plan = plan;
        plan.listKeys().forEach(key -> slots.add(context.createSlot(key.type(), "key" + (slots.size() + 1))));
        slots.add(context.createSlot(Types.INT4, "set"));
        context.dependsOnLiterals = true; // An expression would no longer match its key.
    }

    RangeScope createScope(int queryId, RangeScope outerScope) {
        return new RangeScope(
                outerScope,
                List.of(CompiledRange.ofPositions(
                        queryId,
                        slots.stream()
                                .map(slot -> new NamedValue(slot.toString(), slot))
                                .toList())));
    }

    /** @param readSlots those that the clauses after the grouping read */
    LogicalPlan group(LogicalPlan input, ExpressionCompiler expressions, SelectBlock block, BitSet readSlots) {
        int setCallCount = block.setCalls.size();
        List<Scalar> keys = expressions.compileAll(plan.listKeys());
        if (block.setCalls.size() != setCallCount || block.readsSetCall(keys)) {
            throw SqlException.unsupported("a set-returning function in a grouping set");
        }
        Scalar.Slot presence = context.createSlot(Types.BOOL, "present");
        List<AggregateCall> calls =
                block.aggregates.stream().map(call -> adaptCall(call, presence)).toList();
        LogicalPlan source =
                volatileSlots.isEmpty() ? input : new LogicalPlan.Projection(input, volatileSlots, volatileValues);
        PhysicalPlan rows = context.planner.plan(source);
        context.reserveDepth(1);
        Operator expansion = new ExpandSets(
                rows.operator(),
                PhysicalPlanner.toArray(keys),
                plan.getSets(),
                LogicalPlan.getIndexes(slots.subList(0, keys.size())),
                slots.getLast().getIndex(),
                presence.getIndex());
        double rowCount = rows.rowCount() * plan.getSets().size();
        LogicalPlan expanded = new LogicalPlan.Planned(
                new PhysicalPlan(expansion, rowCount, rows.cost() + rowCount, false, false),
                source,
                keys,
                LogicalPlan.collectSlots(LogicalPlan.concatenate(slots, List.of(presence))));
        return new LogicalPlan.Grouping(
                expanded, List.copyOf(slots), LogicalPlan.intersect(readSlots, expanded.outputs), calls);
    }

    /** Returns a call that skips the row of an empty input, and that gives all sets the same volatile values. */
    private AggregateCall adaptCall(AggregateCall call, Scalar presence) {
        Scalar filter = call.filter() == null ? null : evaluateOnce(call.filter(), null);
        int directCount = call.getDirectArguments().size();
        List<Scalar> arguments = new ArrayList<>(call.arguments());
        arguments.subList(directCount, arguments.size()).replaceAll(argument -> evaluateOnce(argument, filter));
        return new AggregateCall(
                call.function(),
                arguments,
                call.isDistinct(),
                call.order().stream()
                        .map(key -> new Ordering(
                                evaluateOnce(key.expression(), filter), key.isDescending(), key.isNullsFirst()))
                        .toList(),
                filter == null ? presence : SpecialFormExpression.createAnd(List.of(presence, filter)),
                call.slot());
    }

    /** Moves value before the expansion if it is volatile. It is evaluated only where condition, if there is one, holds. */
    private Scalar evaluateOnce(Scalar value, @Nullable Scalar condition) {
        if (!value.isVolatile()) {
            return value;
        }
        volatileSlots.add(context.createSlot(value.getType(), "argument"));
        volatileValues.add(
                condition == null
                        ? value
                        : SpecialFormExpression.createCase(
                                value.getType(),
                                List.of(condition, value, new Scalar.Constant(value.getType(), null))));
        return volatileSlots.getLast();
    }
}
