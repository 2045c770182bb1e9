package dev.ordo.release;

import dev.ordo.release.api.ReleasePlan;
import dev.ordo.sql.PlannedExecution;
import dev.ordo.sql.PreparedSql;
import dev.ordo.sql.ResultColumn;
import dev.ordo.sql.StatementResult;
import dev.ordo.sql.keyspace.KeyValueTransaction;
import dev.ordo.sql.type.SqlType;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An execution by the previous release, of a statement that this release has described to the client. */
public final class ImportedExecution implements PlannedExecution {
    private final PreparedSql statement;
    private final ReleasePlan plan;

    /** Throws 0A000 unless both releases give the result the same types. */
    public ImportedExecution(PreparedSql statement, ReleasePlan plan) {
        List<ResultColumn> columns = Conversions.importColumns(plan.getColumns());
        if (!listTypeOids(columns).equals(listTypeOids(statement.getColumns()))) {
            throw PreviousRelease.createRefusal(
                    "a statement whose result has other types in release " + PreviousRelease.VERSION);
        }
        this.statement = statement;
        this.plan = plan;
    }

    private static List<Integer> listTypeOids(List<ResultColumn> columns) {
        return columns.stream().flatMap(column -> streamTypeOids(column.type())).toList();
    }

    private static Stream<Integer> streamTypeOids(SqlType type) {
        return Stream.concat(
                Stream.of(type.oid()),
                type.scalarType().fields().stream().flatMap(field -> streamTypeOids(field.type())));
    }

    @Override
    public PreparedSql getStatement() {
        return statement;
    }

    @Override
    public StatementResult execute(@Nullable Object[] parameters) {
        return new ImportedResult(plan.execute(Conversions.exportRow(parameters)));
    }

    @Override
    public StatementResult openCursor(@Nullable Object[] parameters, KeyValueTransaction reader) {
        return new ImportedResult(plan.openCursor(Conversions.exportRow(parameters), new ExportedTransaction(reader)));
    }

    private record ImportedResult(ReleasePlan.Rows rows) implements StatementResult {
        @Override
        public @Nullable Object @Nullable [] nextRow() {
            @Nullable Object[] row = rows.nextRow();
            return row == null ? null : Conversions.importRow(row);
        }

        @Override
        public long getRowCount() {
            return rows.getRowCount();
        }

        @Override
        public String getCommandTag() {
            return rows.getCommandTag();
        }

        @Override
        public void close() {
            rows.close();
        }
    }
}
