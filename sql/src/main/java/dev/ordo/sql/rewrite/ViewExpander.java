package dev.ordo.sql.rewrite;

import com.google.common.collect.Sets;
import dev.ordo.sql.bound.BoundExpression;
import dev.ordo.sql.bound.BoundFromItem;
import dev.ordo.sql.bound.BoundQuery;
import dev.ordo.sql.bound.BoundStatement;
import dev.ordo.sql.bound.BoundTrees;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.View;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.replay.PlanningBudget;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/** Replaces each reference to a view by the view with its query. An instance serves one statement. */
public final class ViewExpander {
    private final Catalog catalog;
    private final Function<View, BoundQuery> viewQueries;
    private final PlanningBudget budget;

    /** @param viewQueries returns the stored query of a view */
    public ViewExpander(Catalog catalog, Function<View, BoundQuery> viewQueries, PlanningBudget budget) {
        this.catalog = catalog;
        this.viewQueries = viewQueries;
        this.budget = budget;
    }

    /** Returns tree with all views expanded, also those in other views. The references to one view share its query. */
    public <T> T expand(T tree) {
        Deque<View> pending = new ArrayDeque<>(listViews(tree));
        if (pending.isEmpty()) {
            return tree;
        }
        Map<Integer, BoundQuery> storedQueries = new HashMap<>();
        Map<Integer, BoundQuery> expandedQueries = new HashMap<>();
        // A depth-first search without recursion, because the stack could not hold the deepest trees of a long chain of
        // views.
        while (!pending.isEmpty()) {
            View view = pending.element();
            BoundQuery query = storedQueries.get(view.oid());
            if (query != null) {
                pending.pop();
                if (!expandedQueries.containsKey(view.oid())) {
                    expandedQueries.put(view.oid(), substitute(query, expandedQueries));
                }
            } else {
                query = viewQueries.apply(view);
                storedQueries.put(view.oid(), query);
                budget.chargeSteps(
                        BoundTrees.findAll(query, BoundExpression.class).size() + 1);
                listViews(query).forEach(pending::push);
            }
        }
        return substitute(tree, expandedQueries);
    }

    private List<View> listViews(Object tree) {
        List<View> views = new ArrayList<>();
        BoundTrees.forEachNode(tree, node -> {
            if (node instanceof BoundFromItem.RelationRange range
                    && catalog.findObject(range.relationOid()) instanceof View view) {
                views.add(view);
            }
        });
        return views;
    }

    private <T> T substitute(T tree, Map<Integer, BoundQuery> expandedQueries) {
        // The planner itself resolves the view whose rows a statement changes.
        Set<Object> targets = Sets.newIdentityHashSet();
        BoundTrees.findAll(tree, BoundStatement.Modification.class)
                .forEach(modification -> targets.add(modification.table()));
        return BoundTrees.transform(tree, node -> {
            if (!(node instanceof BoundFromItem.RelationRange range
                    && !targets.contains(range)
                    && catalog.findObject(range.relationOid()) instanceof View view)) {
                return node;
            }
            BoundQuery query = expandedQueries.get(view.oid());
            if (query == null) {
                throw SqlException.format(
                        SqlState.INVALID_OBJECT_DEFINITION,
                        "infinite recursion detected in rules for relation \"%s\"",
                        view.name());
            }
            return new BoundFromItem.ExpandedView(range.id(), range.alias(), view.oid(), query);
        });
    }
}
