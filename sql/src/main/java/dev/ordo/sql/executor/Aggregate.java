package dev.ordo.sql.executor;

import dev.ordo.sql.type.SqlType;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Groups rows by keys, in order of first appearance. A result row has the slots of calls, and groupSlots as they were
 * in the group's first row. Without keys there is exactly one group.
 *
 * @param orderedInputSlots the slots of input if it is ordered by keys, so that one group at a time is held; else null
 */
public record Aggregate(
        Operator input, Scalar[] keys, int[] groupSlots, List<AggregateCall> calls, int @Nullable [] orderedInputSlots)
        implements Operator.Unary {
    private static final int STATE_BYTES = 96;

    private final class Group {
        private final @Nullable Object[] firstRow;
        private final AggregateCall.State[] states = new AggregateCall.State[calls.size()];

        Group(Frame frame, MemoryAccount memory) {
            Arrays.setAll(states, i -> calls.get(i).new State());
            memory.addBytes((states.length + 1L) * STATE_BYTES);
            firstRow = memory.addRow(frame.saveSlots(groupSlots));
        }

        void addRow(Frame frame, MemoryAccount memory) {
            for (AggregateCall.State state : states) {
                state.addRow(frame, memory);
            }
        }

        void storeResult(Frame frame) {
            frame.restoreSlots(groupSlots, firstRow);
            for (int i = 0; i < states.length; i++) {
                frame.slots[calls.get(i).slot()] = states[i].getResult(frame);
            }
        }
    }

    @Override
    public Cursor open(Frame frame) {
        return orderedInputSlots == null ? openHashed(frame) : openOrdered(frame, orderedInputSlots);
    }

    private Cursor openHashed(Frame frame) {
        MemoryAccount memory = new MemoryAccount(frame.execution);
        SqlType[] types = HashKey.getTypes(keys);
        Map<Object, Group> groups = new LinkedHashMap<>();
        Group onlyGroup = keys.length == 0 ? new Group(frame, memory) : null;
        try (Cursor rows = input.open(frame)) {
            while (rows.next()) {
                Group group = onlyGroup;
                if (group == null) {
                    @Nullable Object[] values = frame.evaluateAll(keys);
                    group = groups.computeIfAbsent(HashKey.create(types, values), _ -> {
                        memory.addRow(values);
                        return new Group(frame, memory);
                    });
                }
                group.addRow(frame, memory);
            }
        }
        Iterator<Group> iterator = onlyGroup != null
                ? List.of(onlyGroup).iterator()
                : groups.values().iterator();
        return new Cursor() {
            @Override
            public boolean next() {
                boolean hasGroup = iterator.hasNext();
                if (hasGroup) {
                    iterator.next().storeResult(frame);
                }
                return hasGroup;
            }

            @Override
            public void close() {
                memory.release();
            }
        };
    }

    private Cursor openOrdered(Frame frame, int[] inputSlots) {
        MemoryAccount memory = new MemoryAccount(frame.execution);
        SqlType[] types = HashKey.getTypes(keys);
        return new Cursor.Buffering(input.open(frame), memory) {
            private @Nullable Object @Nullable [] firstRowOfNextGroup;
            private boolean isStarted;

            @Override
            public boolean next() {
                if (!isStarted) {
                    isStarted = true;
                    firstRowOfNextGroup = source.next() ? frame.saveSlots(inputSlots) : null;
                }
                if (firstRowOfNextGroup == null) {
                    return false;
                }
                frame.restoreSlots(inputSlots, firstRowOfNextGroup);
                memory.release();
                Object key = HashKey.create(types, frame.evaluateAll(keys));
                Group group = new Group(frame, memory);
                boolean hasRow;
                do {
                    group.addRow(frame, memory);
                    hasRow = source.next();
                } while (hasRow && key.equals(HashKey.create(types, frame.evaluateAll(keys))));
                firstRowOfNextGroup = hasRow ? frame.saveSlots(inputSlots) : null;
                group.storeResult(frame);
                return true;
            }
        };
    }

    @Override
    public String describe() {
        return keys.length == 0
                ? "Aggregate"
                : (orderedInputSlots == null ? "Hash" : "Group") + "Aggregate: " + Operators.joinAll(keys, ", ");
    }
}
