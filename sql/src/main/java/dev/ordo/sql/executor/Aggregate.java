package dev.ordo.sql.executor;

import dev.ordo.sql.type.SqlType;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Groups rows by keys, in order of first appearance. A result row has the slots of calls, and groupSlots as they were
 * in the group's first row. Without keys there is exactly one group.
 */
public record Aggregate(Operator input, Scalar[] keys, int[] groupSlots, List<AggregateCall> calls)
        implements Operator.Unary {
    private static final int STATE_BYTES = 96;

    private record Group(@Nullable Object[] firstRow, AggregateCall.State[] states) {}

    @Override
    public Cursor open(Frame frame) {
        MemoryAccount memory = new MemoryAccount(frame.execution);
        SqlType[] types = HashKey.getTypes(keys);
        Map<Object, Group> groups = new LinkedHashMap<>();
        Group onlyGroup = keys.length == 0 ? createGroup(frame, memory) : null;
        Function<Object, Group> groupFactory = _ -> createGroup(frame, memory);
        try (Cursor rows = input.open(frame)) {
            while (rows.next()) {
                Group group = onlyGroup != null
                        ? onlyGroup
                        : groups.computeIfAbsent(HashKey.create(types, frame.evaluateAll(keys)), groupFactory);
                for (AggregateCall.State state : group.states) {
                    state.addRow(frame, memory);
                }
            }
        }
        Iterator<Group> iterator = onlyGroup != null
                ? List.of(onlyGroup).iterator()
                : groups.values().iterator();
        return new Cursor() {
            @Override
            public boolean next() {
                if (!iterator.hasNext()) {
                    return false;
                }
                Group group = iterator.next();
                frame.restoreSlots(groupSlots, group.firstRow);
                for (int i = 0; i < group.states.length; i++) {
                    frame.slots[calls.get(i).slot()] = group.states[i].getResult(frame);
                }
                return true;
            }

            @Override
            public void close() {
                memory.release();
            }
        };
    }

    private Group createGroup(Frame frame, MemoryAccount memory) {
        AggregateCall.State[] states = new AggregateCall.State[calls.size()];
        Arrays.setAll(states, i -> calls.get(i).new State());
        memory.addBytes((states.length + 1L) * STATE_BYTES);
        return new Group(memory.addRow(frame.saveSlots(groupSlots)), states);
    }

    @Override
    public String describe() {
        return keys.length == 0 ? "Aggregate" : "HashAggregate: " + Operators.joinAll(keys, ", ");
    }
}
