package dev.ordo.sql.textbinder;

import dev.ordo.sql.SiteObjects;
import dev.ordo.sql.ast.Expression;
import dev.ordo.sql.ast.FromItem;
import dev.ordo.sql.ast.FromItem.JoinType;
import dev.ordo.sql.ast.LockingSources;
import dev.ordo.sql.ast.QualifiedName;
import dev.ordo.sql.ast.Query;
import dev.ordo.sql.catalog.Column;
import dev.ordo.sql.catalog.Privilege;
import dev.ordo.sql.catalog.Relation;
import dev.ordo.sql.catalog.Routine;
import dev.ordo.sql.catalog.Sequence;
import dev.ordo.sql.catalog.SequenceStore;
import dev.ordo.sql.catalog.SystemRelation;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.catalog.View;
import dev.ordo.sql.codec.KeyCodec;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.executor.Execution;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.executor.expression.Call;
import dev.ordo.sql.executor.expression.RoutineBody;
import dev.ordo.sql.executor.expression.SpecialFormExpression;
import dev.ordo.sql.executor.operator.Operators;
import dev.ordo.sql.executor.operator.ProjectSet;
import dev.ordo.sql.function.ResolvedFunction;
import dev.ordo.sql.parser.Parser;
import dev.ordo.sql.planner.Environment;
import dev.ordo.sql.textbinder.Scope.RangeVariable;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TypeKind;
import dev.ordo.sql.type.Types;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Binds the items of one FROM clause. */
final class FromBinder {
    private static final int NAME_COMPARISONS_PER_STEP = 64;

    private static final double VIRTUAL_ROW_COUNT = 1000;

    /** Some items of FROM: their rows and the names that they make visible. */
    record BoundFrom(LogicalPlan source, List<RangeVariable> variables, List<NamedValue> columns) {
        static final BoundFrom EMPTY = new BoundFrom(LogicalPlan.Planned.SINGLE_ROW, List.of(), List.of());

        BoundFrom(LogicalPlan source, RangeVariable variable) {
            this(source, List.of(variable), variable.columns());
        }

        Scope createScope(Scope parent) {
            return new Scope(parent, variables, columns);
        }
    }

    private final Binder binder;
    private final Scope outerScope;

    /** Null unless the clause is that of a SELECT. */
    private final @Nullable LockedTables lockedTables;

    FromBinder(Binder binder, Scope outerScope) {
        this(binder, outerScope, null);
    }

    FromBinder(Binder binder, Scope outerScope, @Nullable LockedTables lockedTables) {
        this.lockedTables = lockedTables;
        this.binder = binder;
        this.outerScope = outerScope;
    }

    /** Returns the cross join of first and items. */
    BoundFrom bindItems(BoundFrom first, List<FromItem> items) {
        BoundFrom result = first;
        for (FromItem item : items) {
            BoundFrom next = bindItem(item, result.createScope(outerScope));
            result = result.variables.isEmpty()
                    ? next
                    : new BoundFrom(
                            LogicalPlan.InnerJoin.create(List.of(result.source, next.source), List.of()),
                            combineVariables(result, next),
                            LogicalPlan.concatenate(result.columns, next.columns));
        }
        return result;
    }

    private BoundFrom bindItem(FromItem item, Scope lateralScope) {
        int volatileCount = binder.volatileCount;
        BoundFrom bound = binder.descend(1, () -> switch (item) {
            case FromItem.Relation relation -> bindRelation(relation);
            case FromItem.Subquery subquery ->
                bindLockable(
                        binder.queries.bindQuery(
                                passLockingClauses(subquery.query(), "", subquery.alias()),
                                subquery.isLateral() ? lateralScope : outerScope),
                        "",
                        null,
                        subquery.alias());
            case FromItem.Function function -> bindFunction(function, lateralScope);
            case FromItem.Join join -> bindJoin(join, lateralScope);
        });
        binder.findNameRecorder().ifPresent(recorder -> recorder.recordFromItem(item, bound.columns));
        if (binder.volatileCount != volatileCount) {
            binder.volatileSources.registerItem(bound.source);
        }
        return bound;
    }

    private BoundFrom bindRelation(FromItem.Relation item) {
        QualifiedName name = item.name();
        CommonTableBinder.CommonTable commonTable =
                name.schema() == null ? outerScope.findCommonTable(name.name()) : null;
        if (commonTable != null) {
            return bindDerived(commonTable.createReference(item), name.name(), null, item.alias());
        }
        for (SiteObjects.Relation relation : binder.environment.getSiteObjects().relations()) {
            if (relation.name().equals(name.name())
                    && (name.schema() == null || name.schema().equals("pg_catalog"))) {
                String relationName = relation.name();
                List<Column> columns = relation.columns().stream()
                        .map(column -> Column.of(0, column.name(), column.type()))
                        .toList();
                return bindDerived(
                        scanVirtual(relationName, 0, columns, execution -> execution.readSiteRelation(relationName)),
                        relationName,
                        "pg_catalog",
                        item.alias());
            }
        }
        Relation relation = binder.catalog.getRelation(name, binder.searchPath);
        binder.access.checkPrivilege(relation, Privilege.SELECT);
        binder.addDependency(relation.oid(), 0);
        binder.findNameRecorder().ifPresent(recorder -> recorder.recordRowSource(item, name, item.alias(), relation));
        if (binder.isInStatementText()) {
            binder.relationOids.put(name.position().offset(), relation.oid());
        }
        String schemaName = binder.catalog.getSchema(relation.schemaOid()).name();
        return switch (relation) {
            case Table table -> bindTable(table, item.alias());
            case View view -> bindLockable(expandView(item, view), name.name(), schemaName, item.alias());
            case SystemRelation system -> {
                Environment environment = binder.environment;
                yield bindDerived(
                        scanVirtual(name.name(), system.oid(), system.columns(), execution -> {
                            execution.reportCatalogRead();
                            return system.rowSource()
                                    .getRows(ExportedColumns.getVisibleCatalog(environment, execution));
                        }),
                        name.name(),
                        schemaName,
                        item.alias());
            }
            case Sequence sequence ->
                bindDerived(
                        scanVirtual(
                                name.name(),
                                sequence.oid(),
                                sequence.columns(),
                                execution -> readCounter(sequence, execution)),
                        name.name(),
                        schemaName,
                        item.alias());
        };
    }

    private static List<@Nullable Object[]> readCounter(Sequence sequence, Execution execution) {
        SequenceStore.Counter counter = SequenceStore.readCounter(execution.getTransaction(), sequence);
        return List.<@Nullable Object[]>of(new @Nullable Object[] {counter.lastValue(), 0L, counter.isCalled()});
    }

    BoundFrom bindTable(Table table, FromItem.@Nullable Alias alias) {
        LogicalPlan.TableRows rows =
                new LogicalPlan.TableRows(table, alias == null ? table.name() : alias.name(), binder);
        binder.tableScanCount++;
        binder.addRowType(table.oid()); // The result depends on its columns even if no key of it is read.
        if (binder.lockableRows != null) {
            binder.lockableRows.keySlots.set(rows.getKeySlot());
            binder.referencedSlots.set(rows.getKeySlot());
        }
        String schemaName =
                alias == null ? binder.catalog.getSchema(table.schemaOid()).name() : null;
        return new BoundFrom(
                rows, new RangeVariable(rows.alias, schemaName, renameColumns(rows.columns, alias), rows, false));
    }

    private BoundQuery expandView(FromItem.Relation item, View view) {
        binder.recordViewExpansion(view);
        BoundQuery query = binder.bindDefinition(
                view, view.searchPath(), () -> binder.queries.bindQuery(parseView(item, view), Scope.EMPTY));
        List<NamedValue> columns = new ArrayList<>();
        for (Column column : view.columns()) {
            columns.add(new NamedValue(
                    column.name(), query.columns().get(columns.size()).value(), view.oid(), column.id()));
        }
        return new BoundQuery(query.source(), columns);
    }

    private Query parseView(FromItem.Relation item, View view) {
        Query query = Parser.parseQuery(view.queryText());
        binder.readsLockingView |= new LockingSources(query).hasLockingClause();
        binder.readsLimitedView |= new LockingSources(query, true).hasLockingClause();
        if (binder.lockableRows != null) {
            binder.lockableRows.sources.addView(item, query);
        }
        return passLockingClauses(query, item.name().name(), item.alias());
    }

    private Query passLockingClauses(Query query, String name, FromItem.@Nullable Alias alias) {
        if (lockedTables != null) {
            lockedTables.addItem(alias == null ? name : alias.name(), query);
        }
        return query;
    }

    private BoundQuery scanVirtual(
            String name, int oid, List<Column> columns, Function<Execution, List<@Nullable Object[]>> rowSource) {
        List<Scalar.Slot> slots = columns.stream()
                .map(column -> binder.createSlot(column.type(), name + "." + column.name()))
                .toList();
        PhysicalPlan plan = PhysicalPlan.create(
                new Operators.VirtualScan(name, LogicalPlan.getIndexes(slots), rowSource), VIRTUAL_ROW_COUNT);
        return new BoundQuery(
                new LogicalPlan.Planned(plan, LogicalPlan.collectSlots(slots), new BitSet()),
                IntStream.range(0, slots.size())
                        .mapToObj(i -> new NamedValue(
                                columns.get(i).name(),
                                slots.get(i),
                                oid,
                                columns.get(i).id()))
                        .toList());
    }

    private BoundFrom bindLockable(
            BoundQuery query, String name, @Nullable String schemaName, FromItem.@Nullable Alias alias) {
        BoundFrom bound = bindDerived(query, name, schemaName, alias);
        if (binder.lockableRows != null) {
            binder.lockableRows.addDerivedVariable(bound.variables().getFirst(), query.source());
        }
        return bound;
    }

    private BoundFrom bindDerived(
            BoundQuery query, String name, @Nullable String schemaName, FromItem.@Nullable Alias alias) {
        FilterPushdown.omitUnreadResults(query.source(), binder);
        // Before adaptive plans, an unread column was computed too, and could raise an error.
        BoundQuery projected = query.project(binder, !binder.hasAdaptivePlans());
        return new BoundFrom(
                projected.source(),
                new RangeVariable(
                                alias == null ? name : alias.name(),
                                alias == null ? schemaName : null,
                                renameColumns(projected.columns(), alias),
                                null,
                                false)
                        .withRowFields(renameColumns(projected.columns(), schemaName == null ? alias : null)));
    }

    private static List<NamedValue> renameColumns(List<NamedValue> columns, FromItem.@Nullable Alias alias) {
        return alias == null ? columns : renameColumns(columns, alias.name(), alias.columnNames());
    }

    static List<NamedValue> renameColumns(List<NamedValue> columns, String relationName, List<String> names) {
        if (names.size() > columns.size()) {
            throw Binder.createError(
                    SqlState.INVALID_COLUMN_REFERENCE,
                    "table \"%s\" has %d columns available but %d columns specified",
                    relationName,
                    columns.size(),
                    names.size());
        }
        return IntStream.range(0, columns.size())
                .mapToObj(i -> i < names.size() ? columns.get(i).withName(names.get(i)) : columns.get(i))
                .toList();
    }

    private BoundFrom bindFunction(FromItem.Function item, Scope lateralScope) {
        int volatileCount = binder.volatileCount;
        Expression.FunctionCall call = item.call();
        String functionName = call.name().name();
        FromItem.Alias alias = item.alias();
        ExpressionBinder expressions = new ExpressionBinder(binder, lateralScope, "functions in FROM");
        List<Expression.FunctionCall> calls =
                functionName.equals("unnest") && call.arguments().size() > 1
                        ? call.arguments().stream()
                                .map(argument -> new Expression.FunctionCall(call.name(), List.of(argument)))
                                .toList()
                        : List.of(call);
        List<ProjectSet.SetCall> setCalls = new ArrayList<>();
        List<Scalar> values = new ArrayList<>();
        for (Expression.FunctionCall each : calls) {
            values.add(bindFunctionValue(expressions, each, alias, setCalls));
        }
        Scalar.Slot ordinality = binder.createSlot(Types.INT8, "ordinality");
        LogicalPlan source =
                SelectBlock.expandSets(binder, LogicalPlan.Planned.SINGLE_ROW, setCalls, ordinality.getIndex());
        Routine routine = findRoutine(values.getFirst(), setCalls);
        String outputName = routine != null && routine.getOutputParameters().size() == 1
                ? routine.getOutputParameters().getFirst().name()
                : functionName.contains("_array_elements") ? "value" : null;
        if (routine != null && outputName != null) {
            binder.denyReplayBefore(3, "a function with one OUT parameter in FROM");
        }
        String columnName =
                outputName != null ? outputName : alias != null && calls.size() == 1 ? alias.name() : functionName;
        BoundQuery results = new BoundQuery(
                        source,
                        values.stream()
                                .map(value -> new NamedValue(columnName, value))
                                .toList())
                .project(binder);
        List<NamedValue> columns = new ArrayList<>();
        for (NamedValue result : results.columns()) {
            columns.addAll(
                    result.value().getType().kind() == TypeKind.RECORD
                            ? ExpressionBinder.expandRecord(result.value())
                            : List.of(result));
        }
        int rowTypeOid = routine != null && routine.returnRelationOid() != 0
                ? routine.returnRelationOid()
                : binder.findNameRecorder()
                        .filter(_ -> values.size() == 1)
                        .map(recorder ->
                                recorder.findRowTypeOid(values.getFirst().getType()))
                        .orElse(0);
        if (binder.catalog.findObject(rowTypeOid) instanceof Relation rowType) {
            binder.findNameRecorder()
                    .ifPresent(recorder -> recorder.recordRowSource(item, call.name(), alias, rowType));
            // A view depends on the columns of the row type that it reads.
            for (int i = 0; i < columns.size(); i++) {
                columns.set(
                        i,
                        new NamedValue(
                                columns.get(i).name(),
                                columns.get(i).value(),
                                rowType.oid(),
                                rowType.columns().get(i).id(),
                                true));
            }
        }
        boolean isScalar =
                values.size() == 1 && values.getFirst().getType().kind() != TypeKind.RECORD && !item.withOrdinality();
        if (item.withOrdinality()) {
            columns.add(new NamedValue(
                    "ordinality", setCalls.isEmpty() ? new Scalar.Constant(Types.INT8, 1L) : ordinality));
        }
        BoundQuery query = new BoundQuery(results.source(), columns).project(binder);
        boolean hasRowType = values.size() == 1
                && (alias == null || alias.columnTypes().isEmpty())
                && !item.withOrdinality()
                && (routine != null
                        ? routine.returnRelationOid() != 0
                        : functionName.equals("unnest") || functionName.contains("_populate_record"));
        boolean runsOnce = binder.volatileCount != volatileCount
                && LogicalPlan.subtract(query.source().dependencies, binder.commonTableSlots)
                        .isEmpty()
                && mayRunRepeatedly()
                && !binder.usesOldBehavior("a volatile function in FROM of a subquery");
        return new BoundFrom(
                runsOnce ? binder.volatileSources.materialize(query.source()) : query.source(),
                new RangeVariable(
                                alias == null ? functionName : alias.name(),
                                null,
                                renameColumns(query.columns(), alias),
                                null,
                                isScalar)
                        .withRowFields(renameColumns(query.columns(), hasRowType ? null : alias)));
    }

    /** Returns whether this FROM clause can run for each row of an outer query, or in each step of a recursion. */
    private boolean mayRunRepeatedly() {
        for (Scope scope = outerScope; scope != null; scope = scope.parent) {
            if (!scope.variables.isEmpty()) {
                return true;
            }
        }
        return !binder.workingTableSlots.isEmpty();
    }

    /** Returns the user-defined function that computes value, or null. */
    private static @Nullable Routine findRoutine(Scalar value, List<ProjectSet.SetCall> setCalls) {
        ResolvedFunction function = !setCalls.isEmpty()
                ? setCalls.getFirst().function()
                : value instanceof Call call ? call.getFunction() : null;
        return function != null && function.body() instanceof RoutineBody body ? body.routine() : null;
    }

    /** Returns the value of call for one row, and adds call to setCalls if it returns a set. */
    private Scalar bindFunctionValue(
            ExpressionBinder expressions,
            Expression.FunctionCall call,
            FromItem.@Nullable Alias alias,
            List<ProjectSet.SetCall> setCalls) {
        FunctionBinder function = new FunctionBinder(expressions, call);
        FunctionBinder.Invocation invocation;
        if (alias != null && !alias.columnTypes().isEmpty()) {
            invocation = function.resolveWithShape(SqlType.createRecord(IntStream.range(
                            0, alias.columnTypes().size())
                    .mapToObj(i -> new SqlType.Field(
                            alias.columnNames().get(i),
                            binder.resolveType(alias.columnTypes().get(i))))
                    .toList()));
        } else if (function.mayReturnSet()) {
            invocation = function.resolve(false);
        } else {
            return function.bind();
        }
        if (!invocation.isSetReturning()) {
            return new Call(invocation.function(), invocation.arguments());
        }
        Scalar.Slot slot = binder.createSlot(
                invocation.function().returnType(), call.name().name());
        setCalls.add(new ProjectSet.SetCall(invocation.function(), invocation.arguments(), slot.getIndex()));
        return slot;
    }

    private BoundFrom bindJoin(FromItem.Join join, Scope lateralScope) {
        BoundFrom left = bindItem(join.left(), lateralScope);
        BoundFrom right = bindItem(join.right(), left.createScope(lateralScope));
        JoinType type = join.type();
        if ((type == JoinType.RIGHT || type == JoinType.FULL)
                && right.source.dependencies.intersects(left.source.outputs)) {
            throw new SqlException(
                    SqlState.INVALID_COLUMN_REFERENCE,
                    "the combining JOIN type must be INNER or LEFT for a LATERAL reference");
        }
        left = type == JoinType.RIGHT || type == JoinType.FULL ? makeNullable(left) : left;
        right = type == JoinType.LEFT || type == JoinType.FULL ? makeNullable(right) : right;
        if (type != JoinType.INNER) {
            binder.volatileSources.registerNullableSide(type == JoinType.RIGHT ? left.source : right.source);
        }
        return joinSides(join, left, right);
    }

    /** Returns side as the side of an outer join that is extended with nulls. */
    private BoundFrom makeNullable(BoundFrom side) {
        if (side.source.dependencies.intersects(binder.workingTableSlots)) {
            binder.denyReplay("a recursive reference in an outer join");
            throw new SqlException(
                    SqlState.INVALID_RECURSION,
                    "a recursive reference must not appear on the nullable side of an outer join");
        }
        boolean needsMarker = side.variables.stream()
                .anyMatch(variable -> variable.table() == null && !variable.isNullable() && !variable.isScalar());
        Scalar.Slot marker = needsMarker ? new Scalar.Slot(Types.BOOL, binder.allocateSlots(1), "present") : null;
        return new BoundFrom(
                marker == null
                        ? side.source
                        : new LogicalPlan.Projection(
                                side.source, List.of(marker), List.of(new Scalar.Constant(Types.BOOL, true))),
                side.variables.stream()
                        .map(variable -> variable.makeNullable(marker))
                        .toList(),
                side.columns);
    }

    private BoundFrom joinSides(FromItem.Join join, BoundFrom left, BoundFrom right) {
        JoinType type = join.type();
        List<RangeVariable> variables = combineVariables(left, right);
        List<NamedValue> columns = LogicalPlan.concatenate(left.columns, right.columns);
        List<Scalar> conditions = new ArrayList<>(
                new ExpressionBinder(binder, new Scope(outerScope, variables, columns), "JOIN conditions")
                        .bindConjuncts(join.condition()));
        binder.chargeSteps((join.isNatural() ? left.columns : join.usingColumns()).size()
                * columns.size()
                / NAME_COMPARISONS_PER_STEP);
        List<String> usingNames = join.isNatural()
                ? left.columns.stream()
                        .map(NamedValue::name)
                        .filter(name -> right.columns.stream()
                                .anyMatch(column -> column.name().equals(name)))
                        .toList()
                : join.usingColumns();
        List<NamedValue> mergedColumns = new ArrayList<>();
        for (String name : usingNames) {
            NamedValue leftColumn = getUsingColumn(left, name, "left");
            NamedValue rightColumn = getUsingColumn(right, name, "right");
            List<Scalar> values = List.of(binder.readColumn(leftColumn), binder.readColumn(rightColumn));
            SqlType commonType = Coercions.findCommonType(values, "JOIN/USING");
            conditions.add(binder.coercions.createOperator("=", values.get(0), values.get(1)));
            List<Scalar> coerced = binder.coercions.coerceAll(values, commonType);
            // Equal values can differ, as 1 and 1.00 do. PostgreSQL prefers the side that needs no cast.
            boolean usesRight = type == JoinType.RIGHT
                    || (type == JoinType.INNER
                            && !KeyCodec.isLossless(commonType)
                            && !values.getFirst().getType().equals(commonType)
                            && values.getLast().getType().equals(commonType)
                            && !binder.usesOldBehavior("USING on columns of different types"));
            mergedColumns.add(
                    type == JoinType.FULL
                            ? new NamedValue(name, SpecialFormExpression.createCoalesce(commonType, coerced))
                            : usesRight ? rightColumn.withValue(coerced.get(1)) : leftColumn.withValue(coerced.get(0)));
            binder.mergedColumnSources.put(
                    mergedColumns.getLast(),
                    type == JoinType.FULL
                            ? List.of(leftColumn, rightColumn)
                            : List.of(usesRight ? rightColumn : leftColumn));
        }
        columns.removeIf(column -> usingNames.contains(column.name()));
        LogicalPlan source = switch (type) {
            case INNER -> LogicalPlan.InnerJoin.create(List.of(left.source, right.source), conditions);
            case LEFT, FULL -> new LogicalPlan.OuterJoin(left.source, right.source, conditions, type == JoinType.FULL);
            case RIGHT -> new LogicalPlan.OuterJoin(right.source, left.source, conditions, false);
        };
        if (join.usingAlias() != null) {
            binder.denyReplayBefore(3, "an alias of USING");
            variables = combineVariables(
                    new BoundFrom(source, variables, columns),
                    new BoundFrom(source, new RangeVariable(join.usingAlias(), mergedColumns)));
        }
        return new BoundFrom(source, variables, LogicalPlan.concatenate(mergedColumns, columns));
    }

    private static NamedValue getUsingColumn(BoundFrom side, String name, String sideName) {
        NamedValue column = Scope.findColumn(side.columns, Expression.ColumnReference.of(name));
        if (column == null) {
            throw Binder.createError(
                    SqlState.UNDEFINED_COLUMN,
                    "column \"%s\" specified in USING clause does not exist in %s table",
                    name,
                    sideName);
        }
        return column;
    }

    private static List<RangeVariable> combineVariables(BoundFrom left, BoundFrom right) {
        for (RangeVariable variable : right.variables) {
            for (RangeVariable other : left.variables) {
                boolean isInOtherSchema = variable.schemaName() != null
                        && other.schemaName() != null
                        && !variable.schemaName().equals(other.schemaName());
                if (variable.name().equals(other.name()) && !variable.name().isEmpty() && !isInOtherSchema) {
                    throw Binder.createError(
                            SqlState.DUPLICATE_ALIAS, "table name \"%s\" specified more than once", variable.name());
                }
            }
        }
        return LogicalPlan.concatenate(left.variables, right.variables);
    }
}
