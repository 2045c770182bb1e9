package dev.ordo.sql.executor.operator;

import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import dev.ordo.sql.executor.Cursor;
import dev.ordo.sql.executor.Frame;
import dev.ordo.sql.executor.HashKey;
import dev.ordo.sql.executor.MemoryAccount;
import dev.ordo.sql.executor.Operator;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.executor.sort.ExternalSorter;
import dev.ordo.sql.executor.sort.Ordering;
import dev.ordo.sql.executor.sort.RowOrder;
import dev.ordo.sql.type.SqlType;
import java.util.Arrays;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Groups rows by keys, in order of first appearance unless they spill. A result row has the slots of calls, and groupSlots as they were
 * in the group's first row. Without keys there is exactly one group.
 *
 * @param isInputOrdered whether input is ordered by keys, so that one group at a time is held
 */
public record Aggregate(
        Operator input,
        Scalar[] keys,
        int[] groupSlots,
        List<AggregateCall> calls,
        int[] inputSlots,
        boolean isInputOrdered)
        implements Operator.Unary {
    private static final int STATE_BYTES = 96;

    private final class Group {
        private final @Nullable Object[] firstRow;
        private final GroupState[] states = new GroupState[calls.size()];

        Group(Frame frame, MemoryAccount memory) {
            Arrays.setAll(states, i -> calls.get(i).createState());
            memory.addBytes((states.length + 1L) * STATE_BYTES);
            firstRow = memory.addRow(frame.saveSlots(groupSlots));
        }

        void addRow(Frame frame, MemoryAccount memory) {
            for (GroupState state : states) {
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
        return isInputOrdered ? openOrdered(frame) : openHashed(frame);
    }

    private Cursor openHashed(Frame frame) {
        MemoryAccount memory = new MemoryAccount(frame.execution);
        SqlType[] types = HashKey.getTypes(keys);
        Map<Object, Group> groups = new LinkedHashMap<>();
        Group onlyGroup = keys.length == 0 ? new Group(frame, memory) : null;
        Overflow overflow = null;
        try (Cursor rows = input.open(frame)) {
            while (rows.next()) {
                Group group = onlyGroup;
                if (group == null) {
                    @Nullable Object[] values = frame.evaluateAll(keys);
                    Object key = HashKey.create(types, values);
                    group = groups.get(key);
                    if (overflow == null && memory.shouldSpill()) {
                        overflow = new Overflow(frame, groups);
                    }
                    if (overflow != null && (group == null || overflow.takesAllRows)) {
                        overflow.sorter.addRow(frame.saveSlots(inputSlots, values));
                        continue;
                    }
                    if (group == null) {
                        memory.addRow(values);
                        group = new Group(frame, memory);
                        groups.put(key, group);
                    }
                }
                group.addRow(frame, memory);
            }
        }
        return openGroups(onlyGroup != null ? List.of(onlyGroup) : groups.values(), overflow, frame, memory);
    }

    /** Returns the groups of overflow, and then those that it has left in groups. */
    private static Cursor openGroups(
            Collection<Group> groups, @Nullable Overflow overflow, Frame frame, MemoryAccount memory) {
        return new Cursor() {
            private @Nullable Iterator<Group> iterator;

            @Override
            public boolean next() {
                if (iterator == null) {
                    if (overflow != null && overflow.storeNextGroup()) {
                        return true;
                    }
                    iterator = groups.iterator();
                }
                boolean hasGroup = iterator.hasNext();
                if (hasGroup) {
                    iterator.next().storeResult(frame);
                }
                return hasGroup;
            }

            @Override
            public void close() {
                memory.release();
                if (overflow != null) {
                    overflow.sorter.close();
                }
            }
        };
    }

    /** The rows that arrive once the hash table is full. They are sorted by their keys, and aggregated one group at a time. */
    private final class Overflow {
        /** Whether the rows of the table's own groups come here too, because those would grow. */
        final boolean takesAllRows = calls.stream().anyMatch(AggregateCall::holdsArguments);

        final ExternalSorter sorter;
        private final RowOrder order =
                Ordering.createComparator(Ordering.listAscending(List.of(keys)), inputSlots.length);
        private final SqlType[] types = HashKey.getTypes(keys);
        private final Frame frame;
        private final Map<Object, Group> groups;
        private @Nullable PeekingIterator<@Nullable Object[]> rows;

        Overflow(Frame frame, Map<Object, Group> groups) {
            this.frame = frame;
            this.groups = groups;
            this.sorter = new ExternalSorter(frame, order);
        }

        /** Stores the result of the next group, which continues that of the hash table if there is one. */
        boolean storeNextGroup() {
            rows = rows != null ? rows : Iterators.peekingIterator(sorter.sortRows());
            if (!rows.hasNext()) {
                return false;
            }
            @Nullable Object[] firstRow = rows.peek();
            frame.restoreSlots(inputSlots, firstRow);
            MemoryAccount memory = new MemoryAccount(frame.execution);
            Group started = groups.remove(
                    HashKey.create(types, Arrays.copyOfRange(firstRow, inputSlots.length, firstRow.length)));
            Group group = started != null ? started : new Group(frame, memory);
            do {
                frame.execution.chargeRows(1);
                frame.restoreSlots(inputSlots, rows.next());
                group.addRow(frame, memory);
            } while (rows.hasNext() && order.compare(firstRow, rows.peek()) == 0);
            group.storeResult(frame);
            memory.release();
            return true;
        }
    }

    private Cursor openOrdered(Frame frame) {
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
                : (isInputOrdered ? "Group" : "Hash") + "Aggregate: " + Operators.joinAll(keys, ", ");
    }
}
