package dev.ordo.sql.analyzer;

import dev.ordo.sql.ast.Expression;
import dev.ordo.sql.bound.BoundExpression;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.type.CastContext;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TypeKind;
import dev.ordo.sql.type.Types;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Analyzes array constructors, subscripts and slices. */
final class ArrayAnalyzer {
    private final ExpressionAnalyzer expressions;
    private final Analyzer analyzer;
    private final TypeCoercions coercions;

    ArrayAnalyzer(ExpressionAnalyzer expressions) {
        this.expressions = expressions;
        this.analyzer = expressions.analyzer;
        this.coercions = analyzer.coercions;
    }

    /** @param castType the array type to which the constructor is cast, or null */
    BoundExpression analyzeConstructor(Expression.ArrayConstructor array, @Nullable SqlType castType) {
        List<BoundExpression> elements = expressions.analyzeAll(array.elements());
        if (elements.stream().anyMatch(element -> element.type().isArray())) {
            throw SqlException.unsupported("a multidimensional array");
        }
        if (castType != null) {
            return new BoundExpression.ArrayConstructor(
                    elements.stream()
                            .map(element -> coercions.coerce(element, castType.elementType(), CastContext.EXPLICIT))
                            .toList(),
                    castType);
        }
        if (elements.isEmpty()) {
            throw new SqlException(SqlState.INDETERMINATE_DATATYPE, "cannot determine type of empty array");
        }
        SqlType elementType = TypeCoercions.findCommonType(TypeCoercions.listTypes(elements), "ARRAY");
        return new BoundExpression.ArrayConstructor(
                coercions.coerceAll(elements, elementType), elementType.arrayType());
    }

    BoundExpression analyzeSubscript(Expression.Subscript subscript) {
        checkSingleDimension(subscript.followsSlice());
        BoundExpression operand = expressions.analyze(subscript.operand());
        if (operand.type().isSameAs(Types.NAME)) {
            return new BoundExpression.Subscript(operand, analyzeIndex(operand, subscript.index()), Types.TEXT);
        }
        if (subscript.operand() instanceof Expression.Subscript
                && !operand.type().isArray()
                && operand.type().kind() != TypeKind.JSONB) {
            throw SqlException.unsupported("a multidimensional array");
        }
        SqlType memberType = getMemberType(operand.type());
        return new BoundExpression.Subscript(operand, analyzeIndex(operand, subscript.index()), memberType);
    }

    BoundExpression analyzeSlice(Expression.Slice slice) {
        checkSingleDimension(slice.followsSlice());
        BoundExpression array = expressions.analyze(slice.operand());
        checkArray(array.type());
        return new BoundExpression.Slice(
                array,
                slice.lower() == null ? null : analyzeIndex(array, slice.lower()),
                slice.upper() == null ? null : analyzeIndex(array, slice.upper()));
    }

    private void checkSingleDimension(boolean followsSlice) {
        if (followsSlice && !analyzer.context.dialect().isLenient()) {
            throw SqlException.unsupported("a slice of several dimensions")
                    .withHint("To subscript a slice, put it in parentheses: (a[1:2])[1].");
        }
    }

    private BoundExpression analyzeIndex(BoundExpression container, Expression index) {
        BoundExpression value = analyzeIndex(container.type(), index);
        return analyzer.variables != null
                        && container instanceof BoundExpression.Parameter variable
                        && analyzer.variables.isZeroBased(variable.index())
                ? coercions.createOperator("+", value, new BoundExpression.Constant(Types.INT4, 1L))
                : value;
    }

    /** Analyzes a subscript of a value of containerType. */
    BoundExpression analyzeIndex(SqlType containerType, Expression index) {
        if (containerType.kind() != TypeKind.JSONB) {
            return coercions.toArgument(expressions.analyze(index), Types.INT4, "an array subscript");
        }
        BoundExpression value = expressions.analyzeTyped(index);
        if (value.type().kind() != TypeKind.INTEGER && value.type().category() != 'S') {
            throw SqlException.format(
                    SqlState.DATATYPE_MISMATCH,
                    "jsonb subscript must be integer or text, not %s",
                    value.type().displayName());
        }
        return value;
    }

    /** Returns the type that a subscript selects from a value of containerType. */
    static SqlType getMemberType(SqlType containerType) {
        if (containerType.kind() == TypeKind.JSONB) {
            return Types.JSONB;
        }
        checkArray(containerType);
        return containerType.elementType();
    }

    private static void checkArray(SqlType type) {
        if (!type.isArray()) {
            throw SqlException.format(
                    SqlState.DATATYPE_MISMATCH,
                    "cannot subscript type %s because it does not support subscripting",
                    type.displayName());
        }
    }
}
