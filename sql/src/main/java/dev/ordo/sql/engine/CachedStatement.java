package dev.ordo.sql.engine;

import dev.ordo.sql.ExecutionContext;
import dev.ordo.sql.PlannedExecution;
import dev.ordo.sql.PreparedSql;
import dev.ordo.sql.ProcedureProgress;
import dev.ordo.sql.ResultColumn;
import dev.ordo.sql.StatementResult;
import dev.ordo.sql.ast.DdlStatement;
import dev.ordo.sql.ast.DmlStatement;
import dev.ordo.sql.ast.Statement;
import dev.ordo.sql.catalog.Routine;
import dev.ordo.sql.codec.RowOutput;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.executor.Execution;
import dev.ordo.sql.executor.PlanVersion;
import dev.ordo.sql.executor.StatementPlan;
import dev.ordo.sql.executor.plan.DmlPlan;
import dev.ordo.sql.keyspace.KeyValueTransaction;
import dev.ordo.sql.parser.Parser;
import dev.ordo.sql.trace.StatementTrace;
import dev.ordo.sql.type.SqlType;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** A prepared statement: an immutable description, and the most recent plan that any session has used for it. */
final class CachedStatement implements PreparedSql {
    /** A plan, and the statement with that plan's description. */
    private record DescribedPlan(PlanVersion version, CachedStatement statement) {}

    private record Planned(DescribedPlan described, Execution execution) implements PlannedExecution {
        @Override
        public PreparedSql getStatement() {
            return described.statement;
        }

        @Override
        public @Nullable List<Integer> findUsedObjectOids() {
            return described.version.plan() instanceof DmlPlan query
                            && query.isReadOnly()
                            && query.dependencyOids().stream()
                                    .noneMatch(oid -> execution.getCatalog().findObject(oid) instanceof Routine)
                    ? query.dependencyOids()
                    : null;
        }

        @Override
        public void setTrace(StatementTrace trace) {
            execution.trace = trace;
        }

        @Override
        public StatementResult execute(@Nullable Object[] parameters) {
            StatementPlan plan = described.version.plan();
            CachedStatement query = described.statement;
            return plan.mayBeReplanned() && execution.getReplanningRowCount() < Long.MAX_VALUE
                    ? new ReplannedQuery(
                            plan,
                            new ReplannedQuery.Planner(
                                    query.engine.getPlans(),
                                    () -> (DmlStatement)
                                            Parser.parseStatement(query.text).statement(),
                                    query.parameterTypes),
                            parameters,
                            execution)
                    : plan.execute(parameters, execution);
        }

        @Override
        public long writeRows(@Nullable Object[] parameters, RowOutput output) {
            return described.version.plan().writeRows(parameters, execution, output);
        }

        @Override
        public StatementResult openCursor(@Nullable Object[] parameters, KeyValueTransaction reader) {
            return described.version.plan().openCursor(parameters, reader, execution);
        }
    }

    private final SqlEngine engine;
    private final String text;
    private final Statement statement;
    private final List<SqlType> parameterTypes;
    private final @Nullable List<ResultColumn> columns;
    private final boolean isReadOnly;
    private final boolean isSingleRow;
    private final boolean hasInnerLock;
    private final int planningStepCount;
    private final long planBytes;

    /** A larger plan is not retained, because caches and sessions have accounted only for the first. */
    private final long maxPlanBytes;

    /** Shared with the statements that describe later plans, so that none of them retains an outdated plan. */
    private final AtomicReference<@Nullable DescribedPlan> latestPlan;

    CachedStatement(
            SqlEngine engine,
            String text,
            Statement statement,
            List<SqlType> parameterTypes,
            StatementPlan plan,
            Execution execution) {
        this(engine, text, statement, parameterTypes, plan, 2 * plan.estimateHeapBytes(), new AtomicReference<>());
        latestPlan.set(new DescribedPlan(new PlanVersion(plan, execution), this));
    }

    private CachedStatement(
            SqlEngine engine,
            String text,
            Statement statement,
            List<SqlType> parameterTypes,
            StatementPlan plan,
            long maxPlanBytes,
            AtomicReference<@Nullable DescribedPlan> latestPlan) {
        this.engine = engine;
        this.text = text;
        this.statement = statement;
        this.parameterTypes = parameterTypes;
        this.columns = plan.getColumns();
        this.isReadOnly = plan.isReadOnly();
        this.isSingleRow = plan.isSingleRow();
        this.hasInnerLock = plan.hasInnerLock();
        this.planningStepCount = plan.getPlanningStepCount();
        this.planBytes = plan.estimateHeapBytes();
        this.maxPlanBytes = maxPlanBytes;
        this.latestPlan = latestPlan;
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
        return columns != null;
    }

    @Override
    public List<ResultColumn> getColumns() {
        return columns != null ? columns : List.of();
    }

    @Override
    public boolean isReadOnly() {
        return isReadOnly;
    }

    @Override
    public boolean isSingleRow() {
        return isSingleRow;
    }

    @Override
    public boolean hasInnerLock() {
        return hasInnerLock;
    }

    @Override
    public boolean isDdl() {
        return statement instanceof DdlStatement;
    }

    @Override
    public PlannedExecution planExecution(KeyValueTransaction transaction, ExecutionContext context) {
        Execution execution = engine.createExecution(transaction, context);
        ProcedureProgress progress = statement instanceof Statement.Call ? context.findProcedureProgress() : null;
        if (progress == null) {
            return new Planned(getDescribedPlan(execution), execution);
        }
        DescribedPlan plan = progress.start != null && progress.callPlan instanceof DescribedPlan started
                ? getResumedPlan(started, execution)
                : getDescribedPlan(execution);
        progress.callPlan = plan;
        return new Planned(plan, execution);
    }

    /** Prefers the current plan of a suspended CALL, whose result has the current labels of its enums. */
    private DescribedPlan getResumedPlan(DescribedPlan started, Execution execution) {
        try {
            DescribedPlan current = getDescribedPlan(execution);
            return current.version.plan().hasSameColumns(started.version.plan()) ? current : started;
        } catch (SqlException _) {
            return started;
        }
    }

    @Override
    public long getPlanBytes() {
        return planBytes;
    }

    int getPlanningStepCount() {
        return planningStepCount;
    }

    /** Returns the most recent plan if it is valid for execution, else null. */
    @Nullable
    StatementPlan findValidPlan(Execution execution) {
        DescribedPlan current = latestPlan.get();
        return current != null && current.version.isValidFor(execution) ? current.version.plan() : null;
    }

    void discardPlan() {
        latestPlan.set(null);
    }

    StatementPlan getPlan(Execution execution) {
        return getDescribedPlan(execution).version.plan();
    }

    private DescribedPlan getDescribedPlan(Execution execution) {
        DescribedPlan current = latestPlan.get();
        if (current != null && (current.version.isValidFor(execution) || isDdl())) {
            return current;
        }
        StatementPlan plan = engine.getPlans().getPlan(text, parameterTypes, execution);
        DescribedPlan replacement = new DescribedPlan(
                new PlanVersion(plan, execution),
                new CachedStatement(engine, text, statement, parameterTypes, plan, maxPlanBytes, latestPlan));
        if (plan.estimateHeapBytes() <= maxPlanBytes) {
            latestPlan.set(replacement);
        }
        return replacement;
    }
}
