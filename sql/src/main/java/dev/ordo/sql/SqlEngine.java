package dev.ordo.sql;

import dev.ordo.sql.ast.QualifiedName;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.type.SqlType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Prepares statements and caches their plans. A site has one instance, which is thread-safe. */
@SuppressWarnings("DoNotCallSuggester")
public final class SqlEngine {
    /** Creates an engine whose statements can use siteObjects. */
    public SqlEngine(SiteObjects siteObjects) {}

    /**
     * Prepares one statement that is not a {@code SessionStatement}. A repeated call is a cache lookup.
     *
     * @param declaredTypes the types of the first parameters; null where the type is to be inferred
     */
    public PreparedSql prepare(
            String text,
            List<? extends @Nullable SqlType> declaredTypes,
            KeyValueTransaction transaction,
            ExecutionContext context) {
        throw SqlException.unsupported("prepare");
    }

    /** Opens an inserter for columnNames of table, or for all of its columns if the list is empty. */
    public RowInserter openInserter(
            QualifiedName table, List<String> columnNames, KeyValueTransaction transaction, ExecutionContext context) {
        throw SqlException.unsupported("COPY");
    }

    /**
     * Runs the pending checks of {@link ExecutionContext#getDeferredConstraints}. Call it with isCommit before a commit
     * and at the end of a replay, and without after SET CONSTRAINTS, to check those that are no longer deferred.
     */
    public void checkDeferredConstraints(KeyValueTransaction transaction, ExecutionContext context, boolean isCommit) {}

    /** Describes key, or the prefix of one, by the catalog of transaction. */
    public KeyDescription describeKey(byte[] key, KeyValueTransaction transaction, ExecutionContext context) {
        throw SqlException.unsupported("describeKey");
    }
}
