package dev.ordo.sql.executor.expression;

import static java.util.Objects.requireNonNull;

import dev.ordo.sql.catalog.AccessControl;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Privilege;
import dev.ordo.sql.catalog.Relation;
import dev.ordo.sql.catalog.Routine;
import dev.ordo.sql.executor.Execution;
import dev.ordo.sql.function.FunctionBody;
import dev.ordo.sql.function.FunctionContext;
import dev.ordo.sql.function.ResolvedFunction;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.Values;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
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
        if (!execution.isMaintainingIndex
                && !execution.getAccessControl().hasPrivilege(routine, Privilege.EXECUTE)
                && !execution.usesOldBehavior(AccessControl.UNCHECKED_PRIVILEGE)) {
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

    /** Returns the type of one result of routine, with the fields of a record if they are known. */
    public static SqlType getResultType(Catalog catalog, Routine routine) {
        if (routine.returnRelationOid() != 0) {
            return getRowType(catalog.getObject(routine.returnRelationOid(), Relation.class));
        }
        List<SqlType.Field> fields = new ArrayList<>();
        for (Routine.Parameter parameter : routine.getOutputParameters()) {
            fields.add(new SqlType.Field(
                    Objects.requireNonNullElse(parameter.name(), "column" + (fields.size() + 1)),
                    getParameterType(catalog, parameter)));
        }
        return fields.size() > 1
                ? SqlType.createRecord(fields)
                : fields.isEmpty() ? routine.returnType() : fields.getFirst().type();
    }

    /** Returns the type of parameter, with the fields of a row type. */
    public static SqlType getParameterType(Catalog catalog, Routine.Parameter parameter) {
        return parameter.relationOid() == 0
                ? parameter.type()
                : getRowType(catalog.getObject(parameter.relationOid(), Relation.class));
    }

    /** Returns the record type of the rows of relation. */
    public static SqlType getRowType(Relation relation) {
        return SqlType.createRecord(relation.columns().stream()
                .map(column -> new SqlType.Field(column.name(), column.type()))
                .toList());
    }
}
