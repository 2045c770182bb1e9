package dev.ordo.sql.executor.operator;

import static java.util.Objects.requireNonNull;

import dev.ordo.sql.executor.Cursor;
import dev.ordo.sql.executor.Frame;
import dev.ordo.sql.executor.HashKey;
import dev.ordo.sql.executor.MemoryAccount;
import dev.ordo.sql.executor.Operator;
import dev.ordo.sql.executor.sort.SpillableRows;
import dev.ordo.sql.trace.TracedValue;
import dev.ordo.sql.type.SqlType;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The operators of WITH. The rows of a common table are held in a slot, so whatever scans it depends on that slot like
 * a correlated subquery, and its cached results expire with the rows.
 */
public final class CommonTables {
    private CommonTables() {}

    /**
     * A common table that is computed once, as far as its scans pull it.
     *
     * @param isModifying whether it runs to completion even if nothing reads it
     */
    public record Definition(String name, Operator input, int[] columnSlots, int tableSlot, boolean isModifying) {}

    private static final class RowBuffer {
        final SpillableRows rows;

        @Nullable
        Object[] lastRow = {};

        @Nullable
        Definition pendingDefinition;

        @Nullable
        Cursor producer;

        RowBuffer(Frame frame, @Nullable Definition definition) {
            this.rows = new SpillableRows(frame);
            this.pendingDefinition = definition;
        }

        boolean pullRow(Frame frame) {
            Definition definition = pendingDefinition;
            if (definition == null) {
                return false;
            }
            if (producer == null) {
                producer = definition.input.open(frame);
            }
            if (!producer.next()) {
                pendingDefinition = null;
                return false;
            }
            lastRow = frame.saveSlots(definition.columnSlots);
            rows.add(lastRow);
            return true;
        }

        void close() {
            if (producer != null) {
                producer.close();
            }
            rows.close();
        }
    }

    /** Makes definitions available to input. */
    public record With(List<Definition> definitions, Operator input) implements Operator {
        @Override
        public Cursor open(Frame frame) {
            List<RowBuffer> buffers = new ArrayList<>();
            for (Definition definition : definitions) {
                buffers.add(new RowBuffer(frame, definition));
                frame.slots[definition.tableSlot] = buffers.getLast();
            }
            return new Cursor.Forwarding(input.open(frame)) {
                @Override
                public boolean next() {
                    if (source.next()) {
                        return true;
                    }
                    for (int i = 0; i < buffers.size(); i++) {
                        boolean hasMoreRows = definitions.get(i).isModifying;
                        while (hasMoreRows) {
                            hasMoreRows = buffers.get(i).pullRow(frame);
                        }
                    }
                    return false;
                }

                @Override
                public void close() {
                    super.close();
                    buffers.forEach(RowBuffer::close);
                }
            };
        }

        @Override
        public String describe() {
            return "With "
                    + Operators.joinAll(
                            definitions.stream().map(Definition::name).toArray(), ", ");
        }

        @Override
        public List<Operator> getInputs() {
            return Stream.concat(definitions.stream().map(Definition::input), Stream.of(input))
                    .toList();
        }
    }

    /** Reads the common table, or the working table of a recursion, that tableSlot holds. */
    public record Scan(String name, int tableSlot, int[] slots) implements Operator {
        @Override
        public Cursor open(Frame frame) {
            RowBuffer buffer = (RowBuffer) requireNonNull(frame.slots[tableSlot]);
            return new Cursor() {
                private int rowIndex;

                @Override
                public boolean next() {
                    boolean isAtEnd = rowIndex == buffer.rows.size();
                    if (isAtEnd && !buffer.pullRow(frame)) {
                        return false;
                    }
                    frame.execution.chargeRows(1);
                    frame.restoreSlots(slots, isAtEnd ? buffer.lastRow : buffer.rows.get(rowIndex));
                    rowIndex++;
                    return true;
                }
            };
        }

        @Override
        public String describe() {
            return "CTE Scan on " + name;
        }
    }

    /** Runs initial, then step on the rows of the previous iteration until there are none. Both produce slots. */
    public record Recursion(
            Operator initial, Operator step, int[] slots, SqlType[] types, int workingTableSlot, boolean isAll)
            implements Operator {
        @Override
        public Cursor open(Frame frame) {
            Set<Object> seenKeys = new HashSet<>();
            MemoryAccount memory = new MemoryAccount(frame.execution);
            return new Cursor() {
                private Cursor current = initial.open(frame);
                private RowBuffer workingTable = new RowBuffer(frame, null);
                private RowBuffer newRows = new RowBuffer(frame, null);

                @Override
                public boolean next() {
                    while (true) {
                        while (current.next()) {
                            @Nullable Object[] row = TracedValue.guardAll(frame.saveSlots(slots));
                            if (isAll || seenKeys.add(HashKey.create(types, row))) {
                                newRows.rows.add(isAll ? row : memory.addRow(row));
                                return true;
                            }
                        }
                        if (newRows.rows.isEmpty()) {
                            return false;
                        }
                        current.close();
                        workingTable.close();
                        workingTable = newRows;
                        newRows = new RowBuffer(frame, null);
                        frame.slots[workingTableSlot] = workingTable;
                        current = step.open(frame);
                    }
                }

                @Override
                public void close() {
                    current.close();
                    workingTable.close();
                    newRows.close();
                    memory.release();
                }
            };
        }

        @Override
        public String describe() {
            return "Recursive Union";
        }

        @Override
        public List<Operator> getInputs() {
            return List.of(initial, step);
        }
    }
}
