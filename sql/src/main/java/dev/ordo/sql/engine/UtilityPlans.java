package dev.ordo.sql.engine;

import dev.ordo.sql.ResultColumn;
import dev.ordo.sql.SiteObjects;
import dev.ordo.sql.StatementResult;
import dev.ordo.sql.ast.DdlStatement;
import dev.ordo.sql.ast.SessionStatement;
import dev.ordo.sql.catalog.CatalogEditor;
import dev.ordo.sql.ddl.DdlExecutor;
import dev.ordo.sql.executor.CompletedResult;
import dev.ordo.sql.executor.Execution;
import dev.ordo.sql.executor.StatementPlan;
import dev.ordo.sql.executor.plan.DmlPlan;
import dev.ordo.sql.parser.Identifiers;
import dev.ordo.sql.plpgsql.CompiledRoutine;
import dev.ordo.sql.type.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The plans of the statements that have no operators of their own. */
final class UtilityPlans {
    private UtilityPlans() {}

    /** A statement that may write and has no result set. */
    interface Command extends StatementPlan {
        @Override
        default @Nullable List<ResultColumn> getColumns() {
            return null;
        }

        @Override
        default boolean isReadOnly() {
            return false;
        }
    }

    record Ddl(DdlStatement statement, String text, SqlEngine engine) implements Command {
        /** An online index build shrinks its steps where they conflict, but passes a hot row only through replay. */
        private static final int MAX_REPLAYED_STEP_ROW_COUNT = 16;

        /** Covers the binding of the new members, and the unrecorded reads of their validation. */
        private static final long STEP_COST = 5_000_000;

        Ddl(DdlStatement statement, SqlEngine engine) {
            this(statement, "", engine);
        }

        @Override
        public StatementPlan withSourceText(String sourceText) {
            return new Ddl(statement, sourceText, engine);
        }

        @Override
        public StatementResult execute(@Nullable Object[] parameters, Execution execution) {
            if (statement instanceof DdlStatement.AdvanceSchemaChange step
                    && step.rowCount() <= MAX_REPLAYED_STEP_ROW_COUNT) {
                execution.chargeCost(STEP_COST);
            } else {
                execution.denyReplay("DDL");
            }
            if (execution.getDepth() > 0) {
                execution.reportRoutineDdl(text);
            }
            execution.checkWriteAllowed("DDL");
            execution.prepareCatalogChange();
            execution.beginCatalogChange(CatalogEditor.ANY_OID);
            String tag = DdlExecutor.execute(
                    statement,
                    text,
                    execution.getCatalog(),
                    execution.getTransaction(),
                    execution,
                    new DdlServices(engine, execution));
            execution.reloadCatalog();
            return new CompletedResult(tag);
        }
    }

    record Do(String body, PlanCache plans) implements Command {
        @Override
        public StatementResult execute(@Nullable Object[] parameters, Execution execution) {
            CompiledRoutine.runBlock(body, plans, execution);
            return new CompletedResult("DO");
        }
    }

    /** A command in a routine that changes only the state of the session. */
    interface SessionCommand extends Command {
        @Override
        default boolean isReadOnly() {
            return true;
        }
    }

    record SetVariable(SessionStatement.SetVariable statement) implements SessionCommand {
        @Override
        public StatementResult execute(@Nullable Object[] parameters, Execution execution) {
            execution.checkWriteAllowed("SET");
            execution.callSiteFunction(
                    SiteObjects.SET_CONFIG,
                    new Object[] {statement.name(), Identifiers.formatSettingValue(statement), statement.isLocal()});
            return new CompletedResult("SET");
        }
    }

    record SetConstraints(SessionStatement.SetConstraints statement, SqlEngine engine) implements SessionCommand {
        @Override
        public StatementResult execute(@Nullable Object[] parameters, Execution execution) {
            if (!statement.isDeferred()) {
                execution.denyReplay("SET CONSTRAINTS ... IMMEDIATE");
            }
            execution.checkWriteAllowed("SET CONSTRAINTS");
            engine.setConstraintMode(statement, execution.getTransaction(), execution);
            return new CompletedResult("SET CONSTRAINTS");
        }
    }

    record Explain(DmlPlan plan, boolean isAnalyze, ReplannedQuery.@Nullable Planner replanner)
            implements StatementPlan {
        @Override
        public List<ResultColumn> getColumns() {
            return List.of(new ResultColumn("QUERY PLAN", Types.TEXT));
        }

        @Override
        public boolean isReadOnly() {
            return !isAnalyze || plan.isReadOnly();
        }

        @Override
        public long estimateHeapBytes() {
            return plan.estimateHeapBytes();
        }

        @Override
        public StatementResult execute(@Nullable Object[] parameters, Execution execution) {
            execution.denyReplay("EXPLAIN");
            execution.reportObjectUse(plan.dependencyOids());
            List<String> lines = plan.describe();
            if (isAnalyze) {
                long startMicros = execution.getClockTimestamp();
                try (StatementResult result = replanner != null && plan.mayBeReplanned()
                        ? new ReplannedQuery(plan, replanner, parameters, execution)
                        : plan.execute(parameters, execution)) {
                    while (result.nextRow() != null) {
                        execution.chargeRows(1);
                    }
                    DmlPlan localPlan = result instanceof ReplannedQuery query ? query.findLocalPlan() : null;
                    if (localPlan != null) {
                        lines = localPlan.describe();
                        lines.add("Planned again with statistics");
                    }
                    lines.add("Rows: " + result.getRowCount());
                }
                lines.add(String.format(
                        Locale.ROOT,
                        "Execution Time: %.3f ms",
                        (execution.getClockTimestamp() - startMicros) / 1000.0));
            }
            List<@Nullable Object[]> rows = new ArrayList<>();
            lines.forEach(line -> rows.add(new @Nullable Object[] {line}));
            return new CompletedResult("EXPLAIN", rows.size(), rows);
        }
    }
}
