package dev.ordo.sql.textbinder;

import static java.util.Objects.requireNonNull;

import dev.ordo.sql.SiteObjects;
import dev.ordo.sql.ast.DdlStatement.ParameterMode;
import dev.ordo.sql.ast.Expression;
import dev.ordo.sql.catalog.Routine;
import dev.ordo.sql.catalog.RowTypes;
import dev.ordo.sql.error.PostgresNames;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.executor.expression.Call;
import dev.ordo.sql.executor.expression.RoutineBody;
import dev.ordo.sql.executor.expression.SpecialFormExpression;
import dev.ordo.sql.executor.expression.StatefulFunctions;
import dev.ordo.sql.executor.operator.AggregateCall;
import dev.ordo.sql.executor.sort.Ordering;
import dev.ordo.sql.function.FunctionBody;
import dev.ordo.sql.function.FunctionDefinition;
import dev.ordo.sql.function.JsonRecords;
import dev.ordo.sql.function.ResolvedFunction;
import dev.ordo.sql.function.Volatility;
import dev.ordo.sql.type.CastContext;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TypeKind;
import dev.ordo.sql.type.Types;
import dev.ordo.sql.type.ValueContext;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Binds one call of a scalar, aggregate, window or set-returning function. */
final class FunctionBinder {
    private static final List<String> INTERVAL_PARAMETER_NAMES =
            List.of("years", "months", "weeks", "days", "hours", "mins", "secs");

    /** A resolved function with its coerced arguments. */
    record Invocation(ResolvedFunction function, List<Scalar> arguments) {
        boolean isSetReturning() {
            return function.body() instanceof RoutineBody body
                    ? body.routine().returnsSet()
                    : function.body() instanceof FunctionBody.SetReturning;
        }
    }

    private final ExpressionBinder expressions;
    private final Binder binder;
    private final Coercions coercions;
    private final Expression.FunctionCall call;
    private final String name;
    private final List<Routine> routines;

    FunctionBinder(ExpressionBinder expressions, Expression.FunctionCall call) {
        this.expressions = expressions;
        this.binder = expressions.binder;
        this.coercions = binder.coercions;
        this.call = call;
        this.name = call.name().name();
        this.routines = binder.catalog.getRoutines(call.name(), binder.searchPath);
    }

    Scalar bind() {
        if (call.window() != null) {
            return getBlock(SelectBlock.Position::allowsWindows, SqlState.WINDOWING_ERROR, "window functions")
                    .windows
                    .bindCall(expressions, call, this);
        }
        if (routines.isEmpty() && binder.environment.getFunctions().isAggregate(name)) {
            return bindAggregate();
        }
        if (call.isStar()
                || call.isDistinct()
                || call.filter() != null
                || !call.orderBy().isEmpty()) {
            resolve(false);
            throw Binder.createError(
                    SqlState.WRONG_OBJECT_TYPE,
                    "aggregate syntax specified, but %s is not an aggregate function",
                    name);
        }
        Scalar construct = routines.isEmpty() ? bindConstruct() : null;
        if (construct != null) {
            return construct;
        }
        Invocation invocation = resolve(false);
        if (invocation.function.body() instanceof FunctionBody.Aggregate) {
            return bindAggregate();
        }
        if (invocation.isSetReturning()) {
            return getBlock(SelectBlock.Position::allowsSets, SqlState.FEATURE_NOT_SUPPORTED, "set-returning functions")
                    .addSetCall(invocation);
        }
        // Equal spellings must be equal expressions, for GROUP BY and indexes. The costs differ, so earlier entries
        // keep the call.
        if (name.equals("date")
                && !(invocation.function.body() instanceof RoutineBody)
                && binder.environment.getClusterVersion() >= ValueContext.CORRECTED_CLUSTER_VERSION) {
            return coercions.coerce(invocation.arguments.getFirst(), Types.DATE, CastContext.EXPLICIT);
        }
        return coercions.fold(new Call(invocation.function, invocation.arguments));
    }

    /** Returns whether some overload returns a set. */
    boolean mayReturnSet() {
        return binder.environment.getFunctions().isSetReturning(name)
                || routines.stream().anyMatch(Routine::returnsSet);
    }

    private SelectBlock getBlock(Predicate<SelectBlock.Position> isAllowed, SqlState state, String kindName) {
        SelectBlock block = expressions.scope.block;
        if (block == null || !isAllowed.test(block.position)) {
            throw Binder.createError(
                    state,
                    "%s are not allowed in %s",
                    kindName,
                    block != null && block.position.isArgument()
                            ? "the arguments of an aggregate or window function"
                            : expressions.clauseName);
        }
        return block;
    }

    /** Binds the constructs that only look like calls, or returns null. */
    private @Nullable Scalar bindConstruct() {
        int argumentCount = call.arguments().size();
        if (argumentCount > 0 && (name.equals("coalesce") || name.equals("greatest") || name.equals("least"))) {
            List<Scalar> values = expressions.bindAll(call.arguments());
            if (name.equals("coalesce")) {
                expressions.checkNoSetCalls(values, "COALESCE");
            }
            SqlType type = Coercions.findCommonType(values, name.toUpperCase(Locale.ROOT));
            return name.equals("coalesce")
                    ? SpecialFormExpression.createCoalesce(type, coercions.coerceAll(values, type))
                    : SpecialFormExpression.createExtremum(
                            type, coercions.coerceAll(values, type), name.equals("greatest"));
        }
        if (argumentCount == 2 && name.equals("nullif")) {
            List<Scalar> values = expressions.bindAll(call.arguments());
            return binder.nullIfs.bindCall(call, values.get(0), values.get(1));
        }
        if (WindowBinder.isWindowFunction(name)) {
            throw Binder.createError(SqlState.WRONG_OBJECT_TYPE, "window function %s requires an OVER clause", name);
        }
        // Below cluster version 4, stored text reads that literal as a timestamptz, whose date depends on the time
        // zone.
        // So do a function, and the recording of names, which must find the call in order to qualify it.
        if (argumentCount == 1
                && name.equals("date")
                && call.arguments().getFirst() instanceof Expression.StringLiteral literal) {
            if (!binder.isInIndexableFunction()
                    && (binder.refusesConstruct("the date of a literal")
                            || (binder.findNameRecorder().isEmpty()
                                    && binder.environment.getClusterVersion()
                                            >= ValueContext.CORRECTED_CLUSTER_VERSION))) {
                return coercions.coerce(expressions.bind(literal), Types.DATE, CastContext.EXPLICIT);
            }
            if (binder.isInStatementText()) {
                coercions.dateArgumentOffsets.add(literal.position().offset());
            }
        }
        SqlType castType = argumentCount == 1
                        && binder.environment.getFunctions().getOverloads(name).isEmpty()
                ? Types.findByName(name)
                : null;
        if (castType == null) {
            return null;
        }
        Scalar argument = expressions.bind(call.arguments().getFirst());
        int fieldIndex = argument.getType().fields().stream()
                .map(SqlType.Field::name)
                .toList()
                .indexOf(name);
        if (fieldIndex < 0) {
            return coercions.coerce(argument, castType, CastContext.EXPLICIT);
        }
        binder.denyReplayBefore(3, "a call that selects the field " + name);
        return SpecialFormExpression.createFieldSelection(argument, fieldIndex);
    }

    private Scalar bindAggregate() {
        SelectBlock ownBlock = expressions.scope.block;
        AggregateCall aggregate = ownBlock == null
                ? createAggregateCall()
                : ownBlock.bindAt(SelectBlock.Position.AGGREGATE_ARGUMENT, this::createAggregateCall);
        // An aggregate belongs to the innermost query whose columns it reads.
        BitSet slots = LogicalPlan.collectSlots(aggregate.getExpressions());
        for (Scope scope = expressions.scope; scope != null; scope = scope.parent) {
            if (scope.block != null && scope.block.aggregates.stream().anyMatch(other -> slots.get(other.slot()))) {
                binder.denyReplay("a nested aggregate");
                throw new SqlException(SqlState.GROUPING_ERROR, "aggregate function calls cannot be nested");
            }
            if (LogicalPlan.collectSlots(NamedValue.getValues(scope.columns)).intersects(slots)) {
                if (scope.block != null && scope.block.position.allowsAggregates()) {
                    return scope.block.addAggregate(aggregate);
                }
                if (scope.block != ownBlock) {
                    throw new SqlException(
                            SqlState.GROUPING_ERROR,
                            "aggregate functions are not allowed in this clause of the query whose columns they read");
                }
                break;
            }
        }
        return getBlock(SelectBlock.Position::allowsAggregates, SqlState.GROUPING_ERROR, "aggregate functions")
                .addAggregate(aggregate);
    }

    AggregateCall createAggregateCall() {
        if (call.arguments().isEmpty() && !call.isStar() && name.equals("count")) {
            throw new SqlException(
                    SqlState.WRONG_OBJECT_TYPE, "count(*) must be used to call a parameterless aggregate function");
        }
        Invocation invocation = resolve(false);
        if (!(invocation.function.body() instanceof FunctionBody.Aggregate)) {
            throw Binder.createError(
                    SqlState.WRONG_OBJECT_TYPE,
                    "OVER specified, but %s is not a window function nor an aggregate function",
                    name);
        }
        List<Ordering> order =
                call.orderBy().stream().map(expressions::bindSortKey).toList();
        if (call.isDistinct()) {
            invocation.arguments.forEach(argument -> ExpressionBinder.createOrdering(argument, false, false));
            if (!call.orderBy().stream().allMatch(key -> call.arguments().contains(key.expression()))
                    && (!order.stream().allMatch(key -> invocation.arguments.contains(key.expression()))
                            || binder.usesOldBehavior("a sort key in another form than its DISTINCT argument"))) {
                throw new SqlException(
                        SqlState.INVALID_COLUMN_REFERENCE,
                        "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list");
            }
        }
        Scalar filter = call.filter() == null ? null : expressions.bindCondition(call.filter(), "FILTER");
        List<Scalar> arguments = new ArrayList<>(invocation.arguments);
        List<Ordering> keys = new ArrayList<>(order);
        keys.replaceAll(key -> EvaluationOrder.shareSortKey(key, arguments, binder));
        return new AggregateCall(
                invocation.function,
                arguments,
                call.isDistinct(),
                keys,
                filter,
                binder.createSlot(invocation.function.returnType(), name).getIndex());
    }

    /** Chooses the overload, of a procedure if isProcedure, and binds the arguments. */
    Invocation resolve(boolean isProcedure) {
        List<Scalar> arguments = new ArrayList<>();
        List<String> argumentNames = new ArrayList<>();
        for (Expression argument : routines.isEmpty() ? orderBuiltinArguments() : call.arguments()) {
            if (isOutputPlaceholder(argument)) {
                if (isProcedure) {
                    arguments.add(new Scalar.Constant(Types.UNKNOWN, null));
                }
            } else if (argument instanceof Expression.NamedArgument named && !routines.isEmpty()) {
                argumentNames.add(named.name());
                arguments.add(expressions.bind(named.value()));
            } else if (!argumentNames.isEmpty()) {
                throw new SqlException(SqlState.SYNTAX_ERROR, "positional argument cannot follow named argument");
            } else if (argument instanceof Expression.VariadicArgument variadic && !routines.isEmpty()) {
                arguments.add(expressions.bind(variadic.array()));
            } else {
                arguments.add(expressions.bind(argument));
            }
        }
        ResolvedFunction function = resolveOverload(arguments, argumentNames);
        binder.findNameRecorder().ifPresent(recorder -> recorder.recordCall(call.name(), function, argumentNames));
        List<Scalar> coerced = coercions.coerceArguments(function, arguments);
        if (!(function.body() instanceof RoutineBody body)) {
            binder.isWriting |= StatefulFunctions.isWriting(name);
            if (name.equals(SiteObjects.SET_CONFIG) && binder.usesOldBehavior(name)) {
                // Cluster version 3 skips a call with a null argument, and so can replay it.
                return new Invocation(
                        new ResolvedFunction(
                                function.definition().withStrictness(true),
                                function.argumentTypes(),
                                function.returnType(),
                                function.body()),
                        coerced);
            }
            return new Invocation(function, coerced);
        }
        Routine routine = body.routine();
        if (routine.isProcedure() != isProcedure) {
            throw Binder.createError(
                    SqlState.WRONG_OBJECT_TYPE, "%s is %s procedure", name, isProcedure ? "not a" : "a");
        }
        if (routine.isTriggerFunction()) {
            throw new SqlException(SqlState.FEATURE_NOT_SUPPORTED, "trigger functions can only be called as triggers");
        }
        binder.checkExecutePrivilege(routine);
        binder.addDependency(routine.oid(), 0);
        binder.addRowType(routine.returnRelationOid());
        routine.parameters().forEach(parameter -> binder.addRowType(parameter.relationOid()));
        binder.callsRoutine = true;
        binder.stableCallCount += RoutineBody.readsSnapshot(function) ? 1 : 0;
        binder.callsVolatileRoutine |= routine.volatility() == Routine.Volatility.VOLATILE;
        return new Invocation(unifySpelling(function, routine), completeArguments(routine, coerced, argumentNames));
    }

    /** Makes the calls of routine equal expressions, whether or not they name its schema, as stored definitions do. */
    private ResolvedFunction unifySpelling(ResolvedFunction function, Routine routine) {
        String spelling = binder.routineSpellings.computeIfAbsent(
                routine.oid(), _ -> function.definition().name());
        return spelling.equals(function.definition().name())
                        || binder.usesOldBehavior("a routine that is called with and without its schema")
                ? function
                : new ResolvedFunction(
                        function.definition().withName(spelling),
                        function.argumentTypes(),
                        function.returnType(),
                        function.body());
    }

    /** pgjdbc passes each OUT parameter of a CallableStatement as a parameter of type void. */
    private boolean isOutputPlaceholder(Expression argument) {
        return argument instanceof Expression.Parameter parameter
                && parameter.number() <= binder.parameterTypes.size()
                && binder.variables == null
                && binder.parameterTypes.get(parameter.number() - 1).isSameAs(Types.VOID)
                && !binder.usesOldBehavior("a parameter of type void");
    }

    /** Resolves a function that returns records, whose fields a column definition list gives as shape. */
    Invocation resolveWithShape(SqlType shape) {
        ResolvedFunction builtin = call.arguments().size() == 1 ? JsonRecords.find(name, shape) : null;
        if (builtin != null) {
            return new Invocation(builtin, coercions.coerceArguments(builtin, expressions.bindAll(call.arguments())));
        }
        Invocation invocation = resolve(false);
        ResolvedFunction function = invocation.function;
        if (name.equals("unnest") && getFieldTypes(function.returnType()).equals(getFieldTypes(shape))) {
            return invocation;
        }
        if (routines.isEmpty()
                && name.contains("_populate_record")
                && function.returnType().kind() == TypeKind.RECORD) {
            List<Scalar> arguments = List.of(
                    coercions.coerceRow(invocation.arguments.getFirst(), shape, CastContext.IMPLICIT),
                    invocation.arguments.getLast());
            return new Invocation(resolveOverload(arguments, List.of()), arguments);
        }
        if (!function.returnType().equals(Types.RECORD) || !(function.body() instanceof RoutineBody body)) {
            throw new SqlException(
                    SqlState.SYNTAX_ERROR,
                    "a column definition list is only allowed for functions returning \"record\"");
        }
        return new Invocation(
                new ResolvedFunction(
                        function.definition(), function.argumentTypes(), shape, new RoutineBody(body.routine(), shape)),
                invocation.arguments);
    }

    private static List<SqlType> getFieldTypes(SqlType recordType) {
        return recordType.fields().stream()
                .map(field -> field.type().withoutModifier())
                .toList();
    }

    /** Returns the arguments by position. Of the built-in functions, only make_interval has named parameters. */
    private List<Expression> orderBuiltinArguments() {
        if (!name.equals("make_interval") || call.arguments().size() > INTERVAL_PARAMETER_NAMES.size()) {
            return call.arguments();
        }
        List<Expression> arguments =
                new ArrayList<>(Collections.nCopies(INTERVAL_PARAMETER_NAMES.size(), new Expression.IntegerLiteral(0)));
        for (int i = 0; i < call.arguments().size(); i++) {
            if (!(call.arguments().get(i) instanceof Expression.NamedArgument named)) {
                arguments.set(i, call.arguments().get(i));
            } else if (INTERVAL_PARAMETER_NAMES.contains(named.name())) {
                arguments.set(INTERVAL_PARAMETER_NAMES.indexOf(named.name()), named.value());
            } else {
                throw Binder.createError(
                        SqlState.UNDEFINED_FUNCTION, "function make_interval has no parameter \"%s\"", named.name());
            }
        }
        return arguments;
    }

    private ResolvedFunction resolveOverload(List<Scalar> arguments, List<String> argumentNames) {
        if (routines.isEmpty()
                && binder.environment.getFunctions().getOverloads(name).isEmpty()
                && (PostgresNames.FUNCTIONS.contains(name) || PostgresNames.TYPES.contains(name))) {
            throw SqlException.unsupported("the function " + name);
        }
        // A qualified name, or one with named arguments, matches no built-in function.
        boolean isUserOnly = !routines.isEmpty() && (call.name().schema() != null || !argumentNames.isEmpty());
        String lookupName = isUserOnly
                ? binder.catalog.getQualifiedName(routines.getFirst()).toString()
                : name;
        List<FunctionDefinition> overloads = new ArrayList<>();
        // A routine with fixed parameters hides a variadic one that expands to the same types.
        for (Routine routine : routines.stream()
                .sorted(Comparator.comparing(each -> isExpanded(each, arguments.size(), argumentNames)))
                .toList()) {
            boolean isExpanded = isExpanded(routine, arguments.size(), argumentNames);
            List<SqlType> types = findCallTypes(routine, arguments.size(), argumentNames);
            if (types != null
                    && !(isExpanded
                            && overloads.stream()
                                    .anyMatch(other -> other.parameterTypes().equals(types)))) {
                SqlType resultType = RowTypes.getResultType(binder.catalog, routine);
                FunctionBody body = new RoutineBody(routine, resultType);
                overloads.add(new FunctionDefinition(
                        lookupName,
                        types,
                        resultType,
                        types.size(),
                        false,
                        routine.isStrict(),
                        Volatility.valueOf(routine.volatility().name()),
                        _ -> body));
            }
        }
        try {
            if (call.name().schema() != null) {
                binder.catalog.getSchema(call.name().schema());
            }
            ResolvedFunction function = binder.environment
                    .getFunctions()
                    .resolveFunction(
                            lookupName, arguments.stream().map(Scalar::getType).toList(), overloads);
            checkUnambiguous(function, arguments.size(), argumentNames);
            return function;
        } catch (SqlException e) {
            throw binder.isInStatementText()
                    ? e.withPosition(call.name().position().toErrorPosition())
                    : e;
        }
    }

    /** Raises 42725 if another routine of function's schema takes the same types, through defaults or VARIADIC. */
    private void checkUnambiguous(ResolvedFunction function, int argumentCount, List<String> argumentNames) {
        if (!(function.body() instanceof RoutineBody body)) {
            return;
        }
        Routine chosen = body.routine();
        boolean isExpanded = isExpanded(chosen, argumentCount, argumentNames);
        for (Routine other : routines) {
            if (other.oid() != chosen.oid()
                    && other.schemaOid() == chosen.schemaOid()
                    && isExpanded(other, argumentCount, argumentNames) == isExpanded
                    && function.definition().parameterTypes().equals(findCallTypes(other, argumentCount, argumentNames))
                    && binder.refusesConstruct("a call that fits several routines")) {
                throw Binder.createError(SqlState.AMBIGUOUS_FUNCTION, "function %s is not unique", call.name())
                        .withHint("Several routines take these arguments. Pass more arguments, or drop one routine.");
            }
        }
    }

    /** Returns the type that routine takes for each argument, or null if it does not fit. */
    private @Nullable List<SqlType> findCallTypes(Routine routine, int argumentCount, List<String> argumentNames) {
        return isExpanded(routine, argumentCount, argumentNames)
                ? expandParameterTypes(routine, argumentCount)
                : matchParameterTypes(routine, argumentCount, argumentNames);
    }

    /** Returns the parameters of routine that a call has arguments for. A procedure takes its output parameters too. */
    private static List<Routine.Parameter> getCallParameters(Routine routine) {
        return routine.isProcedure() ? routine.parameters() : routine.getInputParameters();
    }

    /** Returns whether the call passes the elements of routine's VARIADIC parameter one by one. */
    private boolean isExpanded(Routine routine, int argumentCount, List<String> argumentNames) {
        List<Routine.Parameter> parameters = getCallParameters(routine);
        return !parameters.isEmpty()
                && parameters.getLast().mode() == ParameterMode.VARIADIC
                && argumentCount >= parameters.size()
                && argumentNames.isEmpty()
                && !(call.arguments().getLast() instanceof Expression.VariadicArgument);
    }

    private static List<SqlType> expandParameterTypes(Routine routine, int argumentCount) {
        List<SqlType> types = new ArrayList<>(
                getCallParameters(routine).stream().map(Routine.Parameter::type).toList());
        SqlType elementType = types.removeLast().elementType();
        types.addAll(Collections.nCopies(argumentCount - types.size(), elementType));
        return types;
    }

    /** Returns the parameter type of each argument, the last of which have argumentNames; null if routine does not fit. */
    private static @Nullable List<SqlType> matchParameterTypes(
            Routine routine, int argumentCount, List<String> argumentNames) {
        List<Routine.Parameter> unmatched = new ArrayList<>(getCallParameters(routine));
        List<Routine.Parameter> matched = new ArrayList<>();
        if (argumentCount > unmatched.size()) {
            return null;
        }
        while (matched.size() < argumentCount - argumentNames.size()) {
            matched.add(unmatched.removeFirst());
        }
        for (String argumentName : argumentNames) {
            int index = unmatched.stream()
                    .<@Nullable String>map(Routine.Parameter::name)
                    .toList()
                    .indexOf(argumentName);
            if (index < 0) {
                return null;
            }
            matched.add(unmatched.remove(index));
        }
        return unmatched.stream().allMatch(parameter -> parameter.defaultValue() != null)
                ? matched.stream().map(Routine.Parameter::type).toList()
                : null;
    }

    /** Returns the value of each input parameter of routine, in order. */
    private List<Scalar> completeArguments(Routine routine, List<Scalar> arguments, List<String> argumentNames) {
        int positionalCount = arguments.size() - argumentNames.size();
        List<Routine.Parameter> parameters = getCallParameters(routine);
        List<Scalar> values = new ArrayList<>();
        for (int i = 0; i < parameters.size(); i++) {
            Routine.Parameter parameter = parameters.get(i);
            if (!parameter.mode().isInput()) {
                continue;
            }
            if (parameter.mode() == ParameterMode.VARIADIC && isExpanded(routine, arguments.size(), argumentNames)) {
                values.add(coercions.createArray(parameter.type(), arguments.subList(i, arguments.size())));
            } else if (i < positionalCount || argumentNames.contains(parameter.name())) {
                values.add(arguments.get(
                        i < positionalCount ? i : positionalCount + argumentNames.indexOf(parameter.name())));
            } else {
                Expression defaultValue =
                        requireNonNull(parameter.defaultValue()).expression();
                Scalar value = binder.bindDefinition(
                        routine,
                        binder.catalog.getDefinitionSearchPath(routine.schemaOid()),
                        () -> new ExpressionBinder(binder, Scope.EMPTY, "DEFAULT").bind(defaultValue));
                values.add(coercions.toArgument(value, parameter.type(), "DEFAULT"));
            }
            if (parameter.relationOid() != 0) {
                values.add(coercions.coerceRow(
                        values.removeLast(),
                        RowTypes.getParameterType(binder.catalog, parameter),
                        CastContext.ASSIGNMENT));
            }
        }
        return values;
    }
}
