package dev.ordo.sql.executor.table;

import dev.ordo.sql.ResultColumn;
import dev.ordo.sql.RowInserter;
import dev.ordo.sql.ast.DdlStatement;
import dev.ordo.sql.catalog.Column;
import dev.ordo.sql.executor.Execution;
import dev.ordo.sql.executor.Frame;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.executor.StatementEvents;
import dev.ordo.sql.executor.snapshot.StatementSnapshot;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Inserts the rows of one COPY, or of one of its parts, as one statement. */
public final class CopyInserter implements RowInserter {
    private static final Object[] NO_PARAMETERS = {};

    private final TableWriter writer;
    private final List<Column> columns;
    private final Scalar[] values;
    private final boolean mayUseOtherTables;
    private final boolean firesTriggers;
    private final TableTriggers.@Nullable Selection triggers;
    private final Execution execution;
    private final @Nullable Function<@Nullable Object[], TableWriter> router;

    /**
     * Begins the statement.
     *
     * @param values an expression for each column of the table, whose slots are the indexes in columns
     * @param needsSnapshot whether a default, a check or a trigger condition calls a STABLE routine that could see the writes
     * @param router for a partitioned table, returns the writer of the partition of a row
     */
    public CopyInserter(
            TableWriter writer,
            List<Column> columns,
            Scalar[] values,
            boolean mayUseOtherTables,
            TableTriggers.@Nullable Selection triggers,
            @Nullable Function<@Nullable Object[], TableWriter> router,
            boolean firesTriggers,
            boolean needsSnapshot,
            Execution execution) {
        this.router = router;
        this.firesTriggers = firesTriggers;
        this.writer = writer;
        this.columns = columns;
        this.values = values;
        this.mayUseOtherTables = mayUseOtherTables;
        this.triggers = triggers;
        this.execution = execution;
        if (needsSnapshot) {
            StatementSnapshot snapshot = new StatementSnapshot(execution.getTransaction());
            execution.setTransaction(snapshot.getWriter(execution, false));
            execution.statementSnapshot = snapshot;
        }
        if (triggers != null) {
            triggers.beginStatement(execution);
        }
    }

    @Override
    public List<ResultColumn> getColumns() {
        return columns.stream()
                .map(column -> new ResultColumn(column.name(), column.type(), getTableOid(), column.id()))
                .toList();
    }

    @Override
    public int getTableOid() {
        return writer.getLayout().getTable().oid();
    }

    @Override
    public long getHeldBytes() {
        return execution.getReservedBytes();
    }

    @Override
    public boolean canBeStaged() {
        return !mayUseOtherTables && router == null && triggers == null && !StatementEvents.hasPending(execution);
    }

    @Override
    public boolean insertRow(@Nullable Object[] inputValues) {
        execution.chargeRows(1);
        @Nullable
        Object[] row =
                new Frame(execution, execution.getStatementReader(), NO_PARAMETERS, inputValues).evaluateAll(values);
        if (router == null) {
            return writeRow(row, writer, triggers);
        }
        TableWriter partition = router.apply(row);
        return writeRow(
                row,
                partition,
                firesTriggers ? partition.selectTriggers(DdlStatement.TriggerEvent.INSERT, Set.of()) : null);
    }

    private boolean writeRow(
            @Nullable Object[] inputRow, TableWriter writer, TableTriggers.@Nullable Selection triggers) {
        @Nullable Object[] row = inputRow;
        if (triggers != null) {
            row = triggers.fireBeforeRow(null, row, execution);
            if (row == null) {
                return false;
            }
            writer.checkDefinitionIsCurrent(execution);
        }
        int firstEventIndex = StatementEvents.countPending(execution);
        writer.insertRow(writer.completeRow(row, execution));
        if (triggers != null) {
            triggers.queueAfterRow(null, row, firstEventIndex, execution);
        }
        return true;
    }

    @Override
    public void finish() {
        if (triggers != null) {
            triggers.endStatement(execution);
        }
        StatementEvents.processAll(execution);
    }
}
