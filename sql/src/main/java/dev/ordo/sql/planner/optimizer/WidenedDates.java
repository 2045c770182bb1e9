package dev.ordo.sql.planner.optimizer;

import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.executor.expression.SpecialFormExpression;
import dev.ordo.sql.type.CastContext;
import dev.ordo.sql.type.Types;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Knows the dates that a statement computes from an equal timestamp, as NULLIF of a date and a timestamp does. An index on that
 * timestamp serves the conditions and the order of the date.
 */
public final class WidenedDates {
    private final PlanningContext context;
    private final Map<Scalar, Scalar> timestampsByDate = new HashMap<>();

    WidenedDates(PlanningContext context) {
        this.context = context;
    }

    /** Returns the date of timestamp, which is always at midnight. */
    public Scalar createDate(Scalar timestamp) {
        Scalar date = context.scalars.createCast(timestamp, Types.DATE, CastContext.EXPLICIT);
        timestampsByDate.put(date, timestamp);
        return date;
    }

    /** Returns the timestamp of expression, or expression if it has none. */
    Scalar widenSortKey(Scalar expression) {
        return timestampsByDate.getOrDefault(expression, expression);
    }

    /** Returns the timestamp of expression, a date that may be cast to a wider type, or null. */
    private @Nullable Scalar findTimestamp(Scalar expression) {
        boolean isWideningCast = expression instanceof SpecialFormExpression cast
                && Stream.of(Types.TIMESTAMP, Types.TIMESTAMPTZ)
                        .anyMatch(type -> cast.getName().equals("::" + type));
        return timestampsByDate.get(isWideningCast ? expression.getOperand(0) : expression);
    }

    /** Returns an equivalent on the timestamp for each of filters that compares or tests such a date. */
    List<Scalar> widenFilters(List<Scalar> filters) {
        List<Scalar> widened = new ArrayList<>();
        for (Scalar filter : timestampsByDate.isEmpty() ? List.<Scalar>of() : filters) {
            Comparison comparison = Comparison.find(filter, operand -> findTimestamp(operand) != null);
            boolean isNegated = SpecialFormExpression.hasKind(filter, SpecialFormExpression.Kind.IS_NOT_NULL);
            Scalar timestamp = comparison != null
                    ? findTimestamp(comparison.subject())
                    : isNegated || SpecialFormExpression.hasKind(filter, SpecialFormExpression.Kind.IS_NULL)
                            ? findTimestamp(filter.getOperand(0))
                            : null;
            if (timestamp != null) {
                widened.add(
                        comparison != null
                                ? context.scalars.createOperator(comparison.operator(), timestamp, comparison.value())
                                : SpecialFormExpression.createNullTest(timestamp, isNegated));
            }
        }
        return widened;
    }
}
