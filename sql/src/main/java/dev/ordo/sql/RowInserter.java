package dev.ordo.sql;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Inserts rows into one table within one transaction, as COPY FROM does: with defaults, constraints and indexes. */
public interface RowInserter {
    /** Returns the columns that {@link #insertRow} takes. */
    List<ResultColumn> getColumns();

    int getTableOid();

    /** Returns whether a column's default calls a function that may write to other tables. */
    boolean hasSideEffects();

    /** Inserts a row. The inserter applies the columns' type modifiers, and does not keep values. */
    void insertRow(@Nullable Object[] values);

    /** Checks the foreign keys of the rows inserted since the last call. */
    void finish();
}
