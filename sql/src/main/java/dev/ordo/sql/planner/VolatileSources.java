package dev.ordo.sql.planner;

import com.google.common.collect.Sets;
import dev.ordo.sql.executor.HashLookup;
import dev.ordo.sql.executor.Operator;
import dev.ordo.sql.executor.Scalar;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** Knows the sources whose second run would repeat a side effect or give other rows, and keeps their rows. */
final class VolatileSources {
    private final Binder binder;
    private final Set<Source> items = Sets.newIdentityHashSet();

    /** The function calls, and the volatile sources whose rows depend on each other, as under LIMIT or a window. */
    private final Set<Source> indivisibleSources = Sets.newIdentityHashSet();

    private final Set<Source> nullableSides = Sets.newIdentityHashSet();

    VolatileSources(Binder binder) {
        this.binder = binder;
    }

    /** Registers source, an item of FROM that contains something volatile. */
    void registerItem(Source source) {
        items.add(source);
        registerIndivisibleParts(source);
    }

    private void registerIndivisibleParts(Source source) {
        switch (source) {
            case Source.Projection projection -> registerIndivisibleParts(projection.input);
            case Source.Union union -> List.of(union.left, union.right).forEach(this::registerIndivisibleParts);
            case Source.InnerJoin join when join.inputs.size() == 1 -> registerIndivisibleParts(join.inputs.getFirst());
            case Source.InnerJoin _, Source.OuterJoin _, Source.TableRows _ -> {}
            default -> {
                if (!source.equals(Source.Planned.SINGLE_ROW)) {
                    indivisibleSources.add(source);
                }
            }
        }
    }

    /** Returns whether running source for each lookup would differ from looking its rows up in the result of one run. */
    boolean isIndivisible(Source source) {
        return contains(source, indivisibleSources::contains);
    }

    /** Returns whether source is indivisible or has a volatile column. */
    boolean isVolatile(Source source) {
        return contains(
                source,
                part -> indivisibleSources.contains(part)
                        || (part instanceof Source.Projection projection
                                && projection.expressions.stream().anyMatch(Scalar::isVolatile)));
    }

    /** Returns whether source computes a column that {@link EvaluationOrder#hasSideEffects}. */
    boolean hasSideEffects(Source source) {
        return contains(
                source,
                part -> part instanceof Source.Projection projection
                        && projection.expressions.stream().anyMatch(EvaluationOrder::hasSideEffects));
    }

    /** Registers source as the side that an outer join extends with nulls. */
    void registerNullableSide(Source source) {
        nullableSides.add(source);
    }

    /** Returns whether each iteration of the recursion being bound computes source again. PostgreSQL keeps a nullable side. */
    boolean isRecomputedByRecursion(Source source) {
        return !binder.activeWorkingTableSlots.isEmpty() && hasVolatileItem(source) && !nullableSides.contains(source);
    }

    /** Returns whether anything in source is volatile, even a condition. */
    boolean hasVolatileItem(Source source) {
        return contains(source, items::contains);
    }

    /** Returns whether source computes one of slots, possibly from a volatile column. */
    boolean hasVolatileColumn(Source source, BitSet slots) {
        return contains(
                source,
                part -> part instanceof Source.Projection projection
                        && Source.collectSlots(projection.slots).intersects(slots)
                        && isVolatile(projection));
    }

    private boolean contains(Source source, Predicate<Source> predicate) {
        if (binder.volatileCount == 0) {
            return false;
        }
        List<Source> inputs = switch (source) {
            case Source.Projection projection -> List.of(projection.input);
            case Source.Union union -> List.of(union.left, union.right);
            case Source.InnerJoin join -> join.inputs;
            case Source.OuterJoin join -> List.of(join.left, join.right);
            default -> List.of();
        };
        return predicate.test(source) || inputs.stream().anyMatch(input -> contains(input, predicate));
    }

    /** Returns a source that runs source once for each value of its dependencies, however often it is planned and opened. */
    Source materialize(Source source) {
        Plan plan = binder.planner.plan(source);
        Operator rows = new HashLookup(
                plan.operator(),
                null,
                new Scalar[0],
                new Scalar[0],
                binder.getReferencedOutputs(source),
                source.dependencies.stream().toArray(),
                binder.allocateState());
        return new Source.Planned(plan.withOperator(rows), source.outputs, source.dependencies);
    }
}
