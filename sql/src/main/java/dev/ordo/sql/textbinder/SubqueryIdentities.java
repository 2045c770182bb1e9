package dev.ordo.sql.textbinder;

import dev.ordo.sql.ast.QualifiedName;
import dev.ordo.sql.ast.Query;
import dev.ordo.sql.ast.SyntaxTrees;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Tells apart the subqueries of a statement that have equal texts and outer slots, but whose names denote different things. */
final class SubqueryIdentities {
    /** What the names in a subquery are resolved through. */
    record NameContext(
            Scope scope, List<String> searchPath, @Nullable Variables variables) {}

    private final Binder binder;
    private final Map<List<Object>, NameContext> firstContexts = new HashMap<>();
    private final Map<NameContext, Integer> contextIndexes = new HashMap<>();

    SubqueryIdentities(Binder binder) {
        this.binder = binder;
    }

    /** Returns textIdentity, extended if an earlier subquery has it with another meaning. */
    Object getIdentity(Object textIdentity, Query syntax, BitSet outerSlots, NameContext context) {
        NameContext first = firstContexts.computeIfAbsent(List.of(textIdentity, outerSlots), _ -> context);
        if (first.equals(context)
                || resolveOuterNames(syntax, outerSlots, first).equals(resolveOuterNames(syntax, outerSlots, context))
                || binder.usesOldBehavior("subqueries of equal text with different meanings")) {
            return textIdentity;
        }
        return List.of(textIdentity, contextIndexes.computeIfAbsent(context, _ -> contextIndexes.size()));
    }

    /** Returns what each name in syntax would denote if the subquery did not define it. */
    private List<@Nullable Object> resolveOuterNames(Query syntax, BitSet outerSlots, NameContext context) {
        List<@Nullable Object> targets = new ArrayList<>();
        targets.add(context.variables);
        for (QualifiedName name : SyntaxTrees.findAll(syntax, QualifiedName.class)) {
            targets.add(name.schema() == null ? context.scope.findCommonTable(name.name()) : null);
            targets.add(binder.catalog.findRelation(name, context.searchPath));
            targets.add(binder.catalog.getRoutines(name, context.searchPath));
        }
        for (Scope scope = context.scope; scope != null; scope = scope.parent) {
            addColumns("", scope.columns, outerSlots, targets);
            scope.variables.forEach(variable -> addColumns(variable.name(), variable.columns(), outerSlots, targets));
        }
        return targets;
    }

    private static void addColumns(
            String qualifier, List<NamedValue> columns, BitSet outerSlots, List<@Nullable Object> targets) {
        for (NamedValue column : columns) {
            if (PhysicalPlanner.reads(column.value(), outerSlots)) {
                targets.add(List.of(qualifier, column.name(), column.value()));
            }
        }
    }
}
