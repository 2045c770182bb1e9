package dev.ordo.sql.analyzer;

import dev.ordo.sql.bound.BoundExpression;
import dev.ordo.sql.bound.FunctionId;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.function.FunctionDefinition;
import dev.ordo.sql.function.ResolvedFunction;
import dev.ordo.sql.type.CastContext;
import dev.ordo.sql.type.Casts;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TypeKind;
import dev.ordo.sql.type.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Inserts casts, and gives literals and parameters their types. */
final class TypeCoercions {
    private final Analyzer analyzer;
    private boolean allowsParameterCasts;

    TypeCoercions(Analyzer analyzer) {
        this.analyzer = analyzer;
    }

    /** Casts value to target, or raises 42846. */
    BoundExpression coerce(BoundExpression value, SqlType target, CastContext context) {
        SqlType source = value.type();
        if (value instanceof BoundExpression.Parameter parameter && source.isUnknown()) {
            return coerceParameter(parameter, target, context);
        }
        if (Casts.isUnnecessary(source, target)) {
            return value;
        }
        if (Casts.isFieldwise(source, target)) {
            return coerceFields(value, target, context);
        }
        Casts.resolve(source, target, context);
        if (value instanceof BoundExpression.Constant literal && source.isUnknown()) {
            return literal.value() instanceof String text
                    ? new Literals(analyzer).parseString(text, target, context)
                    : new BoundExpression.Constant(target, null);
        }
        return new BoundExpression.Cast(value, target, context);
    }

    /** Casts value to rowType, the row type of a relation, or raises 42846. */
    BoundExpression coerceRow(BoundExpression value, SqlType rowType, CastContext context) {
        SqlType source = value.type();
        if (value instanceof BoundExpression.Constant constant
                && constant.value() == null
                && (source.isUnknown() || source.equals(Types.RECORD))) {
            return new BoundExpression.Constant(rowType, null);
        }
        if (source.kind() == TypeKind.RECORD && !Casts.isFieldwise(source, rowType)) {
            throw SqlException.format(
                    SqlState.CANNOT_COERCE,
                    "cannot cast a record of %d known fields to a row of %d columns",
                    source.fields().size(),
                    rowType.fields().size());
        }
        BoundExpression row = coerce(value, rowType, context);
        return row.type().findRelationOid() == rowType.findRelationOid()
                ? row
                : new BoundExpression.Cast(row, rowType, context);
    }

    private BoundExpression coerceFields(BoundExpression record, SqlType target, CastContext context) {
        List<BoundExpression> fields = new ArrayList<>();
        for (int i = 0; i < target.fields().size(); i++) {
            BoundExpression field = record instanceof BoundExpression.Row row
                    ? row.fields().get(i)
                    : BoundExpression.FieldSelection.of(record, i);
            fields.add(coerce(field, target.fields().get(i).type(), context));
        }
        return record instanceof BoundExpression.Row
                ? new BoundExpression.Row(fields, target)
                : new BoundExpression.Cast(record, target, context);
    }

    private BoundExpression coerceParameter(BoundExpression.Parameter parameter, SqlType target, CastContext context) {
        int index = parameter.index();
        boolean isConcrete = !target.isUnknown() && target.kind() != TypeKind.PSEUDO;
        if (analyzer.parameterTypes.get(index).isUnknown()) {
            if (!isConcrete) {
                return parameter;
            }
            analyzer.parameterTypes.set(index, target.withoutModifier());
        } else if (isConcrete && !allowsParameterCasts) {
            checkParameterType(index, target);
        }
        return coerce(new BoundExpression.Parameter(index, analyzer.parameterTypes.get(index)), target, context);
    }

    /** Raises 42P08 if the parameter at index, whose type one use has determined, needs another type for a second use. */
    void checkParameterType(int index, SqlType type) {
        SqlType firstType = analyzer.parameterTypes.get(index);
        if (!haveSameInput(firstType, type)) {
            throw SqlException.format(
                            SqlState.AMBIGUOUS_PARAMETER, "inconsistent types deduced for parameter $%d", index + 1)
                    .withDetail(firstType.displayName() + " versus " + type.displayName());
        }
    }

    /** Returns whether a text that is valid for both types has the same value in both. */
    static boolean haveSameInput(SqlType left, SqlType right) {
        return left.isSameAs(right)
                || (left.category() == 'S' && right.category() == 'S')
                || (left.kind() == TypeKind.INTEGER && right.kind() == TypeKind.INTEGER)
                || (left.isArray() && right.isArray() && haveSameInput(left.elementType(), right.elementType()));
    }

    /** Runs action, in which a parameter keeps the type of its first use, as in PostgreSQL's BETWEEN. */
    BoundExpression allowParameterCasts(Supplier<BoundExpression> action) {
        allowsParameterCasts = true;
        BoundExpression result = action.get();
        allowsParameterCasts = false;
        return result;
    }

    /** Gives value the type text if it has none. */
    BoundExpression resolveUnknown(BoundExpression value) {
        if (!value.type().isUnknown()) {
            return value;
        }
        if (value instanceof BoundExpression.Parameter(int index, SqlType _)
                && !analyzer.parameterTypes.get(index).isUnknown()) {
            return new BoundExpression.Parameter(index, analyzer.parameterTypes.get(index));
        }
        return coerce(value, Types.TEXT, CastContext.IMPLICIT);
    }

    /** Casts value, the argument of constructName, to target as an assignment does, or raises 42804. */
    BoundExpression toArgument(BoundExpression value, SqlType target, String constructName) {
        if (!isAssignable(value, target)) {
            throw SqlException.format(
                    SqlState.DATATYPE_MISMATCH,
                    "argument of %s must be type %s, not type %s",
                    constructName,
                    target.displayName(),
                    value.type().displayName());
        }
        return coerce(value, target, CastContext.ASSIGNMENT);
    }

    /** Casts value for storage in targetName, or raises 42804. */
    BoundExpression assign(BoundExpression value, SqlType target, String targetName) {
        if (!isAssignable(value, target)) {
            throw SqlException.format(
                            SqlState.DATATYPE_MISMATCH,
                            "%s is of type %s but expression is of type %s",
                            targetName,
                            target.displayName(),
                            value.type().displayName())
                    .withHint("You will need to rewrite or cast the expression.");
        }
        return coerce(value, target, CastContext.ASSIGNMENT);
    }

    private static boolean isAssignable(BoundExpression value, SqlType target) {
        return value.type().isSameAs(target) || Casts.find(value.type(), target, CastContext.ASSIGNMENT) != null;
    }

    /** Returns the type of a construct, such as CASE, whose result has one of types. */
    static SqlType findCommonType(List<SqlType> types, String constructName) {
        SqlType first = types.getFirst();
        return !first.isUnknown() && types.stream().allMatch(first::equals)
                ? first
                : Casts.resolveCommonType(types, constructName).withoutModifier();
    }

    static List<SqlType> listTypes(List<BoundExpression> values) {
        return values.stream().map(BoundExpression::type).toList();
    }

    List<BoundExpression> coerceAll(List<BoundExpression> values, SqlType target) {
        return values.stream()
                .map(value -> coerce(value, target, CastContext.IMPLICIT))
                .toList();
    }

    /** Casts arguments to the parameter types of function. */
    List<BoundExpression> coerceArguments(ResolvedFunction function, List<BoundExpression> arguments) {
        List<BoundExpression> coerced = new ArrayList<>(arguments.size());
        for (BoundExpression argument : arguments) {
            SqlType type = function.argumentTypes().get(coerced.size());
            coerced.add(
                    argument.type().isSameAs(type) && !type.isUnknown()
                            ? argument
                            : coerce(argument, type, CastContext.IMPLICIT));
        }
        return List.copyOf(coerced);
    }

    /** Creates the call of the built-in function. */
    BoundExpression.Call createCall(ResolvedFunction function, List<BoundExpression> arguments) {
        FunctionDefinition definition = function.definition();
        return new BoundExpression.Call(
                new FunctionId(
                        definition.name(),
                        definition.parameterTypes().stream().map(SqlType::oid).toList()),
                coerceArguments(function, arguments),
                function.returnType());
    }

    /** Resolves a binary operator. */
    BoundExpression.Call createOperator(String symbol, BoundExpression left, BoundExpression right) {
        ResolvedFunction operator = analyzer.context.functions().resolveOperator(symbol, left.type(), right.type());
        if (analyzer.context.catalog().hasVersion5Semantics()
                && symbol.equals("-")
                && operator.argumentTypes().equals(List.of(Types.INET, Types.INET))) {
            // Release 0.4.0 lacks this operator, and takes an untyped operand for an offset.
            if (!right.type().isUnknown()) {
                throw SqlException.unsupported("the overload -(inet,inet)");
            }
            operator = analyzer.context.functions().resolveOperator(symbol, left.type(), Types.INT8);
        }
        return createCall(operator, List.of(left, right));
    }
}
