package dev.ordo.session;

import static java.util.Objects.requireNonNull;

import dev.ordo.sql.PreparedSql;
import dev.ordo.sql.StatementResult;
import dev.ordo.sql.ast.Query;
import dev.ordo.storage.ReadMode;
import dev.ordo.transaction.QueryResult;
import dev.ordo.transaction.Transaction;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A cursor with a locking clause skips the rows that its transaction changes before they are fetched. */
final class LockingCursors {
    private LockingCursors() {}

    static boolean hasLockingClause(PreparedSql statement) {
        return statement.getStatement() instanceof Query query
                && !query.locking().isEmpty();
    }

    /**
     * Starts the query of cursor, with the versions of the locked rows as a hidden last column.
     *
     * @param defersLimit whether a query with LIMIT or OFFSET counts its rows only when they are fetched
     */
    static void openCursor(Portal cursor, Transaction transaction, boolean defersLimit, ReadMode mode) {
        PreparedSql query = requireNonNull(cursor.statement.sql());
        PreparedSql declaration =
                transaction.prepare("DECLARE portal CURSOR FOR " + query.getText(), query.getParameterTypes(), mode);
        Query syntax = (Query) query.getStatement();
        QueryResult result = defersLimit && (syntax.limit() != null || syntax.offset() != null)
                ? transaction.declareVolatileCursor(declaration, cursor.parameters, true, mode)
                : transaction.execute(declaration, cursor.parameters, true, mode);
        cursor.setResult(result);
        cursor.columns = result.getColumns().subList(0, result.getColumns().size() - 1);
        cursor.lockingTransaction = transaction;
        cursor.isStreaming = true;
    }

    /** Returns the next of rows that transaction has not changed since it read it, without the versions. */
    static @Nullable Object @Nullable [] nextUnchangedRow(StatementResult rows, Transaction transaction) {
        for (@Nullable Object[] row = rows.nextRow(); row != null; row = rows.nextRow()) {
            if (transaction.hasRowVersions(requireNonNull(row[row.length - 1]))) {
                return Arrays.copyOf(row, row.length - 1);
            }
        }
        return null;
    }
}
