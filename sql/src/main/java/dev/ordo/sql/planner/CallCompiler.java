package dev.ordo.sql.planner;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import dev.ordo.sql.bound.BoundExpression;
import dev.ordo.sql.bound.BoundQuery;
import dev.ordo.sql.bound.BoundTrees;
import dev.ordo.sql.bound.FunctionId;
import dev.ordo.sql.catalog.Privilege;
import dev.ordo.sql.catalog.Routine;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.executor.expression.Call;
import dev.ordo.sql.executor.expression.RoutineBody;
import dev.ordo.sql.executor.expression.StatefulFunctions;
import dev.ordo.sql.executor.operator.AggregateCall;
import dev.ordo.sql.executor.sort.Ordering;
import dev.ordo.sql.function.FunctionBody;
import dev.ordo.sql.function.FunctionDefinition;
import dev.ordo.sql.function.JsonRecords;
import dev.ordo.sql.function.ResolvedFunction;
import dev.ordo.sql.function.Volatility;
import dev.ordo.sql.planner.optimizer.EvaluationOrder;
import dev.ordo.sql.type.SqlType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Compiles the calls of built-in functions and of routines. */
final class CallCompiler {
    /** A function with all of its arguments. */
    record Invocation(ResolvedFunction function, List<Scalar> arguments) {
        boolean isSetReturning() {
            return function.body() instanceof RoutineBody body
                    ? body.routine().returnsSet()
                    : function.body() instanceof FunctionBody.SetReturning;
        }

        Call toCall() {
            return new Call(function, arguments);
        }
    }

    private final ExpressionCompiler expressions;
    private final CompilerContext context;

    CallCompiler(ExpressionCompiler expressions) {
        this.expressions = expressions;
        this.context = expressions.context;
    }

    /** Compiles call, of a scalar or set-returning function, as a value. */
    Scalar compileCall(BoundExpression call) {
        Invocation invocation = compileInvocation(call);
        return invocation.isSetReturning()
                ? requireNonNull(expressions.scope.block).addSetCall(invocation)
                : context.scalars.fold(invocation.toCall());
    }

    /** @param call a {@link BoundExpression.Call} or a {@link BoundExpression.RoutineCall} */
    Invocation compileInvocation(BoundExpression call) {
        Invocation invocation = call instanceof BoundExpression.Call builtin
                ? compileBuiltin(builtin)
                : compileRoutine((BoundExpression.RoutineCall) call);
        context.scalars.recordCall(invocation.function);
        return invocation;
    }

    AggregateCall compileAggregate(
            BoundExpression.Call call,
            boolean isDistinct,
            List<BoundQuery.SortKey> orderBy,
            @Nullable BoundExpression filter) {
        Invocation invocation = compileInvocation(call);
        List<Scalar> arguments = new ArrayList<>(invocation.arguments);
        List<Ordering> keys = new ArrayList<>();
        orderBy.forEach(
                key -> keys.add(EvaluationOrder.shareSortKey(expressions.compileSortKey(key), arguments, context)));
        return new AggregateCall(
                invocation.function,
                arguments,
                isDistinct,
                keys,
                expressions.compileOptional(filter),
                context.createSlot(call.type(), call.function().name()).getIndex());
    }

    private Invocation compileBuiltin(BoundExpression.Call call) {
        List<Scalar> arguments = expressions.compileAll(call.arguments());
        String name = call.function().name();
        ResolvedFunction function = call.type().fields().isEmpty() ? null : JsonRecords.find(name, call.type());
        if (function == null) {
            function = context.functions.resolveOverload(
                    name, call.function().parameterTypeOids(), Lists.transform(arguments, Scalar::getType));
        }
        // Elsewhere it stays volatile, which keeps it in order with set_config.
        function = expressions.isInCondition && StatefulFunctions.readsSetting(function)
                ? StatefulFunctions.toStable(function)
                : function;
        context.isWriting |= StatefulFunctions.isWriting(name);
        boolean reservesRange = name.equals("setval")
                && BoundTrees.findAll(call, FunctionId.class).stream()
                        .anyMatch(id -> id.name().equals("nextval"));
        return new Invocation(reservesRange ? StatefulFunctions.toRangeReservation(function) : function, arguments);
    }

    private Invocation compileRoutine(BoundExpression.RoutineCall call) {
        Routine routine = context.catalog.getObject(call.routineOid(), Routine.class);
        List<Routine.Parameter> parameters = routine.getCallParameters();
        Map<Integer, Scalar> valuesByIndex = new HashMap<>();
        call.arguments()
                .forEach(argument ->
                        valuesByIndex.put(argument.parameterIndex(), expressions.compile(argument.value())));
        context.checkPrivilege(routine, Privilege.EXECUTE);
        List<Scalar> arguments = new ArrayList<>();
        for (int i = 0; i < parameters.size(); i++) {
            Routine.Parameter parameter = parameters.get(i);
            Scalar value = valuesByIndex.get(i);
            if (parameter.mode().isInput()) {
                arguments.add(
                        value != null
                                ? value
                                : context.compileStored(
                                        routine,
                                        Objects.requireNonNull(parameter.defaultValue())
                                                .decode(context.catalog, BoundExpression.class)));
            }
        }
        ResolvedFunction function = createFunction(routine, call.type());

        context.callsRoutine = true;
        context.stableCallCount += RoutineBody.readsSnapshot(function) ? 1 : 0;
        context.callsVolatileRoutine |= routine.volatility() == Routine.Volatility.VOLATILE;
        return new Invocation(function, arguments);
    }

    private ResolvedFunction createFunction(Routine routine, SqlType resultType) {
        FunctionBody body = new RoutineBody(routine, resultType);
        // The optimizer recognizes some built-in functions by their names.
        String name = context.functions.getOverloads(routine.name()).isEmpty()
                ? routine.name()
                : context.catalog.getQualifiedName(routine).toString();
        FunctionDefinition definition = FunctionDefinition.create(
                        name,
                        routine.getInputTypes(),
                        resultType,
                        Volatility.valueOf(routine.volatility().name()),
                        body)
                .withStrictness(routine.isStrict());
        return new ResolvedFunction(definition, definition.parameterTypes(), resultType, body);
    }
}
