package dev.ordo.sql.executor.operator;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import dev.ordo.sql.ast.WindowSpecification.BoundKind;
import dev.ordo.sql.ast.WindowSpecification.FrameMode;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.executor.Frame;
import dev.ordo.sql.executor.MemoryAccount;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.executor.operator.Window.WindowCall;
import dev.ordo.sql.executor.sort.Ordering;
import dev.ordo.sql.executor.sort.SpillableRows;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows of one partition of a {@link Window}, divided into groups of peers. */
final class WindowPartition {
    /** The memory of the groups, which do not spill. */
    static final int BYTES_PER_ROW = 2 * Integer.BYTES;

    private final Frame frame;
    private final int[] slots;
    private final List<@Nullable Object[]> rows;
    private final Comparator<@Nullable Object[]> rowOrder;
    private final int keyOffset;
    private final boolean isDescending;
    private final int[] groupOfRow;

    /** The index of the first row of each group, followed by the row count. */
    private final List<Integer> groupStarts;

    /** @param keyOffset the index in each row of the first value of order */
    WindowPartition(Frame frame, int[] slots, List<@Nullable Object[]> rows, List<Ordering> order, int keyOffset) {
        this.frame = frame;
        this.slots = slots;
        this.rows = rows;
        this.rowOrder = Ordering.createComparator(order, keyOffset);
        this.keyOffset = keyOffset;
        this.isDescending = !order.isEmpty() && order.getFirst().isDescending();
        this.groupOfRow = new int[rows.size()];
        int[] starts = new int[rows.size() + 1];
        int groupCount = 0;
        for (int i = 0; i < rows.size(); i++) {
            if (i == 0 || rowOrder.compare(rows.get(i - 1), rows.get(i)) != 0) {
                starts[groupCount++] = i;
            }
            groupOfRow[i] = groupCount - 1;
        }
        starts[groupCount] = rows.size();
        this.groupStarts = Ints.asList(starts).subList(0, groupCount + 1);
    }

    /** Returns the value of call for each row. */
    SpillableRows computeResults(WindowCall call) {
        if (call.aggregate() != null) {
            return computeAggregate(call, call.aggregate());
        }
        SpillableRows results = new SpillableRows(frame);
        for (int i = 0; i < rows.size(); i++) {
            results.add(new @Nullable Object[] {computeFunction(call, i)});
            if (!frame.execution.getCatalog().hasVersion5Semantics()) {
                frame.execution.chargeRows(0); // Releases the transient values of the arguments.
            }
        }
        return results;
    }

    private SpillableRows computeAggregate(WindowCall call, AggregateCall aggregate) {
        SpillableRows results = new SpillableRows(frame);
        MemoryAccount memory = new MemoryAccount(frame.execution);
        AggregateCall.State state = aggregate.new State();
        int stateStart = 0;
        int stateEnd = 0;
        @Nullable Object[] result = {};
        for (int i = 0; i < rows.size(); i++) {
            int start = findBound(call, i, false);
            int end = Math.max(start, findBound(call, i, true));
            if (i > 0 && start == stateStart && end == stateEnd) {
                results.add(result);
                continue;
            }
            if (start != stateStart || end < stateEnd) {
                if (!frame.execution.getCatalog().hasVersion5Semantics()) {
                    memory.release();
                }
                state = aggregate.new State();
                stateStart = start;
                stateEnd = start;
            }
            for (; stateEnd < end; stateEnd++) {
                frame.execution.chargeRows(1);
                frame.restoreSlots(slots, rows.get(stateEnd));
                state.addRow(frame, memory);
            }
            result = new @Nullable Object[] {state.getResult(frame)};
            results.add(result);
            frame.execution.chargeValue(result[0]);
        }
        memory.release();
        return results;
    }

    private @Nullable Object computeFunction(WindowCall call, int rowIndex) {
        int group = groupOfRow[rowIndex];
        List<Scalar> arguments = call.arguments();
        return switch (call.name()) {
            case "row_number" -> rowIndex + 1L;
            case "rank" -> groupStarts.get(group) + 1L;
            case "dense_rank" -> group + 1L;
            case "percent_rank" -> rows.size() == 1 ? 0.0 : groupStarts.get(group) / (rows.size() - 1.0);
            case "cume_dist" -> groupStarts.get(group + 1) / (double) rows.size();
            case "ntile" -> evaluateAt(arguments.get(0), 0) instanceof Long count ? computeTile(count, rowIndex) : null;
            case "lag", "lead" -> {
                if (!(evaluateAt(arguments.get(1), rowIndex) instanceof Long distance)) {
                    yield null;
                }
                long target = call.name().equals("lag") ? rowIndex - distance : rowIndex + distance;
                yield target >= 0 && target < rows.size()
                        ? evaluateAt(arguments.get(0), (int) target)
                        : evaluateAt(arguments.get(2), rowIndex);
            }
            default -> selectFromFrame(call, rowIndex);
        };
    }

    /** Implements first_value, last_value and nth_value. */
    private @Nullable Object selectFromFrame(WindowCall call, int rowIndex) {
        int start = findBound(call, rowIndex, false);
        int end = findBound(call, rowIndex, true);
        long target = call.name().equals("last_value") ? end - 1 : start;
        if (call.name().equals("nth_value")) {
            if (!(evaluateAt(call.arguments().get(1), rowIndex) instanceof Long position)) {
                return null;
            }
            if (position < 1) {
                throw new SqlException(
                        SqlState.INVALID_ARGUMENT_FOR_NTH_VALUE_FUNCTION,
                        "argument of nth_value must be greater than zero");
            }
            target += position - 1;
        }
        return target >= start && target < end ? evaluateAt(call.arguments().get(0), (int) target) : null;
    }

    private Long computeTile(long tileCount, int rowIndex) {
        if (tileCount < 1) {
            throw new SqlException(
                    SqlState.INVALID_ARGUMENT_FOR_NTILE_FUNCTION, "argument of ntile must be greater than zero");
        }
        long smallTileSize = rows.size() / tileCount;
        long largeTileCount = rows.size() % tileCount;
        long rowsInLargeTiles = largeTileCount * (smallTileSize + 1);
        return rowIndex < rowsInLargeTiles
                ? rowIndex / (smallTileSize + 1) + 1
                : largeTileCount + (rowIndex - rowsInLargeTiles) / smallTileSize + 1;
    }

    /** Returns the index at which the frame of a row starts (inclusive) or ends (exclusive). */
    private int findBound(WindowCall call, int rowIndex, boolean isEnd) {
        BoundKind kind = (isEnd ? call.frame().end() : call.frame().start()).kind();
        if (kind == BoundKind.UNBOUNDED_PRECEDING || kind == BoundKind.UNBOUNDED_FOLLOWING) {
            return kind == BoundKind.UNBOUNDED_PRECEDING ? 0 : rows.size();
        }
        long distance = isEnd ? 1 : 0;
        if (kind != BoundKind.CURRENT_ROW) {
            Object offset = evaluateAt(requireNonNull(isEnd ? call.endOffset() : call.startOffset()), rowIndex);
            if (offset instanceof RangeBound.Overflow overflow) {
                boolean isAbove = overflow == RangeBound.Overflow.ABOVE;
                return searchKey(isAbove ? Long.MAX_VALUE : Long.MIN_VALUE, isAbove != isDescending);
            }
            if (call.frame().mode() == FrameMode.RANGE) {
                return searchKey(offset, isEnd);
            }
            if (!(offset instanceof Long count)) {
                throw new SqlException(SqlState.NULL_VALUE_NOT_ALLOWED, "frame offset must not be null");
            }
            if (count < 0) {
                throw new SqlException(
                        SqlState.INVALID_PRECEDING_OR_FOLLOWING_SIZE, "frame offset must not be negative");
            }
            distance += (kind == BoundKind.PRECEDING ? -1 : 1) * Math.min(count, rows.size());
        }
        return call.frame().mode() == FrameMode.ROWS
                ? Math.clamp(rowIndex + distance, 0, rows.size())
                : groupStarts.get(Math.clamp(groupOfRow[rowIndex] + distance, 0, groupStarts.size() - 1));
    }

    /** Returns the index of the first row that sorts after key, or at key unless isAfter. */
    private int searchKey(@Nullable Object key, boolean isAfter) {
        @Nullable Object[] probe = new Object[keyOffset + 1];
        probe[keyOffset] = key;
        int low = 0;
        int high = rows.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (rowOrder.compare(rows.get(middle), probe) < (isAfter ? 1 : 0)) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private @Nullable Object evaluateAt(Scalar expression, int rowIndex) {
        frame.restoreSlots(slots, rows.get(rowIndex));
        return expression.evaluate(frame);
    }
}
