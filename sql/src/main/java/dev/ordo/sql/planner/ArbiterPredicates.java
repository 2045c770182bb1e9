package dev.ordo.sql.planner;

import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.executor.expression.Call;
import dev.ordo.sql.executor.expression.Quantified;
import dev.ordo.sql.executor.expression.RoutineBody;
import dev.ordo.sql.executor.expression.SpecialFormExpression;
import dev.ordo.sql.planner.optimizer.Implications;
import dev.ordo.sql.planner.optimizer.PlanningContext;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TypeKind;
import java.util.List;
import java.util.Set;

/**
 * Proves the predicate of a partial index from an ON CONFLICT clause that spells it differently. For example, PostgreSQL dumps
 * {@code NOT IN} as {@code <> ALL}.
 */
record ArbiterPredicates(PlanningContext context) {
    /** A condition in negation normal form. */
    private sealed interface Formula {}

    private record Atom(Scalar condition) implements Formula {}

    private record Connective(boolean isAnd, List<Formula> operands) implements Formula {}

    /** Returns true only if required is true whenever all of known are. */
    boolean isImplied(List<Scalar> known, Scalar required) {
        return implies(createConnective(true, known, false), createFormula(required, false));
    }

    private boolean implies(Formula known, Formula required) {
        context.budget.chargeSteps(1);
        if (required instanceof Connective goals && goals.isAnd) {
            return goals.operands.stream().allMatch(goal -> implies(known, goal));
        }
        if (known instanceof Connective cases && !cases.isAnd) {
            return cases.operands.stream().allMatch(fact -> implies(fact, required));
        }
        if (known instanceof Atom fact && required instanceof Atom goal) {
            return Implications.implies(fact.condition, goal.condition);
        }
        return (known instanceof Connective facts && facts.operands.stream().anyMatch(each -> implies(each, required)))
                || (required instanceof Connective branches
                        && branches.operands.stream().anyMatch(each -> implies(known, each)));
    }

    private Formula createConnective(boolean isAnd, List<Scalar> operands, boolean isNegated) {
        return new Connective(
                isAnd != isNegated,
                operands.stream()
                        .map(operand -> createFormula(operand, isNegated))
                        .toList());
    }

    private Formula createFormula(Scalar condition, boolean isNegated) {
        if (SpecialFormExpression.hasKind(condition, SpecialFormExpression.Kind.NOT)) {
            return createFormula(condition.getOperand(0), !isNegated);
        }
        boolean isAnd = SpecialFormExpression.hasKind(condition, SpecialFormExpression.Kind.AND);
        if (isAnd || SpecialFormExpression.hasKind(condition, SpecialFormExpression.Kind.OR)) {
            return createConnective(isAnd, condition.getOperands(), isNegated);
        }
        if (condition instanceof Quantified test
                && !test.isRow()
                && test.getOperand(1) instanceof Scalar.Constant list
                && list.getValue() instanceof List<?> elements) {
            context.budget.chargeSteps(elements.size());
            Call comparison = test.getComparisons().getFirst();
            SqlType type = comparison.getOperand(1).getType();
            return createConnective(
                    test.isAll(),
                    elements.stream()
                            .<Scalar>map(element -> new Call(
                                    comparison.getFunction(),
                                    List.of(test.getOperand(0), new Scalar.Constant(type, element))))
                            .toList(),
                    isNegated);
        }
        return new Atom(isNegated ? negateAtom(condition) : condition);
    }

    private Scalar negateAtom(Scalar condition) {
        if (condition instanceof Call call
                && !(call.getFunction().body() instanceof RoutineBody)
                && Set.of("=", "<>").contains(call.getName())) {
            return context.scalars.createOperator(
                    call.getName().equals("=") ? "<>" : "=", call.getOperand(0), call.getOperand(1));
        }
        boolean isNullTest = SpecialFormExpression.hasKind(condition, SpecialFormExpression.Kind.IS_NULL);
        // A record can fail both tests.
        return (isNullTest || SpecialFormExpression.hasKind(condition, SpecialFormExpression.Kind.IS_NOT_NULL))
                        && condition.getOperand(0).getType().kind() != TypeKind.RECORD
                ? SpecialFormExpression.createNullTest(condition.getOperand(0), isNullTest)
                : SpecialFormExpression.createNot(condition);
    }
}
