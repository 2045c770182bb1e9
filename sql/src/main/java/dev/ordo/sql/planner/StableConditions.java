package dev.ordo.sql.planner;

import com.google.common.base.Ascii;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.CheckConstraint;
import dev.ordo.sql.catalog.Partitions;
import dev.ordo.sql.catalog.ReachableRoutines;
import dev.ordo.sql.catalog.Routine;
import dev.ordo.sql.catalog.RowSecurity;
import dev.ordo.sql.catalog.SchemaObject;
import dev.ordo.sql.catalog.StoredTree;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.catalog.Trigger;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;

/** What the STABLE routines in the definition of a table may read. A snapshot for them takes memory for each written row. */
enum StableConditions {
    NONE,
    READ_OTHER_TABLES,
    MAY_READ_TARGET;

    /** The parts of the definition that the writers of a statement evaluate. Each includes those before it. */
    enum Scope {
        TRIGGERS,
        CHECKS,
        DEFAULTS
    }

    static StableConditions classify(Catalog catalog, Table table, Scope scope) {
        Stream<StoredTree> trees = Stream.concat(
                Partitions.listTree(catalog, table).stream()
                        .flatMap(member -> Stream.concat(
                                member.checks().stream()
                                        .filter(_ -> scope != Scope.TRIGGERS)
                                        .map(CheckConstraint::condition),
                                member.triggers().stream()
                                        .filter(Trigger::isEnabled)
                                        .flatMap(trigger -> Stream.ofNullable(trigger.condition())))),
                table.columns().stream()
                        .filter(_ -> scope == Scope.DEFAULTS)
                        .flatMap(column -> Stream.ofNullable(column.defaultValue())));
        Deque<SchemaObject> pending = new ArrayDeque<>(listDependencies(catalog, trees)
                .filter(object ->
                        object instanceof Routine routine && routine.volatility() == Routine.Volatility.STABLE)
                .toList());
        int rootOid = Partitions.listPathToRoot(catalog, table).getLast().oid();
        Set<Integer> visitedOids = new HashSet<>();
        StableConditions result = NONE;
        while (!pending.isEmpty()) {
            SchemaObject object = pending.remove();
            if (!visitedOids.add(object.oid())) {
                continue;
            }
            Stream<StoredTree> readTrees = object.listTrees().stream();
            if (object instanceof Table other) {
                if (Partitions.listPathToRoot(catalog, other).getLast().oid() == rootOid) {
                    return MAY_READ_TARGET;
                }
                result = READ_OTHER_TABLES;
                readTrees = RowSecurity.of(other).policies().stream().flatMap(policy -> policy.listTrees().stream());
            } else if (object instanceof Routine routine) {
                Set<String> names = ReachableRoutines.listPossibleNames(routine);
                if (names.contains("execute")
                        || Ascii.toLowerCase(routine.body()).contains("u&\"")) {
                    return MAY_READ_TARGET; // Its body does not spell out every name.
                }
                catalog.getObjects(SchemaObject.class).stream()
                        .filter(other ->
                                names.contains(other.name()) || other.name().contains("\""))
                        .forEach(pending::add);
            }
            listDependencies(catalog, readTrees).forEach(pending::add);
        }
        return result;
    }

    private static Stream<SchemaObject> listDependencies(Catalog catalog, Stream<StoredTree> trees) {
        return trees.flatMap(tree -> tree.getDependencies().stream())
                .flatMap(dependency -> catalog.findObject(dependency.oid()) instanceof SchemaObject object
                        ? Stream.of(object)
                        : Stream.empty());
    }
}
