package dev.ordo.session.command;

import static java.util.Objects.requireNonNull;

import dev.ordo.session.block.TransactionBlock;
import dev.ordo.session.output.Formats;
import dev.ordo.session.output.Suspension;
import dev.ordo.session.portal.FetchResult;
import dev.ordo.session.portal.LockingCursors;
import dev.ordo.session.portal.Portal;
import dev.ordo.session.portal.PreparedStatement;
import dev.ordo.session.portal.SessionObjects;
import dev.ordo.session.settings.SessionSettings;
import dev.ordo.sql.PreparedSql;
import dev.ordo.sql.ast.SessionStatement.DeclareCursor;
import dev.ordo.sql.ast.SessionStatement.Fetch;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.storage.BlockingMode;
import dev.ordo.transaction.Transaction;
import dev.ordo.transaction.record.QueryResult;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** DECLARE, FETCH, MOVE and CLOSE. */
final class CursorCommands {
    private final SessionSettings settings;
    private final SessionObjects objects;
    private final TransactionBlock block;
    private final StatementPreparer preparer;

    CursorCommands(
            SessionSettings settings, SessionObjects objects, TransactionBlock block, StatementPreparer preparer) {
        this.settings = settings;
        this.objects = objects;
        this.block = block;
        this.preparer = preparer;
    }

    String declareCursor(DeclareCursor declaration, Portal portal, BlockingMode mode) {
        PreparedSql prepared = requireNonNull(portal.statement.sql());
        Transaction transaction = block.beginStatement();
        // A function of the query may have become volatile since Parse.
        PreparedSql query = transaction.prepare(prepared.getText(), prepared.getParameterTypes(), mode);
        checkHoldAllowed(declaration, query, portal);
        Portal cursor = preparer.createPortal(
                new PreparedStatement(query, null, query.getParameterTypes(), 0, query.getText(), null),
                portal.parameters,
                Formats.TEXT);
        if (LockingCursors.hasLockingClause(query)) {
            LockingCursors.openCursor(cursor, transaction, mode);
        } else if (query.isReadOnly()) {
            QueryResult result = transaction.executeOrSuspend(query, portal.parameters, true, mode);
            checkHoldAllowed(declaration, result.getStatement(), portal);
            cursor.setResult(result);
        } else {
            cursor.setResult(transaction.declareVolatileCursor(query, portal.parameters, true, mode));
        }
        block.output.markResultsReceived();
        objects.addPortal(declaration.name(), cursor);
        if (declaration.withHold()) {
            cursor.ownTransaction = block.detachTransaction();
            cursor.declaredSettings = settings.createCheckpoint();
        }
        return "DECLARE CURSOR";
    }

    private static void checkHoldAllowed(DeclareCursor declaration, PreparedSql query, Portal portal) {
        if (declaration.withHold() && LockingCursors.hasLockingClause(query)) {
            throw SqlException.unsupported("DECLARE CURSOR WITH HOLD with a locking clause");
        }
        if (declaration.withHold() && !(query.isReadOnly() && portal.isAloneInTransaction)) {
            throw SqlException.unsupported("DECLARE CURSOR WITH HOLD that writes or shares its transaction");
        }
    }

    @Nullable
    Suspension fetch(Fetch fetch, Portal portal, BlockingMode mode) {
        Portal cursor = objects.getPortal(fetch.cursorName());
        cursor.checkNotFailed();
        if (cursor.result == null
                || cursor.isComplete
                || (!fetch.isMove() && !Objects.equals(cursor.columns, portal.columns))) {
            throw new SqlException(
                    SqlState.INVALID_CURSOR_STATE, "\"%s\" is not an open cursor".formatted(fetch.cursorName()));
        }
        Suspension suspension = block.waits.awaitFetch(cursor);
        if (suspension != null) {
            return suspension;
        }
        if (cursor.rowCount > 0) {
            block.output.markResultsReceived(); // It resumes a portal whose rows may still be held.
        }
        portal.fetchedCursor = cursor;
        portal.result = new FetchResult(fetch, () -> {
            @Nullable Object[] row = cursor.nextRow(settings);
            if (row != null && fetch.isMove() && cursor.result instanceof QueryResult rows) {
                rows.markRowSkipped();
            }
            return row;
        });
        portal.isStreaming = cursor.isStreaming;
        return null;
    }

    String closeCursor(@Nullable String name) {
        if (name == null) {
            objects.closeAllPortals();
            return "CLOSE CURSOR ALL";
        }
        objects.getPortal(name);
        objects.closePortal(name);
        return "CLOSE CURSOR";
    }
}
