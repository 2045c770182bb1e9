package dev.ordo.sql.executor.partition;

import dev.ordo.sql.catalog.Partitions;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.executor.Cursor;
import dev.ordo.sql.executor.Frame;
import dev.ordo.sql.executor.Operator;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.executor.operator.Operators;
import dev.ordo.sql.executor.sort.Ordering;
import java.util.ArrayList;
import java.util.List;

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
    @Override
    public Cursor open(Frame frame) {
        List<PartitionTree.Leaf> leaves = pruner.selectLeaves(frame);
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
