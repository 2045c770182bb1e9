package dev.ordo.sql.ddl;

import dev.ordo.sql.DdlSupport.RowExpression;
import dev.ordo.sql.catalog.CheckConstraint;
import dev.ordo.sql.catalog.Column;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.catalog.TableBuild;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Checks existing rows of a table against new NOT NULL and CHECK constraints. */
final class RowValidator {
    private final DdlContext context;
    private final Table table;
    private final List<Consumer<@Nullable Object[]>> requirements = new ArrayList<>();

    private final List<Column> notNullColumns = new ArrayList<>();
    private final List<CheckConstraint> checks = new ArrayList<>();

    RowValidator(DdlContext context, Table table) {
        this.context = context;
        this.table = table;
    }

    static SqlException createNullError(Table table, Column column) {
        return new SqlException(
                        SqlState.NOT_NULL_VIOLATION,
                        "column \"%s\" of relation \"%s\" contains null values".formatted(column.name(), table.name()))
                .withTable(table.name())
                .withColumn(column.name());
    }

    private static SqlException createCheckError(Table table, String checkName) {
        return new SqlException(
                        SqlState.CHECK_VIOLATION,
                        "check constraint \"%s\" of relation \"%s\" is violated by some row"
                                .formatted(checkName, table.name()))
                .withTable(table.name())
                .withConstraint(checkName);
    }

    /** Returns the error for an existing row of table, in place of the error that a writer has raised for it. */
    static SqlException translateError(SqlException error, Table table) {
        Column column = error.columnName() == null ? null : table.findColumn(error.columnName());
        if (error.state() == SqlState.NOT_NULL_VIOLATION && column != null) {
            return createNullError(table, column);
        }
        return error.state() == SqlState.CHECK_VIOLATION && error.constraintName() != null
                ? createCheckError(table, error.constraintName())
                : error;
    }

    RowValidator requireNotNull(Column column) {
        notNullColumns.add(column);
        int columnIndex = table.getColumnIndex(column.id());
        requirements.add(row -> {
            if (row[columnIndex] == null) {
                throw createNullError(table, column);
            }
        });
        return this;
    }

    RowValidator requireCheck(CheckConstraint check) {
        checks.add(check);
        RowExpression condition = context.compile(table, check.condition());
        requirements.add(row -> {
            if (condition.evaluate(row) instanceof Boolean isSatisfied && !isSatisfied) {
                throw createCheckError(table, check.name());
            }
        });
        return this;
    }

    /** Adds a {@code requirement} that throws for a row that violates it. */
    void require(Consumer<@Nullable Object[]> requirement) {
        requirements.add(requirement);
    }

    boolean hasRequirements() {
        return !requirements.isEmpty();
    }

    void checkRow(@Nullable Object[] row) {
        requirements.forEach(requirement -> requirement.accept(row));
    }

    void checkAllRows() {
        try {
            if (context.tryRunBuild(TableBuild.ofMembers(table, checks, notNullColumns))) {
                return;
            }
        } catch (SqlException e) {
            throw translateError(e, table);
        }
        context.support.scanRows(context.getCatalog(), table, this::checkRow);
    }
}
