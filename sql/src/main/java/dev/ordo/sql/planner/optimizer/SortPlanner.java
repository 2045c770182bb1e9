package dev.ordo.sql.planner.optimizer;

import dev.ordo.sql.executor.Operator;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.executor.expression.SpecialFormExpression;
import dev.ordo.sql.executor.operator.AdaptiveOperator;
import dev.ordo.sql.executor.operator.Operators;
import dev.ordo.sql.executor.operator.Sort;
import dev.ordo.sql.executor.operator.TableScan;
import dev.ordo.sql.executor.sort.Ordering;
import dev.ordo.sql.type.Types;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Chooses between a sort, the order of an index, and a mix of both. */
final class SortPlanner {
    /** The sortCostFactor that gets an ordered plan if there is any. */
    private static final double REQUIRED_ORDER = 1e12;

    private final PlanningContext context;
    private final LogicalPlan.Sorted sorted;
    private final RequiredProperties required;

    SortPlanner(PlanningContext context, LogicalPlan.Sorted sorted, RequiredProperties required) {
        this.context = context;
        this.sorted = sorted;
        this.required = required;
    }

    PhysicalPlan plan() {
        if (!sorted.limit.equals(Sort.UNBOUNDED)) {
            List<LogicalPlan> branches = listBranches(sorted.input);
            PhysicalPlan top = branches.size() > 1 ? planBranches(branches) : planFirstRows();
            if (top != null) {
                return top;
            }
        }
        PhysicalPlan input = context.planner.plan(
                sorted.input,
                new RequiredProperties(required.filters(), sorted.keys, sorted.isLimited, required.openCount()));
        return input.isOrdered() ? input.withOrder(false) : addSort(input, 0);
    }

    /** Returns sources whose UNION ALL is source. */
    private List<LogicalPlan> listBranches(LogicalPlan source) {
        return switch (source) {
            case LogicalPlan.Union union
            when union.isAll -> LogicalPlan.concatenate(listBranches(union.left), listBranches(union.right));
            case LogicalPlan.Projection projection ->
                listBranches(projection.input).stream()
                        .<LogicalPlan>map(
                                branch -> new LogicalPlan.Projection(branch, projection.slots, projection.expressions))
                        .toList();
            case LogicalPlan.InnerJoin join
            when join.inputs.size() == 1 ->
                listBranches(join.inputs.getFirst()).stream()
                        .map(branch -> branch.filter(join.conditions))
                        .toList();
            default -> List.of(source);
        };
    }

    /** Takes the first rows of each of sources. */
    private @Nullable PhysicalPlan planBranches(List<LogicalPlan> sources) {
        if (context.volatileCount > 0) {
            return null;
        }
        Scalar rowCount = sorted.offset.equals(Sort.UNBOUNDED)
                ? sorted.limit
                : context.scalars.createOperator(
                        "+",
                        toSummand(sorted.limit),
                        toSummand(SpecialFormExpression.createCoalesce(
                                Types.INT8, List.of(sorted.offset, new Scalar.Constant(Types.INT8, 0L)))));
        List<Operator> branches = new ArrayList<>();
        double cost = 0;
        for (LogicalPlan branch : sources) {
            PhysicalPlan plan = context.planner.plan(
                    new LogicalPlan.Sorted(
                            branch,
                            sorted.keys,
                            LogicalPlan.unite(
                                    sorted.outputs,
                                    LogicalPlan.collectSlots(sorted.keys.stream()
                                            .map(Ordering::expression)
                                            .toList())),
                            rowCount,
                            Sort.UNBOUNDED,
                            true),
                    required);
            branches.add(new Operators.Limit(plan.operator(), rowCount, Sort.UNBOUNDED));
            cost += plan.cost();
        }
        return addSort(
                new PhysicalPlan(new Operators.Append(branches), 2 * IndexPath.LIST_SIZE, cost, false, false), 0);
    }

    /** Bounds count, where null is the largest, so that a sum of two cannot overflow. */
    private static Scalar toSummand(Scalar count) {
        return SpecialFormExpression.createExtremum(
                Types.INT8, List.of(count, new Scalar.Constant(Types.INT8, Long.MAX_VALUE / 2)), false);
    }

    /**
     * Plans a bounded sort through an index on its leading keys, or returns null if there is none. Whether that beats a sort of
     * the rows from a more selective index depends on the rows, so the plan has both.
     */
    @Nullable
    PhysicalPlan planFirstRows() {
        if (!context.isRestartable(
                sorted.input,
                LogicalPlan.concatenate(
                        required.filters(),
                        LogicalPlan.concatenate(
                                List.of(sorted.limit, sorted.offset),
                                sorted.keys.stream().map(Ordering::expression).toList())))) {
            return null;
        }
        PhysicalPlan unordered = context.planner.plan(sorted.input, required.withoutOrder());
        for (int keyCount = sorted.keys.size(); keyCount > 0 && !unordered.isSingleRow(); keyCount--) {
            PhysicalPlan ordered = context.planner.plan(
                    sorted.input,
                    new RequiredProperties(
                            required.filters(),
                            sorted.keys.subList(0, keyCount),
                            REQUIRED_ORDER,
                            required.openCount()));
            if (ordered.isOrdered()) {
                return combine(ordered, keyCount, unordered);
            }
        }
        return null;
    }

    private PhysicalPlan combine(PhysicalPlan ordered, int orderedKeyCount, PhysicalPlan unordered) {
        PhysicalPlan byIndex =
                orderedKeyCount == sorted.keys.size() ? ordered.withOrder(false) : addSort(ordered, orderedKeyCount);
        PhysicalPlan bySort = addSort(unordered, 0);
        int[] slots = context.getReferencedOutputs(sorted);
        if (ordered.cost() > unordered.cost() * RequiredProperties.LIMITED_SORT_COST_FACTOR) {
            return bySort.withAlternatives(
                    List.of(new AdaptiveOperator.Alternative(
                            byIndex.operator(),
                            new Operators.Limit(byIndex.operator(), sorted.limit, sorted.offset),
                            0.75)),
                    slots);
        }
        boolean canBeNarrower = unordered.operator() instanceof AdaptiveOperator
                || unordered.cost() < Math.min(ordered.cost() / 2, PhysicalPlan.TABLE_ROW_COUNT);
        if (!canBeNarrower) {
            return byIndex;
        }
        List<Operator> candidates = unordered.operator() instanceof AdaptiveOperator adaptive
                ? adaptive.getInputs()
                : List.of(unordered.operator());
        return byIndex.withAlternatives(
                candidates.stream()
                        .map(candidate -> candidate instanceof TableScan scan
                                ? new AdaptiveOperator.Alternative(
                                        addSort(unordered.withOperator(scan), 0).operator(), scan.withEntriesOnly(), 1)
                                : new AdaptiveOperator.Alternative(
                                        addSort(unordered.withOperator(candidate), 0)
                                                .operator(),
                                        candidate,
                                        1.0 / candidates.size()))
                        .toList(),
                slots);
    }

    private PhysicalPlan addSort(PhysicalPlan input, int presortedKeyCount) {
        Operator sort = new Sort(
                input.operator(),
                sorted.keys,
                sorted.outputs.stream().toArray(),
                sorted.limit,
                sorted.offset,
                presortedKeyCount);
        return new PhysicalPlan(sort, input.rowCount(), input.cost() + input.rowCount(), false, false);
    }
}
