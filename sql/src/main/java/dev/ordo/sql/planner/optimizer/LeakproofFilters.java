package dev.ordo.sql.planner.optimizer;

import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.executor.expression.Call;
import dev.ordo.sql.executor.expression.Quantified;
import dev.ordo.sql.executor.expression.RoutineBody;
import dev.ordo.sql.executor.expression.SpecialFormExpression;
import java.util.BitSet;
import java.util.Set;

/** Finds the filters that may see hidden rows, because they reveal nothing about a row through an error or a side effect. */
final class LeakproofFilters {
    private static final Set<String> FUNCTION_NAMES =
            Set.of("=", "<>", "<", "<=", ">", ">=", "&&", "@>", "<@", "^@", "->>", "lower", "upper");
    private static final Set<SpecialFormExpression.Kind> CONDITIONAL_KINDS = Set.of(
            SpecialFormExpression.Kind.AND, SpecialFormExpression.Kind.OR, SpecialFormExpression.Kind.ROW_COMPARISON);

    private LeakproofFilters() {}

    /** @param hiddenSlots those that may hold the values of a hidden row */
    static boolean isLeakproof(Scalar filter, BitSet hiddenSlots) {
        return !filter.isVolatile() && isLeakproof(filter, hiddenSlots, false);
    }

    /** @param isConditional whether a hidden value may decide if value is evaluated at all */
    private static boolean isLeakproof(Scalar value, BitSet hiddenSlots, boolean isConditional) {
        if (value instanceof Scalar.Slot
                || value instanceof Scalar.Constant
                || value instanceof Scalar.Parameter
                || (!isConditional && !PhysicalPlanner.reads(value, hiddenSlots))) {
            return true;
        }
        boolean isSafeNode = switch (value) {
            case Call call -> isSafeCall(call);
            case Quantified test -> test.getComparisons().stream().allMatch(LeakproofFilters::isSafeCall);
            case SpecialFormExpression form -> !SpecialFormExpression.hasKind(form, SpecialFormExpression.Kind.OTHER);
            default -> false;
        };
        boolean hasConditionalOperands = isConditional
                || CONDITIONAL_KINDS.stream().anyMatch(kind -> SpecialFormExpression.hasKind(value, kind));
        return isSafeNode
                && value.getOperands().stream()
                        .allMatch(operand -> isLeakproof(operand, hiddenSlots, hasConditionalOperands));
    }

    private static boolean isSafeCall(Call call) {
        return FUNCTION_NAMES.contains(call.getName()) && !(call.getFunction().body() instanceof RoutineBody);
    }
}
