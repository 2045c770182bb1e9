package dev.ordo.sql.ddl;

import dev.ordo.sql.DdlSupport.RowExpression;
import dev.ordo.sql.catalog.CheckConstraint;
import dev.ordo.sql.catalog.Column;
import dev.ordo.sql.catalog.Table;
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

    RowValidator requireNotNull(Column column) {
        int columnIndex = table.getColumnIndex(column.id());
        requirements.add(row -> {
            if (row[columnIndex] == null) {
                throw createNullError(table, column);
            }
        });
        return this;
    }

    RowValidator requireCheck(CheckConstraint check) {
        RowExpression condition = context.compile(table, check.condition());
        requirements.add(row -> {
            if (condition.evaluate(row) instanceof Boolean isSatisfied && !isSatisfied) {
                throw new SqlException(
                                SqlState.CHECK_VIOLATION,
                                "check constraint \"%s\" of relation \"%s\" is violated by some row"
                                        .formatted(check.name(), table.name()))
                        .withTable(table.name())
                        .withConstraint(check.name());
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
        context.support.scanRows(context.getCatalog(), table, this::checkRow);
    }
}
