package dev.ordo.sql.executor.table;

import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.executor.Frame;
import java.util.List;
import java.util.function.Supplier;

/**
 * Tests whether a row belongs in the partition with partitionOid.
 *
 * @param routers supplies those of its parent and of the further ancestors
 */
public record PartitionConstraint(int partitionOid, Supplier<List<PartitionRouter>> routers) {
    public boolean acceptsRow(Frame row) {
        int expectedOid = partitionOid;
        for (PartitionRouter router : routers.get()) {
            Table partition = router.findPartition(row);
            if (partition == null || partition.oid() != expectedOid) {
                if (partition != null) {
                    row.execution
                            .getTransaction()
                            .exists(TableLayout.encodePrefix(
                                    partition.storageId())); // The result depends on that partition.
                }
                return false;
            }
            expectedOid = router.table().oid();
        }
        return true;
    }
}
