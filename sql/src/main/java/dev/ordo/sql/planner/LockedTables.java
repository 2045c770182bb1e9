package dev.ordo.sql.planner;

import dev.ordo.sql.ast.Query.LockStrength;
import dev.ordo.sql.ast.Query.WaitPolicy;
import dev.ordo.sql.bound.BoundFromItem;
import dev.ordo.sql.bound.BoundQuery;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.executor.operator.LockRows;
import dev.ordo.sql.executor.table.RowChanges;
import dev.ordo.sql.planner.optimizer.LogicalPlan;
import dev.ordo.sql.type.Types;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The tables that the locking clauses of one SELECT reach. A locked view or subquery inherits the clauses. It locks its own rows if it
 * has a limit or a locking clause, and otherwise leaves that to the outer query, whose conditions then apply first.
 */
final class LockedTables {
    private final CompilerContext context;
    private final BoundQuery query;
    private final QueryPosition position;
    private final List<BoundQuery.LockingClause> inheritedClauses;

    /** The tables that views and subqueries have left to this query to lock. */
    private final Map<Integer, List<LockRows.Target>> targetsByRangeId = new HashMap<>();

    /** For a locking cursor, the tables in views and subqueries whose rows this query can check for changes. */
    private final Map<Integer, List<LogicalPlan.TableRows>> cursorTablesByRangeId = new HashMap<>();

    LockedTables(CompilerContext context, BoundQuery query, QueryPosition position) {
        this.context = context;
        this.query = query;
        this.position = position;
        this.inheritedClauses = position.listInheritedClauses();
        context.hasInnerLock |= !position.isOutermost() && checksOwnRows();
    }

    /** Returns the position of the view or subquery that is the range with rangeId. */
    QueryPosition getPositionOf(int rangeId) {
        boolean isOnlyItem = query.body() instanceof BoundQuery.Select select
                && select.from().size() == 1
                && select.from().getFirst() instanceof BoundFromItem.Range;
        return new QueryPosition(false, position.runsOnce() && isOnlyItem, this, rangeId);
    }

    /** Returns the locking clauses that apply to the range with rangeId. */
    List<BoundQuery.LockingClause> listClauses(int rangeId) {
        return query.locking().isEmpty()
                ? inheritedClauses
                : LogicalPlan.concatenate(
                        query.locking().stream()
                                .filter(clause -> clause.locksRange(rangeId))
                                .toList(),
                        inheritedClauses);
    }

    /** Returns the locked tables of ranges, the items of FROM. */
    List<LockRows.Target> createTargets(List<CompiledRange> ranges, boolean isRowMerging) {
        if (inheritedClauses.isEmpty() && query.locking().isEmpty()) {
            return List.of();
        }
        if (isRowMerging) {
            throw BoundQuery.LockingClause.createRowMergingError();
        }
        List<LockRows.Target> targets = new ArrayList<>();
        for (CompiledRange range : ranges) {
            List<BoundQuery.LockingClause> clauses = listClauses(range.id());
            LogicalPlan.TableRows rows = range.table();
            List<LockRows.Target> reached = rows == null || clauses.isEmpty()
                    ? targetsByRangeId.getOrDefault(range.id(), List.of())
                    : List.of(createTarget(rows, clauses));
            if (range.isNullable() && !reached.isEmpty()) {
                throw new SqlException(
                        SqlState.FEATURE_NOT_SUPPORTED,
                        "FOR UPDATE cannot be applied to the nullable side of an outer join");
            }
            targets.addAll(reached);
        }
        if (position.parent() != null && !locksOwnRows()) {
            position.parent().targetsByRangeId.put(position.rangeId(), targets);
        }
        return targets;
    }

    boolean locksOwnRows() {
        return !query.locking().isEmpty() || query.limit() != null || query.offset() != null;
    }

    /** As in PostgreSQL, the strongest of clauses applies, and NOWAIT takes precedence over SKIP LOCKED. */
    private LockRows.Target createTarget(LogicalPlan.TableRows rows, List<BoundQuery.LockingClause> clauses) {
        LockStrength strength = Collections.min(
                clauses.stream().map(BoundQuery.LockingClause::strength).toList());
        WaitPolicy waitPolicy = Stream.of(WaitPolicy.NOWAIT, WaitPolicy.SKIP_LOCKED)
                .filter(policy -> clauses.stream().anyMatch(clause -> clause.waitPolicy() == policy))
                .findFirst()
                .orElse(WaitPolicy.WAIT);
        context.locksRows = true;
        rows.isSkipLocked = waitPolicy == WaitPolicy.SKIP_LOCKED;
        context.referencedSlots.set(rows.getKeySlot());
        if (rows.isSkipLocked || !position.isOutermost()) {
            context.volatileCount++;
        }
        return new LockRows.Target(
                rows.getKeySlot(), RowChanges.getLockMode(rows.table, strength, waitPolicy), waitPolicy);
    }

    /**
     * Returns whether a locking cursor skips changed rows in this query. A skipped row must not count toward an inner limit, and
     * PostgreSQL locks the rows of a sorted query before it joins them.
     */
    private boolean checksOwnRows() {
        return !query.locking().isEmpty()
                || (!inheritedClauses.isEmpty()
                        && (locksOwnRows()
                                || (!position.runsOnce() && !query.orderBy().isEmpty())));
    }

    private boolean checksRowsOf(CompiledRange range) {
        return checksOwnRows() && !listClauses(range.id()).isEmpty();
    }

    private List<LogicalPlan.TableRows> listCursorTables(CompiledRange range) {
        if (range.isNullable()) {
            return List.of();
        }
        return range.table() != null
                ? List.of(range.table())
                : cursorTablesByRangeId.getOrDefault(range.id(), List.of());
    }

    /** Returns the keys of the rows of ranges that a locking cursor checks for changes in this query. */
    List<Scalar> readCursorKeys(List<CompiledRange> ranges) {
        List<Scalar> keys = ranges.stream()
                .filter(this::checksRowsOf)
                .flatMap(range -> listCursorTables(range).stream())
                .<Scalar>map(rows -> new Scalar.Slot(Types.BYTEA, rows.getKeySlot(), rows.alias))
                .toList();
        if (!keys.isEmpty() && !position.runsOnce()) {
            context.volatileCount++; // A repeated scan would skip rows that it has returned.
        }
        return keys;
    }

    /**
     * Tells the outer query of a locking cursor the tables of ranges whose keys result keeps. A row that this query has checked
     * for a join is not checked again for each of its partners.
     */
    void exportCursorTables(List<CompiledRange> ranges, LogicalPlan result) {
        if (position.parent() != null) {
            position.parent()
                    .cursorTablesByRangeId
                    .put(
                            position.rangeId(),
                            ranges.stream()
                                    .filter(range -> position.runsOnce() || !checksRowsOf(range))
                                    .flatMap(range -> listCursorTables(range).stream())
                                    .filter(table -> result.outputs.get(table.getKeySlot()))
                                    .toList());
        }
    }
}
