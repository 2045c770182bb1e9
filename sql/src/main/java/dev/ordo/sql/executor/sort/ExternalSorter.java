package dev.ordo.sql.executor.sort;

import dev.ordo.sql.executor.Cursor;
import dev.ordo.sql.executor.Frame;
import dev.ordo.sql.executor.MemoryAccount;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sorts rows stably: in memory, or through {@link SortedRuns} once they outgrow it. */
public final class ExternalSorter {
    private final Frame frame;
    private final RowOrder order;
    private final MemoryAccount memory;
    private final List<@Nullable Object[]> rows = new ArrayList<>();
    private @Nullable SortedRuns runs;

    public ExternalSorter(Frame frame, RowOrder order) {
        this.frame = frame;
        this.order = order;
        this.memory = new MemoryAccount(frame.execution);
    }

    public void addRow(@Nullable Object[] row) {
        rows.add(memory.addRow(row));
        if (memory.shouldSpill()) {
            runs = runs != null ? runs : new SortedRuns(frame, order);
            spillRows(runs);
        }
    }

    private void spillRows(SortedRuns target) {
        target.writeRun(rows);
        rows.clear();
        memory.release();
    }

    /** Returns the number of rows in memory. */
    public int getHeldRowCount() {
        return rows.size();
    }

    /** Keeps only the first rowCount of the rows in memory, and returns the last of those. */
    public @Nullable Object[] retainFirstRows(int rowCount) {
        order.sortRows(rows);
        rows.subList(rowCount, rows.size()).clear();
        memory.release();
        rows.forEach(memory::addRow);
        return rows.getLast();
    }

    /** Ends the input, and returns its rows in order. */
    public Iterator<@Nullable Object[]> sortRows() {
        if (runs == null) {
            order.sortRows(rows);
            return rows.iterator();
        }
        spillRows(runs);
        return runs.mergeRuns(memory);
    }

    /** As {@link #sortRows}, as a cursor that puts the leading values of each row in slots, and that closes the sorter. */
    public Cursor openCursor(int[] slots) {
        Iterator<@Nullable Object[]> sorted = sortRows();
        return new Cursor() {
            @Override
            public boolean next() {
                if (!sorted.hasNext()) {
                    return false;
                }
                frame.execution.chargeRows(1);
                frame.restoreSlots(slots, sorted.next());
                return true;
            }

            @Override
            public void close() {
                ExternalSorter.this.close();
            }
        };
    }

    public void close() {
        memory.release();
        if (runs != null) {
            runs.close();
        }
    }
}
