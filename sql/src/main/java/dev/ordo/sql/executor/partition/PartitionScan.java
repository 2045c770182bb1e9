package dev.ordo.sql.executor.partition;

import dev.ordo.sql.catalog.Partitions;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.executor.Cursor;
import dev.ordo.sql.executor.Execution;
import dev.ordo.sql.executor.Frame;
import dev.ordo.sql.executor.Operator;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.executor.operator.Operators;
import dev.ordo.sql.executor.operator.TableScan;
import dev.ordo.sql.executor.sort.Ordering;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Returns the rows of the partitions that pruner selects.
 *
 * @param plans one for each of {@link PartitionTree#getLayouts}, which reads the partition in leafSlot
 * @param order the order of each plan and of the result, or empty
 * @param isOrderedByBounds whether the bounds of range partitions have that order, so that they need no merge
 * @param slots those that a merge has to keep
 */
public record PartitionScan(
        PartitionPruner pruner,
        List<Operator> plans,
        int leafSlot,
        List<Ordering> order,
        boolean isOrderedByBounds,
        int[] slots,
        List<Scalar> conditions)
        implements Operator {
    /** Replay searches the reads of its step for each filtered range. */
    private static final int MAX_FILTERED_LEAF_COUNT = 256;

    /** Returns the filtered scan of the partition with storageId if no other row is in its scope in root, or null. */
    public static @Nullable TableScan findOutermostScan(Operator root, int storageId) {
        PartitionScan outermost = findFirstInput(root, PartitionScan.class);
        PartitionTree.Leaf leaf =
                outermost == null ? null : outermost.pruner.tree().findLeaf(storageId);
        return outermost == null || leaf == null ? null : outermost.findFilteredScan(leaf);
    }

    /** Returns the first operator of operatorClass on the path from root to its first leaf, or null. */
    private static <T> @Nullable T findFirstInput(Operator root, Class<T> operatorClass) {
        if (operatorClass.isInstance(root)) {
            return operatorClass.cast(root);
        }
        return root.getInputs().isEmpty()
                ? null
                : findFirstInput(root.getInputs().getFirst(), operatorClass);
    }

    private @Nullable TableScan findFilteredScan(PartitionTree.Leaf leaf) {
        LeafScan first = findFirstInput(plans.get(leaf.layoutIndex()), LeafScan.class);
        TableScan scan = first == null ? null : first.getScan(leaf.table());
        return scan != null && scan.hasRecordedFilter() ? scan : null;
    }

    /** Lets the scan of each of leaves pass its filter on, if this is the first opening of the statement's outermost scan. */
    @SuppressWarnings("ReferenceEquality")
    private void offerFilteredScans(List<PartitionTree.Leaf> leaves, Execution execution) {
        if (execution.isOutermostScanTaken
                || execution.getCatalog().hasVersion5Semantics()
                || leaves.size() > MAX_FILTERED_LEAF_COUNT) {
            return;
        }
        Set<Operator> scans = leaves.stream()
                .<Operator>mapMulti((leaf, output) -> {
                    TableScan scan = findFilteredScan(leaf);
                    if (scan != null) {
                        output.accept(scan);
                    }
                })
                .collect(Collectors.toCollection(HashSet::new));
        if (!scans.isEmpty()
                && execution.takeOutermostScan(root -> findFirstInput(root, PartitionScan.class) == this)) {
            execution.outermostPartitionScans = scans;
        }
    }

    @Override
    public Cursor open(Frame frame) {
        List<PartitionTree.Leaf> leaves = pruner.selectLeaves(frame);
        offerFilteredScans(leaves, frame.execution);
        List<Operator> inputs = new ArrayList<>(leaves.size());
        leaves.forEach(leaf -> inputs.add(new LeafRows(plans.get(leaf.layoutIndex()), leafSlot, leaf.table())));
        if (inputs.size() == 1) {
            return inputs.getFirst().open(frame);
        }
        if (order.isEmpty()
                || (isOrderedByBounds
                        && leaves.stream()
                                .noneMatch(leaf ->
                                        Partitions.getBound(leaf.table()).isDefault()))) {
            return new Operators.Append(
                            !order.isEmpty() && order.getFirst().isDescending() ? inputs.reversed() : inputs)
                    .open(frame);
        }
        return new MergeCursor(frame, inputs, order, slots);
    }

    @Override
    public String describe() {
        return "Partition Scan on " + pruner.tree().getRoot().name()
                + (conditions.isEmpty() ? "" : "\nPartition Cond: " + Operators.joinAll(conditions.toArray(), " AND "));
    }

    @Override
    public List<Operator> getInputs() {
        return plans;
    }

    private record LeafRows(Operator input, int leafSlot, Table leaf) implements Operator.Unary {
        @Override
        public Cursor open(Frame frame) {
            frame.slots[leafSlot] = leaf;
            return new Cursor.Forwarding(input.open(frame)) {
                @Override
                public boolean next() {
                    frame.slots[leafSlot] = leaf;
                    return source.next();
                }
            };
        }

        @Override
        public String describe() {
            return "";
        }
    }
}
