package dev.ordo.sql.executor.operator;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterators;
import dev.ordo.sql.executor.Frame;
import dev.ordo.sql.executor.MemoryAccount;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.executor.sort.Ordering;
import dev.ordo.sql.executor.sort.RowOrder;
import dev.ordo.sql.executor.sort.SortedRuns;
import dev.ordo.sql.function.FunctionBody;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sorts the values of an aggregate with WITHIN GROUP, in a temporary file if they are many. */
final class OrderedSetState implements GroupState {
    private final AggregateCall call;
    private final List<@Nullable Object[]> rows = new ArrayList<>();
    private @Nullable SortedRuns spilledRows;
    private long heldByteCount;
    private long valueCount;

    OrderedSetState(AggregateCall call) {
        this.call = call;
    }

    @Override
    public void addRow(Frame frame, MemoryAccount memory) {
        if (call.filter() != null && !call.filter().isTrue(frame)) {
            return;
        }
        @Nullable Object[] row = {call.order().getFirst().expression().evaluate(frame)};
        call.callCost().chargeCall(row, frame.execution);
        if (row[0] == null) {
            return;
        }
        valueCount++;
        long previousByteCount = memory.getByteCount();
        rows.add(memory.addRow(row));
        heldByteCount += memory.getByteCount() - previousByteCount;
        if (frame.execution.shouldSpill(heldByteCount)) {
            spilledRows = spilledRows != null ? spilledRows : new SortedRuns(frame, createOrder());
            spilledRows.writeRun(rows);
            rows.clear();
            memory.addBytes(-heldByteCount);
            heldByteCount = 0;
        }
    }

    private RowOrder createOrder() {
        return Ordering.createComparator(call.order(), 0);
    }

    @Override
    public @Nullable Object getResult(Frame frame) {
        @Nullable
        Object[] directArguments = frame.evaluateAll(call.getDirectArguments().toArray(new Scalar[0]));
        call.callCost().chargeCall(directArguments, frame.execution);
        if (spilledRows == null) {
            createOrder().sortRows(rows);
            return computeResult(directArguments, rows.iterator());
        }
        spilledRows.writeRun(rows);
        MemoryAccount buffers = new MemoryAccount(frame.execution);
        Object result = computeResult(directArguments, spilledRows.mergeRuns(buffers));
        buffers.release();
        spilledRows.close();
        return result;
    }

    private @Nullable Object computeResult(
            @Nullable Object[] directArguments, Iterator<@Nullable Object[]> sortedRows) {
        return ((FunctionBody.OrderedSet) call.function().body())
                .compute(directArguments, Iterators.transform(sortedRows, row -> requireNonNull(row[0])), valueCount);
    }
}
