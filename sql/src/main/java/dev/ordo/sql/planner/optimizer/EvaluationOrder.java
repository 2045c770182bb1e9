package dev.ordo.sql.planner.optimizer;

import dev.ordo.sql.bound.BoundExpression;
import dev.ordo.sql.bound.BoundTrees;
import dev.ordo.sql.catalog.Routine;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.executor.expression.Call;
import dev.ordo.sql.executor.expression.Quantified;
import dev.ordo.sql.executor.expression.RoutineBody;
import dev.ordo.sql.executor.expression.SpecialFormExpression;
import dev.ordo.sql.executor.expression.Subquery;
import dev.ordo.sql.executor.sort.Ordering;
import dev.ordo.sql.function.Volatility;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.Types;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Finds the expressions whose order of evaluation can be observed. */
public final class EvaluationOrder {
    /** The volatile functions that neither affect another call nor are affected by one. */
    private static final Set<String> INDEPENDENT_FUNCTIONS =
            Set.of("random", "gen_random_uuid", "uuid_generate_v4", "clock_timestamp");

    private static final Set<String> SESSION_STATE_FUNCTIONS =
            Set.of("nextval", "currval", "lastval", "setval", "current_setting", "set_config");

    /** Unlike a division or a cast from text, these seldom need a guard. */
    private static final Set<String> CHEAP_FUNCTIONS = Set.of(
            "= <> < <= > >= + - * || ~~ !~~ ~~* !~~* -> ->> @> <@ && ? lower upper length date_trunc".split(" ", -1));

    private EvaluationOrder() {}

    /** Returns whether rowValues have the side effects of selectedValues in the same order, and before those of defaults. */
    @SuppressWarnings("ReferenceEquality")
    public static boolean isPreserved(List<Scalar> selectedValues, List<Scalar> rowValues) {
        List<Scalar> expected =
                selectedValues.stream().filter(EvaluationOrder::dependsOnOrder).toList();
        // INSERT evaluates the volatile values last.
        List<Scalar> actual = rowValues.stream()
                .filter(EvaluationOrder::dependsOnOrder)
                .sorted(Comparator.comparing(Scalar::isVolatile))
                .toList();
        return actual.size() >= expected.size()
                && IntStream.range(0, expected.size()).allMatch(i -> expected.get(i) == actual.get(i));
    }

    /** Returns whether another evaluation of value, or one at another time, can be observed. */
    public static boolean hasSideEffects(Scalar value) {
        return value.isVolatile() && dependsOnOrder(value);
    }

    /** Moves the cheap conjuncts ahead of those with side effects, as PostgreSQL's ordering by cost does. */
    public static List<Scalar> orderConjuncts(List<Scalar> conjuncts, PlanningContext context) {
        // A shared plan would have a parameter, which may be 0, in place of a constant divisor.
        context.dependsOnLiterals |= context.volatileCount > 0
                && conjuncts.stream()
                        .dropWhile(conjunct -> !hasSideEffects(conjunct))
                        .anyMatch(EvaluationOrder::hasDivision);
        if (context.volatileCount == 0) {
            return conjuncts;
        }

        List<Scalar> ordered = new ArrayList<>();
        List<Scalar> postponed = new ArrayList<>();
        boolean followsGuard = false;
        for (Scalar conjunct : conjuncts) {
            if (postponed.isEmpty()
                    ? !hasSideEffects(conjunct)
                    : isCheap(conjunct) && (!followsGuard || cannotFail(conjunct))) {
                ordered.add(conjunct);
            } else {
                postponed.add(conjunct);
                // PostgreSQL may keep these first too. It inlines SQL functions.
                followsGuard |= !hasSideEffects(conjunct) || callsSqlRoutine(conjunct);
            }
        }
        ordered.addAll(postponed);
        return ordered;
    }

    private static boolean callsSqlRoutine(Scalar value) {
        return (value instanceof Call call
                        && call.getFunction().body() instanceof RoutineBody body
                        && body.routine().language() == Routine.Language.SQL)
                || value.getOperands().stream().anyMatch(EvaluationOrder::callsSqlRoutine);
    }

    /** Returns whether value, which {@link #isCheap}, only tests columns and computes nothing from them. */
    private static boolean cannotFail(Scalar value) {
        return value instanceof Scalar.Slot
                || value.getSlots().isEmpty()
                || (value.getType().isSameAs(Types.BOOL)
                        && value.getOperands().stream().allMatch(EvaluationOrder::cannotFail));
    }

    /** Makes an aggregate's volatile key read the value of the equal element of arguments, which it replaces. */
    public static Ordering shareSortKey(Ordering key, List<Scalar> arguments, PlanningContext context) {
        if (!key.expression().isVolatile() || arguments.stream().noneMatch(Scalar::isVolatile)) {
            return key;
        }
        context.dependsOnLiterals = true; // Equal literals would become different parameters.
        int index = arguments.indexOf(key.expression());
        if (index < 0) {
            return key;
        }
        int stateIndex = context.allocateState();
        arguments.set(index, SpecialFormExpression.createStore(key.expression(), stateIndex));
        return new Ordering(
                SpecialFormExpression.createLoad(key.expression(), stateIndex), key.isDescending(), key.isNullsFirst());
    }

    /** Returns whether value needs no routine or subquery, and no earlier conjunct as a guard against errors. */
    private static boolean isCheap(Scalar value) {
        boolean isNodeCheap = switch (value) {
            case Subquery _ -> false;
            case Call call ->
                !(call.getFunction().body() instanceof RoutineBody)
                        && (CHEAP_FUNCTIONS.contains(call.getName())
                                || isDivisionByConstant(call)
                                || value.getSlots().isEmpty());
            case Quantified test -> test.isMembershipTest();
            case Scalar.Slot _ -> true;
            case SpecialFormExpression _ -> value.getSlots().isEmpty() || !isParsingCast(value);
            default -> value.getSlots().isEmpty();
        };
        return isNodeCheap
                && !dependsOnOrder(value)
                && value.getOperands().stream().allMatch(EvaluationOrder::isCheap);
    }

    private static boolean isDivision(Scalar value) {
        return value instanceof Call call
                && (call.getName().equals("/") || call.getName().equals("%"));
    }

    private static boolean hasDivision(Scalar value) {
        return isDivision(value) || value.getOperands().stream().anyMatch(EvaluationOrder::hasDivision);
    }

    private static boolean isDivisionByConstant(Call call) {
        return isDivision(call)
                && call.getOperand(1) instanceof Scalar.Constant divisor
                && divisor.getValue() instanceof Number number
                && number.doubleValue() != 0;
    }

    private static boolean isParsingCast(Scalar value) {
        if (!SpecialFormExpression.hasKind(value, SpecialFormExpression.Kind.OTHER)
                || value.getOperands().size() != 1) {
            return false;
        }
        SqlType source = value.getOperand(0).getType().scalarType();
        return value.getType().scalarType().category() != 'S'
                && (source.category() == 'S' || source.isSameAs(Types.JSONB));
    }

    /** As {@link #orderConjuncts}, for the conditions that source has merged from its views and subqueries. */
    public static LogicalPlan orderConditions(LogicalPlan source, PlanningContext context) {
        if (!(source instanceof LogicalPlan.InnerJoin join)) {
            return source;
        }
        List<Scalar> conditions = orderConjuncts(join.conditions, context);
        return conditions.equals(join.conditions) ? source : LogicalPlan.InnerJoin.create(join.inputs, conditions);
    }

    /** Returns whether the bound tree, which is not compiled yet, calls a function that can observe a side effect. */
    public static boolean mayDependOnOrder(Object tree, PlanningContext context) {
        return BoundTrees.findAll(tree, BoundExpression.class).stream()
                .anyMatch(node -> (node instanceof BoundExpression.Call call
                                && SESSION_STATE_FUNCTIONS.contains(
                                        call.function().name()))
                        || (node instanceof BoundExpression.RoutineCall routineCall
                                && context.catalog
                                                .getObject(routineCall.routineOid(), Routine.class)
                                                .volatility()
                                        == Routine.Volatility.VOLATILE));
    }

    public static boolean dependsOnOrder(Scalar value) {
        boolean isNodeDependent = value instanceof Call call
                ? call.getName().equals("current_setting")
                        || (call.getFunction().definition().volatility() == Volatility.VOLATILE
                                && !INDEPENDENT_FUNCTIONS.contains(call.getName()))
                : value instanceof Subquery && value.isVolatile();
        return isNodeDependent || value.getOperands().stream().anyMatch(EvaluationOrder::dependsOnOrder);
    }
}
