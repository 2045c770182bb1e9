package dev.ordo.sql.function;

import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.type.SqlType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** An immutable set of functions and operators. */
public final class FunctionRegistry {
    private static final FunctionRegistry BUILTIN = createBuiltin();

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

    /** Returns the names of all functions and operators, sorted. */
    public List<String> listNames() {
        return overloadsByName.keySet().stream().sorted().toList();
    }

    /** Returns whether {@code name} is an aggregate in this registry. */
    public boolean isAggregate(String name) {
        return hasBody(name, FunctionBody.Aggregate.class) || hasBody(name, FunctionBody.OrderedSet.class);
    }

    /** Returns whether {@code name} is a set-returning function in this registry. */
    public boolean isSetReturning(String name) {
        return hasBody(name, FunctionBody.SetReturning.class);
    }

    /** Resolves a function or aggregate call, or raises 42883 or 42725. Untyped literals have {@code Types.UNKNOWN}. */
    public ResolvedFunction resolveFunction(String name, List<SqlType> argumentTypes) {
        return resolveFunction(name, argumentTypes, List.of());
    }

    /** As {@link #resolveFunction(String, List)}, with user-defined overloads as further candidates. */
    public ResolvedFunction resolveFunction(
            String name, List<SqlType> argumentTypes, List<FunctionDefinition> userOverloads) {
        List<FunctionDefinition> overloads = new ArrayList<>(getOverloads(name));
        overloads.addAll(userOverloads);
        return new OverloadResolver(argumentTypes)
                .resolve(
                        name,
                        overloads,
                        false,
                        () -> argumentTypes.stream()
                                .map(SqlType::displayName)
                                .collect(Collectors.joining(", ", name + "(", ")")));
    }

    /** Instantiates the overload of name that has parameterTypeOids for argumentTypes, or raises 42883 if there is none. */
    public ResolvedFunction resolveOverload(String name, List<Integer> parameterTypeOids, List<SqlType> argumentTypes) {
        for (FunctionDefinition overload : getOverloads(name)) {
            ResolvedFunction function = overload.hasParameterTypes(parameterTypeOids)
                    ? new OverloadResolver(argumentTypes).instantiate(overload)
                    : null;
            if (function != null) {
                return function;
            }
        }
        throw new SqlException(
                SqlState.UNDEFINED_FUNCTION,
                "function %s with parameterTypeOids=%s does not exist for argumentTypes=%s"
                        .formatted(name, parameterTypeOids, argumentTypes));
    }

    /** Resolves a binary operator. LIKE is {@code ~~}, ILIKE is {@code ~~*}, and {@code !=} is {@code <>}. */
    public ResolvedFunction resolveOperator(String symbol, SqlType left, SqlType right) {
        return new OverloadResolver(List.of(left, right))
                .resolve(
                        symbol,
                        getOverloads(symbol),
                        true,
                        () -> left.displayName() + " " + symbol + " " + right.displayName());
    }

    /** Resolves a prefix operator. */
    public ResolvedFunction resolvePrefixOperator(String symbol, SqlType operand) {
        return new OverloadResolver(List.of(operand))
                .resolve(symbol, getOverloads(symbol), true, () -> symbol + " " + operand.displayName());
    }

    /** All overloads of one name have the same kind of body, so the first one decides. */
    private boolean hasBody(String name, Class<? extends FunctionBody> bodyClass) {
        List<FunctionDefinition> overloads = getOverloads(name);
        return !overloads.isEmpty()
                && bodyClass.isInstance(
                        overloads.getFirst().binder().apply(overloads.getFirst().parameterTypes()));
    }

    private static FunctionRegistry createBuiltin() {
        Definitions all = new Definitions();
        ComparisonOperators.register(all);
        IntegerFunctions.register(all);
        NumericFunctions.register(all);
        FloatFunctions.register(all);
        DateTimeFunctions.register(all);
        CalendarFunctions.register(all);
        DateTemplates.register(all);
        NumberTemplates.register(all);
        StringFunctions.register(all);
        LikeOperators.register(all);
        RegexFunctions.register(all);
        BinaryFunctions.register(all);
        ExtensionFunctions.register(all);
        BitStringFunctions.register(all);
        NetworkFunctions.register(all);
        ArrayFunctions.register(all);
        RangeFunctions.register(all);
        JsonAccessors.register(all);
        JsonConstructors.register(all);
        JsonbEditors.register(all);
        JsonRecords.register(all);
        JsonFormatters.register(all);
        JsonPaths.register(all);
        GenericFunctions.register(all);
        AggregateFunctions.register(all);
        RegressionAggregates.register(all);
        OrderedSetAggregates.register(all);
        all.addAlias("mod", "%");
        all.addAlias("power", "^");
        all.addAlias("pow", "^");
        all.addAlias("ceiling", "ceil");
        all.addAlias("@", "abs");
        return new FunctionRegistry(Map.of()).extend(all.toList());
    }
}
