package dev.ordo.sql.executor.table;

import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.ForeignKey;
import dev.ordo.sql.catalog.Index;
import dev.ordo.sql.catalog.Partitions;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.keyspace.KeyValueTransaction;
import dev.ordo.sql.trace.TracedValue;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Finds the index in which a partitioned table would have the values of a foreign key. Thread-safe. */
final class ReferencedPartitions {
    private final Catalog catalog;
    private final Table root;
    private final int indexOid;
    private final List<String> columnNames;
    private final Map<Integer, byte[]> prefixesByTableOid = new ConcurrentHashMap<>();

    ReferencedPartitions(Catalog catalog, Table root, ForeignKey key) {
        this.catalog = catalog;
        this.root = root;
        this.indexOid = key.referencedIndexOid();
        this.columnNames = key.referencedColumnIds().stream()
                .map(id -> root.getColumn(id).name())
                .toList();
    }

    /** If no partition takes values, the result is that of an empty index, whose read has the effect of {@link PartitionRouter#recordAbsence}. */
    byte[] getIndexPrefix(@Nullable Object[] values) {
        Table table = findTable(root, values);
        return prefixesByTableOid.computeIfAbsent(table.oid(), _ -> TableLayout.encodePrefix(getStorageId(table)));
    }

    private Table findTable(Table table, @Nullable Object[] values) {
        if (table.partitionKey() == null) {
            return table;
        }
        List<Index.Key> keys = table.partitionKey().keys();
        @Nullable Object[] keyValues = new Object[keys.size()];
        Arrays.setAll(
                keyValues,
                index -> TracedValue.guard(values[
                        columnNames.indexOf(
                                table.getColumn(keys.get(index).columnId()).name())]));
        Table partition = catalog.getPartitionMap(table.oid()).findPartition(keyValues);
        return partition == null ? table : findTable(partition, values);
    }

    /** Makes transaction depend on the absence of a new partition that would take values from a default one. */
    void recordAbsence(@Nullable Object[] values, KeyValueTransaction transaction) {
        Partitions.listPathToRoot(catalog, findTable(root, values)).stream()
                .filter(Table::isPartitioned)
                .forEach(table -> PartitionRouter.recordAbsence(table, transaction));
    }

    boolean hasStorage(int storageId) {
        return Partitions.listTree(catalog, root).stream().anyMatch(table -> getStorageId(table) == storageId);
    }

    private int getStorageId(Table table) {
        return Partitions.getInheritedIndex(catalog, table, root.oid(), indexOid)
                .storageId();
    }
}
