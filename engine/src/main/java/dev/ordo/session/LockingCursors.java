package dev.ordo.session;

import static java.util.Objects.requireNonNull;

import dev.ordo.sql.PreparedSql;
import dev.ordo.sql.StatementResult;
import dev.ordo.sql.ast.Expression;
import dev.ordo.sql.ast.LockingSources;
import dev.ordo.sql.ast.Query;
import dev.ordo.storage.ReadMode;
import dev.ordo.transaction.QueryResult;
import dev.ordo.transaction.Transaction;
import java.util.Arrays;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A cursor with a locking clause skips the rows that its transaction changes before they are fetched. */
final class LockingCursors {
    private LockingCursors() {}

    static boolean hasLockingClause(PreparedSql statement) {
        return statement.getStatement() instanceof Query query
                && query.body() instanceof Query.Select
                && (!query.locking().isEmpty() || LockingSources.findLockingSource(query) != null)
                && !BoundQueries.hasModification(query.with());
    }

    /** Starts the query of cursor, with the versions of the locked rows as a hidden last column. */
    static void openCursor(Portal cursor, Transaction transaction, ReadMode mode) {
        PreparedSql query = requireNonNull(cursor.statement.sql());
        PreparedSql declaration =
                transaction.prepare("DECLARE portal CURSOR FOR " + query.getText(), query.getParameterTypes(), mode);
        Query syntax = (Query) query.getStatement();
        // A skipped row must not count toward a limit, and a function runs only when its row is fetched.
        boolean isLazy =
                syntax.limit() != null || syntax.offset() != null || LockingSources.findLockingSource(syntax) != null;
        QueryResult eager =
                isLazy ? null : transaction.tryExecuteWithoutEffects(declaration, cursor.parameters, true, mode);
        QueryResult result =
                eager != null ? eager : transaction.declareVolatileCursor(declaration, cursor.parameters, true, mode);
        cursor.setResult(result);
        cursor.columns = result.getColumns().subList(0, result.getColumns().size() - 1);
        // The plan of a lazy cursor compares the versions itself.
        cursor.rowVersionCheck = eager != null ? transaction::hasRowVersions : _ -> true;
        cursor.isStreaming = true;
    }

    /** Returns whether query has a locking clause, and may have rows left after maxRowCount. */
    static boolean mayExceedRowCount(PreparedSql query, long maxRowCount) {
        return maxRowCount != Long.MAX_VALUE
                && !query.isSingleRow()
                && hasLockingClause(query)
                && !(((Query) query.getStatement()).limit() instanceof Expression.IntegerLiteral(long limit)
                        && limit <= maxRowCount);
    }

    /** Returns the next of rows whose versions pass rowVersionCheck, without them. */
    static @Nullable Object @Nullable [] nextUnchangedRow(StatementResult rows, Predicate<Object> rowVersionCheck) {
        for (@Nullable Object[] row = rows.nextRow(); row != null; row = rows.nextRow()) {
            if (rowVersionCheck.test(requireNonNull(row[row.length - 1]))) {
                return Arrays.copyOf(row, row.length - 1);
            }
        }
        return null;
    }
}
