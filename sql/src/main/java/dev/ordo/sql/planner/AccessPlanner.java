package dev.ordo.sql.planner;

import dev.ordo.sql.catalog.Index;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.executor.Call;
import dev.ordo.sql.executor.Construct;
import dev.ordo.sql.executor.NestedLoop;
import dev.ordo.sql.executor.Operator;
import dev.ordo.sql.executor.Operators;
import dev.ordo.sql.executor.Quantified;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.type.Types;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Chooses how to read one table: through one index, through one for each branch of an OR, or for each row of a list. */
final class AccessPlanner {
    private static final double FULL_SCAN_FRACTION = 0.5;

    private final Binder binder;
    private final Source.TableRows source;
    private boolean hasPlannedOptionalFilter;

    AccessPlanner(Binder binder, Source.TableRows source) {
        this.binder = binder;
        this.source = source;
    }

    Plan plan(Request request) {
        Plan best = planSingleIndex(request, false);
        for (Scalar filter : request.filters()) {
            if (best.isSingleRow() || filter.isVolatile()) {
                continue;
            }
            Plan alternative = null;
            if (Construct.hasKind(filter, Construct.Kind.OR) && best.cost() > Plan.TABLE_ROW_COUNT / 100) {
                alternative =
                        filter.getOperands().stream().allMatch(branch -> SourcePlanner.reads(branch, source.outputs))
                                ? planUnion(filter, request, best.cost())
                                : planOptionalFilter(filter, request, best.cost());
            } else if (filter instanceof Quantified test && test.isMembershipTest() && test.isRow()) {
                alternative = planRowLookups(test, request);
            } else if (binder.semiJoins.containsKey(filter)) {
                alternative = planSemiJoin(filter, binder.semiJoins.get(filter), request, best.cost());
            }
            best = alternative == null ? best : request.chooseCheaper(best, alternative);
        }
        return best;
    }

    private Plan planSingleIndex(Request request, boolean needsKey) {
        Table table = source.table;
        Plan best = new IndexPath(binder, source, table.findClusteredIndex(), request).createPlan(needsKey);
        for (Index index : table.indexes()) {
            if (index.isReadable() && !table.isClustered(index) && !best.isSingleRow()) {
                IndexPath path = new IndexPath(binder, source, index, request);
                if (path.isUsable()) {
                    best = request.chooseCheaper(best, path.createPlan(needsKey));
                }
            }
        }
        return best;
    }

    private static List<Scalar> replaceFilter(Request request, Scalar filter, List<Scalar> replacement) {
        List<Scalar> filters = Source.concatenate(replacement, request.filters());
        filters.removeIf(filter::equals);
        return filters;
    }

    /** Plans {@code $1 IS NULL OR a = $1} as a choice between two plans, or returns null if no index serves the second. */
    private @Nullable Plan planOptionalFilter(Scalar disjunction, Request request, double singleCost) {
        List<Scalar> branches = new ArrayList<>(disjunction.getOperands());
        Scalar isOmitted = Construct.createBooleanTest(
                Construct.createOr(
                        SourcePlanner.extract(branches, branch -> !SourcePlanner.reads(branch, source.outputs))),
                true);
        Plan filtered = planSingleIndex(
                request.withFilters(
                        replaceFilter(request, disjunction, Source.splitConjuncts(Construct.createOr(branches)))),
                false);
        if (filtered.cost() > singleCost * FULL_SCAN_FRACTION || hasPlannedOptionalFilter) {
            return null;
        }
        // The plan without this filter considers the other optional ones.
        hasPlannedOptionalFilter = true;
        Plan unfiltered =
                binder.planner.plan(source, request.withFilters(replaceFilter(request, disjunction, List.of())));
        Operator choice = new Operators.Append(List.of(
                new Operators.Gate(unfiltered.operator(), new Scalar[] {isOmitted}),
                new Operators.Gate(filtered.operator(), new Scalar[] {Construct.createNot(isOmitted)})));
        return new Plan(
                choice, filtered.rowCount(), filtered.cost(), filtered.isOrdered() && unfiltered.isOrdered(), false);
    }

    /** Returns null unless every branch of disjunction is much cheaper than singleCost. */
    private @Nullable Plan planUnion(Scalar disjunction, Request request, double singleCost) {
        List<Operator> branches = new ArrayList<>();
        double cost = 0;
        for (Scalar branch : disjunction.getOperands()) {
            List<Scalar> filters = replaceFilter(request, disjunction, Source.splitConjuncts(branch));
            binder.chargeSteps(filters.size());
            Plan plan = planSingleIndex(request.withoutOrder().withFilters(filters), true);
            if (plan.cost() > singleCost * FULL_SCAN_FRACTION
                    || filters.stream().anyMatch(Scalar::isVolatile)) {
                return null;
            }
            branches.add(plan.operator());
            cost += plan.cost();
        }
        cost = Math.min(cost, singleCost * FULL_SCAN_FRACTION);
        Scalar[] rowKey = {new Scalar.Slot(Types.BYTEA, source.getKeySlot(), source.alias)};
        return new Plan(new Operators.Distinct(new Operators.Append(branches), rowKey), cost / 2, cost, false, false);
    }

    /** Plans lookups of the keys that the subquery of filter has, or returns null if they would cost over scanCost. */
    private @Nullable Plan planSemiJoin(Scalar filter, SemiJoin semiJoin, Request request, double scanCost) {
        Plan list = semiJoin.list().get();
        if (list.cost() + list.rowCount() >= scanCost) {
            return null;
        }
        Quantified membership = (Quantified) semiJoin.membership().get();
        Request replaced = request.withFilters(replaceFilter(request, filter, List.of(membership)));
        Plan lookups = membership.isRow() && membership.isMembershipTest()
                ? planRowLookups(membership, replaced)
                : planSingleIndex(replaced, false);
        return lookups == null
                ? null
                : new Plan(
                        lookups.operator(),
                        lookups.rowCount(),
                        lookups.cost() + list.cost(),
                        lookups.isOrdered(),
                        lookups.isSingleRow());
    }

    /** Plans {@code (a, b) IN (query)} as a lookup for each distinct row of the query, or returns null. */
    private @Nullable Plan planRowLookups(Quantified test, Request request) {
        Scalar list = test.getOperand(1);
        if (SourcePlanner.reads(list, source.outputs)) {
            return null;
        }
        List<Scalar.Slot> slots = new ArrayList<>();
        List<Scalar> equalities = new ArrayList<>();
        for (Call comparison : test.getComparisons()) {
            slots.add(binder.createSlot(comparison.getOperand(1).getType(), "field" + (slots.size() + 1)));
            equalities.add(new Call(
                    comparison.getFunction(),
                    List.of(test.getOperand(0).getOperand(equalities.size()), slots.getLast())));
        }
        Plan lookup =
                planSingleIndex(request.withoutOrder().withFilters(replaceFilter(request, test, equalities)), false);
        Operator rows = new Operators.Distinct(
                new Operators.ListScan(list, Source.getIndexes(slots)), SourcePlanner.toArray(slots));
        return new Plan(
                new NestedLoop(NestedLoop.Kind.INNER, rows, lookup.operator(), new int[0]),
                lookup.rowCount() * IndexPath.LIST_SIZE,
                lookup.cost() * IndexPath.LIST_SIZE,
                false,
                false);
    }
}
