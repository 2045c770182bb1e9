package dev.ordo.session;

import static java.util.Objects.requireNonNull;

import dev.ordo.session.block.TransactionBlock;
import dev.ordo.session.output.Suspension;
import dev.ordo.session.portal.LockingCursors;
import dev.ordo.session.portal.Portal;
import dev.ordo.session.portal.SessionObjects;
import dev.ordo.sql.PreparedSql;
import dev.ordo.sql.ast.Query;
import dev.ordo.sql.ast.SessionStatement;
import dev.ordo.sql.error.SqlException;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.WouldBlockException;
import dev.ordo.transaction.record.QueryResult;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The portals of queries between Bind and their first Execute. A query reads the state of its transaction at Bind, so it is
 * opened before any other statement runs. Usually its own Execute comes first, and nothing is opened here.
 */
public final class BoundQueries {
    private final SessionObjects objects;
    private final TransactionBlock block;
    private final List<Portal> portals = new ArrayList<>(1);

    BoundQueries(SessionObjects objects, TransactionBlock block) {
        this.objects = objects;
        this.block = block;
    }

    /** Adds portal, unless it is a command or a modification, which reads the state at its Execute. */
    void add(Portal portal) {
        PreparedSql sql = portal.statement.sql();
        if (portal.statement.command() == null
                && sql != null
                && sql.getStatement() instanceof Query query
                && !LockingCursors.hasModification(query.with())) {
            removeClosedPortals();
            portals.add(portal);
        }
    }

    private void removeClosedPortals() {
        portals.removeIf(portal -> !objects.containsPortal(portal));
    }

    /** Opens the queries other than next, which is about to run. Call it again after each suspension. */
    @Nullable
    Suspension openOtherQueries(Portal next, BlockingMode mode) {
        portals.remove(next);
        SessionStatement command = next.statement.command();
        if (portals.isEmpty()
                || block.getState() == TransactionBlock.State.FAILED
                || command instanceof SessionStatement.Commit
                || command instanceof SessionStatement.Rollback) {
            return null;
        }
        removeClosedPortals();
        while (!portals.isEmpty()) {
            Suspension suspension = block.awaitSite();
            if (suspension != null) {
                return suspension;
            }
            openQuery(portals.getFirst(), mode);
            portals.removeFirst();
        }
        return null;
    }

    /** Returns null unless query is short and has no side effects. Unlike a lazy cursor, its result leaves the transaction replayable. */
    private @Nullable QueryResult tryShortExecution(PreparedSql query, Portal portal) {
        try {
            QueryResult result = block.beginStatement().execute(query, portal.parameters, BlockingMode.NON_BLOCKING);
            block.markResultsReceived();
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
                block.markResultsReceived();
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
