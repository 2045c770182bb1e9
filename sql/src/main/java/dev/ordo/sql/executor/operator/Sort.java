package dev.ordo.sql.executor.operator;

import dev.ordo.sql.executor.Cursor;
import dev.ordo.sql.executor.Frame;
import dev.ordo.sql.executor.Operator;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.executor.sort.ExternalSorter;
import dev.ordo.sql.executor.sort.Ordering;
import dev.ordo.sql.executor.sort.RowOrder;
import dev.ordo.sql.type.Types;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A stable sort. Without keys it only reads all of input before it returns a row.
 *
 * @param limit with offset, bounds the rows that the consumer pulls, so that the others need not be kept
 * @param presortedKeyCount how many leading keys input is ordered by, which lets a bounded sort stop early
 */
public record Sort(Operator input, List<Ordering> keys, int[] slots, Scalar limit, Scalar offset, int presortedKeyCount)
        implements Operator.Unary {
    /** The limit or offset of a sort that has none. */
    public static final Scalar UNBOUNDED = new Scalar.Constant(Types.INT8, null);

    @Override
    public Cursor open(Frame frame) {
        long keptCount = Math.min(Operators.Limit.evaluateLimit(limit, frame), Integer.MAX_VALUE)
                + Math.min(Operators.Limit.evaluateOffset(offset, frame), Integer.MAX_VALUE);
        RowOrder order = Ordering.createComparator(keys, slots.length);
        ExternalSorter sorter = new ExternalSorter(frame, order);
        @Nullable Object[] lastRow = null;
        @Nullable Object[] lastKeptRow = null;
        RowOrder inputOrder = Ordering.createComparator(keys.subList(0, presortedKeyCount), slots.length);
        try (Cursor source = input.open(frame)) {
            while (source.next()) {
                @Nullable Object[] row = Ordering.appendKeys(frame.saveSlots(slots), keys, frame);
                if (presortedKeyCount > 0
                        && lastRow != null
                        && sorter.getHeldRowCount() >= keptCount
                        && inputOrder.compare(lastRow, row) != 0) {
                    break;
                }
                if (lastKeptRow != null && order.compare(row, lastKeptRow) >= 0) {
                    continue;
                }
                sorter.addRow(row);
                lastRow = row;
                if (sorter.getHeldRowCount() > 2 * keptCount + 64) {
                    lastKeptRow = sorter.retainFirstRows((int) keptCount + 1);
                    lastRow = lastKeptRow;
                }
            }
        }
        return sorter.openCursor(slots);
    }

    @Override
    public String describe() {
        return keys.isEmpty() ? "" : "Sort: " + Operators.joinAll(keys.toArray(), ", ");
    }
}
