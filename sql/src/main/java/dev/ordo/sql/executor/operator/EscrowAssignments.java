package dev.ordo.sql.executor.operator;

import dev.ordo.sql.EscrowWrites;
import dev.ordo.sql.catalog.Column;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.executor.Execution;
import dev.ordo.sql.executor.Frame;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.trace.TracedValue;
import dev.ordo.sql.type.Modifiers;
import dev.ordo.sql.type.Numerics;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TypeKind;
import java.math.BigDecimal;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Turns the write of an escrow column that the client has read into the addition of its difference. */
final class EscrowAssignments {
    private final EscrowWrites writes;
    private final Modifications.Target target;
    private final Table table;
    private final byte[] rowKey;
    private final @Nullable Object[] oldRow;

    EscrowAssignments(EscrowWrites writes, Modifications.Target target, byte[] rowKey, @Nullable Object[] oldRow) {
        this.writes = writes;
        this.target = target;
        this.table = target.writer().getLayout().getTable();
        this.rowKey = rowKey;
        this.oldRow = TracedValue.guardAll(oldRow);
    }

    /** Returns the new row. The target's slots of frame hold the old one. */
    @Nullable
    Object[] applyAssignments(Modifications.Assignments assignments, Frame frame) {
        @Nullable Object[] row = oldRow.clone();
        for (int i = 0; i < assignments.values().length; i++) {
            int columnIndex = assignments.columnIndexes()[i];
            row[columnIndex] = computeValue(columnIndex, assignments.values()[i], frame);
        }
        if (target.writer().getLayout().hasKeyChanged(oldRow, row)) {
            requireUnchangedValues();
        }
        return row;
    }

    /** For a row that is deleted or gets another key: no difference can stand for that, so its reads are certified. */
    void requireUnchangedValues() {
        for (int columnIndex = 0; columnIndex < oldRow.length; columnIndex++) {
            Column column = table.columns().get(columnIndex);
            if (!isRead(column)) {
                continue;
            }
            BigDecimal current = toDecimal(oldRow[columnIndex]);
            if (writes instanceof EscrowWrites.Source source) {
                EscrowWrites.Change change = source.takeChange(rowKey, column.id());
                if (change.isRelative() && !areEqual(current, change.oldValue())) {
                    throw source.createAbort("it deletes or moves a row whose escrow column \"%s\" has changed"
                            .formatted(column.name()));
                }
            } else {
                ((EscrowWrites.Recorder) writes).recordChange(getId(column), rowKey, current, null);
            }
        }
    }

    /** A value that a BEFORE trigger assigns may stem from the client's read, and has no recorded difference. So it is certified. */
    void checkTriggerResult(@Nullable Object[] assignedRow, @Nullable Object[] newRow, Execution execution) {
        for (int columnIndex = 0; columnIndex < oldRow.length; columnIndex++) {
            if (isRead(table.columns().get(columnIndex))
                    && !areEqual(toDecimal(assignedRow[columnIndex]), toDecimal(newRow[columnIndex]))
                    && (hasEarlierWrites(execution) || !changesOnlyOtherCounters(assignedRow, columnIndex))) {
                execution.denyReplay("a BEFORE trigger that assigns an escrow column");
            }
        }
    }

    /** Returns whether assignedRow changes only read escrow columns other than that at derivedIndex, and at least one. */
    private boolean changesOnlyOtherCounters(@Nullable Object[] assignedRow, int derivedIndex) {
        boolean changesOtherCounter = false;
        for (int columnIndex = 0; columnIndex < oldRow.length; columnIndex++) {
            if (!Objects.deepEquals(oldRow[columnIndex], assignedRow[columnIndex])) {
                if (columnIndex == derivedIndex || !isRead(table.columns().get(columnIndex))) {
                    return false;
                }
                changesOtherCounter = true;
            }
        }
        return changesOtherCounter;
    }

    /** A trigger could read an outdated value that the client has stored in any row. */
    private static boolean hasEarlierWrites(Execution execution) {
        return execution.getTransaction().createSavepoint() > 0;
    }

    private @Nullable Object computeValue(int columnIndex, Scalar expression, Frame frame) {
        Column column = table.columns().get(columnIndex);
        if (!isRead(column)) {
            return expression.evaluate(frame);
        }
        if (!(writes instanceof EscrowWrites.Source source)) {
            Object value = expression.evaluate(frame);
            ((EscrowWrites.Recorder) writes)
                    .recordChange(getId(column), rowKey, toDecimal(oldRow[columnIndex]), toDecimal(value));
            return value;
        }
        EscrowWrites.Change change = source.takeChange(rowKey, column.id());
        BigDecimal current = toDecimal(oldRow[columnIndex]);
        BigDecimal oldValue = change.oldValue();
        BigDecimal newValue = change.newValue();
        if (!change.isRelative() || areEqual(current, oldValue)) {
            return expression.evaluate(frame);
        }
        if (current == null || oldValue == null || newValue == null) {
            throw source.createAbort(
                    "escrow column \"%s\" has changed, and NULL has no difference, nor has a row that the earlier result did not identify"
                            .formatted(column.name()));
        }
        // The difference stands only if the other inputs of the expression still lead from oldValue to newValue.
        int slot = target.firstSlot() + columnIndex;
        frame.slots[slot] = fromDecimal(column.type(), oldValue);
        Object repeated = expression.evaluate(frame);
        frame.slots[slot] = oldRow[columnIndex];
        if (!areEqual(newValue, toDecimal(repeated))) {
            throw source.createAbort("the value for escrow column \"%s\" depends on other values that have changed"
                    .formatted(column.name()));
        }
        frame.execution.chargeValue(current);
        return fromDecimal(column.type(), current.add(newValue).subtract(oldValue));
    }

    private EscrowWrites.ColumnId getId(Column column) {
        return new EscrowWrites.ColumnId(table.oid(), column.id());
    }

    private boolean isRead(Column column) {
        return writes.getReadColumns().contains(getId(column));
    }

    /** Returns null also for a value of another type, which a concurrent schema change may have given the column. */
    private static @Nullable BigDecimal toDecimal(@Nullable Object value) {
        return switch (value) {
            case Long integer -> BigDecimal.valueOf(integer);
            case BigDecimal decimal -> decimal;
            case null, default -> null;
        };
    }

    private static Object fromDecimal(SqlType type, BigDecimal value) {
        if (type.kind() == TypeKind.NUMERIC) {
            return Modifiers.apply(type, Numerics.normalize(value), false);
        }
        if (value.toBigInteger().bitLength() >= Long.SIZE) {
            throw Numerics.createIntegerOverflow(type);
        }
        return Numerics.checkInteger(type, value.longValue());
    }

    private static boolean areEqual(@Nullable BigDecimal left, @Nullable BigDecimal right) {
        return left == null ? right == null : right != null && left.compareTo(right) == 0;
    }
}
