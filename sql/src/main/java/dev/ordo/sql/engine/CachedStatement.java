package dev.ordo.sql.engine;

import dev.ordo.sql.ExecutionContext;
import dev.ordo.sql.PreparedSql;
import dev.ordo.sql.ResultColumn;
import dev.ordo.sql.StatementResult;
import dev.ordo.sql.ast.DdlStatement;
import dev.ordo.sql.ast.Statement;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.executor.Execution;
import dev.ordo.sql.executor.PlanVersion;
import dev.ordo.sql.executor.StatementPlan;
import dev.ordo.sql.keyspace.KeyValueTransaction;
import dev.ordo.sql.type.SqlType;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A prepared statement with its most recent plan. */
final class CachedStatement implements PreparedSql {
    private final SqlEngine engine;
    private final String text;
    private final Statement statement;
    private final List<SqlType> parameterTypes;
    private volatile PlanVersion version;

    CachedStatement(
            SqlEngine engine,
            String text,
            Statement statement,
            List<SqlType> parameterTypes,
            StatementPlan plan,
            Execution execution) {
        this.engine = engine;
        this.text = text;
        this.statement = statement;
        this.parameterTypes = parameterTypes;
        this.version = new PlanVersion(plan, execution);
    }

    @Override
    public String getText() {
        return text;
    }

    @Override
    public Statement getStatement() {
        return statement;
    }

    @Override
    public List<SqlType> getParameterTypes() {
        return parameterTypes;
    }

    @Override
    public boolean returnsRows() {
        return version.plan().getColumns() != null;
    }

    @Override
    public List<ResultColumn> getColumns() {
        return getColumns(version);
    }

    private static List<ResultColumn> getColumns(PlanVersion version) {
        return Objects.requireNonNullElse(version.plan().getColumns(), List.of());
    }

    @Override
    public boolean isReadOnly() {
        return version.plan().isReadOnly();
    }

    @Override
    public boolean isDdl() {
        return statement instanceof DdlStatement;
    }

    @Override
    public StatementResult execute(
            @Nullable Object[] parameters, KeyValueTransaction transaction, ExecutionContext context) {
        Execution execution = engine.createExecution(transaction, context);
        return getPlan(execution).execute(parameters, execution);
    }

    int getPlanningStepCount() {
        return version.plan().getPlanningStepCount();
    }

    /** Returns the most recent plan if it is valid for execution, else null. */
    @Nullable
    StatementPlan findValidPlan(Execution execution) {
        PlanVersion current = version;
        return current.isValidFor(execution) ? current.plan() : null;
    }

    StatementPlan getPlan(Execution execution) {
        PlanVersion current = version;
        if (current.isValidFor(execution) || isDdl()) {
            return current.plan();
        }
        StatementPlan plan = engine.getPlans().getPlan(text, parameterTypes, execution);
        PlanVersion replacement = new PlanVersion(plan, execution);
        if (!getTypeOids(replacement).equals(getTypeOids(current))) {
            throw new SqlException(SqlState.FEATURE_NOT_SUPPORTED, "cached plan must not change result type");
        }
        version = replacement;
        return plan;
    }

    private static List<Integer> getTypeOids(PlanVersion version) {
        return getColumns(version).stream().map(column -> column.type().oid()).toList();
    }
}
