package dev.ordo.sql.executor;

import static java.util.Objects.requireNonNull;

import dev.ordo.sql.type.SqlType;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the first row of each distinct value of keys, in the order of input. It returns each at once, until its hash table
 * is full. The remaining rows are then sorted by their keys, and the first of each key by their position.
 *
 * @param slots the slots of input; null if it must not be read ahead, so that nothing spills
 */
public record Distinct(Operator input, Scalar[] keys, int @Nullable [] slots) implements Operator.Unary {
    @Override
    public Cursor open(Frame frame) {
        SqlType[] types = HashKey.getTypes(keys);
        Set<Object> seenKeys = new HashSet<>();
        MemoryAccount memory = new MemoryAccount(frame.execution);
        return new Cursor.Buffering(input.open(frame), memory) {
            private @Nullable Cursor remainder;

            @Override
            public boolean next() {
                if (remainder == null && slots != null && memory.shouldSpill()) {
                    remainder = openRemainder(slots);
                }
                if (remainder != null) {
                    return remainder.next();
                }
                while (source.next()) {
                    @Nullable Object[] values = frame.evaluateAll(keys);
                    if (seenKeys.add(HashKey.create(types, values))) {
                        memory.addRow(values);
                        return true;
                    }
                }
                return false;
            }

            // A sorted row has savedSlots, the keys and its position.
            private Cursor openRemainder(int[] savedSlots) {
                Comparator<@Nullable Object[]> keyOrder =
                        Ordering.createComparator(Ordering.listAscending(List.of(keys)), savedSlots.length);
                ExternalSorter byKey = new ExternalSorter(frame, keyOrder);
                for (long position = 0; source.next(); position++) {
                    @Nullable Object[] values = Arrays.copyOf(frame.evaluateAll(keys), keys.length + 1);
                    values[keys.length] = position;
                    if (!seenKeys.contains(HashKey.create(types, values))) {
                        byKey.addRow(frame.saveSlots(savedSlots, values));
                    }
                }
                seenKeys.clear();
                memory.release();
                ExternalSorter byPosition = new ExternalSorter(frame, Distinct::comparePositions);
                Ordering.forEachDistinct(byKey.sortRows(), keyOrder, byPosition::addRow);
                byKey.close();
                return byPosition.openCursor(savedSlots);
            }

            @Override
            public void close() {
                super.close();
                if (remainder != null) {
                    remainder.close();
                }
            }
        };
    }

    private static int comparePositions(@Nullable Object[] left, @Nullable Object[] right) {
        return Long.compare(
                (Long) requireNonNull(left[left.length - 1]), (Long) requireNonNull(right[right.length - 1]));
    }

    @Override
    public String describe() {
        return "Unique: " + Operators.joinAll(keys, ", ");
    }
}
