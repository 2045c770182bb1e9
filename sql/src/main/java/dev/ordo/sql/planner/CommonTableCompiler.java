package dev.ordo.sql.planner;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import dev.ordo.sql.bound.BoundFromItem;
import dev.ordo.sql.bound.BoundQuery;
import dev.ordo.sql.bound.BoundStatement;
import dev.ordo.sql.bound.BoundTrees;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.executor.Operator;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.executor.operator.CommonTables;
import dev.ordo.sql.planner.optimizer.FilterPushdown;
import dev.ordo.sql.planner.optimizer.LogicalPlan;
import dev.ordo.sql.planner.optimizer.NamedValue;
import dev.ordo.sql.planner.optimizer.OrderDependence;
import dev.ordo.sql.planner.optimizer.PhysicalPlan;
import dev.ordo.sql.planner.optimizer.PhysicalPlanner;
import dev.ordo.sql.type.SqlType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Compiles one WITH clause. The first reference to a plain query is inlined, so that conditions reach its indexes; other
 * references share one result. A MATERIALIZED, volatile, recursive or modifying statement is always shared. So is a
 * query with several references whose result depends on its plan.
 */
final class CommonTableCompiler {
    private static final double WORKING_TABLE_ROW_COUNT = 10;

    private final CompilerContext context;
    private final List<CommonTables.Definition> definitions = new ArrayList<>();
    private final BitSet tableSlots = new BitSet();
    private final BitSet dependencies = new BitSet();
    private final boolean hasMaterializedQuery;
    private final RangeScope scope;
    private final boolean runsOnce;
    private final Supplier<Multiset<Integer>> references;
    private boolean hasPlanDependentDefinition;

    CommonTableCompiler(
            CompilerContext context, BoundStatement statement, RangeScope outerScope, QueryPosition position) {
        BoundStatement.With with = requireNonNull(statement.with());
        this.context = context;
        this.scope = new RangeScope(outerScope, List.of());
        this.hasMaterializedQuery = with.tables().stream().anyMatch(BoundStatement.CommonTable::isMaterialized);
        this.runsOnce = position.runsOnce();
        this.references = Suppliers.memoize(() -> HashMultiset.create(Lists.transform(
                BoundTrees.findAll(statement, BoundFromItem.CommonTableRange.class),
                BoundFromItem.CommonTableRange::tableId)));
        BitSet singleRunIds =
                context.isLockingCursor && position.runsOnce() ? findSingleRunIds(statement, with) : new BitSet();
        for (BoundStatement.CommonTable table : with.tables()) {
            scope.commonTables.put(
                    table.id(),
                    compileTable(
                            table,
                            with.isRecursive(),
                            singleRunIds.get(table.id()) ? position.toOperand() : QueryPosition.REPEATED));
        }
        context.reserveDepth(with.tables().size());
    }

    /** Returns the ids of the tables of with whose only reference runs once for each run of statement. */
    private BitSet findSingleRunIds(BoundStatement statement, BoundStatement.With with) {
        BitSet ids = new BitSet();
        addSingleRunReferences(statement, ids);
        for (BoundStatement.CommonTable table : with.tables().reversed()) {
            if (ids.get(table.id()) && references.get().count(table.id()) == 1) {
                addSingleRunReferences(table.statement(), ids);
            } else {
                ids.clear(table.id());
            }
        }
        return ids;
    }

    private static void addSingleRunReferences(Object node, BitSet tableIds) {
        switch (node) {
            case BoundQuery query -> addSingleRunReferences(query.body(), tableIds);
            case BoundQuery.SetOperation _, BoundFromItem.SubqueryRange _ ->
                BoundTrees.forEachChild(node, child -> addSingleRunReferences(child, tableIds));
            case BoundQuery.Select select
            when select.from().size() == 1 ->
                addSingleRunReferences(select.from().getFirst(), tableIds);
            case BoundFromItem.CommonTableRange range -> tableIds.set(range.tableId());
            default -> {}
        }
    }

    RangeScope getScope() {
        return scope;
    }

    /** Returns the factory of the references to table. */
    private Supplier<CompiledQuery> compileTable(
            BoundStatement.CommonTable table, boolean isRecursive, QueryPosition position) {
        int volatileCount = context.volatileCount;
        int planDependentCount = context.planDependentCount;
        boolean isModifying = table.statement() instanceof BoundStatement.Modification;
        context.needsSnapshot |= isModifying;
        context.hasModifyingCommonTable |= isModifying;
        CompiledQuery query = compileStatement(table, position);
        if (isModifying || isRecursive || context.volatileCount != volatileCount) {
            return share(table.name(), query, isModifying);
        }
        boolean isPlanDependent =
                context.isPlanDependent(query.source()) || context.planDependentCount != planDependentCount;
        if (table.isMaterialized() || (isPlanDependent && references.get().count(table.id()) > 1)) {
            Supplier<CompiledQuery> shared = share(table.name(), query, false);
            return () -> restoreOrigins(shared.get(), query);
        }
        Iterator<CompiledQuery> inlined = List.of(query).iterator();
        Supplier<Supplier<CompiledQuery>> shared =
                Suppliers.memoize(() -> share(table.name(), compileStatement(table, position), false));
        return () -> {
            context.planDependentCount += isPlanDependent ? 1 : 0;
            return inlined.hasNext() ? inlined.next() : shared.get().get();
        };
    }

    /** Gives the columns of reference the origins of those of query, by which a read of an escrow column is recognized. */
    private static CompiledQuery restoreOrigins(CompiledQuery reference, CompiledQuery query) {
        // Each reference is another scan, for which one of its slots stands.
        Map<Integer, Integer> scanIds = new HashMap<>();
        List<NamedValue> columns = new ArrayList<>();
        for (NamedValue column : query.withValues(reference.getValues()).columns()) {
            int slotIndex = column.value().getSlots().nextSetBit(0);
            columns.add(column.withScanId(scanIds.computeIfAbsent(column.scanId(), _ -> slotIndex)));
        }
        return new CompiledQuery(reference.source(), columns);
    }

    private CompiledQuery compileStatement(BoundStatement.CommonTable table, QueryPosition position) {
        CompiledQuery query = table.isSelfReferencing()
                ? context.queries.compileWith(
                        table.statement(), scope, QueryPosition.REPEATED, termScope -> compileTerms(table, termScope))
                : context.queries.compile(table.statement(), scope, position);
        return query.withNames(table.columnNames());
    }

    private Supplier<CompiledQuery> share(String name, CompiledQuery query, boolean isModifying) {
        CompiledQuery projected = query.project(context);
        boolean isPlanDependent = context.isPlanDependent(projected.source());
        hasPlanDependentDefinition |= isPlanDependent;
        PhysicalPlan plan = isPlanDependent && !runsOnce && !isModifying
                ? context.planner.planRepeated(projected.source())
                : context.planner.plan(projected.source());
        int tableSlot = context.budget.allocateSlots(1);
        int[] columnSlots = LogicalPlan.getIndexes(
                projected.getValues().stream().map(Scalar.Slot.class::cast).toList());
        definitions.add(new CommonTables.Definition(name, plan.operator(), columnSlots, tableSlot, isModifying));
        context.commonTableSlots.set(tableSlot);
        context.modifyingTableSlots.set(
                tableSlot, isModifying || projected.source().dependencies.intersects(context.modifyingTableSlots));
        tableSlots.set(tableSlot);
        dependencies.or(projected.source().dependencies);
        return () -> scan(name, tableSlot, projected.columns(), plan.rowCount(), plan.isSingleRow());
    }

    private CompiledQuery scan(
            String name, int tableSlot, List<NamedValue> columns, double rowCount, boolean isSingleRow) {
        List<Scalar.Slot> slots = columns.stream()
                .map(column -> context.createSlot(column.value().getType(), column.name()))
                .toList();
        BitSet scanDependencies = new BitSet();
        scanDependencies.set(tableSlot);
        PhysicalPlan plan = new PhysicalPlan(
                new CommonTables.Scan(name, tableSlot, LogicalPlan.getIndexes(slots)),
                rowCount,
                rowCount,
                false,
                isSingleRow);
        return CompiledQuery.ofSlots(
                new LogicalPlan.Planned(plan, LogicalPlan.collectSlots(slots), scanDependencies), slots);
    }

    private CompiledQuery compileTerms(BoundStatement.CommonTable table, RangeScope initialScope) {
        BoundQuery.SetOperation union = (BoundQuery.SetOperation) ((BoundQuery) table.statement()).body();
        CompiledQuery initial = context.queries
                .compile(union.left(), initialScope, QueryPosition.REPEATED)
                .withNames(table.columnNames());
        int workingTableSlot = context.budget.allocateSlots(1);
        context.workingTableSlots.set(workingTableSlot);
        context.activeWorkingTableSlots.set(workingTableSlot);
        RangeScope stepScope = new RangeScope(initialScope, List.of());
        stepScope.commonTables.put(
                table.id(),
                () -> scan(table.name(), workingTableSlot, initial.columns(), WORKING_TABLE_ROW_COUNT, false));
        CompiledQuery step = context.queries.compile(union.right(), stepScope, QueryPosition.REPEATED);
        if (PhysicalPlanner.isAggregateOf(step.source(), workingTableSlot)) {
            throw new SqlException(
                    SqlState.INVALID_RECURSION,
                    "aggregate functions are not allowed in a recursive query's recursive term");
        }
        return createRecursion(union, initial, step, workingTableSlot);
    }

    private CompiledQuery createRecursion(
            BoundQuery.SetOperation union, CompiledQuery initial, CompiledQuery step, int workingTableSlot) {
        List<Scalar.Slot> slots = context.queries.createResultSlots(union, initial);
        LogicalPlan initialSource = initial.projectInto(slots, context);
        LogicalPlan stepSource = step.projectInto(slots, context);
        Operator recursion = new CommonTables.Recursion(
                context.planner.plan(initialSource).operator(),
                context.planner.planUnordered(stepSource).operator(),
                LogicalPlan.getIndexes(slots),
                union.columnTypes().toArray(new SqlType[0]),
                workingTableSlot,
                union.isAll());
        context.activeWorkingTableSlots.clear(workingTableSlot);
        BitSet recursionDependencies = LogicalPlan.unite(initialSource.dependencies, stepSource.dependencies);
        recursionDependencies.clear(workingTableSlot);
        return CompiledQuery.ofSlots(
                new LogicalPlan.Planned(
                                PhysicalPlan.create(recursion, WORKING_TABLE_ROW_COUNT * 10),
                                LogicalPlan.collectSlots(slots),
                                recursionDependencies)
                        .markOrderSensitiveIf(context.isPlanDependent(initialSource)
                                || context.isPlanDependent(stepSource)
                                || (!union.isAll() && OrderDependence.hasInexactKey(slots))),
                slots);
    }

    /** Returns body, which was compiled in {@link #getScope}, with the shared tables around it. */
    CompiledQuery attachTo(CompiledQuery body) {
        if (definitions.isEmpty()) {
            return body;
        }
        // A subquery in a result column may read a common table, which exists only while the operator is open.
        CompiledQuery query =
                LogicalPlan.collectSlots(body.getValues()).intersects(tableSlots) ? body.project(context) : body;
        PhysicalPlan plan = context.planner.plan(query.source());
        LogicalPlan.Planned source = new LogicalPlan.Planned(
                plan.withOperator(new CommonTables.With(definitions, plan.operator())),
                query.source().outputs,
                LogicalPlan.subtract(LogicalPlan.unite(query.source().dependencies, dependencies), tableSlots));
        source.markOrderSensitiveIf(hasPlanDependentDefinition || context.isPlanDependent(query.source()));
        if (hasMaterializedQuery || context.volatileSources.hasSideEffects(query.source())) {
            source.pushdown =
                    new FilterPushdown(query.source(), rows -> new CommonTables.With(definitions, rows), false);
        }
        if (hasMaterializedQuery
                && !query.source().equals(body.source())
                && query.source() instanceof LogicalPlan.Projection projection
                && projection.expressions.stream().noneMatch(Scalar::isVolatile)) {
            source.resultSlots.or(LogicalPlan.collectSlots(projection.slots));
        }
        return new CompiledQuery(source, query.columns());
    }
}
