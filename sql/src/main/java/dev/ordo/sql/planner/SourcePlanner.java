package dev.ordo.sql.planner;

import dev.ordo.sql.codec.KeyCodec;
import dev.ordo.sql.executor.AdaptiveLookup;
import dev.ordo.sql.executor.Aggregate;
import dev.ordo.sql.executor.AggregateCall;
import dev.ordo.sql.executor.Call;
import dev.ordo.sql.executor.Construct;
import dev.ordo.sql.executor.Distinct;
import dev.ordo.sql.executor.HashLookup;
import dev.ordo.sql.executor.NestedLoop;
import dev.ordo.sql.executor.Operator;
import dev.ordo.sql.executor.Operators;
import dev.ordo.sql.executor.Ordering;
import dev.ordo.sql.executor.Quantified;
import dev.ordo.sql.executor.Ranking;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.executor.Sort;
import dev.ordo.sql.executor.Window;
import dev.ordo.sql.type.Types;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Chooses the operators of a {@link Source}. It pushes conditions and orders down towards the indexes. */
final class SourcePlanner {
    /** Above this many lookups, groups are computed once instead of for each lookup. */
    private static final double MAX_REGROUPING_COUNT = 64;

    /** A lookup that costs more, such as an open range, reads a share of the table: repeating it is quadratic. */
    private static final double MAX_LOOKUP_COST = Plan.TABLE_ROW_COUNT / 100;

    private static final int STEPS_PER_PLAN = 20;

    private static final int MAX_SUBSTITUTION_GROWTH = 16;

    private static final String REPEATED_VOLATILE_SOURCE = "a volatile item of FROM that is read repeatedly";

    private record PlanKey(Source source, Request request) {}

    private final Binder binder;
    private final Map<PlanKey, Plan> plans = new HashMap<>();

    SourcePlanner(Binder binder) {
        this.binder = binder;
    }

    /** Plans all rows of source. */
    Plan plan(Source source) {
        boolean isCorrelated =
                !Source.subtract(source.dependencies, binder.commonTableSlots).isEmpty();
        return plan(source, new Request(List.of(), List.of(), false, isCorrelated ? Request.REPEATED_OPEN_COUNT : 1));
    }

    Plan plan(Source source, Request request) {
        PlanKey key = new PlanKey(source, request);
        Plan plan = plans.get(key);
        if (plan == null) {
            binder.chargeSteps(STEPS_PER_PLAN + request.filters().size());
            plan = binder.descend(1, () -> planWithGate(source, request));
            plans.put(key, plan);
        }
        return plan;
    }

    /** Plans source, and tests the filters that read none of its slots once, before it is opened. */
    private Plan planWithGate(Source source, Request request) {
        List<Scalar> filters = new ArrayList<>(request.filters());
        List<Scalar> gates = extract(filters, filter -> !filter.isVolatile() && !reads(filter, source.outputs));
        Request remaining = request.withFilters(filters);
        Plan plan = switch (source) {
            case Source.TableRows table -> new AccessPlanner(binder, table).plan(remaining);
            case Source.InnerJoin join -> new JoinPlanner(binder, join, remaining).plan();
            case Source.OuterJoin join -> planOuterJoin(join, remaining);
            case Source.Projection projection -> planProjection(projection, remaining);
            case Source.Grouping grouping -> planGrouping(grouping, remaining);
            case Source.Sorted sorted -> new SortPlanner(binder, sorted, remaining).plan();
            case Source.Windowed windowed -> planWindow(windowed, remaining);
            case Source.Union union -> planUnion(union, remaining);
            case Source.Planned planned ->
                planned.pushdown == null
                        ? planned.plan.withOrder(false).filter(filters)
                        : planned.pushdown.applyFilters(planned.plan.withOrder(false), filters, binder);
        };
        return gates.isEmpty() ? plan : plan.withOperator(new Operators.Gate(plan.operator(), toArray(gates)));
    }

    /**
     * Plans a source that is opened for each row of another one. If no index serves the filters that vary, it becomes a
     * hash table.
     *
     * @param isJoinInner false for the first source of a correlated subquery, which may be opened only once
     */
    Plan planLookup(Source source, Request request, boolean isJoinInner) {
        Plan direct = plan(source, request);
        if (request.openCount() == 1
                || !Source.subtract(source.dependencies, binder.commonTableSlots)
                        .isEmpty()) {
            return direct;
        }
        BitSet invariantSlots = Source.unite(source.outputs, binder.commonTableSlots);
        List<Scalar> varying = new ArrayList<>(request.filters());
        List<Scalar> local = extract(varying, filter -> !filter.isVolatile() && readsOnly(filter, invariantSlots));
        List<Scalar> keys = new ArrayList<>();
        List<Scalar> probes = new ArrayList<>();
        varying.removeIf(filter -> addHashKey(filter, source, invariantSlots, keys, probes));
        // Without keys, holding the rows pays only if computing them costs more than a scan that can stop early.
        boolean isScan = isJoinInner
                ? source instanceof Source.TableRows && local.isEmpty()
                : !hasGrouping(source) && !(source instanceof Source.Planned);
        // A correlated subquery computes its volatile columns anew for each outer row, but a join does not.
        boolean mustRunOnce =
                isJoinInner ? binder.volatileSources.isVolatile(source) : binder.volatileSources.isIndivisible(source);
        if (keys.isEmpty() && isScan && (!mustRunOnce || binder.usesOldBehavior(REPEATED_VOLATILE_SOURCE))) {
            return direct;
        }
        Plan build = plan(source, Request.ALL_ROWS.withFilters(local));
        boolean isRegrouping = hasGrouping(source) && request.openCount() > MAX_REGROUPING_COUNT;
        boolean isIndexed = direct.cost() < build.cost() && (keys.isEmpty() || direct.cost() <= MAX_LOOKUP_COST);
        // If an index serves the local filters, they may leave fewer rows than there are lookups.
        boolean isAdaptive = !keys.isEmpty()
                && varying.isEmpty()
                && request.order().isEmpty()
                && !direct.isSingleRow()
                && build.cost() < Plan.TABLE_ROW_COUNT
                && binder.isRestartable(source, request.filters());
        if (isIndexed
                && !isRegrouping
                && !isAdaptive
                && (!mustRunOnce || binder.usesOldBehavior(REPEATED_VOLATILE_SOURCE))) {
            return direct;
        }
        if (!mustRunOnce
                && binder.volatileSources.isVolatile(source)
                && !binder.volatileSources.hasVolatileColumn(source, Source.collectSlots(keys))
                && !binder.usesOldBehavior(REPEATED_VOLATILE_SOURCE)) {
            return direct;
        }
        BitSet outerSlots = Source.unite(source.dependencies, Source.collectSlots(Source.concatenate(local, keys)));
        if (binder.volatileSources.isRecomputedByRecursion(source)
                && !binder.usesOldBehavior(REPEATED_VOLATILE_SOURCE)) {
            outerSlots.or(binder.activeWorkingTableSlots);
        }
        boolean isFirstUseDirect = !isJoinInner
                && (!binder.volatileSources.isVolatile(source) || binder.usesOldBehavior(REPEATED_VOLATILE_SOURCE));
        HashLookup lookup = new HashLookup(
                build.operator(),
                isFirstUseDirect ? direct.operator() : null,
                toArray(keys),
                toArray(probes),
                binder.getReferencedOutputs(source),
                Source.subtract(outerSlots, source.outputs).stream().toArray(),
                binder.allocateState());
        if (isIndexed && isAdaptive) {
            return direct.withOperator(new AdaptiveLookup(direct.operator(), lookup, binder.allocateState()));
        }
        double matchCount = keys.isEmpty() ? build.rowCount() : Math.min(build.rowCount() / 200, 20);
        double cost = (build.cost() + build.rowCount()) / request.openCount() + matchCount;
        return new Plan(
                Operators.Filter.create(lookup, varying),
                matchCount * Plan.estimateSelectivity(varying),
                cost,
                false,
                build.isSingleRow());
    }

    private static boolean hasGrouping(Source source) {
        return switch (source) {
            case Source.Grouping _, Source.Windowed _ -> true;
            case Source.Projection projection -> hasGrouping(projection.input);
            case Source.Sorted sorted -> hasGrouping(sorted.input);
            case Source.Union union -> !union.isAll || hasGrouping(union.left) || hasGrouping(union.right);
            case Source.InnerJoin join -> join.inputs.stream().anyMatch(SourcePlanner::hasGrouping);
            default -> false;
        };
    }

    /** Returns whether source is an aggregate without grouping keys of rows that depend on slot. */
    static boolean isAggregateOf(Source source, int slot) {
        return source instanceof Source.Grouping grouping
                && grouping.keys.isEmpty()
                && grouping.input.dependencies.get(slot);
    }

    private static boolean addHashKey(
            Scalar filter, Source source, BitSet invariantSlots, List<Scalar> keys, List<Scalar> probes) {
        if (filter instanceof Call call && !call.isVolatile() && Quantified.isHashableEquality(call)) {
            for (int side = 0; side < 2; side++) {
                Scalar key = call.getOperand(side);
                Scalar probe = call.getOperand(1 - side);
                if (reads(key, source.outputs) && readsOnly(key, invariantSlots) && !reads(probe, source.outputs)) {
                    keys.add(key);
                    probes.add(probe);
                    return true;
                }
            }
        }
        return false;
    }

    private Plan planOuterJoin(Source.OuterJoin join, Request request) {
        if (!join.isFull && request.filters().stream().anyMatch(filter -> rejectsNulls(filter, join.right.outputs))) {
            return plan(Source.InnerJoin.create(List.of(join.left, join.right), join.conditions), request);
        }
        List<Scalar> remaining = new ArrayList<>(request.filters());
        List<Scalar> pushed = extract(
                remaining, filter -> !join.isFull && !filter.isVolatile() && !reads(filter, join.right.outputs));
        Request leftRequest = restrictOrder(join.isFull ? request.withoutOrder() : request, join.right.outputs)
                .withFilters(pushed);
        Source left = join.isFull ? prepareForTwoRuns(join.left) : join.left;
        Source right = join.isFull ? prepareForTwoRuns(join.right) : join.right;
        Plan plan = planLoop(NestedLoop.Kind.LEFT, left, leftRequest, right, join.conditions);
        if (join.isFull) {
            Plan unmatched = planLoop(NestedLoop.Kind.ANTI, right, leftRequest, left, join.conditions);
            plan = new Plan(
                    new Operators.Append(List.of(plan.operator(), unmatched.operator())),
                    plan.rowCount(),
                    plan.cost() + unmatched.cost(),
                    false,
                    false);
        }
        return plan.filter(remaining);
    }

    private Source prepareForTwoRuns(Source source) {
        return binder.volatileSources.hasVolatileItem(source) && !binder.usesOldBehavior(REPEATED_VOLATILE_SOURCE)
                ? binder.volatileSources.materialize(source)
                : source;
    }

    private Plan planLoop(NestedLoop.Kind kind, Source outer, Request request, Source inner, List<Scalar> conditions) {
        Plan outerPlan = planLookup(outer, request, false);
        Plan innerPlan = planLookup(
                inner, new Request(conditions, List.of(), false, request.openCount() * outerPlan.rowCount()), true);
        return new Plan(
                new NestedLoop(
                        kind,
                        outerPlan.operator(),
                        innerPlan.operator(),
                        inner.outputs.stream().toArray()),
                outerPlan.rowCount() * innerPlan.rowCount(),
                outerPlan.cost() + outerPlan.rowCount() * innerPlan.cost(),
                outerPlan.isOrdered() && !request.order().isEmpty(),
                outerPlan.isSingleRow() && innerPlan.isSingleRow());
    }

    /** Returns whether filter cannot be true if all of slots are null. */
    static boolean rejectsNulls(Scalar filter, BitSet slots) {
        if (Construct.hasKind(filter, Construct.Kind.IS_NOT_NULL)
                || (filter instanceof Quantified test && test.isMembershipTest())) {
            return propagatesNull(filter.getOperand(0), slots);
        }
        return propagatesNull(filter, slots);
    }

    private static boolean propagatesNull(Scalar expression, BitSet slots) {
        if (expression instanceof Scalar.Slot slot) {
            return slots.get(slot.getIndex());
        }
        return expression instanceof Call call
                && call.getFunction().definition().isStrict()
                && call.getOperands().stream().anyMatch(operand -> propagatesNull(operand, slots));
    }

    private Plan planProjection(Source.Projection projection, Request request) {
        BitSet computedSlots = Source.collectSlots(projection.slots);
        boolean isVolatile = projection.expressions.stream().anyMatch(Scalar::isVolatile);
        Map<Integer, Scalar> values = new HashMap<>();
        for (int i = 0; i < projection.slots.size(); i++) {
            values.put(projection.slots.get(i).getIndex(), projection.expressions.get(i));
        }
        List<Scalar> remaining = new ArrayList<>();
        List<Scalar> pushed = new ArrayList<>();
        for (Scalar filter : request.filters()) {
            Scalar substitute = filter.isVolatile() ? null : filter.substitute(values);
            if (substitute != null
                    && substitute.getSize() <= filter.getSize() + MAX_SUBSTITUTION_GROWTH
                    && !substitute.isVolatile()
                    && !(isVolatile
                            && binder.usesOldBehavior("a condition on a subquery that has a volatile column"))) {
                pushed.add(substitute);
            } else {
                remaining.add(filter);
            }
        }
        List<Ordering> order = new ArrayList<>();
        for (Ordering key : request.order()) {
            Scalar substitute = isVolatile || !binder.hasAdaptivePlans() || !(key.expression() instanceof Scalar.Slot)
                    ? null
                    : key.expression().substitute(values);
            order.add(substitute == null ? key : new Ordering(substitute, key.isDescending(), key.isNullsFirst()));
        }
        Request inputRequest =
                restrictOrder(new Request(pushed, order, request.sortCostFactor(), request.openCount()), computedSlots);
        Plan input = plan(projection.input, inputRequest);
        int[] slots = Arrays.stream(Source.getIndexes(projection.slots))
                .filter(slot -> binder.referencedSlots.get(slot) || !binder.hasAdaptivePlans())
                .toArray();
        return input.withOperator(new Operators.Project(
                        input.operator(),
                        slots,
                        Arrays.stream(slots).mapToObj(values::get).toArray(Scalar[]::new)))
                .withOrder(input.isOrdered() && !inputRequest.order().isEmpty())
                .filter(remaining);
    }

    private Plan planUnion(Source.Union union, Request request) {
        // A filter can tell apart values that are duplicates, such as 1.0 and 1.00.
        BitSet inexactSlots = Source.collectSlots(union.slots.stream()
                .filter(slot -> !union.isAll && !KeyCodec.isLossless(slot.getType()))
                .toList());
        List<Scalar> remaining = new ArrayList<>(request.filters());
        Request branchRequest = request.withoutOrder()
                .withFilters(extract(remaining, filter -> !filter.isVolatile() && !reads(filter, inexactSlots)));
        Plan left = plan(union.left, branchRequest);
        Plan right = plan(union.right, branchRequest);
        Operator rows = new Operators.Append(List.of(left.operator(), right.operator()));
        return new Plan(
                        union.isAll
                                ? rows
                                : completeModifications(
                                        new Distinct(rows, toArray(union.slots), Source.getIndexes(union.slots)),
                                        union,
                                        Source.getIndexes(union.slots)),
                        left.rowCount() + right.rowCount(),
                        left.cost() + right.cost(),
                        false,
                        false)
                .filter(remaining);
    }

    private Plan planGrouping(Source.Grouping grouping, Request request) {
        BitSet keySlots = getExactSlots(grouping.keys);
        BitSet otherSlots = Source.subtract(grouping.outputs, keySlots);
        List<Scalar> remaining = new ArrayList<>(request.filters());
        List<Scalar> pushed = extract(remaining, filter -> !filter.isVolatile() && !reads(filter, otherSlots));
        Plan extrema = grouping.keys.isEmpty() ? planExtrema(grouping, request) : null;
        if (extrema != null) {
            return extrema.filter(request.filters());
        }
        Plan hashed = createAggregate(
                grouping, plan(grouping.input, request.withoutOrder().withFilters(pushed)), false, false);
        boolean isOrderedByKeys = !request.order().isEmpty()
                && request.order().stream().allMatch(key -> grouping.keys.contains(key.expression()));
        List<Ordering> order = new ArrayList<>(isOrderedByKeys ? request.order() : List.of());
        for (Scalar key : grouping.keys) {
            if (order.stream().noneMatch(ordering -> ordering.expression().equals(key))) {
                order.add(new Ordering(key, false, false));
            }
        }
        Plan ordered = order.isEmpty()
                ? null
                : plan(
                        grouping.input,
                        new Request(pushed, order, isOrderedByKeys && request.isLimited(), request.openCount()));
        return (ordered != null && ordered.isOrdered()
                        ? request.chooseCheaper(createAggregate(grouping, ordered, true, isOrderedByKeys), hashed)
                        : hashed)
                .filter(remaining);
    }

    private Plan createAggregate(
            Source.Grouping grouping, Plan input, boolean isInputOrdered, boolean isResultOrdered) {
        Operator aggregate = new Aggregate(
                input.operator(),
                toArray(grouping.keys),
                grouping.groupSlots.stream().toArray(),
                grouping.calls,
                binder.getReferencedOutputs(grouping.input),
                isInputOrdered);
        return new Plan(
                aggregate,
                input.rowCount() / 4,
                input.cost() + input.rowCount(),
                isResultOrdered,
                grouping.keys.isEmpty());
    }

    /** Plans a query of only min and max as one index probe for each, or returns null. */
    private @Nullable Plan planExtrema(Source.Grouping grouping, Request request) {
        Operator operator = null;
        for (AggregateCall call : grouping.calls) {
            String name = call.function().definition().name();
            if (!(name.equals("min") || name.equals("max"))
                    || call.filter() != null
                    || call.arguments().getFirst().isVolatile()) {
                return null;
            }
            Scalar argument = call.arguments().getFirst();
            List<Scalar> filters = List.of(Construct.createNullTest(argument, true));
            List<Ordering> order = List.of(new Ordering(argument, name.equals("max"), false));
            Scalar one = new Scalar.Constant(Types.INT8, 1L);
            Request inputRequest = new Request(filters, order, true, request.openCount());
            Plan input = new SortPlanner(
                            binder,
                            new Source.Sorted(grouping.input, order, argument.getSlots(), one, Sort.UNBOUNDED, true),
                            inputRequest)
                    .planFirstRows();
            if (input == null) {
                input = plan(grouping.input, inputRequest);
                if (!input.isOrdered()) {
                    return null;
                }
            }
            Operator firstRow = new Operators.Limit(input.operator(), one, Sort.UNBOUNDED);
            Operator aggregate = new Aggregate(firstRow, new Scalar[0], new int[0], List.of(call), new int[0], false);
            operator = operator == null
                    ? aggregate
                    : new NestedLoop(NestedLoop.Kind.INNER, operator, aggregate, new int[0]);
        }
        return operator == null ? null : new Plan(operator, 1, 10, true, true);
    }

    private Plan planWindow(Source.Windowed window, Request request) {
        // A filter on the partitioning keys removes whole partitions, so it changes no result in the others.
        BitSet otherSlots = Source.subtract(
                window.outputs,
                getExactSlots(
                        window.partition.stream().map(Ordering::expression).toList()));
        List<Scalar> remaining = new ArrayList<>(request.filters());
        List<Scalar> pushed = extract(remaining, filter -> !filter.isVolatile() && !reads(filter, otherSlots));
        List<Ordering> keys = Source.concatenate(window.partition, window.order);
        boolean isOrdered = !request.order().isEmpty() && Collections.indexOfSubList(keys, request.order()) == 0;
        Plan input = plan(
                keys.isEmpty()
                        ? window.input
                        : new Source.Sorted(
                                window.input,
                                keys,
                                window.outputs,
                                Sort.UNBOUNDED,
                                Sort.UNBOUNDED,
                                isOrdered && request.isLimited()),
                request.withoutOrder().withFilters(pushed));
        Operator operator = window.calls.stream().allMatch(call -> Ranking.FUNCTION_NAMES.contains(call.name()))
                ? new Ranking(input.operator(), window.partition, window.order, window.calls)
                : new Window(
                        input.operator(),
                        Source.intersect(window.outputs, window.input.outputs).stream()
                                .toArray(),
                        window.partition,
                        window.order,
                        window.calls);
        return input.withOperator(operator).withOrder(isOrdered).filter(remaining);
    }

    /** Returns the slots among keys whose equal values no filter can tell apart. */
    private static BitSet getExactSlots(List<Scalar> keys) {
        return Source.collectSlots(keys.stream()
                .filter(key -> key instanceof Scalar.Slot && KeyCodec.isLossless(key.getType()))
                .toList());
    }

    /**
     * Returns distinctRows, which computes slots from source. If source reads a modifying WITH query, that completes before
     * the first row is returned, so that the consumer sees all of its changes. So does a source whose columns have side effects.
     */
    Operator completeModifications(Operator distinctRows, Source source, int[] slots) {
        return (source.dependencies.intersects(binder.modifyingTableSlots)
                                && !binder.usesOldBehavior("DISTINCT over a modifying WITH query"))
                        || (binder.volatileSources.hasSideEffects(source)
                                && !binder.usesOldBehavior("DISTINCT over columns with side effects"))
                ? new Sort(distinctRows, List.of(), slots, Sort.UNBOUNDED, Sort.UNBOUNDED, 0)
                : distinctRows;
    }

    /** Drops the order of request if it reads any of unavailableSlots. */
    static Request restrictOrder(Request request, BitSet unavailableSlots) {
        return request.order().stream().anyMatch(key -> reads(key.expression(), unavailableSlots))
                ? request.withoutOrder()
                : request;
    }

    static boolean reads(Scalar expression, BitSet slots) {
        return expression.getSlots().intersects(slots);
    }

    static boolean readsOnly(Scalar expression, BitSet slots) {
        return Source.subtract(expression.getSlots(), slots).isEmpty();
    }

    /** Removes the filters that satisfy predicate from filters, and returns them. */
    static List<Scalar> extract(List<Scalar> filters, Predicate<Scalar> predicate) {
        List<Scalar> extracted = new ArrayList<>();
        filters.removeIf(filter -> predicate.test(filter) && extracted.add(filter));
        return extracted;
    }

    static Scalar[] toArray(List<? extends Scalar> expressions) {
        return expressions.toArray(new Scalar[0]);
    }
}
