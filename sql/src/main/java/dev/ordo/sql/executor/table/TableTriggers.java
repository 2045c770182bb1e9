package dev.ordo.sql.executor.table;

import dev.ordo.sql.ast.DdlStatement.TriggerEvent;
import dev.ordo.sql.ast.DdlStatement.TriggerTiming;
import dev.ordo.sql.catalog.Column;
import dev.ordo.sql.catalog.Routine;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.catalog.Trigger;
import dev.ordo.sql.executor.Execution;
import dev.ordo.sql.executor.Frame;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.executor.StatementEvents;
import dev.ordo.sql.executor.TriggerCall;
import dev.ordo.sql.keyspace.KeyValueTransaction;
import dev.ordo.sql.trace.TracedValue;
import dev.ordo.sql.type.Values;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Fires the enabled triggers of one table, in order of their names. Immutable. */
public final class TableTriggers {
    /** The stack between a statement and its trigger function, in levels of {@link Execution#MAX_DEPTH}. */
    private static final int CALL_DEPTH = 4;

    private static final int EVENT_BYTES = 160;

    /** The cost in replay of passing one column of OLD and NEW to one trigger. */
    private static final long COLUMN_COST = 20;

    /**
     * A trigger with its function.
     *
     * @param condition supplies WHEN, whose parameters are OLD and NEW
     */
    public record BoundTrigger(
            Trigger trigger, Routine function, @Nullable Supplier<Scalar> condition) {}

    private record StatementKind(int tableOid, TriggerEvent event) {}

    private final Table table;
    private final String schemaName;
    private final List<BoundTrigger> triggers;

    /** The table as functions see it. The rows of a partition arrive in the order of its parent's columns. */
    private final Table definition;

    private final int @Nullable [] columnIndexes;

    public TableTriggers(Table table, String schemaName, List<BoundTrigger> triggers) {
        List<Column> columns = table.columns().stream()
                .sorted(Comparator.comparingInt(Column::id))
                .toList();
        boolean isReordered = !columns.equals(table.columns());
        this.definition = isReordered ? table.withColumns(columns) : table;
        this.columnIndexes = isReordered
                ? columns.stream().mapToInt(table.columns()::indexOf).toArray()
                : null;
        this.table = table;
        this.schemaName = schemaName;
        this.triggers = triggers;
    }

    /** Returns the triggers of a statement with event that assigns the columns at columnIndexes, or null if it has none. */
    public @Nullable Selection select(TriggerEvent event, Set<Integer> columnIndexes) {
        List<BoundTrigger> selected = triggers.stream()
                .filter(bound -> bound.trigger.events().contains(event))
                .filter(bound -> event != TriggerEvent.UPDATE
                        || bound.trigger.columnIds().isEmpty()
                        || bound.trigger.columnIds().stream()
                                .map(table::getColumnIndex)
                                .anyMatch(columnIndexes::contains))
                .toList();
        return selected.isEmpty() ? null : new Selection(event, selected);
    }

    /** Returns whether the table has a BEFORE UPDATE trigger for each row. */
    boolean mayAssignAnyColumn() {
        return table.triggers().stream()
                .anyMatch(trigger -> trigger.timing() == TriggerTiming.BEFORE
                        && trigger.isForEachRow()
                        && trigger.events().contains(TriggerEvent.UPDATE));
    }

    public void fireForTruncate(TriggerTiming timing, Execution execution) {
        Selection selection = select(TriggerEvent.TRUNCATE, Set.of());
        if (selection != null) {
            KeyValueTransaction outerSnapshot = execution.statementSnapshot;
            execution.statementSnapshot = null;
            try {
                selection.fireForStatement(timing, execution);
            } finally {
                execution.statementSnapshot = outerSnapshot;
            }
        }
    }

    /** The triggers that one statement fires for one event. */
    public final class Selection {
        private final TriggerEvent event;
        private final List<BoundTrigger> selected;

        private Selection(TriggerEvent event, List<BoundTrigger> selected) {
            this.event = event;
            this.selected = selected;
        }

        /** Returns whether a trigger runs, and so may write, before the statement has read all of its rows. */
        public boolean hasBeforeTriggers() {
            return selected.stream().anyMatch(bound -> bound.trigger.timing() == TriggerTiming.BEFORE);
        }

        public boolean hasStatementTriggers() {
            return selected.stream().anyMatch(bound -> !bound.trigger.isForEachRow());
        }

        /** Fires BEFORE STATEMENT, once for a statement and all of its referential actions. */
        public void beginStatement(Execution execution) {
            if (StatementEvents.of(execution).getBoundaryCounts().add(new StatementKind(table.oid(), event), 1) == 0) {
                fireForStatement(TriggerTiming.BEFORE, execution);
            }
        }

        /** Queues AFTER STATEMENT. A referential action of the same kind that starts before its turn replaces it. */
        public void endStatement(Execution execution) {
            StatementEvents events = StatementEvents.of(execution);
            StatementKind kind = new StatementKind(table.oid(), event);
            int boundaryCount = events.getBoundaryCounts().add(kind, 1) + 1;
            // The conditions see the snapshot of this statement, which ends before its events run.
            List<TriggerCall> calls = execution.getCatalog().hasVersion5Semantics()
                    ? null
                    : selected.stream()
                            .<TriggerCall>mapMulti((bound, consumer) -> Optional.ofNullable(
                                            prepareCall(bound, TriggerTiming.AFTER, null, null, execution))
                                    .ifPresent(consumer))
                            .toList();
            events.addEvent(_ -> {
                if (events.getBoundaryCounts().count(kind) != boundaryCount) {
                    return;
                }
                if (calls == null) {
                    fireForStatement(TriggerTiming.AFTER, execution);
                } else {
                    calls.forEach(call -> callFunction(call, execution));
                }
            });
        }

        private void fireForStatement(TriggerTiming timing, Execution execution) {
            for (BoundTrigger bound : selected) {
                TriggerCall call = prepareCall(bound, timing, null, null, execution);
                if (call != null) {
                    callFunction(call, execution);
                }
            }
        }

        /** Fires BEFORE ROW. Returns newRow as the triggers have changed it, oldRow for DELETE, or null to skip the row. */
        public @Nullable Object @Nullable [] fireBeforeRow(
                @Nullable Object @Nullable [] oldRow, @Nullable Object @Nullable [] newRow, Execution execution) {
            @Nullable Object[] currentRow = newRow;
            for (BoundTrigger bound : selected) {
                clearGeneratedColumns(currentRow);
                TriggerCall call = prepareCall(bound, TriggerTiming.BEFORE, oldRow, currentRow, execution);
                if (call != null) {
                    Object result = TracedValue.resolve(callFunction(call, execution));
                    if (result == null) {
                        return null;
                    }
                    currentRow = newRow == null ? null : toRow(result);
                }
            }
            return newRow == null ? oldRow : currentRow;
        }

        private void clearGeneratedColumns(@Nullable Object @Nullable [] row) {
            for (int i = 0; row != null && i < row.length; i++) {
                if (table.columns().get(i).generation() != null) {
                    row[i] = null;
                }
            }
        }

        /**
         * Queues AFTER ROW for the end of the statement. The caller must not modify the rows afterwards.
         *
         * @param firstEventIndex {@link StatementEvents#countPending} before the row was written
         */
        public void queueAfterRow(
                @Nullable Object @Nullable [] oldRow,
                @Nullable Object @Nullable [] newRow,
                int firstEventIndex,
                Execution execution) {
            for (BoundTrigger bound : selected) {
                TriggerCall call = prepareCall(bound, TriggerTiming.AFTER, oldRow, newRow, execution);
                if (call != null) {
                    long byteCount =
                            EVENT_BYTES + Values.estimateSize(call.oldRow()) + Values.estimateSize(call.newRow());
                    StatementEvents.of(execution)
                            .addEvent(bound.trigger.name(), byteCount, execution, _ -> callFunction(call, execution));
                    StatementEvents.of(execution).orderRowEvents(firstEventIndex, execution);
                }
            }
        }

        /** Returns null unless the trigger fires at timing: for the rows, or for the statement if both are null. */
        private @Nullable TriggerCall prepareCall(
                BoundTrigger bound,
                TriggerTiming timing,
                @Nullable Object @Nullable [] oldRow,
                @Nullable Object @Nullable [] newRow,
                Execution execution) {
            execution.chargeCost((1 + table.columns().size()) * COLUMN_COST);
            if (bound.trigger.timing() != timing
                    || bound.trigger.isForEachRow() != (oldRow != null || newRow != null)) {
                return null;
            }
            TriggerCall call = new TriggerCall(
                    bound.function,
                    definition,
                    schemaName,
                    bound.trigger,
                    event,
                    oldRow == null ? null : toRecord(oldRow),
                    newRow == null ? null : toRecord(newRow));
            return bound.condition == null || isConditionTrue(bound.condition.get(), call, execution) ? call : null;
        }
    }

    private Object toRecord(@Nullable Object[] row) {
        return TracedValue.createRecord(columnIndexes == null ? row : Frame.selectValues(row, columnIndexes));
    }

    private @Nullable Object[] toRow(Object record) {
        @Nullable Object[] fields = TracedValue.copyFields(record);
        if (columnIndexes == null) {
            return fields;
        }
        @Nullable Object[] row = new Object[fields.length];
        for (int index = 0; index < fields.length; index++) {
            row[columnIndexes[index]] = fields[index];
        }
        return row;
    }

    private static boolean isConditionTrue(Scalar condition, TriggerCall call, Execution execution) {
        Frame frame = new Frame(
                execution,
                execution.getStatementReader(),
                new @Nullable Object[] {call.oldRow(), call.newRow()},
                new Object[0]);
        return execution.runAs(null, null, false, () -> condition.isTrue(frame));
    }

    private static @Nullable Object callFunction(TriggerCall call, Execution execution) {
        execution.triggerDepth++;
        try {
            return execution.<@Nullable Object>runNested(
                    CALL_DEPTH, () -> execution.getRunner().callTrigger(call, execution));
        } finally {
            execution.triggerDepth--;
        }
    }
}
