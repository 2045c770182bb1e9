package dev.ordo.sql.textbinder;

import dev.ordo.sql.ast.Query;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.executor.operator.LockRows;
import dev.ordo.sql.executor.table.RowChanges;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The tables that the locking clauses of one SELECT reach. A locked view or subquery inherits the clauses. It locks its own rows if it
 * has a limit or a locking clause, and otherwise leaves that to the outer query, whose conditions then apply first.
 */
final class LockedTables {
    /** The position of a query in the FROM clause of parent. */
    record Parent(LockedTables tables, String itemName) {}

    private final Binder binder;
    private final Query query;
    private final @Nullable Parent parent;
    private final Map<String, List<LockRows.Target>> targetsByItemName = new HashMap<>();

    LockedTables(Binder binder, Query query) {
        this.binder = binder;
        this.query = query;
        this.parent = binder.lockingParents.remove(query);
    }

    /** Must get the query of each view or subquery in FROM before it is bound. */
    void addItem(String itemName, Query itemQuery) {
        if (listClauses(itemName).isEmpty()) {
            return;
        }
        if (itemQuery.body() instanceof Query.SetOperation) {
            throw new SqlException(
                    SqlState.FEATURE_NOT_SUPPORTED, "FOR UPDATE is not allowed with UNION, INTERSECT or EXCEPT");
        }
        binder.lockingParents.put(itemQuery, new Parent(this, itemName));
    }

    private List<Query.LockingClause> listClauses(String itemName) {
        return LogicalPlan.concatenate(
                query.locking().stream()
                        .filter(clause ->
                                clause.tables().isEmpty() || clause.tables().contains(itemName))
                        .toList(),
                parent == null ? List.of() : parent.tables.listClauses(parent.itemName));
    }

    /** Returns the locked tables of variables, the bound items of FROM. */
    List<LockRows.Target> bindTargets(List<Scope.RangeVariable> variables, boolean isRowMerging) {
        if (parent == null && query.locking().isEmpty()) {
            return List.of();
        }
        if (isRowMerging) {
            throw new SqlException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "FOR UPDATE and FOR SHARE are not allowed with DISTINCT, grouping or window functions");
        }
        List<LockRows.Target> targets = new ArrayList<>();
        for (Scope.RangeVariable variable : variables) {
            List<Query.LockingClause> clauses = listClauses(variable.name());
            LogicalPlan.TableRows rows = variable.table();
            List<LockRows.Target> reached = rows == null || clauses.isEmpty()
                    ? targetsByItemName.getOrDefault(variable.name(), List.of())
                    : List.of(createTarget(rows, clauses));
            if (variable.isNullable() && !reached.isEmpty()) {
                throw new SqlException(
                        SqlState.FEATURE_NOT_SUPPORTED,
                        "FOR UPDATE cannot be applied to the nullable side of an outer join");
            }
            targets.addAll(reached);
        }
        if (parent != null && !locksOwnRows()) {
            parent.tables
                    .targetsByItemName
                    .computeIfAbsent(parent.itemName, _ -> new ArrayList<>())
                    .addAll(targets);
        }
        return targets;
    }

    boolean locksOwnRows() {
        return !query.locking().isEmpty() || query.limit() != null || query.offset() != null;
    }

    /** As in PostgreSQL, the strongest of clauses applies, and NOWAIT takes precedence over SKIP LOCKED. */
    @SuppressWarnings("ReferenceEquality")
    private LockRows.Target createTarget(LogicalPlan.TableRows rows, List<Query.LockingClause> clauses) {
        Query.LockStrength strength = Collections.min(
                clauses.stream().map(Query.LockingClause::strength).toList());
        Query.WaitPolicy waitPolicy = Stream.of(Query.WaitPolicy.NOWAIT, Query.WaitPolicy.SKIP_LOCKED)
                .filter(policy -> clauses.stream().anyMatch(clause -> clause.waitPolicy() == policy))
                .findFirst()
                .orElse(Query.WaitPolicy.WAIT);
        rows.isSkipLocked = waitPolicy == Query.WaitPolicy.SKIP_LOCKED;
        binder.referencedSlots.set(rows.getKeySlot());
        if (rows.isSkipLocked || query != binder.outermostStatement) {
            binder.volatileCount++;
        }
        return new LockRows.Target(
                rows.getKeySlot(), RowChanges.getLockMode(rows.table, strength, waitPolicy), waitPolicy);
    }
}
