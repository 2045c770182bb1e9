package dev.ordo.sql.executor.table;

import dev.ordo.sql.catalog.PartitionMap;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.executor.Frame;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.keyspace.KeyValueTransaction;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Assigns rows to the direct partitions of table.
 *
 * @param keys the partition key, whose slots are the indexes in a row
 */
public record PartitionRouter(Table table, Scalar[] keys, PartitionMap map) {
    public @Nullable Table findPartition(Frame row) {
        return map.findPartition(row.evaluateAll(keys));
    }

    public Table getPartition(Frame row) {
        Table partition = findPartition(row);
        if (partition == null) {
            recordAbsence(table, row.execution.getTransaction());
            String key = TableLayout.describeKey(
                    row.execution.getCatalog(),
                    table,
                    Objects.requireNonNull(table.partitionKey()).keys(),
                    row.evaluateAll(keys),
                    row.execution);
            throw TableWriter.createViolation(
                    SqlState.CHECK_VIOLATION,
                    "no partition of relation \"%s\" found for row".formatted(table.name()),
                    table,
                    "Partition key of the failing row contains " + key.replace(")=(", ") = (") + ".",
                    row.execution);
        }
        return partition;
    }

    /** Makes transaction depend on the absence of further partitions of parent, through a read of its empty storage. */
    public static void recordAbsence(Table parent, KeyValueTransaction transaction) {
        transaction.exists(TableLayout.encodePrefix(parent.storageId()));
    }
}
