package dev.ordo.sql.planner;

import com.google.common.collect.Lists;
import dev.ordo.sql.ResultColumn;
import dev.ordo.sql.ast.FromItem.JoinType;
import dev.ordo.sql.ast.PolicyCommand;
import dev.ordo.sql.bound.BoundExpression;
import dev.ordo.sql.bound.BoundFromItem;
import dev.ordo.sql.catalog.Column;
import dev.ordo.sql.catalog.Materialization;
import dev.ordo.sql.catalog.Privilege;
import dev.ordo.sql.catalog.Relation;
import dev.ordo.sql.catalog.Sequence;
import dev.ordo.sql.catalog.SequenceStore;
import dev.ordo.sql.catalog.SystemRelation;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.catalog.View;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.executor.Execution;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.executor.operator.Operators;
import dev.ordo.sql.executor.operator.ProjectSet;
import dev.ordo.sql.function.ResolvedFunction;
import dev.ordo.sql.planner.optimizer.FilterPushdown;
import dev.ordo.sql.planner.optimizer.LogicalPlan;
import dev.ordo.sql.planner.optimizer.NamedValue;
import dev.ordo.sql.planner.optimizer.PhysicalPlan;
import dev.ordo.sql.planner.optimizer.ScalarFactory;
import dev.ordo.sql.planner.optimizer.UnusedJoins;
import dev.ordo.sql.planner.optimizer.VolatileConditions;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TypeKind;
import dev.ordo.sql.type.Types;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Compiles the items of one FROM clause. */
final class FromCompiler {
    private static final double VIRTUAL_ROW_COUNT = 1000;

    /** Some items of FROM: their rows and their ranges. */
    record From(LogicalPlan source, List<CompiledRange> ranges) {
        static final From EMPTY = new From(LogicalPlan.Planned.SINGLE_ROW, List.of());

        RangeScope createScope(RangeScope parent) {
            return new RangeScope(parent, ranges);
        }
    }

    private final CompilerContext context;
    private final RangeScope outerScope;

    /** Null unless the clause is that of a SELECT. */
    private final @Nullable LockedTables lockedTables;

    FromCompiler(CompilerContext context, RangeScope outerScope, @Nullable LockedTables lockedTables) {
        this.context = context;
        this.outerScope = outerScope;
        this.lockedTables = lockedTables;
    }

    /** Returns the cross join of first and items. */
    From compileItems(From first, List<BoundFromItem> items) {
        From result = first;
        for (BoundFromItem item : items) {
            From next = compileItem(item, result.createScope(outerScope));
            result = result.ranges.isEmpty()
                    ? next
                    : new From(
                            LogicalPlan.InnerJoin.create(List.of(result.source, next.source), List.of()),
                            LogicalPlan.concatenate(result.ranges, next.ranges));
        }
        return result;
    }

    private From compileItem(BoundFromItem item, RangeScope lateralScope) {
        int volatileCount = context.volatileCount;
        VolatileConditions.Position position = item instanceof BoundFromItem.SubqueryRange range && range.isLateral()
                ? VolatileConditions.Position.LATERAL_ITEM
                : VolatileConditions.Position.FROM_ITEM;
        From from = context.budget.descend(
                1, () -> context.volatileConditions.compileItem(position, () -> compileSource(item, lateralScope)));
        if (context.volatileCount != volatileCount) {
            context.volatileSources.registerItem(from.source);
        }
        return from;
    }

    private From compileSource(BoundFromItem item, RangeScope lateralScope) {
        return switch (item) {
            case BoundFromItem.RelationRange range -> compileRelation(range);
            case BoundFromItem.ExpandedView view -> compileView(view);
            case BoundFromItem.SiteRange range -> compileSiteRelation(range);
            case BoundFromItem.CommonTableRange range ->
                createDerived(range, outerScope.readCommonTable(range.tableId()), CompiledRange::ofPositions);
            case BoundFromItem.SubqueryRange range ->
                createDerived(
                        range,
                        context.queries.compile(
                                range.query(), range.isLateral() ? lateralScope : outerScope, getPositionOf(range)),
                        CompiledRange::ofPositions);
            case BoundFromItem.FunctionRange range -> compileFunction(range, lateralScope);
            case BoundFromItem.Join join -> compileJoin(join, lateralScope);
        };
    }

    private QueryPosition getPositionOf(BoundFromItem.Range range) {
        return lockedTables == null ? QueryPosition.REPEATED : lockedTables.getPositionOf(range.id());
    }

    private void checkPrivileges(BoundFromItem.Range range, Relation relation) {
        context.checkPrivilege(relation, Privilege.SELECT);
        if (isLocked(range)) {
            context.checkPrivilege(relation, Privilege.UPDATE);
        }
    }

    private boolean isLocked(BoundFromItem.Range range) {
        return lockedTables != null && !lockedTables.listClauses(range.id()).isEmpty();
    }

    private From compileRelation(BoundFromItem.RelationRange range) {
        Relation relation = context.catalog.getObject(range.relationOid(), Relation.class);
        checkPrivileges(range, relation);
        Environment environment = context.environment;
        return switch (relation) {
            case Table table -> {
                checkMaterializedView(range, table);
                From from = scanTable(context, range, table);
                if (table.rowSecurity() != null) {
                    new PolicyCompiler(context, table, context.access)
                            .restrictRows(
                                    (LogicalPlan.TableRows) from.source,
                                    isLocked(range) ? PolicyCommand.Operation.UPDATE : PolicyCommand.Operation.SELECT,
                                    true);
                }
                yield from;
            }
            case SystemRelation system ->
                scanVirtual(range, system, execution -> {
                    execution.reportCatalogRead();
                    return system.rowSource().getRows(ExportedColumns.getVisibleCatalog(environment, execution));
                });
            case Sequence sequence -> scanVirtual(range, sequence, execution -> readCounter(sequence, execution));
            case View view -> throw new IllegalArgumentException("view=" + view.name() + " has not been expanded");
        };
    }

    private void checkMaterializedView(BoundFromItem.Range range, Table table) {
        Materialization materialization = table.materialization();
        if (materialization != null && isLocked(range)) {
            throw SqlException.format(
                    SqlState.WRONG_OBJECT_TYPE, "cannot lock rows in materialized view \"%s\"", table.name());
        }
        if (materialization != null
                && !materialization.isPopulated()
                && context.checksDefinitions
                && context.access != null) {
            throw SqlException.format(
                            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                            "materialized view \"%s\" has not been populated",
                            table.name())
                    .withHint("Use the REFRESH MATERIALIZED VIEW command.");
        }
    }

    private static List<@Nullable Object[]> readCounter(Sequence sequence, Execution execution) {
        SequenceStore.Counter counter = SequenceStore.readCounter(execution.getTransaction(), sequence);
        return List.<@Nullable Object[]>of(new @Nullable Object[] {counter.lastValue(), 0L, counter.isCalled()});
    }

    static From scanTable(CompilerContext context, BoundFromItem.RelationRange range, Table table) {
        LogicalPlan.TableRows rows =
                new LogicalPlan.TableRows(table, Objects.requireNonNullElse(range.alias(), table.name()), context);
        context.tableScanCount++;

        if (context.isLockingCursor) {
            context.cursorKeySlots.set(rows.getKeySlot());
            context.referencedSlots.set(rows.getKeySlot());
        }
        return new From(rows, List.of(CompiledRange.ofTable(range.id(), rows)));
    }

    private From compileView(BoundFromItem.ExpandedView range) {
        View view = context.catalog.getObject(range.relationOid(), View.class);
        checkPrivileges(range, view);
        CompiledQuery query = context.compileDefinition(
                view, () -> context.queries.compile(range.query(), RangeScope.EMPTY, getPositionOf(range)));
        return createDerived(
                range,
                withOrigin(view.isOptionOn(View.SECURITY_BARRIER) ? addBarrier(query) : query, view),
                CompiledRange::ofRelation);
    }

    /** Returns query such that only leakproof conditions see the rows that it rejects. */
    private CompiledQuery addBarrier(CompiledQuery query) {
        CompiledQuery projected = query.project(context);
        projected.columns().forEach(context::readColumn);
        LogicalPlan.Planned barrier = new LogicalPlan.Planned(
                context.planner.plan(projected.source()), projected.source(), List.of(), new BitSet());
        barrier.pushdown = new FilterPushdown(projected.source(), UnaryOperator.identity(), false, true);
        return new CompiledQuery(barrier, projected.columns());
    }

    /** Returns query with the names and identities of the columns of relation. */
    static CompiledQuery withOrigin(CompiledQuery query, Relation relation) {
        List<NamedValue> columns = new ArrayList<>();
        for (Column column : relation.columns()) {
            columns.add(new NamedValue(
                    column.name(), query.columns().get(columns.size()).value(), relation.oid(), column.id()));
        }
        return new CompiledQuery(query.source(), columns);
    }

    /** A stored tree selects the columns by name, since a later release may have more. */
    private From compileSiteRelation(BoundFromItem.SiteRange range) {
        String name = range.relationName();
        List<ResultColumn> columns = context.environment.getSiteObjects().relations().stream()
                .filter(relation -> relation.name().equals(name))
                .findFirst()
                .orElseThrow(
                        () -> SqlException.format(SqlState.UNDEFINED_TABLE, "relation \"%s\" does not exist", name))
                .columns();
        CompiledQuery rows = scanRows(
                name,
                Lists.transform(columns, column -> Column.of(0, column.name(), column.type())),
                execution -> execution.readSiteRelation(name));
        List<String> names = ResultColumn.listNames(columns);
        if (!names.containsAll(range.columnNames())) {
            throw SqlException.format(
                    SqlState.UNDEFINED_COLUMN,
                    "relation \"%s\" no longer has all of columns=%s",
                    name,
                    range.columnNames());
        }
        List<NamedValue> selected = range.columnNames().stream()
                .map(columnName -> rows.columns().get(names.indexOf(columnName)))
                .toList();
        return createDerived(range, new CompiledQuery(rows.source(), selected), CompiledRange::ofPositions);
    }

    private From scanVirtual(
            BoundFromItem.Range range, Relation relation, Function<Execution, List<@Nullable Object[]>> rowSource) {
        return createDerived(
                range,
                withOrigin(scanRows(relation.name(), relation.columns(), rowSource), relation),
                CompiledRange::ofRelation);
    }

    private CompiledQuery scanRows(
            String name, List<Column> columns, Function<Execution, List<@Nullable Object[]>> rowSource) {
        List<Scalar.Slot> slots = columns.stream()
                .map(column -> context.createSlot(column.type(), name + "." + column.name()))
                .toList();
        PhysicalPlan plan = PhysicalPlan.create(
                new Operators.VirtualScan(name, LogicalPlan.getIndexes(slots), rowSource), VIRTUAL_ROW_COUNT);
        return CompiledQuery.ofSlots(
                new LogicalPlan.Planned(plan, LogicalPlan.collectSlots(slots), new BitSet()), slots);
    }

    private From createDerived(
            BoundFromItem.Range range,
            CompiledQuery query,
            BiFunction<Integer, List<NamedValue>, CompiledRange> rangeFactory) {
        FilterPushdown.omitUnreadResults(query.source(), context);
        CompiledQuery projected = query.project(context, false);
        return new From(projected.source(), List.of(rangeFactory.apply(range.id(), projected.columns())));
    }

    private From compileFunction(BoundFromItem.FunctionRange range, RangeScope lateralScope) {
        int volatileCount = context.volatileCount;
        ExpressionCompiler expressions = new ExpressionCompiler(context, lateralScope);
        List<ProjectSet.SetCall> setCalls = new ArrayList<>();
        List<NamedValue> values = new ArrayList<>();
        range.calls()
                .forEach(call -> values.add(new NamedValue(
                        range.columnNames().getFirst(), compileFunctionValue(expressions, call, setCalls))));
        Scalar.Slot ordinality = context.createSlot(Types.INT8, "ordinality");
        CompiledQuery results = new CompiledQuery(
                        SelectBlock.expandSets(
                                context, LogicalPlan.Planned.SINGLE_ROW, setCalls, ordinality.getIndex()),
                        values)
                .project(context);
        List<NamedValue> columns = new ArrayList<>();
        for (NamedValue result : results.columns()) {
            columns.addAll(
                    result.value().getType().kind() == TypeKind.RECORD
                            ? ScalarFactory.expandRecord(result.value())
                            : List.of(result));
        }
        List<Integer> columnIds = new ArrayList<>();
        List<SqlType.Field> fields =
                values.size() == 1 ? range.calls().getFirst().type().fields() : List.of();
        for (int i = 0; i < columns.size(); i++) {
            SqlType.Field origin = i < fields.size() && fields.get(i).relationOid() != 0 ? fields.get(i) : null;
            columnIds.add(origin == null ? i + 1 : origin.columnId());
        }
        if (range.withOrdinality()) {
            columns.add(new NamedValue(
                    "ordinality", setCalls.isEmpty() ? new Scalar.Constant(Types.INT8, 1L) : ordinality));
            columnIds.add(BoundExpression.ColumnReference.ORDINALITY_COLUMN_ID);
        }
        CompiledQuery query = new CompiledQuery(results.source(), columns).project(context);
        // The clause can run for each row of an outer query, or in each step of a recursion.
        boolean mustRunOnce = context.volatileCount != volatileCount
                && LogicalPlan.subtract(query.source().dependencies, context.commonTableSlots)
                        .isEmpty()
                && (outerScope.hasRanges() || !context.workingTableSlots.isEmpty());
        return new From(
                mustRunOnce ? context.volatileSources.materialize(query.source()) : query.source(),
                List.of(new CompiledRange(range.id(), query.columns(), columnIds, null, null)));
    }

    /** Returns the value of call for one row, and adds call to setCalls if it returns a set. */
    private Scalar compileFunctionValue(
            ExpressionCompiler expressions, BoundExpression call, List<ProjectSet.SetCall> setCalls) {
        if (!(call instanceof BoundExpression.Call || call instanceof BoundExpression.RoutineCall)) {
            return expressions.compile(call);
        }
        CallCompiler.Invocation invocation = new CallCompiler(expressions).compileInvocation(call);
        if (!invocation.isSetReturning()) {
            return context.scalars.fold(invocation.toCall());
        }
        ResolvedFunction function = invocation.function();
        Scalar.Slot slot =
                context.createSlot(function.returnType(), function.definition().name());
        setCalls.add(new ProjectSet.SetCall(function, invocation.arguments(), slot.getIndex()));
        return slot;
    }

    private From compileJoin(BoundFromItem.Join join, RangeScope lateralScope) {
        From left = compileItem(join.left(), lateralScope);
        From right = compileItem(join.right(), left.createScope(lateralScope));
        JoinType type = join.type();
        left = type == JoinType.RIGHT || type == JoinType.FULL ? makeNullable(left) : left;
        right = type == JoinType.LEFT || type == JoinType.FULL ? makeNullable(right) : right;
        if (type != JoinType.INNER) {
            context.volatileSources.registerNullableSide(type == JoinType.RIGHT ? left.source : right.source);
        }
        List<CompiledRange> ranges = LogicalPlan.concatenate(left.ranges, right.ranges);
        List<Scalar> conditions =
                new ExpressionCompiler(context, new RangeScope(outerScope, ranges)).compileConjuncts(join.condition());
        LogicalPlan source = switch (type) {
            case INNER ->
                context.volatileConditions.filter(
                        LogicalPlan.InnerJoin.create(List.of(left.source, right.source), List.of()), conditions);
            case LEFT, FULL -> new LogicalPlan.OuterJoin(left.source, right.source, conditions, type == JoinType.FULL);
            case RIGHT -> new LogicalPlan.OuterJoin(right.source, left.source, conditions, false);
        };
        if (source instanceof LogicalPlan.OuterJoin outerJoin) {
            UnusedJoins.registerJoin(outerJoin, context);
        }
        return new From(source, ranges);
    }

    /** Returns side as the side of an outer join that is extended with nulls. */
    private From makeNullable(From side) {
        if (side.source.dependencies.intersects(context.workingTableSlots)) {
            throw new SqlException(
                    SqlState.INVALID_RECURSION,
                    "a recursive reference must not appear on the nullable side of an outer join");
        }
        boolean needsMarker = side.ranges.stream().anyMatch(range -> range.table() == null && !range.isNullable());
        Scalar.Slot marker =
                needsMarker ? new Scalar.Slot(Types.BOOL, context.budget.allocateSlots(1), "present") : null;
        return new From(
                marker == null
                        ? side.source
                        : new LogicalPlan.Projection(
                                side.source, List.of(marker), List.of(new Scalar.Constant(Types.BOOL, true))),
                side.ranges.stream().map(range -> range.makeNullable(marker)).toList());
    }
}
