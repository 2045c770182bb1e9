package dev.ordo.sql.executor.operator;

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
import dev.ordo.sql.type.Types;
import java.util.Arrays;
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
    private static final List<Ordering> POSITION_ORDER =
            Ordering.listAscending(List.of(new Scalar.Constant(Types.INT8, null)));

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
                RowOrder keyOrder = Ordering.createComparator(Ordering.listAscending(List.of(keys)), savedSlots.length);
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
                ExternalSorter byPosition = new ExternalSorter(
                        frame, Ordering.createComparator(POSITION_ORDER, savedSlots.length + keys.length));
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

    @Override
    public String describe() {
        return "Unique: " + Operators.joinAll(keys, ", ");
    }
}
