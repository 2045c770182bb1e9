package dev.ordo.session.portal;

import static java.util.Objects.requireNonNull;

import dev.ordo.sql.PreparedSql;
import dev.ordo.sql.StatementResult;
import dev.ordo.sql.ast.Expression;
import dev.ordo.sql.ast.Query;
import dev.ordo.sql.ast.SessionStatement;
import dev.ordo.sql.ast.WithClause;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.WouldBlockException;
import dev.ordo.transaction.RowReservations;
import dev.ordo.transaction.Transaction;
import dev.ordo.transaction.record.QueryResult;
import dev.ordo.transaction.statement.ReplayableCursor;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A cursor with a locking clause skips the rows that its transaction changes before they are fetched. */
public final class LockingCursors {
    private LockingCursors() {}

    public static boolean hasLockingClause(PreparedSql statement) {
        return statement.getStatement() instanceof Query query
                && (!query.locking().isEmpty() || statement.hasInnerLock())
                && !hasModification(query.with());
    }

    /** Starts the query of cursor. Its own locking clause adds the versions of the locked rows as a hidden last column. */
    public static void openCursor(Portal cursor, Transaction transaction, BlockingMode mode) {
        if (mode == BlockingMode.NON_BLOCKING) {
            throw WouldBlockException.INSTANCE; // It may wait for its locks.
        }
        PreparedSql query = requireNonNull(cursor.statement.sql());
        PreparedSql declaration =
                transaction.prepare("DECLARE portal CURSOR FOR " + query.getText(), query.getParameterTypes(), mode);
        Query syntax = (Query) query.getStatement();
        // A skipped row must not count toward a limit, and a function runs only when its row is fetched.

        boolean reservesForEachFetch = reservesForEachFetch(query, transaction);
        boolean isLazy =
                reservesForEachFetch || syntax.limit() != null || syntax.offset() != null || query.hasInnerLock();

        RowReservations reservations = transaction.getRowReservations();
        if (reservesForEachFetch) {
            reservations.advanceSnapshot();

            // Reading ahead and searching again must have no side effects, and need no state of an outer operator.
            cursor.isFetchDemandDue = query.isReadOnly() && syntax.with() == null;
        } else if (isLazy && cursor.replayableCursor == null) {
            cursor.replayableCursor = reservations.reserveRows(query, cursor.parameters);
        }
        ReplayableCursor replayable = cursor.replayableCursor;
        Supplier<@Nullable QueryResult> execution =
                () -> isLazy ? null : transaction.tryExecuteWithoutEffects(declaration, cursor.parameters, true, mode);
        QueryResult eager =
                replayable == null ? execution.get() : replayable.<@Nullable QueryResult>runWithoutReads(execution);
        QueryResult result = eager != null
                ? eager
                : transaction.declareVolatileCursor(declaration, cursor.parameters, true, replayable, mode);
        cursor.setResult(result);
        if (!syntax.locking().isEmpty()) {
            cursor.columns = result.getColumns().subList(0, result.getColumns().size() - 1);
            // The plan of a lazy cursor compares the versions itself.
            cursor.rowVersionCheck = eager != null ? reservations::hasRowVersions : _ -> true;
        }
        cursor.isStreaming = true;
    }

    /** Returns whether query has SKIP LOCKED and no limit, so that reserving all of its rows would leave none to other transactions. */
    public static boolean reservesForEachFetch(PreparedSql query, Transaction transaction) {
        return transaction.getRowReservations().isEnabled()
                && query.getStatement() instanceof Query syntax
                && syntax.limit() == null
                && syntax.locking().stream().anyMatch(clause -> clause.waitPolicy() == Query.WaitPolicy.SKIP_LOCKED);
    }

    /** Notes how many rows portal, or the cursor that it fetches, is about to return. At the first fetch of a cursor that needs that number, returns its source. */
    public static @Nullable LongSupplier beginFetch(Portal portal, long maxRowCount) {
        Portal cursor = Objects.requireNonNullElse(portal.fetchedCursor, portal);
        cursor.fetchDemand =
                (portal.statement.command() instanceof SessionStatement.Fetch fetch ? fetch.rowCount() : maxRowCount)
                        - portal.rowCount;
        boolean isDue = cursor.isFetchDemandDue;
        cursor.isFetchDemandDue = false;
        return isDue ? () -> cursor.fetchDemand : null;
    }

    /** Returns whether query has a locking clause, and may have rows left after maxRowCount. */
    public static boolean mayExceedRowCount(PreparedSql query, long maxRowCount) {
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

    public static boolean hasModification(@Nullable WithClause with) {
        return with != null && with.expressions().stream().anyMatch(table -> !(table.statement() instanceof Query));
    }
}
