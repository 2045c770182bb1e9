package dev.ordo.sql.textbinder;

import dev.ordo.sql.ast.Expression;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.executor.expression.Call;
import dev.ordo.sql.executor.expression.SpecialFormExpression;
import dev.ordo.sql.type.CastContext;
import dev.ordo.sql.type.Casts;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TypeKind;
import dev.ordo.sql.type.Types;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Binds the NULLIF expressions of one statement. If a date or timestamp is compared with a wider type, NULLIF has two
 * forms. The narrow form has the type of the first argument, as in PostgreSQL. The wide form has the type of the comparison:
 * earlier releases had no other, so the stored text of a view, table or function keeps it.
 */
public final class NullIfBinder {
    private final Binder binder;
    private final Map<Scalar, Scalar> wideFormsByNarrowForm = new HashMap<>();

    NullIfBinder(Binder binder) {
        this.binder = binder;
    }

    Scalar bindCall(Expression.FunctionCall call, Scalar first, Scalar second) {
        Call equality = binder.coercions.createOperator("=", first, second);
        SqlType type = first.getType();
        SqlType comparedType = equality.getOperand(0).getType();
        // PostgreSQL compares integers of different sizes without a cast, so the result keeps its size.
        boolean isKept = type.kind() == TypeKind.INTEGER && comparedType.kind() == TypeKind.INTEGER;
        Scalar wideForm = SpecialFormExpression.createNullIf(isKept ? type : comparedType, equality);
        if (Stream.of(Types.DATE, Types.TIMESTAMP).noneMatch(type::isSameAs) || type.isSameAs(comparedType)) {
            return wideForm;
        }
        if (!binder.isInStatementText()
                || binder.usesDefinitionTypes
                || binder.isInIndexableFunction()
                || binder.usesOldBehavior("NULLIF of two types")) {
            return wideForm;
        }
        binder.findNameRecorder().ifPresent(recorder -> recorder.recordNarrowNullIf(call, type));
        // A cast back from timestamptz would move a local time that the session's time zone skips.
        if (comparedType.isSameAs(Types.TIMESTAMPTZ)) {
            return SpecialFormExpression.createNullIf(
                    first, Casts.resolve(type, comparedType, CastContext.IMPLICIT), equality);
        }
        Scalar narrowForm = binder.coercions.coerce(wideForm, type, CastContext.EXPLICIT);
        wideFormsByNarrowForm.put(narrowForm, wideForm);
        return narrowForm;
    }

    /** Returns the wide form of expression, which has the same order, or expression if it has none. */
    public Scalar widenSortKey(Scalar expression) {
        return wideFormsByNarrowForm.getOrDefault(expression, expression);
    }

    /** Returns the wide form of expression, a narrow form that may be cast to a wider type, or null. */
    private @Nullable Scalar findWideForm(Scalar expression) {
        boolean isWideningCast = expression instanceof SpecialFormExpression cast
                && Stream.of(Types.TIMESTAMP, Types.TIMESTAMPTZ)
                        .anyMatch(type -> cast.getName().equals("::" + type));
        return wideFormsByNarrowForm.get(isWideningCast ? expression.getOperand(0) : expression);
    }

    /** Returns an equivalent of each of filters that compares or tests a narrow form, with the wide form that an index has. */
    public List<Scalar> widenFilters(List<Scalar> filters) {
        List<Scalar> widened = new ArrayList<>();
        for (Scalar filter : wideFormsByNarrowForm.isEmpty() ? List.<Scalar>of() : filters) {
            Comparison comparison = Comparison.find(filter, operand -> findWideForm(operand) != null);
            boolean isNegated = SpecialFormExpression.hasKind(filter, SpecialFormExpression.Kind.IS_NOT_NULL);
            Scalar wideForm = comparison != null
                    ? findWideForm(comparison.subject())
                    : isNegated || SpecialFormExpression.hasKind(filter, SpecialFormExpression.Kind.IS_NULL)
                            ? findWideForm(filter.getOperand(0))
                            : null;
            if (wideForm != null) {
                widened.add(
                        comparison != null
                                ? binder.coercions.createOperator(comparison.operator(), wideForm, comparison.value())
                                : SpecialFormExpression.createNullTest(wideForm, isNegated));
            }
        }
        return widened;
    }
}
