package dev.ordo.sql.executor.expression;

import static java.util.Objects.requireNonNull;

import dev.ordo.sql.catalog.AccessControl;
import dev.ordo.sql.catalog.Privilege;
import dev.ordo.sql.catalog.Routine;
import dev.ordo.sql.executor.Execution;
import dev.ordo.sql.function.FunctionBody;
import dev.ordo.sql.function.FunctionContext;
import dev.ordo.sql.function.ResolvedFunction;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.Values;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** The body of a user-defined function, for a caller that expects values of resultType. */
public record RoutineBody(Routine routine, SqlType resultType)
        implements FunctionBody.Scalar, FunctionBody.SetReturning {
    @Override
    public @Nullable Object apply(FunctionContext context, @Nullable Object[] arguments) {
        Execution execution = (Execution) context;
        checkExecutePrivilege(execution);
        return execution.getRunner().callRoutine(routine, resultType, arguments, execution);
    }

    /** A stored definition is bound with its owner's privileges, but the role that evaluates it needs EXECUTE too. */
    private void checkExecutePrivilege(Execution execution) {
        if (!execution.isMaintainingIndex && !execution.getAccessControl().hasPrivilege(routine, Privilege.EXECUTE)) {
            throw AccessControl.createPermissionError(routine);
        }
    }

    @Override
    public Iterator<@Nullable Object> iterate(FunctionContext context, @Nullable Object[] arguments) {
        return Values.asList(requireNonNull(apply(context, arguments))).iterator();
    }

    /** Returns whether function is a routine that must not see the writes of the statement that calls it. */
    public static boolean readsSnapshot(ResolvedFunction function) {
        return function.body() instanceof RoutineBody body && body.routine.volatility() == Routine.Volatility.STABLE;
    }
}
