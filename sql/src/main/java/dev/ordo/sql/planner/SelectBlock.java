package dev.ordo.sql.planner;

import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.executor.operator.AggregateCall;
import dev.ordo.sql.executor.operator.ProjectSet;
import dev.ordo.sql.function.ResolvedFunction;
import dev.ordo.sql.function.Volatility;
import dev.ordo.sql.planner.optimizer.EvaluationOrder;
import dev.ordo.sql.planner.optimizer.FilterPushdown;
import dev.ordo.sql.planner.optimizer.LogicalPlan;
import dev.ordo.sql.planner.optimizer.PhysicalPlan;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;

/** Collects the aggregate, window and set-returning calls of one SELECT while its clauses are compiled. */
final class SelectBlock {
    final int queryId;
    final List<AggregateCall> aggregates = new ArrayList<>();
    final List<ProjectSet.SetCall> setCalls = new ArrayList<>();
    final WindowCompiler windows;

    private final CompilerContext context;

    SelectBlock(CompilerContext context, int queryId) {
        this.queryId = queryId;
        this.context = context;
        this.windows = new WindowCompiler(context);
    }

    /** Returns the slot of the result of call, or of an equivalent earlier one. */
    Scalar addAggregate(AggregateCall call) {
        context.budget.chargeSteps(aggregates.size());
        boolean isShareable = call.getExpressions().stream().noneMatch(Scalar::isVolatile);
        AggregateCall added = aggregates.stream()
                .filter(other -> isShareable && call.isEquivalent(other))
                .findFirst()
                .orElseGet(() -> {
                    aggregates.add(call);
                    return call;
                });
        return new Scalar.Slot(
                added.function().returnType(),
                added.slot(),
                added.function().definition().name());
    }

    /** Returns the slot of the values of invocation, or of an equivalent earlier one. */
    Scalar addSetCall(CallCompiler.Invocation invocation) {
        ResolvedFunction function = invocation.function();
        String name = function.definition().name();
        for (ProjectSet.SetCall call : setCalls) {
            // Calls with equal literals are one call, but not once the literals have become parameters.
            context.dependsOnLiterals |= call.function().definition().equals(function.definition());
            if (call.function().definition().equals(function.definition())
                    && call.function().returnType().equals(function.returnType())
                    && call.arguments().equals(invocation.arguments())
                    && call.arguments().stream().noneMatch(Scalar::isVolatile)) {
                return new Scalar.Slot(function.returnType(), call.slot(), name);
            }
        }
        Scalar.Slot slot = context.createSlot(function.returnType(), name);
        setCalls.add(new ProjectSet.SetCall(function, invocation.arguments(), slot.getIndex()));
        return slot;
    }

    /** Returns whether one of expressions uses the values of a set-returning call. */
    boolean readsSetCall(List<Scalar> expressions) {
        return setCalls.stream()
                .anyMatch(call -> LogicalPlan.collectSlots(expressions).get(call.slot()));
    }

    boolean hasVolatileSetCall() {
        return setCalls.stream().anyMatch(SelectBlock::isVolatile);
    }

    private static boolean isVolatile(ProjectSet.SetCall call) {
        return call.function().definition().volatility() == Volatility.VOLATILE
                || call.arguments().stream().anyMatch(EvaluationOrder::hasSideEffects);
    }

    /** Expands input by calls. Those that take the result of another run in a later stage. */
    static LogicalPlan expandSets(
            CompilerContext context, LogicalPlan input, List<ProjectSet.SetCall> calls, int ordinalitySlot) {
        LogicalPlan source = input;
        List<ProjectSet.SetCall> pending = calls;
        while (!pending.isEmpty()) {
            BitSet pendingSlots = new BitSet();
            pending.forEach(call -> pendingSlots.set(call.slot()));
            Predicate<ProjectSet.SetCall> isReady =
                    call -> !LogicalPlan.collectSlots(call.arguments()).intersects(pendingSlots);
            List<ProjectSet.SetCall> stage = pending.stream().filter(isReady).toList();
            pending = pending.stream().filter(isReady.negate()).toList();
            BitSet addedSlots = new BitSet();
            addedSlots.set(ordinalitySlot);
            stage.forEach(call -> addedSlots.set(call.slot()));
            PhysicalPlan plan = context.planner.plan(source);
            context.reserveDepth(1);
            LogicalPlan.Planned expanded = new LogicalPlan.Planned(
                    new PhysicalPlan(
                            new ProjectSet(plan.operator(), stage, ordinalitySlot),
                            plan.rowCount() * 20,
                            plan.cost() + plan.rowCount() * 20,
                            false,
                            false),
                    source,
                    stage.stream().flatMap(call -> call.arguments().stream()).toList(),
                    addedSlots);
            if (calls.stream().anyMatch(SelectBlock::isVolatile)) {
                expanded.pushdown =
                        new FilterPushdown(source, rows -> new ProjectSet(rows, stage, ordinalitySlot), false);
            }
            source = expanded;
        }
        return source;
    }
}
