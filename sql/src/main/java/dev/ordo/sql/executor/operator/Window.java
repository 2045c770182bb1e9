package dev.ordo.sql.executor.operator;

import dev.ordo.sql.bound.BoundWindow;
import dev.ordo.sql.executor.Cursor;
import dev.ordo.sql.executor.Frame;
import dev.ordo.sql.executor.MemoryAccount;
import dev.ordo.sql.executor.Operator;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.executor.sort.Ordering;
import dev.ordo.sql.executor.sort.SpillableRows;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Computes window functions that share a partitioning and an order. Its input is sorted by both.
 *
 * @param slots the slots of input to carry over
 */
public record Window(
        Operator input, int[] slots, List<Ordering> partition, List<Ordering> order, List<WindowCall> calls)
        implements Operator.Unary {
    /**
     * A call of a window function, or of aggregate if that is not null.
     *
     * @param startOffset the offset of a frame that starts with PRECEDING or FOLLOWING. In RANGE mode it is the value
     *     of the order's key at that bound
     */
    public record WindowCall(
            String name,
            List<Scalar> arguments,
            @Nullable AggregateCall aggregate,
            BoundWindow.Frame frame,
            @Nullable Scalar startOffset,
            @Nullable Scalar endOffset,
            int slot) {}

    @Override
    public Cursor open(Frame frame) {
        List<Ordering> keys = Stream.concat(partition.stream(), order.stream()).toList();
        Comparator<@Nullable Object[]> partitionOrder = Ordering.createComparator(partition, slots.length);
        MemoryAccount memory = new MemoryAccount(frame.execution);
        return new Cursor.Buffering(input.open(frame), memory) {
            private SpillableRows rows = new SpillableRows(frame);
            private List<SpillableRows> results = List.of();
            private @Nullable Object @Nullable [] firstRowOfNextPartition;
            private int rowIndex;

            private @Nullable Object @Nullable [] readRow() {
                return source.next() ? Ordering.appendKeys(frame.saveSlots(slots), keys, frame) : null;
            }

            @Override
            public boolean next() {
                if (rowIndex == rows.size() && !readPartition()) {
                    return false;
                }
                frame.restoreSlots(slots, rows.get(rowIndex));
                for (int i = 0; i < calls.size(); i++) {
                    frame.slots[calls.get(i).slot] = results.get(i).get(rowIndex)[0];
                }
                rowIndex++;
                return true;
            }

            @Override
            public void close() {
                super.close();
                releasePartition();
            }

            private void releasePartition() {
                memory.release();
                rows.close();
                results.forEach(SpillableRows::close);
            }

            private boolean readPartition() {
                @Nullable Object[] row = rows.isEmpty() ? readRow() : firstRowOfNextPartition;
                if (row == null) {
                    return false;
                }
                releasePartition();
                rows = new SpillableRows(frame);
                rowIndex = 0;
                // The input expects its slots as it left them.
                frame.restoreSlots(slots, row);
                do {
                    rows.add(row);
                    memory.addBytes(WindowPartition.BYTES_PER_ROW);
                    row = readRow();
                } while (row != null && partitionOrder.compare(rows.getFirst(), row) == 0);
                firstRowOfNextPartition = row;
                WindowPartition window =
                        new WindowPartition(frame, slots, rows, order, slots.length + partition.size());
                results = calls.stream().map(window::computeResults).toList();
                return true;
            }
        };
    }

    @Override
    public String describe() {
        return "WindowAgg";
    }
}
