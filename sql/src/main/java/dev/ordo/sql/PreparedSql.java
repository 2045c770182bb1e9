package dev.ordo.sql;

import dev.ordo.sql.ast.Statement;
import dev.ordo.sql.keyspace.KeyValueTransaction;
import dev.ordo.sql.type.SqlType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A prepared statement. It is thread-safe, shared between sessions, and outlives changes of the catalog. */
public interface PreparedSql {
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

    /** Returns whether this is a {@code DdlStatement}. A DO block or a function may change the catalog too. */
    boolean isDdl();

    /**
     * Executes the statement, and plans it again first if the catalog, the role or the search path has changed.
     *
     * @param parameters one value of each of {@link #getParameterTypes}; not modified
     * @throws dev.ordo.sql.error.SqlException 0A000 if the types of the result columns have changed
     */
    StatementResult execute(@Nullable Object[] parameters, KeyValueTransaction transaction, ExecutionContext context);
}
