package dev.ordo.sql.plpgsql;

import static java.util.Objects.requireNonNull;

import dev.ordo.sql.ResultColumn;
import dev.ordo.sql.StatementResult;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.executor.Execution;
import dev.ordo.sql.executor.MemoryAccount;
import dev.ordo.sql.executor.StatementPlan;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TypeKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of a statement in a routine.
 *
 * @param rowType the record type of a row, or null if the statement has no result set
 */
record QueryRows(@Nullable SqlType rowType, List<@Nullable Object[]> rows, long rowCount) {
    static @Nullable SqlType createRowType(StatementPlan plan) {
        List<ResultColumn> columns = plan.getColumns();
        return columns == null
                ? null
                : SqlType.createRecord(columns.stream()
                        .map(column -> new SqlType.Field(column.name(), column.type()))
                        .toList());
    }

    /** Runs plan and keeps up to maxRowCount of its rows. It stops there unless readsAllRows. */
    static QueryRows collect(
            StatementPlan plan,
            @Nullable SqlType rowType,
            @Nullable Object[] parameters,
            long maxRowCount,
            boolean readsAllRows,
            Execution execution) {
        return execution.runNested(1, () -> {
            List<@Nullable Object[]> rows = new ArrayList<>();
            MemoryAccount memory = new MemoryAccount(execution);
            try (StatementResult result = plan.execute(parameters, execution)) {
                while (rows.size() < maxRowCount || readsAllRows) {
                    @Nullable Object[] row = result.nextRow();
                    if (row == null) {
                        break;
                    }
                    if (rows.size() < maxRowCount) {
                        rows.add(memory.addRow(row));
                    }
                }
                return new QueryRows(rowType, rows, result.getRowCount());
            }
        });
    }

    /** Returns the row type, or raises an error with state and message if the statement has no result set. */
    SqlType requireColumns(SqlState state, String message) {
        if (rowType == null) {
            throw new SqlException(state, message);
        }
        return rowType;
    }

    /** Returns the row at index as a record, with null fields if there is no such row. */
    TypedValue getRow(int index) {
        SqlType type = requireColumns(SqlState.SYNTAX_ERROR, "the command cannot return data");
        return new TypedValue(
                type,
                Arrays.asList(
                        index < rows.size()
                                ? rows.get(index)
                                : new Object[type.fields().size()]));
    }

    /** Converts row to a result of a function. */
    @Nullable
    Object convertRow(@Nullable Object[] row, SqlType resultType, Execution execution) {
        TypedValue record = new TypedValue(requireNonNull(rowType), Arrays.asList(row));
        boolean isWhole = resultType.kind() == TypeKind.RECORD
                && !(row.length == 1 && record.getField(0).type().kind() == TypeKind.RECORD);
        TypedValue value = isWhole ? record : record.getField(0);
        if (isWhole
                ? !resultType.fields().isEmpty()
                        && row.length != resultType.fields().size()
                : row.length != 1) {
            throw new SqlException(
                    SqlState.DATATYPE_MISMATCH, "structure of query does not match function result type");
        }
        return value.convertResult(resultType, execution);
    }
}
