package dev.ordo.sql.planner.optimizer;

import static java.util.Objects.requireNonNull;

import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.executor.expression.SpecialFormExpression;
import dev.ordo.sql.executor.expression.Subquery;
import dev.ordo.sql.executor.operator.AdaptiveOperator;
import dev.ordo.sql.executor.operator.NestedLoop;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Orders the inputs of an inner join greedily: the next input is the one that adds the least cost and fewest rows. */
public final class JoinPlanner {
    /** With more inputs, only the cheapest one is tried as the first. */
    private static final int MAX_INPUTS_FOR_ALL_STARTS = 8;

    private static final int MAX_ALTERNATIVE_COUNT = 2;

    /** A condition, and the slots of the join that it reads. A volatile one waits for all of them. */
    private record Condition(Scalar expression, BitSet slots) {}

    /** The plan of some inputs, which produce slots. */
    private record Prefix(PhysicalPlan plan, BitSet slots, List<LogicalPlan> remainingInputs) {}

    private final PlanningContext context;
    private final LogicalPlan.InnerJoin join;
    private final RequiredProperties required;
    private final List<Condition> conditions = new ArrayList<>();

    JoinPlanner(PlanningContext context, LogicalPlan.InnerJoin join, RequiredProperties required) {
        this.context = context;
        this.join = join;
        this.required = required;
        List<Scalar> expressions = LogicalPlan.concatenate(join.conditions, required.filters());
        if (join.inputs.size() > 1) {
            for (Scalar expression : List.copyOf(expressions)) {
                expressions.addAll(deriveRestrictions(expression));
            }
        }
        expressions.sort(Comparator.comparing(JoinPlanner::hasSubquery));
        for (Scalar expression : expressions) {
            conditions.add(new Condition(
                    expression,
                    expression.isVolatile()
                            ? join.outputs
                            : LogicalPlan.intersect(expression.getSlots(), join.outputs)));
        }
    }

    /**
     * Returns what an OR over several inputs implies: the conjuncts that all of its branches have, and for each input that all
     * branches restrict, the OR of those restrictions.
     */
    private List<Scalar> deriveRestrictions(Scalar condition) {
        if (!SpecialFormExpression.hasKind(condition, SpecialFormExpression.Kind.OR)
                || condition.isVolatile()
                || hasSubquery(condition)
                || join.inputs.stream()
                                .filter(input -> PhysicalPlanner.reads(condition, input.outputs))
                                .count()
                        < 2) {
            return List.of();
        }
        context.budget.chargeSteps(condition.getSize());
        List<List<Scalar>> branches = condition.getOperands().stream()
                .map(LogicalPlan::splitConjuncts)
                .toList();
        List<Scalar> common = new ArrayList<>(branches.getFirst());
        branches.forEach(branch -> common.retainAll(new HashSet<>(branch)));
        List<Scalar> restrictions = new ArrayList<>(common);
        for (LogicalPlan input : join.inputs) {
            BitSet otherSlots = LogicalPlan.subtract(join.outputs, input.outputs);
            List<List<Scalar>> local = branches.stream()
                    .map(branch -> branch.stream()
                            .filter(conjunct -> PhysicalPlanner.reads(conjunct, input.outputs)
                                    && !PhysicalPlanner.reads(conjunct, otherSlots)
                                    && !common.contains(conjunct))
                            .toList())
                    .toList();
            if (local.stream().noneMatch(List::isEmpty)) {
                restrictions.add(SpecialFormExpression.createOr(
                        local.stream().map(SpecialFormExpression::createAnd).toList()));
            }
        }

        return restrictions;
    }

    public static boolean hasSubquery(Scalar expression) {
        return expression instanceof Subquery
                || expression.getOperands().stream().anyMatch(JoinPlanner::hasSubquery);
    }

    PhysicalPlan plan() {
        return context.budget.descend(join.inputs.size() - 1, () -> {
            List<Prefix> starts = extend(null);
            if (join.inputs.size() > MAX_INPUTS_FOR_ALL_STARTS) {
                starts = List.of(chooseCheapest(starts));
            }
            PhysicalPlan best = null;
            List<PhysicalPlan> plans = new ArrayList<>();
            for (Prefix start : starts) {
                Prefix prefix = start;
                while (!prefix.remainingInputs.isEmpty()) {
                    prefix = chooseCheapest(extend(prefix));
                }
                plans.add(prefix.plan);
                best = required.chooseCheaper(best, prefix.plan);
            }
            return addAlternatives(requireNonNull(best), plans);
        });
    }

    /** Lets best change to the cheapest of the plans that start with another input. */
    private PhysicalPlan addAlternatives(PhysicalPlan best, List<PhysicalPlan> plans) {
        if (plans.size() == 1 || best.isSingleRow() || !context.isRestartable(join, required.filters())) {
            return best;
        }
        boolean needsOrder = best.isOrdered() && !required.order().isEmpty();
        List<PhysicalPlan> others = plans.stream()
                .sorted(Comparator.comparingDouble(required::getTotalCost))
                .skip(1)
                .filter(plan -> (plan.isOrdered() || !needsOrder)
                        && (plan.cost() < PhysicalPlan.TABLE_ROW_COUNT || best.cost() >= PhysicalPlan.TABLE_ROW_COUNT))
                .filter(plan -> !best.hasStatistics() || best.cost() < PhysicalPlan.TABLE_ROW_COUNT)
                .limit(MAX_ALTERNATIVE_COUNT)
                .toList();
        return best.withAlternatives(
                others.stream()
                        .map(plan -> new AdaptiveOperator.Alternative(
                                plan.operator(), plan.operator(), 0.75 / others.size()))
                        .toList(),
                context.getReferencedOutputs(join));
    }

    private static Prefix chooseCheapest(List<Prefix> prefixes) {
        return Collections.min(
                prefixes, Comparator.comparingDouble(prefix -> prefix.plan.cost() + 4 * prefix.plan.rowCount()));
    }

    /** Returns prefix followed by each input that can come next. */
    private List<Prefix> extend(@Nullable Prefix prefix) {
        List<LogicalPlan> inputs = prefix == null ? join.inputs : prefix.remainingInputs;
        BitSet missingSlots = prefix == null ? join.outputs : LogicalPlan.subtract(join.outputs, prefix.slots);
        List<Prefix> extensions = new ArrayList<>();
        for (int i = 0; i < inputs.size(); i++) {
            LogicalPlan input = inputs.get(i);
            if (!input.dependencies.intersects(missingSlots)) {
                List<LogicalPlan> remainingInputs = new ArrayList<>(inputs);
                remainingInputs.remove(i);
                BitSet slots = prefix == null ? input.outputs : LogicalPlan.unite(prefix.slots, input.outputs);
                extensions.add(new Prefix(
                        appendInput(prefix, input, LogicalPlan.subtract(missingSlots, input.outputs)),
                        slots,
                        remainingInputs));
            }
        }
        return extensions;
    }

    private PhysicalPlan appendInput(@Nullable Prefix prefix, LogicalPlan input, BitSet laterSlots) {
        context.budget.chargeSteps(conditions.size() / 8);
        List<Scalar> filters = new ArrayList<>();
        for (Condition condition : conditions) {
            if (!condition.slots.intersects(laterSlots)
                    && (prefix == null || condition.slots.intersects(input.outputs))) {
                filters.add(condition.expression);
            }
        }
        // Nested loops keep the order of the first input that has several rows.
        boolean determinesOrder = prefix == null || prefix.plan.isSingleRow();
        RequiredProperties ordered =
                determinesOrder ? PhysicalPlanner.restrictOrder(required, laterSlots) : required.withoutOrder();
        double openCount = required.openCount() * (prefix == null ? 1 : prefix.plan.rowCount());
        PhysicalPlan inner = context.planner.planLookup(
                input,
                new RequiredProperties(filters, ordered.order(), ordered.sortCostFactor(), openCount),
                prefix != null);
        inner = inner.withOrder(inner.isOrdered() && !ordered.order().isEmpty());
        if (prefix == null) {
            return inner;
        }
        PhysicalPlan outer = prefix.plan;
        return new PhysicalPlan(
                new NestedLoop(NestedLoop.Kind.INNER, outer.operator(), inner.operator(), new int[0]),
                outer.rowCount() * inner.rowCount(),
                outer.cost() + outer.rowCount() * inner.cost(),
                determinesOrder ? inner.isOrdered() && !ordered.order().isEmpty() : outer.isOrdered(),
                outer.isSingleRow() && inner.isSingleRow(),
                outer.hasStatistics() || inner.hasStatistics());
    }
}
