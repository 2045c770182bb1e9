package dev.ordo.sql.executor.operator;

import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.executor.Frame;
import dev.ordo.sql.executor.HashKey;
import dev.ordo.sql.executor.MemoryAccount;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.executor.expression.CallCost;
import dev.ordo.sql.executor.sort.Ordering;
import dev.ordo.sql.executor.sort.RowOrder;
import dev.ordo.sql.executor.sort.SortedRuns;
import dev.ordo.sql.function.FunctionBody;
import dev.ordo.sql.function.ResolvedFunction;
import dev.ordo.sql.trace.TracedOperator;
import dev.ordo.sql.trace.TracedValue;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.Values;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A call of an aggregate function, whose result goes to slot. */
public record AggregateCall(
        ResolvedFunction function,
        List<Scalar> arguments,
        boolean isDistinct,
        List<Ordering> order,
        @Nullable Scalar filter,
        int slot,
        CallCost callCost) {
    public AggregateCall(
            ResolvedFunction function,
            List<Scalar> arguments,
            boolean isDistinct,
            List<Ordering> order,
            @Nullable Scalar filter,
            int slot) {
        this(function, arguments, isDistinct, order, filter, slot, CallCost.of(function));
    }

    /** Returns whether other computes the same value. */
    public boolean isEquivalent(AggregateCall other) {
        return function.definition().equals(other.function.definition())
                && function.argumentTypes().equals(other.function.argumentTypes())
                && arguments.equals(other.arguments)
                && isDistinct == other.isDistinct
                && order.equals(other.order)
                && Objects.equals(filter, other.filter);
    }

    /** Returns every expression that the call evaluates. */
    public List<Scalar> getExpressions() {
        List<Scalar> expressions = new ArrayList<>(arguments);
        order.forEach(key -> expressions.add(key.expression()));
        if (filter != null) {
            expressions.add(filter);
        }
        return expressions;
    }

    /** Returns the arguments before WITHIN GROUP, which are evaluated once for each group. */
    public List<Scalar> getDirectArguments() {
        return function.body() instanceof FunctionBody.OrderedSet
                ? arguments.subList(0, arguments.size() - 1)
                : List.of();
    }

    GroupState createState() {
        return function.body() instanceof FunctionBody.OrderedSet ? new OrderedSetState(this) : new State();
    }

    /** Returns whether the state of a group can grow with its rows. */
    boolean holdsArguments() {
        return isDistinct
                || !order.isEmpty()
                || hasGrowingAccumulator()
                || (keepsOneArgument() && function.returnType().length() < 0);
    }

    /** Returns whether the accumulator keeps its arguments, as array_agg and string_agg do. */
    private boolean hasGrowingAccumulator() {
        return function.definition().name().endsWith("_agg");
    }

    /** Returns whether the accumulator keeps one of its arguments. */
    private boolean keepsOneArgument() {
        String name = function.definition().name();
        return name.equals("min") || name.equals("max");
    }

    /** The state of the call for one group. */
    final class State implements GroupState {
        private static final int MAX_TRACED_ROW_COUNT = 32;
        private static final int MAX_TRACED_ARGUMENT_BYTES = 256;

        /** The fixed charge of a group covers a value of this size. */
        private static final int MAX_UNCHARGED_VALUE_BYTES = 96;

        private final FunctionBody.Accumulator accumulator =
                ((FunctionBody.Aggregate) function.body()).createAccumulator();
        private final @Nullable Object[] values = new Object[arguments.size()];

        /** With DISTINCT or ORDER BY: the arguments and sort keys of the rows, which are aggregated at the end. */
        private final @Nullable Map<Object, @Nullable Object[]> heldRows =
                isDistinct || !order.isEmpty() ? new LinkedHashMap<>() : null;

        private final boolean isGrowing = hasGrowingAccumulator();
        private final boolean keepsOneArgument = keepsOneArgument();
        private long largestValueBytes = MAX_UNCHARGED_VALUE_BYTES;
        private long heldByteCount;

        /** The distinct arguments that no longer fit in heldRows. */
        private @Nullable SortedRuns spilledRows;

        /** The arguments so far, while the result can be traced. */
        private @Nullable List<@Nullable Object> tracedArguments =
                heldRows == null && values.length == 1 ? List.of() : null;

        @Override
        public void addRow(Frame frame, MemoryAccount memory) {
            if (filter != null && !filter.isTrue(frame)) {
                return;
            }
            for (int i = 0; i < values.length; i++) {
                values[i] = keepArgument(arguments.get(i).evaluateTraced(frame));
            }
            addValues(frame, memory);
            Arrays.fill(values, null); // No charge covers them.
        }

        private void addValues(Frame frame, MemoryAccount memory) {
            callCost.chargeCall(values, frame.execution);
            if (heldRows == null) {
                try {
                    accumulator.add(frame.execution, values);
                } catch (SqlException e) {
                    stopTracing();
                    throw e;
                }
                if (isGrowing) {
                    for (Object value : values) {
                        memory.addValue(value);
                    }
                } else {
                    chargeKeptValue(
                            keepsOneArgument ? Values.estimateSize(values[0]) : accumulator.estimateNumericBytes(),
                            frame,
                            memory);
                }
                return;
            }
            Object key = isDistinct
                    ? HashKey.create(function.argumentTypes().toArray(new SqlType[0]), values)
                    : (Object) heldRows.size();
            long previousByteCount = memory.getByteCount();
            heldRows.computeIfAbsent(key, _ -> memory.addRow(Ordering.appendKeys(values, order, frame)));
            heldByteCount += memory.getByteCount() - previousByteCount;
            if (!isGrowing && order.isEmpty() && frame.execution.shouldSpill(heldByteCount)) {
                spilledRows = spilledRows != null ? spilledRows : new SortedRuns(frame, createArgumentOrder());
                spilledRows.writeRun(new ArrayList<>(heldRows.values()));
                heldRows.clear();
                memory.addBytes(-heldByteCount);
                heldByteCount = 0;
            }
        }

        private void chargeKeptValue(long valueBytes, Frame frame, MemoryAccount memory) {
            if (valueBytes > largestValueBytes && !frame.execution.getCatalog().hasVersion5Semantics()) {
                memory.growArrays(1, largestValueBytes, valueBytes);
                largestValueBytes = valueBytes;
            }
        }

        /** Returns the plain value of argument. */
        private @Nullable Object keepArgument(@Nullable Object argument) {
            if (tracedArguments == null
                    || (tracedArguments.isEmpty() && !(argument instanceof TracedValue))
                    || tracedArguments.size() == MAX_TRACED_ROW_COUNT
                    || Values.estimateSize(argument) > MAX_TRACED_ARGUMENT_BYTES) {
                stopTracing();
                return TracedValue.guard(argument);
            }
            tracedArguments = tracedArguments.isEmpty() ? new ArrayList<>(4) : tracedArguments;
            tracedArguments.add(argument);
            return TracedValue.unwrap(argument);
        }

        private void stopTracing() {
            if (tracedArguments != null) {
                tracedArguments.forEach(TracedValue::guard);
                tracedArguments = null;
            }
        }

        private RowOrder createArgumentOrder() {
            return Ordering.createComparator(Ordering.listAscending(arguments), 0);
        }

        @Override
        public @Nullable Object getResult(Frame frame) {
            if (heldRows != null && spilledRows != null) {
                spilledRows.writeRun(new ArrayList<>(heldRows.values()));
                MemoryAccount buffers = new MemoryAccount(frame.execution);
                Ordering.forEachDistinct(
                        spilledRows.mergeRuns(buffers),
                        createArgumentOrder(),
                        row -> accumulator.add(frame.execution, row));
                buffers.release();
                spilledRows.close();
            } else if (heldRows != null) {
                List<@Nullable Object[]> rows = new ArrayList<>(heldRows.values());
                if (!order.isEmpty()) {
                    rows.sort(Ordering.createComparator(order, values.length));
                } else if (isGrowing) {
                    // PostgreSQL removes duplicates by sorting, and applications rely on the resulting order.
                    rows.sort(createArgumentOrder());
                }
                rows.forEach(row -> accumulator.add(frame.execution, Arrays.copyOf(row, values.length)));
            }
            if (tracedArguments == null || tracedArguments.isEmpty()) {
                return accumulator.getResult(frame.execution);
            }
            @Nullable Object[] operands = tracedArguments.toArray();
            return TracedValue.apply(
                    () -> TracedOperator.findAggregate(function, operands.length),
                    operands,
                    _ -> accumulator.getResult(frame.execution));
        }
    }
}
