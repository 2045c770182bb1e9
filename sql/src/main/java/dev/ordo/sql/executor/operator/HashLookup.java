package dev.ordo.sql.executor.operator;

import dev.ordo.sql.executor.Cursor;
import dev.ordo.sql.executor.Frame;
import dev.ordo.sql.executor.HashKey;
import dev.ordo.sql.executor.MemoryAccount;
import dev.ordo.sql.executor.Operator;
import dev.ordo.sql.executor.RowMonitor;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.executor.expression.Call;
import dev.ordo.sql.type.SqlType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Returns the rows of input whose keys equal probes, from a hash table that is built on first use and kept while
 * outerSlots keep their values. It serves hash joins and correlated subqueries alike. Without keys it returns all rows.
 *
 * @param firstUse an equivalent operator without a hash table that serves the first lookup, which may be the only one
 */
public record HashLookup(
        Operator input,
        @Nullable Operator firstUse,
        Scalar[] keys,
        Scalar[] probes,
        int[] slots,
        int[] outerSlots,
        int stateIndex)
        implements Operator.Unary {
    private record HashTable(
            @Nullable Object[] outerValues,
            SqlType[] types,
            Map<Object, List<@Nullable Object[]>> buckets,
            MemoryAccount memory,
            @Nullable SpilledHashTable overflow) {}

    @Override
    public Cursor open(Frame frame) {
        if (firstUse != null && frame.getState(stateIndex) == null) {
            frame.setState(stateIndex, firstUse);
            return firstUse.open(frame);
        }
        HashTable table = getTable(frame);
        if (table.overflow != null) {
            Object key = HashKey.create(table.types, frame.evaluateAll(probes));
            return table.overflow.openMatches(table.buckets.getOrDefault(key, List.of()), key, slots, frame);
        }
        if (table.buckets.isEmpty()) {
            return Cursor.EMPTY;
        }
        List<@Nullable Object[]> rows = table.buckets.get(HashKey.create(table.types, frame.evaluateAll(probes)));
        return rows == null ? Cursor.EMPTY : new Cursor.Saved(frame, slots, rows, null);
    }

    private HashTable getTable(Frame frame) {
        if (frame.getState(stateIndex) instanceof HashTable table) {
            if (frame.hasSlotValues(outerSlots, table.outerValues)) {
                return table;
            }
            table.memory.release();
            frame.setState(stateIndex, firstUse);
            if (table.overflow != null) {
                table.overflow.close();
            }
        }
        HashTable table = new HashTable(
                frame.saveSlots(outerSlots),
                HashKey.getTypes(keys),
                new HashMap<>(),
                new MemoryAccount(frame.execution),
                null);
        SpilledHashTable overflow = null;
        try (Cursor rows = input.open(frame)) {
            while (rows.next()) {
                @Nullable Object[] keyValues = frame.evaluateAll(keys);
                if (Call.hasNull(keyValues)) {
                    continue;
                }
                if (overflow != null || frame.execution.shouldSpillHashTable()) {
                    overflow = overflow != null ? overflow : new SpilledHashTable(frame, table.memory, table.types);
                    overflow.addRow(HashKey.create(table.types, keyValues), frame.saveSlots(slots, keyValues));
                } else {
                    table.buckets
                            .computeIfAbsent(HashKey.create(table.types, keyValues), _ -> {
                                table.memory.addRow(keyValues);
                                return new ArrayList<>(1);
                            })
                            .add(table.memory.addRow(frame.saveSlots(slots)));
                }
            }
        } catch (RowMonitor.AbandonedException e) {
            // The statement continues, and may begin this table again for each of its rows.
            table.memory.release();
            if (overflow != null) {
                overflow.close();
            }
            throw e;
        }
        HashTable complete = new HashTable(table.outerValues, table.types, table.buckets, table.memory, overflow);
        frame.setState(stateIndex, complete);
        return complete;
    }

    @Override
    public String describe() {
        return keys.length == 0
                ? "Materialize"
                : "Hash Lookup: (%s) = (%s)".formatted(Operators.joinAll(keys, ", "), Operators.joinAll(probes, ", "));
    }
}
