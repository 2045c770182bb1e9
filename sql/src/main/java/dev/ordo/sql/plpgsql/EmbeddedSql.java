package dev.ordo.sql.plpgsql;

import dev.ordo.sql.analyzer.Variables;
import dev.ordo.sql.ast.Statement;
import dev.ordo.sql.bound.BoundExpression;
import dev.ordo.sql.bound.BoundStatement;
import dev.ordo.sql.catalog.Routine;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.executor.Execution;
import dev.ordo.sql.executor.PlanVersion;
import dev.ordo.sql.executor.ProcedureCalls;
import dev.ordo.sql.executor.StatementPlan;
import dev.ordo.sql.executor.plan.DmlPlan;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.Types;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement or an expression in a routine, with its most recent plan. */
final class EmbeddedSql {
    private static final long LOOKUP_COST = 200;
    private static final long VARIABLE_COST = 10;

    private record CachedPlan(
            PlanVersion version,
            List<SqlType> variableTypes,
            @Nullable SqlType rowType) {}

    /** A suspended call keeps the plan that has started it, since its name may denote another procedure by now, or none. */
    private record StartedCall(CachedPlan plan, ProcedureCalls.Continuation rest)
            implements ProcedureCalls.Continuation {
        @Override
        public @Nullable Object resumeCall(Execution execution) {
            return rest.resumeCall(execution);
        }
    }

    /** A {@link Statement}, or the {@link BoundStatement} of a standard body. */
    private final Object statement;

    private final String text;
    private final Compilation compilation;
    private final @Nullable Variable lastVariable;
    private final Object planningKey;
    private volatile @Nullable CachedPlan cachedPlan;

    EmbeddedSql(
            Object statement,
            String text,
            Compilation compilation,
            @Nullable Variable lastVariable,
            Object planningKey) {
        this.planningKey = planningKey;
        this.statement = statement;
        this.text = text;
        this.compilation = compilation;
        this.lastVariable = lastVariable;
    }

    Statement getStatement() {
        return (Statement) statement;
    }

    /** Runs the statement and keeps up to maxRowCount of its rows. */
    QueryRows run(Activation activation, long maxRowCount) {
        CachedPlan cached = activation.execution.getProcedureCalls().suspendedCall instanceof StartedCall started
                ? getResumedPlan(started.plan, activation)
                : getPlan(activation);
        try {
            return QueryRows.collect(
                    cached.version.plan(), cached.rowType, activation.values, maxRowCount, false, activation.execution);
        } catch (TransactionEnd end) {
            throw end.wrapCall(call -> new StartedCall(cached, call));
        }
    }

    /** Prefers the current plan, whose result has the current labels of its enums. */
    private CachedPlan getResumedPlan(CachedPlan started, Activation activation) {
        try {
            CachedPlan current = getPlan(activation);
            return current.version.plan().hasSameColumns(started.version.plan()) ? current : started;
        } catch (SqlException _) {
            return started;
        }
    }

    /** Evaluates an expression, which is a query of one column and at most one row. */
    TypedValue evaluate(Activation activation) {
        CachedPlan cached = getPlan(activation);
        if (cached.version.plan() instanceof DmlPlan plan && plan.isSimpleExpression()) {
            return new TypedValue(
                    plan.outputs()[0].getType(), plan.evaluateExpression(activation.values, activation.execution));
        }
        QueryRows result = run(activation, 2);
        if (result.getRow(0).type().fields().size() != 1) {
            throw new SqlException(SqlState.SYNTAX_ERROR, "an expression must return one column");
        }
        if (result.rows().size() > 1) {
            throw new SqlException(SqlState.CARDINALITY_VIOLATION, "query returned more than one row");
        }
        return result.getRow(0).getField(0);
    }

    @Nullable
    Object evaluateAs(SqlType type, Activation activation) {
        return evaluate(activation).convert(type, activation.execution);
    }

    boolean isTrue(Activation activation) {
        return Boolean.TRUE.equals(evaluateAs(Types.BOOL, activation));
    }

    private CachedPlan getPlan(Activation activation) {
        if (!activation.execution.isReplay()) {
            activation.rowVariables.refreshTypes();
            return loadPlan(activation);
        }
        List<SqlType> variant = compilation.hasDynamicRecord ? activation.types : List.of();
        activation.execution.chargeCost(LOOKUP_COST + VARIABLE_COST * variant.size());
        return activation.execution.chargePlanning(
                planningKey,
                variant,
                0,
                () -> loadPlan(activation),
                cached -> cached.version.plan().getPlanningStepCount());
    }

    private CachedPlan loadPlan(Activation activation) {
        CachedPlan cached = cachedPlan;
        List<SqlType> types = activation.types;
        if (cached == null || !cached.version.isValidFor(activation.execution) || !cached.variableTypes.equals(types)) {
            StatementPlan plan = createPlan(types, activation.execution);
            cached = new CachedPlan(new PlanVersion(plan, activation.execution), types, QueryRows.createRowType(plan));
            cachedPlan = cached;
        }
        return cached;
    }

    private StatementPlan createPlan(List<SqlType> types, Execution execution) {
        return statement instanceof BoundStatement bound
                ? compilation.planFactory.plan(bound, execution)
                : compilation
                        .planFactory
                        .plan(getStatement(), types, new VisibleVariables(types), execution)
                        .withSourceText(text);
    }

    private final class VisibleVariables implements Variables {
        private final List<SqlType> types;

        VisibleVariables(List<SqlType> types) {
            this.types = types;
        }

        @Override
        public @Nullable BoundExpression findVariable(@Nullable String qualifier, String name) {
            Variable variable = Variable.find(lastVariable, qualifier, name);
            if (variable != null) {
                return new BoundExpression.Parameter(variable.index(), types.get(variable.index()));
            }
            return findField(qualifier, name);
        }

        @Override
        public boolean isZeroBased(int index) {
            return compilation.triggerVariables != null && compilation.triggerVariables.isArgumentArray(index);
        }

        @Override
        public @Nullable Routine findCalledRoutine() {
            return compilation.routine;
        }

        @Override
        public Precedence getPrecedence() {
            return compilation.precedence;
        }
    }
}
