package dev.ordo.sql.executor.operator;

import dev.ordo.sql.executor.Cursor;
import dev.ordo.sql.executor.Frame;
import dev.ordo.sql.executor.Operator;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.executor.table.TableLayout;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Reads the rows of a table whose ctid is keys, or an element of keys if that is an array.
 *
 * @param firstSlot the slot of the first column; the others follow, and then that of the key
 */
public record RowKeyLookup(TableLayout layout, Scalar keys, int firstSlot) implements Operator {
    @Override
    public Cursor open(Frame frame) {
        Object value = keys.evaluate(frame);
        byte[] prefix = layout.getPrefix();
        // Another table's key, or that of an index entry, must match nothing.
        Set<byte[]> sortedKeys = new TreeSet<>(Arrays::compareUnsigned);
        for (Object element : value instanceof List<?> list ? list : Collections.singletonList(value)) {
            if (element instanceof byte[] key
                    && Arrays.mismatch(key, prefix) == prefix.length
                    && key.length > prefix.length) {
                sortedKeys.add(key);
            }
        }
        Iterator<byte[]> remainingKeys = sortedKeys.iterator();
        return new Cursor() {
            @Override
            public boolean next() {
                while (remainingKeys.hasNext()) {
                    byte[] key = remainingKeys.next();
                    frame.execution.chargeRows(1);
                    byte[] stored = frame.reader.get(key);
                    if (stored != null) {
                        @Nullable Object[] row = layout.decodeRow(key, stored, frame.execution);
                        System.arraycopy(row, 0, frame.slots, firstSlot, row.length);
                        frame.slots[firstSlot + row.length] = key;
                        return true;
                    }
                }
                return false;
            }
        };
    }

    @Override
    public String describe() {
        return "Tid Scan on " + layout.getTable().name() + ": " + keys;
    }
}
