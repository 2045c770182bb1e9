package dev.ordo.sql.planner;

import dev.ordo.sql.bound.BoundQuery;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where a query stands in its statement, as far as that matters to locking.
 *
 * @param runsOnce whether it is the outermost query, or the only item of FROM or a side of a set operation in another such query.
 *     Any other query may be evaluated again for each row
 * @param parent the SELECT whose range with rangeId is this view or subquery, or null
 */
record QueryPosition(
        boolean isOutermost, boolean runsOnce, @Nullable LockedTables parent, int rangeId) {
    static final QueryPosition OUTERMOST = new QueryPosition(true, true, null, 0);
    static final QueryPosition REPEATED = new QueryPosition(false, false, null, 0);

    /** Returns the position of a query that runs as often as this one, and that no locking clause reaches. */
    QueryPosition toOperand() {
        return new QueryPosition(false, runsOnce, null, 0);
    }

    /** Returns the locking clauses of outer queries that apply to all ranges of the query. */
    List<BoundQuery.LockingClause> listInheritedClauses() {
        return parent == null ? List.of() : parent.listClauses(rangeId);
    }
}
