package dev.ordo.sql.textbinder;

import dev.ordo.sql.DdlSupport;
import dev.ordo.sql.ResolvedNames;
import dev.ordo.sql.ast.Expression;
import dev.ordo.sql.ast.SourceExpression;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.CheckConstraint;
import dev.ordo.sql.catalog.Column;
import dev.ordo.sql.catalog.Index;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.catalog.View;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.executor.Execution;
import dev.ordo.sql.executor.Frame;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.executor.expression.Call;
import dev.ordo.sql.executor.expression.StatefulFunctions;
import dev.ordo.sql.executor.table.ForeignKeyLink;
import dev.ordo.sql.executor.table.IndexLayout;
import dev.ordo.sql.executor.table.TableLayout;
import dev.ordo.sql.executor.table.TableWriter;
import dev.ordo.sql.planner.Environment;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.Types;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Binds the expressions in the definition of a table: defaults, checks, generated columns, index keys and predicates. */
public final class TableCompiler {
    private TableCompiler() {}

    /**
     * Creates the writer of table.
     *
     * @param isForStatements false for a writer that fills new storage. Its table need not be in the catalog; it has no
     *     foreign keys or triggers, and checks deferrable keys at once
     */
    public static TableWriter compileWriter(Environment environment, Table table, boolean isForStatements) {
        return compileWriter(environment, table, table, isForStatements);
    }

    /** As the other overload. restoredTable is table without the expressions that {@link RestoredColumns} omits. */
    static TableWriter compileWriter(
            Environment environment, Table table, Table restoredTable, boolean isForStatements) {
        Catalog catalog = environment.getCatalog();
        Binder binder = createBinder(environment, table);
        LogicalPlan.TableRows rows = new LogicalPlan.TableRows(table, table.name(), binder);
        TableLayout layout = new TableLayout(table);
        List<IndexLayout> indexes = table.indexes().stream()
                .map(index -> compileIndex(binder, rows, layout, index))
                .toList();
        List<TableWriter.Check> checks = table.checks().stream()
                .sorted(Comparator.comparing(CheckConstraint::name))
                .map(check -> new TableWriter.Check(check.name(), bindCondition(binder, rows, check.condition())))
                .toList();
        List<TableWriter.Generation> generations = new ArrayList<>();
        for (int i = 0; i < table.columns().size(); i++) {
            Column column = table.columns().get(i);
            if (column.generation() != null) {
                generations.add(new TableWriter.Generation(
                        i,
                        binder.coercions.assign(bindStored(binder, rows, column.generation()), column),
                        restoredTable.columns().get(i).generation() == null));
            }
        }
        List<ForeignKeyLink> outgoingKeys = new ArrayList<>();
        List<ForeignKeyLink> incomingKeys = new ArrayList<>();
        if (isForStatements) {
            table.foreignKeys()
                    .forEach(key -> outgoingKeys.add(
                            new ForeignKeyLink(catalog, key, table, catalog.getTable(key.referencedTableOid()))));
            catalog.getReferencingKeys(table.oid())
                    .forEach(key -> incomingKeys.add(
                            new ForeignKeyLink(catalog, key, catalog.getTable(key.tableOid()), table)));
        }
        return new TableWriter(
                catalog,
                layout,
                indexes,
                checks,
                generations,
                outgoingKeys,
                incomingKeys,
                isForStatements ? TriggerCompiler.compileTriggers(environment, restoredTable) : null,
                isForStatements);
    }

    private static IndexLayout compileIndex(
            Binder binder, LogicalPlan.TableRows rows, TableLayout layout, Index index) {
        return new IndexLayout(
                layout,
                index,
                index.keys().stream().map(key -> bindKey(binder, rows, key)).toList(),
                index.predicate() == null ? null : bindCondition(binder, rows, index.predicate()));
    }

    /** Binds an expression of a DDL statement as it will be bound when it is stored in table. */
    public static DdlSupport.RowExpression bindExpression(
            Environment environment,
            @Nullable Table table,
            Expression expression,
            DdlSupport.ExpressionKind kind,
            @Nullable SqlType targetType,
            Execution execution) {
        Binder binder = new Binder(
                environment,
                environment.getCatalog().getRole(execution.getRoleName()),
                table == null ? execution.getExpandedSearchPath() : getSearchPath(environment.getCatalog(), table),
                List.of(),
                null);
        Scalar value = bindDefinitionExpression(binder, table, expression, kind, targetType);
        return new BoundExpression(
                value,
                List.copyOf(binder.dependencies),
                binder.coercions.dateTimeLiterals,
                binder.coercions.parsesInterval,
                binder.isImmutable,
                execution);
    }

    /** As {@link DdlSupport#resolveExpressionNames}. */
    public static ResolvedNames resolveNames(
            Environment environment,
            @Nullable Table table,
            Expression expression,
            DdlSupport.ExpressionKind kind,
            @Nullable SqlType targetType,
            List<String> searchPath,
            Execution execution) {
        Binder binder = new Binder(
                environment, environment.getCatalog().getRole(execution.getRoleName()), searchPath, List.of(), null);
        NameRecorder recorder = binder.startRecordingNames();
        bindDefinitionExpression(binder, table, expression, kind, targetType);
        return recorder.createResult(List.of());
    }

    private static Scalar bindDefinitionExpression(
            Binder binder,
            @Nullable Table table,
            Expression expression,
            DdlSupport.ExpressionKind kind,
            @Nullable SqlType targetType) {
        binder.usesDefinitionTypes = true;
        if (table != null && kind == DdlSupport.ExpressionKind.TRIGGER_CONDITION) {
            binder.variables = TriggerCompiler.createVariables(table);
        }
        Scope scope = table == null || kind == DdlSupport.ExpressionKind.DEFAULT || binder.variables != null
                ? Scope.EMPTY
                : createScope(new LogicalPlan.TableRows(table, table.name(), binder));
        Scalar bound = new ExpressionBinder(binder, scope, "a table definition").bind(expression);
        Scalar value = targetType == null
                ? binder.coercions.resolveUnknown(bound)
                : binder.coercions.assign(bound, targetType, "expression");
        if (!binder.subqueries.isEmpty()) {
            throw new SqlException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "cannot use subquery in a default, check, generation, index expression or trigger condition");
        }
        if (kind == DdlSupport.ExpressionKind.IMMUTABLE && !binder.isImmutable) {
            throw new SqlException(
                    SqlState.INVALID_OBJECT_DEFINITION,
                    "functions in an index or generation expression must be marked IMMUTABLE");
        }
        return value;
    }

    private record BoundExpression(
            Scalar value,
            List<View.Dependency> dependencies,
            Map<Integer, List<SqlType>> dateTimeLiterals,
            boolean parsesInterval,
            boolean isImmutable,
            Execution execution)
            implements DdlSupport.RowExpression {
        @Override
        public Map<Integer, List<SqlType>> getDateTimeLiterals() {
            return dateTimeLiterals;
        }

        @Override
        public SqlType getType() {
            return value.getType();
        }

        @Override
        public boolean isVolatile() {
            return value.isVolatile();
        }

        @Override
        public List<View.Dependency> getDependencies() {
            return dependencies;
        }

        @Override
        public @Nullable Object evaluate(@Nullable Object[] row) {
            return value.evaluate(Frame.forRow(execution, row));
        }
    }

    public static Scalar bindKey(Binder binder, LogicalPlan.TableRows rows, Index.Key key) {
        return key.expression() == null
                ? rows.columns.get(rows.table.getColumnIndex(key.columnId())).value()
                : binder.coercions.resolveUnknown(bindStored(binder, rows, key.expression()));
    }

    public static Scalar bindCondition(Binder binder, LogicalPlan.TableRows rows, SourceExpression condition) {
        return binder.coercions.toCondition(bindStored(binder, rows, condition), "CHECK");
    }

    /** Returns the value that column gets when a statement gives none. */
    static Scalar bindDefault(Binder binder, Table table, Column column) {
        SourceExpression expression = column.defaultValue();
        if (expression == null) {
            return new Scalar.Constant(column.type(), null);
        }
        Scalar value = binder.bindDefinition(
                table,
                getSearchPath(binder.catalog, table),
                () -> new ExpressionBinder(binder, Scope.EMPTY, "DEFAULT").bind(expression.expression()));
        if (column.identity() != Column.Identity.NONE && value instanceof Call nextval) {
            value = StatefulFunctions.omitPrivilegeCheck(nextval);
        }
        return binder.coercions.assign(value, column);
    }

    static boolean hasLiteral(Scalar expression) {
        return (expression instanceof Scalar.Constant && !expression.getType().isSameAs(Types.BOOL))
                || expression.getOperands().stream().anyMatch(TableCompiler::hasLiteral);
    }

    private static Scalar bindStored(Binder binder, LogicalPlan.TableRows rows, SourceExpression expression) {
        Scalar value = binder.bindDefinition(
                rows.table,
                getSearchPath(binder.catalog, rows.table),
                () -> new ExpressionBinder(binder, createScope(rows), "a table definition")
                        .bind(expression.expression()));
        binder.dependsOnLiterals |= hasLiteral(value);
        return value;
    }

    private static Scope createScope(LogicalPlan.TableRows rows) {
        return new Scope(null, List.of(new Scope.RangeVariable(rows.table.name(), rows.columns)), rows.columns);
    }

    static Binder createBinder(Environment environment, Table table) {
        return new Binder(
                environment, environment.getCatalog().getRole(table.header().ownerOid()), List.of(), List.of(), null);
    }

    /** Returns the search path of the expressions in table, which must not depend on a session. */
    static List<String> getSearchPath(Catalog catalog, Table table) {
        return catalog.getDefinitionSearchPath(table.schemaOid());
    }
}
