package dev.ordo.sql.analyzer;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import dev.ordo.sql.ast.DdlStatement.ParameterMode;
import dev.ordo.sql.ast.Expression;
import dev.ordo.sql.bound.BoundExpression;
import dev.ordo.sql.bound.FunctionId;
import dev.ordo.sql.catalog.BuiltinNamesakes;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Routine;
import dev.ordo.sql.catalog.RowTypes;
import dev.ordo.sql.error.PostgresNames;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.function.ExtensionFunctions;
import dev.ordo.sql.function.FunctionBody;
import dev.ordo.sql.function.FunctionDefinition;
import dev.ordo.sql.function.FunctionRegistry;
import dev.ordo.sql.function.JsonRecords;
import dev.ordo.sql.function.ResolvedFunction;
import dev.ordo.sql.function.Volatility;
import dev.ordo.sql.type.CastContext;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TypeKind;
import dev.ordo.sql.type.Types;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Chooses the built-in function or the routine that one call denotes, and analyzes the arguments. */
final class CallResolver {
    private static final List<String> INTERVAL_PARAMETER_NAMES =
            List.of("years", "months", "weeks", "days", "hours", "mins", "secs");

    /** How a function produces its result. */
    enum Kind {
        SCALAR,
        AGGREGATE,
        SET_RETURNING
    }

    /** A resolved call. */
    record Resolution(BoundExpression call, Kind kind) {}

    /** Stands for routine among the overloads. */
    private record RoutineOverload(Routine routine) implements FunctionBody {}

    private final ExpressionAnalyzer expressions;
    private final Analyzer analyzer;
    private final FunctionRegistry functions;
    private final Expression.FunctionCall call;
    private final String name;
    private final List<Routine> routines;
    private final List<BoundExpression> arguments = new ArrayList<>();

    /** The names of the last arguments. */
    private final List<String> argumentNames = new ArrayList<>();

    /** The routine with the call, if choosing one of routines has to raise 42725. */
    private @Nullable Routine ambiguousCaller;

    CallResolver(ExpressionAnalyzer expressions, Expression.FunctionCall call) {
        this.expressions = expressions;
        this.analyzer = expressions.analyzer;
        this.functions = analyzer.context.functions();
        this.call = call;
        this.name = call.name().name();
        List<Routine> visibleRoutines = analyzer.catalog.getRoutines(call.name(), analyzer.context.searchPath());
        this.routines =
                visibleRoutines.isEmpty() && call.name().schema() == null && ExtensionFunctions.NAMES.contains(name)
                        ? listRoutinesBesideCaller()
                        : visibleRoutines;
    }

    /** Applications define these names for servers without the extension or the syntax, and must keep their routines. */
    private static boolean takesPrecedenceOverBuiltin(String name) {
        return ExtensionFunctions.NAMES.contains(name) || FunctionId.ORDERED_SET_NAMES.contains(name);
    }

    /**
     * Returns the routines that a call in a quoted body denotes although the search path lacks them. Otherwise a restore's empty path
     * would select the built-in function, and an index would get other keys.
     */
    private List<Routine> listRoutinesBesideCaller() {
        Catalog catalog = analyzer.catalog;
        Routine caller = analyzer.variables == null ? null : analyzer.variables.findCalledRoutine();
        if (caller == null || caller.searchPath() != null || catalog.hasVersion5Semantics()) {
            return List.of();
        }
        List<Routine> preferredRoutines = BuiltinNamesakes.listPreferred(caller, name, catalog);
        if (preferredRoutines.isEmpty()
                && analyzer.context.searchPath().stream()
                        .allMatch(schema -> schema.isEmpty() || schema.equals("pg_catalog"))) {
            ambiguousCaller = caller;
            return BuiltinNamesakes.listAmbiguous(caller, name, catalog);
        }
        return preferredRoutines;
    }

    /** Returns whether a user-defined routine has the name. */
    boolean hasRoutines() {
        return !routines.isEmpty();
    }

    /** Returns whether some overload returns a set. */
    boolean mayReturnSet() {
        return functions.isSetReturning(name) || routines.stream().anyMatch(Routine::returnsSet);
    }

    /** Chooses the overload, which has to be a procedure if isProcedure. */
    Resolution resolve(boolean isProcedure) {
        analyzeArguments(isProcedure);
        ResolvedFunction function = resolveOverload();
        if (function.body() instanceof FunctionBody.OrderedSet) {
            throw SqlException.format(
                    SqlState.WRONG_OBJECT_TYPE, "WITHIN GROUP is required for ordered-set aggregate %s", name);
        }
        if (!(function.body() instanceof RoutineOverload(Routine routine))) {
            return new Resolution(
                    analyzer.coercions.createCall(function, arguments),
                    function.body() instanceof FunctionBody.Aggregate
                            ? Kind.AGGREGATE
                            : function.body() instanceof FunctionBody.SetReturning ? Kind.SET_RETURNING : Kind.SCALAR);
        }
        if (ambiguousCaller != null) {
            throw SqlException.format(
                            SqlState.AMBIGUOUS_FUNCTION,
                            "function %s in the body of %s is not unique",
                            name,
                            ambiguousCaller.name())
                    .withHint("Write pg_catalog.%s or %s.".formatted(name, analyzer.catalog.getQualifiedName(routine)));
        }
        List<BoundExpression> values = analyzer.coercions.coerceArguments(function, arguments);
        if (routine.isProcedure() != isProcedure) {
            throw SqlException.format(
                    SqlState.WRONG_OBJECT_TYPE, "%s is %s procedure", name, isProcedure ? "not a" : "a");
        }
        if (routine.isTriggerFunction()) {
            throw new SqlException(SqlState.FEATURE_NOT_SUPPORTED, "trigger functions can only be called as triggers");
        }
        analyzer.checkSchemaUsage(routine.oid());
        return new Resolution(
                new BoundExpression.RoutineCall(routine.oid(), matchArguments(routine, values), function.returnType()),
                routine.returnsSet() ? Kind.SET_RETURNING : Kind.SCALAR);
    }

    BoundExpression.Call resolveAggregate() {
        if (call.arguments().isEmpty() && !call.isStar() && name.equals("count")) {
            throw new SqlException(
                    SqlState.WRONG_OBJECT_TYPE, "count(*) must be used to call a parameterless aggregate function");
        }
        Resolution resolution = resolve(false);
        if (resolution.kind != Kind.AGGREGATE) {
            throw SqlException.format(
                    SqlState.WRONG_OBJECT_TYPE,
                    "OVER specified, but %s is not a window function nor an aggregate function",
                    name);
        }
        return (BoundExpression.Call) resolution.call;
    }

    /** Chooses the aggregate of a call with WITHIN GROUP. values are the direct arguments, and then the sort keys. */
    ResolvedFunction resolveOrderedSet(List<BoundExpression> values) {
        arguments.addAll(values);
        ResolvedFunction function = resolveOverload();
        if (!(function.body() instanceof FunctionBody.OrderedSet)) {
            throw SqlException.format(
                    SqlState.WRONG_OBJECT_TYPE,
                    "%s is not an ordered-set aggregate, so it cannot have WITHIN GROUP",
                    name);
        }
        if (call.orderBy().size() != 1) {
            throw SqlException.format(
                    SqlState.UNDEFINED_FUNCTION,
                    "ordered-set aggregate %s takes one sort key, not %d",
                    name,
                    call.orderBy().size());
        }
        return function;
    }

    /** Resolves a function that returns records, whose fields a column definition list gives as shape. */
    BoundExpression resolveWithShape(SqlType shape) {
        ResolvedFunction builtin = call.arguments().size() == 1 ? JsonRecords.find(name, shape) : null;
        if (builtin != null) {
            return analyzer.coercions.createCall(builtin, expressions.analyzeAll(call.arguments()));
        }
        BoundExpression value = resolve(false).call;
        if (name.equals("unnest") && listFieldTypes(value.type()).equals(listFieldTypes(shape))) {
            return value;
        }
        if (routines.isEmpty()
                && name.contains("_populate_record")
                && value.type().kind() == TypeKind.RECORD) {
            arguments.clear();
            arguments.addAll(((BoundExpression.Call) value).arguments());
            arguments.set(0, analyzer.coercions.coerceRow(arguments.getFirst(), shape, CastContext.IMPLICIT));
            return analyzer.coercions.createCall(resolveOverload(), arguments);
        }
        if (!value.type().equals(Types.RECORD) || !(value instanceof BoundExpression.RoutineCall routineCall)) {
            throw new SqlException(
                    SqlState.SYNTAX_ERROR,
                    "a column definition list is only allowed for functions returning \"record\"");
        }
        return new BoundExpression.RoutineCall(routineCall.routineOid(), routineCall.arguments(), shape);
    }

    private static List<SqlType> listFieldTypes(SqlType recordType) {
        return recordType.fields().stream()
                .map(field -> field.type().withoutModifier())
                .toList();
    }

    private void analyzeArguments(boolean isProcedure) {
        arguments.clear();
        argumentNames.clear();
        for (Expression argument : routines.isEmpty() ? orderBuiltinArguments() : call.arguments()) {
            if (isOutputPlaceholder(argument)) {
                if (isProcedure) {
                    arguments.add(new BoundExpression.Constant(Types.UNKNOWN, null));
                }
            } else if (argument instanceof Expression.NamedArgument named && hasRoutines()) {
                argumentNames.add(named.name());
                arguments.add(expressions.analyze(named.value()));
            } else if (!argumentNames.isEmpty()) {
                throw new SqlException(SqlState.SYNTAX_ERROR, "positional argument cannot follow named argument");
            } else if (argument instanceof Expression.VariadicArgument variadic && hasRoutines()) {
                arguments.add(expressions.analyze(variadic.array()));
            } else {
                arguments.add(expressions.analyze(argument));
            }
        }
    }

    /** pgjdbc passes each OUT parameter of a CallableStatement as a parameter of type void. */
    private boolean isOutputPlaceholder(Expression argument) {
        return argument instanceof Expression.Parameter(int number)
                && number >= 1
                && number <= analyzer.parameterTypes.size()
                && analyzer.variables == null
                && analyzer.parameterTypes.get(number - 1).isSameAs(Types.VOID);
    }

    /** Returns the arguments by position. Of the built-in functions, only make_interval has named parameters. */
    private List<Expression> orderBuiltinArguments() {
        if (!name.equals("make_interval") || call.arguments().size() > INTERVAL_PARAMETER_NAMES.size()) {
            return call.arguments();
        }
        List<Expression> ordered =
                new ArrayList<>(Collections.nCopies(INTERVAL_PARAMETER_NAMES.size(), new Expression.IntegerLiteral(0)));
        for (int i = 0; i < call.arguments().size(); i++) {
            if (!(call.arguments().get(i) instanceof Expression.NamedArgument named)) {
                ordered.set(i, call.arguments().get(i));
            } else if (INTERVAL_PARAMETER_NAMES.contains(named.name())) {
                ordered.set(INTERVAL_PARAMETER_NAMES.indexOf(named.name()), named.value());
            } else {
                throw SqlException.format(
                        SqlState.UNDEFINED_FUNCTION, "function make_interval has no parameter \"%s\"", named.name());
            }
        }
        return ordered;
    }

    private ResolvedFunction resolveOverload() {
        if (routines.isEmpty()
                && functions.getOverloads(name).isEmpty()
                && (PostgresNames.FUNCTIONS.contains(name) || PostgresNames.TYPES.contains(name))) {
            throw SqlException.unsupported("the function " + name);
        }
        // A qualified name, or one with named arguments, matches no built-in function.
        boolean isUserOnly = hasRoutines() && (call.name().schema() != null || !argumentNames.isEmpty());
        if (hasRoutines() && !isUserOnly && !call.isWithinGroup() && takesPrecedenceOverBuiltin(name)) {
            try {
                return resolveOverload(true);
            } catch (SqlException e) {
                if (e.state() != SqlState.UNDEFINED_FUNCTION) {
                    throw e;
                }
            }
        }
        return resolveOverload(isUserOnly);
    }

    private ResolvedFunction resolveOverload(boolean isUserOnly) {
        String lookupName = isUserOnly
                ? analyzer.catalog.getQualifiedName(routines.getFirst()).toString()
                : name;
        List<FunctionDefinition> overloads = listRoutineOverloads(lookupName);
        try {
            if (call.name().schema() != null) {
                analyzer.catalog.getSchema(call.name().schema());
            }
            ResolvedFunction function =
                    functions.resolveFunction(lookupName, TypeCoercions.listTypes(arguments), overloads);
            if (function.body() instanceof RoutineOverload(Routine routine)
                    && !analyzer.context.dialect().isLenient()) {
                checkUnambiguous(routine, function.definition().parameterTypes());
            }
            return function;
        } catch (SqlException e) {
            throw e.withPosition(call.name().position().toErrorPosition());
        }
    }

    private List<FunctionDefinition> listRoutineOverloads(String lookupName) {
        List<FunctionDefinition> overloads = new ArrayList<>();
        // A routine with fixed parameters hides a variadic one that expands to the same types.
        for (Routine routine :
                routines.stream().sorted(Comparator.comparing(this::isExpanded)).toList()) {
            List<SqlType> types = findCallTypes(routine);
            if (types != null
                    && !(isExpanded(routine)
                            && overloads.stream()
                                    .anyMatch(other -> other.parameterTypes().equals(types)))) {
                overloads.add(FunctionDefinition.create(
                        lookupName,
                        types,
                        RowTypes.getResultType(analyzer.catalog, routine),
                        Volatility.VOLATILE,
                        new RoutineOverload(routine)));
            }
        }
        return overloads;
    }

    /** Raises 42725 if another routine in the schema of chosen takes types too, through defaults or VARIADIC. */
    private void checkUnambiguous(Routine chosen, List<SqlType> types) {
        for (Routine other : routines) {
            if (other.oid() != chosen.oid()
                    && other.schemaOid() == chosen.schemaOid()
                    && isExpanded(other) == isExpanded(chosen)
                    && types.equals(findCallTypes(other))) {
                throw SqlException.format(SqlState.AMBIGUOUS_FUNCTION, "function %s is not unique", call.name())
                        .withHint("Several routines take these arguments. Pass more arguments, or drop one routine.");
            }
        }
    }

    /** Returns whether the call passes the elements of routine's VARIADIC parameter one by one. */
    private boolean isExpanded(Routine routine) {
        List<Routine.Parameter> parameters = routine.getCallParameters();
        return !parameters.isEmpty()
                && parameters.getLast().mode() == ParameterMode.VARIADIC
                && arguments.size() >= parameters.size()
                && argumentNames.isEmpty()
                && !(call.arguments().getLast() instanceof Expression.VariadicArgument);
    }

    /** Returns the type that routine takes for each argument, or null if it does not fit. */
    private @Nullable List<SqlType> findCallTypes(Routine routine) {
        List<Routine.Parameter> parameters = routine.getCallParameters();
        if (isExpanded(routine)) {
            List<SqlType> types = new ArrayList<>(
                    parameters.stream().map(Routine.Parameter::type).toList());
            SqlType elementType = types.removeLast().elementType();
            types.addAll(Collections.nCopies(arguments.size() - types.size(), elementType));
            return types;
        }
        List<Integer> indexes = findParameterIndexes(parameters);
        return indexes == null
                ? null
                : indexes.stream().map(index -> parameters.get(index).type()).toList();
    }

    /** Returns the index among parameters of each argument, or null unless each parameter has one argument or a default. */
    private @Nullable List<Integer> findParameterIndexes(List<Routine.Parameter> parameters) {
        List<Integer> indexes = new ArrayList<>();
        while (indexes.size() < arguments.size() - argumentNames.size()) {
            indexes.add(indexes.size());
        }
        for (String argumentName : argumentNames) {
            int index = Iterables.indexOf(parameters, parameter -> argumentName.equals(parameter.name()));
            if (index < 0 || indexes.contains(index)) {
                return null;
            }
            indexes.add(index);
        }
        boolean isComplete = IntStream.range(0, parameters.size())
                .allMatch(index -> parameters.get(index).defaultValue() != null || indexes.contains(index));
        return isComplete && indexes.size() <= parameters.size() ? indexes : null;
    }

    private List<BoundExpression.Argument> matchArguments(Routine routine, List<BoundExpression> values) {
        List<Routine.Parameter> parameters = routine.getCallParameters();
        boolean isExpanded = isExpanded(routine);
        List<Integer> indexes = isExpanded
                ? IntStream.range(0, parameters.size()).boxed().toList()
                : requireNonNull(findParameterIndexes(parameters));
        List<BoundExpression.Argument> matched = new ArrayList<>();
        for (int i = 0; i < indexes.size(); i++) {
            Routine.Parameter parameter = parameters.get(indexes.get(i));
            BoundExpression value = isExpanded && i == indexes.size() - 1
                    ? new BoundExpression.ArrayConstructor(values.subList(i, values.size()), parameter.type())
                    : values.get(i);
            if (parameter.relationOid() != 0 && parameter.mode().isInput()) {
                value = analyzer.coercions.coerceRow(
                        value, RowTypes.getParameterType(analyzer.catalog, parameter), CastContext.ASSIGNMENT);
            }
            matched.add(new BoundExpression.Argument(indexes.get(i), i >= values.size() - argumentNames.size(), value));
        }
        return List.copyOf(matched);
    }
}
