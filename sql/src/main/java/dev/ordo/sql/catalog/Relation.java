package dev.ordo.sql.catalog;

import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An object with columns that a FROM clause can name. */
public sealed interface Relation extends SchemaObject permits Table, View, Sequence, SystemRelation {
    /** Returns the columns in the order of {@code SELECT *}, which is ascending by id. */
    List<Column> columns();

    /** Returns the column called {@code columnName}, or null. */
    default @Nullable Column findColumn(String columnName) {
        for (Column column : columns()) {
            if (column.name().equals(columnName)) {
                return column;
            }
        }
        return null;
    }

    /** Returns the column called {@code columnName}, or throws 42703. */
    default Column getColumn(String columnName) {
        Column column = findColumn(columnName);
        if (column == null) {
            throw new SqlException(
                    SqlState.UNDEFINED_COLUMN,
                    "column \"%s\" of relation \"%s\" does not exist".formatted(columnName, name()));
        }
        return column;
    }

    /** Returns the column with {@code columnId}. */
    default Column getColumn(int columnId) {
        return columns().get(getColumnIndex(columnId));
    }

    /** Returns the index in {@link #columns()} of the column with {@code columnId}. */
    default int getColumnIndex(int columnId) {
        List<Column> columns = columns();
        for (int index = 0; index < columns.size(); index++) {
            if (columns.get(index).id() == columnId) {
                return index;
            }
        }
        throw new IllegalArgumentException("relation=%s has no columnId=%d".formatted(name(), columnId));
    }
}
