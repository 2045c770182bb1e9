package dev.ordo.sql.executor;

import static java.util.Objects.requireNonNull;

import dev.ordo.sql.EscrowWrites;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.keyspace.KeyValueTransaction;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * INSERT, UPDATE and DELETE. Each changes one row for each row of its input, and leaves it in the table's slots for
 * RETURNING. The planner ensures that the input does not see these changes.
 */
public final class Modifications {
    private Modifications() {}

    /**
     * The table to change.
     *
     * @param firstSlot the slot of its first column; the others follow, and then the slot of the row's key
     */
    public record Target(TableWriter writer, int firstSlot, int columnCount) {
        @Nullable
        Object[] loadRow(Frame frame) {
            return Arrays.copyOfRange(frame.slots, firstSlot, firstSlot + columnCount);
        }

        byte[] loadKey(Frame frame) {
            return (byte[]) requireNonNull(frame.slots[firstSlot + columnCount]);
        }

        void storeRow(Frame frame, @Nullable Object[] row) {
            System.arraycopy(row, 0, frame.slots, firstSlot, columnCount);
        }

        /** Returns false if the statement has already changed the row at key. */
        boolean beginChange(Frame frame, byte[] key) {
            writer.checkDefinitionIsCurrent(frame.execution);
            return !(frame.reader instanceof StatementSnapshot snapshot) || snapshot.beginRowChange(key);
        }

        String getName() {
            return writer.getLayout().getTable().name();
        }
    }

    /** New values of the columns at columnIndexes. */
    public record Assignments(int[] columnIndexes, Scalar[] values) {
        @Nullable
        Object[] apply(Target target, byte[] key, @Nullable Object[] oldRow, Frame frame) {
            EscrowWrites escrowWrites = frame.execution.getEscrowWrites();
            if (escrowWrites != null) {
                return new EscrowAssignments(escrowWrites, target, key, oldRow).applyAssignments(this, frame);
            }
            @Nullable Object[] row = oldRow.clone();
            for (int i = 0; i < values.length; i++) {
                row[columnIndexes[i]] = values[i].evaluate(frame);
            }
            return row;
        }
    }

    /**
     * ON CONFLICT.
     *
     * @param assignments null for DO NOTHING
     * @param firstExcludedSlot the slot of the first column of the row that was proposed
     */
    public record ConflictAction(
            List<IndexLayout> arbiters,
            @Nullable Assignments assignments,
            @Nullable Scalar condition,
            int firstExcludedSlot) {}

    /** Inserts values, which has one expression for each column. xmaxSlot receives 0 for an insert and 1 for an update. */
    public record Insert(
            Operator input,
            Target target,
            Scalar[] values,
            @Nullable ConflictAction onConflict,
            int xmaxSlot) implements Operator.Unary {
        @Override
        public Cursor open(Frame frame) {
            Set<ByteBuffer> writtenKeys = onConflict != null && onConflict.assignments != null ? new HashSet<>() : null;
            return new Cursor.Forwarding(input.open(frame)) {
                @Override
                public boolean next() {
                    while (source.next()) {
                        if (writeRow(frame, writtenKeys)) {
                            return true;
                        }
                    }
                    return false;
                }
            };
        }

        /** Evaluates the volatile values last, so that an invalid constant does not consume a sequence value. */
        private @Nullable Object[] evaluateValues(Frame frame) {
            @Nullable Object[] row = new Object[values.length];
            for (int i = 0; i < row.length; i++) {
                if (!values[i].isVolatile()) {
                    row[i] = values[i].evaluate(frame);
                }
            }
            for (int i = 0; i < row.length; i++) {
                if (values[i].isVolatile()) {
                    row[i] = values[i].evaluate(frame);
                }
            }
            return row;
        }

        private boolean writeRow(Frame frame, @Nullable Set<ByteBuffer> writtenKeys) {
            Frame row = target.writer.completeRow(evaluateValues(frame), frame.execution);
            target.writer.checkDefinitionIsCurrent(frame.execution);
            if (onConflict != null) {
                for (IndexLayout arbiter : onConflict.arbiters) {
                    byte[] key = arbiter.findUniqueKey(row);
                    if (key != null && frame.execution.getTransaction().exists(key)) {
                        return writtenKeys != null
                                && updateConflictingRow(onConflict, arbiter, key, row, frame, writtenKeys);
                    }
                }
            }
            byte[] key = target.writer.insertRow(row);
            if (writtenKeys != null) {
                writtenKeys.add(ByteBuffer.wrap(key));
            }
            target.storeRow(frame, row.slots);
            frame.slots[xmaxSlot] = 0L;
            return true;
        }

        private boolean updateConflictingRow(
                ConflictAction action,
                IndexLayout arbiter,
                byte[] entryKey,
                Frame proposed,
                Frame frame,
                Set<ByteBuffer> writtenKeys) {
            KeyValueTransaction transaction = frame.execution.getTransaction();
            TableLayout layout = target.writer.getLayout();
            byte[] key = arbiter.isClustered()
                    ? entryKey
                    : IndexLayout.decodeRowKey(layout.getPrefix(), entryKey, requireNonNull(transaction.get(entryKey)));
            if (writtenKeys.contains(ByteBuffer.wrap(key))) {
                throw new SqlException(
                                SqlState.CARDINALITY_VIOLATION,
                                "ON CONFLICT DO UPDATE command cannot affect row a second time")
                        .withHint(
                                "Ensure that no rows proposed for insertion within the same command have duplicate constrained values.");
            }
            byte[] stored = requireNonNull(transaction.get(key));
            @Nullable Object[] oldRow = layout.decodeRow(key, stored);
            target.storeRow(frame, oldRow);
            System.arraycopy(proposed.slots, 0, frame.slots, action.firstExcludedSlot, target.columnCount);
            if (action.condition != null && !action.condition.isTrue(frame)) {
                return false;
            }
            @Nullable Object[] newRow = requireNonNull(action.assignments).apply(target, key, oldRow, frame);
            if (frame.reader instanceof StatementSnapshot && !Arrays.equals(stored, transaction.get(key))) {
                throw StatementSnapshot.createConcurrentChange();
            }
            target.writer.checkDefinitionIsCurrent(frame.execution);
            writtenKeys.add(ByteBuffer.wrap(target.writer.updateRow(key, oldRow, newRow, frame.execution)));
            target.storeRow(frame, newRow);
            frame.slots[xmaxSlot] = 1L;
            return true;
        }

        @Override
        public String describe() {
            return "Insert on " + target.getName();
        }
    }

    /** Updates the row in the target's slots. */
    public record Update(Operator input, Target target, Assignments assignments) implements Operator.Unary {
        @Override
        public Cursor open(Frame frame) {
            return new Cursor.Forwarding(input.open(frame)) {
                private @Nullable Object @Nullable [] oldRow;

                @Override
                public boolean next() {
                    if (oldRow != null) {
                        // The input expects its slots as it left them.
                        target.storeRow(frame, oldRow);
                    }
                    while (source.next()) {
                        byte[] key = target.loadKey(frame);
                        @Nullable Object[] row = target.loadRow(frame);
                        @Nullable Object[] newRow = assignments.apply(target, key, row, frame);
                        if (target.beginChange(frame, key)) {
                            target.writer.updateRow(key, row, newRow, frame.execution);
                            target.storeRow(frame, newRow);
                            oldRow = row;
                            return true;
                        }
                    }
                    return false;
                }
            };
        }

        @Override
        public String describe() {
            return "Update on " + target.getName();
        }
    }

    /** Deletes the row in the target's slots. */
    public record Delete(Operator input, Target target) implements Operator.Unary {
        @Override
        public Cursor open(Frame frame) {
            return new Cursor.Forwarding(input.open(frame)) {
                @Override
                public boolean next() {
                    while (source.next()) {
                        byte[] key = target.loadKey(frame);
                        if (target.beginChange(frame, key)) {
                            @Nullable Object[] row = target.loadRow(frame);
                            EscrowWrites escrowWrites = frame.execution.getEscrowWrites();
                            if (escrowWrites != null) {
                                new EscrowAssignments(escrowWrites, target, key, row).requireUnchangedValues();
                            }
                            target.writer.deleteRow(key, row, frame.execution);
                            return true;
                        }
                    }
                    return false;
                }
            };
        }

        @Override
        public String describe() {
            return "Delete on " + target.getName();
        }
    }
}
