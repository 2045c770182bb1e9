package dev.ordo.sql.textbinder;

import dev.ordo.sql.ast.Expression;
import dev.ordo.sql.ast.Query;
import dev.ordo.sql.ast.SortKey;
import dev.ordo.sql.catalog.Index;
import dev.ordo.sql.catalog.View;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.executor.expression.RowVersions;
import dev.ordo.sql.executor.expression.RowsUnchanged;
import dev.ordo.sql.executor.operator.LockRows;
import dev.ordo.sql.executor.operator.ProjectSet;
import dev.ordo.sql.executor.sort.Ordering;
import dev.ordo.sql.type.Types;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Binds one SELECT block with the ORDER BY, LIMIT and locking clauses of its query. */
final class SelectBinder {
    private static final int MAX_COLUMN_COUNT = 1664;
    private static final String VOLATILE_KEY = "a volatile key of GROUP BY, ORDER BY or DISTINCT ON";

    private final Binder binder;
    private final Query query;
    private final Query.Select select;
    private final Scope outerScope;
    private final FromBinder.BoundFrom from;
    private final Scope scope;
    private final LockedTables lockedTables;
    private final SelectBlock block;

    /** The result columns, followed by the other expressions of ORDER BY and DISTINCT ON. */
    private List<NamedValue> targets = new ArrayList<>();

    private final BitSet groupedSetSlots = new BitSet();
    private int columnCount;
    private LogicalPlan source;

    SelectBinder(Binder binder, Query query, Query.Select select, Scope outerScope) {
        this.binder = binder;
        this.query = query;
        this.select = select;
        this.outerScope = outerScope;
        if (binder.lockableRows != null && !query.locking().isEmpty()) {
            binder.lockableRows.sources.addLockingQuery(query);
        }
        this.lockedTables = new LockedTables(binder, query);
        this.from =
                new FromBinder(binder, outerScope, lockedTables).bindItems(FromBinder.BoundFrom.EMPTY, select.from());
        this.scope = from.createScope(outerScope);
        this.block = new SelectBlock(binder, select.windows());
        this.source = from.source();
        scope.block = block;
    }

    BoundQuery bind() {
        BoundQuery result = bindClauses();
        if (binder.lockableRows != null) {
            binder.lockableRows.addQuery(query, result.source(), from.variables());
        }
        return result;
    }

    private BoundQuery bindClauses() {
        targets = block.bindAt(
                SelectBlock.Position.OUTPUT,
                () -> createBinder("the select list").bindItems(select.items()));
        if (select.items().isEmpty() && select.from().isEmpty() && select.where() == null) {
            binder.denyReplayBefore(3, "a SELECT without columns and tables");
        }
        Scalar fetchCondition = addRowVersions();
        columnCount = targets.size();
        if (columnCount > MAX_COLUMN_COUNT) {
            throw Binder.createError(
                    SqlState.TOO_MANY_COLUMNS, "target lists can have at most %d entries", MAX_COLUMN_COUNT);
        }
        source = EvaluationOrder.orderConditions(
                source.filter(createBinder("WHERE").bindConjuncts(select.where())), binder);
        List<Scalar> having = block.bindAt(SelectBlock.Position.HAVING, () -> bindHaving(select.having()));
        List<Integer> sortTargets = query.orderBy().stream()
                .map(key -> findOrAddTarget(key.expression(), "ORDER BY"))
                .toList();
        List<Integer> distinctTargets = select.isDistinct()
                ? IntStream.range(0, columnCount).boxed().toList()
                : select.distinctOn().stream()
                        .map(key -> findOrAddTarget(key, "DISTINCT ON"))
                        .toList();
        checkDistinctOrder(sortTargets, distinctTargets);
        boolean isGrouped = !select.groupBy().isEmpty() || select.having() != null || !block.aggregates.isEmpty();
        boolean isRowMerging = isGrouped || !distinctTargets.isEmpty() || !block.windows.isEmpty();
        List<LockRows.Target> lockTargets = lockedTables.bindTargets(from.variables(), isRowMerging);
        checkLockingClauses();
        if (isGrouped) {
            group(new ArrayList<>(having));
        }
        source = block.windows.computeWindows(source);
        block.windows.getVolatileKeySlots().forEach(this::replaceInTargets);
        boolean mayExpandSetsLast = !sortTargets.isEmpty()
                && !block.readsSetCall(LogicalPlan.concatenate(sortTargets, distinctTargets).stream()
                        .map(index -> targets.get(index).value())
                        .toList());
        boolean expandsSetsLast = mayExpandSetsLast
                && (!select.distinctOn().isEmpty()
                        || (!select.isDistinct()
                                && block.hasVolatileSetCall()
                                && !binder.usesOldBehavior("a volatile set-returning call with ORDER BY")));
        if (!block.setCalls.isEmpty() && expandsSetsLast) {
            binder.denyReplayBefore(3, "DISTINCT ON with a set-returning function");
        }
        if (!block.setCalls.isEmpty() && !expandsSetsLast) {
            source = SelectBlock.expandSets(binder, source, block.setCalls, binder.allocateSlots(1));
        }
        LogicalPlan.concatenate(sortTargets, distinctTargets).forEach(this::prepareKey);
        List<Ordering> order = new ArrayList<>();
        for (SortKey key : query.orderBy()) {
            order.add(ExpressionBinder.createOrdering(
                    targets.get(sortTargets.get(order.size())).value(), key.descending(), key.nullsFirst()));
        }
        List<Scalar> distinctKeys = distinctTargets.stream()
                .map(index -> targets.get(index).value())
                .toList();
        return new ResultClauses(binder, query, from.createScope(outerScope), isRowMerging ? null : fetchCondition)
                .apply(
                        new BoundQuery(source, targets.subList(0, columnCount)),
                        order,
                        distinctKeys,
                        lockTargets,
                        lockedTables.locksOwnRows(),
                        expandsSetsLast ? block.setCalls : List.of());
    }

    /** Returns the condition under which a locking cursor returns a row, or null for any other query. */
    @SuppressWarnings("ReferenceEquality")
    private @Nullable Scalar addRowVersions() {
        LockableRows lockableRows = binder.lockableRows;
        boolean isOutermost = query == binder.lockingCursorQuery;
        if (lockableRows == null) {
            return null;
        }
        List<Scalar> keys = new ArrayList<>();
        for (Scope.RangeVariable variable : from.variables()) {
            if (lockableRows.sources.skipsChangedRows(query, variable.name())) {
                for (LogicalPlan.TableRows rows : lockableRows.listTables(variable)) {
                    keys.add(binder.readColumn(
                            new NamedValue("key", new Scalar.Slot(Types.BYTEA, rows.getKeySlot(), rows.alias))));
                }
            }
        }
        if (!keys.isEmpty() && !lockableRows.sources.isEvaluatedOnce(query)) {
            binder.volatileCount++; // A repeated scan would skip rows that it has returned.
        }
        RowVersions versions = new RowVersions(keys);
        if (isOutermost && !query.locking().isEmpty()) {
            targets.add(new NamedValue("", versions)); // No ORDER BY can name it.
        }
        return keys.isEmpty() ? null : new RowsUnchanged(versions);
    }

    private ExpressionBinder createBinder(String clauseName) {
        return new ExpressionBinder(binder, scope, clauseName);
    }

    /** Keeps IN as a comparison, since its left side may be a grouping key that a subquery could not refer to. */
    private List<Scalar> bindHaving(@Nullable Expression condition) {
        return condition == null
                ? List.of()
                : EvaluationOrder.orderConjuncts(
                        LogicalPlan.splitConjuncts(createBinder("HAVING").bindCondition(condition, "HAVING")), binder);
    }

    private int findOrAddTarget(Expression expression, String clauseName) {
        int index = ResultClauses.findColumn(targets.subList(0, columnCount), expression, clauseName);
        if (index >= 0) {
            return index;
        }
        Scalar value = block.bindAt(
                SelectBlock.Position.OUTPUT, () -> createBinder(clauseName).bind(expression));
        index = findEqualTarget(value);
        if (index >= 0) {
            return index;
        }
        targets.add(new NamedValue("key", value));
        return targets.size() - 1;
    }

    /** Returns the index of the target that computes key, or -1. */
    private int findEqualTarget(Scalar key) {
        List<Scalar> values = NamedValue.getValues(targets);
        // A shared plan has parameters for the literals of the select list, but not for those of key.
        if (key.isVolatile()
                && values.stream()
                        .anyMatch(value ->
                                value.isVolatile() && !value.getOperands().isEmpty())
                && TableCompiler.hasLiteral(key)
                && !binder.usesOldBehavior(VOLATILE_KEY)) {
            binder.dependsOnLiterals = true;
        }
        return values.indexOf(key);
    }

    /** Makes the targets read slot in place of the volatile key that it holds. */
    private void replaceInTargets(Scalar key, Scalar slot) {
        targets.replaceAll(target -> target.withValue(target.value().replace(key, slot)));
    }

    /** Returns key, or its slot if it is volatile and occurs in having or in a target other than that at targetIndex. */
    private Scalar shareGroupKey(Scalar key, int targetIndex, List<Scalar> having) {
        List<Scalar> consumers = LogicalPlan.concatenate(NamedValue.getValues(targets), having);
        if (targetIndex >= 0) {
            consumers.remove(targetIndex);
        }
        if (key.isVolatile()
                && key.getSize() > 1
                && consumers.stream().anyMatch(Scalar::isVolatile)
                && !binder.usesOldBehavior(VOLATILE_KEY)) {
            binder.dependsOnLiterals = true; // Equal literals would become different parameters.
        }
        if (!key.isVolatile()
                || consumers.stream().noneMatch(consumer -> contains(consumer, key))
                || binder.usesOldBehavior(VOLATILE_KEY)) {
            return key;
        }
        Scalar.Slot slot = binder.createSlot(key.getType(), "key");
        source = new LogicalPlan.Projection(source, List.of(slot), List.of(key));
        // A result column that is a key of its own has its own value.
        List<NamedValue> oldTargets = List.copyOf(targets);
        List<Integer> otherKeyIndexes = listGroupKeys().stream()
                .map(this::findGroupTarget)
                .filter(index -> index >= 0 && index != targetIndex)
                .toList();
        replaceInTargets(key, slot);
        otherKeyIndexes.forEach(index -> targets.set(index, oldTargets.get(index)));
        having.replaceAll(condition -> condition.replace(key, slot));
        return slot;
    }

    private static boolean contains(Scalar expression, Scalar part) {
        return expression.equals(part)
                || expression.getOperands().stream().anyMatch(operand -> contains(operand, part));
    }

    private void checkDistinctOrder(List<Integer> sortTargets, List<Integer> distinctTargets) {
        Set<Integer> missingTargets = new HashSet<>(distinctTargets);
        for (int target : sortTargets) {
            missingTargets.remove(target);
            if (!distinctTargets.contains(target) && (select.isDistinct() || !missingTargets.isEmpty())) {
                throw new SqlException(
                        SqlState.INVALID_COLUMN_REFERENCE,
                        select.isDistinct()
                                ? "for SELECT DISTINCT, ORDER BY expressions must appear in select list"
                                : "SELECT DISTINCT ON expressions must match initial ORDER BY expressions");
            }
        }
    }

    /** Gives the target at index a type, and a slot if it must not be evaluated twice. */
    private void prepareKey(int index) {
        NamedValue target = targets.get(index);
        target = target.withValue(binder.coercions.resolveUnknown(target.value()));
        ExpressionBinder.createOrdering(target.value(), false, false);
        if (target.value().isVolatile()) {
            BoundQuery projected = new BoundQuery(source, List.of(target)).project(binder);
            source = projected.source();
            target = projected.columns().getFirst();
        }
        targets.set(index, target);
    }

    @SuppressWarnings("ReferenceEquality")
    private void checkLockingClauses() {
        for (Query.LockingClause clause : query.locking()) {
            for (String name : clause.tables()) {
                if (from.variables().stream()
                        .noneMatch(variable -> variable.name().equals(name))) {
                    throw Binder.createError(
                            SqlState.UNDEFINED_TABLE,
                            "relation \"%s\" in FOR UPDATE clause not found in FROM clause",
                            name);
                }
            }
            binder.readsLockingView |= binder.readsLimitedView || query != binder.outermostStatement;
            new LockingPrivileges(binder, outerScope).checkItems(select.from(), clause.tables());
        }
    }

    private void group(List<Scalar> having) {
        List<Scalar> keys = new ArrayList<>();
        listGroupKeys().forEach(key -> keys.add(bindGroupKey(key, having)));
        if (!groupedSetSlots.isEmpty()) {
            source = SelectBlock.expandSets(
                    binder,
                    source,
                    block.setCalls.stream()
                            .filter(call -> groupedSetSlots.get(call.slot()))
                            .toList(),
                    binder.allocateSlots(1));
            block.setCalls.removeIf(call -> groupedSetSlots.get(call.slot()));
        }
        List<Scalar> consumers = LogicalPlan.concatenate(NamedValue.getValues(targets), having);
        consumers.addAll(block.windows.getInputExpressions());
        block.setCalls.forEach(call -> consumers.addAll(call.arguments()));
        BitSet ungroupedSlots = findUngroupedSlots(keys, LogicalPlan.collectSlots(consumers));
        consumers.forEach(consumer -> checkGrouped(consumer, keys, ungroupedSlots));
        BitSet groupSlots = LogicalPlan.intersect(LogicalPlan.collectSlots(consumers), source.outputs);
        source = new LogicalPlan.Grouping(source, keys, groupSlots, block.aggregates).filter(having);
    }

    /** Returns the index of the result column that a key of GROUP BY names, or -1. */
    private int findGroupTarget(Expression key) {
        boolean isInputColumn = key instanceof Expression.ColumnReference reference
                && (reference.table() != null || Scope.findColumn(scope.columns, reference) != null);
        return isInputColumn ? -1 : ResultClauses.findColumn(targets.subList(0, columnCount), key, "GROUP BY");
    }

    private List<Expression> listGroupKeys() {
        return select.groupBy().stream()
                .flatMap(key -> key instanceof Expression.Row row ? row.fields().stream() : Stream.of(key))
                .toList();
    }

    private Scalar bindGroupKey(Expression expression, List<Scalar> having) {
        int index = findGroupTarget(expression);
        if (index < 0) {
            Scalar key = block.bindAt(
                    SelectBlock.Position.GROUP_KEY,
                    () -> createBinder("GROUP BY").bindTyped(expression));
            markGroupedSets(key);
            index = findEqualTarget(key);
            if (index < 0) {
                return shareGroupKey(
                        ExpressionBinder.createOrdering(key, false, false).expression(), -1, having);
            }
        }
        BitSet slots = targets.get(index).value().getSlots();
        if (block.aggregates.stream().anyMatch(call -> slots.get(call.slot()))) {
            throw new SqlException(SqlState.GROUPING_ERROR, "aggregate functions are not allowed in GROUP BY");
        }
        if (block.windows.readsResult(slots)) {
            throw new SqlException(SqlState.WINDOWING_ERROR, "window functions are not allowed in GROUP BY");
        }
        markGroupedSets(targets.get(index).value());
        targets.set(
                index,
                targets.get(index).withValue(shareGroupKey(targets.get(index).value(), index, having)));
        prepareKey(index);
        return targets.get(index).value();
    }

    /** Marks the set-returning calls that key reads, which have to run before the grouping. */
    private void markGroupedSets(Scalar key) {
        BitSet slots = key.getSlots();
        for (ProjectSet.SetCall call : block.setCalls.reversed()) {
            if (slots.get(call.slot())) {
                if (key.isVolatile()) {
                    throw SqlException.unsupported("a volatile expression of a set-returning function in GROUP BY");
                }
                groupedSetSlots.set(call.slot());
                slots.or(LogicalPlan.collectSlots(call.arguments()));
            }
        }
    }

    /** Returns the input slots that may vary within a group. A table's primary key determines its other columns. */
    private BitSet findUngroupedSlots(List<Scalar> keys, BitSet consumedSlots) {
        BitSet slots = LogicalPlan.subtract(
                source.outputs,
                LogicalPlan.collectSlots(
                        keys.stream().filter(Scalar.Slot.class::isInstance).toList()));
        for (Scope.RangeVariable variable : from.variables()) {
            LogicalPlan.TableRows rows = variable.table();
            Index primaryKey = rows == null ? null : rows.table.findPrimaryKey();
            if (rows != null
                    && primaryKey != null
                    && primaryKey.isUnique()
                    && primaryKey.getColumnIds().stream()
                            .noneMatch(id -> slots.get(rows.firstSlot + rows.table.getColumnIndex(id)))) {
                if (binder.isInStatementText()
                        && LogicalPlan.intersect(slots, rows.outputs).intersects(consumedSlots)) {
                    binder.dependencies.add(new View.Dependency(primaryKey.oid(), 0));
                }
                slots.andNot(rows.outputs);
            }
        }
        return slots;
    }

    private static void checkGrouped(Scalar expression, List<Scalar> keys, BitSet ungroupedSlots) {
        if (keys.contains(expression)) {
            return;
        }
        if (expression.getOperands().isEmpty() && PhysicalPlanner.reads(expression, ungroupedSlots)) {
            throw expression instanceof Scalar.Slot
                    ? Binder.createError(
                            SqlState.GROUPING_ERROR,
                            "column \"%s\" must appear in the GROUP BY clause or be used in an aggregate function",
                            expression)
                    : new SqlException(SqlState.GROUPING_ERROR, "subquery uses ungrouped column from outer query");
        }
        expression.getOperands().forEach(operand -> checkGrouped(operand, keys, ungroupedSlots));
    }
}
