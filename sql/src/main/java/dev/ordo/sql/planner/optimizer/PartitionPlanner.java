package dev.ordo.sql.planner.optimizer;

import dev.ordo.sql.ast.PartitionCommand;
import dev.ordo.sql.catalog.Index;
import dev.ordo.sql.catalog.PartitionKey;
import dev.ordo.sql.catalog.PartitionMap;
import dev.ordo.sql.catalog.Partitions;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.executor.expression.SpecialFormExpression;
import dev.ordo.sql.executor.partition.PartitionPruner;
import dev.ordo.sql.executor.partition.PartitionScan;
import dev.ordo.sql.executor.partition.PartitionTree;
import dev.ordo.sql.executor.sort.Ordering;
import dev.ordo.sql.executor.table.KeyRanges;
import dev.ordo.sql.executor.table.PartitionRouter;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Plans the scan of a partitioned table: one plan for all partitions with the same layout, and the conditions that select partitions. */
final class PartitionPlanner {
    private final PlanningContext context;
    private final LogicalPlan.TableRows source;
    private final PartitionTree tree;
    private final Set<Scalar> conditions = new LinkedHashSet<>();

    PartitionPlanner(PlanningContext context, LogicalPlan.TableRows source) {
        this.context = context;
        this.source = source;
        this.tree = context.getPartitionTree(source.table);
    }

    PhysicalPlan plan(RequiredProperties required) {
        Map<Integer, List<KeyRanges>> rangesByOid = new HashMap<>();
        Map<List<Scalar>, List<KeyRanges>> rangesByKey = new HashMap<>();
        for (PartitionRouter router : tree.getRouters()) {
            rangesByOid.put(
                    router.table().oid(),
                    rangesByKey.computeIfAbsent(
                            List.of(router.keys()), _ -> matchKey(router.table(), required.filters())));
        }
        boolean isSinglePartition = rangesByKey.values().stream()
                .allMatch(ranges -> ranges.size() == 1
                        && ranges.getFirst().isSingleRange()
                        && ranges.getFirst().equalities().size()
                                == ranges.getFirst().keys().size());

        List<LogicalPlan.TableRows> layouts = getLayoutRows();
        List<PhysicalPlan> plans = layouts.stream()
                .map(rows -> context.planner.plan(rows, required))
                .toList();
        boolean isOrdered = plans.stream().allMatch(PhysicalPlan::isOrdered)
                && (isSinglePartition || required.filters().stream().noneMatch(Scalar::isVolatile))
                && required.order().stream().noneMatch(key -> key.expression().isVolatile());
        List<Ordering> order = isOrdered ? required.order() : List.of();
        PartitionScan scan = new PartitionScan(
                new PartitionPruner(tree, rangesByOid),
                plans.stream().map(PhysicalPlan::operator).toList(),
                layouts.isEmpty() ? -1 : layouts.getFirst().leafSlot,
                order,
                rangesByOid.size() == 1
                        && rangesByKey.values().iterator().next().size() == 1
                        && isOrderOfBounds(order),
                context.getReferencedOutputs(source),
                List.copyOf(conditions));
        return new PhysicalPlan(
                scan,
                plans.stream().mapToDouble(PhysicalPlan::rowCount).max().orElse(1),
                plans.stream().mapToDouble(PhysicalPlan::cost).max().orElse(1),
                isOrdered,
                isSinglePartition && plans.stream().allMatch(PhysicalPlan::isSingleRow));
    }

    private boolean isOrderOfBounds(List<Ordering> order) {
        PartitionKey key = Objects.requireNonNull(source.table.partitionKey());
        return !order.isEmpty()
                && key.strategy() == PartitionCommand.Strategy.RANGE
                && key.keys().size() == 1
                && key.keys().getFirst().expression() == null
                && order.getFirst()
                        .expression()
                        .equals(context.compileKey(source, key.keys().getFirst()));
    }

    private List<LogicalPlan.TableRows> getLayoutRows() {
        if (source.layoutRows == null) {
            int leafSlot = context.budget.allocateSlots(1);
            source.layoutRows = tree.getLayouts().stream()
                    .map(leaf -> new LogicalPlan.TableRows(copyNames(leaf), source.alias, source.firstSlot, leafSlot))
                    .toList();
        }
        source.layoutRows.forEach(rows -> rows.isSkipLocked = source.isSkipLocked);
        return source.layoutRows;
    }

    /** Returns leaf with the names that EXPLAIN shows for all partitions of its layout. */
    private Table copyNames(Table leaf) {
        return leaf.withHeader(leaf.header().withName(source.table.name()))
                .withIndexes(leaf.indexes().stream()
                        .map(index -> {
                            int rootIndexOid = tree.findRootIndexOid(leaf, index);
                            return rootIndexOid == 0
                                    ? index
                                    : index.withName(
                                            source.table.getIndex(rootIndexOid).name());
                        })
                        .toList());
    }

    /** Returns the ranges of the partition key of table that filters allow: one, or one for each branch of an OR. */
    private List<KeyRanges> matchKey(Table table, List<Scalar> filters) {
        LogicalPlan.TableRows rows = new LogicalPlan.TableRows(
                Partitions.alignColumns(table, source.table), source.alias, source.firstSlot, -1);
        IndexPath path = createPath(rows, filters);
        conditions.addAll(path.getNarrowingFilters());
        for (Scalar filter : path.getNarrowingFilters().isEmpty() ? filters : List.<Scalar>of()) {
            if (SpecialFormExpression.hasKind(filter, SpecialFormExpression.Kind.OR)) {
                context.budget.chargeSteps(filter.getSize());
                List<IndexPath> branches = filter.getOperands().stream()
                        .map(branch -> createPath(rows, LogicalPlan.splitConjuncts(branch)))
                        .toList();
                if (branches.stream()
                        .noneMatch(branch -> branch.getNarrowingFilters().isEmpty())) {
                    conditions.add(filter);
                    return branches.stream()
                            .map(branch -> branch.createRanges(PartitionMap.getKeyPrefix()))
                            .toList();
                }
            }
        }
        return List.of(path.createRanges(PartitionMap.getKeyPrefix()));
    }

    /** Matches filters against the partition key as if that were a unique index. */
    private IndexPath createPath(LogicalPlan.TableRows rows, List<Scalar> filters) {
        Index index = new Index(
                0,
                "",
                -1,
                Index.Kind.UNIQUE_INDEX,
                Objects.requireNonNull(rows.table.partitionKey()).keys(),
                null,
                Index.State.READABLE,
                null,
                false,
                0,
                null);
        return new IndexPath(context, rows, index, RequiredProperties.ALL_ROWS.withFilters(filters));
    }
}
