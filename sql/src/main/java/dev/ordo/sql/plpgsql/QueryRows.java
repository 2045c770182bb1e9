package dev.ordo.sql.plpgsql;

import static java.util.Objects.requireNonNull;

import dev.ordo.sql.ResultColumn;
import dev.ordo.sql.StatementResult;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.executor.Execution;
import dev.ordo.sql.executor.IncrementalQuery;
import dev.ordo.sql.executor.MemoryAccount;
import dev.ordo.sql.executor.StatementPlan;
import dev.ordo.sql.trace.TracedValue;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TypeKind;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of a statement in a routine.
 *
 * @param rowType the record type of a row, or null if the statement has no result set
 * @param openQuery computes the rows when they are fetched; if null, rows has them
 */
record QueryRows(
        @Nullable SqlType rowType,
        List<@Nullable Object[]> rows,
        long rowCount,
        @Nullable IncrementalQuery openQuery) {
    /** The maxRowCount of a caller that uses {@link #fetchRow} and then {@link #closeQuery}. */
    static final long ON_DEMAND = Long.MAX_VALUE - 1;

    QueryRows(@Nullable SqlType rowType, List<@Nullable Object[]> rows, long rowCount) {
        this(rowType, rows, rowCount, null);
    }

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
        boolean mayStopEarly = maxRowCount == ON_DEMAND || (maxRowCount != Long.MAX_VALUE && !readsAllRows);
        IncrementalQuery query = mayStopEarly ? plan.openIncrementally(parameters, execution) : null;
        if (query != null) {
            return maxRowCount == ON_DEMAND
                    ? new QueryRows(rowType, List.of(), 0, query)
                    : collectFirstRows(query, rowType, maxRowCount, execution);
        }
        return execution.runNested(1, () -> {
            List<@Nullable Object[]> rows = new ArrayList<>();
            MemoryAccount memory = new MemoryAccount(execution);
            try (StatementResult result = plan.execute(parameters, execution)) {
                while (rows.size() < maxRowCount || readsAllRows) {
                    @Nullable Object[] row = result.nextTracedRow();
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

    private static QueryRows collectFirstRows(
            IncrementalQuery query, @Nullable SqlType rowType, long maxRowCount, Execution execution) {
        return execution.runNested(0, () -> {
            try (query) {
                List<@Nullable Object[]> rows = new ArrayList<>();
                while (rows.size() < maxRowCount) {
                    @Nullable Object[] row = query.fetchRow(1);
                    if (row == null) {
                        break;
                    }
                    rows.add(row);
                }
                return new QueryRows(rowType, rows, rows.size());
            }
        });
    }

    /** Returns the row at index, which must follow the previously fetched one, or null if there is no such row. */
    @Nullable
    TypedValue fetchRow(int index, int prefetchCount) {
        if (openQuery == null) {
            return index < rows.size() ? getRow(index) : null;
        }
        @Nullable Object[] row = openQuery.fetchRow(prefetchCount);
        return row == null ? null : new TypedValue(requireNonNull(rowType), TracedValue.createRecord(row));
    }

    void closeQuery() {
        if (openQuery != null) {
            openQuery.close();
        }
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
                TracedValue.createRecord(
                        index < rows.size()
                                ? rows.get(index)
                                : new Object[type.fields().size()]));
    }

    /** Converts row to a result of a function. */
    @Nullable
    Object convertRow(@Nullable Object[] row, SqlType resultType, Execution execution) {
        TypedValue record = new TypedValue(requireNonNull(rowType), TracedValue.createRecord(row));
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

    /** Raises 42804 if {@link #convertRow} would round a number or a time. PostgreSQL's RETURN QUERY converts nothing. */
    void checkExactConversion(@Nullable Object[] row, SqlType resultType, Execution execution) {
        List<SqlType.Field> targets = resultType.fields();
        for (int i = 0; i < Math.min(row.length, Math.max(1, targets.size())); i++) {
            SqlType source = requireNonNull(rowType).fields().get(i).type();
            SqlType target = targets.isEmpty() ? resultType : targets.get(i).type();
            if (new TypedValue(source, row[i]).isRoundedBy(target, execution)) {
                throw new SqlException(
                                SqlState.DATATYPE_MISMATCH, "structure of query does not match function result type")
                        .withDetail("Returned type %s does not match expected type %s in column %d."
                                .formatted(source.displayName(), target.displayName(), i + 1));
            }
        }
    }
}
