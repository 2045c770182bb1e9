package dev.ordo.sql.planner;

import dev.ordo.sql.ResultColumn;
import dev.ordo.sql.RowInserter;
import dev.ordo.sql.analyzer.AnalysisContext;
import dev.ordo.sql.analyzer.Analyzer;
import dev.ordo.sql.analyzer.Dialect;
import dev.ordo.sql.analyzer.TargetTables;
import dev.ordo.sql.analyzer.Variables;
import dev.ordo.sql.ast.DdlStatement.TriggerEvent;
import dev.ordo.sql.ast.DdlStatement.TriggerTiming;
import dev.ordo.sql.ast.DmlStatement;
import dev.ordo.sql.ast.Expression;
import dev.ordo.sql.ast.FromItem;
import dev.ordo.sql.ast.QualifiedName;
import dev.ordo.sql.ast.Query;
import dev.ordo.sql.ast.SelectItem;
import dev.ordo.sql.ast.SessionStatement;
import dev.ordo.sql.ast.Statement;
import dev.ordo.sql.bound.BoundExpression;
import dev.ordo.sql.bound.BoundQuery;
import dev.ordo.sql.bound.BoundStatement;
import dev.ordo.sql.catalog.AccessControl;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Column;
import dev.ordo.sql.catalog.Materialization;
import dev.ordo.sql.catalog.Partitions;
import dev.ordo.sql.catalog.Privilege;
import dev.ordo.sql.catalog.Relation;
import dev.ordo.sql.catalog.Routine;
import dev.ordo.sql.catalog.Sequence;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.catalog.View;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.executor.Execution;
import dev.ordo.sql.executor.Operator;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.executor.expression.ProcedureCall;
import dev.ordo.sql.executor.operator.ResultEncoder;
import dev.ordo.sql.executor.partition.PartitionTree;
import dev.ordo.sql.executor.plan.DmlPlan;
import dev.ordo.sql.executor.plan.ReplayProfile;
import dev.ordo.sql.executor.table.CopyInserter;
import dev.ordo.sql.executor.table.TableWriter;
import dev.ordo.sql.planner.optimizer.LogicalPlan;
import dev.ordo.sql.planner.optimizer.NamedValue;
import dev.ordo.sql.planner.optimizer.PhysicalPlan;
import dev.ordo.sql.planner.optimizer.PhysicalPlanner;
import dev.ordo.sql.planner.optimizer.ScalarFactory;
import dev.ordo.sql.planner.optimizer.TableStatistics;
import dev.ordo.sql.replay.PlanningBudget;
import dev.ordo.sql.type.CastContext;
import dev.ordo.sql.type.SqlType;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Takes one statement through the analyzer, the rewriter and the compilers. An instance serves one statement. */
public final class StatementPlanner {
    /** A query of one table with a lower cost reads a few keys. */
    private static final double MIN_REPLANNED_COST = 10;

    private final AccessControl access;
    private final List<String> searchPath;
    private final PlanningBudget analysisBudget;
    private final Analyzer analyzer;
    private final CompilerContext context;
    private final boolean isTopLevel;

    /**
     * @param parameterTypes the type of each parameter, or unknown where it is to be inferred
     * @param variables null outside a routine
     */
    public StatementPlanner(
            Environment environment, Execution execution, List<SqlType> parameterTypes, @Nullable Variables variables) {
        Catalog catalog = environment.getCatalog();
        this.isTopLevel = execution.getDepth() == 0;
        this.access = new AccessControl(catalog, catalog.getRole(execution.getRoleName()))
                .withSchemasOf(execution.getSchemaRoleOid());
        this.searchPath = execution.getExpandedSearchPath();
        this.context = new CompilerContext(environment, access, execution::reserveWorkingMemory);
        parameterTypes.forEach(
                type -> context.dependencies.addObject(type.scalarType().oid()));
        this.analysisBudget = new PlanningBudget(environment.isReplay(), execution::reserveWorkingMemory);
        this.analyzer = new Analyzer(
                new AnalysisContext(
                        catalog,
                        environment.getFunctions(),
                        environment.getSiteObjects(),
                        access,
                        searchPath,
                        Dialect.ofBody(variables == null ? null : variables.findCalledRoutine()),
                        null),
                parameterTypes,
                variables,
                analysisBudget);
    }

    /** Omits the checks of the privileges on relations and routines. The plan must then never run. */
    public StatementPlanner omitObjectPrivileges() {
        context.access = null;
        return this;
    }

    /** Makes the statement a referential action, to which no policy applies. */
    public StatementPlanner omitPolicies() {
        context.isReferentialAction = true;
        return this;
    }

    /** Unless source is null, makes the plan depend on its statistics. It must then be neither cached nor replayed. */
    public StatementPlanner useStatistics(@Nullable Function<Table, TableStatistics> source) {
        context.statisticsSource = source;
        return this;
    }

    /** Only analyzes statement, and returns the parameter types that its uses determine. */
    public List<SqlType> inferParameterTypes(Statement statement) {
        switch (statement) {
            case DmlStatement dml -> analyzer.analyzeStatement(dml);
            case Statement.Explain explain -> analyzer.analyzeStatement(explain.statement());
            case Statement.Call call -> analyzer.analyzeCall(call);
            case SessionStatement.DeclareCursor cursor ->
                inferParameterTypes(cursor.query().statement());
            default -> {}
        }
        return analyzer.getParameterTypes();
    }

    public List<SqlType> getParameterTypes() {
        return analyzer.getParameterTypes();
    }

    /** Returns whether the planned statement could have another plan with literals in place of its parameters. */
    public boolean dependsOnLiterals() {
        return analyzer.dependsOnLiterals() || context.dependsOnLiterals;
    }

    /** Returns whether the statement comes from a client rather than from a routine. */
    public boolean isTopLevel() {
        return isTopLevel;
    }

    public DmlPlan planDml(DmlStatement statement) {
        return planDml(analyzer.analyzeStatement(statement));
    }

    /** Plans a statement that has been analyzed, possibly under an earlier catalog. */
    public DmlPlan planDml(BoundStatement statement) {
        CompiledQuery query = compile(statement);
        String tagPrefix = switch (statement) {
            case BoundQuery _ -> "SELECT ";
            case BoundStatement.Insert _ -> "INSERT 0 ";
            case BoundStatement.Update _ -> "UPDATE ";
            case BoundStatement.Delete _ -> "DELETE ";
            case BoundStatement.Merge _ -> "MERGE ";
        };
        return createPlan(
                query, statement instanceof BoundQuery || !query.columns().isEmpty(), tagPrefix);
    }

    /** Checks that query can be planned, and returns its result columns. */
    public List<ResultColumn> describeQuery(BoundQuery query) {
        context.checksDefinitions = false; // The query is not run, and a restore grants privileges last.
        return compile(query).columns().stream().map(NamedValue::toResultColumn).toList();
    }

    private CompiledQuery compile(BoundStatement statement) {
        return context.queries.compile(rewrite(statement), RangeScope.EMPTY, QueryPosition.OUTERMOST);
    }

    private <T> T rewrite(T tree) {
        return context.expandViews(tree, analysisBudget);
    }

    /** Plans the query of COPY TO for a table. */
    public DmlPlan planCopyOut(QualifiedName tableName, List<String> columnNames) {
        Relation relation = context.catalog.getRelation(tableName, searchPath);
        if (relation instanceof View
                || relation instanceof Sequence
                || Materialization.find(relation) != null
                || (relation instanceof Table table && table.isPartitioned())) {
            throw SqlException.format(
                            SqlState.WRONG_OBJECT_TYPE,
                            "cannot copy from %s \"%s\"",
                            relation instanceof Table table && table.isPartitioned()
                                    ? "partitioned table"
                                    : AccessControl.describeKind(relation),
                            tableName)
                    .withHint("Use COPY (SELECT ...) TO.");
        }
        List<SelectItem> items = TargetTables.getCopyColumns(relation, columnNames).stream()
                .map(column -> new SelectItem(Expression.ColumnReference.of(column.name()), null))
                .toList();
        context.budget.denyReplay("COPY");
        return planDml(Query.of(new Query.Select(
                false,
                List.of(),
                items,
                List.of(new FromItem.Relation(tableName, null)),
                null,
                List.of(),
                null,
                List.of())));
    }

    /** Plans query, which has a locking clause, with the {@link dev.ordo.sql.executor.expression.RowVersions} of its locked rows as a further column. */
    public DmlPlan planLockingCursor(Query query) {
        context.budget.denyReplay("a cursor with a locking clause");
        context.isLockingCursor = true;
        return planDml(query);
    }

    /** Plans CALL. Its result is one row of the output parameters, if there are any. */
    public DmlPlan planCall(Statement.Call statement) {
        BoundExpression.RoutineCall call = rewrite(analyzer.analyzeCall(statement));
        Scalar result = new CallCompiler(new ExpressionCompiler(context, RangeScope.EMPTY))
                .compileInvocation(call)
                .toCall();
        List<Routine.Parameter> outputs =
                context.catalog.getObject(call.routineOid(), Routine.class).getOutputParameters();
        String name = outputs.size() == 1
                ? Objects.requireNonNullElse(outputs.getFirst().name(), "column1")
                : "result";
        CompiledQuery query = new CompiledQuery(
                        LogicalPlan.Planned.SINGLE_ROW, List.of(new NamedValue(name, new ProcedureCall(result))))
                .project(context);
        List<NamedValue> columns = outputs.size() > 1
                ? ScalarFactory.expandRecord(query.getValues().getFirst())
                : query.columns();
        context.isWriting = true;
        return createPlan(new CompiledQuery(query.source(), columns), !outputs.isEmpty(), "CALL");
    }

    private DmlPlan createPlan(CompiledQuery query, boolean returnsRows, String tagPrefix) {
        PhysicalPlan plan = context.planner.plan(query.source());

        DmlPlan.Effect effect = context.needsSnapshot
                        || (context.callsVolatileRoutine && context.tableScanCount + context.stableCallCount > 0)
                ? DmlPlan.Effect.INTERLEAVED_WRITE
                : context.isWriting || context.callsVolatileRoutine ? DmlPlan.Effect.WRITE : DmlPlan.Effect.NONE;
        Scalar[] outputs = PhysicalPlanner.toArray(query.getValues());
        List<ResultColumn> columns = returnsRows
                ? query.columns().stream().map(NamedValue::toResultColumn).toList()
                : null;
        return new DmlPlan(
                plan.operator(),
                outputs,
                columns,
                tagPrefix,
                effect,
                context.isModifying,
                !context.changesRowsWithoutJoin || context.hasModifyingCommonTable,
                plan.isSingleRow(),
                context.hasInnerLock,
                plan.cost(),
                effect == DmlPlan.Effect.NONE && mayBeReplanned(plan),
                context.budget.getSlotCount(),
                context.budget.getPeakDepth(),
                List.copyOf(context.subqueries),
                context.dependencies.listOids(),
                createReplayProfile(plan.operator()),
                context.budget.finish(),
                effect == DmlPlan.Effect.NONE && columns != null
                        ? new ResultEncoder(plan.operator(), outputs, columns, context.budget.getSlotCount())
                        : null);
    }

    /** Returns whether the query with plan may be long, can start over, and has only tables that can have statistics. */
    private boolean mayBeReplanned(PhysicalPlan plan) {
        return (plan.cost() >= MIN_REPLANNED_COST || context.tableScanCount > 1)
                && context.tableScanCount > 0
                && context.volatileCount == 0
                && !context.callsRoutine
                && !context.locksRows
                && context.dependencies.listOids().stream()
                        .noneMatch(oid -> context.catalog.findObject(oid) instanceof Table table
                                && (table.isPartitioned() || table.rowSecurity() != null));
    }

    /** The cost of a step covers both the analysis and the compilation of a node, so the larger count applies. */
    private ReplayProfile createReplayProfile(Operator root) {
        String deniedConstruct = context.budget.getDeniedConstruct() != null
                ? context.budget.getDeniedConstruct()
                : analysisBudget.getDeniedConstruct();
        return new ReplayProfile(
                Math.max(analysisBudget.getStepCount(), context.budget.getStepCount()),
                deniedConstruct != null ? deniedConstruct : ReplayProfile.findDeniedOperator(root, context.subqueries));
    }

    /** Opens an inserter for columnNames of a table, or for all columns that are not generated if the list is empty. */
    public RowInserter openInserter(
            QualifiedName tableName, List<String> columnNames, RowInserter.Scope scope, Execution execution) {
        return openInserter(
                TargetTables.getTable(context.catalog.getRelation(tableName, searchPath), tableName),
                columnNames,
                scope,
                execution);
    }

    /** As the other overload, for a table whose storage may differ from the catalog's. */
    public RowInserter openInserter(
            Table definition, List<String> columnNames, RowInserter.Scope scope, Execution execution) {
        Table table = TargetTables.isRestoring(definition, access, searchPath)
                ? TargetTables.omitGenerations(
                        definition,
                        definition.columns().stream()
                                .filter(column -> column.generation() != null
                                        && columnNames.contains(column.name())
                                        && (column.mayHaveOtherValues() || execution.isRestoringDump()))
                                .map(Column::name)
                                .toList())
                : definition;
        access.checkPrivilege(table, Privilege.INSERT);
        if (access.isSubjectToPolicies(table)) {
            throw SqlException.unsupported("COPY FROM with row-level security")
                    .withHint("Use INSERT statements instead.");
        }
        List<Column> columns = TargetTables.getCopyColumns(table, columnNames);
        List<Scalar> values = new ArrayList<>();
        for (Column column : table.columns()) {
            int index = columns.indexOf(column);
            values.add(
                    index < 0
                            ? context.compileDefault(table, column)
                            : context.scalars.createCast(
                                    new Scalar.Slot(column.type().withoutModifier(), index, column.name()),
                                    column.type(),
                                    CastContext.ASSIGNMENT));
        }
        TableWriter writer = scope != RowInserter.Scope.OWN_TABLE && table.equals(definition)
                ? context.environment.getWriter(table)
                : TableCompiler.compileWriter(
                        context.environment, definition, table, scope != RowInserter.Scope.OWN_TABLE);
        context.dependencies.addObject(table.oid());
        execution.reportObjectUse(context.dependencies.listOids());
        return new CopyInserter(
                writer,
                columns,
                PhysicalPlanner.toArray(values),
                context.callsVolatileRoutine || context.stableCallCount > 0,
                scope == RowInserter.Scope.ALL ? writer.selectTriggers(TriggerEvent.INSERT, Set.of()) : null,
                table.isPartitioned() ? createRouter(definition, scope, execution) : null,
                scope == RowInserter.Scope.ALL,
                needsCopySnapshot(definition),
                execution);
    }

    /** Returns whether a STABLE routine could see the rows of a COPY into table, or what its triggers and volatile defaults write. */
    private boolean needsCopySnapshot(Table table) {
        return switch (context.environment.getStableConditions(table, StableConditions.Scope.DEFAULTS)) {
            case NONE -> false;
            case READ_OTHER_TABLES ->
                context.callsVolatileRoutine
                        || Partitions.listTree(context.catalog, table).stream()
                                .flatMap(member -> member.triggers().stream())
                                .anyMatch(trigger -> trigger.isEnabled() && trigger.timing() == TriggerTiming.BEFORE);
            case MAY_READ_TARGET -> true;
        };
    }

    private Function<@Nullable Object[], TableWriter> createRouter(
            Table table, RowInserter.Scope scope, Execution execution) {
        Environment environment = context.environment;
        PartitionTree tree = environment.getPartitionTree(table);
        IdentityHashMap<Table, TableWriter> writers = new IdentityHashMap<>();
        return row -> writers.computeIfAbsent(
                tree.routeRow(row, execution),
                leaf -> scope == RowInserter.Scope.OWN_TABLE
                        ? TableCompiler.compileWriter(environment, leaf, false)
                        : environment.getWriter(leaf));
    }
}
