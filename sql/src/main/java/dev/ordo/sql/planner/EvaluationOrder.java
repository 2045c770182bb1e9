package dev.ordo.sql.planner;

import dev.ordo.sql.executor.Call;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.executor.Subquery;
import dev.ordo.sql.function.Volatility;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Decides whether INSERT may evaluate a select list in the order of the table's columns. */
final class EvaluationOrder {
    /** The volatile functions that neither affect another call nor are affected by one. */
    private static final Set<String> INDEPENDENT_FUNCTIONS =
            Set.of("random", "gen_random_uuid", "uuid_generate_v4", "clock_timestamp");

    private EvaluationOrder() {}

    /** Returns whether rowValues have the side effects of selectedValues in the same order, and before those of defaults. */
    @SuppressWarnings("ReferenceEquality")
    static boolean isPreserved(List<Scalar> selectedValues, List<Scalar> rowValues) {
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

    private static boolean dependsOnOrder(Scalar value) {
        boolean isNodeDependent = value instanceof Call call
                ? call.getName().equals("current_setting")
                        || (call.getFunction().definition().volatility() == Volatility.VOLATILE
                                && !INDEPENDENT_FUNCTIONS.contains(call.getName()))
                : value instanceof Subquery && value.isVolatile();
        return isNodeDependent || value.getOperands().stream().anyMatch(EvaluationOrder::dependsOnOrder);
    }
}
