package dev.ordo.sql.textbinder;

import static java.util.Objects.requireNonNull;

import dev.ordo.sql.codec.KeyCodec;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.executor.expression.Quantified;
import dev.ordo.sql.executor.expression.SpecialFormExpression;
import dev.ordo.sql.type.Values;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Proves that the rows that satisfy one condition satisfy another, for the use of partial indexes. */
public final class Implications {
    private Implications() {}

    /** Returns true only if required is true whenever known is. */
    public static boolean implies(Scalar known, Scalar required) {
        if (normalize(known).equals(normalize(required))) {
            return !known.isVolatile();
        }
        if (SpecialFormExpression.hasKind(required, SpecialFormExpression.Kind.OR)) {
            return required.getOperands().stream().anyMatch(branch -> implies(known, branch));
        }
        if (SpecialFormExpression.hasKind(required, SpecialFormExpression.Kind.IS_NOT_NULL)
                && required.getOperand(0) instanceof Scalar.Slot slot) {
            return PhysicalPlanner.rejectsNulls(known, slot.getSlots());
        }
        Comparison fact = findConstantComparison(known);
        if (fact == null) {
            return false;
        }
        if (required instanceof Quantified test && test.isMembershipTest() && !test.isRow()) {
            return fact.operator().equals("=")
                    && isSameSubject(fact, test.getOperand(0))
                    && test.getOperand(1) instanceof Scalar.Constant list
                    && list.getValue() instanceof List<?> elements
                    && elements.contains(getConstant(fact));
        }
        Comparison goal = findConstantComparison(required);
        if (goal == null || !isSameSubject(fact, goal.subject())) {
            return false;
        }
        int order = Values.compare(fact.subject().getType(), getConstant(fact), getConstant(goal));
        if (order == 0) {
            return goal.operator().contains(fact.operator());
        }
        String direction = order < 0 ? "<" : ">";
        return goal.operator().startsWith(direction)
                && (fact.operator().equals("=") || fact.operator().startsWith(direction));
    }

    /** Rewrites {@code x = true} to {@code x} and {@code x = false} to {@code NOT x}. */
    private static Scalar normalize(Scalar condition) {
        Comparison comparison = findConstantComparison(condition);
        if (comparison != null
                && comparison.operator().equals("=")
                && getConstant(comparison) instanceof Boolean value) {
            return value ? comparison.subject() : SpecialFormExpression.createNot(comparison.subject());
        }
        return condition;
    }

    private static boolean isSameSubject(Comparison fact, Scalar subject) {
        return fact.subject().equals(subject)
                && KeyCodec.isCompatible(fact.subject().getType(), subject.getType());
    }

    private static @Nullable Comparison findConstantComparison(Scalar condition) {
        Comparison comparison = Comparison.find(condition, operand -> !(operand instanceof Scalar.Constant));
        return comparison != null
                        && comparison.value() instanceof Scalar.Constant constant
                        && constant.getValue() != null
                ? comparison
                : null;
    }

    private static Object getConstant(Comparison comparison) {
        return requireNonNull(((Scalar.Constant) comparison.value()).getValue());
    }
}
