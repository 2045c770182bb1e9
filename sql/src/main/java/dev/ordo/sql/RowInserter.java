package dev.ordo.sql;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Inserts rows into one table within one transaction, as COPY FROM does: with defaults, constraints, indexes and triggers. */
public interface RowInserter {
    /** What an inserter enforces. */
    enum Scope {
        /** The constraints other than foreign keys. The table's storage may differ from the catalog's. */
        OWN_TABLE,
        /** All constraints. */
        CONSTRAINTS,
        /** All constraints, and triggers. */
        ALL
    }

    /** Returns the columns that {@link #insertRow} takes. */
    List<ResultColumn> getColumns();

    int getTableOid();

    /** Returns the memory that the statement holds until {@link #finish}, such as the rows for its AFTER triggers. */
    long getHeldBytes();

    /** Returns false if a default or a trigger may use other tables, or a check of the rows is pending. */
    boolean canBeStaged();

    /** Inserts a row, unless a trigger skips it, and returns whether it has. The inserter applies the columns' type modifiers, and does not keep values. */
    boolean insertRow(@Nullable Object[] values);

    /** Ends the statement: checks the keys that are not deferred, and fires the AFTER triggers. */
    void finish();
}
