package dev.ordo.sql.executor;

import dev.ordo.sql.ResultColumn;
import dev.ordo.sql.StatementResult;
import dev.ordo.sql.codec.RowOutput;
import dev.ordo.sql.keyspace.KeyValueTransaction;
import dev.ordo.sql.keyspace.RowFilter;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An executable statement, valid for one catalog, role and search path. Immutable. */
public interface StatementPlan {
    /** Returns the result columns, or null if the statement has no result set. */
    @Nullable
    List<ResultColumn> getColumns();

    /** Returns whether a client would get the same description of both results. */
    default boolean hasSameColumns(StatementPlan other) {
        return ResultColumn.haveSameDescription(
                Objects.requireNonNullElse(getColumns(), List.of()),
                Objects.requireNonNullElse(other.getColumns(), List.of()));
    }

    /** Returns whether the statement cannot write. */
    boolean isReadOnly();

    /** Returns whether a view or subquery in it has a locking clause, or inherits one and has a limit or is sorted for a join. */
    default boolean hasInnerLock() {
        return false;
    }

    /** Returns whether the result provably has at most one row. */
    default boolean isSingleRow() {
        return false;
    }

    /** Returns whether it is a query that may start over with another plan, once it has proved long. */
    default boolean mayBeReplanned() {
        return false;
    }

    /** Returns the steps that the planner took. */
    default int getPlanningStepCount() {
        return 0;
    }

    /** Returns the size of the plan, apart from the syntax tree of its own text. */
    default long estimateHeapBytes() {
        return 0;
    }

    /**
     * Returns the filter of the outermost scan, or null if there is none. It reads no row.
     *
     * @param partitionStorageId -1, or that of one partition if the scanned table has partitions
     */
    default @Nullable RowFilter bindRowFilter(
            @Nullable Object[] parameters, int partitionStorageId, Execution execution) {
        return null;
    }

    /** Starts the statement. One that may write has completed on return. */
    StatementResult execute(@Nullable Object[] parameters, Execution execution);

    /** Runs a client's query that {@link #isReadOnly} to completion, and returns the number of rows that it has written to output. */
    default long writeRows(@Nullable Object[] parameters, Execution execution, RowOutput output) {
        throw new IllegalStateException("not a query: " + this);
    }

    /** As {@link #execute}, for a query whose functions may write, and run only when their row is fetched. It reads reader. */
    default StatementResult openCursor(@Nullable Object[] parameters, KeyValueTransaction reader, Execution execution) {
        throw new IllegalStateException("not a query: " + this);
    }

    /** Runs INSERT, UPDATE or DELETE and returns its row count, but leaves its events to the caller. */
    default long countRows(@Nullable Object[] parameters, Execution execution) {
        throw new IllegalStateException("not a modification: " + this);
    }

    /** Opens a query of several rows whose functions may write. For other statements, it returns null and runs nothing. */
    default @Nullable IncrementalQuery openIncrementally(@Nullable Object[] parameters, Execution execution) {
        return null;
    }

    /** Returns this plan as that of text. Only DDL keeps its text, for the change stream. */
    default StatementPlan withSourceText(String text) {
        return this;
    }
}
