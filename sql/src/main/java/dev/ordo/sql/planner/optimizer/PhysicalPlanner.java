package dev.ordo.sql.planner.optimizer;

import dev.ordo.sql.codec.KeyCodec;
import dev.ordo.sql.executor.Operator;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.executor.expression.Call;
import dev.ordo.sql.executor.expression.Quantified;
import dev.ordo.sql.executor.expression.SpecialFormExpression;
import dev.ordo.sql.executor.operator.AdaptiveLookup;
import dev.ordo.sql.executor.operator.Aggregate;
import dev.ordo.sql.executor.operator.AggregateCall;
import dev.ordo.sql.executor.operator.Distinct;
import dev.ordo.sql.executor.operator.HashLookup;
import dev.ordo.sql.executor.operator.NestedLoop;
import dev.ordo.sql.executor.operator.Operators;
import dev.ordo.sql.executor.operator.Ranking;
import dev.ordo.sql.executor.operator.Sort;
import dev.ordo.sql.executor.operator.TableScan;
import dev.ordo.sql.executor.operator.Window;
import dev.ordo.sql.executor.sort.Ordering;
import dev.ordo.sql.type.Types;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Chooses the operators of a {@link LogicalPlan}. It pushes conditions and orders down towards the indexes. */
public final class PhysicalPlanner {
    /** Above this many lookups, groups are computed once instead of for each lookup. */
    private static final double MAX_REGROUPING_COUNT = 64;

    /** A lookup that costs more, such as an open range, reads a share of the table: repeating it is quadratic. */
    private static final double MAX_LOOKUP_COST = PhysicalPlan.TABLE_ROW_COUNT / 100;

    private static final int STEPS_PER_PLAN = 20;

    private static final int MAX_SUBSTITUTION_GROWTH = 16;

    private record PlanKey(LogicalPlan source, RequiredProperties required, boolean isOrderFixed) {}

    private final PlanningContext context;
    private final Map<PlanKey, PhysicalPlan> plans = new HashMap<>();
    private boolean isOrderFixed;

    public PhysicalPlanner(PlanningContext context) {
        this.context = context;
    }

    /**
     * Returns whether the source being planned is opened repeatedly, for a consumer that may depend on the order of its rows. Equal
     * outer values must then give the same order each time, so the plan cannot change its access path between openings.
     */
    boolean isOrderFixed() {
        return isOrderFixed;
    }

    /** Plans all rows of source. Each opening with the same outer values returns them in the same order. */
    public PhysicalPlan plan(LogicalPlan source) {
        return plan(source, requireAllRows(source), true);
    }

    /** Plans all rows of source for a consumer that ignores their order. */
    public PhysicalPlan planUnordered(LogicalPlan source) {
        return plan(source, requireAllRows(source), false);
    }

    /** As {@link #plan(LogicalPlan)}, for a source that may be opened repeatedly even if it is uncorrelated. */
    public PhysicalPlan planRepeated(LogicalPlan source) {
        return plan(source, requireAllRows(source).withRepeatedOpening(), true);
    }

    private RequiredProperties requireAllRows(LogicalPlan source) {
        boolean isCorrelated = !LogicalPlan.subtract(source.dependencies, context.commonTableSlots)
                .isEmpty();
        return new RequiredProperties(
                List.of(), List.of(), false, isCorrelated ? RequiredProperties.REPEATED_OPEN_COUNT : 1);
    }

    public PhysicalPlan plan(LogicalPlan source, RequiredProperties required) {
        return plan(source, required, isOrderFixed);
    }

    private PhysicalPlan plan(LogicalPlan source, RequiredProperties required, boolean isConsumerOrderSensitive) {
        PlanKey key = new PlanKey(
                source,
                required,
                (isConsumerOrderSensitive || source.isOrderSensitive)
                        && required.openCount() > 1
                        && !context.catalog.hasVersion5Semantics());
        PhysicalPlan plan = plans.get(key);
        if (plan == null) {
            context.budget.chargeSteps(STEPS_PER_PLAN + required.filters().size());
            boolean wasOrderFixed = isOrderFixed;
            isOrderFixed = key.isOrderFixed;
            try {
                plan = context.budget.descend(1, () -> planWithGate(source, required));
            } finally {
                isOrderFixed = wasOrderFixed;
            }
            plans.put(key, plan);
        }
        return plan;
    }

    /** Plans source, and tests the filters that read none of its slots once, before it is opened. */
    private PhysicalPlan planWithGate(LogicalPlan source, RequiredProperties required) {
        List<Scalar> filters = new ArrayList<>(required.filters());
        List<Scalar> gates = extract(filters, filter -> !filter.isVolatile() && !reads(filter, source.outputs));
        RequiredProperties remaining = required.withFilters(filters);
        PhysicalPlan plan = switch (source) {
            case LogicalPlan.TableRows table
            when !table.policyConditions.isEmpty() -> planWithPolicies(table, remaining);
            case LogicalPlan.TableRows table
            when table.table.isPartitioned() -> new PartitionPlanner(context, table).plan(remaining);
            case LogicalPlan.TableRows table ->
                Objects.requireNonNullElseGet(
                        new RowKeyPlanner(context, table).tryPlan(remaining),
                        () -> new AccessPlanner(context, table).plan(remaining));
            case LogicalPlan.InnerJoin join -> new JoinPlanner(context, join, remaining).plan();
            case LogicalPlan.OuterJoin join -> planOuterJoin(join, remaining);
            case LogicalPlan.Projection projection -> planProjection(projection, remaining);
            case LogicalPlan.Grouping grouping -> planGrouping(grouping, remaining);
            case LogicalPlan.Sorted sorted -> new SortPlanner(context, sorted, remaining).plan();
            case LogicalPlan.Windowed windowed -> planWindow(windowed, remaining);
            case LogicalPlan.Union union -> planUnion(union, remaining);
            case LogicalPlan.Planned planned
            when needsMaterialization(planned, required) -> planMaterialized(planned, remaining);
            case LogicalPlan.Planned planned ->
                planned.pushdown == null
                        ? planned.plan.withOrder(false).filter(filters)
                        : planned.pushdown.applyFilters(planned.plan.withOrder(false), filters, context);
        };
        return gates.isEmpty() ? plan : plan.withOperator(new Operators.Gate(plan.operator(), toArray(gates)));
    }

    /** The operators of an uncorrelated source were chosen for one opening, so a second one could return other rows or another order. */
    private boolean needsMaterialization(LogicalPlan.Planned source, RequiredProperties required) {
        return context.isPlanDependent(source)
                && required.openCount() > 1
                && LogicalPlan.subtract(source.dependencies, context.commonTableSlots)
                        .isEmpty()
                && !context.volatileSources.isVolatile(source);
    }

    private PhysicalPlan planMaterialized(LogicalPlan source, RequiredProperties required) {
        BitSet invariantSlots = LogicalPlan.unite(source.outputs, context.commonTableSlots);
        List<Scalar> varying = new ArrayList<>(required.filters());
        List<Scalar> local = extract(varying, filter -> !filter.isVolatile() && readsOnly(filter, invariantSlots));
        return plan(context.volatileSources.materialize(source.filter(local)), required.withFilters(varying));
    }

    /**
     * Returns whether filter, which reads only keys of source, may reach its input. An order-sensitive source must compute each
     * group for only one value of the outer slots, since the access path may depend on them.
     */
    private boolean mayPushFilter(Scalar filter, LogicalPlan source) {
        if (filter.isVolatile()) {
            return false;
        }
        if (!isOrderFixed || !source.isOrderSensitive) {
            return true;
        }
        BitSet invariantSlots = LogicalPlan.unite(source.outputs, context.commonTableSlots);
        return readsOnly(filter, invariantSlots)
                || addHashKey(filter, source, invariantSlots, new ArrayList<>(), new ArrayList<>());
    }

    private PhysicalPlan planWithPolicies(LogicalPlan.TableRows rows, RequiredProperties required) {
        if (rows.unrestrictedRows == null) {
            rows.unrestrictedRows = new LogicalPlan.TableRows(rows.table, rows.alias, rows.firstSlot, -1);
        }
        rows.unrestrictedRows.isSkipLocked = rows.isSkipLocked;
        List<Scalar> remaining = new ArrayList<>(required.filters());
        List<Scalar> pushed = extract(remaining, filter -> LeakproofFilters.isLeakproof(filter, rows.outputs));
        return plan(rows.unrestrictedRows, required.withFilters(LogicalPlan.concatenate(rows.policyConditions, pushed)))
                .filter(remaining);
    }

    /**
     * Plans a source that is opened for each row of another one. If no index serves the filters that vary, it becomes a
     * hash table.
     *
     * @param isJoinInner false for the first source of a correlated subquery, which may be opened only once
     */
    PhysicalPlan planLookup(LogicalPlan source, RequiredProperties estimate, boolean isJoinInner) {
        boolean isPlanDependent = context.isPlanDependent(source);
        // Statistics may promise one outer row where there are several.
        RequiredProperties required = isPlanDependent && isJoinInner && context.statisticsSource != null
                ? estimate.withRepeatedOpening()
                : estimate;
        boolean needsSinglePlan = isPlanDependent || isOrderFixed;
        PhysicalPlan direct = plan(source, required);
        if (required.openCount() == 1
                || !LogicalPlan.subtract(source.dependencies, context.commonTableSlots)
                        .isEmpty()) {
            return direct;
        }
        BitSet invariantSlots = LogicalPlan.unite(source.outputs, context.commonTableSlots);
        List<Scalar> varying = new ArrayList<>(required.filters());
        List<Scalar> local = extract(varying, filter -> !filter.isVolatile() && readsOnly(filter, invariantSlots));
        List<Scalar> keys = new ArrayList<>();
        List<Scalar> probes = new ArrayList<>();
        varying.removeIf(filter -> addHashKey(filter, source, invariantSlots, keys, probes));
        // Without keys, holding the rows pays only if computing them costs more than a scan that can stop early.
        boolean isScan = isJoinInner
                ? source instanceof LogicalPlan.TableRows && local.isEmpty()
                : !hasGrouping(source) && !(source instanceof LogicalPlan.Planned);
        // A correlated subquery computes its volatile columns anew for each outer row, but a join does not.
        boolean mustRunOnce = isJoinInner
                ? context.volatileSources.isVolatile(source)
                : context.volatileSources.isIndivisible(source);
        if (keys.isEmpty() && isScan && !mustRunOnce) {
            return direct;
        }
        PhysicalPlan build = plan(source, RequiredProperties.ALL_ROWS.withFilters(local));
        boolean isRegrouping =
                hasGrouping(source) && required.openCount() > MAX_REGROUPING_COUNT && (isJoinInner || !needsSinglePlan);
        boolean isIndexed = direct.cost() < build.cost()
                && (keys.isEmpty()
                        || direct.cost()
                                <= (build.hasStatistics()
                                        ? Math.max(MAX_LOOKUP_COST, build.cost() / 10)
                                        : MAX_LOOKUP_COST));
        // If an index serves the local filters, they may leave fewer rows than there are lookups.
        boolean isAdaptive = !keys.isEmpty()
                && !needsSinglePlan
                && varying.isEmpty()
                && required.order().isEmpty()
                && !direct.isSingleRow()
                && build.cost() < PhysicalPlan.TABLE_ROW_COUNT
                && context.isRestartable(source, required.filters());
        boolean isByCost = isIndexed
                && !needsSinglePlan
                && !mustRunOnce
                && !keys.isEmpty()
                && context.volatileCount == 0
                && HashJoinCosts.isApplicable(build, required);
        if (isIndexed && !isByCost && !isRegrouping && !isAdaptive && !mustRunOnce) {
            return direct;
        }
        if (!mustRunOnce
                && context.volatileSources.isVolatile(source)
                && !context.volatileSources.hasVolatileColumn(source, LogicalPlan.collectSlots(keys))) {
            return direct;
        }
        BitSet outerSlots =
                LogicalPlan.unite(source.dependencies, LogicalPlan.collectSlots(LogicalPlan.concatenate(local, keys)));
        if (context.volatileSources.isRecomputedByRecursion(source)) {
            outerSlots.or(context.activeWorkingTableSlots);
        }
        // The direct plan contains the varying filters, so its rows pass them twice.
        boolean isFirstUseDirect = !isJoinInner
                && (!needsSinglePlan
                        || (direct.operator() instanceof TableScan directScan
                                && build.operator() instanceof TableScan buildScan
                                && directScan.hasSameOrder(buildScan)))
                && !context.volatileSources.isVolatile(source)
                && varying.stream().noneMatch(Scalar::isVolatile);
        HashLookup lookup = new HashLookup(
                build.operator(),
                isFirstUseDirect ? direct.operator() : null,
                toArray(keys),
                toArray(probes),
                context.getReferencedOutputs(source),
                LogicalPlan.subtract(outerSlots, source.outputs).stream().toArray(),
                context.allocateState());
        if (isByCost) {
            return new HashJoinCosts(direct, build, required.openCount())
                    .planDeferredHash(Operators.Filter.create(lookup, varying), context.allocateState());
        }
        if (isIndexed && isAdaptive) {
            return direct.withOperator(new AdaptiveLookup(direct.operator(), lookup, context.allocateState()));
        }
        if (build.hasStatistics()) {
            return new HashJoinCosts(direct, build, required.openCount())
                    .planHash(Operators.Filter.create(lookup, varying), keys.isEmpty());
        }
        double matchCount = keys.isEmpty() ? build.rowCount() : Math.min(build.rowCount() / 200, 20);
        double cost = (build.cost() + build.rowCount()) / required.openCount() + matchCount;
        return new PhysicalPlan(
                Operators.Filter.create(lookup, varying),
                matchCount * PhysicalPlan.estimateSelectivity(varying),
                cost,
                false,
                build.isSingleRow());
    }

    private static boolean hasGrouping(LogicalPlan source) {
        return switch (source) {
            case LogicalPlan.Grouping _, LogicalPlan.Windowed _ -> true;
            case LogicalPlan.Projection projection -> hasGrouping(projection.input);
            case LogicalPlan.Sorted sorted -> hasGrouping(sorted.input);
            case LogicalPlan.Union union -> !union.isAll || hasGrouping(union.left) || hasGrouping(union.right);
            case LogicalPlan.InnerJoin join -> join.inputs.stream().anyMatch(PhysicalPlanner::hasGrouping);
            default -> false;
        };
    }

    /** Returns whether source is an aggregate without grouping keys of rows that depend on slot. */
    public static boolean isAggregateOf(LogicalPlan source, int slot) {
        return source instanceof LogicalPlan.Grouping grouping
                && grouping.keys.isEmpty()
                && grouping.input.dependencies.get(slot);
    }

    private static boolean addHashKey(
            Scalar filter, LogicalPlan source, BitSet invariantSlots, List<Scalar> keys, List<Scalar> probes) {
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

    private PhysicalPlan planOuterJoin(LogicalPlan.OuterJoin join, RequiredProperties required) {
        if (UnusedJoins.tryRemoveJoin(join, context)) {
            return plan(join.left, required);
        }
        if (!join.isFull && required.filters().stream().anyMatch(filter -> rejectsNulls(filter, join.right.outputs))) {
            return plan(LogicalPlan.InnerJoin.create(List.of(join.left, join.right), join.conditions), required);
        }
        List<Scalar> remaining = new ArrayList<>(required.filters());
        List<Scalar> pushed = extract(
                remaining, filter -> !join.isFull && !filter.isVolatile() && !reads(filter, join.right.outputs));
        RequiredProperties leftRequired = restrictOrder(
                        join.isFull ? required.withoutOrder() : required, join.right.outputs)
                .withFilters(pushed);
        LogicalPlan left = join.isFull ? prepareForTwoRuns(join.left) : join.left;
        LogicalPlan right = join.isFull ? prepareForTwoRuns(join.right) : join.right;
        PhysicalPlan plan = planLoop(NestedLoop.Kind.LEFT, left, leftRequired, right, join.conditions);
        if (join.isFull) {
            PhysicalPlan unmatched = planLoop(NestedLoop.Kind.ANTI, right, leftRequired, left, join.conditions);
            plan = new PhysicalPlan(
                    new Operators.Append(List.of(plan.operator(), unmatched.operator())),
                    plan.rowCount(),
                    plan.cost() + unmatched.cost(),
                    false,
                    false);
        }
        return plan.filter(remaining);
    }

    private LogicalPlan prepareForTwoRuns(LogicalPlan source) {
        return context.volatileSources.hasVolatileItem(source) || context.isPlanDependent(source)
                ? context.volatileSources.materialize(source)
                : source;
    }

    private PhysicalPlan planLoop(
            NestedLoop.Kind kind,
            LogicalPlan outer,
            RequiredProperties required,
            LogicalPlan inner,
            List<Scalar> conditions) {
        PhysicalPlan outerPlan = planLookup(outer, required, false);
        PhysicalPlan innerPlan = planLookup(
                inner,
                new RequiredProperties(conditions, List.of(), false, required.openCount() * outerPlan.rowCount()),
                true);
        return new PhysicalPlan(
                new NestedLoop(
                        kind,
                        outerPlan.operator(),
                        innerPlan.operator(),
                        inner.outputs.stream().toArray()),
                outerPlan.rowCount() * innerPlan.rowCount(),
                outerPlan.cost() + outerPlan.rowCount() * innerPlan.cost(),
                outerPlan.isOrdered() && !required.order().isEmpty(),
                outerPlan.isSingleRow() && innerPlan.isSingleRow(),
                outerPlan.hasStatistics() || innerPlan.hasStatistics());
    }

    /** Returns whether filter cannot be true if all of slots are null. */
    static boolean rejectsNulls(Scalar filter, BitSet slots) {
        if (SpecialFormExpression.hasKind(filter, SpecialFormExpression.Kind.IS_NOT_NULL)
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

    private PhysicalPlan planProjection(LogicalPlan.Projection projection, RequiredProperties required) {
        BitSet computedSlots = LogicalPlan.collectSlots(projection.slots);
        boolean isVolatile = projection.expressions.stream().anyMatch(Scalar::isVolatile);
        Map<Integer, Scalar> values = new HashMap<>();
        for (int i = 0; i < projection.slots.size(); i++) {
            values.put(projection.slots.get(i).getIndex(), projection.expressions.get(i));
        }
        List<Scalar> remaining = new ArrayList<>();
        List<Scalar> pushed = new ArrayList<>();
        for (Scalar filter : required.filters()) {
            Scalar substitute = filter.isVolatile() ? null : filter.substitute(values);
            if (substitute != null
                    && substitute.getSize() <= filter.getSize() + MAX_SUBSTITUTION_GROWTH
                    && !substitute.isVolatile()) {
                pushed.add(substitute);
            } else {
                remaining.add(filter);
            }
        }
        List<Ordering> order = new ArrayList<>();
        for (Ordering key : required.order()) {
            Scalar substitute = isVolatile || !(key.expression() instanceof Scalar.Slot)
                    ? null
                    : key.expression().substitute(values);
            order.add(substitute == null ? key : new Ordering(substitute, key.isDescending(), key.isNullsFirst()));
        }
        RequiredProperties inputRequired = restrictOrder(
                new RequiredProperties(pushed, order, required.sortCostFactor(), required.openCount()), computedSlots);
        PhysicalPlan input = plan(projection.input, inputRequired);
        int[] slots = Arrays.stream(LogicalPlan.getIndexes(projection.slots))
                .filter(slot -> context.referencedSlots.get(slot))
                .toArray();
        return input.withOperator(new Operators.Project(
                        input.operator(),
                        slots,
                        Arrays.stream(slots).mapToObj(values::get).toArray(Scalar[]::new)))
                .withOrder(input.isOrdered() && !inputRequired.order().isEmpty())
                .filter(remaining);
    }

    private PhysicalPlan planUnion(LogicalPlan.Union union, RequiredProperties required) {
        // A filter can tell apart values that are duplicates, such as 1.0 and 1.00.
        BitSet inexactSlots = LogicalPlan.collectSlots(union.slots.stream()
                .filter(slot -> !union.isAll && !KeyCodec.isLossless(slot.getType()))
                .toList());
        List<Scalar> remaining = new ArrayList<>(required.filters());
        RequiredProperties branchRequired = required.withoutOrder()
                .withFilters(extract(remaining, filter -> !filter.isVolatile() && !reads(filter, inexactSlots)));
        PhysicalPlan left = plan(union.left, branchRequired);
        PhysicalPlan right = plan(union.right, branchRequired);
        Operator rows = new Operators.Append(List.of(left.operator(), right.operator()));
        return new PhysicalPlan(
                        union.isAll
                                ? rows
                                : completeModifications(
                                        new Distinct(rows, toArray(union.slots), LogicalPlan.getIndexes(union.slots)),
                                        union,
                                        LogicalPlan.getIndexes(union.slots)),
                        left.rowCount() + right.rowCount(),
                        left.cost() + right.cost(),
                        false,
                        false)
                .filter(remaining);
    }

    private PhysicalPlan planGrouping(LogicalPlan.Grouping grouping, RequiredProperties required) {
        BitSet keySlots = getExactSlots(grouping.keys);
        BitSet otherSlots = LogicalPlan.subtract(grouping.outputs, keySlots);
        List<Scalar> remaining = new ArrayList<>(required.filters());
        List<Scalar> pushed =
                extract(remaining, filter -> !reads(filter, otherSlots) && mayPushFilter(filter, grouping));
        PhysicalPlan extrema = grouping.keys.isEmpty() ? planExtrema(grouping, required) : null;
        if (extrema != null) {
            return extrema.filter(required.filters());
        }
        PhysicalPlan hashed = createAggregate(
                grouping, plan(grouping.input, required.withoutOrder().withFilters(pushed)), false, false);
        boolean isOrderedByKeys = !required.order().isEmpty()
                && required.order().stream().allMatch(key -> grouping.keys.contains(key.expression()));
        List<Ordering> order = new ArrayList<>(isOrderedByKeys ? required.order() : List.of());
        for (Scalar key : grouping.keys) {
            if (order.stream().noneMatch(ordering -> ordering.expression().equals(key))) {
                order.add(new Ordering(key, false, false));
            }
        }
        PhysicalPlan ordered = order.isEmpty()
                ? null
                : plan(
                        grouping.input,
                        new RequiredProperties(
                                pushed, order, isOrderedByKeys && required.isLimited(), required.openCount()));
        return (ordered != null && ordered.isOrdered()
                        ? required.chooseCheaper(createAggregate(grouping, ordered, true, isOrderedByKeys), hashed)
                        : hashed)
                .filter(remaining);
    }

    private PhysicalPlan createAggregate(
            LogicalPlan.Grouping grouping, PhysicalPlan input, boolean isInputOrdered, boolean isResultOrdered) {
        Operator aggregate = new Aggregate(
                input.operator(),
                toArray(grouping.keys),
                grouping.groupSlots.stream().toArray(),
                grouping.calls,
                context.getReferencedOutputs(grouping.input),
                isInputOrdered);
        return new PhysicalPlan(
                aggregate,
                input.hasStatistics()
                        ? context.selectivities.estimateGroupCount(grouping.keys, input.rowCount())
                        : input.rowCount() / 4,
                input.cost() + input.rowCount(),
                isResultOrdered,
                grouping.keys.isEmpty(),
                input.hasStatistics());
    }

    /** Plans a query of only min and max as one index probe for each, or returns null. */
    private @Nullable PhysicalPlan planExtrema(LogicalPlan.Grouping grouping, RequiredProperties required) {
        Operator operator = null;
        for (AggregateCall call : grouping.calls) {
            String name = call.function().definition().name();
            if (!(name.equals("min") || name.equals("max"))
                    || call.filter() != null
                    || call.arguments().getFirst().isVolatile()) {
                return null;
            }
            Scalar argument = call.arguments().getFirst();
            List<Scalar> filters = List.of(SpecialFormExpression.createNullTest(argument, true));
            List<Ordering> order = List.of(new Ordering(argument, name.equals("max"), false));
            Scalar one = new Scalar.Constant(Types.INT8, 1L);
            RequiredProperties inputRequired = new RequiredProperties(filters, order, true, required.openCount());
            PhysicalPlan input = new SortPlanner(
                            context,
                            new LogicalPlan.Sorted(
                                    grouping.input, order, argument.getSlots(), one, Sort.UNBOUNDED, true),
                            inputRequired)
                    .planFirstRows();
            if (input == null) {
                input = plan(grouping.input, inputRequired);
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
        return operator == null ? null : new PhysicalPlan(operator, 1, 10, true, true);
    }

    private PhysicalPlan planWindow(LogicalPlan.Windowed window, RequiredProperties required) {
        // A filter on the partitioning keys removes whole partitions, so it changes no result in the others.
        BitSet otherSlots = LogicalPlan.subtract(
                window.outputs,
                getExactSlots(
                        window.partition.stream().map(Ordering::expression).toList()));
        List<Scalar> remaining = new ArrayList<>(required.filters());
        List<Scalar> pushed = extract(remaining, filter -> !reads(filter, otherSlots) && mayPushFilter(filter, window));
        List<Ordering> keys = LogicalPlan.concatenate(window.partition, window.order);
        boolean isOrdered = !required.order().isEmpty() && Collections.indexOfSubList(keys, required.order()) == 0;
        PhysicalPlan input = plan(
                keys.isEmpty()
                        ? window.input
                        : new LogicalPlan.Sorted(
                                window.input,
                                keys,
                                window.outputs,
                                Sort.UNBOUNDED,
                                Sort.UNBOUNDED,
                                isOrdered && required.isLimited()),
                required.withoutOrder().withFilters(pushed));
        Operator operator = window.calls.stream().allMatch(call -> Ranking.FUNCTION_NAMES.contains(call.name()))
                ? new Ranking(input.operator(), window.partition, window.order, window.calls)
                : new Window(
                        input.operator(),
                        LogicalPlan.intersect(window.outputs, window.input.outputs).stream()
                                .toArray(),
                        window.partition,
                        window.order,
                        window.calls);
        return input.withOperator(operator).withOrder(isOrdered).filter(remaining);
    }

    /** Returns the slots among keys whose equal values no filter can tell apart. */
    private static BitSet getExactSlots(List<Scalar> keys) {
        return LogicalPlan.collectSlots(keys.stream()
                .filter(key -> key instanceof Scalar.Slot && KeyCodec.isLossless(key.getType()))
                .toList());
    }

    /**
     * Returns distinctRows, which computes slots from source. If source reads a modifying WITH query, that completes before
     * the first row is returned, so that the consumer sees all of its changes. So does a source whose columns have side effects.
     */
    public Operator completeModifications(Operator distinctRows, LogicalPlan source, int[] slots) {
        return source.dependencies.intersects(context.modifyingTableSlots)
                        || context.volatileSources.hasSideEffects(source)
                ? new Sort(distinctRows, List.of(), slots, Sort.UNBOUNDED, Sort.UNBOUNDED, 0)
                : distinctRows;
    }

    /** Drops the order of required if it reads any of unavailableSlots. */
    static RequiredProperties restrictOrder(RequiredProperties required, BitSet unavailableSlots) {
        return required.order().stream().anyMatch(key -> reads(key.expression(), unavailableSlots))
                ? required.withoutOrder()
                : required;
    }

    public static boolean reads(Scalar expression, BitSet slots) {
        return expression.getSlots().intersects(slots);
    }

    public static boolean readsOnly(Scalar expression, BitSet slots) {
        return LogicalPlan.subtract(expression.getSlots(), slots).isEmpty();
    }

    /** Removes the filters that satisfy predicate from filters, and returns them. */
    public static List<Scalar> extract(List<Scalar> filters, Predicate<Scalar> predicate) {
        List<Scalar> extracted = new ArrayList<>();
        filters.removeIf(filter -> predicate.test(filter) && extracted.add(filter));
        return extracted;
    }

    public static Scalar[] toArray(List<? extends Scalar> expressions) {
        return expressions.toArray(new Scalar[0]);
    }
}
