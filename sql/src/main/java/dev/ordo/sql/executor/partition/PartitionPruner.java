package dev.ordo.sql.executor.partition;

import dev.ordo.sql.catalog.PartitionMap;
import dev.ordo.sql.catalog.Partitions;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.executor.Frame;
import dev.ordo.sql.executor.table.KeyRanges;
import dev.ordo.sql.executor.table.PartitionRouter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Selects the partitions that may have rows for the current values of a scan's parameters and outer rows.
 *
 * @param rangesByOid for each partitioned table of tree, the alternative ranges of its key that the scan's conditions allow
 */
public record PartitionPruner(PartitionTree tree, Map<Integer, List<KeyRanges>> rangesByOid) {
    /** For one range of a key, the partitions are in the order of their bounds, with the default one last. */
    List<PartitionTree.Leaf> selectLeaves(Frame frame) {
        List<PartitionTree.Leaf> leaves = new ArrayList<>();
        addLeaves(tree.getRoot(), frame, leaves);
        return leaves;
    }

    private void addLeaves(Table table, Frame frame, List<PartitionTree.Leaf> leaves) {
        if (!table.isPartitioned()) {
            leaves.add(tree.getLeaf(table.storageId()));
            return;
        }
        Map<Integer, Table> partitionsByOid = new LinkedHashMap<>();
        boolean isCovered = true;
        for (KeyRanges ranges : Objects.requireNonNull(rangesByOid.get(table.oid()))) {
            for (Iterator<byte[]> prefixes = ranges.iteratePrefixes(frame, false); prefixes.hasNext(); ) {
                frame.execution.chargeRows(1);
                isCovered &= selectPartitions(
                        tree.getRouter(table).map(),
                        ranges,
                        prefixes.next(),
                        frame,
                        partition -> partitionsByOid.put(partition.oid(), partition));
            }
        }
        if (!isCovered) {
            PartitionRouter.recordAbsence(table, frame.reader);
        }
        partitionsByOid.values().forEach(partition -> addLeaves(partition, frame, leaves));
    }

    /** Returns the result of {@link PartitionMap#selectPartitions}. */
    private static boolean selectPartitions(
            PartitionMap map, KeyRanges ranges, byte[] prefix, Frame frame, Consumer<Table> consumer) {
        if (ranges.equalities().size() == ranges.keys().size()) {
            Table partition = map.findPartitionOfKey(prefix);
            if (partition != null) {
                consumer.accept(partition);
            }
            return partition != null && !Partitions.getBound(partition).isDefault();
        }
        byte[] start = ranges.encodeBound(prefix, false, frame);
        byte[] end = ranges.encodeBound(prefix, true, frame);
        int nonNullKeyCount =
                ranges.equalities().stream().anyMatch(equality -> equality.match() == KeyRanges.Match.NULL)
                        ? 0
                        : ranges.equalities().size() + (ranges.lower() != null || ranges.upper() != null ? 1 : 0);
        return start == null
                || end == null
                || Arrays.compareUnsigned(start, end) >= 0
                || map.selectPartitions(start, end, nonNullKeyCount, consumer);
    }
}
