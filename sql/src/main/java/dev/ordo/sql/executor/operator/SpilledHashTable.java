package dev.ordo.sql.executor.operator;

import dev.ordo.sql.executor.Cursor;
import dev.ordo.sql.executor.Frame;
import dev.ordo.sql.executor.HashKey;
import dev.ordo.sql.executor.MemoryAccount;
import dev.ordo.sql.executor.sort.SpillableRows;
import dev.ordo.sql.type.SqlType;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows that a {@link HashLookup} has no memory for. They are in a file, and only their hash codes are in memory. */
final class SpilledHashTable {
    private static final int INDEX_BYTES_PER_ROW = 3 * Integer.BYTES;
    private static final int BLOCK_SIZE = 2;

    /** Each has the saved slots, followed by the keys. */
    private final SpillableRows rows;

    private final MemoryAccount memory;
    private final SqlType[] types;
    private int[] hashCodes = new int[1];

    // The chain of each bucket, in the order of the rows. An element is the index of a row plus 1, or 0 at the end.
    private int[] heads = {};
    private int[] successors = {};

    SpilledHashTable(Frame frame, MemoryAccount memory, SqlType[] types) {
        this.rows = new SpillableRows(frame, memory, BLOCK_SIZE);
        this.memory = memory;
        this.types = types;
    }

    void addRow(Object key, @Nullable Object[] row) {
        if (rows.size() == hashCodes.length) {
            memory.addBytes((long) INDEX_BYTES_PER_ROW * hashCodes.length);
            hashCodes = Arrays.copyOf(hashCodes, 2 * hashCodes.length);
        }
        hashCodes[rows.size()] = key.hashCode();
        rows.add(row);
    }

    private int getBucket(int hashCode) {
        return (int) ((Integer.toUnsignedLong(hashCode * 0x9E3779B1) * heads.length) >>> Integer.SIZE);
    }

    private void linkRows() {
        heads = new int[rows.size()];
        successors = new int[rows.size()];
        for (int index = rows.size() - 1; index >= 0; index--) {
            int bucket = getBucket(hashCodes[index]);
            successors[index] = heads[bucket];
            heads[bucket] = index + 1;
        }
    }

    /** Returns the rows of heldRows, and then those with key. No row may be added afterwards. */
    Cursor openMatches(List<@Nullable Object[]> heldRows, Object key, int[] slots, Frame frame) {
        if (heads.length == 0) {
            linkRows();
        }
        Cursor held = new Cursor.Saved(frame, slots, heldRows, null);
        int hashCode = key.hashCode();
        return new Cursor() {
            private int link = heads[getBucket(hashCode)];

            @Override
            public boolean next() {
                if (held.next()) {
                    return true;
                }
                while (link != 0) {
                    int index = link - 1;
                    link = successors[index];
                    if (hashCodes[index] == hashCode) {
                        frame.execution.chargeRows(1);
                        @Nullable Object[] row = rows.get(index);
                        if (key.equals(HashKey.create(types, Arrays.copyOfRange(row, slots.length, row.length)))) {
                            frame.restoreSlots(slots, row);
                            return true;
                        }
                    }
                }
                return false;
            }
        };
    }

    void close() {
        rows.close();
    }
}
