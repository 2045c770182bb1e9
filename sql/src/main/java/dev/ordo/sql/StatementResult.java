package dev.ordo.sql;

import dev.ordo.sql.trace.TracedValue;
import org.jspecify.annotations.Nullable;

/**
 * The rows and the command tag of an execution. A statement that is not read-only has run to completion before its
 * result is returned. A read-only query runs as its rows are pulled.
 */
public interface StatementResult extends AutoCloseable {
    /** Returns the next row, which the caller may keep but not modify, or null after the last. */
    @Nullable
    Object @Nullable [] nextRow();

    /** As {@link #nextRow}, but each value may be a {@link TracedValue}. */
    default @Nullable Object @Nullable [] nextTracedRow() {
        return nextRow();
    }

    /** Returns the number of rows that a statement changed, or that a query has returned so far. */
    long getRowCount();

    /** Returns the tag of CommandComplete, such as {@code UPDATE 1}, for the current {@link #getRowCount}. */
    String getCommandTag();

    /** Releases the cursors of a query whose rows were not all pulled. Idempotent. */
    @Override
    void close();

    /** A result whose rows may hold traced values. */
    interface Traced extends StatementResult {
        @Override
        @Nullable
        Object @Nullable [] nextTracedRow();

        @Override
        default @Nullable Object @Nullable [] nextRow() {
            @Nullable Object[] row = nextTracedRow();
            return row == null ? null : TracedValue.guardAll(row);
        }
    }
}
