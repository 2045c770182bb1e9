package dev.ordo.sql.planner.optimizer;

import com.google.common.collect.Sets;
import dev.ordo.sql.executor.Operator;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.executor.operator.HashLookup;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** Knows the sources whose second run would repeat a side effect or give other rows, and keeps their rows. */
public final class VolatileSources {
    private final PlanningContext context;
    private final Set<LogicalPlan> items = Sets.newIdentityHashSet();

    /** The function calls, and the volatile sources whose rows depend on each other, as under LIMIT or a window. */
    private final Set<LogicalPlan> indivisibleSources = Sets.newIdentityHashSet();

    private final Set<LogicalPlan> nullableSides = Sets.newIdentityHashSet();

    public VolatileSources(PlanningContext context) {
        this.context = context;
    }

    /** Registers source, an item of FROM that contains something volatile. */
    public void registerItem(LogicalPlan source) {
        items.add(source);
        registerIndivisibleParts(source);
    }

    private void registerIndivisibleParts(LogicalPlan source) {
        switch (source) {
            case LogicalPlan.Projection projection -> registerIndivisibleParts(projection.input);
            case LogicalPlan.Union union -> List.of(union.left, union.right).forEach(this::registerIndivisibleParts);
            case LogicalPlan.InnerJoin join
            when join.inputs.size() == 1 -> registerIndivisibleParts(join.inputs.getFirst());
            case LogicalPlan.InnerJoin _, LogicalPlan.OuterJoin _, LogicalPlan.TableRows _ -> {}
            default -> {
                if (!source.equals(LogicalPlan.Planned.SINGLE_ROW)) {
                    indivisibleSources.add(source);
                }
            }
        }
    }

    /** Returns source as one input of a join, which runs it once. */
    LogicalPlan isolate(LogicalPlan source) {
        indivisibleSources.add(source);
        return new LogicalPlan.Projection(source, List.of(), List.of());
    }

    /** Returns whether running source for each lookup would differ from looking its rows up in the result of one run. */
    boolean isIndivisible(LogicalPlan source) {
        return contains(source, indivisibleSources::contains);
    }

    /** Returns whether source is indivisible or has a volatile column. */
    boolean isVolatile(LogicalPlan source) {
        return contains(
                source,
                part -> indivisibleSources.contains(part)
                        || (part instanceof LogicalPlan.Projection projection
                                && projection.expressions.stream().anyMatch(Scalar::isVolatile)));
    }

    /** Returns whether source computes a column that {@link EvaluationOrder#hasSideEffects}. */
    public boolean hasSideEffects(LogicalPlan source) {
        return contains(
                source,
                part -> part instanceof LogicalPlan.Projection projection
                        && projection.expressions.stream().anyMatch(EvaluationOrder::hasSideEffects));
    }

    /** Registers source as the side that an outer join extends with nulls. */
    public void registerNullableSide(LogicalPlan source) {
        nullableSides.add(source);
    }

    /** Returns whether each iteration of the recursion being bound computes source again. PostgreSQL keeps a nullable side. */
    boolean isRecomputedByRecursion(LogicalPlan source) {
        return !context.activeWorkingTableSlots.isEmpty() && hasVolatileItem(source) && !nullableSides.contains(source);
    }

    /** Returns whether anything in source is volatile, even a condition. */
    boolean hasVolatileItem(LogicalPlan source) {
        return contains(source, items::contains);
    }

    /** Returns whether source computes one of slots, possibly from a volatile column. */
    boolean hasVolatileColumn(LogicalPlan source, BitSet slots) {
        return contains(
                source,
                part -> part instanceof LogicalPlan.Projection projection
                        && LogicalPlan.collectSlots(projection.slots).intersects(slots)
                        && isVolatile(projection));
    }

    private boolean contains(LogicalPlan source, Predicate<LogicalPlan> predicate) {
        if (context.volatileCount == 0) {
            return false;
        }
        List<LogicalPlan> inputs = switch (source) {
            case LogicalPlan.Projection projection -> List.of(projection.input);
            case LogicalPlan.Union union -> List.of(union.left, union.right);
            case LogicalPlan.InnerJoin join -> join.inputs;
            case LogicalPlan.OuterJoin join -> List.of(join.left, join.right);
            default -> List.of();
        };
        return predicate.test(source) || inputs.stream().anyMatch(input -> contains(input, predicate));
    }

    /** Returns a source that runs source once for each value of its dependencies, however often it is planned and opened. */
    public LogicalPlan materialize(LogicalPlan source) {
        PhysicalPlan plan = context.planner.plan(source);
        Operator rows = new HashLookup(
                plan.operator(),
                null,
                new Scalar[0],
                new Scalar[0],
                context.getReferencedOutputs(source),
                source.dependencies.stream().toArray(),
                context.allocateState());
        return new LogicalPlan.Planned(plan.withOperator(rows), source.outputs, source.dependencies);
    }
}
