package dev.ordo.sql.textbinder;

import com.google.common.collect.Sets;
import dev.ordo.sql.ast.FromItem;
import dev.ordo.sql.ast.Query;
import dev.ordo.sql.ast.WithClause;
import dev.ordo.sql.ast.WithClause.CommonTableExpression;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.executor.Operator;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.executor.operator.CommonTables;
import dev.ordo.sql.type.SqlType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Binds one WITH clause. The first reference to a plain query is inlined, so that conditions reach its indexes; other
 * references share one result. A MATERIALIZED, volatile, recursive or modifying statement is always shared.
 */
final class CommonTableBinder {
    private static final double WORKING_TABLE_ROW_COUNT = 10;

    /** A name that WITH defines. */
    @FunctionalInterface
    interface CommonTable {
        /** Returns the rows for item. A WITH query that is bound twice passes its items twice. */
        BoundQuery createReference(FromItem.Relation item);
    }

    private final Binder binder;
    private final List<CommonTables.Definition> definitions = new ArrayList<>();
    private final BitSet tableSlots = new BitSet();
    private final BitSet dependencies = new BitSet();
    private final boolean hasMaterializedQuery;
    private Scope scope;

    CommonTableBinder(Binder binder, WithClause with, Scope outerScope, boolean isTopLevel) {
        this.binder = binder;
        this.scope = outerScope;
        this.hasMaterializedQuery = with.expressions().stream().anyMatch(CommonTableExpression::isMaterialized);
        if (with.isRecursive()) {
            // Each name is visible in all of the clause, where it would otherwise denote a table of that name.
            for (CommonTableExpression expression : with.expressions()) {
                scope = define(scope, expression.name(), _ -> {
                    throw SqlException.unsupported("a reference to the later WITH query \"" + expression.name() + "\"");
                });
            }
        }
        Set<String> names = new HashSet<>();
        for (CommonTableExpression expression : with.expressions()) {
            if (!names.add(expression.name())) {
                throw Binder.createError(
                        SqlState.DUPLICATE_ALIAS, "WITH query name \"%s\" specified more than once", expression.name());
            }
            if (!isTopLevel && !(expression.statement() instanceof Query)) {
                throw new SqlException(
                        SqlState.FEATURE_NOT_SUPPORTED,
                        "WITH clause containing a data-modifying statement must be at the top level");
            }
            scope = define(scope, expression.name(), bindDefinition(expression, with.isRecursive(), scope));
        }
        binder.reserveDepth(with.expressions().size());
    }

    Scope getScope() {
        return scope;
    }

    private static Scope define(Scope parent, String name, CommonTable table) {
        Scope scope = new Scope(parent, List.of(), List.of());
        scope.commonTables.put(name, table);
        return scope;
    }

    private CommonTable bindDefinition(CommonTableExpression expression, boolean isRecursive, Scope definitionScope) {
        int volatileCount = binder.volatileCount;
        boolean isModifying = !(expression.statement() instanceof Query);
        binder.needsSnapshot |= isModifying;
        BoundQuery query =
                isRecursive ? bindRecursive(expression, definitionScope) : bindStatement(expression, definitionScope);
        if (isModifying || isRecursive || binder.volatileCount != volatileCount) {
            CommonTable shared = share(expression.name(), query, isModifying);
            if (isModifying && query.columns().isEmpty()) {
                return _ -> {
                    throw Binder.createError(
                            SqlState.FEATURE_NOT_SUPPORTED,
                            "WITH query \"%s\" does not have a RETURNING clause",
                            expression.name());
                };
            }
            return shared;
        }
        if (expression.isMaterialized() && !binder.usesOldBehavior("MATERIALIZED")) {
            CommonTable shared = share(expression.name(), query, false);
            // The columns keep their origins, by which a read of an escrow column is recognized.
            return item -> {
                BoundQuery reference = shared.createReference(item);
                // Each reference is another scan, for which one of its slots stands.
                Map<Integer, Integer> scanIds = new HashMap<>();
                List<NamedValue> columns = new ArrayList<>();
                for (NamedValue column : query.withValues(reference.getValues()).columns()) {
                    int slotIndex =
                            LogicalPlan.collectSlots(List.of(column.value())).nextSetBit(0);
                    columns.add(column.withScanId(scanIds.computeIfAbsent(column.scanId(), _ -> slotIndex)));
                }
                return new BoundQuery(reference.source(), columns);
            };
        }
        return new CommonTable() {
            private boolean isInlined;
            private @Nullable CommonTable shared;

            @Override
            public BoundQuery createReference(FromItem.Relation item) {
                if (!isInlined) {
                    isInlined = true;
                    return query;
                }
                if (shared == null) {
                    shared = share(expression.name(), bindStatement(expression, definitionScope), false);
                }
                return shared.createReference(item);
            }
        };
    }

    private BoundQuery bindStatement(CommonTableExpression expression, Scope definitionScope) {
        return nameColumns(expression, binder.queries.bindStatement(expression.statement(), definitionScope, false));
    }

    private BoundQuery nameColumns(CommonTableExpression expression, BoundQuery query) {
        return new BoundQuery(
                query.source(),
                FromBinder.renameColumns(
                        query.resolveUnknowns(binder).columns(), expression.name(), expression.columnNames()));
    }

    private CommonTable share(String name, BoundQuery query, boolean isModifying) {
        BoundQuery projected = query.project(binder);
        PhysicalPlan plan = binder.planner.plan(projected.source());
        int tableSlot = binder.allocateSlots(1);
        int[] columnSlots = LogicalPlan.getIndexes(
                projected.getValues().stream().map(Scalar.Slot.class::cast).toList());
        definitions.add(new CommonTables.Definition(name, plan.operator(), columnSlots, tableSlot, isModifying));
        binder.commonTableSlots.set(tableSlot);
        binder.modifyingTableSlots.set(
                tableSlot, isModifying || projected.source().dependencies.intersects(binder.modifyingTableSlots));
        tableSlots.set(tableSlot);
        dependencies.or(projected.source().dependencies);
        return _ -> scan(name, tableSlot, projected.columns(), plan.rowCount(), plan.isSingleRow());
    }

    private BoundQuery scan(
            String name, int tableSlot, List<NamedValue> columns, double rowCount, boolean isSingleRow) {
        List<Scalar.Slot> slots = columns.stream()
                .map(column -> binder.createSlot(column.value().getType(), column.name()))
                .toList();
        BitSet scanDependencies = new BitSet();
        scanDependencies.set(tableSlot);
        PhysicalPlan plan = new PhysicalPlan(
                new CommonTables.Scan(name, tableSlot, LogicalPlan.getIndexes(slots)),
                rowCount,
                rowCount,
                false,
                isSingleRow);
        return new BoundQuery(
                new LogicalPlan.Planned(plan, LogicalPlan.collectSlots(slots), scanDependencies),
                QueryBinder.nameSlots(slots));
    }

    private BoundQuery bindRecursive(CommonTableExpression expression, Scope definitionScope) {
        String name = expression.name();
        Scope nonRecursiveScope = define(definitionScope, name, _ -> {
            throw Binder.createError(
                    SqlState.INVALID_RECURSION,
                    "recursive query \"%s\" does not have the form non-recursive-term UNION [ALL] recursive-term",
                    name);
        });
        if (!(expression.statement() instanceof Query query
                && query.body() instanceof Query.SetOperation union
                && union.operator() == Query.SetOperator.UNION
                && query.equals(new Query(query.with(), union, List.of(), null, null, List.of())))) {
            return bindStatement(expression, nonRecursiveScope);
        }
        if (query.with() == null) {
            return bindTerms(expression, union, nonRecursiveScope);
        }
        binder.denyReplayBefore(3, "WITH inside a recursive query");
        CommonTableBinder nested = new CommonTableBinder(binder, query.with(), nonRecursiveScope, false);
        boolean isHidden = query.with().expressions().stream()
                .anyMatch(other -> other.name().equals(name));
        return nested.attachTo(
                isHidden
                        ? nameColumns(expression, binder.queries.bindQuery(Query.of(union), nested.scope))
                        : bindTerms(expression, union, nested.scope));
    }

    private BoundQuery bindTerms(CommonTableExpression expression, Query.SetOperation union, Scope nonRecursiveScope) {
        String name = expression.name();
        BoundQuery initial = nameColumns(expression, binder.queries.bindQuery(union.left(), nonRecursiveScope));
        int workingTableSlot = binder.allocateSlots(1);
        binder.workingTableSlots.set(workingTableSlot);
        binder.activeWorkingTableSlots.set(workingTableSlot);
        Set<FromItem.Relation> references = Sets.newIdentityHashSet();
        BoundQuery step = binder.queries.bindQuery(union.right(), define(nonRecursiveScope, name, item -> {
            if (!references.add(item)) {
                binder.denyReplayBefore(3, "a recursive reference in a WITH query that is read twice");
            }
            return scan(name, workingTableSlot, initial.columns(), WORKING_TABLE_ROW_COUNT, false);
        }));
        if (references.isEmpty()) {
            binder.activeWorkingTableSlots.clear(workingTableSlot);
            return binder.queries.combine(union, initial, step);
        }
        if (references.size() > 1) {
            throw Binder.createError(
                    SqlState.INVALID_RECURSION,
                    "recursive reference to query \"%s\" must not appear more than once",
                    name);
        }
        if (PhysicalPlanner.isAggregateOf(step.source(), workingTableSlot)) {
            throw new SqlException(
                    SqlState.INVALID_RECURSION,
                    "aggregate functions are not allowed in a recursive query's recursive term");
        }
        return createRecursion(name, union, initial, step, workingTableSlot);
    }

    private BoundQuery createRecursion(
            String name, Query.SetOperation union, BoundQuery initial, BoundQuery step, int workingTableSlot) {
        List<SqlType> types = QueryBinder.findResultTypes(union, initial, step);
        List<Scalar.Slot> slots = new ArrayList<>();
        for (NamedValue column : initial.columns()) {
            SqlType type = types.get(slots.size());
            if (!type.isSameAs(column.value().getType())) {
                throw Binder.createError(
                        SqlState.DATATYPE_MISMATCH,
                        "recursive query \"%s\" column %d has type %s in non-recursive term but type %s overall",
                        name,
                        slots.size() + 1,
                        column.value().getType(),
                        type);
            }
            slots.add(binder.createSlot(type, column.name()));
        }
        LogicalPlan initialSource = initial.projectInto(slots, binder);
        LogicalPlan stepSource = step.projectInto(slots, binder);
        Operator recursion = new CommonTables.Recursion(
                binder.planner.plan(initialSource).operator(),
                binder.planner.plan(stepSource).operator(),
                LogicalPlan.getIndexes(slots),
                types.toArray(new SqlType[0]),
                workingTableSlot,
                union.isAll());
        binder.activeWorkingTableSlots.clear(workingTableSlot);
        BitSet recursionDependencies = LogicalPlan.unite(initialSource.dependencies, stepSource.dependencies);
        recursionDependencies.clear(workingTableSlot);
        return new BoundQuery(
                new LogicalPlan.Planned(
                        PhysicalPlan.create(recursion, WORKING_TABLE_ROW_COUNT * 10),
                        LogicalPlan.collectSlots(slots),
                        recursionDependencies),
                QueryBinder.nameSlots(slots));
    }

    /** Returns body, which was bound in {@link #getScope}, with the shared tables around it. */
    BoundQuery attachTo(BoundQuery body) {
        if (definitions.isEmpty()) {
            return body;
        }
        // A subquery in a result column may read a common table, which exists only while the operator is open.
        BoundQuery query =
                LogicalPlan.collectSlots(body.getValues()).intersects(tableSlots) ? body.project(binder) : body;
        PhysicalPlan plan = binder.planner.plan(query.source());
        LogicalPlan.Planned source = new LogicalPlan.Planned(
                plan.withOperator(new CommonTables.With(definitions, plan.operator())),
                query.source().outputs,
                LogicalPlan.subtract(LogicalPlan.unite(query.source().dependencies, dependencies), tableSlots));
        if (hasMaterializedQuery || binder.volatileSources.hasSideEffects(query.source())) {
            source.pushdown =
                    new FilterPushdown(query.source(), rows -> new CommonTables.With(definitions, rows), false);
        }
        if (hasMaterializedQuery
                && !query.source().equals(body.source())
                && query.source() instanceof LogicalPlan.Projection projection
                && projection.expressions.stream().noneMatch(Scalar::isVolatile)
                && !binder.usesOldBehavior("MATERIALIZED")) {
            source.resultSlots.or(LogicalPlan.collectSlots(projection.slots));
        }
        return new BoundQuery(source, query.columns());
    }
}
