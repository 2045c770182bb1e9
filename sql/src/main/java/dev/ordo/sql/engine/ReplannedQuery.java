package dev.ordo.sql.engine;

import static java.util.Objects.requireNonNull;

import dev.ordo.sql.StatementResult;
import dev.ordo.sql.ast.DmlStatement;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.executor.Execution;
import dev.ordo.sql.executor.Operator;
import dev.ordo.sql.executor.RowMonitor;
import dev.ordo.sql.executor.StatementPlan;
import dev.ordo.sql.executor.operator.AdaptiveLookup;
import dev.ordo.sql.executor.operator.AdaptiveOperator;
import dev.ordo.sql.executor.operator.Operators;
import dev.ordo.sql.executor.operator.Sort;
import dev.ordo.sql.executor.operator.TableScan;
import dev.ordo.sql.executor.plan.DmlPlan;
import dev.ordo.sql.planner.optimizer.TableStatistics;
import dev.ordo.sql.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs a client's query with the plan that all sites share. If that reads many rows before its first result, the query is planned
 * again with this site's statistics, and starts over if that plan differs. So short statements neither pay for statistics nor depend on them.
 */
final class ReplannedQuery implements StatementResult.Traced, RowMonitor {
    /** The shared plan may read a row for each this many units of the other plan's cost. If it is about as good, it ends by then. */
    private static final double COST_PER_ROW = 3;

    /** Bounds the rows that are read in vain, as a multiple of {@link Execution#getReplanningRowCount}. */
    private static final int MAX_DELAY_FACTOR = 6;

    /** The same if the shared plan stops at a LIMIT, whose end no estimate foresees, or if the other plan is itself expensive. */
    private static final int MAX_CAUTIOUS_DELAY_FACTOR = 100;

    /** A costlier plan reads its tables many times. */
    private static final double MAX_LINEAR_COST_PER_TABLE_ROW = 16;

    /** A plan is abandoned once it has read this many times its estimate, its tables, or the rows of the previous attempt. */
    private static final double BUDGET_GROWTH = 4;

    /** Plans query anew, without caching it. */
    record Planner(PlanCache plans, Supplier<DmlStatement> query, List<SqlType> parameterTypes) {
        private DmlPlan planQuery(@Nullable Function<Table, TableStatistics> statisticsSource, Execution execution) {
            return plans.createPlanner(parameterTypes, null, execution)
                    .useStatistics(statisticsSource)
                    .planDml(query.get());
        }
    }

    private final StatementPlan sharedPlan;
    private final Planner planner;
    private final @Nullable Object[] parameters;
    private final Execution execution;
    private long chargedRowCount;
    private long rowBudget;

    /** The rows of all tables of the query. The cost of a plan omits its subqueries, which may read them. */
    private long tableRowCount;

    private boolean usesLocalPlan;
    private @Nullable DmlPlan localPlan;

    /** Null before the first row is requested. */
    private @Nullable StatementResult source;

    ReplannedQuery(StatementPlan sharedPlan, Planner planner, @Nullable Object[] parameters, Execution execution) {
        this.sharedPlan = sharedPlan;
        this.planner = planner;
        this.parameters = parameters;
        this.execution = execution;
        this.rowBudget = execution.getReplanningRowCount();
    }

    /** Returns the plan from statistics if that is running, or else null. */
    @Nullable
    DmlPlan findLocalPlan() {
        return usesLocalPlan ? localPlan : null;
    }

    @Override
    public @Nullable Object @Nullable [] nextTracedRow() {
        if (source != null) {
            return source.nextTracedRow();
        }
        for (Execution attempt = execution; ; attempt = prepareRestart()) {
            attempt.rowMonitor = this;
            try {
                source = (usesLocalPlan ? requireNonNull(localPlan) : sharedPlan).execute(parameters, attempt);
                return source.nextTracedRow();
            } catch (AbandonedException e) {
                e.rethrowUnlessFrom(this);
            } finally {
                attempt.rowMonitor = null;
            }
        }
    }

    /** Changes to the other plan. Estimates can be wrong by any factor, so the plans alternate, with growing budgets, until one has a result. */
    private Execution prepareRestart() {
        close();
        usesLocalPlan = !usesLocalPlan;
        rowBudget = usesLocalPlan
                ? (long) (BUDGET_GROWTH
                        * Math.max(requireNonNull(localPlan).cost(), (double) Math.max(tableRowCount, chargedRowCount)))
                : chargedRowCount;
        chargedRowCount = 0;
        execution.denyReplay("a long query that was planned with statistics");
        Execution attempt = execution.createSibling();
        attempt.trace = execution.trace;
        attempt.isOutermostScanTaken = true; // Other sites would not find the condition of this scan.
        return attempt;
    }

    @Override
    public void addRows(int rowCount) {
        chargedRowCount += rowCount;
        if (chargedRowCount > rowBudget && localPlan == null) {
            localPlan = planner.planQuery(this::getStatistics, execution.createSibling());
            rowBudget = computeRestartRowCount(planner.planQuery(null, execution.createSibling()), localPlan);
        }
        if (chargedRowCount > rowBudget) {
            throw new AbandonedException(this);
        }
    }

    private TableStatistics getStatistics(Table table) {
        TableStatistics statistics = planner.plans.statistics.getStatistics(table, execution.createSibling());
        tableRowCount += statistics.rowCount();
        return statistics;
    }

    /** Returns the rows after which shared is abandoned for local, or the largest value if they are alike. */
    private long computeRestartRowCount(DmlPlan shared, DmlPlan local) {
        if (listSteps(shared).equals(listSteps(local))) {
            return Long.MAX_VALUE;
        }
        boolean stopsEarly = shared.root() instanceof Operators.Limit limit
                && !(limit.getInputs().getFirst() instanceof Sort);
        double firstRowCount = (double) execution.getReplanningRowCount();
        if (stopsEarly) {
            return (long) Math.min(local.cost(), MAX_CAUTIOUS_DELAY_FACTOR * firstRowCount);
        }
        boolean isLinear = local.cost() <= MAX_LINEAR_COST_PER_TABLE_ROW * tableRowCount;
        return (long) Math.min(
                local.cost() / COST_PER_ROW, (isLinear ? MAX_DELAY_FACTOR : MAX_CAUTIOUS_DELAY_FACTOR) * firstRowCount);
    }

    /** Returns the operators of plan, without the alternatives of adaptive ones. */
    private static List<String> listSteps(DmlPlan plan) {
        List<String> steps = new ArrayList<>();
        addSteps(plan.root(), steps);
        plan.subqueries().forEach(subquery -> addSteps(subquery.getInput(), steps));
        return steps;
    }

    private static void addSteps(Operator operator, List<String> steps) {
        if (operator instanceof AdaptiveOperator || operator instanceof AdaptiveLookup) {
            addSteps(operator.getInputs().getFirst(), steps);
        } else {
            steps.add(
                    operator instanceof TableScan
                            ? operator.describe()
                            : operator.getClass().getName());
            operator.getInputs().forEach(input -> addSteps(input, steps));
        }
    }

    @Override
    public long getRowCount() {
        return source == null ? 0 : source.getRowCount();
    }

    @Override
    public String getCommandTag() {
        return "SELECT " + getRowCount();
    }

    @Override
    public void close() {
        if (source != null) {
            source.close();
        }
    }
}
