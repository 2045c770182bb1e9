package dev.ordo.sql.analyzer;

import dev.ordo.sql.bound.BoundExpression;
import dev.ordo.sql.catalog.Column;
import dev.ordo.sql.catalog.RowTypes;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.error.SqlException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** OLD and NEW in the condition of a trigger on table, as parameters 0 and 1. */
record TriggerRows(Table table) implements Variables {
    @Override
    public @Nullable BoundExpression findVariable(@Nullable String qualifier, String name) {
        int index = List.of("old", "new").indexOf(qualifier != null ? qualifier : name);
        if (index < 0) {
            return null;
        }
        if (Column.SYSTEM_NAMES.contains(name) && table.findColumn(name) == null) {
            throw SqlException.unsupported("the system column " + name);
        }
        BoundExpression row = new BoundExpression.Parameter(index, RowTypes.getRowType(table));
        return qualifier == null
                ? row
                : BoundExpression.FieldSelection.of(
                        row, table.getColumnIndex(table.getColumn(name).id()));
    }

    @Override
    public Precedence getPrecedence() {
        return Precedence.COLUMN;
    }
}
