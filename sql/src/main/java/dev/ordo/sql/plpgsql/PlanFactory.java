package dev.ordo.sql.plpgsql;

import dev.ordo.sql.analyzer.Variables;
import dev.ordo.sql.ast.Statement;
import dev.ordo.sql.bound.BoundStatement;
import dev.ordo.sql.executor.Execution;
import dev.ordo.sql.executor.StatementPlan;
import dev.ordo.sql.type.SqlType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Plans the statements inside a routine. */
public interface PlanFactory {
    /** Plans statement for the current catalog, role and search path of execution. */
    StatementPlan plan(
            Statement statement, List<SqlType> parameterTypes, @Nullable Variables variables, Execution execution);

    /** As the other overload, for a statement of a standard body. */
    StatementPlan plan(BoundStatement statement, Execution execution);
}
