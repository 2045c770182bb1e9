package dev.ordo.sql.function;

import dev.ordo.sql.type.SqlType;
import java.util.List;
import java.util.function.Function;

/**
 * One overload of a function or operator. An operator's name is its symbol.
 *
 * @param parameterTypes may be polymorphic ({@code Types.ANYELEMENT} and so on)
 * @param requiredCount the fewest arguments; the caller supplies the defaults of omitted parameters
 * @param isVariadic whether the last parameter type repeats; the arguments are passed one by one
 * @param isStrict whether a null argument gives null (or no rows) without a call
 * @param binder creates the body for the resolved argument types
 */
public record FunctionDefinition(
        String name,
        List<SqlType> parameterTypes,
        SqlType returnType,
        int requiredCount,
        boolean isVariadic,
        boolean isStrict,
        Volatility volatility,
        Function<List<SqlType>, FunctionBody> binder) {
    /** Creates a strict function with fixed parameters. */
    public static FunctionDefinition create(
            String name, List<SqlType> parameterTypes, SqlType returnType, Volatility volatility, FunctionBody body) {
        return new FunctionDefinition(
                name, parameterTypes, returnType, parameterTypes.size(), false, true, volatility, types -> body);
    }

    /** Creates a strict scalar function with fixed parameters from a lambda. */
    public static FunctionDefinition createScalar(
            String name,
            List<SqlType> parameterTypes,
            SqlType returnType,
            Volatility volatility,
            FunctionBody.Scalar body) {
        return create(name, parameterTypes, returnType, volatility, body);
    }

    /** Returns a copy that is called on null arguments too. */
    public FunctionDefinition withNullArguments() {
        return withStrictness(false);
    }

    public FunctionDefinition withStrictness(boolean newIsStrict) {
        return new FunctionDefinition(
                name, parameterTypes, returnType, requiredCount, isVariadic, newIsStrict, volatility, binder);
    }

    public FunctionDefinition withName(String newName) {
        return new FunctionDefinition(
                newName, parameterTypes, returnType, requiredCount, isVariadic, isStrict, volatility, binder);
    }

    boolean hasParameterTypes(List<Integer> typeOids) {
        boolean isMatch = typeOids.size() == parameterTypes.size();
        for (int i = 0; isMatch && i < typeOids.size(); i++) {
            isMatch = typeOids.get(i) == parameterTypes.get(i).oid();
        }
        return isMatch;
    }

    boolean acceptsArgumentCount(int argumentCount) {
        return argumentCount >= requiredCount && (isVariadic || argumentCount <= parameterTypes.size());
    }

    SqlType getParameterType(int argumentIndex) {
        return parameterTypes.get(Math.min(argumentIndex, parameterTypes.size() - 1));
    }
}
