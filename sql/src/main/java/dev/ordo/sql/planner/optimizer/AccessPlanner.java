package dev.ordo.sql.planner.optimizer;

import dev.ordo.sql.catalog.FunctionRevisions;
import dev.ordo.sql.catalog.Index;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.executor.Operator;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.executor.expression.Call;
import dev.ordo.sql.executor.expression.Quantified;
import dev.ordo.sql.executor.expression.SpecialFormExpression;
import dev.ordo.sql.executor.operator.AdaptiveOperator;
import dev.ordo.sql.executor.operator.Distinct;
import dev.ordo.sql.executor.operator.NestedLoop;
import dev.ordo.sql.executor.operator.Operators;
import dev.ordo.sql.executor.operator.TableScan;
import dev.ordo.sql.type.Types;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Chooses how to read one table: through one index, through one for each branch of an OR, or for each row of a list. */
final class AccessPlanner {
    private static final double FULL_SCAN_FRACTION = 0.5;

    private static final int MAX_ALTERNATIVE_COUNT = 4;

    private final PlanningContext context;
    private final LogicalPlan.TableRows source;
    private boolean hasPlannedOptionalFilter;

    AccessPlanner(PlanningContext context, LogicalPlan.TableRows source) {
        this.context = context;
        this.source = source;
    }

    PhysicalPlan plan(RequiredProperties required) {
        PhysicalPlan best = planSingleIndex(required, false);
        List<PhysicalPlan> plans = new ArrayList<>(List.of(best));
        boolean isAdaptive = context.isRestartable(source, required.filters());
        for (Scalar filter : required.filters()) {
            if (best.isSingleRow() || filter.isVolatile()) {
                continue;
            }
            PhysicalPlan alternative = null;
            if (SpecialFormExpression.hasKind(filter, SpecialFormExpression.Kind.OR)
                    && (isAdaptive || best.cost() > source.getScanCost() / 100)) {
                if (filter.getOperands().stream().allMatch(branch -> PhysicalPlanner.reads(branch, source.outputs))) {
                    alternative = planUnion(filter, required, best.cost(), isAdaptive);
                } else if (best.cost() > source.getScanCost() / 100
                        || isNarrowing(SpecialFormExpression.createOr(filter.getOperands().stream()
                                .filter(branch -> PhysicalPlanner.reads(branch, source.outputs))
                                .toList()))) {
                    alternative = planOptionalFilter(filter, required, isAdaptive ? source.getScanCost() : best.cost());
                }
            } else if (filter instanceof Quantified test && test.isMembershipTest() && test.isRow()) {
                alternative = planRowLookups(test, required);
            } else if (context.semiJoins.containsKey(filter)) {
                alternative = planSemiJoin(
                        filter,
                        context.semiJoins.get(filter),
                        required,
                        isAdaptive ? Math.max(best.cost(), source.getScanCost()) : best.cost());
            }
            if (alternative != null) {
                plans.add(alternative);
                best = required.chooseCheaper(best, alternative);
            }
        }
        return addAlternatives(
                best,
                plans.stream()
                        .filter(plan -> plan.cost() < source.getScanCost())
                        .toList(),
                required,
                false);
    }

    /** Lets best change to another of plans, because estimates can be wrong by any factor. */
    @SuppressWarnings("ReferenceEquality")
    private PhysicalPlan addAlternatives(
            PhysicalPlan best, List<PhysicalPlan> plans, RequiredProperties required, boolean needsKey) {
        if (best.isSingleRow() || !context.isRestartable(source, required.filters())) {
            return best;
        }
        boolean needsOrder = best.isOrdered() && !required.order().isEmpty();
        BitSet slots = LogicalPlan.intersect(source.outputs, context.referencedSlots);
        if (needsKey) {
            slots.set(source.getKeySlot());
        }
        return best.withAlternatives(
                plans.stream()
                        .filter(plan -> plan != best && (plan.isOrdered() || !needsOrder))
                        .sorted(Comparator.comparingDouble(PhysicalPlan::cost))
                        .limit(MAX_ALTERNATIVE_COUNT)
                        .map(plan -> plan.operator() instanceof TableScan scan
                                ? new AdaptiveOperator.Alternative(scan, scan.withEntriesOnly(), 3)
                                : new AdaptiveOperator.Alternative(plan.operator(), plan.operator(), 0.5))
                        .toList(),
                slots.stream().toArray());
    }

    /** Returns whether an index serves condition by itself. */
    private boolean isNarrowing(Scalar condition) {
        return planSingleIndex(RequiredProperties.ALL_ROWS.withFilters(LogicalPlan.splitConjuncts(condition)), false)
                        .cost()
                < source.getScanCost();
    }

    private PhysicalPlan planSingleIndex(RequiredProperties required, boolean needsKey) {
        Table table = source.table;
        IndexPath bestPath = new IndexPath(context, source, table.findClusteredIndex(), required);
        PhysicalPlan best = bestPath.createPlan(needsKey);
        Map<IndexPath, PhysicalPlan> plans = new LinkedHashMap<>(Map.of(bestPath, best));
        for (Index index : table.indexes()) {
            if (index.isReadable()
                    && !table.isClustered(index)
                    && !best.isSingleRow()
                    && (context.catalog.hasVersion5Semantics()
                            || !FunctionRevisions.parsesInterval(index, context.catalog))) {
                IndexPath path = new IndexPath(context, source, index, required);
                if (path.isUsable()) {
                    PhysicalPlan plan = path.createPlan(needsKey);
                    plans.put(path, plan);
                    if (required.getTotalCost(plan) < required.getTotalCost(best)) {
                        best = plan;
                        bestPath = path;
                    }
                }
            }
        }
        IndexPath chosenPath = bestPath;
        plans.keySet().removeIf(path -> !path.canBeNarrowerThan(chosenPath));
        return addAlternatives(best, List.copyOf(plans.values()), required, needsKey);
    }

    private static List<Scalar> replaceFilter(RequiredProperties required, Scalar filter, List<Scalar> replacement) {
        List<Scalar> filters = LogicalPlan.concatenate(replacement, required.filters());
        filters.removeIf(filter::equals);
        return filters;
    }

    /** Plans {@code $1 IS NULL OR a = $1} as a choice between two plans, or returns null if no index serves the second. */
    private @Nullable PhysicalPlan planOptionalFilter(
            Scalar disjunction, RequiredProperties required, double singleCost) {
        List<Scalar> branches = new ArrayList<>(disjunction.getOperands());
        Scalar isOmitted = SpecialFormExpression.createBooleanTest(
                SpecialFormExpression.createOr(
                        PhysicalPlanner.extract(branches, branch -> !PhysicalPlanner.reads(branch, source.outputs))),
                true);
        PhysicalPlan filtered = planSingleIndex(
                required.withFilters(replaceFilter(
                        required, disjunction, LogicalPlan.splitConjuncts(SpecialFormExpression.createOr(branches)))),
                false);
        if (filtered.cost() > singleCost * FULL_SCAN_FRACTION || hasPlannedOptionalFilter) {
            return null;
        }
        // The plan without this filter considers the other optional ones.
        hasPlannedOptionalFilter = true;
        PhysicalPlan unfiltered =
                context.planner.plan(source, required.withFilters(replaceFilter(required, disjunction, List.of())));
        Operator choice = new Operators.Append(List.of(
                new Operators.Gate(unfiltered.operator(), new Scalar[] {isOmitted}),
                new Operators.Gate(filtered.operator(), new Scalar[] {SpecialFormExpression.createNot(isOmitted)})));
        return new PhysicalPlan(
                choice, filtered.rowCount(), filtered.cost(), filtered.isOrdered() && unfiltered.isOrdered(), false);
    }

    /**
     * Returns a plan that is preferred if every branch of disjunction is much cheaper than singleCost. Otherwise returns null
     * or, if isAdaptive and an index serves every branch, a plan that serves as an alternative.
     */
    private @Nullable PhysicalPlan planUnion(
            Scalar disjunction, RequiredProperties required, double singleCost, boolean isAdaptive) {
        boolean isPreferred = singleCost > source.getScanCost() / 100;
        List<Operator> branches = new ArrayList<>();
        double cost = 0;
        for (Scalar branch : disjunction.getOperands()) {
            List<Scalar> filters = replaceFilter(required, disjunction, LogicalPlan.splitConjuncts(branch));
            context.budget.chargeSteps(filters.size());
            PhysicalPlan plan = planSingleIndex(required.withoutOrder().withFilters(filters), true);
            isPreferred &= plan.cost() <= singleCost * FULL_SCAN_FRACTION;
            if (!(isPreferred || (isAdaptive && isNarrowing(branch)))
                    || filters.stream().anyMatch(Scalar::isVolatile)) {
                return null;
            }
            branches.add(plan.operator());
            cost += plan.cost();
        }
        cost = isPreferred
                ? Math.min(cost, singleCost * FULL_SCAN_FRACTION)
                : Math.min(singleCost + cost, source.getScanCost() - 1);
        Scalar[] rowKey = {new Scalar.Slot(Types.BYTEA, source.getKeySlot(), source.alias)};
        return new PhysicalPlan(
                new Distinct(new Operators.Append(branches), rowKey, null), cost / 2, cost, false, false);
    }

    /** Plans lookups of the keys that the subquery of filter has, or returns null if they would cost over scanCost. */
    private @Nullable PhysicalPlan planSemiJoin(
            Scalar filter, SemiJoin semiJoin, RequiredProperties required, double scanCost) {
        PhysicalPlan list = semiJoin.list().get();
        // No condition passes a LIMIT, so a scan of the table would compute the same list.
        double listCost = list.operator() instanceof Operators.Limit ? 0 : list.cost();
        if (list.hasStatistics()) {
            // Otherwise each row would probe the subquery, which costs up to as much as the list.
            listCost = Math.max(0, listCost - scanCost * IndexPath.SEEK_COST);
        }
        if (listCost + list.rowCount() >= scanCost) {
            return null;
        }
        Quantified membership = (Quantified) semiJoin.membership().get();
        RequiredProperties replaced = required.withFilters(replaceFilter(required, filter, List.of(membership)));
        PhysicalPlan lookups = membership.isRow() && membership.isMembershipTest()
                ? planRowLookups(membership, replaced)
                : planSingleIndex(replaced, false);
        double scale = source.statistics != null && list.hasStatistics()
                ? Math.max(1, list.rowCount()) / IndexPath.LIST_SIZE
                : 1;
        return lookups == null
                ? null
                : new PhysicalPlan(
                        lookups.operator(),
                        lookups.rowCount() * scale,
                        lookups.cost() * (lookups.cost() < source.getScanCost() ? scale : 1) + listCost,
                        lookups.isOrdered(),
                        lookups.isSingleRow(),
                        lookups.hasStatistics());
    }

    /** Plans {@code (a, b) IN (query)} as a lookup for each distinct row of the query, or returns null. */
    private @Nullable PhysicalPlan planRowLookups(Quantified test, RequiredProperties required) {
        Scalar list = test.getOperand(1);
        if (PhysicalPlanner.reads(list, source.outputs)) {
            return null;
        }
        List<Scalar.Slot> slots = new ArrayList<>();
        List<Scalar> equalities = new ArrayList<>();
        for (Call comparison : test.getComparisons()) {
            slots.add(context.createSlot(comparison.getOperand(1).getType(), "field" + (slots.size() + 1)));
            equalities.add(new Call(
                    comparison.getFunction(),
                    List.of(test.getOperand(0).getOperand(equalities.size()), slots.getLast())));
        }
        PhysicalPlan lookup =
                planSingleIndex(required.withoutOrder().withFilters(replaceFilter(required, test, equalities)), false);
        Operator rows = new Distinct(
                new Operators.ListScan(list, LogicalPlan.getIndexes(slots)), PhysicalPlanner.toArray(slots), null);
        return new PhysicalPlan(
                new NestedLoop(NestedLoop.Kind.INNER, rows, lookup.operator(), new int[0]),
                lookup.rowCount() * IndexPath.LIST_SIZE,
                lookup.cost() * IndexPath.LIST_SIZE,
                false,
                false);
    }
}
