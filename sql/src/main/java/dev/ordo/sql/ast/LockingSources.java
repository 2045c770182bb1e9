package dev.ordo.sql.ast;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the queries in which a cursor skips changed rows, and those that run once: as the only FROM item or an operand of a set
 * operation in another such query. Any other may be evaluated again for each row.
 */
public final class LockingSources {
    private final Query outermostQuery;
    private final Set<Query> lockedQueries = Collections.newSetFromMap(new IdentityHashMap<>());
    private final Set<Query> inheritingQueries = Collections.newSetFromMap(new IdentityHashMap<>());

    /** The queries and relations that are evaluated once. */
    private final Set<Object> singleRunNodes = Collections.newSetFromMap(new IdentityHashMap<>());

    /** For each relation, whether a locking clause applies to it. */
    private final IdentityHashMap<FromItem.Relation, Boolean> isLockedByRelation = new IdentityHashMap<>();

    /** The queries around the one that is being added, innermost first. */
    private final Deque<Query> enclosingQueries = new ArrayDeque<>();

    public LockingSources(Query query) {
        this(query, false);
    }

    /** With inheritsLock, the locking clause of an outer query applies to query, which may be joined there. */
    public LockingSources(Query query, boolean inheritsLock) {
        outermostQuery = query;
        addQuery(query, inheritsLock, !inheritsLock);
    }

    public boolean hasLockingClause() {
        return !lockedQueries.isEmpty();
    }

    public boolean hasInnerLock() {
        return lockedQueries.size() > (lockedQueries.contains(outermostQuery) ? 1 : 0);
    }

    /** Returns whether query skips the changed rows of its FROM item called name. */
    public boolean skipsChangedRows(Query query, String name) {
        return lockedQueries.contains(query) && locksItem(query, name);
    }

    /** Must get the query of each view, which relation names, before it is bound. */
    public void addView(FromItem.Relation relation, Query query) {
        Boolean isLocked = isLockedByRelation.get(relation);
        if (isLocked != null) {
            addQuery(query, isLocked, singleRunNodes.contains(relation));
        }
    }

    /** Must get each query with a locking clause before it is bound, since those in expressions and shared WITH queries are not searched. */
    public void addLockingQuery(Query query) {
        if (!lockedQueries.contains(query)) {
            addQuery(query, false, false);
        }
    }

    public boolean isEvaluatedOnce(Query query) {
        return singleRunNodes.contains(query);
    }

    private boolean locksItem(Query query, String name) {
        return inheritingQueries.contains(query)
                || query.locking().stream()
                        .anyMatch(clause ->
                                clause.tables().isEmpty() || clause.tables().contains(name));
    }

    private void addQuery(Query query, boolean inheritsLock, boolean runsOnce) {
        if (runsOnce) {
            singleRunNodes.add(query);
        }
        if (inheritsLock) {
            inheritingQueries.add(query);
        }
        // A skipped row must not count toward an inner limit either. PostgreSQL locks the rows of a sorted query before
        // it joins them.
        boolean checksOwnRows = query.limit() != null
                || query.offset() != null
                || (!runsOnce && !query.orderBy().isEmpty());
        if (!query.locking().isEmpty() || (inheritsLock && checksOwnRows)) {
            lockedQueries.add(query);
        }
        enclosingQueries.push(query);
        if (query.body() instanceof Query.SetOperation operation) {
            addQuery(operation.left(), false, runsOnce);
            addQuery(operation.right(), false, runsOnce);
        } else if (query.body() instanceof Query.Select select) {
            for (FromItem item : select.from()) {
                addItem(query, item, runsOnce && select.from().size() == 1);
            }
        }
        enclosingQueries.pop();
    }

    private void addItem(Query query, FromItem item, boolean runsOnce) {
        if (item instanceof FromItem.Join join) {
            addItem(query, join.left(), false);
            addItem(query, join.right(), false);
        } else if (item instanceof FromItem.Subquery subquery) {
            addQuery(
                    subquery.query(),
                    locksItem(
                            query,
                            subquery.alias() == null ? "" : subquery.alias().name()),
                    runsOnce);
        } else if (item instanceof FromItem.Relation relation) {
            String name = relation.name().name();
            Query table = runsOnce && relation.name().schema() == null
                    ? enclosingQueries.stream()
                            .map(enclosing -> findSingleUseTable(enclosing, name))
                            .filter(Objects::nonNull)
                            .findFirst()
                            .orElse(null)
                    : null;
            if (table != null) {
                addQuery(table, false, true);
            } else {
                if (runsOnce) {
                    singleRunNodes.add(relation);
                }
                isLockedByRelation.put(
                        relation,
                        locksItem(
                                query,
                                relation.alias() == null
                                        ? name
                                        : relation.alias().name()));
            }
        }
    }

    private static @Nullable Query findSingleUseTable(Query query, String name) {
        if (query.with() == null) {
            return null;
        }
        for (var table : query.with().expressions()) {
            if (table.name().equals(name) && table.statement() instanceof Query source) {
                long useCount = SyntaxTrees.findAll(query, FromItem.Relation.class).stream()
                        .filter(relation -> relation.name().name().equals(name))
                        .count();
                return useCount == 1 ? source : null;
            }
        }
        return null;
    }
}
