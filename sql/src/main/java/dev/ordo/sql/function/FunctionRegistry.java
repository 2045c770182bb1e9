package dev.ordo.sql.function;

import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.type.SqlType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** An immutable set of functions and operators. */
@SuppressWarnings("DoNotCallSuggester")
public final class FunctionRegistry {
    private static final FunctionRegistry BUILTIN = new FunctionRegistry(Map.of()).extend(List.of());

    private final Map<String, List<FunctionDefinition>> overloadsByName;

    private FunctionRegistry(Map<String, List<FunctionDefinition>> overloadsByName) {
        this.overloadsByName = overloadsByName;
    }

    /** Returns the built-in functions, operators and aggregates. */
    public static FunctionRegistry getBuiltin() {
        return BUILTIN;
    }

    /** Returns a registry that also has {@code definitions}. Of two with the same parameters, the earlier one is chosen. */
    public FunctionRegistry extend(List<FunctionDefinition> definitions) {
        Map<String, List<FunctionDefinition>> extended = new HashMap<>(overloadsByName);
        for (FunctionDefinition definition : definitions) {
            List<FunctionDefinition> overloads = new ArrayList<>(extended.getOrDefault(definition.name(), List.of()));
            overloads.add(definition);
            extended.put(definition.name(), List.copyOf(overloads));
        }
        return new FunctionRegistry(extended);
    }

    /** Returns the overloads of {@code name}, possibly none. */
    public List<FunctionDefinition> getOverloads(String name) {
        return overloadsByName.getOrDefault(name, List.of());
    }

    /** Returns whether {@code name} is a built-in aggregate. */
    public boolean isAggregate(String name) {
        return getOverloads(name).isEmpty();
    }

    /** Returns whether {@code name} is a built-in set-returning function. */
    public boolean isSetReturning(String name) {
        return getOverloads(name).isEmpty();
    }

    /** Resolves a function or aggregate call, or raises 42883 or 42725. Untyped literals have {@code Types.UNKNOWN}. */
    public ResolvedFunction resolveFunction(String name, List<SqlType> argumentTypes) {
        return resolveFunction(name, argumentTypes, List.of());
    }

    /** As {@link #resolveFunction(String, List)}, with user-defined overloads as further candidates. */
    public ResolvedFunction resolveFunction(
            String name, List<SqlType> argumentTypes, List<FunctionDefinition> userOverloads) {
        throw SqlException.unsupported(name);
    }

    /** Resolves a binary operator. LIKE is {@code ~~}, ILIKE is {@code ~~*}, and {@code !=} is {@code <>}. */
    public ResolvedFunction resolveOperator(String symbol, SqlType left, SqlType right) {
        throw SqlException.unsupported(symbol);
    }

    /** Resolves a prefix operator. */
    public ResolvedFunction resolvePrefixOperator(String symbol, SqlType operand) {
        throw SqlException.unsupported(symbol);
    }
}
