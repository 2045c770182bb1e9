package dev.ordo.sql.executor;

import dev.ordo.sql.catalog.Routine;
import dev.ordo.sql.type.SqlType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The layers above the executor, which a running statement calls back into. */
public interface StatementRunner {
    /** Calls a user-defined routine. The result of a set-returning one is the list of its values. */
    @Nullable
    Object callRoutine(Routine routine, SqlType resultType, @Nullable Object[] arguments, Execution execution);

    /** Calls a trigger function, and returns its record or null. */
    @Nullable
    Object callTrigger(TriggerCall call, Execution execution);

    /** Returns the plan of a statement for the current catalog, role and search path of execution. */
    StatementPlan getPlan(String text, List<SqlType> parameterTypes, Execution execution);

    /** As {@link #getPlan}, for a statement of a foreign key, which sees the rows that policies hide. */
    StatementPlan getPlanWithoutPolicies(String text, List<SqlType> parameterTypes, Execution execution);
}
