package dev.ordo.sql.executor.operator;

import static java.util.Objects.requireNonNull;

import dev.ordo.sql.EscrowWrites;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.executor.Cursor;
import dev.ordo.sql.executor.Execution;
import dev.ordo.sql.executor.Frame;
import dev.ordo.sql.executor.Operator;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.executor.StatementEvents;
import dev.ordo.sql.executor.snapshot.StatementSnapshot;
import dev.ordo.sql.executor.table.IndexLayout;
import dev.ordo.sql.executor.table.TableLayout;
import dev.ordo.sql.executor.table.TableTriggers;
import dev.ordo.sql.executor.table.TableWriter;
import dev.ordo.sql.keyspace.KeyValueTransaction;
import dev.ordo.sql.trace.TracedValue;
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
    private static final long RESERVED_KEY_COUNT = 1 << 16;
    private static final int KEY_OVERHEAD_BYTES = 128;

    private Modifications() {}

    /** Raises 27000 if a function or trigger has changed the row at key since it had the value stored. */
    private static void checkUnchanged(byte[] key, byte @Nullable [] stored, Frame frame) {
        if (frame.reader instanceof StatementSnapshot snapshot
                && snapshot.hasWritten(key)
                && !Arrays.equals(stored, frame.execution.getTransaction().get(key))) {
            throw StatementSnapshot.createConcurrentChange();
        }
    }

    /** Passes each row of a modification of a partitioned table to the same modification of its partition. */
    public interface Routing {
        Insert routeInsert(Insert insert, @Nullable Object[] row, Execution execution);

        Update routeUpdate(Update update, byte[] rowKey);

        Delete routeDelete(Delete delete, byte[] rowKey);

        /** As {@link Assignments#writeRow}, after the BEFORE UPDATE triggers, for a row that leaves the partition source. */
        byte @Nullable [] moveRow(
                Target source, byte[] key, @Nullable Object[] oldRow, @Nullable Object[] newRow, Frame frame);
    }

    /**
     * The table to change.
     *
     * @param firstSlot the slot of its first column; the others follow, and then the slot of the row's key
     * @param routing null unless the statement names a partitioned table
     * @param isKeyRead whether an expression may read the key of a written row, as ctid does
     */
    public record Target(
            TableWriter writer,
            int firstSlot,
            int columnCount,
            @Nullable Routing routing,
            RowCheck.Checks checks,
            boolean isKeyRead) {
        @Nullable
        Object[] loadRow(Frame frame) {
            return Arrays.copyOfRange(frame.slots, firstSlot, firstSlot + columnCount);
        }

        byte[] loadKey(Frame frame) {
            return (byte[]) requireNonNull(frame.slots[firstSlot + columnCount]);
        }

        public void storeRow(Frame frame, @Nullable Object[] row, byte[] key) {
            if (isKeyRead && frame.execution.trace != null) {
                frame.execution.trace.guardKey(
                        key); // A partial replay would move the row, but not the copies of its key.
            }
            frame.slots[firstSlot + columnCount] = key;
            System.arraycopy(row, 0, frame.slots, firstSlot, columnCount);
        }

        /** Returns false if the statement has already changed the row at key. */
        boolean beginChange(Frame frame, byte[] key) {
            writer.checkDefinitionIsCurrent(frame.execution);
            return !(frame.reader instanceof StatementSnapshot snapshot) || snapshot.beginRowChange(key);
        }

        /**
         * Fires the BEFORE ROW triggers for the row at key, after {@link #beginChange}. The result is that of {@link
         * TableTriggers.Selection#fireBeforeRow}.
         */
        public @Nullable Object @Nullable [] fireBeforeChange(
                TableTriggers.Selection triggers,
                byte[] key,
                @Nullable Object[] oldRow,
                @Nullable Object @Nullable [] newRow,
                Frame frame) {
            if (!triggers.hasBeforeTriggers()) {
                return newRow == null ? oldRow : newRow;
            }
            KeyValueTransaction transaction = frame.execution.getTransaction();
            byte[] stored = frame.execution.readTracedRow(transaction, key);
            @Nullable Object[] row = triggers.fireBeforeRow(oldRow, newRow, frame.execution);
            writer.checkDefinitionIsCurrent(frame.execution);
            if (row == null) {
                ((StatementSnapshot) frame.reader).cancelRowChange(key);
            } else {
                checkUnchanged(key, stored, frame);
            }
            return row;
        }

        String getName() {
            return writer.getLayout().getTable().name();
        }
    }

    /**
     * New values of the columns at columnIndexes, and the triggers that an UPDATE of those columns fires.
     *
     * @param keptColumns the result of {@link TableWriter#findKeptColumns}
     * @param triggerColumns the columns by which the triggers of a partition are selected
     */
    public record Assignments(
            int[] columnIndexes,
            Scalar[] values,
            Set<Integer> keptColumns,
            Set<Integer> triggerColumns,
            TableTriggers.@Nullable Selection triggers) {
        public Assignments withTriggerColumns(Set<Integer> columns) {
            return new Assignments(columnIndexes, values, keptColumns, columns, triggers);
        }

        /** Replaces oldRow, and leaves the new row in the target's slots. Returns its key, or null if a trigger skips it. */
        byte @Nullable [] writeRow(
                Target target, byte[] key, @Nullable Object[] oldRow, @Nullable Object[] assignedRow, Frame frame) {
            @Nullable Object[] assignedValues = triggers == null ? assignedRow : assignedRow.clone();
            @Nullable
            Object[] newRow =
                    triggers == null ? assignedRow : target.fireBeforeChange(triggers, key, oldRow, assignedRow, frame);
            if (newRow == null) {
                return null;
            }
            RowCheck.checkRow(target.checks.updatedRows(), newRow, frame);
            if (target.routing != null && !target.writer.isWithinBounds(Frame.forRow(frame.execution, newRow))) {
                return target.routing.moveRow(target, key, oldRow, newRow, frame);
            }
            EscrowWrites escrowWrites =
                    triggers == null || !triggers.hasBeforeTriggers() ? null : frame.execution.getEscrowWrites();
            if (escrowWrites != null) {
                new EscrowAssignments(escrowWrites, target, key, oldRow)
                        .checkTriggerResult(
                                TracedValue.guardAll(assignedValues), TracedValue.guardAll(newRow), frame.execution);
            }
            int firstEventIndex = StatementEvents.countPending(frame.execution);
            byte[] newKey = target.writer.updateRow(key, oldRow, newRow, keptColumns, frame.execution);
            RowCheck.checkRow(target.checks.writtenRows(), newRow, frame);
            if (triggers != null) {
                triggers.queueAfterRow(oldRow, newRow, firstEventIndex, frame.execution);
            }
            target.storeRow(frame, newRow, newKey);
            return newKey;
        }

        @Nullable
        Object[] apply(Target target, byte[] key, @Nullable Object[] oldRow, Frame frame) {
            EscrowWrites escrowWrites = frame.execution.getEscrowWrites();
            if (escrowWrites != null) {
                return new EscrowAssignments(escrowWrites, target, key, oldRow).applyAssignments(this, frame);
            }
            @Nullable Object[] row = oldRow.clone();
            for (int i = 0; i < values.length; i++) {
                row[columnIndexes[i]] = values[i].evaluateTraced(frame);
            }
            return row;
        }
    }

    /**
     * ON CONFLICT.
     *
     * @param hasTarget false if every unique index and exclusion constraint is an arbiter
     * @param assignments null for DO NOTHING
     * @param firstExcludedSlot the slot of the first column of the row that was proposed
     */
    public record ConflictAction(
            List<IndexLayout> arbiters,
            boolean hasTarget,
            @Nullable Assignments assignments,
            @Nullable Scalar condition,
            int firstExcludedSlot) {}

    /** Inserts values, which has one expression for each column. xmaxSlot receives 0 for an insert and 1 for an update. */
    public record Insert(
            Operator input,
            Target target,
            Scalar[] values,
            @Nullable ConflictAction onConflict,
            int xmaxSlot,
            TableTriggers.@Nullable Selection triggers)
            implements Operator.Unary {
        @Override
        public Cursor open(Frame frame) {
            Set<ByteBuffer> writtenKeys = onConflict != null && onConflict.assignments != null ? new HashSet<>() : null;
            return new Cursor.Forwarding(input.open(frame)) {
                @Override
                public boolean next() {
                    while (source.next()) {
                        @Nullable Object[] row = evaluateValues(frame);
                        Insert routed = target.routing == null
                                ? Insert.this
                                : target.routing.routeInsert(Insert.this, row, frame.execution);
                        if (routed.writeRow(row, frame, writtenKeys)) {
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
                    row[i] = values[i].evaluateTraced(frame);
                }
            }
            for (int i = 0; i < row.length; i++) {
                if (values[i].isVolatile()) {
                    row[i] = values[i].evaluateTraced(frame);
                }
            }
            return row;
        }

        private boolean writeRow(@Nullable Object[] inputRow, Frame frame, @Nullable Set<ByteBuffer> writtenKeys) {
            @Nullable
            Object[] proposedRow =
                    triggers == null ? inputRow : triggers.fireBeforeRow(null, inputRow, frame.execution);
            if (proposedRow == null) {
                return false;
            }
            RowCheck.checkRow(target.checks.insertedRows(), proposedRow, frame);
            Frame row = target.writer.completeRow(proposedRow, frame.execution);
            target.writer.checkDefinitionIsCurrent(frame.execution);
            if (onConflict != null) {
                for (IndexLayout arbiter : onConflict.arbiters) {
                    if (arbiter.excludesRow(row)) {
                        return false;
                    }
                    byte[] key = arbiter.getExclusion() != null ? null : arbiter.findUniqueKey(row);
                    if (key != null && arbiter.hasRow(key, frame.execution)) {
                        return writtenKeys != null
                                && updateConflictingRow(onConflict, arbiter, key, row, frame, writtenKeys);
                    }
                }
            }
            int firstEventIndex = StatementEvents.countPending(frame.execution);
            byte[] key = target.writer.insertRow(row);
            RowCheck.checkRow(target.checks.writtenRows(), row.slots, frame);
            if (triggers != null) {
                triggers.queueAfterRow(null, row.slots, firstEventIndex, frame.execution);
            }
            if (writtenKeys != null) {
                addWrittenKey(key, writtenKeys, frame);
            }
            target.storeRow(frame, row.slots, key);
            frame.slots[xmaxSlot] = 0L;
            return true;
        }

        private static void addWrittenKey(byte[] key, Set<ByteBuffer> writtenKeys, Frame frame) {
            if (writtenKeys.add(ByteBuffer.wrap(key)) && writtenKeys.size() % RESERVED_KEY_COUNT == 0) {
                frame.execution.reserveMemory(RESERVED_KEY_COUNT * (KEY_OVERHEAD_BYTES + key.length));
            }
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
            if (writtenKeys.contains(ByteBuffer.wrap(key))
                    || (frame.reader instanceof StatementSnapshot snapshot
                            && snapshot.hasWritten(key)
                            && snapshot.hasChanged(key))) {
                throw new SqlException(
                                SqlState.CARDINALITY_VIOLATION,
                                "ON CONFLICT DO UPDATE command cannot affect row a second time")
                        .withHint(
                                "Ensure that no rows proposed for insertion within the same command have duplicate constrained values.");
            }
            byte[] stored = requireNonNull(frame.execution.readTracedRow(transaction, key));
            @Nullable Object[] oldRow = layout.decodeTracedRow(key, stored, frame.execution);
            RowCheck.checkRow(target.checks.existingRows(), oldRow, frame);
            target.storeRow(frame, oldRow, key);
            System.arraycopy(proposed.slots, 0, frame.slots, action.firstExcludedSlot, target.columnCount);
            if (action.condition != null && !action.condition.isTrue(frame)) {
                return false;
            }
            @Nullable Object[] newRow = requireNonNull(action.assignments).apply(target, key, oldRow, frame);
            checkUnchanged(key, stored, frame);
            target.writer.checkDefinitionIsCurrent(frame.execution);
            byte[] newKey = action.assignments.writeRow(target, key, oldRow, newRow, frame);
            if (newKey == null) {
                return false;
            }
            addWrittenKey(newKey, writtenKeys, frame);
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
                private byte @Nullable [] oldKey;

                @Override
                public boolean next() {
                    if (oldRow != null) {
                        // The input expects its slots as it left them.
                        target.storeRow(frame, oldRow, requireNonNull(oldKey));
                    }
                    while (source.next()) {
                        byte[] key = target.loadKey(frame);
                        @Nullable Object[] row = target.loadRow(frame);
                        @Nullable Object[] newRow = assignments.apply(target, key, row, frame);
                        Update routed =
                                target.routing == null ? Update.this : target.routing.routeUpdate(Update.this, key);
                        if (target.beginChange(frame, key)
                                && routed.assignments.writeRow(routed.target, key, row, newRow, frame) != null) {
                            oldKey = key;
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
    public record Delete(Operator input, Target target, TableTriggers.@Nullable Selection triggers)
            implements Operator.Unary {
        @Override
        public Cursor open(Frame frame) {
            return new Cursor.Forwarding(input.open(frame)) {
                @Override
                public boolean next() {
                    while (source.next()) {
                        byte[] key = target.loadKey(frame);
                        Delete routed =
                                target.routing == null ? Delete.this : target.routing.routeDelete(Delete.this, key);
                        if (target.beginChange(frame, key) && routed.deleteRow(key, frame)) {
                            return true;
                        }
                    }
                    return false;
                }
            };
        }

        private boolean deleteRow(byte[] key, Frame frame) {
            @Nullable Object[] row = target.loadRow(frame);
            EscrowWrites escrowWrites = frame.execution.getEscrowWrites();
            if (escrowWrites != null) {
                new EscrowAssignments(escrowWrites, target, key, row).requireUnchangedValues();
            }
            if (triggers != null && target.fireBeforeChange(triggers, key, row, null, frame) == null) {
                return false;
            }
            int firstEventIndex = StatementEvents.countPending(frame.execution);
            target.writer.deleteRow(key, row, frame.execution);
            if (triggers != null) {
                triggers.queueAfterRow(row, null, firstEventIndex, frame.execution);
            }
            return true;
        }

        @Override
        public String describe() {
            return "Delete on " + target.getName();
        }
    }

    /** Fires the statement triggers around input, which is one of the other operators of this class. */
    public record StatementTriggers(Operator input, TableTriggers.Selection triggers) implements Operator.Unary {
        @Override
        public Cursor open(Frame frame) {
            triggers.beginStatement(frame.execution);
            return new Cursor.Forwarding(input.open(frame)) {
                private boolean isEnded;

                @Override
                public boolean next() {
                    if (!isEnded && !source.next()) {
                        isEnded = true;
                        triggers.endStatement(frame.execution);
                    }
                    return !isEnded;
                }
            };
        }

        @Override
        public String describe() {
            return "";
        }
    }
}
