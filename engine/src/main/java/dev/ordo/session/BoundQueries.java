package dev.ordo.session;

import static java.util.Objects.requireNonNull;

import dev.ordo.session.block.TransactionBlock;
import dev.ordo.session.output.Suspension;
import dev.ordo.session.portal.LockingCursors;
import dev.ordo.session.portal.Portal;
import dev.ordo.session.portal.PreparedStatement;
import dev.ordo.session.portal.SessionObjects;
import dev.ordo.sql.PreparedSql;
import dev.ordo.sql.ast.Query;
import dev.ordo.sql.ast.SessionStatement;
import dev.ordo.sql.error.SqlException;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.WouldBlockException;
import dev.ordo.transaction.record.QueryResult;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The portals of queries between Bind and their first Execute. A query reads the state of its transaction at Bind, so it is
 * opened before any other statement runs. Usually its own Execute comes first, and nothing is opened here.
 */
public final class BoundQueries {
    private final SessionObjects objects;
    private final TransactionBlock block;
    /** Null if there is none, which spares most requests a list. */
    private @Nullable Portal firstPortal;

    /** Those that were bound after firstPortal, or null. */
    private @Nullable Queue<Portal> laterPortals;

    BoundQueries(SessionObjects objects, TransactionBlock block) {
        this.objects = objects;
        this.block = block;
    }

    /** Adds portal, unless it is a command or a modification, which reads the state at its Execute. */
    void add(Portal portal) {
        if (!portal.statement.isPlainQuery() && !isQueryWithoutModification(portal.statement)) {
            return;
        }
        removePortals(null);
        if (firstPortal == null) {
            firstPortal = portal;
        } else {
            laterPortals = laterPortals != null ? laterPortals : new ArrayDeque<>();
            laterPortals.add(portal);
        }
    }

    private static boolean isQueryWithoutModification(PreparedStatement statement) {
        PreparedSql sql = statement.sql();
        return statement.command() == null
                && sql != null
                && sql.getStatement() instanceof Query query
                && !LockingCursors.hasModification(query.with());
    }

    /** Removes the closed portals, and opened unless it is null. */
    private void removePortals(@Nullable Portal opened) {
        if (laterPortals != null) {
            laterPortals.removeIf(portal -> portal.equals(opened) || !objects.containsPortal(portal));
        }
        if (firstPortal != null && (firstPortal.equals(opened) || !objects.containsPortal(firstPortal))) {
            firstPortal = laterPortals == null ? null : laterPortals.poll();
        }
    }

    /** Opens the queries other than next, which is about to run. Call it again after each suspension. */
    @Nullable
    Suspension openOtherQueries(Portal next, BlockingMode mode) {
        removePortals(next);
        SessionStatement command = next.statement.command();
        if (firstPortal == null
                || block.getState() == TransactionBlock.State.FAILED
                || command instanceof SessionStatement.Commit
                || command instanceof SessionStatement.Rollback) {
            return null;
        }
        for (Portal portal = firstPortal; portal != null; portal = firstPortal) {
            Suspension suspension = block.waits.awaitSite();
            if (suspension != null) {
                return suspension;
            }
            openQuery(portal, mode);
            removePortals(portal);
        }
        return null;
    }

    /** Returns null unless query is short and has no side effects. Unlike a lazy cursor, its result leaves the transaction replayable. */
    private @Nullable QueryResult tryShortExecution(PreparedSql query, Portal portal) {
        try {
            QueryResult result = block.beginStatement()
                    .tryExecuteWithoutEffects(query, portal.parameters, false, BlockingMode.NON_BLOCKING);
            block.output.markResultsReceived();
            return result;
        } catch (WouldBlockException _) {
            return null;
        }
    }

    private void openQuery(Portal portal, BlockingMode mode) {
        portal.allowsNewColumns = false;
        PreparedSql query = requireNonNull(portal.statement.sql());
        try {
            if (LockingCursors.hasLockingClause(query)) {
                LockingCursors.openCursor(portal, block.beginStatement(), mode);
                block.output.markResultsReceived();
                query.checkColumns(requireNonNull(portal.columns));
            } else {
                QueryResult result = query.isReadOnly() ? tryShortExecution(query, portal) : null;
                portal.setResult(
                        result != null
                                ? result
                                : block.beginStatement().declareVolatileCursor(query, portal.parameters, false, mode));
            }
        } catch (SqlException e) {
            portal.failure = e;
        }
    }
}
