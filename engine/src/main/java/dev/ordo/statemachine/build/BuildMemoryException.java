package dev.ordo.statemachine.build;

import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;

/** A row of a build does not fit into this heap. It decides no commit: a site with a larger heap computes the row, and this one copies the result. */
public final class BuildMemoryException extends IllegalStateException {
    BuildMemoryException(long neededHeapBytes, long heapBytes) {
        super("a row of a build needs at least heapBytes=%d, but this process has heapBytes=%d"
                .formatted(neededHeapBytes, heapBytes));
    }

    /** Returns the error for a build that has not reached its commit. */
    SqlException toSqlException() {
        return new SqlException(SqlState.OUT_OF_MEMORY, "out of memory: " + getMessage(), this)
                .withHint("Raise memory.budget at this site.");
    }
}
