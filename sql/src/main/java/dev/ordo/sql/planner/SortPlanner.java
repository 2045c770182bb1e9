package dev.ordo.sql.planner;

import dev.ordo.sql.executor.Adaptive;
import dev.ordo.sql.executor.Construct;
import dev.ordo.sql.executor.Operator;
import dev.ordo.sql.executor.Operators;
import dev.ordo.sql.executor.Ordering;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.executor.Sort;
import dev.ordo.sql.executor.TableScan;
import dev.ordo.sql.type.Types;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Chooses between a sort, the order of an index, and a mix of both. */
final class SortPlanner {
    /** The sortCostFactor that gets an ordered plan if there is any. */
    private static final double REQUIRED_ORDER = 1e12;

    private final Binder binder;
    private final Source.Sorted sorted;
    private final Request request;

    SortPlanner(Binder binder, Source.Sorted sorted, Request request) {
        this.binder = binder;
        this.sorted = sorted;
        this.request = request;
    }

    Plan plan() {
        if (!sorted.limit.equals(Sort.UNBOUNDED) && binder.hasAdaptivePlans()) {
            List<Source> branches = listBranches(sorted.input);
            Plan top = branches.size() > 1 ? planBranches(branches) : planFirstRows();
            if (top != null) {
                return top;
            }
        }
        Plan input = binder.planner.plan(
                sorted.input, new Request(request.filters(), sorted.keys, sorted.isLimited, request.openCount()));
        return input.isOrdered() ? input.withOrder(false) : addSort(input, 0);
    }

    /** Returns sources whose UNION ALL is source. */
    private List<Source> listBranches(Source source) {
        return switch (source) {
            case Source.Union union
            when union.isAll -> Source.concatenate(listBranches(union.left), listBranches(union.right));
            case Source.Projection projection ->
                listBranches(projection.input).stream()
                        .<Source>map(branch -> new Source.Projection(branch, projection.slots, projection.expressions))
                        .toList();
            case Source.InnerJoin join
            when join.inputs.size() == 1 ->
                listBranches(join.inputs.getFirst()).stream()
                        .map(branch -> branch.filter(join.conditions))
                        .toList();
            default -> List.of(source);
        };
    }

    /** Takes the first rows of each of sources. */
    private @Nullable Plan planBranches(List<Source> sources) {
        if (binder.volatileCount > 0) {
            return null;
        }
        Scalar rowCount = sorted.offset.equals(Sort.UNBOUNDED)
                ? sorted.limit
                : binder.coercions.createOperator(
                        "+",
                        toSummand(sorted.limit),
                        toSummand(Construct.createCoalesce(
                                Types.INT8, List.of(sorted.offset, new Scalar.Constant(Types.INT8, 0L)))));
        List<Operator> branches = new ArrayList<>();
        double cost = 0;
        for (Source branch : sources) {
            Plan plan = binder.planner.plan(
                    new Source.Sorted(
                            branch,
                            sorted.keys,
                            Source.unite(
                                    sorted.outputs,
                                    Source.collectSlots(sorted.keys.stream()
                                            .map(Ordering::expression)
                                            .toList())),
                            rowCount,
                            Sort.UNBOUNDED,
                            true),
                    request);
            branches.add(new Operators.Limit(plan.operator(), rowCount, Sort.UNBOUNDED));
            cost += plan.cost();
        }
        return addSort(new Plan(new Operators.Append(branches), 2 * IndexPath.LIST_SIZE, cost, false, false), 0);
    }

    /** Bounds count, where null is the largest, so that a sum of two cannot overflow. */
    private static Scalar toSummand(Scalar count) {
        return Construct.createExtremum(
                Types.INT8, List.of(count, new Scalar.Constant(Types.INT8, Long.MAX_VALUE / 2)), false);
    }

    /**
     * Plans a bounded sort through an index on its leading keys, or returns null if there is none. Whether that beats a sort of
     * the rows from a more selective index depends on the rows, so the plan has both.
     */
    @Nullable
    Plan planFirstRows() {
        if (!binder.isRestartable(
                sorted.input,
                Source.concatenate(
                        request.filters(),
                        Source.concatenate(
                                List.of(sorted.limit, sorted.offset),
                                sorted.keys.stream().map(Ordering::expression).toList())))) {
            return null;
        }
        Plan unordered = binder.planner.plan(sorted.input, request.withoutOrder());
        for (int keyCount = sorted.keys.size(); keyCount > 0 && !unordered.isSingleRow(); keyCount--) {
            Plan ordered = binder.planner.plan(
                    sorted.input,
                    new Request(
                            request.filters(), sorted.keys.subList(0, keyCount), REQUIRED_ORDER, request.openCount()));
            if (ordered.isOrdered()) {
                return combine(ordered, keyCount, unordered);
            }
        }
        return null;
    }

    private Plan combine(Plan ordered, int orderedKeyCount, Plan unordered) {
        Plan byIndex =
                orderedKeyCount == sorted.keys.size() ? ordered.withOrder(false) : addSort(ordered, orderedKeyCount);
        Plan bySort = addSort(unordered, 0);
        int[] slots = binder.getReferencedOutputs(sorted);
        if (ordered.cost() > unordered.cost() * Request.LIMITED_SORT_COST_FACTOR) {
            return bySort.withAlternatives(
                    List.of(new Adaptive.Alternative(
                            byIndex.operator(),
                            new Operators.Limit(byIndex.operator(), sorted.limit, sorted.offset),
                            0.75)),
                    slots);
        }
        boolean canBeNarrower = unordered.operator() instanceof Adaptive
                || unordered.cost() < Math.min(ordered.cost() / 2, Plan.TABLE_ROW_COUNT);
        if (!canBeNarrower) {
            return byIndex;
        }
        List<Operator> candidates = unordered.operator() instanceof Adaptive adaptive
                ? adaptive.getInputs()
                : List.of(unordered.operator());
        return byIndex.withAlternatives(
                candidates.stream()
                        .map(candidate -> candidate instanceof TableScan scan
                                ? new Adaptive.Alternative(
                                        addSort(unordered.withOperator(scan), 0).operator(), scan.withEntriesOnly(), 1)
                                : new Adaptive.Alternative(
                                        addSort(unordered.withOperator(candidate), 0)
                                                .operator(),
                                        candidate,
                                        1.0 / candidates.size()))
                        .toList(),
                slots);
    }

    private Plan addSort(Plan input, int presortedKeyCount) {
        Operator sort = new Sort(
                input.operator(),
                sorted.keys,
                sorted.outputs.stream().toArray(),
                sorted.limit,
                sorted.offset,
                presortedKeyCount);
        return new Plan(sort, input.rowCount(), input.cost() + input.rowCount(), false, false);
    }
}
