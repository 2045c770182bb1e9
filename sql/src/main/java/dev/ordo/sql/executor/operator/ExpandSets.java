package dev.ordo.sql.executor.operator;

import dev.ordo.sql.executor.Cursor;
import dev.ordo.sql.executor.Frame;
import dev.ordo.sql.executor.Operator;
import dev.ordo.sql.executor.Scalar;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Repeats each row of input for each of sets, so that one aggregation computes all grouping sets. A set without keys has a group
 * even if input is empty: it then gets one row in which presenceSlot is false.
 *
 * @param keySlots receive keys, or null where the set lacks the key
 * @param setNumberSlot receives the position in sets, counted from 1
 */
public record ExpandSets(
        Operator input, Scalar[] keys, List<BitSet> sets, int[] keySlots, int setNumberSlot, int presenceSlot)
        implements Operator.Unary {
    @Override
    public Cursor open(Frame frame) {
        return new Cursor.Forwarding(input.open(frame)) {
            private @Nullable Object[] values = {};
            private int setCount = sets.size();
            private boolean isStarted;
            private boolean isInputEmpty;

            @Override
            public boolean next() {
                while (setCount < sets.size() || readInputRow()) {
                    BitSet set = sets.get(setCount++);
                    if (!isInputEmpty || set.isEmpty()) {
                        frame.execution.chargeRows(1);
                        for (int i = 0; i < keySlots.length; i++) {
                            frame.slots[keySlots[i]] = set.get(i) ? values[i] : null;
                        }
                        frame.slots[setNumberSlot] = (long) setCount;
                        frame.slots[presenceSlot] = !isInputEmpty;
                        return true;
                    }
                }
                return false;
            }

            private boolean readInputRow() {
                if (!isInputEmpty && source.next()) {
                    values = frame.evaluateAll(keys);
                } else if (isStarted) {
                    return false;
                } else {
                    isInputEmpty = true;
                }
                isStarted = true;
                setCount = 0;
                return true;
            }
        };
    }

    @Override
    public String describe() {
        return "Expand to " + sets.size() + " grouping sets: " + Operators.joinAll(keys, ", ");
    }
}
