package dev.ordo.sql.executor.table;

import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.ForeignKey;
import dev.ordo.sql.catalog.Routine;
import dev.ordo.sql.catalog.Table;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Finds out whether a referential action can run a user-defined function. */
final class ActionRoutines {
    private ActionRoutines() {}

    /** Returns whether child, or a table that its changes can cascade to, has a trigger or an expression with such a call. */
    static boolean mayCallRoutine(Catalog catalog, Table child) {
        Set<Integer> visitedOids = new HashSet<>(Set.of(child.oid()));
        Deque<Table> pending = new ArrayDeque<>(List.of(child));
        while (!pending.isEmpty()) {
            Table table = pending.remove();

            if (!table.triggers().isEmpty()
                    || table.listTrees().stream()
                            .flatMap(tree -> tree.getDependencies().stream())
                            .anyMatch(dependency -> catalog.findObject(dependency.oid()) instanceof Routine)) {
                return true;
            }
            for (ForeignKey key : catalog.getReferencingKeys(table.oid())) {
                if (visitedOids.add(key.tableOid())) {
                    pending.add(catalog.getTable(key.tableOid()));
                }
            }
        }
        return false;
    }
}
