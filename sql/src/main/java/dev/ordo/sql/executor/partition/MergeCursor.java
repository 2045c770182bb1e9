package dev.ordo.sql.executor.partition;

import dev.ordo.sql.executor.Cursor;
import dev.ordo.sql.executor.Frame;
import dev.ordo.sql.executor.Operator;
import dev.ordo.sql.executor.sort.Ordering;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** Merges inputs that set the same slots and have the same order. */
final class MergeCursor implements Cursor {
    /** The next row of the input with inputIndex: its slots, then its sort keys. */
    @SuppressWarnings("ArrayRecordComponent")
    private record Head(int inputIndex, @Nullable Object[] row) {}

    private final Frame frame;
    private final List<Operator> inputs;
    private final List<Ordering> order;
    private final int[] slots;
    private final List<Cursor> cursors = new ArrayList<>();
    private final PriorityQueue<Head> heads;
    private @Nullable Head current;

    MergeCursor(Frame frame, List<Operator> inputs, List<Ordering> order, int[] slots) {
        this.frame = frame;
        this.inputs = inputs;
        this.order = order;
        this.slots = slots;
        this.heads = new PriorityQueue<>(Comparator.comparing(Head::row, Ordering.createComparator(order, slots.length))
                .thenComparingInt(Head::inputIndex));
    }

    @Override
    public boolean next() {
        while (cursors.size() < inputs.size()) {
            cursors.add(inputs.get(cursors.size()).open(frame));
            advanceInput(cursors.size() - 1);
        }
        if (current != null) {
            advanceInput(current.inputIndex);
        }
        current = heads.poll();
        if (current == null) {
            return false;
        }
        frame.restoreSlots(slots, current.row);
        return true;
    }

    private void advanceInput(int inputIndex) {
        if (cursors.get(inputIndex).next()) {
            heads.add(new Head(inputIndex, Ordering.appendKeys(frame.saveSlots(slots), order, frame)));
        }
    }

    @Override
    public void close() {
        cursors.forEach(Cursor::close);
    }
}
