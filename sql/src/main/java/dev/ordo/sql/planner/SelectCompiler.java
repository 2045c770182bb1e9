package dev.ordo.sql.planner;

import dev.ordo.sql.bound.BoundExpression;
import dev.ordo.sql.bound.BoundQuery;
import dev.ordo.sql.bound.GroupingPlan;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.executor.expression.RowVersions;
import dev.ordo.sql.executor.expression.RowsUnchanged;
import dev.ordo.sql.executor.operator.LockRows;
import dev.ordo.sql.executor.operator.ProjectSet;
import dev.ordo.sql.executor.sort.Ordering;
import dev.ordo.sql.executor.table.RowChanges;
import dev.ordo.sql.planner.optimizer.EvaluationOrder;
import dev.ordo.sql.planner.optimizer.LogicalPlan;
import dev.ordo.sql.planner.optimizer.NamedValue;
import dev.ordo.sql.planner.optimizer.ScalarFactory;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Compiles one SELECT block with the ORDER BY, LIMIT and locking clauses of its query. */
final class SelectCompiler {

    private final CompilerContext context;
    private final BoundQuery query;
    private final BoundQuery.Select select;

    private final FromCompiler.From from;
    private final QueryPosition position;
    private final ExpressionCompiler expressions;
    private final LockedTables lockedTables;
    private final SelectBlock block;
    private final @Nullable GroupingSetCompiler groupingSets;

    /** The result columns, followed by the other expressions of ORDER BY and DISTINCT ON. */
    private List<NamedValue> targets = new ArrayList<>();

    private final BitSet groupedSetSlots = new BitSet();

    private LogicalPlan source;

    SelectCompiler(
            CompilerContext context,
            BoundQuery query,
            BoundQuery.Select select,
            RangeScope outerScope,
            QueryPosition position) {
        this.context = context;
        GroupingPlan groupingPlan =
                GroupingPlan.tryCreate(query.id(), select.columns(), select.groupBy(), context.budget::chargeSteps);
        this.groupingSets = groupingPlan == null ? null : new GroupingSetCompiler(context, groupingPlan);
        this.query = groupingPlan == null ? query : groupingPlan.replaceKeys(query);
        this.select = groupingPlan == null ? select : (BoundQuery.Select) this.query.body();
        this.position = position;
        this.lockedTables = new LockedTables(context, query, position);
        this.from = new FromCompiler(context, outerScope, lockedTables)
                .compileItems(FromCompiler.From.EMPTY, select.from());
        this.expressions = new ExpressionCompiler(
                context,
                from.createScope(groupingSets == null ? outerScope : groupingSets.createScope(query.id(), outerScope)));
        this.block = new SelectBlock(context, query.id());
        this.source = from.source();
        expressions.scope.block = block;
    }

    CompiledQuery compile() {
        CompiledQuery result = compileClauses();
        if (context.isLockingCursor) {
            lockedTables.exportCursorTables(from.ranges(), result.source());
        }
        return result;
    }

    private CompiledQuery compileClauses() {
        targets = expressions.compileColumns(select.columns());
        block.windows.endSelectList();
        Scalar fetchCondition = context.isLockingCursor ? addRowVersions() : null;
        int columnCount = targets.size();
        source = EvaluationOrder.orderConditions(
                context.volatileConditions.filter(source, expressions.compileConjuncts(select.where())), context);
        List<Scalar> having = compileHaving(select.having());
        List<Integer> sortTargets = query.orderBy().stream()
                .map(key -> findOrAddTarget(key.value()))
                .toList();
        List<Integer> distinctTargets = select.isDistinct()
                ? IntStream.range(0, columnCount).boxed().toList()
                : select.distinctOn().stream().map(this::findOrAddTarget).toList();
        boolean isGrouped = !select.groupBy().isEmpty() || select.having() != null || !block.aggregates.isEmpty();
        boolean isRowMerging = isGrouped || !distinctTargets.isEmpty() || !block.windows.isEmpty();
        List<LockRows.Target> lockTargets = lockedTables.createTargets(from.ranges(), isRowMerging);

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
                && (!select.distinctOn().isEmpty() || (!select.isDistinct() && block.hasVolatileSetCall()));

        if (!block.setCalls.isEmpty() && !expandsSetsLast) {
            source = SelectBlock.expandSets(context, source, block.setCalls, context.budget.allocateSlots(1));
        }
        LogicalPlan.concatenate(sortTargets, distinctTargets).forEach(this::prepareKey);
        List<Ordering> order = new ArrayList<>();
        for (BoundQuery.SortKey key : query.orderBy()) {
            order.add(new Ordering(
                    targets.get(sortTargets.get(order.size())).value(), key.isDescending(), key.isNullsFirst()));
        }
        List<Scalar> distinctKeys = distinctTargets.stream()
                .map(index -> targets.get(index).value())
                .toList();
        return new ResultClauses(context, query, expressions.scope, isRowMerging ? null : fetchCondition)
                .apply(
                        new CompiledQuery(source, targets.subList(0, columnCount)),
                        order,
                        distinctKeys,
                        lockTargets,
                        lockedTables.locksOwnRows(),
                        expandsSetsLast ? block.setCalls : List.of());
    }

    /** Returns the condition under which a locking cursor returns a row of this query, or null if it returns all. */
    private @Nullable Scalar addRowVersions() {
        List<Scalar> keys = lockedTables.readCursorKeys(from.ranges());
        RowVersions versions = new RowVersions(keys);
        if (position.isOutermost() && !query.locking().isEmpty()) {
            targets.add(new NamedValue("", versions));
        }
        return keys.isEmpty()
                ? null
                : new RowsUnchanged(
                        versions, (catalog, key) -> RowChanges.of(catalog).isRowKey(key));
    }

    /** Keeps IN as a comparison, since its left side may be a grouping key that a subquery could not refer to. */
    private List<Scalar> compileHaving(@Nullable BoundExpression condition) {
        return condition == null
                ? List.of()
                : EvaluationOrder.orderConjuncts(LogicalPlan.splitConjuncts(expressions.compile(condition)), context);
    }

    private int findOrAddTarget(BoundExpression key) {
        int index = findOutputIndex(key);
        if (index >= 0) {
            return index;
        }
        Scalar value = expressions.compile(key);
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
                && ScalarFactory.hasLiteral(key)) {
            context.dependsOnLiterals = true;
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
        if (key.isVolatile() && key.getSize() > 1 && consumers.stream().anyMatch(Scalar::isVolatile)) {
            context.dependsOnLiterals = true; // Equal literals would become different parameters.
        }
        if (!key.isVolatile() || consumers.stream().noneMatch(consumer -> contains(consumer, key))) {
            return key;
        }
        Scalar.Slot slot = context.createSlot(key.getType(), "key");
        source = new LogicalPlan.Projection(source, List.of(slot), List.of(key));
        // A result column that is a key of its own has its own value.
        List<NamedValue> oldTargets = List.copyOf(targets);
        List<Integer> otherKeyIndexes = select.groupBy().stream()
                .map(this::findOutputIndex)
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

    /** Gives the target at index a slot if it must not be evaluated twice. */
    private void prepareKey(int index) {
        if (targets.get(index).value().isVolatile()) {
            CompiledQuery projected = new CompiledQuery(source, List.of(targets.get(index))).project(context);
            source = projected.source();
            targets.set(index, projected.columns().getFirst());
        }
    }

    private void group(List<Scalar> having) {
        if (groupingSets != null) {
            source = groupingSets
                    .group(source, expressions, block, collectReadSlots(having))
                    .filter(having);
            return;
        }
        List<Scalar> keys = new ArrayList<>();
        select.groupBy().forEach(key -> keys.add(compileGroupKey(key, having)));
        if (!groupedSetSlots.isEmpty()) {
            source = SelectBlock.expandSets(
                    context,
                    source,
                    block.setCalls.stream()
                            .filter(call -> groupedSetSlots.get(call.slot()))
                            .toList(),
                    context.budget.allocateSlots(1));
            block.setCalls.removeIf(call -> groupedSetSlots.get(call.slot()));
        }
        BitSet groupSlots = LogicalPlan.intersect(collectReadSlots(having), source.outputs);
        source = context.volatileConditions.filter(
                new LogicalPlan.Grouping(source, keys, groupSlots, block.aggregates), having);
    }

    /** Returns the slots that the expressions after the grouping read. */
    private BitSet collectReadSlots(List<Scalar> having) {
        List<Scalar> consumers = LogicalPlan.concatenate(NamedValue.getValues(targets), having);
        consumers.addAll(block.windows.getInputExpressions());
        block.aggregates.forEach(call -> consumers.addAll(call.getDirectArguments()));
        block.setCalls.forEach(call -> consumers.addAll(call.arguments()));

        return LogicalPlan.collectSlots(consumers);
    }

    /** Returns the index of the result column that key refers to, or -1. */
    private int findOutputIndex(BoundExpression key) {
        return key instanceof BoundExpression.OutputReference output && output.queryId() == query.id()
                ? output.index()
                : -1;
    }

    private Scalar compileGroupKey(BoundExpression expression, List<Scalar> having) {
        int index = findOutputIndex(expression);
        Scalar key = index >= 0 ? targets.get(index).value() : expressions.compile(expression);
        markGroupedSets(key);
        index = index >= 0 ? index : findEqualTarget(key);
        Scalar sharedKey = shareGroupKey(key, index, having);
        if (index < 0) {
            return sharedKey;
        }
        targets.set(index, targets.get(index).withValue(sharedKey));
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
}
