package dev.ordo.sql;

import dev.ordo.sql.ast.Statement;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.keyspace.KeyValueTransaction;
import dev.ordo.sql.type.SqlType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A prepared statement. It is thread-safe, shared between sessions, and outlives changes of the catalog. Its description is
 * immutable, and is that of the catalog, role and search path that it was prepared with.
 */
public interface PreparedSql {
    String RESULT_TYPE_CHANGE_MESSAGE = "cached plan must not change result type";

    /** Returns the text given to {@code SqlEngine.prepare}. */
    String getText();

    /** Returns the syntax tree. */
    Statement getStatement();

    /** Returns the declared or inferred type of each parameter. Preparing with these types gives the same statement. */
    List<SqlType> getParameterTypes();

    /** Returns whether the statement has a result set. */
    boolean returnsRows();

    /** Returns the columns of the result set. */
    List<ResultColumn> getColumns();

    /**
     * Returns whether the statement could not write under the catalog that it was prepared with. It is false for a
     * query that calls a volatile user-defined function, which may turn out not to write.
     */
    boolean isReadOnly();

    /** Returns whether a view or subquery in it has a locking clause, or inherits one and has a limit or is sorted for a join. */
    default boolean hasInnerLock() {
        return false;
    }

    /** Returns whether the result provably has at most one row. */
    default boolean isSingleRow() {
        return false;
    }

    /** Returns whether this is a {@code DdlStatement}. A DO block or a function may change the catalog too. */
    boolean isDdl();

    /** Returns an estimate of the heap that its plan takes. The value never changes. */
    long getPlanBytes();

    /** Plans the statement again if the catalog, the role or the search path has changed. */
    PlannedExecution planExecution(KeyValueTransaction transaction, ExecutionContext context);

    /** Throws 0A000 unless a client that knows this statement's columns can read a result with columns. */
    default void checkColumns(List<ResultColumn> columns) {
        if (!ResultColumn.haveSameDescription(getColumns(), columns)) {
            throw new SqlException(SqlState.FEATURE_NOT_SUPPORTED, RESULT_TYPE_CHANGE_MESSAGE);
        }
    }

    /**
     * Executes the statement, and plans it again first if the catalog, the role or the search path has changed.
     *
     * @param parameters one value of each of {@link #getParameterTypes}; not modified
     * @throws SqlException 0A000 if the names or types of the result columns have changed
     */
    default StatementResult execute(
            @Nullable Object[] parameters, KeyValueTransaction transaction, ExecutionContext context) {
        PlannedExecution planned = planExecution(transaction, context);
        checkColumns(planned.getStatement().getColumns());
        return planned.execute(parameters);
    }
}
