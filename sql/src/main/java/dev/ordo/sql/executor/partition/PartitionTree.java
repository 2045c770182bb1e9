package dev.ordo.sql.executor.partition;

import dev.ordo.sql.ast.DdlStatement;
import dev.ordo.sql.bound.BoundExpression;
import dev.ordo.sql.bound.BoundTrees;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Index;
import dev.ordo.sql.catalog.Partitions;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.executor.Execution;
import dev.ordo.sql.executor.Frame;
import dev.ordo.sql.executor.table.PartitionRouter;
import dev.ordo.sql.executor.table.TableLayout;
import dev.ordo.sql.executor.table.TableWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The partitions of root at all levels, each with its columns in the order of root's. Thread-safe. */
public final class PartitionTree {
    /**
     * A partition that stores rows.
     *
     * @param layoutIndex its index in {@link #getLayouts}
     */
    public record Leaf(Table table, int layoutIndex) {}

    private final Catalog catalog;
    private final Table root;
    private final Function<Table, TableWriter> writers;
    private final Map<Integer, PartitionRouter> routersByOid = new LinkedHashMap<>();
    private final Map<Integer, Leaf> leavesByStorageId = new HashMap<>();
    private final List<Table> layouts = new ArrayList<>();
    private boolean hasBeforeTriggers;

    public PartitionTree(
            Catalog catalog,
            Table root,
            Function<Table, PartitionRouter> routers,
            Function<Table, TableWriter> writers) {
        this.catalog = catalog;
        this.root = root;
        this.writers = writers;
        Map<List<Object>, Integer> layoutIndexes = new HashMap<>();
        for (Table table : Partitions.listTree(catalog, root)) {
            if (table.isPartitioned()) {
                routersByOid.put(table.oid(), routers.apply(table));
                continue;
            }
            Table aligned = Partitions.alignColumns(table, root);
            if (!aligned.equals(table)
                    && table.listTrees().stream()
                            .anyMatch(tree -> !BoundTrees.findAll(tree.decode(catalog), BoundExpression.WholeRow.class)
                                    .isEmpty())) {
                throw SqlException.unsupported(
                        "a whole row in a check or index of the partition \"%s\", whose columns are in another order than its parent's,"
                                .formatted(table.name()));
            }
            int layoutIndex = layoutIndexes.computeIfAbsent(describeLayout(aligned), _ -> {
                layouts.add(aligned);
                return layouts.size() - 1;
            });
            leavesByStorageId.put(table.storageId(), new Leaf(aligned, layoutIndex));
            hasBeforeTriggers |= table.triggers().stream()
                    .anyMatch(trigger -> trigger.timing() == DdlStatement.TriggerTiming.BEFORE);
        }
    }

    /** Returns all that a scan of table depends on, besides its storage ids. */
    private List<Object> describeLayout(Table table) {
        List<Object> parts = new ArrayList<>(List.of(TableLayout.encodePrefix(table.storageId()).length));
        table.columns()
                .forEach(column -> parts.add(Arrays.asList(column.id(), column.notNull(), column.missingValue())));
        for (Index index : table.indexes()) {
            int rootIndexOid = findRootIndexOid(table, index);
            parts.add(rootIndexOid != 0 ? rootIndexOid : Arrays.asList(index.keys(), index.predicate()));
            parts.add(List.of(
                    index.isUnique(),
                    index.isReadable(),
                    table.isClustered(index),
                    TableLayout.encodePrefix(index.storageId()).length));
        }
        return parts;
    }

    /** Returns the oid of the index of root to which index, one of table, is attached, or 0. */
    public int findRootIndexOid(Table table, Index index) {
        return Partitions.findAncestorMemberOid(catalog, table, index.oid(), root.oid());
    }

    public Table getRoot() {
        return root;
    }

    /** Returns one of each set of leaves that can share a plan. */
    public List<Table> getLayouts() {
        return layouts;
    }

    public Collection<PartitionRouter> getRouters() {
        return routersByOid.values();
    }

    PartitionRouter getRouter(Table table) {
        return Objects.requireNonNull(routersByOid.get(table.oid()));
    }

    public boolean hasBeforeTriggers() {
        return hasBeforeTriggers;
    }

    @Nullable
    Leaf findLeaf(int storageId) {
        return leavesByStorageId.get(storageId);
    }

    Leaf getLeaf(int storageId) {
        return Objects.requireNonNull(leavesByStorageId.get(storageId));
    }

    public Table getTableOfKey(byte[] rowKey) {
        return getLeaf(TableLayout.readStorageId(new ByteReader(rowKey))).table;
    }

    /** Returns the leaf in which row belongs, or raises 23514. */
    public Table routeRow(@Nullable Object[] row, Execution execution) {
        Frame frame = Frame.forRow(execution, row);
        Table table = root;
        while (table.isPartitioned()) {
            table = getRouter(table).getPartition(frame);
        }
        execution.reportObjectUse(
                List.of(table.oid())); // Its triggers or constraints may keep the statement from using a key of it.
        return getLeaf(table.storageId()).table;
    }

    TableWriter getWriter(Table table) {
        return writers.apply(table);
    }
}
