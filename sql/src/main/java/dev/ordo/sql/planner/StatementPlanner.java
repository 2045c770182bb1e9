package dev.ordo.sql.planner;

import dev.ordo.sql.DdlSupport;
import dev.ordo.sql.ResolvedNames;
import dev.ordo.sql.ResultColumn;
import dev.ordo.sql.RowInserter;
import dev.ordo.sql.ast.DdlStatement.TriggerEvent;
import dev.ordo.sql.ast.DmlStatement;
import dev.ordo.sql.ast.Expression;
import dev.ordo.sql.ast.FromItem;
import dev.ordo.sql.ast.QualifiedName;
import dev.ordo.sql.ast.Query;
import dev.ordo.sql.ast.SelectItem;
import dev.ordo.sql.ast.Statement;
import dev.ordo.sql.catalog.AccessControl;
import dev.ordo.sql.catalog.Column;
import dev.ordo.sql.catalog.Privilege;
import dev.ordo.sql.catalog.Relation;
import dev.ordo.sql.catalog.Routine;
import dev.ordo.sql.catalog.Sequence;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.catalog.View;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.executor.Execution;
import dev.ordo.sql.executor.Operator;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.executor.expression.Call;
import dev.ordo.sql.executor.expression.RoutineBody;
import dev.ordo.sql.executor.plan.DmlPlan;
import dev.ordo.sql.executor.table.CopyInserter;
import dev.ordo.sql.executor.table.TableWriter;
import dev.ordo.sql.planner.optimizer.LogicalPlan;
import dev.ordo.sql.planner.optimizer.NamedValue;
import dev.ordo.sql.planner.optimizer.PhysicalPlan;
import dev.ordo.sql.planner.optimizer.PhysicalPlanner;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.ValueContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Plans one statement. An instance serves one call. */
public final class StatementPlanner {
    private final Binder binder;
    private final boolean isTopLevel;

    /**
     * @param parameterTypes the type of each parameter, or unknown where it is to be inferred
     * @param variables null outside a routine
     */
    public StatementPlanner(
            Environment environment, Execution execution, List<SqlType> parameterTypes, @Nullable Variables variables) {
        this.isTopLevel = execution.getDepth() == 0;
        this.binder = new Binder(
                environment,
                environment.getCatalog().getRole(execution.getRoleName()),
                execution.getExpandedSearchPath(),
                parameterTypes,
                variables);
        binder.memoryReservation = execution::reserveWorkingMemory;
        binder.verifiedIndexes = environment.isReplay() ? null : new VerifiedIndexes(environment, execution);
        if (execution.skipsSchemas() && !environment.isReplay()) {
            binder.denyReplayBefore(ValueContext.CORRECTED_CLUSTER_VERSION, Execution.SKIPPED_SCHEMA);
        }
    }

    /** Omits the checks of the privileges on relations and routines. The plan must then never run. */
    public StatementPlanner omitObjectPrivileges() {
        binder.access = new AccessControl(binder.catalog, binder.access.getRole(), false);
        return this;
    }

    /** Returns the parameter types as the planned statement has determined them. */
    public List<SqlType> getParameterTypes() {
        return List.copyOf(binder.parameterTypes);
    }

    /** Returns whether the planned statement could have a better plan with literals in place of its parameters. */
    public boolean dependsOnLiterals() {
        return binder.dependsOnLiterals;
    }

    public DmlPlan planDml(DmlStatement statement) {
        Routine routine = binder.variables == null ? null : binder.variables.findCalledRoutine();
        if (routine != null && routine.mayHaveUnmarkedBody()) {
            new UnmarkedBodyCheck(binder, routine).checkNames(statement);
        }
        binder.outermostStatement = statement;
        BoundQuery query = binder.queries.bindStatement(statement, Scope.EMPTY, true);
        String tagPrefix = switch (statement) {
            case Query _ -> "SELECT ";
            case DmlStatement.Insert _ -> "INSERT 0 ";
            case DmlStatement.Update _ -> "UPDATE ";
            case DmlStatement.Delete _ -> "DELETE ";
        };
        return createPlan(query, statement instanceof Query || !query.columns().isEmpty(), tagPrefix);
    }

    /** Returns whether the statement comes from a client rather than from a routine. */
    public boolean isTopLevel() {
        return isTopLevel;
    }

    /** Plans the query of COPY TO for a table. */
    public DmlPlan planCopyOut(QualifiedName tableName, List<String> columnNames) {
        Relation relation = binder.catalog.getRelation(tableName, binder.searchPath);
        if (relation instanceof View || relation instanceof Sequence) {
            throw Binder.createError(
                            SqlState.WRONG_OBJECT_TYPE,
                            "cannot copy from %s \"%s\"",
                            AccessControl.describeKind(relation),
                            tableName)
                    .withHint("Use COPY (SELECT ...) TO.");
        }
        List<SelectItem> items = getCopyColumns(relation, columnNames).stream()
                .map(column -> new SelectItem(Expression.ColumnReference.of(column.name()), null))
                .toList();
        binder.denyReplay("COPY");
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

    /** Returns the columns called columnNames, or all that are not generated if the list is empty. */
    private static List<Column> getCopyColumns(Relation relation, List<String> columnNames) {
        List<Column> columns = ModificationBinder.getColumns(relation, columnNames);
        for (Column column : columns) {
            if (column.generation() != null) {
                throw Binder.createError(
                        SqlState.INVALID_COLUMN_REFERENCE, "column \"%s\" is a generated column", column.name());
            }
        }
        return !columns.isEmpty()
                ? columns
                : relation.columns().stream()
                        .filter(column -> column.generation() == null)
                        .toList();
    }

    /** Plans query, which has a locking clause, with the {@link RowVersions} of its locked rows as a further column. */
    public DmlPlan planLockingCursor(Query query) {
        binder.denyReplay("a cursor with a locking clause");
        binder.lockingCursorQuery = query;
        binder.lockableRows = new LockableRows(query);
        return planDml(query);
    }

    /** Plans CALL. Its result is one row of the output parameters, if there are any. */
    public DmlPlan planCall(Statement.Call call) {
        ExpressionBinder expressions = new ExpressionBinder(binder, Scope.EMPTY, "CALL arguments");
        FunctionBinder.Invocation invocation = new FunctionBinder(
                        expressions, new Expression.FunctionCall(call.name(), call.arguments()))
                .resolve(true);
        if (!(invocation.function().body() instanceof RoutineBody body)) {
            throw Binder.createError(SqlState.WRONG_OBJECT_TYPE, "%s is not a procedure", call.name());
        }
        List<Routine.Parameter> outputs = body.routine().getOutputParameters();
        String name = outputs.size() == 1
                ? Objects.requireNonNullElse(outputs.getFirst().name(), "column1")
                : "result";
        BoundQuery query = new BoundQuery(
                        LogicalPlan.Planned.SINGLE_ROW,
                        List.of(new NamedValue(name, new Call(invocation.function(), invocation.arguments()))))
                .project(binder);
        List<NamedValue> columns = outputs.size() > 1
                ? ExpressionBinder.expandRecord(query.getValues().getFirst())
                : query.columns();
        binder.isWriting = true;
        return createPlan(new BoundQuery(query.source(), columns), !outputs.isEmpty(), "CALL");
    }

    private DmlPlan createPlan(BoundQuery untyped, boolean returnsRows, String tagPrefix) {
        BoundQuery query = untyped.resolveUnknowns(binder);
        PhysicalPlan plan = binder.planner.plan(query.source());
        Operator root = plan.operator();
        DmlPlan.Effect effect = binder.needsSnapshot
                        || (binder.callsVolatileRoutine && binder.tableScanCount + binder.stableCallCount > 0)
                ? DmlPlan.Effect.INTERLEAVED_WRITE
                : binder.isWriting || binder.callsVolatileRoutine ? DmlPlan.Effect.WRITE : DmlPlan.Effect.NONE;
        List<ResultColumn> columns = returnsRows
                ? query.columns().stream().map(NamedValue::toResultColumn).toList()
                : null;
        return new DmlPlan(
                binder.verifiedIndexes == null ? root : binder.verifiedIndexes.addSnapshotChecks(root),
                PhysicalPlanner.toArray(query.getValues()),
                columns,
                tagPrefix,
                effect,
                binder.isModifying,
                plan.isSingleRow(),
                binder.readsLockingView,
                binder.getSlotCount(),
                binder.getPlanDepth(),
                List.copyOf(binder.subqueries),
                binder.createReplayProfile(root),
                binder.finishPlanning());
    }

    /** Binds the query of a view if isStored, and otherwise that of CREATE TABLE AS. */
    public DdlSupport.QueryDescription describeQuery(Query query, boolean isStored) {
        binder.usesDefinitionTypes = isStored;
        binder.isViewQuery = true;
        binder.isNewDefinition = true;
        BoundQuery bound = binder.queries.bindQuery(query, Scope.EMPTY).resolveUnknowns(binder);
        return binder.describeQuery(bound.columns());
    }

    /** Returns what the names in statement denote, whatever the privileges are. */
    public ResolvedNames resolveNames(DmlStatement statement) {
        return binder.resolveNames(statement);
    }

    /** As {@link #resolveNames}, for a statement that is not stored yet. */
    public ResolvedNames resolveNewNames(DmlStatement statement) {
        binder.isNewDefinition = true;
        return resolveNames(statement);
    }

    /** Opens an inserter for columnNames of a table, or for all columns that are not generated if the list is empty. */
    public RowInserter openInserter(
            QualifiedName tableName, List<String> columnNames, RowInserter.Scope scope, Execution execution) {
        return openInserter(ModificationBinder.getTable(binder, tableName), columnNames, scope, execution);
    }

    /** As the other overload, for a table whose storage may differ from the catalog's. */
    public RowInserter openInserter(
            Table definition, List<String> columnNames, RowInserter.Scope scope, Execution execution) {
        Table table = RestoredColumns.omitExpressions(binder, definition, columnNames);
        binder.access.checkPrivilege(table, Privilege.INSERT);
        List<Column> columns = getCopyColumns(table, columnNames);
        List<Scalar> values = new ArrayList<>();
        for (Column column : table.columns()) {
            int index = columns.indexOf(column);

            values.add(
                    index < 0
                            ? TableCompiler.bindDefault(binder, table, column)
                            : binder.coercions.assign(
                                    new Scalar.Slot(column.type().withoutModifier(), index, column.name()), column));
        }
        TableWriter writer = scope != RowInserter.Scope.OWN_TABLE && table.equals(definition)
                ? binder.environment.getWriter(table)
                : TableCompiler.compileWriter(
                        binder.environment, definition, table, scope != RowInserter.Scope.OWN_TABLE);
        return new CopyInserter(
                writer,
                columns,
                PhysicalPlanner.toArray(values),
                binder.callsVolatileRoutine || binder.stableCallCount > 0,
                scope == RowInserter.Scope.ALL ? writer.selectTriggers(TriggerEvent.INSERT, Set.of()) : null,
                execution);
    }
}
